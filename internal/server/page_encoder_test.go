package server

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func TestEncodedPageEqualsItsMessage(t *testing.T) {
	expected := &fairlogv1.TailResponse{Tenant: "alpha", NextOffset: 6}
	for offset, dataBytes := range []int{minAliasedBytes, 0, minAliasedBytes - 1, 1 << 20, 1, minAliasedBytes} {
		expected.Records = append(expected.Records, &fairlogv1.Record{
			Offset: uint64(offset), Data: makeRandomBytes(dataBytes), BinaryIdempotencyKey: makeRandomBytes(255),
			Headers: map[string]string{"name": string(make([]byte, 3000))}, AppendFirstOffset: uint64(offset),
		})
	}
	envelope, actual := expected.CloneVT(), new(fairlogv1.TailResponse)
	records := envelope.Records
	envelope.Records = nil
	encoded := must(serverCodec{}.Marshal(encodePage(records, tailRecordsField, envelope, false)))
	if err := proto.Unmarshal(encoded.Materialize(), actual); err != nil || !proto.Equal(actual, expected) {
		t.Errorf("the decoded page differs from its message, with error %v", err)
	}
}

func TestLargePageIsEncodedInSmallBuffers(t *testing.T) {
	record := &fairlogv1.Record{IdempotencyKey: "key", Headers: map[string]string{"name": string(make([]byte, 250))}}
	expected, actual := &fairlogv1.ReadResponse{Records: slices.Repeat([]*fairlogv1.Record{record}, 10000)}, new(fairlogv1.ReadResponse)
	encoded := must(serverCodec{}.Marshal(encodePage(expected.Records, readRecordsField, new(fairlogv1.ReadResponse), false)))
	for _, buffer := range encoded {
		if buffer.Len() > pageBufferBytes {
			t.Errorf("a buffer has %d bytes, expected at most %d", buffer.Len(), pageBufferBytes)
		}
	}
	if err := proto.Unmarshal(encoded.Materialize(), actual); err != nil || !proto.Equal(actual, expected) {
		t.Errorf("the decoded page differs from its message, with error %v", err)
	}
}
