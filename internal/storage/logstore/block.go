package logstore

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

const (
	// blockTargetBytes is the size at which a block is sealed. It bounds the scan of a lookup to
	// about 120 entries.
	blockTargetBytes = 1024
	// maxAppendBytes is far above any stored append. It bounds what a damaged entry can allocate.
	maxAppendBytes = 256 << 20

	hasMorePiecesFlag  = 1
	hasRecordCountFlag = 2
	entryFlagBits      = 2
)

// Boundary is a point between two appends of a log.
type Boundary struct {
	Offset uint64
	// Byte is the sum of the stored sizes of the earlier appends, as in record.Append.FirstByte.
	Byte uint64
	// PreviousCommitTime is the highest commit time of the earlier appends that this store has seen.
	PreviousCommitTime int64
}

func (b Boundary) encode(buffer []byte) []byte {
	return codec.AppendUvarints(buffer, b.Offset, b.Byte, uint64(b.PreviousCommitTime))
}

func decodeBoundary(reader *codec.Reader) Boundary {
	return Boundary{Offset: reader.ReadUvarint(), Byte: reader.ReadUvarint(), PreviousCommitTime: int64(reader.ReadUvarint())}
}

// entry is the index entry of one append.
type entry struct {
	start, end Boundary
	pieces     []wal.Location // In the WAL, or in a data file if isCompacted(Position).
}

func (e *entry) getSizeBytes() int { return int(e.end.Byte - e.start.Byte) }

// block is a sequence of delta-encoded entries.
type block struct {
	start Boundary
	data  []byte
}

// blockList encodes consecutive entries of one log.
type blockList struct {
	sealed      []block
	open        block
	end         Boundary
	endPosition uint64 // End of the last piece in the open block.
}

func (l *blockList) getBlockCount() int {
	if len(l.open.data) == 0 {
		return len(l.sealed)
	}
	return len(l.sealed) + 1
}

func (l *blockList) getBlock(index int) block {
	if index == len(l.sealed) {
		return l.open
	}
	return l.sealed[index]
}

// addEntry appends e, which must start at the end of the list, and returns its encoded size.
func (l *blockList) addEntry(e *entry) int {
	if len(l.open.data) >= blockTargetBytes {
		l.sealed = append(l.sealed, l.open)
		l.open.data = make([]byte, 0, blockTargetBytes+blockTargetBytes/8)
	}
	if len(l.open.data) == 0 {
		l.open.start, l.endPosition = e.start, 0
	}
	recordCount := e.end.Offset - e.start.Offset
	header := uint64(e.pieces[0].Length) << entryFlagBits
	if recordCount != 1 {
		header |= hasRecordCountFlag
	}
	if len(e.pieces) > 1 {
		header |= hasMorePiecesFlag
	}
	data := binary.AppendUvarint(l.open.data, header)
	if recordCount != 1 {
		data = binary.AppendUvarint(data, recordCount)
	}
	if len(e.pieces) > 1 {
		data = binary.AppendUvarint(data, uint64(len(e.pieces)-1))
	}
	data = binary.AppendUvarint(data, uint64(e.end.PreviousCommitTime-e.start.PreviousCommitTime))
	for index, piece := range e.pieces {
		if index > 0 {
			data = binary.AppendUvarint(data, uint64(piece.Length))
		}
		data = binary.AppendVarint(data, int64(piece.Position-l.endPosition))
		l.endPosition = piece.End()
	}
	encodedBytes := len(data) - len(l.open.data)
	l.open.data, l.end = data, e.end
	return encodedBytes
}

// blockDecoder iterates over the entries of a block. Each entry reuses the pieces of the last one.
type blockDecoder struct {
	entry       entry
	reader      codec.Reader
	endPosition uint64
}

func (d *blockDecoder) reset(source block) {
	d.entry.end, d.reader, d.endPosition = source.start, codec.NewReader(source.data), 0
}

func (d *blockDecoder) hasNext() bool { return d.reader.Len() > 0 }

func (d *blockDecoder) decodeNext() error {
	header := d.reader.ReadUvarint()
	recordCount, extraPieceCount := uint64(1), uint64(0)
	if header&hasRecordCountFlag != 0 {
		recordCount = d.reader.ReadUvarint()
	}
	if header&hasMorePiecesFlag != 0 {
		extraPieceCount = d.reader.ReadUvarint()
	}
	e := &d.entry
	e.start, e.pieces = e.end, e.pieces[:0]
	e.end.Offset += recordCount
	e.end.PreviousCommitTime += int64(d.reader.ReadUvarint())
	length := header >> entryFlagBits
	for index := uint64(0); index <= extraPieceCount; index++ {
		if index > 0 {
			length = d.reader.ReadUvarint()
		}
		zigzag := d.reader.ReadUvarint()
		position := d.endPosition + (zigzag>>1 ^ -(zigzag & 1))
		e.end.Byte += length
		if d.reader.Err() != nil || recordCount == 0 || recordCount > math.MaxUint32 ||
			length > maxAppendBytes || e.end.Byte-e.start.Byte > maxAppendBytes {
			return fmt.Errorf("%w: malformed index entry at offset %d", vfs.ErrCorrupt, e.start.Offset)
		}
		e.pieces = append(e.pieces, wal.Location{Position: position, Length: uint32(length)})
		d.endPosition = position + length
	}
	return nil
}
