package checker

import (
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/checker/history"
)

func makeStoredRecords(key, payload uint64) []*fairlogv1.Record {
	request := makeAppendRequest(&history.Operation{Key: key, Payload: payload})
	var records []*fairlogv1.Record
	for index, data := range request.Records {
		records = append(records, &fairlogv1.Record{
			Offset: uint64(50 + index), Data: data, Headers: request.Headers, AppendFirstOffset: 50, AppendRecordCount: uint32(len(request.Records)),
			IdempotencyKey: request.IdempotencyKey, BinaryIdempotencyKey: request.BinaryIdempotencyKey,
		})
	}
	return records
}

func TestSummaryShowsEveryAlteredRecord(t *testing.T) {
	const payload = 14000*(1<<30) + 105 // Has several records and a header.
	for key := uint64(1); key <= 3; key++ {
		records := makeStoredRecords(key, payload)
		if runs := summarizeRecords(records); len(records) < 2 || len(runs) != 1 || runs[0].Key != key || runs[0].Payload != payload || int(runs[0].Count) != len(records) {
			t.Fatalf("runs of %d intact records = %+v, expected one with key %d and payload %d", len(records), runs, key, uint64(payload))
		}
	}
	for name, alter := range map[string]func(first, second *fairlogv1.Record){
		"flipped bit":     func(_, second *fairlogv1.Record) { second.Data[len(second.Data)-1] ^= 1 },
		"truncated data":  func(_, second *fairlogv1.Record) { second.Data = second.Data[:len(second.Data)-1] },
		"repeated record": func(first, second *fairlogv1.Record) { second.Data = first.Data },
		"missing header":  func(_, second *fairlogv1.Record) { second.Headers = nil },
		"altered key":     func(_, second *fairlogv1.Record) { second.IdempotencyKey = "key-03" },
	} {
		records := makeStoredRecords(3, payload)
		alter(records[0], records[1])
		if runs := summarizeRecords(records); len(runs) < 2 || runs[1].Key != 0 && runs[1].Payload != 0 {
			t.Errorf("runs with a %s = %+v, expected key or payload 0 in the second", name, runs)
		}
	}
}
