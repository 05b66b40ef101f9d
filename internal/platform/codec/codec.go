// Package codec encodes and decodes the integers and byte strings of fairlog's binary formats.
package codec

import (
	"encoding/binary"
	"errors"
)

// ErrTruncated reports a field that is malformed or extends past the input.
var ErrTruncated = errors.New("truncated or malformed field")

// AppendUvarints appends each value as an unsigned varint.
func AppendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// AppendBytes appends the size of data as an unsigned varint, and then data.
func AppendBytes(buffer, data []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

// Reader decodes consecutive fields. After the first error it is empty and returns zero values.
type Reader struct {
	data []byte
	err  error
}

// NewReader returns a Reader whose results alias data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) }

// Err returns ErrTruncated if a read has failed.
func (r *Reader) Err() error { return r.err }

// PeekRest returns the unread bytes without consuming them.
func (r *Reader) PeekRest() []byte { return r.data }

// ReadRaw returns the next size bytes.
func (r *Reader) ReadRaw(size uint64) []byte {
	if size > uint64(len(r.data)) {
		r.data, r.err = nil, ErrTruncated
		return nil
	}
	field := r.data[:size:size]
	r.data = r.data[size:]
	return field
}

// ReadBytes reads a field written by AppendBytes.
func (r *Reader) ReadBytes() []byte { return r.ReadRaw(r.ReadUvarint()) }

// ReadUvarint reads an unsigned varint.
func (r *Reader) ReadUvarint() uint64 {
	value, size := binary.Uvarint(r.data)
	if size <= 0 {
		r.data, r.err = nil, ErrTruncated
		return 0
	}
	r.data = r.data[size:]
	return value
}

// ReadUint32 reads a little-endian uint32.
func (r *Reader) ReadUint32() uint32 {
	if field := r.ReadRaw(4); field != nil {
		return binary.LittleEndian.Uint32(field)
	}
	return 0
}

// ReadUint64 reads a little-endian uint64.
func (r *Reader) ReadUint64() uint64 {
	if field := r.ReadRaw(8); field != nil {
		return binary.LittleEndian.Uint64(field)
	}
	return 0
}

// ReadCount reads the number of the items that follow, each of which takes at least one byte.
func (r *Reader) ReadCount() int {
	count := r.ReadUvarint()
	if count > uint64(len(r.data)) {
		r.data, r.err = nil, ErrTruncated
		return 0
	}
	return int(count)
}

// AppendList appends the number of values, and then the values.
func AppendList(buffer []byte, values []uint64) []byte {
	return AppendUvarints(AppendUvarints(buffer, uint64(len(values))), values...)
}

// ReadList reads a field written by AppendList.
func (r *Reader) ReadList() []uint64 {
	var values []uint64
	for range r.ReadCount() {
		values = append(values, r.ReadUvarint())
	}
	return values
}

// EncodeBool returns 1 for true and 0 for false.
func EncodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}
