package logcopy

import (
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

var testRanges = []logstore.Range{{LogID: 1, EndOffset: 9}, {LogID: 2, Offset: 5, EndOffset: 9}}

func FuzzDecodeRanges(f *testing.F) {
	f.Add(encodeRanges(testRanges))
	f.Add(make([]byte, 3*logstore.MaxRangeCount+3))
	f.Fuzz(func(t *testing.T, data []byte) {
		expected := decodeRanges(data)
		if actual := decodeRanges(encodeRanges(expected)); !slices.Equal(actual, expected) || len(actual) > logstore.MaxRangeCount {
			t.Fatalf("ranges after a round trip = %v, expected %v and at most %d", actual, expected, logstore.MaxRangeCount)
		}
	})
}

func FuzzSplitInterleaved(f *testing.F) {
	stored := record.EncodeBody((&record.Append{FirstOffset: 5, RecordCount: 1, BodyBytes: 2}).EncodeEnvelope(nil), [][]byte{{1}})
	f.Add(stored, codec.AppendUvarints(nil, 0, uint64(len(stored))))
	f.Fuzz(func(t *testing.T, data, sizes []byte) {
		parts, isValid := splitInterleaved(slices.Clone(testRanges), &peerpb.Response{Data: data, Cursor: sizes})
		actual := 0
		for _, part := range parts {
			if _, err := record.SplitVerified(data[actual:][:part.SizeBytes]); err != nil {
				t.Fatalf("part %+v is not whole appends: %v", part, err)
			}
			actual += part.SizeBytes
		}
		if isValid && actual != len(data) {
			t.Fatalf("the parts have %d bytes, expected %d", actual, len(data))
		}
	})
}

func TestEmptyResponseEndsTheInterleavedCopy(t *testing.T) {
	if _, isValid := splitInterleaved(testRanges, &peerpb.Response{}); isValid {
		t.Fatal("isValid of a response without sizes = true, expected false")
	}
}
