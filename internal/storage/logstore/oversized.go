package logstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

func (f dataFile) isOversized() bool { return f.sizeBytes > maxDataFileBytes }

// oversizedRewrite copies the live appends of a table's oversized data files to new files. Release 77f9a9b wrote
// such files. It ORed the bits of a file offset above dataOffsetBits into the file number, so a position
// can stand for several locations. Only the right one passes verifyAppends. Its methods block.
type oversizedRewrite struct {
	store  *Store
	source *table
	index  *tableWriter
	files  fileCache
	// nextOffsets has, by file number, the end of the last append that was found. A sort writes in the order of the index.
	nextOffsets map[uint64]uint64
	output      *dataWriter // Nil between files.
	buffer      []byte      // Aligned.
}

// dataLocation is a location in a data file of any size.
type dataLocation struct {
	file       dataFile
	fileOffset uint64
}

// rewriteOversizedFiles replaces each current table that has an oversized data file. The durable manifest keeps
// the old files until the next checkpoint, so a start after a crash repeats the rewrite. It blocks.
func (s *Store) rewriteOversizedFiles() error {
	for _, source := range s.tables.current {
		index := slices.IndexFunc(source.dataFiles, dataFile.isOversized)
		if index < 0 {
			continue
		}
		file := source.dataFiles[index]
		path := s.directory.getPath(getDataFileName(file.number))
		s.options.Logger.Warn("rewriting a data file that exceeds the range of its index", "path", path, "size_bytes", file.sizeBytes)
		if err := s.rewriteOversizedTable(source); err != nil {
			return errors.Join(fmt.Errorf("rewrite the oversized data file %q, which needs up to %d free bytes: %w", path, file.sizeBytes, err),
				s.removeUnlistedFiles())
		}
	}
	return nil
}

func (s *Store) rewriteOversizedTable(source *table) (err error) {
	tables, sources := s.tables.current, []*table{source}
	first := slices.Index(tables, source)
	r := &oversizedRewrite{
		store: s, source: source, files: fileCache{directory: s.directory}, nextOffsets: map[uint64]uint64{},
		index: s.newTableWriter(sources, makeInputs(maintenancePlan{first: first, end: first + 1}, tables, s.snapshotLogs())),
	}
	defer r.closeFiles()
	r.index.relocateEntry = r.relocateEntry
	for isDone := false; !isDone; {
		if isDone, err = r.index.runStep(); err != nil {
			return err
		}
	}
	if err := errors.Join(r.finishOutput(), s.directory.syncNames()); err != nil {
		return err
	}
	tables, _ = insertOutput(tables, sources, sources, r.index.output)
	s.replaceTables(&s.tables.current, tables)
	s.recordFreeingChange()
	return nil
}

func (r *oversizedRewrite) closeFiles() {
	r.files.closeFiles()
	r.index.closeFiles()
	if r.output != nil {
		r.output.closeFiles()
	}
}

// listLocations returns the locations that e can stand for, those in oversized files last.
func (r *oversizedRewrite) listLocations(e *entry) (locations []dataLocation) {
	position := e.pieces[0].Position
	number, lowOffset := splitDataPosition(position)
	for _, file := range r.source.dataFiles {
		if !isCompacted(position) || file.number&number != file.number {
			continue
		}
		for fileOffset := lowOffset; fileOffset+uint64(e.getSizeBytes()) <= file.sizeBytes; fileOffset += 1 << dataOffsetBits {
			switch {
			case file.number|fileOffset>>dataOffsetBits != number || fileOffset < r.nextOffsets[file.number]:
			case file.isOversized():
				locations = append(locations, dataLocation{file, fileOffset})
			default:
				locations = slices.Insert(locations, 0, dataLocation{file, fileOffset})
			}
		}
	}
	return locations
}

// relocateEntry copies the append of e, and updates e, if it is in an oversized file. An append that fails
// verification at every location is taken from the first, so that a read reports it for repair.
func (r *oversizedRewrite) relocateEntry(e *entry) error {
	locations := r.listLocations(e)
	if len(locations) == 0 || !locations[len(locations)-1].file.isOversized() {
		return nil
	}
	for index, location := range append(locations, locations[0]) {
		stored, err := r.readAppend(location, e.getSizeBytes())
		switch {
		case err != nil:
			return err
		case index < len(locations) && verifyAppends(stored, e.start, e.end) != nil:
		case !location.file.isOversized():
			return nil
		default:
			r.nextOffsets[location.file.number] = location.fileOffset + uint64(len(stored))
			return r.copyAppend(e, stored)
		}
	}
	return nil
}

// readAppend returns sizeBytes from location. They are valid until the next call.
func (r *oversizedRewrite) readAppend(location dataLocation, sizeBytes int) ([]byte, error) {
	start := vfs.AlignDown(location.fileOffset)
	skippedBytes := int(location.fileOffset - start)
	readBytes := vfs.AlignUp(skippedBytes + sizeBytes)
	if len(r.buffer) < readBytes {
		r.buffer = vfs.AllocateAligned(readBytes)
	}
	err := r.files.readFile(cachedFile{number: location.file.number, isData: true}, start, r.buffer[:readBytes])
	return r.buffer[skippedBytes:][:sizeBytes], err
}

func (r *oversizedRewrite) copyAppend(e *entry, stored []byte) error {
	if r.output == nil {
		output := r.store.newDataWriter()
		r.output, r.index.knownDataFiles = &output, append(r.index.knownDataFiles, dataFile{})
	}
	piece, err := r.output.locateAppend(0, len(stored))
	e.pieces = []wal.Location{piece}
	for r.output.unwritten = stored; len(r.output.unwritten) > 0 && err == nil; {
		_, err = r.output.moveUnwritten(stepBytes)
	}
	sizeBytes := vfs.AlignUp(r.output.data.getSize())
	r.index.knownDataFiles[len(r.index.knownDataFiles)-1] = dataFile{r.output.dataFileNumber, sizeBytes}
	if err == nil && sizeBytes >= maxWindowCount*maxWindowBytes {
		err = r.finishOutput()
	}
	return err
}

func (r *oversizedRewrite) finishOutput() (err error) {
	if r.output == nil {
		return nil
	}
	for isDone := false; !isDone && err == nil; {
		isDone, err = r.output.data.finishStep()
	}
	r.output.closeFiles()
	r.output = nil
	return err
}
