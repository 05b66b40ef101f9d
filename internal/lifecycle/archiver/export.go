package archiver

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

const (
	checkpointTimeout = time.Minute
	// checkpointsPerInterval bounds the checkpoints that exports request. Each adds a run to the key index.
	checkpointsPerInterval = 4
)

// keyExport selects the keys that the appends between two states of a log do not imply: fences, and the keys of the
// appends that were trimmed before their upload.
type keyExport struct {
	from   groupstate.Progress
	log    groupstate.Log // The later state.
	readAt int64          // The elapsed clock at that state.
	// isFlushed is set once a checkpoint has the keys of that state. An export has only flushed keys.
	isFlushed bool
	cursor    []byte
}

// findSinceTime returns the lowest commit time of those keys, if there can be any.
func (e *keyExport) findSinceTime() (sinceTime int64, hasKeys bool) {
	switch {
	case e.log.Phase == groupstate.Importing: // Its keys arrive in any order, so they are all exported afterwards.
		return 0, false
	// The log may be older than its archive. FenceTime does not cover the keys that a restore has imported.
	case e.from.KeyTime == 0 && (e.log.GetArchive().FenceTime != 0 || e.log.KeyHasher != nil || e.log.Start.Offset > 0):
		return 0, true
	case e.log.Start.Offset > e.from.End.Offset:
		return min(e.from.End.PreviousCommitTime, e.from.KeyTime), true
	default:
		return e.from.KeyTime + 1, e.log.GetArchive().FenceTime > e.from.KeyTime
	}
}

func (e *keyExport) isSelected(_ keyindex.Hash, value keyindex.Value) bool {
	if value.RecordCount == 0 {
		return value.CommitTime > e.from.KeyTime
	}
	return value.FirstOffset < e.log.Start.Offset && (value.FirstOffset >= e.from.End.Offset || e.from.KeyTime == 0)
}

// hashCursor identifies the keys that e has exported so far. It returns 0 before the first page and after the last.
func (e *keyExport) hashCursor() uint64 {
	if e.cursor == nil {
		return 0
	}
	selection := codec.AppendUvarints(nil, e.from.End.Offset, uint64(e.from.KeyTime), e.log.Start.Offset, uint64(e.log.LastTime))
	return xxhash.Sum64(append(selection, e.cursor...)) | 1
}

// exportQueue lets many exports share a checkpoint.
type exportQueue struct {
	unflushed   []*keyExport
	isFlushing  bool
	nextFlushAt time.Duration
}

func (s *Service) flushExports(now time.Duration) {
	q := &s.exports
	if len(q.unflushed) == 0 || q.isFlushing || now < q.nextFlushAt {
		return
	}
	covered := q.unflushed
	*q = exportQueue{isFlushing: true, nextFlushAt: now + s.config.Interval/checkpointsPerInterval}
	s.config.Store.RequestCheckpoint(func() {
		q.isFlushing = false
		for _, export := range covered {
			export.isFlushed = true
		}
	})
}

// awaitsCheckpoint reports whether p is left to a later upload. On a full disk the checkpoint can depend on the
// eviction of p's appends, so p then has no keys.
func (p *part) awaitsCheckpoint() bool {
	u := p.upload
	isOverdue := time.Duration(u.startedAt-p.readAt) >= checkpointTimeout
	return p.manifest.LacksKeys && !p.isFlushed && !isOverdue && u.config.Store.GetSpace().Level != storage.SpaceFull
}
