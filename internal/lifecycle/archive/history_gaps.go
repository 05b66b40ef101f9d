package archive

import (
	"cmp"
	"errors"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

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
