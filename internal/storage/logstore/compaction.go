package logstore

import (
	"cmp"
	"container/heap"
	"errors"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

const (
	// A window is the live data that is read in position order and written in log order. What it reads from
	// the disk is one segment, within these limits and an eighth of Options.CacheBytes.
	maxWindowBytes      = 32 << 20
	maxWindowEntryCount = 128 << 10
	// maxRunWindowEntryCount applies instead to a run, whose windows are in log order together.
	maxRunWindowEntryCount = 8 << 10
	// A compaction writes one data file, which ends with the append that reaches the size of maxWindowCount windows.
	// That also applies to a run: its bulk appends can have any amount of chunks from before its start.
	maxWindowCount          = 32
	maxCompactionEntryCount = 2 << 20
	// dataFileOverheadBytes bounds the header and padding of a data file.
	dataFileOverheadBytes = vfs.BlockBytes + uint64(len(dataFileHeader))
)

var errUnreadable = errors.New("a block of the source is unreadable, and its appends are not repaired yet")

// compactionLog is one log's input and output in a compaction.
type compactionLog struct {
	id      uint64
	groupID uint32
	entries cursor    // At the next entry to copy.
	output  blockList // The entries in the data file.
	// passNumber counts the entries that precede their predecessor in the WAL, as after a catch-up out of order.
	passNumber int
}

func (l *compactionLog) getPosition() uint64 { return l.entries.entry.pieces[0].Position }

// compareLogs defines the log order of a data file.
func compareLogs(a, b *compactionLog) int {
	return cmp.Or(cmp.Compare(a.groupID, b.groupID), cmp.Compare(a.entries.incarnation, b.entries.incarnation))
}

// logHeap orders logs by the position of their next entry, so that a window is a narrow range. A log that returns to
// a lower position waits for the others, or it would take a pass of its own.
type logHeap []*compactionLog

func (h logHeap) Len() int      { return len(h) }
func (h logHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h logHeap) Less(i, j int) bool {
	if h[i].passNumber != h[j].passNumber {
		return h[i].passNumber < h[j].passNumber
	}
	return h[i].getPosition() < h[j].getPosition()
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
	dataWriter
	sources       []*table
	inputs        []tableInput
	isOpened      bool
	logs          logHeap // Those with entries left. In a run they are in log order, and no heap.
	isRun         bool    // The sources are memtables, and most of their appends are in view.
	isPartial     bool    // inputs lacks some logs of the sources.
	isOptional    bool
	yieldsToSorts bool
	onWritten     func() // If set, it is called once the data is written, before its sync.
	isStopping    bool   // The compaction ends after the current window.
	// overdueTime is maintenancePlan.overdueTime of a compaction at the lowest priority, which then stops for a new plan.
	overdueTime int64

	view          wal.CacheView
	scanReader    scanReader
	scanPosition  uint64      // Of its last read from the WAL, or noPosition.
	scan          scanView    // Of the current step.
	walReader     *wal.Reader // Of the current step.
	jobBytes      int         // What the current step may still write.
	files         fileCache
	window        window
	windowBytes   int
	reservedBytes int // Of window.excessBytes.
	windowCount   int
	entryCount    int
	selectedBytes int      // Of the entries of all windows.
	damages       []Damage // Found since the last prepareStep.
}

// window is the appends that are being copied.
type window struct {
	entries   []windowEntry
	doneCount int      // Of entries.
	parts     [][]byte // The pieces of entries, in the view or in buffer.
	fragments []fragment
	batches   []batch // Those not yet read.
	buffer    []byte
	scratch   []byte // Holds the appends that are being verified and written.
	// hasUnreadable is set if buffer has zeros for a block that could not be read.
	hasUnreadable bool
	// readLengths has the sizes of the parts that are not in the view, which sum to readBytes, until planReads.
	readLengths []uint32
	readBytes   int
	excessBytes int // What scratch and buffer need for large appends.
}

type windowEntry struct {
	log                *compactionLog
	start, end         Boundary
	firstPart, endPart int
}

func (s *Store) newCompaction(sources []*table, inputs []tableInput) *compaction {
	return &compaction{
		dataWriter: s.newDataWriter(), sources: sources, inputs: inputs, files: fileCache{directory: s.directory}, scanPosition: noPosition,
		windowBytes: min(maxWindowBytes, int(s.options.WAL.GetSegmentBytes()), s.options.CacheBytes/8),
	}
}

// runCompaction runs task, installs its output and releases its sources.
func (s *Store) runCompaction(priority ioscheduler.Priority, task *compaction, done func(error)) {
	if task.scanReader.priority = priority; !task.isRun && !s.maintenance.isSpaceLow {
		task.scanReader.member = &s.maintenance.member
	}
	s.addMemberTasks(task.scanReader.member, 1)
	s.runSteps(priority, task, func(err error) {
		s.addMemberTasks(task.scanReader.member, -1)
		task.releaseWALReader()
		task.reportWritten()
		s.options.WAL.ReleaseView(&task.view)
		s.recordDamages(task.damages, task.window.hasUnreadable)
		task.releaseWindow(s)
		var replaced []*table
		if len(task.logs) == 0 && !task.isPartial {
			replaced = task.sources
		}
		s.installOutput(task.sources, replaced, task.index.output, err, task.data, task.index.file)
		done(err)
	})
}

// awaitStep implements waitingTask. It sets scan if the next step reads from that.
func (c *compaction) awaitStep(s *Store, resume func()) bool {
	batches, previousPosition := c.window.batches, c.scanPosition
	if len(batches) > 0 {
		c.scanPosition = batches[0].fragments[0].position
		s.moveMember(c.scanReader, c.scanPosition)
	}
	if s.releaseScanView(&c.scan, c.scanReader); len(batches) == 0 {
		return c.awaitMemory(s, resume)
	}
	if view := s.makeScanView(); view.findPosition(c.scanPosition) >= 0 {
		c.scan = view
		return false
	}
	var overheads []windowOverhead
	if s.getWindowStart(previousPosition) != s.getWindowStart(c.scanPosition) || previousPosition == c.scanPosition { // It has waited.
		overheads = s.listOverheads(batches, 1)
	}
	return c.scanReader.member != nil && s.joinScan(c.scanReader, c.scanPosition, overheads, resume)
}

func (c *compaction) prepareStep(s *Store) ioscheduler.Cost {
	s.recordDamages(c.damages, c.window.hasUnreadable)
	c.damages = nil
	delaysMerge := !c.isRun && len(s.tables.current) > maxTableCount
	if s.maintenance.isSpaceLow || c.isOptional && s.isDiskBusy() || delaysMerge || s.isOverdue(c.overdueTime) {
		c.isStopping = true
	}
	c.releaseWALReader()
	switch {
	case len(c.window.readLengths) > 0 || len(c.scan.loaded) > 0:
		return ioscheduler.Cost{}
	case len(c.window.batches) > 0:
		c.walReader = s.options.WAL.NewReader()
		return c.window.batches[0].cost
	case c.hasUnwritten():
		c.jobBytes = s.ioScheduler.GetJobBytes()
		return ioscheduler.GetSequentialCost(c.jobBytes)
	case !c.isOpened || c.hasNextWindow():
		c.releaseWindow(s)
		return ioscheduler.Cost{}
	default:
		c.releaseWindow(s)
		c.window.parts, c.unwritten = nil, nil
		c.reportWritten()
		s.options.WAL.ReleaseView(&c.view)
		return ioscheduler.GetSequentialCost(stepBytes)
	}
}

func (c *compaction) reportWritten() {
	if onWritten := c.onWritten; onWritten != nil {
		c.onWritten = nil
		onWritten()
	}
}

// delaysReaders reports whether reads wait for the next plan while this compaction has the lowest priority.
func (c *compaction) delaysReaders(s *Store) bool {
	return c.scanReader.priority == ioscheduler.Maintenance && s.hasDemand()
}

// classifyStep implements classifyingTask.
func (c *compaction) classifyStep(s *Store) (priority ioscheduler.Priority, isRequired bool) {
	if c.delaysReaders(s) {
		c.scanReader.priority, c.isStopping = ioscheduler.OverdueMerge, true
	}
	return c.scanReader.priority, c.isRun && s.areSortsRequired()
}

// getStepDelay implements delayedTask.
func (c *compaction) getStepDelay(s *Store) time.Duration {
	if c.yieldsToSorts && s.loop.Now() >= s.maintenance.copyDemand.expiresAt {
		return s.GetUploadDelay(stepBytes)
	}
	return 0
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
	case len(c.window.readLengths) > 0:
		c.window.planReads()
		return false, nil
	case len(c.scan.loaded) > 0:
		c.window.batches = c.scan.takeBatches(c.window.batches, c.window.buffer)
		return false, nil
	case len(c.window.batches) > 0:
		return false, c.readBatch()
	case c.hasUnwritten():
		return false, c.writeData()
	case c.hasNextWindow():
		return false, c.selectWindow()
	default:
		return c.finishStep()
	}
}

func (c *compaction) closeFiles() {
	c.files.closeFiles()
	c.dataWriter.closeFiles()
}

func (c *compaction) openCursors() error {
	c.isOpened, c.index.inputs = true, c.inputs
	orderSlots(c.sources)
	for index := range c.inputs {
		input := &c.inputs[index]
		log := &compactionLog{id: input.logID, groupID: input.groupID, entries: cursor{files: &c.files, incarnation: input.incarnation, tables: c.sources}}
		found, err := log.entries.seekOffset(input.startOffset)
		if err != nil {
			return err
		}
		if input.copied = &log.output; found {
			c.logs = append(c.logs, log)
		}
	}
	if c.isRun {
		slices.SortFunc(c.logs, compareLogs)
	} else {
		heap.Init(&c.logs)
	}
	return nil
}

func (c *compaction) hasUnwritten() bool {
	return len(c.unwritten) > 0 || c.window.doneCount < len(c.window.entries)
}

func (c *compaction) hasNextEntry() bool {
	return len(c.logs) > 0 && c.selectedBytes < maxWindowCount*c.windowBytes
}

func (c *compaction) hasNextWindow() bool {
	isLong := c.windowCount >= maxWindowCount || c.entryCount >= maxCompactionEntryCount
	return c.hasNextEntry() && (c.windowCount == 0 || !c.isStopping && (c.isRun || !isLong))
}

// selectWindow takes the next entries, and lists their pieces that are not in the view.
func (c *compaction) selectWindow() error {
	w := &c.window
	w.entries, w.doneCount, w.parts, w.fragments, w.hasUnreadable = w.entries[:0], 0, w.parts[:0], w.fragments[:0], false
	maxEntryCount := maxWindowEntryCount
	if c.isRun {
		maxEntryCount = maxRunWindowEntryCount
	}
	var readLengths []uint32
	readBytes, maxAppendBytes := 0, 0
	for c.hasNextEntry() && readBytes < c.windowBytes && len(w.entries) < maxEntryCount {
		next := &c.logs[0].entries.entry
		c.selectedBytes, maxAppendBytes = c.selectedBytes+next.getSizeBytes(), max(maxAppendBytes, next.getSizeBytes())
		w.entries = append(w.entries, windowEntry{c.logs[0], next.start, next.end, len(w.parts), len(w.parts) + len(next.pieces)})
		for index, piece := range next.pieces {
			part, isCached := findCached(c.view, piece)
			if w.parts = append(w.parts, part); !isCached {
				w.fragments = appendFragments(w.fragments, next.pieces[index:index+1], readBytes)
				readLengths, readBytes = append(readLengths, piece.Length), readBytes+int(piece.Length)
			}
		}
		if err := c.advanceFirstLog(); err != nil {
			return err
		}
	}
	w.readLengths, w.readBytes = readLengths, readBytes
	if maxAppendBytes > maxUnreservedAppendBytes {
		w.excessBytes = maxAppendBytes + max(readBytes-c.windowBytes, 0)
	} else {
		w.planReads()
	}
	if !c.isRun {
		slices.SortFunc(w.entries, func(a, b windowEntry) int {
			return cmp.Or(compareLogs(a.log, b.log), cmp.Compare(a.start.Offset, b.start.Offset))
		})
	}
	c.windowCount++
	c.entryCount += len(w.entries)
	return nil
}

func (c *compaction) advanceFirstLog() error {
	first, previousPosition := c.logs[0], c.logs[0].getPosition()
	found, err := first.entries.advance()
	switch {
	case err != nil || c.isRun && found:
	case c.isRun:
		c.logs = c.logs[1:]
	case found:
		if position := first.getPosition(); !isCompacted(previousPosition) && position+uint64(c.windowBytes) < previousPosition {
			first.passNumber++
		}
		heap.Fix(&c.logs, 0)
	default:
		heap.Pop(&c.logs)
	}
	return err
}

// planReads divides the buffer among the parts that are nil.
func (w *window) planReads() {
	lengths, sizeBytes := w.readLengths, w.readBytes
	w.readLengths = nil
	if cap(w.buffer) < sizeBytes && w.buffer != nil {
		w.buffer = make([]byte, sizeBytes+sizeBytes/16) // Windows differ by up to one append.
	}
	w.buffer, w.batches = resizeBuffer(w.buffer, sizeBytes), makeBatches(w.fragments)
	rest := w.buffer
	for index := 0; len(lengths) > 0; index++ {
		if w.parts[index] == nil {
			w.parts[index], rest, lengths = rest[:lengths[0]], rest[lengths[0]:], lengths[1:]
		}
	}
}

// prefetchEntry prefetches the start of the append with index, if the window has one.
func (w *window) prefetchEntry(index int) {
	const maxPrefetchedBytes = 2 << 10 // The processor detects the rest as a stream.
	if index < len(w.entries) {
		part := w.parts[w.entries[index].firstPart]
		cpucache.PrefetchSlice(part[:min(len(part), maxPrefetchedBytes)])
	}
}

func (c *compaction) readBatch() error {
	w := &c.window
	hasUnreadable, err := readAroundBadSectors(c.walReader, &c.files, w.batches[0].fragments, w.buffer)
	w.hasUnreadable, w.batches = w.hasUnreadable || hasUnreadable, w.batches[1:]
	return err
}

func (c *compaction) writeData() error {
	for c.jobBytes > 0 && c.hasUnwritten() {
		if len(c.unwritten) == 0 {
			if err := c.takeNextAppends(); err != nil {
				return err
			}
		}
		writtenBytes, err := c.moveUnwritten(min(c.jobBytes, stepBytes))
		if err != nil {
			return err
		}
		c.jobBytes -= writtenBytes
	}
	return nil
}

// takeNextAppends gathers, verifies and indexes the window's next appends. A damaged one without a patch is copied
// as it is: it still fails verification, and so it does not block the others. An unreadable one fails the compaction
// until it has a patch, because its source may become readable again.
func (c *compaction) takeNextAppends() error {
	// The copies come first, so that their cache misses overlap and the checksums have none.
	const gatherBytes = 32 << 10
	w := &c.window
	first := w.doneCount
	// With an unreadable block it takes all, so that one round of repairs covers the window.
	for w.scratch = w.scratch[:0]; w.doneCount < len(w.entries) && (len(w.scratch) < gatherBytes || w.hasUnreadable); w.doneCount++ {
		next := &w.entries[w.doneCount]
		w.scratch = slices.Grow(w.scratch, int(next.end.Byte-next.start.Byte))
		for _, part := range w.parts[next.firstPart:next.endPart] {
			w.scratch = append(w.scratch, part...)
		}
	}
	skippedBytes := 0
	for index, next := range w.entries[first:w.doneCount] {
		w.prefetchEntry(w.doneCount + index) // Its misses overlap with the checksums.
		stored := w.scratch[skippedBytes:][:next.end.Byte-next.start.Byte]
		c.damages = c.files.directory.restoreAppend(c.damages, next.log.id, next.start, next.end, stored)
		if err := c.addEntry(&next.log.output, next.start, next.end, skippedBytes); err != nil {
			return err
		}
		skippedBytes += len(stored)
	}
	if c.unwritten = w.scratch; w.hasUnreadable && len(c.damages) > 0 {
		return errUnreadable
	}
	return nil
}
