package groupstate

import (
	"reflect"
	"testing"

	"github.com/hollowmere/fairlog/internal/storage/wal"
)

func applyBatch(state *State, term uint64, position uint64, batch Batch) {
	state.Apply(&Indexes{}, 1, term, batch, nil, wal.Location{Position: position, Length: uint32(len(batch))})
}

func TestStagedChunksEndWithAnAbortOrALaterTerm(t *testing.T) {
	state := New()
	applyBatch(state, 2, 100, Batch(nil).StageChunk(1, []byte("a")))
	applyBatch(state, 2, 200, Batch(nil).StageChunk(2, []byte("b")).AbortUpload(1))
	if actual, expected := state.LimitToStaged(1000), uint64(200); actual != expected {
		t.Fatalf("oldest staged position = %d, expected %d", actual, expected)
	}
	applyBatch(state, 3, 300, nil)
	if state.HasStagedChunks() {
		t.Fatal("a chunk of term 2 is still staged in term 3")
	}
}

func FuzzDecode(f *testing.F) {
	state := New()
	applyBatch(state, 2, 100, Batch(nil).CreateLog(7, 8, Importing).StageChunk(1, []byte("a")).RequireMetadata(9))
	if decoded, err := Decode(state.Encode()); err != nil || !reflect.DeepEqual(decoded, state) {
		f.Fatalf("decoded state = %+v, error = %v, expected %+v", decoded, err, state)
	}
	f.Add(state.Encode())
	f.Add(newTestState(2, true).Encode())
	f.Add(newTestState(2, true).EncodeForPeer(3))
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := Decode(data)
		if err != nil {
			return
		}
		if actual, err := Decode(expected.Encode()); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("state after encoding = %+v, error = %v, expected %+v", actual, err, expected)
		}
	})
}
