package groupstate

import (
	"log/slog"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

func TestSetDescriptorGivesTheResultOfTheEarlierCommands(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	store, err := storage.Open(storage.Options{
		Loop: eventloop.NewManual(), FS: vfs.NewMemory(random), Directory: "/data", NodeID: 1, Random: random,
		Logger: slog.New(slog.DiscardHandler), OnFatal: func(err error) { t.Fatal(err) }, SegmentBytes: 1 << 20,
	})
	if err != nil {
		t.Fatal(err)
	}
	indexes := &Indexes{Logs: store.Shards[0].Logs, Keys: store.Shards[0].Keys}
	drawBoundary := func() logstore.Boundary {
		offset := random.Uint64N(4)
		return logstore.Boundary{Offset: offset, Byte: 10 * offset, PreviousCommitTime: int64(offset)}
	}
	for index := range uint64(2000) {
		path, skippedTo, fenceTime := CopyPath(random.IntN(2)), drawBoundary(), random.Int64N(4)
		source := &Log{Phase: Sealed, Start: drawBoundary(), FirstTime: random.Int64N(3), LastTime: random.Int64N(4), KeyHorizon: random.Int64N(3)}
		if source.LastTime > 0 && random.IntN(2) == 0 {
			source.AssumeCommitTimes(-5)
			source.KeyHorizonDate = random.Int64N(3)
		}
		if random.IntN(2) == 0 { // An import skips no further than the source's local start.
			source.Archive = &Archive{LocalStart: skippedTo, FenceTime: 7}
		}
		importLog := func(formatVersion uint32) (*State, uint64) {
			state, logID := New(), 10*index+uint64(formatVersion)
			batch := Batch(nil).SetElapsed(100).CreateLog(logID, 1, Importing).Trim(logID, skippedTo).Fence(logID, []byte("a"), fenceTime)
			if path == Restore && index%2 == 0 {
				batch = batch.AddPack(logID, Progress{KeyTime: 1})
			}
			batch = batch.SetElapsed(200).EndImport(logID, path, source, formatVersion)
			state.Apply(indexes, 1, 1, batch, nil, wal.Location{Length: uint32(len(batch))})
			state.Logs = map[uint64]*Log{1: state.Logs[logID]}
			state.appliedLogs = New().appliedLogs
			return state, store.Shards[0].Logs.GetStartOffset(logID)
		}
		expected, expectedStart := importLog(3)
		if actual, actualStart := importLog(4); !reflect.DeepEqual(actual, expected) || actualStart != expectedStart {
			t.Fatalf("path %d from %+v: log = %+v in %+v with stored start %d, expected %+v in %+v with %d",
				path, source, actual.Logs[1], actual, actualStart, expected.Logs[1], expected, expectedStart)
		}
	}
}
