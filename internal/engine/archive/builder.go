package archive

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

const (
	// BlockBytes is the usual size of a block's appends. A larger append makes a larger block.
	BlockBytes = 1 << 20
	// verifiedRangeBytes is the most that one request of a verification reads.
	verifiedRangeBytes = 4 << 20
)

// Builder collects the blocks of one object. The zero value is empty.
type Builder struct {
	data []byte
	// The appends that no block has yet, and their bounds.
	pending    []byte
	start, end logstore.Boundary
}

// Reserve allocates memory for an object of sizeBytes.
func (b *Builder) Reserve(sizeBytes int) { b.data = slices.Grow(b.data, sizeBytes+suffixBytes) }

// AddAppends adds verified stored appends, which start at start, to part. It returns their end.
func (b *Builder) AddAppends(part *archivepb.Part, start logstore.Boundary, data []byte) (logstore.Boundary, error) {
	appends, err := record.SplitVerified(data)
	if err != nil {
		return start, err
	}
	if len(appends) == 0 || appends[0].FirstOffset != start.Offset {
		return start, fmt.Errorf("the %d appends of tenant %d do not start at offset %d", len(appends), part.TenantId, start.Offset)
	}
	if len(b.pending)+len(data) > BlockBytes {
		b.FlushAppends(part)
	}
	if len(b.pending) == 0 {
		b.pending, b.start, b.end = slices.Clip(data), start, start
	} else {
		b.pending = append(b.pending, data...)
	}
	for index := range appends {
		b.end = AdvanceBoundary(b.end, &appends[index])
	}
	return b.end, nil
}

// FlushAppends must follow the last AddAppends of part.
func (b *Builder) FlushAppends(part *archivepb.Part) {
	if len(b.pending) > 0 {
		block := b.addBlock(b.pending)
		block.Start, block.End = encodeBoundary(b.start), encodeBoundary(b.end)
		part.AppendBlocks, b.pending = append(part.AppendBlocks, block), nil
	}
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

// PutObject ends b with manifest, stores it, and compares what the bucket then returns. It returns the object's size.
func (a *Archive) PutObject(b *Builder, manifest *archivepb.Manifest) (sizeBytes int, err error) {
	encoded, err := manifest.MarshalVT()
	if err != nil {
		return 0, err
	}
	manifestBytes := b.addBlock(encoded).SizeBytes
	data := binary.LittleEndian.AppendUint32(b.data, manifestBytes)
	data = append(binary.LittleEndian.AppendUint32(data, formatVersion), magic...)
	*b = Builder{}
	if err := a.bucket.Put(a.root+manifest.Name, data); err != nil {
		return 0, err
	}
	for expected := range slices.Chunk(data, verifiedRangeBytes) {
		actual, err := a.bucket.Get(a.root+manifest.Name, int64(sizeBytes), len(expected))
		if err != nil {
			return 0, err
		}
		if !bytes.Equal(actual, expected) {
			_ = a.bucket.Delete(a.root + manifest.Name) // No entry will name it.
			return 0, newCorruptError(manifest.Name, "differs from what was uploaded, after position %d", sizeBytes)
		}
		sizeBytes += len(expected)
	}
	return sizeBytes, nil
}
