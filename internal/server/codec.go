package server

import (
	"context"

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

// iterateSlices is an iter.Seq of the encoding.
func (m *trackedMessage) iterateSlices(yield func([]byte) bool) {
	for _, buffer := range m.prefix {
		if !yield(buffer.ReadOnlyData()) {
			return
		}
	}
	yield(m.data)
}

// awaitWritten returns nil once gRPC has written m, and so all earlier messages of its stream.
func (m *trackedMessage) awaitWritten(ctx context.Context) error {
	select {
	case <-m.written:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// serverCodec adds trackedMessage to a codec.
type serverCodec struct{ encoding.CodecV2 }

func (c serverCodec) Marshal(message any) (mem.BufferSlice, error) {
	if message, ok := message.(*trackedMessage); ok {
		return append(message.prefix, mem.NewBuffer(&message.data, message)), nil
	}
	return c.CodecV2.Marshal(message)
}
