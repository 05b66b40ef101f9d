package framed

import "github.com/hollowmere/fairlog/internal/wire/grpccodec"

// Buffer is an encoded message behind room for its frame's header, so that a Connection sends it without a copy.
// A gRPC stream with grpccodec.Codec sends it too. Neither retains it.
type Buffer struct{ data *[]byte }

// NewBuffer returns an empty Buffer with at least capacityBytes free. The caller must call Free.
func NewBuffer(capacityBytes int) Buffer {
	data := grpccodec.Pool.Get(headerBytes + capacityBytes)
	*data = (*data)[:headerBytes]
	return Buffer{data}
}

// GetFreeBytes returns the largest argument of Extend.
func (b Buffer) GetFreeBytes() int { return cap(*b.data) - len(*b.data) }

// Extend adds byteCount bytes to the message, which the caller must overwrite.
func (b Buffer) Extend(byteCount int) []byte {
	start := len(*b.data)
	*b.data = (*b.data)[:start+byteCount]
	return (*b.data)[start:]
}

// Free ends the use of b.
func (b Buffer) Free() { grpccodec.Pool.Put(b.data) }

// SizeVT returns the size of the message.
func (b Buffer) SizeVT() int { return len(*b.data) - headerBytes }

// MarshalToSizedBufferVT copies the message to target, which has its size.
func (b Buffer) MarshalToSizedBufferVT(target []byte) (int, error) {
	return copy(target, (*b.data)[headerBytes:]), nil
}
