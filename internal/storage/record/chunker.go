package record

import "encoding/binary"

// Chunker produces the result of EncodeBody in chunks as they are granted, without a copy of the whole body.
type Chunker struct {
	records       [][]byte // Not yet started.
	prefix, data  []byte   // The rest of the current record.
	prefixBuffer  [binary.MaxVarintLen64]byte
	bodyBytes     int
	maxChunkBytes int
	producedBytes int
}

// NewChunker returns a Chunker for records, whose body has bodyBytes.
func NewChunker(records [][]byte, bodyBytes, maxChunkBytes int) *Chunker {
	return &Chunker{records: records, bodyBytes: bodyBytes, maxChunkBytes: maxChunkBytes}
}

// GetProducedBytes returns the size of the chunks so far.
func (c *Chunker) GetProducedBytes() int { return c.producedBytes }

// GetNextSize returns the size of the next chunk within the cumulative grantedBytes, or 0 if there is none.
func (c *Chunker) GetNextSize(grantedBytes int) int {
	return max(min(min(grantedBytes, c.bodyBytes)-c.producedBytes, c.maxChunkBytes), 0)
}

// FillChunk fills chunk, whose length is a result of GetNextSize, and returns it.
func (c *Chunker) FillChunk(chunk []byte) []byte {
	c.producedBytes += len(chunk)
	for rest := chunk; len(rest) > 0; {
		if len(c.prefix) == 0 && len(c.data) == 0 {
			c.data, c.records = c.records[0], c.records[1:]
			c.prefix = binary.AppendUvarint(c.prefixBuffer[:0], uint64(len(c.data)))
		}
		prefixBytes := copy(rest, c.prefix)
		dataBytes := copy(rest[prefixBytes:], c.data)
		c.prefix, c.data, rest = c.prefix[prefixBytes:], c.data[dataBytes:], rest[prefixBytes+dataBytes:]
	}
	return chunk
}
