package server

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func FuzzAppendJSONMatchesProtojson(f *testing.F) {
	for _, body := range []string{
		`{"idempotencyKey": "k", "records" : [ "eA==" , "", "YWJj" ], "bulk": true}`,
		`{"headers": {"records": "x"}, "idempotencyKey": "\"records\":[\"eQ==\"]", "records": ["eA=="]}`,
		`{"idempotencyKey": "records", "records": ["eA", "-_8=", "\/w=="]}`,
		"{\"records\": [\"eA\n==\"]}", "{\"records\": [\"YWJj\r\n\r\n\"]}",
		`{"records": ["eA=="], "records": ["eQ=="]}`, `{"record\u0073": ["eQ=="], "records": ["eA=="]}`,
		`{"records": ["eA==",]}`, `{"records": ["eA==" "eA=="]}`, `{"records": ["eA=="`, `{"records": ["eA==`,
		`{"records": []}`, `{"records": [null]}`, `["records": ["eA=="]]`, `{} {"records": ["eA=="]}`,
	} {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var actual, expected fairlogv1.AppendRequest
		actualError, expectedError := unmarshalAppendJSON(body, &actual, protojson.Unmarshal), protojson.Unmarshal(body, &expected)
		if fmt.Sprint(actualError) != fmt.Sprint(expectedError) || !proto.Equal(&actual, &expected) {
			t.Errorf("decoded %q as %v with error %v, expected %v with error %v", body, &actual, actualError, &expected, expectedError)
		}
	})
}

func TestReadJSONMatchesProtojson(t *testing.T) {
	headers, commitTime := map[string]string{"<b>": "\"\n\x00é", "a": ""}, &timestamppb.Timestamp{Seconds: 1e9, Nanos: 5e6}
	records := []*fairlogv1.Record{
		{Offset: 0, Data: []byte{0xff, 0xfe}, IdempotencyKey: "k\"\\\u2028", CommitTime: commitTime, AppendRecordCount: 3, Headers: headers},
		{Offset: 1, IdempotencyKey: "k\"\\\u2028", CommitTime: commitTime, AppendRecordCount: 3, Headers: headers},
		{Offset: 2, Data: makeRandomBytes(2*jsonPieceBytes + 1), IdempotencyKey: "k\"\\\u2028", CommitTime: commitTime, AppendRecordCount: 3},
		{Offset: 1 << 60, BinaryIdempotencyKey: []byte{0xff}, CommitTime: new(timestamppb.Timestamp), AppendFirstOffset: 1 << 60, AppendRecordCount: 1},
		{Offset: 7, CommitTime: commitTime, AppendFirstOffset: 7, AppendRecordCount: 2, Stream: "a\"", StreamVersion: 1},
		{Offset: 8, CommitTime: commitTime, AppendFirstOffset: 7, AppendRecordCount: 2, Stream: "b", StreamVersion: 1 << 60},
	}
	for recordCount := range len(records) + 1 {
		response := &fairlogv1.ReadResponse{Records: records[:recordCount], NextOffset: 4, EndOffset: 5, StartOffset: uint64(recordCount)}
		var actual, expected any
		var body bytes.Buffer
		must(0, writeRecordsJSON(&body, response.Records, formatReadMembers(response)))
		must(0, json.Unmarshal(body.Bytes(), &actual))
		must(0, json.Unmarshal(encodeJSON(response), &expected))
		for _, record := range expected.(map[string]any)["records"].([]any) {
			if members := record.(map[string]any); members["stream"] == "" {
				delete(members, "stream")
				delete(members, "streamVersion")
			}
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("JSON of %d records = %v, expected %v", recordCount, actual, expected)
		}
	}
}

func TestTimestampEqualsThatOfProtojson(t *testing.T) {
	for _, nanoseconds := range []int64{0, 1, 1000, 1001, 1e6, 1e8, 999999999, 1e9, 1.8e18, 1.8e18 + 5e5} {
		instant := timestamppb.New(time.Unix(0, nanoseconds))
		if actual, expected := `"`+string(appendTimestamp(nil, instant.AsTime()))+`"`, string(must(protojson.Marshal(instant))); actual != expected {
			t.Errorf("timestamp = %s, expected %s", actual, expected)
		}
	}
}
