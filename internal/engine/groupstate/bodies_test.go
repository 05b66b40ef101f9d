package groupstate

import (
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/storage/record"
)

func makeBatchWithBodies() Batch {
	envelope := &record.Append{RecordCount: 1, BodyBytes: 6, Key: []byte("key")}
	return Batch(nil).SetElapsed(1).AppendRecords(2, envelope, [][]byte{[]byte("first")}).
		Fence(2, []byte("fenced"), 3).StageChunk(4, []byte("second")).Publish(2, 4, envelope)
}

func TestFindBodyFindsAppendBodiesAndChunksOnly(t *testing.T) {
	var actual []string
	for rest := []byte(makeBatchWithBodies()); len(rest) > 0; {
		start, end := FindBody(rest)
		actual, rest = append(actual, string(rest[start:end])), rest[end:]
	}
	if expected := []string{"\x05first", "second", ""}; !slices.Equal(actual, expected) {
		t.Fatalf("bodies = %q, expected %q", actual, expected)
	}
}

func FuzzFindBody(f *testing.F) {
	f.Add([]byte(makeBatchWithBodies()))
	f.Fuzz(func(t *testing.T, commands []byte) {
		if start, end := FindBody(commands); start < 0 || start > end || end > len(commands) || start == end && end != len(commands) {
			t.Fatalf("range = [%d, %d), expected a nonempty one in %d bytes, or their end", start, end, len(commands))
		}
	})
}
