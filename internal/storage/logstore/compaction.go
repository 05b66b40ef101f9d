package logstore

import (
	"cmp"
	"container/heap"
	"errors"
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/pacer"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

const (
	// A window is the live data that is read in position order and written in log order. It is one
	// segment, within these limits.
	maxWindowBytes      = 32 << 20
	maxWindowEntryCount = 128 << 10
	// A compaction writes one data file of up to about maxWindowCount windows.
	maxWindowCount          = 32
	maxCompactionEntryCount = 2 << 20
	// dataFileOverheadBytes bounds the header and padding of a data file.
	dataFileOverheadBytes = vfs.BlockBytes + uint64(len(dataFileHeader))
)

var errUnreadable = errors.New("a block of the source is unreadable, and its appends are not repaired yet")

// compactionLog is one log's input and output in a compaction.
type compactionLog struct {
	id      uint64
	entries cursor    // At the next entry to copy.
	output  blockList // The entries in the data file.
}

// logHeap orders logs by the position of their next entry, so that a window is a narrow range.
type logHeap []*compactionLog

func (h logHeap) Len() int      { return len(h) }
func (h logHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h logHeap) Less(i, j int) bool {
	return h[i].entries.entry.pieces[0].Position < h[j].entries.entry.pieces[0].Position
}
func (h *logHeap) Push(log any) { *h = append(*h, log.(*compactionLog)) }
func (h *logHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// compaction copies a prefix of the live appends of its source tables into a data file, and then
// writes the table that indexes the copy.
type compaction struct {
	sources    []*table
	inputs     []tableInput
	isOpened   bool
	logs       logHeap // Those with entries left.
	isOptional bool
	isStopping bool // The compaction ends after the current window.

	walReader      *wal.Reader // Of the current step.
	files          fileCache
	window         window
	windowBytes    int
	windowCount    int
	entryCount     int
	dataFileNumber uint64
	data           *fileWriter
	isDataDurable  bool
	index          *tableWriter
	damages        []Damage // Found since the last prepareStep.
}

// window is the appends that are being copied.
type window struct {
	entries   []windowEntry
	pieces    []wal.Location
	fragments []fragment
	batches   []batch // Those not yet read.
	buffer    []byte
	unwritten []byte // The rest of buffer, once it is read and verified.
	// hasUnreadable is set if buffer has zeros for a block that could not be read.
	hasUnreadable bool
}

type windowEntry struct {
	log                  *compactionLog
	start, end           Boundary
	firstPiece, endPiece int
}

func (s *Store) startCompaction(sources []*table, inputs []tableInput, isOptional bool) {
	s.counters.dataFileNumber++
	task := &compaction{
		sources: sources, inputs: inputs, isOptional: isOptional,
		files:          fileCache{directory: s.directory},
		windowBytes:    int(min(maxWindowBytes, s.options.WAL.GetSegmentBytes())),
		dataFileNumber: s.counters.dataFileNumber,
		data:           newFileWriter(s.directory, getDataFileName(s.counters.dataFileNumber), dataFileHeader),
		index:          s.newTableWriter(nil, inputs),
	}
	task.index.output.flushTime = getNewestFlushTime(sources)
	s.runSteps(pacer.Maintenance, task, func(err error) {
		task.releaseWALReader()
		s.recordDamages(task.damages, task.window.hasUnreadable)
		var replaced []*table
		if len(task.logs) == 0 {
			replaced = sources
		}
		s.finishMaintenance(sources, replaced, task.index.output, err, task.data, task.index.file)
	})
}

func (c *compaction) prepareStep(s *Store) int {
	s.recordDamages(c.damages, c.window.hasUnreadable)
	c.damages = nil
	if s.maintenance.isSpaceLow || c.isOptional && s.isDiskBusy() || len(s.tables.current) > maxTableCount {
		c.isStopping = true
	}
	c.releaseWALReader()
	if len(c.window.batches) == 0 {
		return stepBytes
	}
	c.walReader = s.options.WAL.NewReader()
	return c.window.batches[0].costBytes
}

func (c *compaction) releaseWALReader() {
	if c.walReader != nil {
		c.walReader.Release()
		c.walReader = nil
	}
}

func (c *compaction) runStep() (bool, error) {
	switch {
	case !c.isOpened:
		return false, c.openCursors()
	case len(c.window.batches) > 0:
		return false, c.readBatch()
	case len(c.window.unwritten) > 0:
		return false, c.writeData()
	case c.hasNextWindow():
		return false, c.selectWindow()
	case !c.isDataDurable:
		var err error
		c.isDataDurable, err = c.data.finishStep()
		c.index.knownDataFiles = []dataFile{{c.dataFileNumber, c.data.writtenBytes}}
		return false, err
	default:
		return c.index.runStep()
	}
}

func (c *compaction) closeFiles() {
	c.files.closeFiles()
	c.data.closeFile()
	c.index.closeFiles()
}

func (c *compaction) openCursors() error {
	c.isOpened = true
	for index := range c.inputs {
		input := &c.inputs[index]
		log := &compactionLog{id: input.logID, entries: cursor{files: &c.files, incarnation: input.incarnation, tables: c.sources}}
		found, err := log.entries.seekOffset(input.startOffset)
		if err != nil {
			return err
		}
		if found {
			input.memory = &log.output
			c.logs = append(c.logs, log)
		}
	}
	heap.Init(&c.logs)
	return nil
}

func (c *compaction) hasNextWindow() bool {
	return len(c.logs) > 0 && (c.windowCount == 0 || !c.isStopping && c.windowCount < maxWindowCount &&
		c.entryCount < maxCompactionEntryCount && c.data.getSize() < maxWindowCount*maxWindowBytes)
}

// selectWindow takes the next entries in position order, and assigns their positions in the data file.
func (c *compaction) selectWindow() error {
	w := &c.window
	w.entries, w.pieces, w.fragments, w.hasUnreadable = w.entries[:0], w.pieces[:0], w.fragments[:0], false
	sizeBytes := 0
	for len(c.logs) > 0 && sizeBytes < c.windowBytes && len(w.entries) < maxWindowEntryCount {
		log := c.logs[0]
		next := &log.entries.entry
		w.entries = append(w.entries, windowEntry{log, next.start, next.end, len(w.pieces), len(w.pieces) + len(next.pieces)})
		w.pieces = append(w.pieces, next.pieces...)
		sizeBytes += next.getSizeBytes()
		found, err := log.entries.advance()
		switch {
		case err != nil:
			return err
		case found:
			heap.Fix(&c.logs, 0)
		default:
			heap.Pop(&c.logs)
		}
	}
	slices.SortFunc(w.entries, func(a, b windowEntry) int {
		return cmp.Or(cmp.Compare(a.log.entries.incarnation, b.log.entries.incarnation), cmp.Compare(a.start.Offset, b.start.Offset))
	})
	bufferOffset, copied := 0, entry{pieces: make([]wal.Location, 1)}
	for _, selected := range w.entries {
		copied.start, copied.end = selected.start, selected.end
		copied.pieces[0].Position = makeDataPosition(c.dataFileNumber, c.data.getSize()+uint64(bufferOffset))
		copied.pieces[0].Length = uint32(copied.getSizeBytes())
		selected.log.output.addEntry(&copied)
		w.fragments = appendFragments(w.fragments, w.pieces[selected.firstPiece:selected.endPiece], bufferOffset)
		bufferOffset += copied.getSizeBytes()
	}
	if cap(w.buffer) < sizeBytes && c.windowCount > 0 {
		w.buffer = make([]byte, sizeBytes+sizeBytes/16) // Windows differ by up to one append.
	}
	w.buffer, w.batches = resizeBuffer(w.buffer, sizeBytes), makeBatches(w.fragments)
	c.windowCount++
	c.entryCount += len(w.entries)
	return nil
}

// readBatch reads the next batch, and verifies the window after the last one. A damaged append without
// a patch is copied as it is: it still fails verification, and so it does not block the others. An unreadable
// one fails the compaction until it has a patch, because its source may become readable again.
func (c *compaction) readBatch() error {
	w := &c.window
	hasUnreadable, err := readAroundBadSectors(c.walReader, &c.files, w.batches[0].fragments, w.buffer)
	if err != nil {
		return err
	}
	w.hasUnreadable = w.hasUnreadable || hasUnreadable
	if w.batches = w.batches[1:]; len(w.batches) > 0 {
		return nil
	}
	rest := w.buffer
	for _, selected := range w.entries {
		sizeBytes := selected.end.Byte - selected.start.Byte
		c.damages = c.files.directory.restoreAppend(c.damages, selected.log.id, selected.start, selected.end, rest[:sizeBytes])
		rest = rest[sizeBytes:]
	}
	if w.hasUnreadable && len(c.damages) > 0 {
		return errUnreadable
	}
	w.unwritten = w.buffer
	return nil
}

func (c *compaction) writeData() error {
	w := &c.window
	sizeBytes := min(len(w.unwritten), stepBytes-len(c.data.pending))
	c.data.pending, w.unwritten = append(c.data.pending, w.unwritten[:sizeBytes]...), w.unwritten[sizeBytes:]
	if !c.data.hasFullStep() {
		return nil
	}
	return c.data.writeStep()
}
