package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// ReadStepBytes is the size limit of one read by a Reader.
const ReadStepBytes = 256 << 10

var stepBuffers = sync.Pool{New: func() any { return (*[ReadStepBytes]byte)(vfs.AllocateAligned(ReadStepBytes)) }}

// blockReader reads aligned ranges of segments, and keeps the last segment open.
type blockReader struct {
	layout  layout
	segment *segmentFile
}

// readBlocks fills the aligned slice blocks from position, within one segment. A missing or short
// segment is corruption.
func (r *blockReader) readBlocks(position uint64, blocks []byte) (err error) {
	number := r.layout.getNumber(position)
	if r.segment == nil || r.segment.number != number {
		r.closeFile()
		r.segment, err = r.layout.openSegment(number)
	}
	if err == nil {
		_, err = r.segment.file.ReadAt(blocks, r.layout.getOffset(position))
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: WAL segment %q is missing or truncated", vfs.ErrCorrupt, r.layout.getPath(number, segmentSuffix))
	}
	if err != nil {
		return fmt.Errorf("read WAL segment %d at offset %d: %w", number, r.layout.getOffset(position), err)
	}
	return nil
}

func (r *blockReader) closeFile() {
	if r.segment != nil {
		_ = r.segment.file.Close() // Nothing was written through this handle.
		r.segment = nil
	}
}

// window serves the sequential reads of recovery from large disk reads.
type window struct {
	blockReader
	buffer   []byte
	position uint64 // Of data[0].
	data     []byte
}

const windowBytes = 4 << 20

// readBytes returns sizeBytes at the aligned position. The result is valid until the next call.
func (w *window) readBytes(position, sizeBytes uint64) ([]byte, error) {
	if position < w.position || position+sizeBytes > w.position+uint64(len(w.data)) {
		readBytes := min(max(vfs.AlignUp(sizeBytes), windowBytes), w.layout.getNextStart(position)-position)
		if uint64(len(w.buffer)) < readBytes {
			w.buffer = vfs.AllocateAligned(int(readBytes))
		}
		w.position, w.data = position, nil
		if err := w.readBlocks(position, w.buffer[:readBytes]); err != nil {
			return nil, err
		}
		w.data = w.buffer[:readBytes]
	}
	return w.data[position-w.position:][:sizeBytes], nil
}
