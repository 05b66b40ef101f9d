package fairlogv1

import (
	"slices"
	"unicode/utf8"
)

// Limits of an append with streams or expected_versions.
const (
	MaxStreamNameBytes = 255
	// MaxAppendStreamCount limits the distinct names in streams and expected_versions together.
	MaxAppendStreamCount = 100
	// MaxStreamRecordCount limits the records of an append with streams.
	MaxStreamRecordCount = 1000
	// MaxAppendStreamBytes limits the total size of the elements of streams and the names in expected_versions.
	MaxAppendStreamBytes = 64 << 10
)

// The costs of streams.
const (
	// StreamCost is the charge for each element of streams and of expected_versions, beside the size of its name.
	StreamCost = 32
	// StreamLookupCost is the charge for each disk lookup of a stream's version. It does not affect the append's class.
	StreamLookupCost = 1024
)

// ValidateStreamName returns the refusal of an invalid name, or nil.
func ValidateStreamName(name string) *Failure {
	switch {
	case name == "" || len(name) > MaxStreamNameBytes:
		return NewRefusal(Reason_INVALID_ARGUMENT, "stream name %.64q has %d bytes, expected 1 to %d", name, len(name), MaxStreamNameBytes)
	case !utf8.ValidString(name):
		return NewRefusal(Reason_INVALID_ARGUMENT, "stream name %.64q is not UTF-8", name)
	case name == "." || name == "..": // HTTP clients remove these segments from a path.
		return NewRefusal(Reason_INVALID_ARGUMENT, "stream name %q is reserved", name)
	}
	return nil
}

// ValidateStreamCounts checks the lengths of streams and expected_versions in an append of recordCount records.
func ValidateStreamCounts(recordCount, streamCount, expectedVersionCount int) *Failure {
	switch {
	case streamCount != 0 && streamCount != recordCount:
		return NewRefusal(Reason_INVALID_ARGUMENT, "streams has %d names, expected one for each of the %d records", streamCount, recordCount)
	case streamCount > MaxStreamRecordCount:
		return NewRefusal(Reason_TOO_LARGE, "append has %d records with streams, above the limit of %d", streamCount, MaxStreamRecordCount)
	case expectedVersionCount > MaxAppendStreamCount:
		return newStreamCountRefusal()
	}
	return nil
}

func newStreamCountRefusal() *Failure {
	return NewRefusal(Reason_TOO_LARGE, "streams and expected_versions have more than %d distinct names", MaxAppendStreamCount)
}

// ValidateStreams checks the streams and expectedVersions of an append of recordCount records. It appends their distinct
// names to the empty buffer: those of streams in their order, and then the others sorted. costBytes adds to the append's payload.
func ValidateStreams(buffer []string, recordCount int, streams []string, expectedVersions map[string]uint64) (names []string, costBytes int, _ *Failure) {
	if failure := ValidateStreamCounts(recordCount, len(streams), len(expectedVersions)); failure != nil {
		return nil, 0, failure
	}
	names = buffer
	addName := func(name string) {
		if costBytes += len(name) + StreamCost; len(names) <= MaxAppendStreamCount && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	for _, name := range streams {
		addName(name)
	}
	writtenCount := len(names)
	for name := range expectedVersions {
		addName(name)
	}
	if len(names) > MaxAppendStreamCount {
		return nil, 0, newStreamCountRefusal()
	}
	if nameBytes := costBytes - (len(streams)+len(expectedVersions))*StreamCost; nameBytes > MaxAppendStreamBytes {
		return nil, 0, NewRefusal(Reason_TOO_LARGE, "streams and expected_versions have %d bytes of names, above the limit of %d", nameBytes, MaxAppendStreamBytes)
	}
	slices.Sort(names[writtenCount:])
	for _, name := range names {
		if failure := ValidateStreamName(name); failure != nil {
			return nil, 0, failure
		}
	}
	return names, costBytes, nil
}
