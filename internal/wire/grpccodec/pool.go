package grpccodec

import (
	"math/bits"
	"sync"

	"google.golang.org/grpc/mem"
)

// maxPooledExponent limits pooled buffers to 2 MiB. Larger ones are left to the garbage collector.
const maxPooledExponent = 21

// Pool has buffers whose capacities are powers of two. Unlike gRPC's default pool it does not zero
// them, so the caller of Get must overwrite every byte.
var Pool mem.BufferPool = &bufferPool{}

type bufferPool struct {
	tiers [maxPooledExponent + 1]sync.Pool
}

func (p *bufferPool) Get(length int) *[]byte {
	exponent := bits.Len(uint(max(length, 1) - 1))
	if exponent > maxPooledExponent {
		return new(make([]byte, length))
	}
	if buffer, ok := p.tiers[exponent].Get().(*[]byte); ok {
		*buffer = (*buffer)[:length]
		return buffer
	}
	return new(make([]byte, length, 1<<exponent))
}

func (p *bufferPool) Put(buffer *[]byte) {
	if exponent := bits.Len(uint(cap(*buffer))) - 1; exponent >= 0 && exponent <= maxPooledExponent {
		p.tiers[exponent].Put(buffer)
	}
}
