package archive

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

// pageFloorCount keeps a page small enough for one command of a restore.
const pageFloorCount = 512

// FindHistoryAboveGaps is FindHistory for a bucket that can have lost objects for good. The log starts above the last
// missing append, as after a trim, and has the keys of every object that the bucket still has. It reads all manifests.
func (a *Archive) FindHistoryAboveGaps(tenant *metadatapb.Tenant, packed []Part) (*History, error) {
	h, err := a.findHistory(tenant, packed, 0, true)
	if err != nil {
		return nil, err
	}
	start, endOffset := h.Log.Start, uint64(0)
	addPart := func(part Part) {
		for _, block := range part.AppendBlocks {
			if block.Start.GetOffset() > endOffset {
				start = groupstate.SelectLater(start, DecodeBoundary(block.Start))
			}
			endOffset = max(endOffset, block.End.GetOffset())
		}
	}
	var chainLoss error
	for part, err := range h.iterateSegments {
		gap, isGap := errors.AsType[*GapError](err)
		switch {
		case isGap && gap.EndOffset > max(start.Offset, endOffset):
			start, chainLoss = DecodeBoundary(gap.last.End), gap
		case isGap:
			chainLoss = cmp.Or(chainLoss, err)
		case err != nil:
			return nil, err
		default:
			addPart(part)
		}
	}
	for _, part := range h.packed {
		addPart(part)
	}
	if h.Loss = cmp.Or(h.Loss, chainLoss, h.checkKeyGaps(groupstate.Progress{})); h.Loss != nil {
		h.Log.Start = start
	}
	return h, nil
}

// AddStreamFloors follows FindHistoryAboveGaps and IncludeEarlierFences. A stream's version is the last consecutive one
// above its floor, so after a loss each stream gets a floor at its highest version below the log's start.
// It then reads all blocks. hashSecret is that of the catalog.
func (h *History) AddStreamFloors(hashSecret []byte) error {
	if h.Loss == nil || h.Log.ExpiryLimit == 0 {
		return nil
	}
	hasher, versions, isRetained := h.newKeyHasher(hashSecret), map[keyindex.StreamKey]uint64{}, map[keyindex.StreamKey]bool{}
	raiseFloor := func(stream keyindex.StreamKey, version uint64) {
		if version > versions[stream] {
			versions[stream] = version
		}
	}
	for block, err := range h.IterateBlocks(0) {
		var content BlockContent
		if err == nil {
			content, err = h.chain.Archive.ReadContent(block)
		}
		if err == nil && keyindex.IsStreamsPage(content.KeyPage) {
			err = keyindex.VisitTrimmedVersions(content.KeyPage, h.Log.Start.Offset, raiseFloor)
		}
		if err != nil {
			return err
		}
		for _, stored := range content.Appends {
			ranges, _, err := stored.DecodeStreams(nil)
			if err != nil {
				return newCorruptError(block.ObjectName, "has malformed streams at offset %d: %v", stored.FirstOffset, err)
			}
			for _, r := range ranges {
				if stream := keyindex.StreamKey(hasher.MakeKey(r.Name).Hash); stored.FirstOffset < h.Log.Start.Offset {
					raiseFloor(stream, r.FirstVersion+r.RecordCount-1)
				} else if !isRetained[stream] {
					isRetained[stream] = true
					raiseFloor(stream, r.FirstVersion-1)
				}
			}
		}
	}
	h.Log.LastTime++ // A floor must be newer than the one that it replaces.
	streams := slices.SortedFunc(maps.Keys(versions), func(a, b keyindex.StreamKey) int { return slices.Compare(a[:], b[:]) })
	for page := range slices.Chunk(streams, pageFloorCount) {
		floors := make([]keyindex.StreamFloor, len(page))
		for index, stream := range page {
			floors[index] = keyindex.StreamFloor{Stream: stream, Version: versions[stream]}
		}
		h.FloorPages = append(h.FloorPages, keyindex.EncodeStreamFloors(floors, h.Log.LastTime, h.Log.Start.Offset, h.Log.NeedsFormatVersion5()))
	}
	return nil
}
