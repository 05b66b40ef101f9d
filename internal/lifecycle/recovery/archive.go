package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// Archive reads the cluster's bucket. A nil tenant has no archived log.
type Archive interface {
	// FindChainedLog calls done on the event loop with the result of archive.Archive.FindChainedLog.
	// If the last segment is damaged and does not follow knownHead, the result is nil instead of an error.
	FindChainedLog(tenant *metadatapb.Tenant, knownHead groupstate.SegmentID, done func(chained *groupstate.Log, err error))
	// InspectChain does the same for archive.Archive.InspectChain.
	InspectChain(log groupstate.Log, done func(archive.ChainCondition, error))
	// ReadSegmentKeys does the same for archive.Archive.ReadSegmentKeys, once the key index has room for more keys.
	ReadSegmentKeys(tenant *metadatapb.Tenant, chained *groupstate.Log, query archive.SegmentQuery, done func(archive.SegmentKeys, error))
	// VerifySegments does the same for archive.Archive.VerifySegments.
	VerifySegments(chained *groupstate.Log, firstEndOffset, lastEndOffset uint64, done func(error))
	// FindChainedBlocks passes done the block of chained with the append at offset, and the later ones of its segment.
	FindChainedBlocks(chained *groupstate.Log, offset uint64, done func([]archive.Block, error))
	// ListPackedParts passes done the parts of tenants in the undamaged packs of all groups, by tenant ID.
	// It fails in a bucket that the cluster has left, so it must precede the other methods.
	ListPackedParts(tenants []*metadatapb.Tenant, done func(map[uint64][]archive.Part, error))
	// FindPackedLog does the same for archive.Archive.FindPackedLog. Damage gives nil, and no error.
	FindPackedLog(tenant *metadatapb.Tenant, parts []archive.Part, known groupstate.Progress, done func(*archive.PackedLog, error))
	// ReadContents does the same for archive.Archive.ReadContent of each block, once the key index has room for more keys.
	// The contents count toward the node's memory until release, which done must call also after an error.
	ReadContents(blocks []archive.Block, done func(contents []archive.BlockContent, release func(), err error))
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
	l.Archive.FindChainedLog(l.GetTenant(l.log.TenantID), knownHead, func(chained *groupstate.Log, err error) {
		committedOffset := l.getCommittedOffset()
		switch {
		case err != nil:
			l.done(err)
		case chained == nil || chained.EndOffset < l.log.GetArchive().Chained.End.Offset:
			l.adoptPacks()
		case min(chained.EndOffset, l.log.EndOffset) > committedOffset:
			l.verifyAgainstChain(chained)
		default:
			l.checkSuffixAgainstChain(chained)
		}
	})
}

func (l *logSalvage) checkSuffixAgainstChain(chained *groupstate.Log) {
	l.checkSuffix(chained.EndOffset, chained.Archive.Uploaded.KeyTime, l.replaceLog, func() { l.importMissingKeys(chained) })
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

// replaceLog starts the log's salvage again without its stored records and keys, once it has verified the whole chain.
func (l *logSalvage) replaceLog() {
	replace := func(err error) {
		if err != nil {
			l.done(err)
			return
		}
		log := l.State.Logs[l.id]
		clearLog(l.Indexes, l.id, log)
		log.Phase = groupstate.Importing // So that a repeated Salvage reads all keys too.
		l.log = *log
		l.adoptStart()
	}
	l.Archive.FindChainedLog(l.GetTenant(l.log.TenantID), groupstate.SegmentID{}, func(chained *groupstate.Log, err error) {
		if chained == nil {
			replace(err)
		} else {
			l.Archive.VerifySegments(chained, 0, math.MaxUint64, replace)
		}
	})
}

// verifyAgainstChain replaces the log by the chain, unless one of them continues the other.
func (l *logSalvage) verifyAgainstChain(chained *groupstate.Log) {
	offset := min(chained.EndOffset, l.log.EndOffset)
	l.Archive.ReadSegmentKeys(l.GetTenant(l.log.TenantID), chained, archive.SegmentQuery{Offset: offset}, func(keys archive.SegmentKeys, err error) {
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
				l.checkSuffixAgainstChain(chained)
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
		l.chooseLocalStart(chained, func(localStart logstore.Boundary) {
			l.mergeChained(chained, localStart)
			l.adoptPacks()
		})
		return
	}
	query := archive.SegmentQuery{AfterSequence: afterSequence, OmitsAppends: l.hasAllAppends(chained)}
	if !l.lacksKeys {
		query.KnownSegment = l.log.GetArchive().Head
	}
	l.Archive.ReadSegmentKeys(l.GetTenant(l.log.TenantID), chained, query, func(keys archive.SegmentKeys, err error) {
		for _, page := range keys.Pages {
			err = errors.Join(err, l.importKeyPage(page))
		}
		if err != nil {
			l.done(err)
			return
		}
		l.putKeys(keys.Appends)
		l.importKeys(chained, keys.Sequence)
	})
}

func (l *logSalvage) putKeys(appends []record.Append) {
	for index := range appends {
		stored := &appends[index]
		l.Indexes.PutKeys(l.id, &l.log, stored)
	}
}

// chooseLocalStart passes next the start of the appends that the node stores if the log adopts chained. It evicts a
// stored append only after it has read that append's segment.
func (l *logSalvage) chooseLocalStart(chained *groupstate.Log, next func(logstore.Boundary)) {
	if !l.lacksChain && chained.EndOffset <= l.log.EndOffset {
		next(l.log.GetArchive().LocalStart)
		return
	}
	storedStart := groupstate.SelectLater(l.log.GetLocalStart(), l.localStart)
	startOffset, endOffset := max(storedStart.Offset, chained.Start.Offset), min(l.log.EndOffset, chained.EndOffset)
	if startOffset >= endOffset {
		next(chained.Archive.LocalStart)
		return
	}
	l.Archive.VerifySegments(chained, startOffset+1, endOffset, func(err error) {
		switch {
		case err == nil:
			next(chained.Archive.LocalStart)
		case errors.Is(err, archive.ErrCorrupt) || errors.Is(err, objectstore.ErrNotFound):
			// With a lower time than the true one, a search by time would skip evicted appends.
			storedStart.PreviousCommitTime = max(storedStart.PreviousCommitTime, l.firstCopiedTime)
			l.importChainedRecords(chained, func() { next(storedStart) })
		default:
			l.done(err)
		}
	})
}

// importChainedRecords extends the stored log, which can have no gap, to the end of chained.
func (l *logSalvage) importChainedRecords(chained *groupstate.Log, next func()) {
	if l.log.EndOffset >= chained.EndOffset {
		next()
		return
	}
	l.Archive.FindChainedBlocks(chained, l.log.EndOffset, func(blocks []archive.Block, err error) {
		if err != nil {
			l.done(err)
			return
		}
		previousOffset := l.log.EndOffset
		l.importRecords(blocks, func() {
			if l.log.EndOffset == previousOffset {
				l.done(fmt.Errorf("segment %s lacks offset %d of log %d", blocks[0].ObjectName, previousOffset, l.id))
			} else {
				l.importChainedRecords(chained, next)
			}
		})
	})
}

func (l *logSalvage) mergeChained(chained *groupstate.Log, localStart logstore.Boundary) {
	log := &l.log
	if log.Phase == groupstate.Importing { // Its start is where the copy began.
		log.Start = chained.Start
	}
	if !l.hasAllAppends(chained) {
		adopted := *chained.Archive
		adopted.LocalStart = localStart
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
	// After a clock fault, commit times give neither the ages nor the date of the key horizon.
	isAhead := archived.LastTime > log.LastTime || archived.KeyHorizon > log.KeyHorizon
	if isAhead {
		log.CopyKeptFields(groupstate.Recovery, archived)
	}
	if isAhead && !archived.Timeline.IsEmpty() && l.State.Elapsed != 0 {
		l.State.AdoptAges(log, archived)
	}
	log.ExpiryLimit = groupstate.MergeExpiryLimits(log, archived)
	log.StreamDigestStart = max(log.StreamDigestStart, archived.StreamDigestStart)
	log.Consumers = groupstate.SelectLaterConsumers(log.Consumers, archived.Consumers)
	if archived.KeyHorizon > log.KeyHorizon {
		log.KeyHorizon, log.KeyHorizonDate = archived.KeyHorizon, archived.KeyHorizonDate
	}
	l.lacksKeys = l.lacksKeys && archived.EndOffset < l.localStart.Offset
	log.FirstTime = cmp.Or(archived.FirstTime, log.FirstTime)
	l.raiseLastTime(archived.LastTime)
}
