package recovery

import (
	"cmp"
	"errors"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/archive"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// Archive reads the cluster's bucket.
type Archive interface {
	// FindChainedLog calls done on the event loop with the result of archive.Archive.FindChainedLog.
	FindChainedLog(tenantID uint64, done func(chained *groupstate.Log, err error))
	// InspectChain does the same for archive.Archive.InspectChain.
	InspectChain(log groupstate.Log, done func(archive.ChainCondition, error))
	// ReadSegmentKeys does the same for archive.Archive.ReadSegmentKeys, once the key index has room for more keys.
	ReadSegmentKeys(chained *groupstate.Log, offset, afterSequence uint64, done func(archive.SegmentKeys, error))
}

// adoptChain verifies the segments that the applied state names. The lost members can have deleted them.
func (l *logSalvage) adoptChain() {
	if l.Archive == nil || l.log.GetArchive().Head.Sequence == 0 {
		l.adoptLaterSegments()
		return
	}
	l.Archive.InspectChain(l.log, func(condition archive.ChainCondition, err error) {
		if err != nil {
			l.done(err)
			return
		}
		if condition == archive.ChainErased { // The evicted appends are gone, and the others need a new chain.
			l.log.Start, l.log.Archive = l.log.GetLocalStart(), nil
			l.adoptTrim()
			return
		}
		l.lacksChain = l.lacksChain || condition == archive.ChainExpired
		l.adoptLaterSegments()
	})
}

// adoptLaterSegments gives the log the segments that its applied state does not name. A copy skips evicted appends as
// it skips trimmed ones, and learns which they were only at its end. The chain can also be ahead of a lagging survivor.
func (l *logSalvage) adoptLaterSegments() {
	if l.Archive == nil {
		l.adoptTrim()
		return
	}
	l.Archive.FindChainedLog(l.log.TenantID, func(chained *groupstate.Log, err error) {
		committedOffset := min(max(l.CommittedOffsets[l.id], l.localStart.Offset), l.log.EndOffset)
		switch {
		case err != nil:
			l.done(err)
		case chained == nil || chained.EndOffset < l.log.GetArchive().Chained.End.Offset,
			!l.lacksChain && chained.EndOffset <= committedOffset:
			l.adoptTrim()
		case min(chained.EndOffset, l.log.EndOffset) > committedOffset:
			l.verifyAgainstChain(chained)
		default:
			l.importMissingKeys(chained)
		}
	})
}

// verifyAgainstChain replaces the log by the chain, unless one of them continues the other.
func (l *logSalvage) verifyAgainstChain(chained *groupstate.Log) {
	offset := min(chained.EndOffset, l.log.EndOffset)
	l.Archive.ReadSegmentKeys(chained, offset, 0, func(keys archive.SegmentKeys, err error) {
		if err != nil {
			l.done(err)
			return
		}
		var committed *record.Append
		if index := slices.IndexFunc(keys.Appends, func(a record.Append) bool { return a.FirstOffset < offset && offset <= a.GetEndOffset() }); index >= 0 {
			committed = &keys.Appends[index]
		}
		verifyPrefix(l.Indexes.Logs, l.id, committed, func(isPrefix bool, err error) {
			switch log := l.State.Logs[l.id]; {
			case err != nil:
				l.done(err)
			case isPrefix || committed == nil && chained.EndOffset < l.log.EndOffset:
				l.importMissingKeys(chained)
			default:
				clearLog(l.Indexes, l.id, log)
				log.Phase = groupstate.Importing // So that a repeated Salvage reads all keys too.
				l.log = *log
				l.adoptStart()
			}
		})
	})
}

func (l *logSalvage) importMissingKeys(chained *groupstate.Log) {
	if l.lacksKeys {
		l.importKeys(chained, 0, 0)
	} else {
		l.importKeys(chained, l.log.EndOffset, 0)
	}
}

// importKeys puts the keys of the segments that reach offset and follow afterSequence.
func (l *logSalvage) importKeys(chained *groupstate.Log, offset, afterSequence uint64) {
	if afterSequence >= chained.Archive.Head.Sequence {
		l.mergeChained(chained)
		l.adoptTrim()
		return
	}
	l.Archive.ReadSegmentKeys(chained, offset, afterSequence, func(keys archive.SegmentKeys, err error) {
		for _, page := range keys.Pages {
			err = errors.Join(err, l.Indexes.Keys.Import(l.id, page))
		}
		if err != nil {
			l.done(err)
			return
		}
		for index := range keys.Appends {
			stored := &keys.Appends[index]
			l.Indexes.PutKey(l.id, l.log.MakeKey(l.Indexes.Hasher, stored.Key), stored)
		}
		l.importKeys(chained, offset, keys.Sequence)
	})
}

func (l *logSalvage) mergeChained(chained *groupstate.Log) {
	log := &l.log
	if log.Phase == groupstate.Importing { // Its start is where the copy began.
		log.Start = chained.Start
	}
	log.Start, log.Archive = groupstate.SelectLater(log.Start, chained.Start), chained.Archive
	if end := chained.GetLocalStart(); end.Offset >= log.EndOffset {
		log.EndOffset, log.EndByte = end.Offset, end.Byte
	}
	if chained.KeyHorizon > log.KeyHorizon {
		log.KeyHorizon, log.KeyHorizonDate = chained.KeyHorizon, 0
	}
	l.lacksKeys = l.lacksKeys && chained.EndOffset < l.localStart.Offset
	log.FirstTime = cmp.Or(chained.FirstTime, log.FirstTime)
	l.State.AdvanceTime(log, chained.LastTime)
}
