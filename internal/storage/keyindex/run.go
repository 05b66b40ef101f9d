package keyindex

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"math/bits"
	"path/filepath"
	"slices"
	"unsafe"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	formatVersion = 1
	blockBytes    = vfs.BlockBytes
	checksumBytes = 4
	// groupHeaderBytes is the size of the section index and entry count before a block's entries of one log.
	groupHeaderBytes = 4 + 1
	// stepBytes is the size of one background write.
	stepBytes = 256 << 10
	// openReadBytes is the size of one read in Open.
	openReadBytes = 8 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// section describes the entries of one log in a run.
type section struct {
	bounds
	logID                uint64
	keyCount             uint32
	firstSlot, slotCount uint32
}

// getSlot maps hashes, in order, to the slotCount slots that start at firstSlot.
func getSlot(firstSlot, slotCount uint32, hash Hash) uint32 {
	offset, _ := bits.Mul64(hash[0], uint64(slotCount))
	return firstSlot + uint32(offset)
}

// runReference is what a manifest needs to open and verify a run.
type runReference struct {
	id               uint64
	metadataOffset   uint64
	metadataBytes    uint64
	metadataChecksum uint32
}

// run is an immutable file of entries sorted by (log, hash).
type run struct {
	// These fields are constant once the run is written, so jobs may read them.
	runReference
	path           string
	file           vfs.File
	sections       []section // Sorted by logID.
	slotCount      uint32
	blockSlots     []uint32 // The slot of each block's first entry.
	planeChecksums []uint32

	// These fields belong to the loop.
	filter         filter
	deadSections   []bool // Sections that are expired or whose log was dropped.
	liveKeyCount   uint64 // Keys in the other sections.
	referenceCount int    // Index.runs, manifests and readers. At 0 the file is deleted.
	merging        bool
}

func getRunPath(directory string, id uint64) string {
	return filepath.Join(directory, fmt.Sprintf("%016x.run", id))
}

func computeBlockChecksum(runID uint64, blockIndex int, block []byte) uint32 {
	return crc32.Update(uint32(runID<<24)^uint32(runID>>8)^uint32(blockIndex), castagnoli, block[checksumBytes:blockBytes])
}

func (r *run) getFileBytes() uint64 { return vfs.AlignUp(r.metadataOffset + r.metadataBytes) }

// getMetadataMemoryBytes returns the run's memory without its filter.
func (r *run) getMetadataMemoryBytes() uint64 {
	return uint64(4*cap(r.blockSlots) + len(r.sections)*int(unsafe.Sizeof(section{})+1))
}

// findLiveSection returns the index of the log's section, if there is one and it is not dead.
func (r *run) findLiveSection(logID uint64) (int, bool) {
	index, found := slices.BinarySearchFunc(r.sections, logID, func(s section, logID uint64) int { return cmp.Compare(s.logID, logID) })
	return index, found && !r.deadSections[index]
}

func (r *run) markSectionDead(index int) {
	if !r.deadSections[index] {
		r.deadSections[index] = true
		r.liveKeyCount -= uint64(r.sections[index].keyCount)
	}
}

// initializeLiveness sets the liveness fields from sections.
func (r *run) initializeLiveness() {
	r.deadSections = make([]bool, len(r.sections))
	for index := range r.sections {
		r.liveKeyCount += uint64(r.sections[index].keyCount)
		r.deadSections[index] = r.sections[index].keyCount == 0
	}
}

func (r *run) newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("key index run %q: %s: %w", r.path, fmt.Sprintf(format, arguments...), vfs.ErrCorrupt)
}

func (r *run) encodeMetadata() []byte {
	buffer := make([]byte, 0, 128+64*len(r.sections)+4*len(r.blockSlots))
	buffer = codec.AppendUvarints(buffer, formatVersion, r.id,
		uint64(len(r.sections)), uint64(len(r.blockSlots)), uint64(len(r.planeChecksums)))
	for index := range r.sections {
		s := &r.sections[index]
		buffer = s.appendEncoded(codec.AppendUvarints(buffer, s.logID, uint64(s.keyCount), uint64(s.slotCount)))
	}
	for _, values := range [][]uint32{r.blockSlots, r.planeChecksums} {
		for _, value := range values {
			buffer = binary.LittleEndian.AppendUint32(buffer, value)
		}
	}
	return buffer
}

func (r *run) decodeMetadata(data []byte) error {
	reader := codec.NewReader(data)
	if version, id := reader.ReadUvarint(), reader.ReadUvarint(); version != formatVersion || id != r.id {
		return r.newCorruptionError("metadata has version %d and ID %d, expected %d and %d", version, id, formatVersion, r.id)
	}
	sectionCount, blockCount, planeCount := reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
	if sectionCount == 0 || sectionCount > uint64(len(data)/8) || blockCount > uint64(len(data)/4) || planeCount > maxColumns {
		return r.newCorruptionError("%d sections, %d blocks and %d planes are out of range", sectionCount, blockCount, planeCount)
	}
	r.sections = make([]section, sectionCount)
	for index := range r.sections {
		logID, keyCount, slotCount := reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
		if keyCount >= slotCount || slotCount > uint64(math.MaxUint32-r.slotCount) || index > 0 && logID <= r.sections[index-1].logID {
			return r.newCorruptionError("section %d (log %d, %d keys, %d slots) is invalid", index, logID, keyCount, slotCount)
		}
		r.sections[index] = section{readBounds(&reader), logID, uint32(keyCount), r.slotCount, uint32(slotCount)}
		r.slotCount += uint32(slotCount)
	}
	r.blockSlots, r.planeChecksums = make([]uint32, blockCount), make([]uint32, planeCount)
	for index := range r.blockSlots {
		r.blockSlots[index] = reader.ReadUint32()
	}
	expectedOffset := blockCount * blockBytes
	for index := range r.planeChecksums {
		r.planeChecksums[index] = reader.ReadUint32()
		expectedOffset += uint64(getPlaneBytes(r.slotCount, index))
	}
	if reader.Err() != nil || reader.Len() != 0 || expectedOffset != r.metadataOffset || !slices.IsSorted(r.blockSlots) {
		return r.newCorruptionError("metadata at offset %d is malformed", r.metadataOffset)
	}
	r.filter = make(filter, planeCount)
	r.initializeLiveness()
	return nil
}

// openFile opens the run and reads its metadata. The planes of its filter are nil until readFilter.
func (r *run) openFile(filesystem vfs.FS) (err error) {
	file, err := filesystem.Open(r.path, vfs.Direct)
	if errors.Is(err, fs.ErrNotExist) {
		return r.newCorruptionError("file is missing")
	} else if err != nil {
		return fmt.Errorf("open key index run: %w", err)
	}
	r.file = file
	size, err := file.GetSize()
	if err != nil {
		return fmt.Errorf("get size of key index run %q: %w", r.path, err)
	}
	if max(r.metadataOffset, r.metadataBytes) > uint64(size) || r.getFileBytes() != uint64(size) {
		return r.newCorruptionError("file has %d bytes, expected %d", size, r.getFileBytes())
	}
	metadata := make([]byte, r.metadataBytes)
	if err := r.readVerified(metadata, r.metadataOffset, r.metadataChecksum, r.allocateOpenBuffer(r.metadataBytes)); err != nil {
		return err
	}
	return r.decodeMetadata(metadata)
}

func (r *run) allocateOpenBuffer(dataBytes uint64) []byte {
	return vfs.AllocateAligned(int(min(openReadBytes, vfs.AlignUp(dataBytes)+blockBytes)))
}

// readFilter reads the first len(r.filter) planes.
func (r *run) readFilter() error {
	buffer := r.allocateOpenBuffer(uint64(getPlaneBytes(r.slotCount, 0)))
	offset := uint64(len(r.blockSlots)) * blockBytes
	for index := range r.filter {
		r.filter[index] = make([]byte, getPlaneBytes(r.slotCount, index))
		if err := r.readVerified(r.filter[index], offset, r.planeChecksums[index], buffer); err != nil {
			return err
		}
		offset += uint64(len(r.filter[index]))
	}
	return nil
}

// readVerified fills destination from an unaligned offset, through the aligned buffer.
func (r *run) readVerified(destination []byte, offset uint64, expectedChecksum uint32, buffer []byte) error {
	var checksum uint32
	for position, rest := offset, destination; len(rest) > 0; {
		skippedBytes := position % blockBytes
		window := buffer[:min(uint64(len(buffer)), vfs.AlignUp(skippedBytes+uint64(len(rest))))]
		if err := r.readAligned(window, position-skippedBytes); err != nil {
			return err
		}
		copiedBytes := copy(rest, window[skippedBytes:])
		checksum = crc32.Update(checksum, castagnoli, rest[:copiedBytes])
		position, rest = position+uint64(copiedBytes), rest[copiedBytes:]
	}
	if checksum != expectedChecksum {
		return r.newCorruptionError("%d bytes at offset %d fail their checksum", len(destination), offset)
	}
	return nil
}

func (r *run) readAligned(buffer []byte, offset uint64) error {
	size, err := r.file.ReadAt(buffer, int64(offset))
	switch {
	case size == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return r.newCorruptionError("file ends before offset %d", offset+uint64(len(buffer)))
	default:
		return fmt.Errorf("read key index run %q at offset %d: %w", r.path, offset, err)
	}
}
