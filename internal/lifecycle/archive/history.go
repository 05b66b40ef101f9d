package archive

import (
	"cmp"
	"errors"
	"iter"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// History is all that the bucket holds of one tenant.
type History struct {
	// Log is the detached log that the blocks make. It has EndOffset, and the fields that a restore keeps.
	Log groupstate.Log
	// Loss describes the missing objects that FindHistoryAboveGaps has skipped, or is nil.
	Loss error
	// FloorPages has the pages of keys from AddStreamFloors, which belong to the log like those in its blocks.
	FloorPages [][]byte

	tenant *metadatapb.Tenant
	chain  Chain
	head   segment // The zero value if there is none.
	packed []Part  // What follows the chain, in order.
	// headNonces has the nonce of each segment with the sequence number of head.
	headNonces []uint64
	// extendsReplica is set if the blocks are added to a replica's log, which can have appends beyond Log.
	extendsReplica bool
	skipsGaps      bool
	// replaced has the parts that the chain covers, in order, if skipsGaps is set. They can have the appends of a missing segment.
	replaced []Part

	// Set by IncludeEarlierFences.
	keptFenceTimes  map[keyindex.Hash]int64
	omittedSegments []Part // Only their fences are used.
}

// FindHistory returns the history of tenant. packed has its parts in packs, which must have been read before this call:
// a pack that has been deleted since is then covered by the chain. It returns ErrGap if a part continues a missing one.
func (a *Archive) FindHistory(tenant *metadatapb.Tenant, packed []Part) (*History, error) {
	h, err := a.findHistory(tenant, packed, 0, false)
	if err == nil {
		err = h.checkKeyGaps(groupstate.Progress{})
	}
	if err != nil {
		return nil, err
	}
	return h, nil
}

// findHistory needs no part for the appends below knownOffset.
func (a *Archive) findHistory(tenant *metadatapb.Tenant, packed []Part, knownOffset uint64, skipsGaps bool) (*History, error) {
	heads, err := a.findHeads(tenant)
	if err != nil {
		return nil, err
	}
	h := &History{tenant: tenant, chain: Chain{Archive: a, TenantID: tenant.Id}, packed: slices.Clone(packed), skipsGaps: skipsGaps}
	var head segment
	var lastKeyTime int64
	for _, candidate := range heads { // One can have more appends, and another more keys.
		if head.Part.Part != nil {
			h.packed = append(h.packed, head.Part)
		}
		head, h.chain.Head, lastKeyTime = candidate, getSegmentID(candidate.getLink()), candidate.getLink().LastTime
		h.headNonces = append(h.headNonces, h.chain.Head.Nonce)
		h.includePart(candidate.Part, true) // Segments can have expired by the trim and the key horizon of any of them.
	}
	h.head, h.Log.EndOffset = head, max(h.Log.EndOffset, knownOffset)
	h.packed = slices.DeleteFunc(h.packed, func(part Part) bool { return part.IsDiscarded(tenant) })
	slices.SortStableFunc(h.packed, func(a, b Part) int { return cmp.Compare(a.PreviousOffset, b.PreviousOffset) })
	if skipsGaps {
		h.replaced = slices.DeleteFunc(slices.Clone(h.packed), func(part Part) bool { return !head.Covers(part) || len(part.AppendBlocks) == 0 })
	}
	h.packed = slices.DeleteFunc(h.packed, head.Covers)
	lastEpoch := head.GetLogEpoch()
	for _, part := range h.packed {
		lastEpoch = max(lastEpoch, part.LogEpoch)
	}
	var included, keyParts []Part // The latter follow a gap, and have no append at which the log could start.
	for _, part := range h.packed {
		if part.hasUnfinishedTrim() {
			continue
		}
		hasGap := part.PreviousOffset > h.Log.EndOffset
		if hasGap && part.LogEpoch < metadata.GetLogEpoch(tenant) { // A discarded segment has replaced the packs before it.
			continue
		}
		if hasGap {
			h.Loss = gapCause{newCorruptError(part.ObjectName, "continues tenant %q at offset %d, but the earlier objects end at offset %d",
				tenant.Name, part.PreviousOffset, h.Log.EndOffset)}
			if !skipsGaps {
				return nil, h.Loss
			}
			if len(part.AppendBlocks) == 0 {
				keyParts = append(keyParts, part)
				continue
			}
		}
		// A recovery can undo a trim, and a part of a later epoch has each trim that is left.
		skipsAppends := part.EndOffset > h.Log.EndOffset && part.DecodeLog().Start.Offset > h.Log.EndOffset
		h.includePart(part, part.LogEpoch == lastEpoch || skipsAppends)
		included, lastKeyTime = append(included, part), max(lastKeyTime, part.LastKeyTime)
	}
	for _, part := range h.packed { // The later part that finishes a trim has only the rest of its keys.
		if part.hasUnfinishedTrim() && part.DecodeLog().Start.Offset <= h.Log.EndOffset {
			included, lastKeyTime = append(included, part), max(lastKeyTime, part.LastKeyTime)
		}
	}
	for _, part := range keyParts {
		if part.EndOffset <= h.Log.EndOffset {
			included, lastKeyTime = append(included, part), max(lastKeyTime, part.LastKeyTime)
		}
	}
	// An export can have fences that are newer than its part. Later commit times must exceed theirs.
	h.packed, h.Log.LastTime = included, max(h.Log.LastTime, lastKeyTime)
	return h, nil
}

func (h *History) includePart(part Part, appliesTrim bool) {
	log := part.DecodeLog()
	if !appliesTrim {
		log.Start, log.KeyHorizon = h.Log.Start, min(log.KeyHorizon, h.Log.KeyHorizon)
		log.ExpiryLimit = min(log.ExpiryLimit, max(h.Log.GetExpiryHorizon(), 1))
	}
	previous := h.Log
	if log.LastTime >= previous.LastTime && log.KeyHorizon >= previous.KeyHorizon {
		h.Log.CopyKeptFields(groupstate.Restore, log)
	}
	// These fields never decrease, whichever part is the newest.
	h.Log.Start, h.Log.EndOffset = groupstate.SelectLater(previous.Start, log.Start), max(previous.EndOffset, log.EndOffset)
	h.Log.FirstTime, h.Log.LastTime = cmp.Or(log.FirstTime, previous.FirstTime), max(previous.LastTime, log.LastTime)
	h.Log.KeyHorizon, h.Log.ExpiryLimit = max(previous.KeyHorizon, log.KeyHorizon), groupstate.MergeExpiryLimits(&previous, log)
	h.Log.StreamDigestStart = max(previous.StreamDigestStart, log.StreamDigestStart)
	h.Log.Consumers = groupstate.SelectLaterConsumers(previous.Consumers, log.Consumers)
}

// GetCompleteTime returns a commit time below which h has every append that was committed in the tenant's current epoch, or 0.
func (h *History) GetCompleteTime() (commitTime int64) {
	for _, part := range append([]Part{h.head.Part}, h.packed...) {
		commitTime = max(commitTime, part.getCompleteTime(h.tenant))
	}
	return commitTime
}

// getCompleteTime returns 0 unless p ends its log.
func (p Part) getCompleteTime(tenant *metadatapb.Tenant) int64 {
	if log, _ := groupstate.DecodeLog(p.GetLog(), nil); p.GetLogEpoch() != metadata.GetLogEpoch(tenant) || log.EndOffset != p.EndOffset {
		return 0
	}
	return p.GetProgress().KeyTime
}

// HasRestoredLog reports whether h has the records and keys that a restore gave the tenant, if one created it.
// The catalog lists such a tenant before they are uploaded.
func (h *History) HasRestoredLog() (bool, error) {
	restored := metadata.GetRestoredLog(h.tenant)
	if restored == nil {
		return !metadata.IsRestoring(h.tenant), nil
	}
	epoch := h.tenant.Origin.LogEpoch
	endOffset := min(restored.EndOffset, metadata.GetEpochEndOffset(h.tenant, epoch))
	hasKeys := endOffset > 0 || restored.LastTime > 0 && epoch == metadata.GetLogEpoch(h.tenant)
	if h.Log.EndOffset < endOffset || !hasKeys || slices.ContainsFunc(h.packed, Part.hasAllKeys) {
		return h.Log.EndOffset >= endOffset, nil
	}
	for current := h.head; current.Part.Part != nil; {
		if !current.LacksKeys || len(current.links) == 1 {
			return current.hasAllKeys(), nil
		}
		var err error
		if current, err = h.chain.Archive.loadSegment(h.chain.getName(getSegmentID(current.links[len(current.links)-2]))); err != nil {
			if errors.Is(err, objectstore.ErrNotFound) { // A segment expires only after one that had all keys.
				return true, nil
			}
			return false, err
		}
	}
	return false, nil
}

// iterateParts yields the parts in order. It ends after an error.
func (h *History) iterateParts(yield func(Part, error) bool) {
	for part, err := range h.iterateSegments {
		if _, isGap := errors.AsType[*GapError](err); isGap && h.skipsGaps {
			continue
		}
		if !yield(part, err) || err != nil {
			return
		}
	}
	for _, part := range h.packed {
		if !yield(part, nil) {
			return
		}
	}
}

// iterateSegments yields the needed segments of the chain in order, and a *GapError for the missing ones, which
// follows the replaced parts with their appends. It ends after another error.
func (h *History) iterateSegments(yield func(Part, error) bool) {
	if h.chain.Head.Sequence == 0 {
		return
	}
	log := h.Log
	log.TenantID = h.tenant.Id
	log.Archive = &groupstate.Archive{Head: h.chain.Head, Chained: groupstate.Progress{End: DecodeBoundary(h.head.getLink().End)}}
	chain := LogChain{Archive: h.chain.Archive, Tenant: h.tenant, Log: &log, omitsSuperseded: true}
	for sequence := uint64(0); sequence < h.chain.Head.Sequence; {
		found, err := chain.findSegment(func(link *archivepb.Link) bool {
			return link.Sequence > sequence && (sequence > 0 || isNeeded(link, &log))
		})
		gap, isGap := errors.AsType[*GapError](err)
		for _, part := range h.replaced {
			if isGap && part.EndOffset > gap.StartOffset && part.PreviousOffset < gap.EndOffset && !yield(part, nil) {
				return
			}
		}
		switch {
		case !yield(found.Part, err) || err != nil && !isGap:
			return
		case isGap:
			sequence = gap.last.Sequence
		default:
			sequence = found.getLink().Sequence
		}
	}
}

// IterateBlocks yields every block of keys, whose Start is nil, and in order the blocks with the appends from offset on.
// Those blocks can overlap. They include trimmed appends whose keys have not expired, with gaps.
func (h *History) IterateBlocks(offset uint64) iter.Seq2[Block, error] {
	return func(yield func(Block, error) bool) {
		for part, err := range h.iterateParts {
			if err != nil {
				yield(Block{}, err)
				return
			}
			for _, block := range slices.Concat(part.listBlocks(part.KeyBlocks), part.ListAppendBlocks()) {
				block.lostFenceTime, block.keptFenceTimes = h.getLostFenceTime(part.LogEpoch), h.keptFenceTimes
				if block.Start.GetOffset() > max(offset, h.Log.Start.Offset) {
					err = newCorruptError(part.ObjectName, "continues at offset %d, expected %d", block.Start.Offset, offset)
				}
				if isNew := block.Start == nil || block.End.GetOffset() > offset; isNew && !yield(block, err) || err != nil {
					return
				}
				offset = max(offset, block.End.GetOffset())
			}
		}
		for _, part := range h.omittedSegments {
			for _, block := range part.listBlocks(part.KeyBlocks) {
				if block.keptFenceTimes, block.isOmitted = h.keptFenceTimes, true; !yield(block, nil) {
					return
				}
			}
		}
	}
}

// getLostFenceTime returns 0 if all appends of h were committed in logEpoch, because its fences then hide none.
// Otherwise the fences come from a later epoch's export, or from IncludeEarlierFences.
func (h *History) getLostFenceTime(logEpoch uint64) int64 {
	if !h.extendsReplica && h.Log.EndOffset <= metadata.GetEpochEndOffset(h.tenant, logEpoch) {
		return 0
	}
	return metadata.GetLostFenceTime(h.tenant, logEpoch)
}

// ReadKeyPage returns the page in a block of keys from IterateBlocks, without the fences that a recovery has lost.
// Such a fence would hide the key of an older append that the recovery has kept, which the floor of a stream cannot.
// The page is nil if no key remains.
func (a *Archive) ReadKeyPage(block Block) ([]byte, error) {
	page, err := a.ReadBlock(block)
	if err != nil || (block.lostFenceTime == 0 || keyindex.IsStreamsPage(page)) && !block.isOmitted {
		return page, err
	}
	page, _, err = keyindex.FilterPage(page, func(hash keyindex.Hash, value keyindex.Value) bool {
		isKept := value.IsFence() && value.CommitTime <= block.keptFenceTimes[hash]
		return isKept || !block.isOmitted && (value.RecordCount > 0 || value.CommitTime < block.lostFenceTime)
	})
	return page, err
}
