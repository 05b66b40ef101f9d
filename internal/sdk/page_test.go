package sdk

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/wire/grpccodec"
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
	batch := protowire.AppendBytes(protowire.AppendTag(nil, tailBatchField, protowire.BytesType), encoded)
	expectedPage := tailPage{tenant: "alpha", nextOffset: 7, records: expected}
	for pageCount, encoded := range map[int][]byte{1: encoded, 2: slices.Repeat(batch, 2)} {
		var response tailResponse
		if err := response.UnmarshalVTUnsafe(encoded); err != nil || !reflect.DeepEqual(response.pages, slices.Repeat([]tailPage{expectedPage}, pageCount)) {
			t.Errorf("pages = %+v with error %v, expected %d times %+v", response.pages, err, pageCount, expectedPage)
		}
		for sizeBytes := range encoded {
			actualError := new(tailResponse).UnmarshalVTUnsafe(encoded[:sizeBytes])
			expectedError := new(fairlogv1.TailResponse).UnmarshalVT(encoded[:sizeBytes])
			if (actualError == nil) != (expectedError == nil) {
				t.Errorf("error of the first %d bytes = %v, expected %v", sizeBytes, actualError, expectedError)
			}
		}
	}
}

// FuzzTailPages compares the pages with those of the protobuf library.
func FuzzTailPages(f *testing.F) {
	page := &fairlogv1.TailResponse{Tenant: "alpha", Records: []*fairlogv1.Record{{Offset: 1, Data: []byte("data")}}}
	for _, seed := range []*fairlogv1.TailResponse{page, {Batch: []*fairlogv1.TailResponse{page, page}}} {
		encoded, _ := seed.MarshalVT()
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var (
			decoded  tailResponse
			response fairlogv1.TailResponse
		)
		if decoded.UnmarshalVTUnsafe(encoded) != nil || proto.Unmarshal(encoded, &response) != nil {
			return
		}
		actual, expected := decoded.pages, response.Batch
		if len(expected) == 0 {
			expected = []*fairlogv1.TailResponse{&response}
		}
		if !slices.EqualFunc(actual, expected, func(page tailPage, response *fairlogv1.TailResponse) bool {
			return page.tenant == response.Tenant && page.nextOffset == response.NextOffset && len(page.records) == len(response.Records)
		}) {
			t.Errorf("pages = %+v, expected %v", actual, expected)
		}
	})
}

func TestPageRestoresOmittedHeaders(t *testing.T) {
	headers := map[string]string{"name": "value"}
	encoded, err := (&fairlogv1.ReadResponse{Records: []*fairlogv1.Record{
		{Offset: 1, Headers: headers}, {Offset: 2}, {Offset: 3}, {Offset: 4, AppendFirstOffset: 4},
	}}).MarshalVT()
	records, decodeErr := new(pageDecoder).decodePage(encoded, readRecordsField, ignoreField)
	if err != nil || decodeErr != nil {
		t.Fatal(err, decodeErr)
	}
	for index, expected := range []map[string]string{headers, headers, headers, nil} {
		if actual := records[index].Headers; !reflect.DeepEqual(actual, expected) {
			t.Errorf("headers of record %d = %v, expected %v", index, actual, expected)
		}
	}
}

func TestReusedResponseOverwritesOnlyTheDataOfItsRecords(t *testing.T) {
	response := newTailResponse(true)
	decode := func(text string) Record {
		page := &fairlogv1.TailResponse{Records: []*fairlogv1.Record{
			{Data: []byte(text), IdempotencyKey: text, Stream: text, Headers: map[string]string{text: text}},
		}}
		encoded, _ := (&fairlogv1.TailResponse{Batch: []*fairlogv1.TailResponse{page, {Records: []*fairlogv1.Record{{Offset: 9}}}}}).MarshalVT()
		if err := (grpccodec.Codec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(encoded)}, response); err != nil {
			t.Fatal(err)
		}
		return response.pages[0].records[0]
	}
	actual, _ := decode("old"), decode("new")
	expected := Record{Data: []byte("new"), Key: "old", Stream: "old", Headers: map[string]string{"old": "old"}, CommitTime: time.Unix(0, 0).UTC()}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("first record after the second response = %+v, expected %+v", actual, expected)
	}
}
