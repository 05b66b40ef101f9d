package keyindex

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// runReader reads a run's sections in hash order. It is used inside jobs.
type runReader struct {
	run *run
	// readAheadEnd, if above endBlock, lets reads continue into later sections.
	readAheadEnd int

	buffer                 []byte // Whole blocks, and entryPaddingBytes of capacity after them.
	bufferFirst, bufferEnd int    // The range of verified blocks in buffer.

	sectionIndex        uint32
	codec               entryCodec
	startHash           Hash
	nextBlock, endBlock int
	encodedEntries      []byte // The section's unread entries in the current block.
}

func newRunReader(r *run, bufferBlockCount int) *runReader {
	sizeBytes := max(1, bufferBlockCount) * blockBytes
	return &runReader{run: r, buffer: vfs.AllocateAligned(sizeBytes + entryPaddingBytes)[:sizeBytes]}
}

// maxHash is the greatest Hash.
var maxHash = Hash{math.MaxUint64, math.MaxUint64}

// seekSection positions the reader at the section's first entry at or after startHash. It reads no
// blocks that hold only entries after endHash.
func (r *runReader) seekSection(sectionIndex int, startHash, endHash Hash) {
	s := &r.run.sections[sectionIndex]
	r.sectionIndex, r.codec, r.startHash, r.encodedEntries = uint32(sectionIndex), newEntryCodec(&s.bounds), startHash, nil
	firstInSlot, _ := slices.BinarySearch(r.run.blockSlots, getSlot(s.firstSlot, s.slotCount, startHash))
	r.nextBlock = max(0, firstInSlot-1)
	r.endBlock, _ = slices.BinarySearch(r.run.blockSlots, getSlot(s.firstSlot, s.slotCount, endHash)+1)
}

// readEntry decodes the next entry into destination. It returns false at the end.
func (r *runReader) readEntry(destination *entry) (bool, error) {
	for {
		for len(r.encodedEntries) == 0 {
			if r.nextBlock >= r.endBlock {
				return false, nil
			}
			if err := r.readNextBlock(); err != nil {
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

func (r *runReader) readNextBlock() error {
	if r.nextBlock < r.bufferFirst || r.nextBlock >= r.bufferEnd {
		if err := r.fillBuffer(); err != nil {
			return err
		}
	}
	start := (r.nextBlock - r.bufferFirst) * blockBytes
	r.nextBlock++
	return r.findGroup(r.buffer[start+checksumBytes : start+blockBytes])
}

func (r *runReader) fillBuffer() error {
	blockCount := min(len(r.buffer)/blockBytes, max(r.endBlock, r.readAheadEnd)-r.nextBlock)
	r.bufferFirst, r.bufferEnd = r.nextBlock, r.nextBlock
	if err := r.run.readAligned(r.buffer[:blockCount*blockBytes], uint64(r.nextBlock)*blockBytes); err != nil {
		return err
	}
	for index := range blockCount {
		block := r.buffer[index*blockBytes:]
		if binary.LittleEndian.Uint32(block) != computeBlockChecksum(r.run.id, r.nextBlock+index, block) {
			return r.run.newCorruptionError("block %d fails its checksum", r.nextBlock+index)
		}
	}
	r.bufferEnd += blockCount
	return nil
}

// findGroup sets encodedEntries to the current section's entries in groups, if it has any.
func (r *runReader) findGroup(groups []byte) error {
	for len(groups) >= groupHeaderBytes && groups[4] != 0 {
		sectionIndex, entryCount := binary.LittleEndian.Uint32(groups), int(groups[4])
		if sectionIndex >= uint32(len(r.run.sections)) {
			return r.run.newCorruptionError("block %d names section %d of %d", r.nextBlock-1, sectionIndex, len(r.run.sections))
		}
		end := groupHeaderBytes + entryCount*newEntryCodec(&r.run.sections[sectionIndex].bounds).entryBytes
		if end > len(groups) {
			return r.run.newCorruptionError("%d entries exceed block %d", entryCount, r.nextBlock-1)
		}
		if sectionIndex == r.sectionIndex {
			r.encodedEntries = groups[groupHeaderBytes:end]
			break
		}
		groups = groups[end:]
	}
	return nil
}

// findValue returns the value of hash in a section of source, reusing the reader's buffer.
func (r *runReader) findValue(source *run, sectionIndex int, hash Hash) (Value, bool, error) {
	*r = runReader{run: source, buffer: r.buffer}
	r.seekSection(sectionIndex, hash, hash)
	var first entry
	found, err := r.readEntry(&first)
	r.run = nil // An idle reader must not keep the run's filter in memory.
	return first.value, found && first.hash == hash, err
}

// mergingReader merges the current sections of several runReaders.
type mergingReader struct {
	readers []*runReader // Oldest run first. Exhausted readers are removed.
	heads   []entry      // The next entry of each reader.
}

// addReader adds a positioned reader, whose run must be newer than those of the earlier ones.
func (m *mergingReader) addReader(reader *runReader) error {
	m.readers, m.heads = append(m.readers, reader), append(m.heads, entry{})
	return m.advanceReader(len(m.readers) - 1)
}

func (m *mergingReader) advanceReader(index int) error {
	found, err := m.readers[index].readEntry(&m.heads[index])
	if !found {
		m.readers, m.heads = slices.Delete(m.readers, index, index+1), slices.Delete(m.heads, index, index+1)
	}
	return err
}

// readEntry stores the next hash and its winning value in destination. It returns false at the end.
func (m *mergingReader) readEntry(destination *entry) (bool, error) {
	if len(m.heads) == 0 {
		return false, nil
	}
	lowest := uint64(math.MaxUint64)
	for index := range m.heads {
		lowest = min(lowest, m.heads[index].hash[0])
	}
	selected, matchCount := 0, 0
	for index := range m.heads {
		if m.heads[index].hash[0] == lowest {
			selected, matchCount = index, matchCount+1
		}
	}
	if matchCount > 1 {
		return true, m.resolveTie(destination)
	}
	*destination = m.heads[selected]
	return true, m.advanceReader(selected)
}

// resolveTie is the general case of readEntry, for heads that agree in the first half of the hash.
func (m *mergingReader) resolveTie(destination *entry) error {
	*destination = m.heads[0]
	for _, head := range m.heads[1:] {
		order := compareHashes(head.hash, destination.hash)
		if order < 0 || order == 0 && head.value.CommitTime > destination.value.CommitTime {
			*destination = head
		}
	}
	for index := len(m.heads) - 1; index >= 0; index-- {
		if m.heads[index].hash == destination.hash {
			if err := m.advanceReader(index); err != nil {
				return err
			}
		}
	}
	return nil
}
