package codec

import (
	"fmt"
	"slices"
)

// MustMarshal encodes a protobuf message, and panics if that fails.
func MustMarshal(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("marshal %T: %v", message, err))
	}
	return encoded
}

// AppendMessage appends the encoding of a protobuf message to buffer, and panics if that fails.
func AppendMessage(buffer []byte, message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}) []byte {
	sizeBytes := message.SizeVT()
	buffer = slices.Grow(buffer, sizeBytes)[:len(buffer)+sizeBytes]
	if _, err := message.MarshalToSizedBufferVT(buffer); err != nil {
		panic(fmt.Sprintf("marshal %T: %v", message, err))
	}
	return buffer
}
