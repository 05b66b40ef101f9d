package keyindex

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"path/filepath"
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// entrySource supplies the content of a new run. Its methods are called inside jobs.
type entrySource interface {
	// planSections returns the sections, sorted by logID, with their bounds and a positive upper
	// limit in keyCount.
	planSections() ([]section, error)
	// startSection is called for each section in order.
	startSection(index int) error
	// readEntry returns the section's entries in strictly ascending hash order, then false.
	readEntry(destination *entry) (bool, error)
}

// runWriter writes a run in steps, each of which runs in a job and writes about stepBytes.
type runWriter struct {
	filesystem    vfs.FS
	source        entrySource
	totalKeyCount uint64 // Keys in the whole index.
	run           *run

	filterBuilder *filterBuilder
	sectionIndex  int // The section being copied; len(run.sections) once all are.
	codec         entryCodec
	spans         []hashSpan // Of that section.
	// pending has been read and not added, if isPending.
	pending      entry
	isPending    bool
	readKeyCount uint64
	firstBlock   int      // Of the open partition.
	builtFilters []filter // Of the partitions that the last step finished.

	buffer       []byte
	fileOffset   uint64 // Offset of buffer in the file.
	blockStart   int    // Offset in buffer of the open block.
	position     int    // Offset in buffer of the next byte. Equal to blockStart if no block is open.
	countAddress *byte  // The entry count of the open group, or nil.
}

// writeStep does the next step, and returns true when the run is durable. A run with no sections has no file.
func (w *runWriter) writeStep() (finished bool, err error) {
	if w.buffer == nil {
		if err := w.createFile(); err != nil || len(w.run.sections) == 0 {
			return true, err
		}
	}
	if err := w.copyEntries(); err != nil || len(w.run.partitions) < w.run.getPartitionCount() {
		return false, err
	}
	return true, w.finishFile()
}

func (w *runWriter) createFile() (err error) {
	r := w.run
	if r.sections, err = w.source.planSections(); err != nil || len(r.sections) == 0 {
		return err
	}
	var keyCount, slotCount, dataBytes uint64
	for index := range r.sections {
		s := &r.sections[index]
		keyCount += uint64(s.keyCount)
		dataBytes += groupHeaderBytes + uint64(s.keyCount)*uint64(newEntryCodec(&s.bounds).entryBytes)
		var hashes distribution
		if source, isSkewed := w.source.(skewedSource); isSkewed {
			hashes = source.getDistribution(index)
		}
		spans, sectionSlotCount := hashes.planSpans(uint64(s.keyCount))
		r.setSpans(index, spans)
		s.firstSlot, s.slotCount, s.keyCount = uint32(slotCount), uint32(sectionSlotCount), 0
		slotCount += sectionSlotCount
	}
	if slotCount > math.MaxUint32 {
		panic(fmt.Sprintf("key index run %d: slotCount=%d exceeds 32 bits", r.id, slotCount))
	}
	r.slotCount = uint32(slotCount)
	maxBlockCount := dataBytes/(blockBytes-checksumBytes-2*groupHeaderBytes-maxEntryBytes) + 1
	r.partitions, r.columnCount = make([]partition, 0, r.getPartitionCount()), chooseColumnCount(keyCount, w.totalKeyCount)
	w.filterBuilder = newFilterBuilder(r.getGroupCount(0), r.id)
	bufferBytes := int(min(stepBytes, (2*maxBlockCount+2)*blockBytes))
	w.buffer = vfs.AllocateAligned(bufferBytes + entryPaddingBytes)[:bufferBytes]
	file, err := w.filesystem.Open(r.path, vfs.Create|vfs.Direct)
	if err != nil {
		return fmt.Errorf("create key index run: %w", err)
	}
	r.file = file
	return w.startSection()
}

func (w *runWriter) startSection() error {
	w.countAddress = nil
	if w.sectionIndex == len(w.run.sections) {
		return nil
	}
	w.codec, w.spans = newEntryCodec(&w.run.sections[w.sectionIndex].bounds), w.run.spans[uint32(w.sectionIndex)]
	return w.source.startSection(w.sectionIndex)
}

// copyEntries copies entries and finishes partitions until it has written the buffer once or has read a step's worth.
// Any number of partitions can lie between two entries.
func (w *runWriter) copyEntries() (err error) {
	r, startOffset, endKeyCount := w.run, w.fileOffset, w.readKeyCount+stepBytes/minEntryBytes
	for err == nil && len(r.partitions) < r.getPartitionCount() && w.fileOffset == startOffset && w.readKeyCount < endKeyCount {
		switch {
		case w.sectionIndex == len(r.sections):
			err = w.finishPartition()
		case w.isPending:
			err = w.addPendingEntry()
		default:
			if w.isPending, err = w.source.readEntry(&w.pending); w.isPending {
				w.readKeyCount++
			} else if err == nil {
				w.sectionIndex++
				err = w.startSection()
			}
		}
	}
	return err
}

// openBlock closes the open block, if there is one, and starts the next.
func (w *runWriter) openBlock() error {
	w.closeBlock()
	if w.position == len(w.buffer) {
		if err := w.writeBuffer(); err != nil {
			return err
		}
	}
	w.position += checksumBytes
	return nil
}

// finishPartition ends the open partition with its filter.
func (w *runWriter) finishPartition() error {
	r := w.run
	w.closeBlock()
	built := w.filterBuilder.solveFilter(r.getGroupCount(len(r.partitions)), r.columnCount)
	r.partitions = append(r.partitions, partition{uint32(w.firstBlock), uint32(r.blockCount)})
	w.builtFilters = append(w.builtFilters, built)
	for payload := range slices.Chunk(built.data, filterBlockPayloadBytes) {
		if err := w.openBlock(); err != nil {
			return err
		}
		clear(w.buffer[w.position:][:groupHeaderBytes])
		w.position += groupHeaderBytes + copy(w.buffer[w.position+groupHeaderBytes:], payload)
	}
	w.closeBlock()
	w.firstBlock = r.blockCount
	return nil
}

// addPendingEntry finishes a partition instead if the entry belongs to a later one. It discards an entry below
// the section's minTime.
func (w *runWriter) addPendingEntry() error {
	s, added := &w.run.sections[w.sectionIndex], &w.pending
	slot := getSpanSlot(w.spans, s.firstSlot, s.slotCount, added.hash)
	if int(slot/partitionSlots) > len(w.run.partitions) {
		return w.finishPartition()
	}
	if w.isPending = false; added.value.CommitTime < s.minTime {
		return nil
	}
	if w.position == w.blockStart || w.position+groupHeaderBytes+w.codec.entryBytes > w.blockStart+blockBytes {
		if err := w.openBlock(); err != nil {
			return err
		}
	}
	if w.countAddress == nil {
		binary.LittleEndian.PutUint32(w.buffer[w.position:], uint32(w.sectionIndex))
		w.countAddress = &w.buffer[w.position+4]
		*w.countAddress = 0
		w.position += groupHeaderBytes
	}
	w.codec.encodeEntry(w.buffer[w.position:w.position+w.codec.entryBytes+entryPaddingBytes], added)
	w.position += w.codec.entryBytes
	*w.countAddress++
	s.keyCount++
	w.filterBuilder.addKey(slot, added.hash)
	return nil
}

func (w *runWriter) closeBlock() {
	if w.position == w.blockStart {
		return
	}
	block := w.buffer[w.blockStart : w.blockStart+blockBytes]
	clear(block[w.position-w.blockStart:])
	binary.LittleEndian.PutUint32(block, computeBlockChecksum(w.run.id, w.run.blockCount, block))
	w.run.blockCount++
	w.blockStart += blockBytes
	w.position, w.countAddress = w.blockStart, nil
}

func (w *runWriter) writeBuffer() error {
	data := w.buffer[:vfs.AlignUp(uint64(w.position))]
	clear(data[w.position:])
	if _, err := w.run.file.WriteAt(data, int64(w.fileOffset)); err != nil {
		return fmt.Errorf("write key index run %q at offset %d: %w", w.run.path, w.fileOffset, err)
	}
	w.fileOffset += uint64(len(data))
	w.blockStart, w.position = 0, 0
	return nil
}

// finishFile writes the metadata, and makes the run durable.
func (w *runWriter) finishFile() error {
	r := w.run
	metadata := r.encodeMetadata()
	r.metadataOffset, r.metadataBytes = uint64(r.blockCount)*blockBytes, uint64(len(metadata))
	r.metadataChecksum = crc32.Checksum(metadata, castagnoli)
	r.initializeLiveness()
	for len(metadata) > 0 {
		copiedBytes := copy(w.buffer[w.position:], metadata)
		w.position, metadata = w.position+copiedBytes, metadata[copiedBytes:]
		if err := w.writeBuffer(); err != nil {
			return err
		}
	}
	if err := r.file.Sync(); err != nil {
		return fmt.Errorf("fsync key index run %q: %w", r.path, err)
	}
	if err := w.filesystem.SyncDirectory(filepath.Dir(r.path)); err != nil {
		return fmt.Errorf("fsync directory of key index run %q: %w", r.path, err)
	}
	return nil
}
