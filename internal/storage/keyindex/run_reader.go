package keyindex

import (
	"cmp"
	"encoding/binary"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// searchBlocks is the size of one read of a search. Hashes are uniform, so the first read nearly always ends it.
const searchBlocks = 3

// runReader reads a run's sections in hash order. It is used inside jobs.
type runReader struct {
	run *run
	// readAheadEnd, if above endBlock, lets reads continue into later sections.
	readAheadEnd int

	buffer                 []byte // Whole blocks, and headWindowBytes of capacity after them.
	bufferFirst, bufferEnd int    // The range of verified blocks in buffer.

	sectionIndex        uint32
	codec               entryCodec
	startHash           Hash
	nextBlock, endBlock int
	encodedEntries      []byte // The section's unread entries in the current block.
	laterGroups         []byte // The rest of the current block.
}

func newRunReader(r *run, bufferBlockCount int) *runReader {
	sizeBytes := max(searchBlocks, bufferBlockCount) * blockBytes
	return &runReader{run: r, buffer: vfs.AllocateAligned(sizeBytes + headWindowBytes)[:sizeBytes]}
}

// seekSection positions the reader at the start of a section, which must follow those that it has read.
func (r *runReader) seekSection(sectionIndex int) {
	s, partitions := &r.run.sections[sectionIndex], r.run.partitions
	r.sectionIndex, r.codec, r.encodedEntries = uint32(sectionIndex), newEntryCodec(&s.bounds), nil
	if firstBlock := int(partitions[s.firstSlot/partitionSlots].firstBlock); firstBlock >= r.nextBlock {
		r.nextBlock, r.laterGroups = firstBlock, nil
	}
	r.endBlock = int(partitions[(s.firstSlot+s.slotCount-1)/partitionSlots].endBlock)
}

// seekHash positions a new reader at the section's first entry at or after startHash.
func (r *runReader) seekHash(sectionIndex int, startHash Hash) (err error) {
	r.seekSection(sectionIndex)
	r.startHash = startHash
	r.nextBlock, err = r.searchBlock(sortKey{r.sectionIndex, startHash})
	return err
}

// sortKey orders the entries of a run.
type sortKey struct {
	sectionIndex uint32
	hash         Hash
}

func (k sortKey) isBelow(other sortKey) bool {
	return cmp.Or(cmp.Compare(k.sectionIndex, other.sectionIndex), compareHashes(k.hash, other.hash)) < 0
}

func (r *run) findSlot(key sortKey) int {
	s := &r.sections[key.sectionIndex]
	return int(getSpanSlot(r.spans[key.sectionIndex], s.firstSlot, s.slotCount, key.hash))
}

// searchBlock returns the first block of target's partition that has an entry at or after target, or else the
// partition's endBlock. It interpolates between slots, which saves the memory of an index of all blocks.
func (r *runReader) searchBlock(target sortKey) (int, error) {
	const maxInterpolationCount = 3 // Then it bisects.
	slot := r.run.findSlot(target)
	p, lowSlot := r.run.partitions[slot/partitionSlots], slot-slot%partitionSlots
	low, high, highSlot := int(p.firstBlock), int(p.endBlock), min(lowSlot+partitionSlots, int(r.run.slotCount))
	for readCount := 0; low < high; readCount++ {
		middle := (low + high) / 2
		if readCount < maxInterpolationCount {
			middle = low + (high-low)*(slot-lowSlot)/(highSlot-lowSlot+1)
		}
		start := max(low, min(middle-searchBlocks/2, high-searchBlocks))
		if err := r.fillBuffer(start, min(searchBlocks, high-start)); err != nil {
			return 0, err
		}
		for index := start; index < min(r.bufferEnd, high); index++ {
			first, last, err := r.findBlockLimits(index)
			switch {
			case err != nil:
				return 0, err
			case last.isBelow(target):
				low, lowSlot = index+1, r.run.findSlot(last)
			case target.isBelow(first):
				high, highSlot = index, r.run.findSlot(first)
			default:
				return index, nil
			}
		}
	}
	return low, nil
}

// findBlockLimits returns the first and the last entry of a buffered block of entries.
func (r *runReader) findBlockLimits(blockIndex int) (first, last sortKey, err error) {
	groups := r.getGroups(blockIndex)
	for isFirst := true; hasGroup(groups); isFirst = false {
		var entries []byte
		entryCount := int(groups[groupHeaderBytes-1])
		if last.sectionIndex, entries, groups, err = r.cutGroup(groups); err != nil {
			break
		}
		if last.hash = decodeHash(entries[len(entries)-len(entries)/entryCount:]); isFirst {
			first = sortKey{last.sectionIndex, decodeHash(entries)}
		}
	}
	return first, last, err
}

// readEntry decodes the next entry into destination. It returns false at the end.
func (r *runReader) readEntry(destination *entry) (bool, error) {
	for {
		if len(r.encodedEntries) == 0 {
			if found, err := r.readGroup(); !found {
				return false, err
			}
		}
		r.codec.decodeEntry(r.encodedEntries[:r.codec.entryBytes+entryPaddingBytes], destination)
		r.encodedEntries = r.encodedEntries[r.codec.entryBytes:]
		if destination.hash[0] > r.startHash[0] || compareHashes(destination.hash, r.startHash) >= 0 {
			return true, nil
		}
	}
}

// readGroup sets encodedEntries to the section's next group. It returns false at the section's end.
func (r *runReader) readGroup() (bool, error) {
	for {
		for hasGroup(r.laterGroups) {
			sectionIndex, entries, rest, err := r.cutGroup(r.laterGroups)
			if err != nil || sectionIndex > r.sectionIndex {
				return false, err
			}
			if r.laterGroups = rest; sectionIndex == r.sectionIndex {
				r.encodedEntries = entries
				return true, nil
			}
		}
		if r.nextBlock >= r.endBlock {
			return false, nil
		}
		if r.nextBlock < r.bufferFirst || r.nextBlock >= r.bufferEnd {
			blockCount := min(len(r.buffer)/blockBytes, max(r.endBlock, r.readAheadEnd)-r.nextBlock)
			if err := r.fillBuffer(r.nextBlock, blockCount); err != nil {
				return false, err
			}
		}
		r.laterGroups = r.getGroups(r.nextBlock)
		r.nextBlock++
	}
}

// fillBuffer reads and verifies blocks.
func (r *runReader) fillBuffer(firstBlock, blockCount int) error {
	r.bufferFirst, r.bufferEnd = firstBlock, firstBlock
	if err := r.run.readAligned(r.buffer[:blockCount*blockBytes], uint64(firstBlock)*blockBytes); err != nil {
		return err
	}
	for index := range blockCount {
		block := r.buffer[index*blockBytes:]
		if binary.LittleEndian.Uint32(block) != computeBlockChecksum(r.run.id, firstBlock+index, block) {
			return r.run.newCorruptionError("block %d fails its checksum", firstBlock+index)
		}
	}
	r.bufferEnd += blockCount
	return nil
}

// getGroups returns a buffered block without its checksum.
func (r *runReader) getGroups(blockIndex int) []byte {
	start := (blockIndex - r.bufferFirst) * blockBytes
	return r.buffer[start+checksumBytes : start+blockBytes]
}

func hasGroup(groups []byte) bool {
	return len(groups) >= groupHeaderBytes && groups[groupHeaderBytes-1] != 0
}

func (r *runReader) cutGroup(groups []byte) (sectionIndex uint32, entries, rest []byte, err error) {
	sectionIndex, entryCount := binary.LittleEndian.Uint32(groups), int(groups[groupHeaderBytes-1])
	if sectionIndex >= uint32(len(r.run.sections)) {
		return 0, nil, nil, r.run.newCorruptionError("a block names section %d of %d", sectionIndex, len(r.run.sections))
	}
	end := groupHeaderBytes + entryCount*newEntryCodec(&r.run.sections[sectionIndex].bounds).entryBytes
	if end > len(groups) {
		return 0, nil, nil, r.run.newCorruptionError("%d entries of section %d exceed their block", entryCount, sectionIndex)
	}
	return sectionIndex, groups[groupHeaderBytes:end], groups[end:], nil
}

// findValue returns the value of hash in a section of source, reusing the reader's buffer.
func (r *runReader) findValue(source *run, sectionIndex int, hash Hash) (Value, bool, error) {
	r.run = source
	defer func() { *r = runReader{buffer: r.buffer} }() // An idle reader must not keep the run in memory.
	if err := r.seekHash(sectionIndex, hash); err != nil {
		return Value{}, false, err
	}
	r.endBlock = min(r.endBlock, r.bufferEnd) // A search that finds the hash's block ends with it in the buffer.
	var first entry
	found, err := r.readEntry(&first)
	return first.value, found && first.hash == hash, err
}
