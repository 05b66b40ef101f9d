package grpccodec

import (
	"bytes"
	"testing"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func TestCodecIsCompatibleWithStandardProtobuf(t *testing.T) {
	messages := []proto.Message{&fairlogv1.Empty{}, wrapperspb.String("without generated methods")}
	for _, size := range []int{10, 5000, 4000, 3 << 20} {
		messages = append(messages, &fairlogv1.AppendRequest{Tenant: "a", Records: [][]byte{bytes.Repeat([]byte{byte(size)}, size)}})
	}
	for index, expected := range messages {
		encoded, err := Codec{}.Marshal(expected)
		if err != nil {
			t.Fatal(err)
		}
		actual := expected.ProtoReflect().New().Interface()
		if err := proto.Unmarshal(encoded.Materialize(), actual); err != nil || !proto.Equal(actual, expected) {
			t.Fatalf("message %d differs after Marshal and proto.Unmarshal; error = %v", index, err)
		}
		encoded.Free()

		data, err := proto.Marshal(expected)
		if err != nil {
			t.Fatal(err)
		}
		actual = expected.ProtoReflect().New().Interface()
		err = Codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(data[:len(data)/2]), mem.SliceBuffer(data[len(data)/2:])}, actual)
		clear(data) // gRPC reuses its buffers after Unmarshal.
		if err != nil || !proto.Equal(actual, expected) {
			t.Fatalf("message %d differs after proto.Marshal and Unmarshal; error = %v", index, err)
		}
	}
}

func TestCodecRefusesBadInput(t *testing.T) {
	if _, err := (Codec{}).Marshal("text"); err == nil {
		t.Error("Marshal of a string returned nil, expected an error")
	}
	if err := (Codec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer{0x0a, 0x7f}}, &fairlogv1.AppendBatch{}); err == nil {
		t.Error("Unmarshal of a truncated field returned nil, expected an error")
	}
}
