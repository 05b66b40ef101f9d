package keyindex

import (
	"math"
	"slices"

	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// The format versions of a run. Version 1 is only read, and version 3 is written only for a run with spans.
const (
	runVersion1 = 1
	runVersion2 = 2
	runVersion3 = 3
)

func (r *run) encodeMetadata() []byte {
	buffer := make([]byte, 0, 128+80*len(r.sections)+2*len(r.partitions))
	version := uint64(runVersion2)
	if r.spans != nil {
		version = runVersion3
	}
	buffer = codec.AppendUvarints(buffer, version, r.id,
		uint64(len(r.sections)), uint64(r.blockCount), uint64(r.columnCount))
	for index := range r.sections {
		s := &r.sections[index]
		buffer = s.appendEncoded(codec.AppendUvarints(buffer, s.logID, uint64(s.keyCount), uint64(s.slotCount)))
		buffer = codec.AppendUvarints(buffer, s.prefixes.first.low, s.prefixes.last.low)
		if spans := r.spans[uint32(index)]; version == runVersion3 {
			buffer = codec.AppendUvarints(buffer, uint64(len(spans)))
			for _, span := range spans {
				buffer = codec.AppendUvarints(buffer, span.firstHash, uint64(span.firstSlot))
			}
		}
	}
	for _, p := range r.partitions {
		buffer = codec.AppendUvarints(buffer, uint64(p.endBlock-p.firstBlock))
	}
	return buffer
}

func (r *run) decodeMetadata(data []byte) error {
	reader := codec.NewReader(data)
	version, id := reader.ReadUvarint(), reader.ReadUvarint()
	if version < runVersion1 || version > runVersion3 || id != r.id {
		return r.newCorruptionError("metadata has version %d and ID %d, expected at most %d and %d", version, id, runVersion3, r.id)
	}
	sectionCount, blockCount, columnCount := reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
	hasValidSectionCount := sectionCount > 0 && sectionCount <= uint64(len(data)/8)
	if !hasValidSectionCount || blockCount > r.metadataOffset/blockBytes || columnCount > maxColumns {
		return r.newCorruptionError("%d sections, %d blocks and %d columns are out of range", sectionCount, blockCount, columnCount)
	}
	r.sections, r.blockCount = make([]section, sectionCount), int(blockCount)
	for index := range r.sections {
		logID, keyCount, slotCount := reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
		if keyCount >= slotCount || slotCount > uint64(math.MaxUint32-r.slotCount) || index > 0 && logID <= r.sections[index-1].logID {
			return r.newCorruptionError("section %d (log %d, %d keys, %d slots) is invalid", index, logID, keyCount, slotCount)
		}
		s := section{readBounds(&reader), logID, uint32(keyCount), r.slotCount, uint32(slotCount)}
		if version >= runVersion2 {
			s.prefixes.first.low, s.prefixes.last.low = reader.ReadUvarint(), reader.ReadUvarint()
		}
		if version == runVersion3 {
			var spans []hashSpan
			for range reader.ReadCount() {
				spans = append(spans, hashSpan{reader.ReadUvarint(), uint32(reader.ReadUvarint())})
			}
			if spans != nil && !areSpansValid(spans, s.slotCount) {
				return r.newCorruptionError("the %d spans of section %d are invalid", len(spans), index)
			}
			r.setSpans(index, spans)
		}
		r.sections[index], r.slotCount = s, r.slotCount+s.slotCount
	}
	decodePartitions := r.decodePartitions
	if version == runVersion1 {
		decodePartitions = r.decodeVersion1Partitions
	}
	if !decodePartitions(&reader, int(columnCount)) || reader.Err() != nil || reader.Len() != 0 {
		return r.newCorruptionError("metadata at offset %d is malformed", r.metadataOffset)
	}
	r.initializeLiveness()
	return nil
}

func (r *run) decodePartitions(reader *codec.Reader, columnCount int) (isValid bool) {
	r.columnCount, r.partitions = columnCount, make([]partition, r.getPartitionCount())
	var nextBlock uint64
	for index := range r.partitions {
		endBlock := nextBlock + min(reader.ReadUvarint(), math.MaxUint32)
		r.partitions[index] = partition{uint32(nextBlock), uint32(endBlock)}
		nextBlock = endBlock + uint64(getFilterBlockCount(r.getGroupCount(index)*columnCount))
	}
	return columnCount >= headColumns && nextBlock == uint64(r.blockCount) && nextBlock*blockBytes == r.metadataOffset
}

// decodeVersion1Partitions derives the partitions from the first slot of each block. The stored filter has
// no checksum for a partition alone, so it is not used.
func (r *run) decodeVersion1Partitions(reader *codec.Reader, planeCount int) (isValid bool) {
	if reader.Len() != 4*(r.blockCount+planeCount) {
		return false
	}
	blockPartitions := make([]int, r.blockCount)
	for index := range blockPartitions {
		blockPartitions[index] = int(reader.ReadUint32() / partitionSlots)
	}
	reader.ReadRaw(uint64(4 * planeCount))
	r.partitions = make([]partition, r.getPartitionCount())
	for index := range r.partitions {
		firstBlock, _ := slices.BinarySearch(blockPartitions, index)
		endBlock, _ := slices.BinarySearch(blockPartitions, index+1)
		r.partitions[index] = partition{uint32(max(firstBlock-1, 0)), uint32(endBlock)}
	}
	return slices.IsSorted(blockPartitions)
}
