package recovery

import (
	"cmp"
	"errors"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/archive"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// Archive reads the cluster's bucket.
type Archive interface {
	// FindChainedLog calls done on the event loop with the result of archive.Archive.FindChainedLog.
	// If the last segment is damaged and does not follow knownHead, the result is nil instead of an error.
	FindChainedLog(tenantID uint64, knownHead groupstate.SegmentID, done func(chained *groupstate.Log, err error))
	// InspectChain does the same for archive.Archive.InspectChain.
	InspectChain(log groupstate.Log, done func(archive.ChainCondition, error))
	// ReadSegmentKeys does the same for archive.Archive.ReadSegmentKeys, once the key index has room for more keys.
	ReadSegmentKeys(chained *groupstate.Log, query archive.SegmentQuery, done func(archive.SegmentKeys, error))
	// ListPackedParts passes done the parts of tenants in the undamaged packs of all groups, by tenant ID.
	// It fails in a bucket that the cluster has left, so it must precede the other methods.
	ListPackedParts(tenants []*metadatapb.Tenant, done func(map[uint64][]archive.Part, error))
	// FindPackedLog does the same for archive.Archive.FindPackedLog. Damage gives nil, and no error.
	FindPackedLog(tenantID uint64, parts []archive.Part, known groupstate.Progress, done func(*archive.PackedLog, error))
	// ReadContent does the same for archive.Archive.ReadContent, once the key index has room for more keys.
	ReadContent(block archive.Block, done func(archive.BlockContent, error))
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
	var knownHead groupstate.SegmentID
	if !l.lacksChain {
		knownHead = l.log.GetArchive().Head
	}
	l.Archive.FindChainedLog(l.log.TenantID, knownHead, func(chained *groupstate.Log, err error) {
		committedOffset := l.getCommittedOffset()
		switch {
		case err != nil:
			l.done(err)
		case chained == nil || chained.EndOffset < l.log.GetArchive().Chained.End.Offset:
			l.adoptPacks()
		case min(chained.EndOffset, l.log.EndOffset) > committedOffset:
			l.verifyAgainstChain(chained)
		default:
			l.importMissingKeys(chained)
		}
	})
}

// hasAllAppends reports whether chained can add only fences, a trim and a key horizon. The log then keeps its own chain.
func (l *logSalvage) hasAllAppends(chained *groupstate.Log) bool {
	return !l.lacksChain && chained.EndOffset <= l.getCommittedOffset()
}

// getCommittedOffset returns the offset below which the log's records are known to be committed.
func (l *logSalvage) getCommittedOffset() uint64 {
	return min(max(l.CommittedOffsets[l.id], l.localStart.Offset), l.log.EndOffset)
}

// findAppendBelow returns the append with the last record below offset, or nil.
func findAppendBelow(appends []record.Append, offset uint64) *record.Append {
	if index := slices.IndexFunc(appends, func(a record.Append) bool { return a.FirstOffset < offset && offset <= a.GetEndOffset() }); index >= 0 {
		return &appends[index]
	}
	return nil
}

// replaceLog starts the log's salvage again without its stored records and keys.
func (l *logSalvage) replaceLog() {
	log := l.State.Logs[l.id]
	clearLog(l.Indexes, l.id, log)
	log.Phase = groupstate.Importing // So that a repeated Salvage reads all keys too.
	l.log = *log
	l.adoptStart()
}

// verifyAgainstChain replaces the log by the chain, unless one of them continues the other.
func (l *logSalvage) verifyAgainstChain(chained *groupstate.Log) {
	offset := min(chained.EndOffset, l.log.EndOffset)
	l.Archive.ReadSegmentKeys(chained, archive.SegmentQuery{Offset: offset}, func(keys archive.SegmentKeys, err error) {
		if err != nil {
			l.done(err)
			return
		}
		committed := findAppendBelow(keys.Appends, offset)
		verifyPrefix(l.Indexes.Logs, l.id, committed, chained.GetLocalStart(), func(isPrefix bool, err error) {
			switch {
			case err != nil:
				l.done(err)
			case isPrefix:
				l.importMissingKeys(chained)
			default:
				l.replaceLog()
			}
		})
	})
}

// importMissingKeys selects segments by sequence number. Their end offsets do not bound their keys: those of trimmed
// appends can take several segments, of which only the last ends at the trim.
func (l *logSalvage) importMissingKeys(chained *groupstate.Log) {
	switch head := l.log.GetArchive().Head; {
	case l.lacksKeys:
		l.importKeys(chained, 0)
	case head == chained.Archive.Head:
		l.importKeys(chained, head.Sequence)
	default: // The chain can have another segment at the sequence number of the survivor's head.
		l.importKeys(chained, max(head.Sequence, 1)-1)
	}
}

// importKeys puts the keys of the segments that follow afterSequence.
func (l *logSalvage) importKeys(chained *groupstate.Log, afterSequence uint64) {
	if afterSequence >= chained.Archive.Head.Sequence {
		l.mergeChained(chained)
		l.adoptPacks()
		return
	}
	query := archive.SegmentQuery{AfterSequence: afterSequence, OmitsAppends: l.hasAllAppends(chained)}
	if !l.lacksKeys {
		query.KnownSegment = l.log.GetArchive().Head
	}
	l.Archive.ReadSegmentKeys(chained, query, func(keys archive.SegmentKeys, err error) {
		for _, page := range keys.Pages {
			err = errors.Join(err, l.importKeyPage(page, chained))
		}
		if err != nil {
			l.done(err)
			return
		}
		l.putKeys(keys.Appends)
		l.importKeys(chained, keys.Sequence)
	})
}

// importKeyPage omits the later fences if the log keeps appends beyond chained that may be uncommitted. A fence would hide their keys.
func (l *logSalvage) importKeyPage(page []byte, chained *groupstate.Log) (err error) {
	if l.log.EndOffset > max(chained.EndOffset, l.getCommittedOffset()) {
		page, _, err = keyindex.FilterPage(page, func(_ keyindex.Hash, value keyindex.Value) bool {
			return !value.IsFence() || value.CommitTime <= l.localStart.PreviousCommitTime
		})
	}
	if page == nil {
		return err
	}
	return l.Indexes.Keys.Import(l.id, page)
}

func (l *logSalvage) putKeys(appends []record.Append) {
	for index := range appends {
		stored := &appends[index]
		l.Indexes.PutKey(l.id, l.log.MakeKey(l.Indexes.Hasher, stored.Key), stored)
	}
}

func (l *logSalvage) mergeChained(chained *groupstate.Log) {
	log := &l.log
	if log.Phase == groupstate.Importing { // Its start is where the copy began.
		log.Start = chained.Start
	}
	if !l.hasAllAppends(chained) {
		adopted := *chained.Archive
		if !l.lacksChain && chained.EndOffset <= log.EndOffset { // The stored appends need not be skipped, and a segment can be damaged.
			adopted.LocalStart = log.GetArchive().LocalStart
		}
		log.Archive = &adopted
	}
	// The lost members can have redacted any segment by this trim and by the key horizon.
	log.Start = groupstate.SelectLater(log.Start, chained.Start)
	if end := chained.GetLocalStart(); end.Offset >= log.EndOffset {
		log.EndOffset, log.EndByte = end.Offset, end.Byte
	}
	l.mergeTimes(chained)
}

// mergeTimes follows the import of the keys of archived.
func (l *logSalvage) mergeTimes(archived *groupstate.Log) {
	log := &l.log
	if archived.KeyHorizon > log.KeyHorizon {
		log.KeyHorizon, log.KeyHorizonDate = archived.KeyHorizon, 0
	}
	l.lacksKeys = l.lacksKeys && archived.EndOffset < l.localStart.Offset
	log.FirstTime = cmp.Or(archived.FirstTime, log.FirstTime)
	l.State.AdvanceTime(log, archived.LastTime)
}
