package rollback

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/storage"
)

// A ContinuityMark keeps, in memory that outlives a node's process but not its machine's boot, how far the
// node's disk has come. A disk that still reaches this mark after a restart has lost nothing that the node promised.
//
// The mark is an array of 64-bit words in the machine's byte order. Each store is atomic, and the stores are
// ordered so that a process may be killed between any two. Format version 1:
//
//	0      magic and version
//	1      hash of the kernel's boot ID
//	2      disk ID
//	3      ID of the node's last boot
//	4      durable WAL position that covers every acknowledgment and vote of that boot
//	5      lowest replica ID that no earlier state of the disk can have held; 0 if unknown
//	6      1 if the mark has existed since the data directory's first boot
//	7 + G  for group G: replica ID << 2 | DiskState
//
// A second mark of the same layout follows. It keeps that of a disk while the node runs on another one, as when its
// volume is not mounted.

const (
	magicIndex = iota
	kernelBootIndex
	diskIndex
	bootIndex
	positionIndex
	firstNewReplicaIndex
	firstBootIndex
	firstGroupIndex

	markWordCount = firstGroupIndex + metadata.MaxGroupCount + 1
	// MarkFileWordCount is the length of the memory of both marks.
	MarkFileWordCount = 2 * markWordCount

	magic         = 1<<32 | 'F' | 'L'<<8 | 'C'<<16 | 'M'<<24
	diskStateBits = 2
	diskStateMask = 1<<diskStateBits - 1
)

// DiskState is what a mark knows about a replica's state on disk.
type DiskState int

// The disk states.
const (
	Unknown    DiskState = iota
	Current              // The disk has all that the replica has promised.
	RolledBack           // The disk has lost writes of the replica.
	Disputed             // A peer has witnessed writes that the disk lacks, but that peer's own disk may be the old one.
)

// IsOld reports whether there is evidence that the disk has lost writes.
func (v DiskState) IsOld() bool { return v == RolledBack || v == Disputed }

// ContinuityMark is a node's continuity mark. Only Advance is safe for concurrent use.
type ContinuityMark struct{ words []uint64 }

// ResumeContinuityMark compares the mark in words, which has MarkFileWordCount elements, with a disk that has just been opened, and
// continues the mark for the last of boots.
func ResumeContinuityMark(words []uint64, kernelBootID, diskID uint64, boots []storage.Boot) *ContinuityMark {
	m, spare, current := &ContinuityMark{words[:markWordCount]}, &ContinuityMark{words[markWordCount:]}, boots[len(boots)-1]
	words = m.words
	switch {
	case m.belongsTo(kernelBootID, diskID):
	case spare.belongsTo(kernelBootID, diskID):
		m.copyFrom(spare)
	case m.belongsTo(kernelBootID, words[diskIndex]) && m.hasDiskStates():
		spare.copyFrom(m)
	}
	if spare.belongsTo(kernelBootID, diskID) {
		spare.words[magicIndex] = 0
	}
	isOwn := m.belongsTo(kernelBootID, diskID)
	index := slices.IndexFunc(boots, func(boot storage.Boot) bool { return boot.ID == words[bootIndex] })
	switch {
	case !isOwn || current.Number == 1:
		words[magicIndex] = 0
		clear(words)
		words[kernelBootIndex], words[diskIndex] = kernelBootID, diskID
		if current.Number == 1 {
			words[firstBootIndex] = 1
		}
	case index < 0 || words[positionIndex] > boots[index].EndPosition:
		m.replaceCurrentDiskStates(RolledBack)
	case slices.ContainsFunc(boots[index+1:len(boots)-1], func(boot storage.Boot) bool { return !boot.IsEmpty }):
		// The disk has been used without this mark since. A start that ended before it resumed the mark has promised nothing.
		m.replaceCurrentDiskStates(Unknown)
	}
	words[bootIndex] = current.ID
	words[positionIndex] = 0
	words[magicIndex] = magic
	return m
}

func (m *ContinuityMark) belongsTo(kernelBootID, diskID uint64) bool {
	return m.words[magicIndex] == magic && m.words[kernelBootIndex] == kernelBootID && m.words[diskIndex] == diskID
}

func (m *ContinuityMark) hasDiskStates() bool {
	return slices.ContainsFunc(m.words[firstGroupIndex:], func(word uint64) bool { return DiskState(word&diskStateMask) != Unknown })
}

func (m *ContinuityMark) copyFrom(source *ContinuityMark) {
	m.words[magicIndex] = 0
	copy(m.words[magicIndex+1:], source.words[magicIndex+1:])
	m.words[magicIndex] = magic
}

func (m *ContinuityMark) replaceCurrentDiskStates(diskState DiskState) {
	m.ForgetOrigin()
	for groupID, word := range m.words[firstGroupIndex:] {
		if DiskState(word&diskStateMask) == Current {
			m.SetDiskState(uint32(groupID), word>>diskStateBits, diskState)
		}
	}
}

// Advance raises the durable WAL position. It must precede every message and commit that relies on that position.
func (m *ContinuityMark) Advance(position uint64) { raiseAtomically(&m.words[positionIndex], position) }

// GetDiskState returns what is known about a replica.
func (m *ContinuityMark) GetDiskState(groupID uint32, replicaID uint64) DiskState {
	switch word := m.words[firstGroupIndex+groupID]; {
	case word>>diskStateBits == replicaID:
		return DiskState(word & diskStateMask)
	case m.CoversNewReplicas() && replicaID >= m.words[firstNewReplicaIndex]:
		return Current
	default:
		return Unknown
	}
}

// SetDiskState records what is known about a replica.
func (m *ContinuityMark) SetDiskState(groupID uint32, replicaID uint64, diskState DiskState) {
	m.words[firstGroupIndex+groupID] = replicaID<<diskStateBits | uint64(diskState)
}

// CoversNewReplicas reports whether CoverNewReplicas is in effect.
func (m *ContinuityMark) CoversNewReplicas() bool { return m.words[firstNewReplicaIndex] != 0 }

// CoverNewReplicas makes Current the disk state of the replicas from firstReplicaID on, which must all be
// allocated after the start of this boot.
func (m *ContinuityMark) CoverNewReplicas(firstReplicaID uint64) {
	m.words[firstNewReplicaIndex] = firstReplicaID
}

// IsFromFirstBoot reports whether the mark has followed the disk since its first boot.
func (m *ContinuityMark) IsFromFirstBoot() bool { return m.words[firstBootIndex] != 0 }

// ForgetOrigin ends CoversNewReplicas and IsFromFirstBoot, because the disk has had a state that the mark did not see.
func (m *ContinuityMark) ForgetOrigin() {
	m.words[firstNewReplicaIndex], m.words[firstBootIndex] = 0, 0
}
