package recovery

import (
	"maps"
	"slices"

	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// Step is a part of a group's recovery. Checkpoints store its values.
type Step uint8

// The steps follow the application of the survivor's Raft log, in this order.
const (
	StepCopy     Step = iota // SourceCopy and TargetCopy extend the group's logs.
	StepAdoption             // The logs are compared with those in the survivor's other groups.
	StepSalvage              // It ends when the group has its new replica.
)

// Progress is the state of a group's recovery that the logs do not show. Each checkpoint stores it with them, because
// a step cannot be repeated once the next has changed the logs, or other nodes have freed what it has read.
type Progress struct {
	ReplicaID uint64 // Of the recovery's new replica.
	Step      Step
	// CommittedOffsets and KeptFenceTimes are those of the Salvage.
	CommittedOffsets map[uint64]uint64
	KeptFenceTimes   map[uint64]int64
}

// Encode appends p, which may be nil, to buffer.
func (p *Progress) Encode(buffer []byte) []byte {
	if p == nil {
		return codec.AppendUvarints(buffer, 0)
	}
	buffer = codec.AppendUvarints(buffer, p.ReplicaID, uint64(p.Step))
	return appendLogValues(appendLogValues(buffer, p.CommittedOffsets), p.KeptFenceTimes)
}

// DecodeProgress is the inverse of Progress.Encode. The caller checks reader.Err.
func DecodeProgress(reader *codec.Reader) *Progress {
	replicaID := reader.ReadUvarint()
	if replicaID == 0 {
		return nil
	}
	return &Progress{
		ReplicaID: replicaID, Step: Step(reader.ReadUvarint()),
		CommittedOffsets: readLogValues[uint64](reader), KeptFenceTimes: readLogValues[int64](reader),
	}
}

func appendLogValues[V int64 | uint64](buffer []byte, valuesByLogID map[uint64]V) []byte {
	buffer = codec.AppendUvarints(buffer, uint64(len(valuesByLogID)))
	for _, logID := range slices.Sorted(maps.Keys(valuesByLogID)) {
		buffer = codec.AppendUvarints(buffer, logID, uint64(valuesByLogID[logID]))
	}
	return buffer
}

func readLogValues[V int64 | uint64](reader *codec.Reader) map[uint64]V {
	valuesByLogID := map[uint64]V{}
	for range reader.ReadCount() {
		logID := reader.ReadUvarint()
		valuesByLogID[logID] = V(reader.ReadUvarint())
	}
	return valuesByLogID
}
