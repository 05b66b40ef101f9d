package groupstate

import (
	"maps"
	"slices"

	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// DeferredFence is a fence that a recovery has applied, but not put into the key index. If it was never committed,
// it could hide the key of an append that the recovery adopts later.
type DeferredFence struct {
	CommitTime int64
	Key        []byte
}

func (s *State) deferFence(logID uint64, commitTime int64, key []byte) {
	if s.DeferredFences == nil {
		s.DeferredFences = map[uint64][]DeferredFence{}
	}
	s.DeferredFences[logID] = append(s.DeferredFences[logID], DeferredFence{commitTime, slices.Clone(key)})
}

// EncodeDeferredFences appends DeferredFences to buffer.
func (s *State) EncodeDeferredFences(buffer []byte) []byte {
	buffer = codec.AppendUvarints(buffer, uint64(len(s.DeferredFences)))
	for _, logID := range slices.Sorted(maps.Keys(s.DeferredFences)) {
		buffer = codec.AppendUvarints(buffer, logID, uint64(len(s.DeferredFences[logID])))
		for _, fence := range s.DeferredFences[logID] {
			buffer = codec.AppendBytes(codec.AppendUvarints(buffer, uint64(fence.CommitTime)), fence.Key)
		}
	}
	return buffer
}

// DecodeDeferredFences is the inverse of EncodeDeferredFences. The caller checks reader.Err.
func (s *State) DecodeDeferredFences(reader *codec.Reader) {
	for range reader.ReadCount() {
		logID := reader.ReadUvarint()
		for range reader.ReadCount() {
			s.deferFence(logID, int64(reader.ReadUvarint()), reader.ReadBytes())
		}
	}
}
