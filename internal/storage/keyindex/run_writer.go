package keyindex

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"path/filepath"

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

// runWriter writes a run in steps, each of which runs in a job and writes at most stepBytes.
type runWriter struct {
	filesystem    vfs.FS
	source        entrySource
	totalKeyCount uint64 // Keys in the whole index.
	run           *run

	filterBuilder *filterBuilder
	sectionIndex  int // The section being copied; len(run.sections) once all are.
	codec         entryCodec
	readKeyCount  uint64
	trailer       [][]byte // The unwritten parts of the filter and the metadata.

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
	if w.sectionIndex < len(w.run.sections) {
		if err := w.copyEntries(); err != nil || w.sectionIndex < len(w.run.sections) {
			return false, err
		}
		w.prepareTrailer()
		if w.fileOffset > 0 {
			return false, nil
		}
	}
	return w.writeTrailer()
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
		s.firstSlot, s.slotCount, s.keyCount = uint32(slotCount), uint32(getSlotCount(uint64(s.keyCount))), 0
		slotCount += uint64(s.slotCount)
	}
	if slotCount > math.MaxUint32 {
		panic(fmt.Sprintf("key index run %d: slotCount=%d exceeds 32 bits", r.id, slotCount))
	}
	r.slotCount = uint32(slotCount)
	maxBlockCount := dataBytes/(blockBytes-checksumBytes-2*groupHeaderBytes-maxEntryBytes) + 1
	r.blockSlots = make([]uint32, 0, maxBlockCount)
	w.filterBuilder = newFilterBuilder(r.slotCount, chooseColumnCount(keyCount, w.totalKeyCount), r.id)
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
	w.codec = newEntryCodec(&w.run.sections[w.sectionIndex].bounds)
	return w.source.startSection(w.sectionIndex)
}

// copyEntries copies entries until it has written the buffer once or has read a step's worth.
// It discards entries below their section's minTime.
func (w *runWriter) copyEntries() error {
	var current entry
	startOffset, endKeyCount := w.fileOffset, w.readKeyCount+stepBytes/minEntryBytes
	for w.sectionIndex < len(w.run.sections) && w.fileOffset == startOffset && w.readKeyCount < endKeyCount {
		found, err := w.source.readEntry(&current)
		switch {
		case err != nil:
		case !found:
			w.sectionIndex++
			err = w.startSection()
		default:
			w.readKeyCount++
			if s := &w.run.sections[w.sectionIndex]; current.value.CommitTime >= s.minTime {
				err = w.addEntry(s, &current)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *runWriter) addEntry(s *section, added *entry) error {
	slot := getSlot(s.firstSlot, s.slotCount, added.hash)
	if w.position+groupHeaderBytes+w.codec.entryBytes > w.blockStart+blockBytes {
		w.closeBlock()
		if w.position == len(w.buffer) {
			if err := w.writeBuffer(); err != nil {
				return err
			}
		}
	}
	if w.position == w.blockStart {
		w.run.blockSlots = append(w.run.blockSlots, slot)
		w.position += checksumBytes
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
	binary.LittleEndian.PutUint32(block, computeBlockChecksum(w.run.id, len(w.run.blockSlots)-1, block))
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

func (w *runWriter) prepareTrailer() {
	w.closeBlock()
	r := w.run
	r.filter = w.filterBuilder.finishFilter()
	r.metadataOffset = uint64(len(r.blockSlots)) * blockBytes
	for _, plane := range r.filter {
		r.planeChecksums = append(r.planeChecksums, crc32.Checksum(plane, castagnoli))
		r.metadataOffset += uint64(len(plane))
	}
	metadata := r.encodeMetadata()
	r.metadataBytes, r.metadataChecksum = uint64(len(metadata)), crc32.Checksum(metadata, castagnoli)
	w.trailer = append(append(w.trailer, r.filter...), metadata)
	r.initializeLiveness()
}

func (w *runWriter) writeTrailer() (finished bool, err error) {
	for len(w.trailer) > 0 && w.position < len(w.buffer) {
		copiedBytes := copy(w.buffer[w.position:], w.trailer[0])
		w.position += copiedBytes
		if w.trailer[0] = w.trailer[0][copiedBytes:]; len(w.trailer[0]) == 0 {
			w.trailer = w.trailer[1:]
		}
	}
	if err := w.writeBuffer(); err != nil || len(w.trailer) > 0 {
		return false, err
	}
	if err := w.run.file.Sync(); err != nil {
		return false, fmt.Errorf("fsync key index run %q: %w", w.run.path, err)
	}
	if err := w.filesystem.SyncDirectory(filepath.Dir(w.run.path)); err != nil {
		return false, fmt.Errorf("fsync directory of key index run %q: %w", w.run.path, err)
	}
	return true, nil
}
