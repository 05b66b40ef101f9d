package keyindex

import "sort"

// A filter block is a block without a group. The rest of it holds the filter's bytes.
const (
	filterBlockHeaderBytes  = checksumBytes + groupHeaderBytes
	filterBlockPayloadBytes = blockBytes - filterBlockHeaderBytes
)

func getFilterBlockCount(sizeBytes int) int {
	return (sizeBytes + filterBlockPayloadBytes - 1) / filterBlockPayloadBytes
}

// getFilterReadBlockCount returns the number of blocks that readFilter reads.
func (r *run) getFilterReadBlockCount(partitionIndex, columnCount int) int {
	if p := r.partitions[partitionIndex]; r.columnCount == 0 {
		return int(p.endBlock - p.firstBlock)
	}
	return getFilterBlockCount(r.getGroupCount(partitionIndex) * max(columnCount, headColumns))
}

// readFilter returns columnCount columns of the filter of a partition of source.
// The reader must have mergeBufferBlocks blocks.
func (r *runReader) readFilter(source *run, partitionIndex, columnCount int) (filter, error) {
	*r = runReader{run: source, buffer: r.buffer}
	if source.columnCount == 0 {
		return r.rebuildFilter(partitionIndex, columnCount)
	}
	blockCount := source.getFilterReadBlockCount(partitionIndex, columnCount)
	if err := r.fillBuffer(int(source.partitions[partitionIndex].endBlock), blockCount); err != nil {
		return filter{}, err
	}
	for index := range blockCount {
		copy(r.buffer[index*filterBlockPayloadBytes:], r.buffer[index*blockBytes:][filterBlockHeaderBytes:blockBytes])
	}
	stored := filter{r.buffer, uint16(source.getGroupCount(partitionIndex)), uint8(source.columnCount)}
	return stored.narrowTo(columnCount), nil
}

// rebuildFilter builds a partition's filter from its entries.
func (r *runReader) rebuildFilter(partitionIndex, columnCount int) (filter, error) {
	p, groupCount := r.run.partitions[partitionIndex], r.run.getGroupCount(partitionIndex)
	builder := newFilterBuilder(groupCount, r.run.id)
	firstSection, endSection := r.run.findSections(partitionIndex)
	r.nextBlock = int(p.firstBlock)
	for index := firstSection; index < endSection; index++ {
		r.seekSection(index)
		r.endBlock = int(p.endBlock)
		var current entry
		found, err := r.readEntry(&current)
		for ; found; found, err = r.readEntry(&current) {
			if slot := r.run.findSlot(sortKey{uint32(index), current.hash}); slot/partitionSlots == partitionIndex {
				builder.addKey(uint32(slot), current.hash)
			}
		}
		if err != nil {
			return filter{}, err
		}
	}
	return builder.solveFilter(groupCount, columnCount), nil
}

// findSections returns the range of the sections that have slots in a partition.
func (r *run) findSections(partitionIndex int) (first, end int) {
	countSectionsUpTo := func(slot int) int {
		return sort.Search(len(r.sections), func(index int) bool { return int(r.sections[index].firstSlot) > slot })
	}
	return countSectionsUpTo(partitionIndex*partitionSlots) - 1, countSectionsUpTo((partitionIndex+1)*partitionSlots - 1)
}
