package logstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	blockHandleBytes = 44
	// typicalSectionBytes is the encoded size of a section, and typicalBoundsBytes that of a logBounds. They size buffers.
	typicalSectionBytes, typicalBoundsBytes = 40, 28
)

// blockHandle locates one block of a section. Block handles have a fixed size, so that they can be searched on disk.
type blockHandle struct {
	start         Boundary
	blockPosition uint64
	blockBytes    uint32
	blockChecksum uint32
}

func (f blockHandle) encode(buffer []byte) []byte {
	start := len(buffer)
	for _, field := range [...]uint64{f.start.Offset, f.start.Byte, uint64(f.start.PreviousCommitTime), f.blockPosition} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	buffer = binary.LittleEndian.AppendUint32(buffer, f.blockBytes)
	buffer = binary.LittleEndian.AppendUint32(buffer, f.blockChecksum)
	return binary.LittleEndian.AppendUint32(buffer, computeChecksum(buffer[start:]))
}

// decodeBlockHandle decodes the first blockHandleBytes of data, and reports whether their checksum matches.
func decodeBlockHandle(data []byte) (blockHandle, bool) {
	reader := codec.NewReader(data)
	decoded := blockHandle{
		start:         Boundary{Offset: reader.ReadUint64(), Byte: reader.ReadUint64(), PreviousCommitTime: int64(reader.ReadUint64())},
		blockPosition: reader.ReadUint64(),
		blockBytes:    reader.ReadUint32(),
		blockChecksum: reader.ReadUint32(),
	}
	checksum := reader.ReadUint32()
	return decoded, reader.Err() == nil && checksum == computeChecksum(data[:blockHandleBytes-4])
}

// section is the directory entry for the consecutive appends of one log in a table.
type section struct {
	incarnation         uint64
	start, end          Boundary
	blockHandlePosition uint64
	blockHandleCount    uint32
	lastSlot            uint32 // In a memtable, the first slot of the last append. The block handle fields are then unused.
}

// estimateBytesFrom returns the stored size of the appends from offset on. It interpolates if
// offset is inside the section, unless known is the boundary at offset.
func (s *section) estimateBytesFrom(offset uint64, known Boundary) uint64 {
	switch sizeBytes := s.end.Byte - s.start.Byte; {
	case offset >= s.end.Offset:
		return 0
	case offset <= s.start.Offset:
		return sizeBytes
	case offset == known.Offset && s.start.Byte < known.Byte && known.Byte < s.end.Byte:
		return s.end.Byte - known.Byte
	default:
		return max(1, uint64(float64(sizeBytes)*float64(s.end.Offset-offset)/float64(s.end.Offset-s.start.Offset)))
	}
}

// positionRange is the WAL positions [start, end).
type positionRange struct{ start, end uint64 }

// mergeRanges sorts ranges and joins those that touch, in place.
func mergeRanges(ranges []positionRange) []positionRange {
	slices.SortFunc(ranges, func(a, b positionRange) int { return cmp.Compare(a.start, b.start) })
	merged := ranges[:0]
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next.start <= merged[last].end {
			merged[last].end = max(merged[last].end, next.end)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

type dataFile struct{ number, sizeBytes uint64 }

// tableHandle is what the manifest holds about a table.
type tableHandle struct {
	number            uint64
	directoryPosition uint64
	directoryBytes    uint64
	directoryChecksum uint32
}

func (h tableHandle) getFileBytes() uint64 {
	return vfs.AlignUp(h.directoryPosition + h.directoryBytes)
}

// table is an index file and its decoded directory, or a sealed memtable. Only the loop may use
// referenceCount and isInRun. The fields before them are immutable.
type table struct {
	tableHandle
	memtable  *memtable       // If it is not nil, the table has no file, and no manifest lists it.
	flushTime int64           // Wall clock of the newest Flush whose entries the table holds.
	walRanges []positionRange // The WAL segments that the entries point into.
	dataFiles []dataFile      // The data files that the entries point into.
	sections  []section       // Sorted by incarnation. For a memtable, use getSections.

	// sealedLogs has the logs at the sealing of memtable, until a job has listed sections from it.
	sealedLogs   atomic.Pointer[logSnapshot]
	sectionsOnce sync.Once

	referenceCount int
	isInRun        bool // The memtable waits for its sort, or is being sorted.
	taskHistory
}

// taskHistory is what earlier maintenance tasks have learned about a table. It changes only at the end of such a
// task, so the job that plans the next one may read it.
type taskHistory struct {
	retryTime time.Duration // If it is not 0, a task has failed on the table, and none may start earlier.
	// hasUnreadableGap says that an erasure cannot overwrite the dead appends, so that only a compaction removes them.
	hasUnreadableGap bool
	// The last hole punching began with examinedDeadBytes, and left holeBytes of the data files unallocated.
	examinedDeadBytes, holeBytes uint64
}

func getNewestFlushTime(tables []*table) int64 {
	newest := int64(0)
	for _, t := range tables {
		newest = max(newest, t.flushTime)
	}
	return newest
}

func (t *table) getWALBytes() uint64 {
	sum := uint64(0)
	for _, walRange := range t.walRanges {
		sum += walRange.end - walRange.start
	}
	return sum
}

func (t *table) isInWAL() bool { return len(t.walRanges) > 0 }

// getSections can take time in proportion to the logs, so only jobs may call it.
func (t *table) getSections() []section {
	if logs := t.sealedLogs.Load(); logs != nil {
		t.sectionsOnce.Do(func() {
			t.sections = make([]section, 0, min(logs.GetCount(), int(t.memtable.slotCount)))
			for _, log := range logs.IterateValues {
				if found, exists := log.findSection(t.memtable); exists {
					t.sections = append(t.sections, found)
				}
			}
			t.sealedLogs.Store(nil)
		})
	}
	return t.sections
}

// findSection returns a log's section and its index in getSections, which is -1 before a job has called that.
func (t *table) findSection(incarnation uint64) (found section, index int, exists bool) {
	if logs := t.sealedLogs.Load(); logs != nil {
		if log := logs.Find(incarnation); log != nil {
			found, exists = log.findSection(t.memtable)
		}
		return found, -1, exists
	}
	if index, exists = sort.Find(len(t.sections), func(index int) int { return cmp.Compare(incarnation, t.sections[index].incarnation) }); exists {
		found = t.sections[index]
	}
	return found, index, exists
}

func (t *table) encodeDirectory() []byte {
	buffer := codec.AppendUvarints(make([]byte, 0, len(t.sections)*typicalSectionBytes), uint64(t.flushTime), uint64(len(t.walRanges)))
	for _, walRange := range t.walRanges {
		buffer = codec.AppendUvarints(buffer, walRange.start, walRange.end-walRange.start)
	}
	buffer = codec.AppendUvarints(buffer, uint64(len(t.dataFiles)))
	for _, file := range t.dataFiles {
		buffer = codec.AppendUvarints(buffer, file.number, file.sizeBytes)
	}
	buffer = codec.AppendUvarints(buffer, uint64(len(t.sections)))
	for _, s := range t.sections {
		buffer = codec.AppendUvarints(buffer, s.incarnation, s.blockHandlePosition, uint64(s.blockHandleCount))
		buffer = s.end.encode(s.start.encode(buffer))
	}
	return buffer
}

// decodeList reads a count and that many items, each of at least one byte.
func decodeList[Item any](reader *codec.Reader, decodeItem func() Item) []Item {
	count := reader.ReadUvarint()
	items := make([]Item, 0, min(count, uint64(reader.Len())))
	for ; count > 0 && reader.Err() == nil; count-- {
		items = append(items, decodeItem())
	}
	return items
}

func decodeDirectory(handle tableHandle, data []byte) (*table, error) {
	reader := codec.NewReader(data)
	decoded := &table{tableHandle: handle, flushTime: int64(reader.ReadUvarint())}
	decoded.walRanges = decodeList(&reader, func() positionRange {
		start := reader.ReadUvarint()
		return positionRange{start, start + reader.ReadUvarint()}
	})
	decoded.dataFiles = decodeList(&reader, func() dataFile { return dataFile{reader.ReadUvarint(), reader.ReadUvarint()} })
	decoded.sections = decodeList(&reader, func() section {
		return section{
			incarnation: reader.ReadUvarint(), blockHandlePosition: reader.ReadUvarint(), blockHandleCount: uint32(reader.ReadUvarint()),
			start: decodeBoundary(&reader), end: decodeBoundary(&reader),
		}
	})
	if reader.Err() != nil || reader.Len() > 0 {
		return nil, fmt.Errorf("%w: directory of index file %d is malformed", vfs.ErrCorrupt, handle.number)
	}
	return decoded, nil
}

// loadTable reads and verifies a table's directory, and the size and header of its index file.
func loadTable(directory storeDirectory, handle tableHandle) (*table, error) {
	name := getIndexFileName(handle.number)
	if err := verifyFile(directory, name, indexFileHeader, handle.getFileBytes()); err != nil {
		return nil, err
	}
	files := fileCache{directory: directory}
	defer files.closeFiles()
	data := make([]byte, handle.directoryBytes)
	if err := files.readFile(cachedFile{number: handle.number}, handle.directoryPosition, data); err != nil {
		return nil, err
	}
	if computeChecksum(data) != handle.directoryChecksum {
		return nil, fmt.Errorf("%w: directory of %q fails its checksum", vfs.ErrCorrupt, directory.getPath(name))
	}
	return decodeDirectory(handle, data)
}

// verifyDataFiles checks that the data files of tables exist, and the size and header of the newest
// verifiedFileCount. Reads and the scrub find the truncation of an older one, and repair an unreadable block.
func (d storeDirectory) verifyDataFiles(tables []*table) error {
	const verifiedFileCount = 256
	names, err := d.fs.List(d.path)
	if err != nil {
		return err
	}
	var files []dataFile
	for _, listed := range tables {
		files = append(files, listed.dataFiles...)
	}
	for index, file := range files {
		name := getDataFileName(file.number)
		if _, exists := slices.BinarySearch(names, name); !exists || index >= len(files)-verifiedFileCount {
			if err := verifyFile(d, name, dataFileHeader, file.sizeBytes); err != nil && !errors.Is(err, syscall.EIO) {
				return err
			}
		}
	}
	return nil
}

// verifyFile checks the size and header of a listed file.
func verifyFile(directory storeDirectory, name, expectedHeader string, expectedBytes uint64) error {
	file, err := directory.openListedFile(name, 0)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	sizeBytes, err := file.GetSize()
	if err != nil {
		return fmt.Errorf("get size of %q: %w", directory.getPath(name), err)
	}
	if uint64(sizeBytes) != expectedBytes {
		return fmt.Errorf("%w: file %q has %d bytes, expected %d", vfs.ErrCorrupt, directory.getPath(name), sizeBytes, expectedBytes)
	}
	header := make([]byte, len(expectedHeader))
	if _, err := file.ReadAt(header, 0); err != nil {
		return fmt.Errorf("read header of %q: %w", directory.getPath(name), err)
	}
	if string(header) != expectedHeader {
		return fmt.Errorf("%w: file %q has the header %q, expected %q", vfs.ErrCorrupt, directory.getPath(name), header, expectedHeader)
	}
	return nil
}
