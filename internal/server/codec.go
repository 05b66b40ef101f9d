package server

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
)

// trackedMessage is an encoded message that reports when gRPC has written it. It is its own mem.BufferPool.
type trackedMessage struct {
	prefix  mem.BufferSlice
	data    []byte // The end of the message.
	written chan struct{}
}

// Get implements mem.BufferPool.
func (m *trackedMessage) Get(sizeBytes int) *[]byte { return new(make([]byte, sizeBytes)) }

// Put implements mem.BufferPool.
func (m *trackedMessage) Put(*[]byte) { signalWakeup(m.written) }

// serverCodec adds trackedMessage to a codec.
type serverCodec struct{ encoding.CodecV2 }

func (c serverCodec) Marshal(message any) (mem.BufferSlice, error) {
	if message, ok := message.(*trackedMessage); ok {
		return append(message.prefix, mem.NewBuffer(&message.data, message)), nil
	}
	return c.CodecV2.Marshal(message)
}
