package logcopy

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

func TestSnapshotRequestsCoverManyLogsEach(t *testing.T) {
	const logCount = maxKeyRangeCount + 100
	f := newFixture(t, logCount, 1)
	if !f.copySnapshot() || f.receiver.requestCount > logCount/32 {
		t.Fatalf("installed = %v after %d requests, expected a snapshot and at most %d", f.receiver.installed, f.receiver.requestCount, logCount/32)
	}
	f.requireEqualLogs()
}

func TestSnapshotRequestsCoverTheStreamsOfManyLogsEach(t *testing.T) {
	const logCount = 500
	f := newFixture(t, logCount, 1)
	stream := keyindex.StreamKey{1, 2}
	for logID := uint64(1); logID <= logCount; logID++ {
		for version := range logID % 4 {
			f.source.Store.Keys.PutStreamVersion(logID, stream, version+1, keyindex.StreamLocation{CommitTime: f.source.state.Logs[logID].LastTime, BodyBytes: 1})
		}
	}
	if f.loop.Advance(5 * time.Second); !f.copySnapshot() || f.receiver.requestCount > logCount/32 {
		t.Fatalf("installed = %v after %d requests, expected a snapshot and at most %d", f.receiver.installed, f.receiver.requestCount, logCount/32)
	}
	f.requireEqualLogs()
	for logID := uint64(1); logID <= logCount; logID++ {
		actual := uint64(math.MaxUint64)
		f.receiver.Store.Keys.FindStreamVersion(keyindex.StreamQuery{LogID: logID, Stream: stream, EndOffset: 3, StartDeadline: math.MaxInt64},
			func(version uint64, _ int, _ error) { actual = version })
		if f.loop.Advance(time.Second); actual != logID%4 {
			t.Fatalf("the stream of log %d has version %d, expected %d", logID, actual, logID%4)
		}
	}
}

func TestSnapshotIsCopiedFromASourceWithoutTheBatchMethods(t *testing.T) {
	f := newFixture(t, logstore.MaxRangeCount+6, 3)
	f.receiver.refusedMethods = []peerpb.Request_Method{peerpb.Request_FETCH_KEY_BATCH, peerpb.Request_FETCH_LOG_ORDER}
	if !f.copySnapshot() {
		t.Fatal("the snapshot was not installed")
	}
	f.requireEqualLogs()
}

// Its keys are gone, so an empty page would pass for all of them.
func TestKeyBatchOmitsALogThatIsDroppedDuringItsRead(t *testing.T) {
	f := newFixture(t, 2, 3)
	request := &peerpb.Request{
		Method: peerpb.Request_FETCH_KEY_BATCH, GroupId: testGroupID, ReplicaId: sourceReplicaID, Data: codec.AppendUvarints(nil, 1, 0, 2, 0),
	}
	var pages []keyindex.RangePages
	f.receiver.Call(0, request, 0, func(response *peerpb.Response) { pages = splitKeyPages(response.Data) })
	delete(f.source.state.Logs, 1)
	if f.loop.Advance(time.Second); len(pages) != 2 || len(pages[0].Keys) > 0 || keyindex.ValidatePage(pages[1].Keys) != nil {
		t.Fatalf("pages = %v, expected an empty and a valid one", pages)
	}
}

func TestSnapshotFetchesLogsInTheOrderOfTheSourceFiles(t *testing.T) {
	const logCount = 2 * version4RangeCount
	f := newFixture(t, 0, 0)
	for logID := uint64(logCount); logID > 0; logID-- {
		f.source.addAppend(logID)
	}
	f.source.Store.WAL.Flush()
	f.loop.Advance(5 * time.Second)
	var firstLogIDs []uint64
	f.receiver.onRequest = func(request *peerpb.Request) {
		if request.Method == peerpb.Request_FETCH_RECORDS {
			firstLogIDs = append(firstLogIDs, decodeRanges(request.Data)[0].LogID)
		}
	}
	if expected := []uint64{logCount, logCount / 2}; !f.copySnapshot() || !slices.Equal(firstLogIDs, expected) {
		t.Fatalf("the requests start with the logs %v, expected %v", firstLogIDs, expected)
	}
}

func FuzzDecodeKeyBatch(f *testing.F) {
	f.Add(codec.AppendUvarints(nil, 1, 2, 3, 4))
	f.Fuzz(func(t *testing.T, data []byte) {
		pageBytes := 0
		for _, page := range splitKeyPages(data) {
			pageBytes += 2 + len(page.Keys) + len(page.Streams)
		}
		if rangeCount := len(decodeKeyRanges(data)); rangeCount > min(maxKeyRangeCount, len(data)/2) || pageBytes > len(data) {
			t.Fatalf("%d bytes have %d ranges and %d bytes of pages", len(data), rangeCount, pageBytes)
		}
	})
}
