package logcopy

import (
	"errors"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

var errCopyFailed = errors.New("the source has not answered, or the disk is full")

// LogQuery selects logs of a tenant in a group: LogID, and the unfinished targets of its moves from MinLogID on.
type LogQuery struct {
	GroupID                   uint32
	TenantID, LogID, MinLogID uint64
}

// DescribeTarget passes done the longest of the logs of query that replicaID has, as in a DESCRIBE_TARGET.
// The Target of the result is nil if there is none.
func (g *Group) DescribeTarget(query LogQuery, replicaID uint64, done func(Copy, error)) {
	request := &peerpb.Request{
		Method: peerpb.Request_DESCRIBE_TARGET, GroupId: query.GroupID, ReplicaId: replicaID,
		TenantId: query.TenantID, LogId: query.LogID, MinLogId: query.MinLogID,
	}
	g.Caller.Call(metadata.GetNodeID(replicaID), request, fetchTimeout, func(response *peerpb.Response) {
		switch log, err := groupstate.DecodeLog(response.Log, nil); {
		case response.Failure == nil && len(response.Log) == 0:
			done(Copy{}, nil)
		case response.Failure != nil || err != nil:
			done(Copy{}, errCopyFailed)
		default:
			done(Copy{
				GroupID: query.GroupID, ReplicaID: replicaID, BootID: response.BootId, LogID: response.LogId, Target: log, IsRecovery: true,
			}, nil)
		}
	})
}

// FetchAppend passes done the state of the log that source names, and its append with the record at offset. The log is
// nil if the replica lacks it, and the append if the log does not store offset.
func (g *Group) FetchAppend(source Copy, offset uint64, done func(*groupstate.Log, *record.Append, error)) {
	c := &logCopy{Copy: source, Config: g.Config, done: func(_, isDropped bool) {
		if isDropped {
			done(nil, nil, nil)
		} else {
			done(nil, nil, errCopyFailed)
		}
	}}
	request := &peerpb.Request{Method: peerpb.Request_FETCH_RECORDS, Offset: offset, EndOffset: offset + 1}
	c.fetch(request, func(log *groupstate.Log, response *peerpb.Response) {
		if appends, err := record.SplitVerified(response.Data); err != nil || len(appends) == 0 {
			done(log, nil, err)
		} else {
			done(log, &appends[0], nil)
		}
	})
}

// ExtendLog copies the keys and the missing records of source into the log logID, as an uninstalled snapshot would.
// The replica must be dissolved, and the records of logID must be a prefix of those of source.
func (g *Group) ExtendLog(logID uint64, source Copy, done func(error)) {
	g.extendLog(g.Config, logID, source, done)
}

func (g *Group) extendLog(config *Config, logID uint64, source Copy, done func(error)) {
	source.Offset, source.SinceTime = g.Store.Logs.GetEndOffset(logID), -1
	s := &incomingSnapshot{
		group: g, snapshot: &replica.Snapshot{}, sourceID: source.ReplicaID, isStarted: true, hasFreedDropped: true,
		missingBytes: source.Target.EndByte - min(source.Target.EndByte, g.Store.Logs.GetEndByte(logID)),
	}
	g.incoming = s
	g.listCopiedLog(logID)
	sink := &snapshotSink{pageWriter{snapshot: s}, logID}
	c := &logCopy{Copy: source, Config: config, sink: sink, done: func(isCopied, _ bool) {
		sink.commitPages(func(isStored bool) {
			if s.abandon(); isCopied && isStored {
				done(nil)
			} else {
				done(errCopyFailed)
			}
		})
	}}
	c.copyKeys(nil)
}
