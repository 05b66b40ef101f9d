// Package grpccodec is the gRPC codec of fairlog's clients and servers. It has the standard protobuf
// wire format, and uses the generated vtprotobuf methods instead of reflection.
//
// It is set per connection (grpc.ForceCodecV2) or per server (grpc.ForceServerCodecV2) and is not
// registered globally, so it does not affect the other gRPC users of a process.
package grpccodec

import (
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// Codec implements encoding.CodecV2.
type Codec struct{}

// Encoded is a result of Marshal that is sent as it is. Sending it transfers its ownership to gRPC.
type Encoded mem.BufferSlice

type marshaler interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

type unmarshaler interface {
	UnmarshalVTUnsafe(data []byte) error
}

// BufferOwner is a message that supplies the memory for its copy of the data.
type BufferOwner interface {
	GetBuffer(sizeBytes int) []byte
}

// Name returns the content subtype of standard protobuf.
func (Codec) Name() string { return "proto" }

// Marshal encodes value, a protobuf message or Encoded. The result does not alias a message.
func (Codec) Marshal(value any) (mem.BufferSlice, error) {
	switch message := value.(type) {
	case Encoded:
		return mem.BufferSlice(message), nil
	case marshaler:
		size := message.SizeVT()
		if mem.IsBelowBufferPoolingThreshold(size) {
			data := make([]byte, size)
			_, err := message.MarshalToSizedBufferVT(data)
			return mem.BufferSlice{mem.SliceBuffer(data)}, err
		}
		data := Pool.Get(size)
		if _, err := message.MarshalToSizedBufferVT(*data); err != nil {
			Pool.Put(data)
			return nil, err
		}
		return mem.BufferSlice{mem.NewBuffer(data, Pool)}, nil
	case proto.Message:
		data, err := proto.Marshal(message)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	default:
		return nil, fmt.Errorf("marshal %T: not a protobuf message", value)
	}
}

// Unmarshal merges data into value.
//
// The string and bytes fields of a fairlog message alias one private copy of data, so retaining one
// field retains the whole message, and strings are not checked to be UTF-8.
func (Codec) Unmarshal(data mem.BufferSlice, value any) error {
	if owner, ok := value.(BufferOwner); ok {
		buffer := owner.GetBuffer(data.Len())
		data.CopyTo(buffer)
		return UnmarshalInPlace(buffer, value)
	}
	return UnmarshalInPlace(data.Materialize(), value)
}

// UnmarshalInPlace is Codec.Unmarshal without the copy, so the caller must not modify data afterwards.
func UnmarshalInPlace(data []byte, value any) error {
	switch message := value.(type) {
	case unmarshaler:
		return message.UnmarshalVTUnsafe(data)
	case proto.Message:
		return proto.UnmarshalOptions{Merge: true}.Unmarshal(data, message)
	default:
		return fmt.Errorf("unmarshal %T: not a protobuf message", value)
	}
}
