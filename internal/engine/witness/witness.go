// Package witness detects a data directory that has gone back in time.
//
// An old copy of a disk looks like a node that crashed at that moment, so only its peers can tell.
// A node sends its mark with every Raft message. Peers keep the latest mark and return it when the
// node boots. A mark outside the disk's own history of boots proves that the disk has lost writes.
//
// A peer accepts Raft messages from one boot of a disk at a time. It admits another boot only if that boot names
// the exact mark that the peer holds. So a boot has seen all that the peer accepted from earlier boots, and
// none of their delayed messages is accepted afterwards. Boot numbers could not do that: a rollback repeats them.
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
	BootNumber uint64 // At least that of the boot on disk, and above that of each earlier boot that a peer has named.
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
	if m == (Mark{}) {
		return true
	}
	for index, boot := range boots {
		if boot.ID == m.BootID {
			return index == len(boots)-1 || m.Position <= boot.EndPosition
		}
	}
	// Failed starts can displace any boot from boots. Positions never decrease within one history.
	return m.BootNumber < boots[0].Number && m.Position <= boots[0].EndPosition
}

// maxDisksPerNode bounds the marks that are kept for a node. The metadata rejects an older disk.
const maxDisksPerNode = 4

// Registry holds the latest marks of other nodes.
type Registry struct {
	marks   map[uint32][]heldMark // One for each disk, the newest disk last.
	changed map[uint32]bool
}

type heldMark struct {
	Mark
	// isAdmitted means that the mark's boot has been alive during this node's boot. It is not persisted.
	isAdmitted bool
}

// NewRegistry returns an empty registry.
func NewRegistry() *Registry {
	return &Registry{marks: map[uint32][]heldMark{}, changed: map[uint32]bool{}}
}

// findMark returns the mark of a node's disk, or nil.
func (r *Registry) findMark(nodeID uint32, diskID uint64) *heldMark {
	marks := r.marks[nodeID]
	for index := range marks {
		if marks[index].DiskID == diskID {
			return &marks[index]
		}
	}
	return nil
}

// putMark replaces the mark of a node's disk, unless that is a later one of the same boot.
func (r *Registry) putMark(nodeID uint32, mark heldMark) {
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
func (r *Registry) IsAdmitted(nodeID uint32, bootID uint64) bool {
	return slices.ContainsFunc(r.marks[nodeID], func(held heldMark) bool { return held.BootID == bootID && held.isAdmitted })
}

// GetMark returns the latest mark of a node's disk.
func (r *Registry) GetMark(nodeID uint32, diskID uint64) Mark {
	if held := r.findMark(nodeID, diskID); held != nil {
		return held.Mark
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

// Merge records the marks that EncodeAll or TakeChanges wrote, in that order. The caller checks reader.Err.
func (r *Registry) Merge(reader *codec.Reader) {
	for range reader.ReadCount() {
		nodeID := uint32(reader.ReadUvarint())
		for range reader.ReadCount() {
			r.putMark(nodeID, heldMark{Mark: DecodeMark(reader)})
		}
	}
}
