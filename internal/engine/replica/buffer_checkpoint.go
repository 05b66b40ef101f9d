package replica

import (
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// minCheckpointedBlockBytes is the payload from which a checkpoint writes the open block. Each block costs a disk read.
const minCheckpointedBlockBytes = 1 << 20

// EncodeBuffer appends the written blocks of the reorder buffer to a checkpoint, which must retain the WAL from
// GetBufferPosition on. Without any, it appends nothing.
func (r *Replica) EncodeBuffer(buffer []byte) []byte {
	b := &r.reorder
	if len(b.openSummary) > 0 && b.blocks[len(b.blocks)-1].payloadBytes >= minCheckpointedBlockBytes {
		r.writeOpenBlock()
	}
	for _, block := range b.blocks {
		if block.location.Length > 0 {
			buffer = codec.AppendUvarints(buffer, block.previous.Term, block.previous.Index, block.last.Term, block.last.Index,
				block.startPosition, block.location.Position, uint64(block.location.Length), uint64(block.summaryBytes), uint64(block.payloadBytes))
		}
	}
	return buffer
}

// DecodeBuffer is the inverse of EncodeBuffer, and reads the rest of reader. The caller checks reader.Err.
func (r *Replica) DecodeBuffer(reader *codec.Reader) {
	for b := &r.reorder; reader.Len() > 0 && reader.Err() == nil; {
		block := summaryBlock{
			previous:      Position{Term: reader.ReadUvarint(), Index: reader.ReadUvarint()},
			last:          Position{Term: reader.ReadUvarint(), Index: reader.ReadUvarint()},
			startPosition: reader.ReadUvarint(),
			location:      wal.Location{Position: reader.ReadUvarint(), Length: uint32(reader.ReadUvarint())},
			summaryBytes:  int(reader.ReadUvarint()),
			payloadBytes:  int(reader.ReadUvarint()),
		}
		b.blocks, b.payloadBytes = append(b.blocks, block), b.payloadBytes+block.payloadBytes
		b.receivedIndex, b.syncingIndex, b.durableIndex = block.last.Index, block.last.Index, block.last.Index
	}
}
