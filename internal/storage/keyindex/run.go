package keyindex

import (
	"cmp"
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

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	blockBytes    = vfs.BlockBytes
	checksumBytes = 4
	// groupHeaderBytes is the size of the section index and entry count before a block's entries of one log.
	groupHeaderBytes = 4 + 1
	// stepBytes is the size of one background write.
	stepBytes = 256 << 10
)

// errReadFailed marks an error of the filesystem, which may be temporary. Background work is repeated after it.
var errReadFailed = errors.New("read key index run")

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

// partition locates the blocks that have the entries of partitionSlots slots. Its filter starts at endBlock.
type partition struct{ firstBlock, endBlock uint32 }

// run is an immutable file of entries sorted by (log, hash).
type run struct {
	// These fields are constant once the run is written, so jobs may read them.
	runReference
	path        string
	file        vfs.File
	sections    []section             // Sorted by logID.
	spans       map[uint32][]hashSpan // By section index, of the sections whose hashes are not uniform. Usually nil.
	minEndTime  int64                 // The lowest maxTime of the sections.
	slotCount   uint32
	partitions  []partition
	blockCount  int
	columnCount int // Of the stored filters. 0 if they must be built from the entries.

	// These fields belong to the loop.
	filters     []filter // By partition. Nil if none is in memory.
	filterBytes int
	group       *runGroup // Or nil.
	// stableVersion is the Index.runsVersion since which the runs up to this one are unchanged.
	stableVersion  uint64
	deadSections   []bool               // Sections that are expired or whose log was dropped.
	deadIndexes    []uint64             // Of those sections, in no order.
	liveKeyCount   uint64               // Keys in the other sections.
	referenceCount int                  // Index.runs, manifests and readers. At 0 the file is deleted.
	lastPutCount   uint64               // No key of the run was put after this Index.putCount. 0 for the keys from before Open.
	streamSamples  map[int]streamSample // By section index. Usually nil.
	merging        bool
	isReplaced     bool // It has left Index.runs.
}

func getRunPath(directory string, id uint64) string {
	return filepath.Join(directory, fmt.Sprintf("%016x.run", id))
}

func computeBlockChecksum(runID uint64, blockIndex int, block []byte) uint32 {
	return crc32.Update(uint32(runID<<24)^uint32(runID>>8)^uint32(blockIndex), castagnoli, block[checksumBytes:blockBytes])
}

func (r *run) getFileBytes() uint64 { return vfs.AlignUp(r.metadataOffset + r.metadataBytes) }

// getMetadataMemoryBytes returns the run's memory without the content of its filters.
func (r *run) getMetadataMemoryBytes() int {
	spanCount := 0
	for _, spans := range r.spans {
		spanCount += len(spans)
	}
	return spanCount*int(unsafe.Sizeof(hashSpan{})) + len(r.sections)*int(unsafe.Sizeof(section{})+unsafe.Sizeof(probe{})+1) +
		len(r.partitions)*int(unsafe.Sizeof(partition{})) + len(r.filters)*int(unsafe.Sizeof(filter{}))
}

func (r *run) setSpans(sectionIndex int, spans []hashSpan) {
	if spans == nil {
		return
	}
	if r.spans == nil {
		r.spans = map[uint32][]hashSpan{}
	}
	r.spans[uint32(sectionIndex)] = spans
}

func (r *run) getPartitionCount() int { return int((r.slotCount-1)/partitionSlots) + 1 }

// getGroupCount returns the number of groups of rows in a partition's filter.
func (r *run) getGroupCount(partitionIndex int) int {
	slotCount := min(int(r.slotCount)-partitionIndex*partitionSlots, partitionSlots)
	return (slotCount - 1 + ribbonSlots) / 8
}

var absentFilter filter

// getFilter returns what is in memory of the filter that covers slot.
func (r *run) getFilter(slot uint32) *filter {
	if r.filters == nil {
		return &absentFilter
	}
	return &r.filters[slot/partitionSlots]
}

func (r *run) setFilter(partitionIndex int, f filter) {
	if r.filters == nil {
		if f.columnCount == 0 {
			return
		}
		r.filters = make([]filter, r.getPartitionCount())
	}
	r.filterBytes += len(f.data) - len(r.filters[partitionIndex].data)
	if r.filters[partitionIndex] = f; r.filterBytes == 0 {
		r.filters = nil
	}
}

// findLiveSection returns the index of the log's section, if there is one and it is not dead.
func (r *run) findLiveSection(logID uint64) (int, bool) {
	index, found := slices.BinarySearchFunc(r.sections, logID, func(s section, logID uint64) int { return cmp.Compare(s.logID, logID) })
	return index, found && !r.deadSections[index]
}

func (r *run) markSectionDead(index int) {
	if !r.deadSections[index] {
		r.deadSections[index], r.deadIndexes = true, append(r.deadIndexes, uint64(index))
		r.liveKeyCount -= uint64(r.sections[index].keyCount)
	}
}

// initializeLiveness sets the liveness fields from sections.
func (r *run) initializeLiveness() {
	r.deadSections, r.minEndTime = make([]bool, len(r.sections)), math.MaxInt64
	for index := range r.sections {
		s := &r.sections[index]
		if r.liveKeyCount, r.minEndTime = r.liveKeyCount+uint64(s.keyCount), min(r.minEndTime, s.maxTime); s.keyCount == 0 {
			r.markSectionDead(index)
		}
	}
}

func (r *run) newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("key index run %q: %s: %w", r.path, fmt.Sprintf(format, arguments...), vfs.ErrCorrupt)
}

// openFile opens the run and reads its metadata.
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
	skippedBytes := r.metadataOffset % blockBytes
	buffer := vfs.AllocateAligned(int(vfs.AlignUp(skippedBytes + r.metadataBytes)))
	if err := r.readAligned(buffer, r.metadataOffset-skippedBytes); err != nil {
		return err
	}
	metadata := buffer[skippedBytes:][:r.metadataBytes]
	if crc32.Checksum(metadata, castagnoli) != r.metadataChecksum {
		return r.newCorruptionError("metadata at offset %d fails its checksum", r.metadataOffset)
	}
	return r.decodeMetadata(metadata)
}

func (r *run) readAligned(buffer []byte, offset uint64) error {
	size, err := r.file.ReadAt(buffer, int64(offset))
	switch {
	case size == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return r.newCorruptionError("file ends before offset %d", offset+uint64(len(buffer)))
	default:
		return fmt.Errorf("%w %q at offset %d: %w", errReadFailed, r.path, offset, err)
	}
}
