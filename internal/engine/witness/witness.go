// Package witness detects a data directory that has gone back in time.
//
// An old copy of a disk looks like a node that crashed at that moment, so only its peers can tell.
// A node sends its mark with every Raft message. Peers keep the latest mark and return it when the
// node boots. A mark outside the disk's own history of boots proves that the disk has lost writes.
package witness

import (
	"maps"
	"slices"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage"
)

// Mark is how far a disk has durably come. The zero value is no mark.
type Mark struct {
	DiskID     uint64
	BootID     uint64
	BootNumber uint64
	Position   uint64
}

// Encode appends the mark to buffer.
func (m Mark) Encode(buffer []byte) []byte {
	return codec.AppendUvarints(buffer, m.DiskID, m.BootID, m.BootNumber, m.Position)
}

// DecodeMark is the inverse of Mark.Encode. The caller checks reader.Err.
func DecodeMark(reader *codec.Reader) Mark {
	return Mark{DiskID: reader.ReadUvarint(), BootID: reader.ReadUvarint(), BootNumber: reader.ReadUvarint(), Position: reader.ReadUvarint()}
}

// IsWithin reports whether the disk whose boots these are, oldest first, has reached the mark.
func (m Mark) IsWithin(boots []storage.Boot) bool {
	if m == (Mark{}) || m.BootNumber < boots[0].Number {
		return true
	}
	for index, boot := range boots {
		if boot.ID == m.BootID && boot.Number == m.BootNumber {
			return index == len(boots)-1 || m.Position <= boot.EndPosition
		}
	}
	return false
}

// maxDisksPerNode bounds the marks that are kept for a node. The metadata rejects an older disk.
const maxDisksPerNode = 4

// Registry holds the latest marks of other nodes.
type Registry struct {
	marks   map[uint32][]Mark // One for each disk, the newest disk last.
	changed map[uint32]bool
}

// NewRegistry returns an empty registry.
func NewRegistry() *Registry {
	return &Registry{marks: map[uint32][]Mark{}, changed: map[uint32]bool{}}
}

// Record keeps mark if it is the latest of its disk.
func (r *Registry) Record(nodeID uint32, mark Mark) {
	if mark == (Mark{}) {
		return
	}
	marks := r.marks[nodeID]
	index := slices.IndexFunc(marks, func(held Mark) bool { return held.DiskID == mark.DiskID })
	switch {
	case index < 0:
		r.marks[nodeID] = append(marks[max(0, len(marks)-maxDisksPerNode+1):], mark)
	case mark.BootNumber > marks[index].BootNumber || mark.BootID == marks[index].BootID && mark.Position > marks[index].Position:
		marks[index] = mark
	default:
		return
	}
	r.changed[nodeID] = true
}

// GetMark returns the latest mark of a node's disk.
func (r *Registry) GetMark(nodeID uint32, diskID uint64) Mark {
	for _, mark := range r.marks[nodeID] {
		if mark.DiskID == diskID {
			return mark
		}
	}
	return Mark{}
}

// EncodeAll appends every mark to buffer.
func (r *Registry) EncodeAll(buffer []byte) []byte {
	return r.encode(buffer, slices.Sorted(maps.Keys(r.marks)))
}

// TakeChanges returns the encoded marks of the nodes that advanced since the last call, or nil.
func (r *Registry) TakeChanges() []byte {
	if len(r.changed) == 0 {
		return nil
	}
	defer clear(r.changed)
	return r.encode(nil, slices.Sorted(maps.Keys(r.changed)))
}

func (r *Registry) encode(buffer []byte, nodeIDs []uint32) []byte {
	buffer = codec.AppendUvarints(buffer, uint64(len(nodeIDs)))
	for _, nodeID := range nodeIDs {
		buffer = codec.AppendUvarints(buffer, uint64(nodeID), uint64(len(r.marks[nodeID])))
		for _, mark := range r.marks[nodeID] {
			buffer = mark.Encode(buffer)
		}
	}
	return buffer
}

// Merge records the marks that EncodeAll or TakeChanges wrote. The caller checks reader.Err.
func (r *Registry) Merge(reader *codec.Reader) {
	for range reader.ReadCount() {
		nodeID := uint32(reader.ReadUvarint())
		for range reader.ReadCount() {
			r.Record(nodeID, DecodeMark(reader))
		}
	}
}
