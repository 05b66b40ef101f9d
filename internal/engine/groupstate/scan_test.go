package groupstate

import (
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

func TestFollowerScansWhatTheLeaderEncoded(t *testing.T) {
	const logID, tenantID = 7, 5
	indexes := &Indexes{Hasher: keyindex.NewHasher([16]byte{1})}
	indexes.tenantHints.recordTenantID(logID, tenantID)
	var actual Scan
	batch, draft := Batch{}.SetElapsed(9), Draft{Commands: Batch{}.SetElapsed(9)}
	for index := range 3 {
		records := [][]byte{make([]byte, 200*index)}
		digest, bodyBytes := record.DigestRecords(records)
		envelope := record.Append{
			CommitTime: 3, Digest: digest, FirstOffset: uint64(index), FirstByte: 1 << (10 * index),
			RecordCount: 1, BodyBytes: uint32(bodyBytes), Key: []byte{byte(index)},
		}
		draft.AppendRecords(logID, tenantID, indexes.Hasher.MakeKey(tenantID, envelope.Key), &envelope, records)
		draft.StageChunk(1, []byte("chunk"))
		draft.Commands = draft.Commands.SetElapsed(10)
		batch = batch.AppendRecords(logID, &envelope, records).StageChunk(1, []byte("chunk")).SetElapsed(10)
	}
	filled := make([]byte, draft.GetSizeBytes())
	if draft.FillBuffer(filled); !slices.Equal(filled, batch) {
		t.Fatalf("the draft encodes to %x, expected %x", filled, batch)
	}
	// A frame is scanned before anything validates its entries, so every truncation must be harmless.
	for size := range len(batch) + 1 {
		indexes.ScanEntry(&actual, batch[:size])
		whole := slices.DeleteFunc(slices.Clone(draft.Scan.appends), func(a scannedAppend) bool { return int(a.end) > size })
		if !slices.Equal(actual.appends, whole) {
			t.Fatalf("scan of %d bytes = %+v, expected %+v", size, actual.appends, whole)
		}
	}
}

func TestFindLastCommitTimeReadsEachKindOfWrite(t *testing.T) {
	records := [][]byte{[]byte("record")}
	_, bodyBytes := record.DigestRecords(records)
	envelope := record.Append{CommitTime: 10, RecordCount: 1, BodyBytes: uint32(bodyBytes), Key: []byte("key")}
	prefix := Batch{}.RequireMetadata(3).CreateLog(7, 5, Active).SetElapsed(99).SetHorizon(7, 99).DateHorizon(7, 99, 99)
	appended := prefix.AppendRecords(7, &envelope, records)
	envelope.CommitTime = 20
	published := appended.StageChunk(1, []byte("chunk")).Publish(7, 1, &envelope)
	for expected, batch := range map[int64]Batch{0: prefix, 10: appended, 20: published, 30: published.Fence(7, envelope.Key, 30)} {
		if actual := FindLastCommitTime(batch); actual != expected {
			t.Errorf("FindLastCommitTime = %d, expected %d", actual, expected)
		}
	}
}
