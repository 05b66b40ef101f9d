package rollback

import (
	"maps"
	"slices"

	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// maxDisksPerNode bounds the marks that are kept for a node. The metadata rejects an older disk.
const maxDisksPerNode = 4

// WitnessRegistry holds the latest marks of other nodes.
type WitnessRegistry struct {
	marks   map[uint32][]heldMark // One for each disk, the newest disk last.
	changed map[uint32]bool
}

type heldMark struct {
	WitnessMark
	// isAdmitted means that the mark's boot has been alive during this node's boot. It is not persisted.
	isAdmitted bool
}

// NewWitnessRegistry returns an empty registry.
func NewWitnessRegistry() *WitnessRegistry {
	return &WitnessRegistry{marks: map[uint32][]heldMark{}, changed: map[uint32]bool{}}
}

// findMark returns the mark of a node's disk, or nil.
func (r *WitnessRegistry) findMark(nodeID uint32, diskID uint64) *heldMark {
	marks := r.marks[nodeID]
	for index := range marks {
		if marks[index].DiskID == diskID {
			return &marks[index]
		}
	}
	return nil
}

// putMark replaces the mark of a node's disk, unless that is a later one of the same boot.
func (r *WitnessRegistry) putMark(nodeID uint32, mark heldMark) {
	switch held, marks := r.findMark(nodeID, mark.DiskID), r.marks[nodeID]; {
	case held == nil:
		r.marks[nodeID] = append(marks[max(0, len(marks)-maxDisksPerNode+1):], mark)
	case held.BootID == mark.BootID && held.Position >= mark.Position && held.BootNumber >= mark.BootNumber:
		held.isAdmitted = mark.isAdmitted
		return
	default:
		*held = mark
	}
	r.changed[nodeID] = true
}

// IsAdmitted reports whether bootID is the one boot of its disk whose Raft messages this node accepts.
func (r *WitnessRegistry) IsAdmitted(nodeID uint32, bootID uint64) bool {
	return slices.ContainsFunc(r.marks[nodeID], func(held heldMark) bool { return held.BootID == bootID && held.isAdmitted })
}

// GetMark returns the latest mark of a node's disk.
func (r *WitnessRegistry) GetMark(nodeID uint32, diskID uint64) WitnessMark {
	if held := r.findMark(nodeID, diskID); held != nil {
		return held.WitnessMark
	}
	return WitnessMark{}
}

// EncodeAll appends every mark to buffer.
func (r *WitnessRegistry) EncodeAll(buffer []byte) []byte {
	return r.encode(buffer, slices.Sorted(maps.Keys(r.marks)))
}

// TakeChanges returns the encoded marks of the nodes that advanced since the last call, or nil.
func (r *WitnessRegistry) TakeChanges() []byte {
	if len(r.changed) == 0 {
		return nil
	}
	defer clear(r.changed)
	return r.encode(nil, slices.Sorted(maps.Keys(r.changed)))
}

func (r *WitnessRegistry) encode(buffer []byte, nodeIDs []uint32) []byte {
	buffer = codec.AppendUvarints(buffer, uint64(len(nodeIDs)))
	for _, nodeID := range nodeIDs {
		buffer = codec.AppendUvarints(buffer, uint64(nodeID), uint64(len(r.marks[nodeID])))
		for _, mark := range r.marks[nodeID] {
			buffer = mark.Encode(buffer)
		}
	}
	return buffer
}

// Merge records the marks that EncodeAll or TakeChanges wrote, in that order. The caller checks reader.Err.
func (r *WitnessRegistry) Merge(reader *codec.Reader) {
	for range reader.ReadCount() {
		nodeID := uint32(reader.ReadUvarint())
		for range reader.ReadCount() {
			r.putMark(nodeID, heldMark{WitnessMark: DecodeWitnessMark(reader)})
		}
	}
}
