package nodeapi

import (
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

// AppendStreams has the streams that an append writes or checks.
type AppendStreams struct {
	// Streams has each once. Those with records come first.
	Streams []AppendedStream
	// Indexes has the index in Streams of each record. It is empty if the records have no streams.
	Indexes   []byte
	CostBytes int

	// They save the allocations of a usual append.
	streamBuffer [2]AppendedStream
	byteBuffer   [64]byte
}

// AppendedStream is one stream of an append.
type AppendedStream struct {
	Name               []byte
	Key                keyindex.StreamKey // Set by PrepareAppends.
	ExpectedVersion    uint64
	RecordCount        uint32
	HasExpectedVersion bool
}

// NewAppendStreams validates and copies those fields of an append of recordCount records. It returns nil if both are empty.
func NewAppendStreams(recordCount int, streams []string, expectedVersions map[string]uint64) (*AppendStreams, *fairlogv1.Failure) {
	if len(streams)+len(expectedVersions) == 0 {
		return nil, nil
	}
	var nameBuffer [4]string
	names, costBytes, failure := fairlogv1.ValidateStreams(nameBuffer[:0], recordCount, streams, expectedVersions)
	if failure != nil {
		return nil, failure
	}
	converted := &AppendStreams{CostBytes: costBytes}
	converted.Streams = converted.streamBuffer[:0]
	buffer := converted.byteBuffer[:0]
	for _, name := range names {
		buffer = append(buffer, name...)
		stream := AppendedStream{Name: buffer[len(buffer)-len(name):]}
		stream.ExpectedVersion, stream.HasExpectedVersion = expectedVersions[name]
		converted.Streams = append(converted.Streams, stream)
	}
	converted.Indexes = buffer[len(buffer):]
	for _, name := range streams {
		index := slices.Index(names, name)
		converted.Indexes = append(converted.Indexes, byte(index))
		converted.Streams[index].RecordCount++
	}
	return converted, nil
}

// HasRecords reports whether the records of the append have streams. s may be nil.
func (s *AppendStreams) HasRecords() bool { return s != nil && len(s.Indexes) > 0 }

// GetCostBytes returns what the streams add to the payload of their append. s may be nil.
func (s *AppendStreams) GetCostBytes() int {
	if s == nil {
		return 0
	}
	return s.CostBytes
}

// StreamRead selects the records of one stream.
type StreamRead struct {
	Name []byte
	// FromVersion is the version of the first record. 0 is the oldest retained one, or the newest if IsBackward.
	FromVersion uint64
	IsBackward  bool
}
