package server

import (
	"fmt"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
)

// trackedMessage is an encoded message that reports when gRPC has written it. It is its own mem.BufferPool.
type trackedMessage struct {
	data    []byte
	written chan struct{}
}

// Get implements mem.BufferPool.
func (m *trackedMessage) Get(sizeBytes int) *[]byte { return new(make([]byte, sizeBytes)) }

// Put implements mem.BufferPool.
func (m *trackedMessage) Put(*[]byte) { signalWakeup(m.written) }

// maxFieldCount limits the top-level fields of a request, because a 2-byte element of a repeated
// field can decode to over 100 bytes.
const maxFieldCount = 2 * max(maxRouteCount, maxPositionsPerTail)

// serverCodec adds trackedMessage and maxFieldCount to a codec.
type serverCodec struct{ encoding.CodecV2 }

func (c serverCodec) Unmarshal(data mem.BufferSlice, message any) error {
	if data.Len() > maxFieldCount {
		for rest, fieldCount := data.Materialize(), 0; len(rest) > 0; fieldCount++ {
			_, _, fieldBytes := protowire.ConsumeField(rest)
			if fieldBytes < 0 {
				return protowire.ParseError(fieldBytes)
			}
			if fieldCount == maxFieldCount {
				return fmt.Errorf("the request has more than %d fields", maxFieldCount)
			}
			rest = rest[fieldBytes:]
		}
	}
	return c.CodecV2.Unmarshal(data, message)
}

func (c serverCodec) Marshal(message any) (mem.BufferSlice, error) {
	tracked, ok := message.(*trackedMessage)
	if !ok {
		return c.CodecV2.Marshal(message)
	}
	if mem.IsBelowBufferPoolingThreshold(cap(tracked.data)) {
		signalWakeup(tracked.written) // gRPC does not return small buffers.
	}
	return mem.BufferSlice{mem.NewBuffer(&tracked.data, tracked)}, nil
}
