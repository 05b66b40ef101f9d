package logstore

import (
	"maps"
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
)

// tableInput is the part of one log that goes into a new table: from startOffset to the end of the
// writer's source tables, or else copied.
type tableInput struct {
	logID       uint64
	incarnation uint64
	startOffset uint64
	groupID     uint32     // Orders a new data file.
	copied      *blockList // The entries of a new data file.
}

// tableWriter writes a table in steps. Flushes, merges and compactions all use it.
type tableWriter struct {
	output       *table
	file         *fileWriter
	files        fileCache
	segmentBytes uint64
	sourceTables []*table
	inputs       []tableInput // Those not yet started, sorted by incarnation.
	// relocateEntry, if it is set, may replace the pieces of each entry of sourceTables before it is encoded.
	relocateEntry func(*entry) error

	cursor       cursor
	isInSection  bool
	blocks       blockList // The current section's unwritten entries.
	blockHandles []byte    // The current section's encoded block handles.
	isEncoded    bool      // The directory is in the file writer.

	segments       map[uint64]struct{} // Numbers of the referenced WAL segments.
	lastSegment    uint64              // The last addition to segments.
	usedDataFiles  map[uint64]struct{}
	knownDataFiles []dataFile // Every data file that the inputs can reference.
}

func newTableWriter(directory storeDirectory, number, segmentBytes uint64, sourceTables []*table, inputs []tableInput) *tableWriter {
	writer := &tableWriter{
		output:        &table{tableHandle: tableHandle{number: number}, flushTime: getNewestFlushTime(sourceTables)},
		file:          newFileWriter(directory, getIndexFileName(number), indexFileHeader),
		files:         fileCache{directory: directory},
		segmentBytes:  segmentBytes,
		sourceTables:  sourceTables,
		inputs:        inputs,
		segments:      map[uint64]struct{}{},
		usedDataFiles: map[uint64]struct{}{},
	}
	for _, source := range sourceTables {
		writer.knownDataFiles = append(writer.knownDataFiles, source.dataFiles...)
	}
	return writer
}

// prepareStep returns the cost of a step of a merge, which reads as much as it writes.
func (w *tableWriter) prepareStep(*Store) ioscheduler.Cost {
	return ioscheduler.Cost{Bytes: 2 * stepBytes, OperationCount: 1 + stepBytes/pageBytes}
}

// runStep writes at most stepBytes. It returns true once the file is synced. An output without
// sections gets no file.
func (w *tableWriter) runStep() (bool, error) {
	for !w.isEncoded && !w.file.hasFullStep() {
		if err := w.encodeNext(); err != nil {
			return false, err
		}
	}
	switch {
	case !w.isEncoded:
		return false, w.file.writeStep()
	case len(w.output.sections) == 0:
		return true, nil
	default:
		return w.file.finishStep()
	}
}

func (w *tableWriter) closeFiles() {
	w.file.closeFile()
	w.files.closeFiles()
}

// encodeNext encodes one entry, starts the next section, or encodes the directory.
func (w *tableWriter) encodeNext() error {
	if !w.isInSection {
		if len(w.inputs) == 0 {
			w.encodeDirectory()
			return nil
		}
		return w.startSection()
	}
	if w.relocateEntry != nil {
		if err := w.relocateEntry(&w.cursor.entry); err != nil {
			return err
		}
	}
	w.blocks.addEntry(&w.cursor.entry)
	w.recordReferences(&w.cursor.entry)
	if len(w.blocks.sealed) > 0 {
		w.encodeBlock(w.blocks.sealed[0])
		w.blocks.sealed = w.blocks.sealed[:0]
	}
	var err error
	if w.isInSection, err = w.cursor.advance(); err == nil && !w.isInSection {
		w.finishSection(&w.blocks)
		w.blocks.open.data = w.blocks.open.data[:0]
	}
	return err
}

func (w *tableWriter) startSection() (err error) {
	if w.output.sections == nil {
		w.output.sections = make([]section, 0, len(w.inputs))
	}
	input := w.inputs[0]
	w.inputs = w.inputs[1:]
	if input.copied != nil {
		w.encodeCopiedSection(input)
		return nil
	}
	w.cursor.files, w.cursor.incarnation, w.cursor.tables = &w.files, input.incarnation, w.sourceTables
	if w.isInSection, err = w.cursor.seekOffset(input.startOffset); w.isInSection {
		w.output.sections = append(w.output.sections, section{incarnation: input.incarnation, start: w.cursor.entry.start})
	}
	return err
}

func (w *tableWriter) encodeCopiedSection(input tableInput) {
	if input.copied.getBlockCount() == 0 {
		return
	}
	w.output.sections = append(w.output.sections, section{incarnation: input.incarnation, start: input.copied.getBlock(0).start})
	for _, sealed := range input.copied.sealed {
		w.encodeBlock(sealed)
	}
	w.finishSection(input.copied)
}

// finishSection encodes the open block of blocks, and the block handles.
func (w *tableWriter) finishSection(blocks *blockList) {
	w.encodeBlock(blocks.open)
	current := &w.output.sections[len(w.output.sections)-1]
	current.end, current.blockHandlePosition, current.blockHandleCount = blocks.end, w.file.getSize(), uint32(len(w.blockHandles)/blockHandleBytes)
	w.file.pending = append(w.file.pending, w.blockHandles...)
	w.blockHandles = w.blockHandles[:0]
}

func (w *tableWriter) encodeBlock(source block) {
	w.blockHandles = blockHandle{source.start, w.file.getSize(), uint32(len(source.data)), computeChecksum(source.data)}.encode(w.blockHandles)
	if pending := w.file.pending; len(pending)+len(source.data) > cap(pending) {
		w.file.pending = slices.Grow(pending, min(3*len(pending), stepBytes)) // append would grow it by a quarter at a time.
	}
	w.file.pending = append(w.file.pending, source.data...)
}

func (w *tableWriter) recordReferences(e *entry) {
	for _, piece := range e.pieces {
		if isCompacted(piece.Position) {
			number, _ := splitDataPosition(piece.Position)
			w.usedDataFiles[number] = struct{}{}
			continue
		}
		for number := piece.Position / w.segmentBytes; number*w.segmentBytes < piece.End(); number++ {
			if len(w.segments) == 0 || number != w.lastSegment {
				w.segments[number], w.lastSegment = struct{}{}, number
			}
		}
	}
}

func (w *tableWriter) encodeDirectory() {
	var ranges []positionRange
	for number := range maps.Keys(w.segments) { // mergeRanges sorts them.
		ranges = append(ranges, positionRange{number * w.segmentBytes, (number + 1) * w.segmentBytes})
	}
	w.output.walRanges = slices.Clone(mergeRanges(ranges))
	for _, file := range w.knownDataFiles {
		if _, isUsed := w.usedDataFiles[file.number]; isUsed {
			delete(w.usedDataFiles, file.number)
			w.output.dataFiles = append(w.output.dataFiles, file)
		}
	}
	if sections := w.output.sections; len(sections) < cap(sections) {
		w.output.sections = slices.Clone(sections)
	}
	directory := w.output.encodeDirectory()
	w.output.directoryPosition, w.output.directoryBytes = w.file.getSize(), uint64(len(directory))
	w.output.directoryChecksum = computeChecksum(directory)
	w.file.pending = append(w.file.pending, directory...)
	w.isEncoded = true
}
