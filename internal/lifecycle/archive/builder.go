package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

const (
	// BlockBytes is the usual size of a block's appends. A larger append makes a larger block.
	BlockBytes = 1 << 20
	// verifiedRangeBytes is the most that one request of a verification reads.
	verifiedRangeBytes = 2 << 20
)

// Builder collects the blocks of one object. The zero value is empty.
type Builder struct {
	data []byte
	// The appends that no block has yet, and their bounds.
	pending    []byte
	start, end logstore.Boundary
	buffers    []*bufferpool.Buffer
}

func (b *Builder) allocateBuffer(sizeBytes int) []byte {
	b.buffers = append(b.buffers, bufferpool.Allocate(sizeBytes))
	return b.buffers[len(b.buffers)-1].Data
}

// Reserve allocates memory for an empty Builder's object of sizeBytes. It returns a buffer for the caller's argument
// of AddAppends, which is valid until Release.
func (b *Builder) Reserve(sizeBytes int) (scratch []byte) {
	b.data, b.pending = b.allocateBuffer(sizeBytes + suffixBytes)[:0], b.allocateBuffer(min(sizeBytes, BlockBytes))[:0]
	return b.allocateBuffer(min(sizeBytes, BlockBytes))
}

// ComputeBuilderBytes returns the memory that Reserve allocates for sizeBytes.
func ComputeBuilderBytes(sizeBytes int) int {
	return bufferpool.ComputeCapacity(sizeBytes+suffixBytes) + 2*bufferpool.ComputeCapacity(min(sizeBytes, BlockBytes))
}

// Grow lets the object reach sizeBytes of incompressible content without another allocation.
func (b *Builder) Grow(sizeBytes int) {
	if capacity := sizeBytes + suffixBytes; cap(b.data) < capacity {
		b.data = append(make([]byte, 0, capacity), b.data...)
	}
}

// Release empties b, and lets other builders use its memory.
func (b *Builder) Release() {
	bufferpool.ReleaseAll(b.buffers)
	*b = Builder{}
}

// AddAppends verifies the stored appends in data, which start at start, and copies them to part. It returns their end.
func (b *Builder) AddAppends(part *archivepb.Part, start logstore.Boundary, data []byte) (logstore.Boundary, error) {
	end := start
	for rest := data; len(rest) > 0; {
		stored, sizeBytes, err := record.Decode(rest)
		if err != nil {
			return start, err
		}
		if stored.FirstOffset != end.Offset {
			return start, fmt.Errorf("an append of tenant %d has offset %d, expected %d", part.TenantId, stored.FirstOffset, end.Offset)
		}
		end, rest = AdvanceBoundary(end, &stored), rest[sizeBytes:]
	}
	if len(b.pending)+len(data) > BlockBytes {
		b.FlushAppends(part)
	}
	if len(b.pending) == 0 {
		b.start = start
	}
	if b.end = end; len(data) > BlockBytes {
		b.addAppendBlock(part, data)
	} else {
		b.pending = append(b.pending, data...)
	}
	return end, nil
}

// FlushAppends must follow the last AddAppends of part.
func (b *Builder) FlushAppends(part *archivepb.Part) {
	if len(b.pending) > 0 {
		b.addAppendBlock(part, b.pending)
		b.pending = b.pending[:0]
	}
}

func (b *Builder) addAppendBlock(part *archivepb.Part, appends []byte) {
	block := b.addBlock(appends)
	block.Start, block.End = encodeBoundary(b.start), encodeBoundary(b.end)
	part.AppendBlocks = append(part.AppendBlocks, block)
}

// AddKeys adds a page of keys, whose highest commit time is lastTime, to part.
func (b *Builder) AddKeys(part *archivepb.Part, page []byte, lastTime int64) {
	part.KeyBlocks, part.LastKeyTime = append(part.KeyBlocks, b.addBlock(page)), max(part.LastKeyTime, lastTime)
}

func (b *Builder) addBlock(content []byte) *archivepb.Block {
	position := len(b.data)
	b.data = getEncoder().EncodeAll(content, b.data)
	return &archivepb.Block{Position: uint64(position), SizeBytes: uint32(len(b.data) - position)}
}

// endObject appends manifest and the footer to the blocks.
func (b *Builder) endObject(manifest *archivepb.Manifest) ([]byte, error) {
	encoded, err := manifest.MarshalVT()
	if err != nil {
		return nil, err
	}
	manifestBytes := b.addBlock(encoded).SizeBytes
	data := binary.LittleEndian.AppendUint32(b.data, manifestBytes)
	version := uint32(baseVersion)
	for _, part := range manifest.Parts {
		version = max(version, findPartVersion(part))
	}
	return append(binary.LittleEndian.AppendUint32(data, version), magic...), nil
}

func findPartVersion(part *archivepb.Part) uint32 {
	if !groupstate.HasMessagePrefix(part.Log) {
		return baseVersion
	}
	if log, err := groupstate.DecodeLog(part.Log, nil); err == nil && log.NeedsFormatVersion5() {
		return latestVersion
	}
	return descriptorVersion
}

// PutObject ends b with manifest, and stores and verifies it as a new object. It returns the object's size.
func (a *Archive) PutObject(b *Builder, manifest *archivepb.Manifest) (sizeBytes int, err error) {
	defer b.Release()
	data, err := b.endObject(manifest)
	if err != nil {
		return 0, err
	}
	if err = a.putVerified(manifest.Name, data); errors.Is(err, ErrCorrupt) {
		_ = a.bucket.Delete(a.root + manifest.Name) // No entry will name it.
	}
	return len(data), err
}

// putVerified stores an object, and compares what the bucket then returns. A difference is ErrCorrupt.
func (a *Archive) putVerified(name string, data []byte) error {
	if err := a.bucket.Put(a.root+name, data); err != nil {
		return err
	}
	received, position := bufferpool.Allocate(min(len(data), verifiedRangeBytes)), 0
	defer received.Release()
	for expected := range slices.Chunk(data, verifiedRangeBytes) {
		actual := received.Data[:len(expected)]
		if err := a.bucket.Get(a.root+name, int64(position), actual); err != nil {
			return err
		}
		if !bytes.Equal(actual, expected) {
			return newCorruptError(name, "differs from what was uploaded, after position %d", position)
		}
		position += len(expected)
	}
	return nil
}
