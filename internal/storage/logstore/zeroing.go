package logstore

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const olderReadPollInterval = 20 * time.Millisecond

var errUnreadableGap = errors.New("a dead range is unreadable, so its table will be compacted")

// durableView is the content of the durable manifest. An append that is dead in it stays dead after a restart.
type durableView struct {
	directory   storeDirectory
	tables      []*table
	logs        logSnapshot
	changeCount uint64
}

func (s *Store) captureDurableView() durableView {
	return durableView{s.directory, s.tables.committed, s.tables.committedLogs, s.committedChangeCount}
}

// zeroing overwrites the bytes of a table's data files that hold no live append. A block that it shares
// with a live append is written with that append's own bytes, so a torn write cannot damage it.
type zeroing struct {
	view   durableView
	index  int // Of source in view.
	source *table
	files  fileCache
	// isPunching frees the whole blocks of those bytes instead, which needs no space. holeBytes counts them by file number.
	isPunching bool
	holeBytes  map[uint64]uint64
	deadBytes  uint64 // The estimate for which the table was chosen.

	hasInputs   bool
	inputs      []tableInput // Those not yet visited.
	entries     cursor
	isInSection bool
	live        []positionRange

	isPlanned bool
	gaps      []positionRange // Those not yet overwritten, ascending.
}

func newZeroing(view durableView, index int) *zeroing {
	return &zeroing{view: view, index: index, source: view.tables[index], files: fileCache{directory: view.directory}}
}

// runZeroing runs task as the maintenance task, and calls recordResult before it plans the next one. It first
// waits for the reads that may still use entries which a compaction has replaced in the task's view.
func (s *Store) runZeroing(task *zeroing, recordResult func(error)) {
	sources, priority := s.acquireTables([]*table{task.source}), ioscheduler.Maintenance
	if task.isPunching {
		priority = ioscheduler.Removal
	}
	isOlder := func(request *readRequest) bool { return request.changeCount < task.view.changeCount }
	var startSteps func()
	startSteps = func() {
		if s.isClosed {
			return
		}
		if slices.ContainsFunc(s.reads.active, isOlder) || slices.ContainsFunc(s.copies.active, isOlder) {
			s.loop.After(olderReadPollInterval, startSteps)
			return
		}
		s.runSteps(priority, task, func(err error) {
			recordResult(err)
			s.reportTaskError(err)
			s.postponeTables(sources, err)
			s.releaseTables(sources)
			s.continueMaintenance(err)
		})
	}
	startSteps()
}

func (z *zeroing) prepareStep(*Store) ioscheduler.Cost {
	if len(z.gaps) == 0 {
		return ioscheduler.Cost{Bytes: stepBytes, OperationCount: stepBytes / pageBytes}
	}
	if z.isPunching {
		return ioscheduler.Cost{Bytes: int(min(z.gaps[0].end-z.gaps[0].start, punchStepBytes) / punchCostDivisor), OperationCount: 1}
	}
	return ioscheduler.Cost{Bytes: 2 * int(min(z.gaps[0].end-z.gaps[0].start, stepBytes)), OperationCount: 3}
}

func (z *zeroing) runStep() (bool, error) {
	switch {
	case !z.isPlanned:
		return false, z.collectLiveRanges()
	case len(z.gaps) > 0 && z.isPunching:
		return false, z.punchNext()
	case len(z.gaps) > 0:
		return false, z.overwriteNext()
	default:
		return true, nil
	}
}

func (z *zeroing) closeFiles() { z.files.closeFiles() }

// collectLiveRanges visits about stepBytes of the index, and plans the gaps after its end.
func (z *zeroing) collectLiveRanges() (err error) {
	const typicalEntryBytes = 8
	if !z.hasInputs {
		z.hasInputs, z.inputs = true, makeInputs(maintenancePlan{first: z.index, end: z.index + 1}, z.view.tables, z.view.logs)
	}
	for count := 0; count < stepBytes/typicalEntryBytes && err == nil; count++ {
		switch {
		case z.isInSection:
			z.addLivePieces()
			z.isInSection, err = z.entries.advance()
		case len(z.inputs) > 0:
			z.entries = cursor{files: &z.files, incarnation: z.inputs[0].incarnation, tables: []*table{z.source}}
			z.isInSection, err = z.entries.seekOffset(z.inputs[0].startOffset)
			z.inputs = z.inputs[1:]
		default:
			z.planGaps()
			return nil
		}
	}
	return err
}

func (z *zeroing) addLivePieces() {
	for _, piece := range z.entries.entry.pieces {
		if last := len(z.live) - 1; last >= 0 && z.live[last].end == piece.Position {
			z.live[last].end = piece.End()
		} else if isCompacted(piece.Position) {
			z.live = append(z.live, positionRange{piece.Position, piece.End()})
		}
	}
}

func (z *zeroing) planGaps() {
	for _, file := range z.source.dataFiles {
		start, end := makeDataPosition(file.number, 0), makeDataPosition(file.number, file.sizeBytes)
		z.live = append(z.live, positionRange{start, start + uint64(len(dataFileHeader))}, positionRange{end, end})
	}
	live := mergeRanges(z.live)
	for index := 1; index < len(live); index++ {
		gap := positionRange{live[index-1].end, live[index].start}
		if z.isPunching {
			gap = positionRange{vfs.AlignUp(gap.start), vfs.AlignDown(gap.end)}
		}
		if gap.start < gap.end && isInOneFile(gap.start, gap.end) {
			z.gaps = append(z.gaps, gap)
		}
	}
	z.live, z.isPlanned = nil, true
}

func isInOneFile(position, otherPosition uint64) bool {
	return position>>dataOffsetBits == otherPosition>>dataOffsetBits
}

// overwriteNext reads the start of the first gap, and writes back as zeros the blocks that are not zero yet.
// It thus fills no hole.
func (z *zeroing) overwriteNext() error {
	gap := z.gaps[0]
	start := vfs.AlignDown(gap.start)
	end := min(gap.end, start+stepBytes)
	span := spanBuffers.Get().(*[stepBytes]byte)
	defer spanBuffers.Put(span)
	if err := z.files.readData(start, span[:vfs.AlignUp(end)-start]); errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", errUnreadableGap, err)
	} else if err != nil {
		return err
	}
	var changed []positionRange
	for block := start; block < end; block += vfs.BlockBytes {
		if dead := span[max(block, gap.start)-start : min(block+vfs.BlockBytes, end)-start]; slices.Max(dead) != 0 {
			clear(dead)
			changed = append(changed, positionRange{block - start, block - start + vfs.BlockBytes})
		}
	}
	return z.changeFirstGap(end, func(file vfs.File) error {
		_, fileOffset := splitDataPosition(start)
		for _, blocks := range mergeRanges(changed) {
			if _, err := file.WriteAt(span[blocks.start:blocks.end], int64(fileOffset+blocks.start)); err != nil {
				return err
			}
		}
		return nil
	})
}

// changeFirstGap calls change with the file of the first gap, and removes the part below end from that gap.
func (z *zeroing) changeFirstGap(end uint64, change func(vfs.File) error) error {
	start := z.gaps[0].start
	if z.gaps[0].start = end; end == z.gaps[0].end {
		z.gaps = z.gaps[1:]
	}
	number, fileOffset := splitDataPosition(start)
	file, err := z.files.openFile(cachedFile{number: number, isData: true})
	if err != nil {
		return err
	}
	// Zeros that were read can be the unsynced write of an earlier process, so every file is synced.
	if err = change(file); err == nil && (len(z.gaps) == 0 || !isInOneFile(start, z.gaps[0].start)) {
		err = file.Sync()
	}
	if errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return wrapWriteError(err, "clear data file %d at offset %d", number, fileOffset)
}
