package recovery

import (
	"cmp"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
)

// Archive reads the cluster's bucket.
type Archive interface {
	// FindChainedLog calls done on the event loop with the result of archive.Archive.FindChainedLog.
	FindChainedLog(tenantID uint64, done func(chained *groupstate.Log, err error))
}

// adoptChain gives the log the segments that its applied state does not name. A copy skips evicted appends as it skips
// trimmed ones, and learns which they were only at its end.
func (l *logSalvage) adoptChain() {
	if l.Archive == nil || !l.lacksChain {
		l.adoptTrim()
		return
	}
	l.Archive.FindChainedLog(l.log.TenantID, func(chained *groupstate.Log, err error) {
		if err != nil {
			l.done(err)
			return
		}
		if chained != nil && chained.EndOffset >= l.log.GetArchive().Chained.End.Offset {
			l.mergeChained(chained)
		}
		l.adoptTrim()
	})
}

func (l *logSalvage) mergeChained(chained *groupstate.Log) {
	log := &l.log
	if log.Phase == groupstate.Importing { // Its start is where the copy began.
		log.Start = chained.Start
	}
	log.Start, log.Archive = groupstate.SelectLater(log.Start, chained.Start), chained.Archive
	if end := chained.GetLocalStart(); end.Offset >= log.EndOffset {
		l.lacksKeys = l.lacksKeys || end.Offset > log.EndOffset
		log.EndOffset, log.EndByte = end.Offset, end.Byte
	}
	if chained.KeyHorizon > log.KeyHorizon {
		log.KeyHorizon, log.KeyHorizonDate = chained.KeyHorizon, 0
	}
	log.FirstTime = cmp.Or(chained.FirstTime, log.FirstTime)
	l.State.AdvanceTime(log, chained.LastTime)
}
