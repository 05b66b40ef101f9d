package sdk

import (
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func TestPageKeepsNoFieldOfThePreviousRecord(t *testing.T) {
	commitTime, headers := time.Unix(1000, 7).UTC(), map[string]string{"name": "value"}
	encoded, err := (&fairlogv1.TailResponse{Tenant: "alpha", NextOffset: 7, Records: []*fairlogv1.Record{
		{
			Offset: 5, Data: []byte("first"), CommitTime: timestamppb.New(commitTime), IdempotencyKey: "key",
			Headers: headers, AppendFirstOffset: 4, AppendRecordCount: 2,
		},
		{Offset: 6, BinaryIdempotencyKey: []byte{0xff}, CommitTime: &timestamppb.Timestamp{Seconds: 1001}},
	}}).MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	expected := []Record{
		{
			Offset: 5, Data: []byte("first"), CommitTime: commitTime, Key: "key",
			Headers: headers, AppendFirstOffset: 4, AppendRecordCount: 2,
		},
		{Offset: 6, Key: "\xff", CommitTime: time.Unix(1001, 0).UTC()},
	}
	var page tailPage
	err = page.UnmarshalVTUnsafe(encoded)
	if err != nil || page.Tenant != "alpha" || page.NextOffset != 7 || !reflect.DeepEqual(page.records, expected) {
		t.Errorf("page = %v with records %+v and error %v, expected %+v", &page.TailResponse, page.records, err, expected)
	}
	for sizeBytes := range encoded {
		actualError := new(tailPage).UnmarshalVTUnsafe(encoded[:sizeBytes])
		expectedError := new(fairlogv1.TailResponse).UnmarshalVT(encoded[:sizeBytes])
		if (actualError == nil) != (expectedError == nil) {
			t.Errorf("error of the first %d bytes = %v, expected %v", sizeBytes, actualError, expectedError)
		}
	}
}

func TestPageRestoresOmittedHeaders(t *testing.T) {
	headers := map[string]string{"name": "value"}
	encoded, err := (&fairlogv1.ReadResponse{Records: []*fairlogv1.Record{
		{Offset: 1, Headers: headers}, {Offset: 2}, {Offset: 3}, {Offset: 4, AppendFirstOffset: 4},
	}}).MarshalVT()
	records, decodeErr := decodePage(encoded, readRecordsField, ignoreField)
	if err != nil || decodeErr != nil {
		t.Fatal(err, decodeErr)
	}
	for index, expected := range []map[string]string{headers, headers, headers, nil} {
		if actual := records[index].Headers; !reflect.DeepEqual(actual, expected) {
			t.Errorf("headers of record %d = %v, expected %v", index, actual, expected)
		}
	}
}
