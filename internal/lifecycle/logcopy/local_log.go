package logcopy

import (
	"cmp"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// ExtendLogLocally is ExtendLog from what source, which can be another shard, stores of the log sourceLogID below endOffset.
// The loops must run serially. If an append of that is damaged,
// the copy has those before it, and the error is logstore.ErrDamaged.
func (g *Group) ExtendLogLocally(logID uint64, source *storage.Shard, sourceLogID, endOffset uint64, done func(error)) {
	logs := source.Logs
	g.Store.RequestCheckpoint(func() { // Only flushed keys are exported.
		logs.FindBoundary(sourceLogID, logstore.BoundaryLimit{Offset: logs.GetStartOffset(sourceLogID)}, func(start logstore.Boundary, err error) {
			if err != nil {
				done(err)
				return
			}
			stored := &groupstate.Log{Start: start, EndOffset: min(endOffset, logs.GetEndOffset(sourceLogID)), EndByte: logs.GetEndByte(sourceLogID)}
			caller, config := &localCaller{Config: *g.Config, log: stored}, *g.Config
			caller.Store, config.Caller = source, caller
			g.extendLog(&config, logID, Copy{LogID: sourceLogID, Target: stored}, func(err error) { done(cmp.Or(caller.err, err)) })
		})
	})
}

// localCaller answers the fetches of a logCopy from this node's store.
type localCaller struct {
	Config
	log *groupstate.Log
	err error // Of the last read.
}

func (c *localCaller) Call(_ uint32, request *peerpb.Request, _ time.Duration, done func(*peerpb.Response)) {
	c.readLog(request, c.log, 0, func(response *peerpb.Response, err error) {
		if isPrefix := c.log.EndOffset < c.Store.Logs.GetEndOffset(request.LogId); isPrefix && request.Method == peerpb.Request_FETCH_KEYS && len(response.Data) > 0 {
			response.Data, _, err = keyindex.FilterPage(response.Data, func(_ keyindex.Hash, value keyindex.Value) bool {
				return value.RecordCount == 0 || value.FirstOffset < c.log.EndOffset
			})
		}
		c.err, response.Log, response.Failure = err, c.log.EncodeWithoutAges(groupstate.DescriptorFormatVersion), c.convertReadError(request.LogId, err)
		c.Loop.Post(func() { done(response) })
	})
}
