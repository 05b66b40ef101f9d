package archive

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// PackedLog is what packs add to the chain of a tenant and to a replica.
type PackedLog struct {
	// Log is as in History.
	Log groupstate.Log
	// PreviousOffset is the end of the appends that the chain or the replica has.
	PreviousOffset uint64
	// CompleteTime is the result of History.GetCompleteTime.
	CompleteTime int64
	// Blocks is as in History.IterateBlocks. Each has been read without an error.
	Blocks []Block
}

// FindPackedLog returns what the parts of tenant in packs add to its chain and to known, or nil if that is nothing.
func (a *Archive) FindPackedLog(tenant *metadatapb.Tenant, parts []Part, known groupstate.Progress) (*PackedLog, error) {
	parts = slices.DeleteFunc(slices.Clone(parts), func(part Part) bool { return known.Covers(part.DecodeLog()) })
	if len(parts) == 0 {
		return nil, nil
	}
	h, err := a.findHistory(tenant, parts, known.End.Offset, false)
	if err != nil || len(h.packed) == 0 {
		return nil, err
	}
	packed := &PackedLog{Log: h.Log, PreviousOffset: max(known.End.Offset, h.head.GetEndOffset()), CompleteTime: h.GetCompleteTime()}
	if h.checkKeyGaps(known) != nil { // The missing object can have the floors that replace the entries below the limit.
		packed.Log.ExpiryLimit = min(packed.Log.ExpiryLimit, 1)
	}
	h.chain.Head, h.extendsReplica = groupstate.SegmentID{}, true
	for block, err := range h.IterateBlocks(packed.PreviousOffset) {
		if err == nil {
			_, err = a.ReadContent(block)
		}
		if err != nil {
			return nil, err
		}
		packed.Blocks = append(packed.Blocks, block)
	}
	return packed, nil
}
