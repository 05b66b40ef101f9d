package logstore

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	// Each header is a magic string and the format version as a little-endian uint32.
	indexFileHeader        = "FLIX\x01\x00\x00\x00"
	dataFileHeader         = "FLDA\x01\x00\x00\x00"
	manifestHeader         = "FLLM\x02\x00\x00\x00"
	version1ManifestHeader = "FLLM\x01\x00\x00\x00"

	// stepBytes is the size of one background read or write.
	stepBytes = ioscheduler.OperationBytes
	// maxOpenFileCount bounds the descriptors of one fileCache.
	maxOpenFileCount = 32

	// A position in a data file is compactedFlag | file number << dataOffsetBits | file offset.
	compactedFlag  = 1 << 63
	dataOffsetBits = 31
	// maxDataFileBytes leaves a step of unused positions after each file, so that no read spans two files.
	maxDataFileBytes  = 1<<dataOffsetBits - stepBytes
	maxDataFileNumber = compactedFlag>>dataOffsetBits - 1
)

// errWriteFailed marks a failed write or fsync. Unless the disk is full, the store must stop.
var errWriteFailed = errors.New("disk write failed")

// wrapWriteError marks err, unless it is nil, as errWriteFailed of the operation that format describes.
func wrapWriteError(err error, format string, arguments ...any) error {
	if err == nil || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) { // Those come from an open.
		return err
	}
	return fmt.Errorf("%w: %s: %w", errWriteFailed, fmt.Sprintf(format, arguments...), err)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

func isCompacted(position uint64) bool { return position&compactedFlag != 0 }

func makeDataPosition(fileNumber, fileOffset uint64) uint64 {
	return compactedFlag | fileNumber<<dataOffsetBits | fileOffset
}

func splitDataPosition(position uint64) (fileNumber, fileOffset uint64) {
	return (position &^ compactedFlag) >> dataOffsetBits, position & (1<<dataOffsetBits - 1)
}

func getIndexFileName(number uint64) string { return fmt.Sprintf("%012d.index", number) }

func getDataFileName(number uint64) string { return fmt.Sprintf("%012d.data", number) }

// storeDirectory is the directory that holds the index and data files.
type storeDirectory struct {
	fs    vfs.FS
	path  string
	pages *pageCache // Of index files. Nil makes every read go to the file.
}

func (d storeDirectory) getPath(name string) string { return filepath.Join(d.path, name) }

func (d storeDirectory) syncNames() error {
	return wrapWriteError(d.fs.SyncDirectory(d.path), "fsync directory %q", d.path)
}

// openListedFile opens a file that a manifest or table lists. Its absence is damage.
func (d storeDirectory) openListedFile(name string, flags vfs.OpenFlags) (vfs.File, error) {
	file, err := d.fs.Open(d.getPath(name), flags)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: file %q is missing", vfs.ErrCorrupt, d.getPath(name))
	}
	return file, err
}

// fileCache keeps files open for one job, or for one sequence of jobs.
type fileCache struct {
	directory storeDirectory
	files     []cachedFile
	indexCost ioscheduler.Cost // Of the index pages that were not cached.
}

type cachedFile struct {
	number uint64
	isData bool
	file   vfs.File
}

// readData fills destination from a data file with direct I/O. Both must be block-aligned.
func (c *fileCache) readData(position uint64, destination []byte) error {
	number, fileOffset := splitDataPosition(position)
	return c.readFile(cachedFile{number: number, isData: true}, fileOffset, destination)
}

func (f cachedFile) getName() string {
	if f.isData {
		return getDataFileName(f.number)
	}
	return getIndexFileName(f.number)
}

func (c *fileCache) readFile(key cachedFile, fileOffset uint64, destination []byte) error {
	file, err := c.openFile(key)
	if err != nil {
		return err
	}
	readBytes, err := file.ReadAt(destination, int64(fileOffset))
	if readBytes == len(destination) {
		return nil
	}
	if err == nil || errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: file is truncated", vfs.ErrCorrupt)
	}
	return fmt.Errorf("read %d bytes of %q at offset %d: %w", len(destination), c.directory.getPath(key.getName()), fileOffset, err)
}

func (c *fileCache) openFile(key cachedFile) (vfs.File, error) {
	for _, cached := range c.files {
		if cached.number == key.number && cached.isData == key.isData {
			return cached.file, nil
		}
	}
	if len(c.files) == maxOpenFileCount {
		c.closeFiles()
	}
	var flags vfs.OpenFlags
	if key.isData {
		flags = vfs.Direct
	}
	var err error
	if key.file, err = c.directory.openListedFile(key.getName(), flags); err != nil {
		return nil, err
	}
	c.files = append(c.files, key)
	return key.file, nil
}

func (c *fileCache) closeFiles() {
	for _, cached := range c.files {
		_ = cached.file.Close() // The files were only read.
	}
	c.files = nil
}

// fileWriter writes a new file sequentially with direct I/O, at most stepBytes at a time.
type fileWriter struct {
	directory    storeDirectory
	name         string
	file         vfs.File // Nil before the first write.
	buffer       []byte   // Aligned.
	pending      []byte   // Appended and not yet written.
	writtenBytes uint64
	isCreated    bool
}

func newFileWriter(directory storeDirectory, name, header string) *fileWriter {
	return &fileWriter{directory: directory, name: name, pending: []byte(header)}
}

// getSize returns the file offset of the next appended byte.
func (w *fileWriter) getSize() uint64 { return w.writtenBytes + uint64(len(w.pending)) }

func (w *fileWriter) hasFullStep() bool { return len(w.pending) >= stepBytes }

// writeStep writes up to stepBytes of the pending bytes. A step that is not whole blocks is padded and ends the file.
func (w *fileWriter) writeStep() error {
	path := w.directory.getPath(w.name)
	if w.file == nil {
		file, err := w.directory.fs.Open(path, vfs.Create|vfs.Direct)
		if err != nil {
			return fmt.Errorf("create %q: %w", path, err)
		}
		w.file, w.isCreated = file, true
	}
	size := int(vfs.AlignUp(uint64(min(len(w.pending), stepBytes))))
	if size == 0 {
		return nil
	}
	if len(w.buffer) < size {
		w.buffer = vfs.AllocateAligned(size + size/8)[:size] // The block that completes a step ends beyond it.
	}
	copiedBytes := copy(w.buffer[:size], w.pending)
	clear(w.buffer[copiedBytes:size])
	if _, err := w.file.WriteAt(w.buffer[:size], int64(w.writtenBytes)); err != nil {
		return wrapWriteError(err, "write %q at offset %d", path, w.writtenBytes)
	}
	w.writtenBytes += uint64(size)
	if w.pending = w.pending[copiedBytes:]; len(w.pending) < len(w.buffer) {
		w.pending = append(w.buffer[:0], w.pending...) // The next bytes then need no second copy.
	}
	return nil
}

// finishStep writes one more step. After the last one it syncs the file, but not its name, and returns true.
func (w *fileWriter) finishStep() (bool, error) {
	if err := w.writeStep(); err != nil || len(w.pending) > 0 {
		return false, err
	}
	if err := w.file.Sync(); err != nil {
		return false, wrapWriteError(err, "fsync %q", w.directory.getPath(w.name))
	}
	return true, nil
}

func (w *fileWriter) closeFile() {
	if w.file != nil {
		_ = w.file.Close() // The file is either synced or abandoned.
		w.file = nil
	}
}
