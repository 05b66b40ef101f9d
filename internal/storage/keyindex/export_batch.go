package keyindex

import (
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
)

const (
	// maxBatchKeyCount bounds the keys that one ExportBatch reads, and so the time that their Import takes.
	maxBatchKeyCount = 8192
	// maxBatchExtentCount bounds its jobs, each of which reads about stepBytes at most.
	maxBatchExtentCount = 128
)

// KeyRange is the keys of a log with CommitTime >= SinceTime.
type KeyRange struct {
	LogID     uint64
	SinceTime int64
}

// batchLog collects the keys of one KeyRange.
type batchLog struct {
	sinceTime int64
	prefixes  prefixRange
	entries   []entry // Oldest run first, so that Import resolves ties as a lookup does.
	isTooLong bool
}

// extent is sections of one run that are close enough to be read in one pass.
type extent struct {
	run                *run
	sectionIndexes     []int // Ascending.
	logs               []*batchLog
	firstSlot, endSlot uint32
}

// estimateBytes returns the size of slotCount slots in the file.
func (r *run) estimateBytes(slotCount uint32) int {
	return int(uint64(slotCount) * uint64(r.blockCount) * blockBytes / uint64(r.slotCount))
}

// tryAdd adds a section unless it precedes the extent's end, or reading up to it costs more than a search.
func (e *extent) tryAdd(sectionIndex int, log *batchLog) bool {
	s := &e.run.sections[sectionIndex]
	if len(e.logs) == 0 {
		e.firstSlot = s.firstSlot
	} else if sectionIndex <= e.sectionIndexes[len(e.sectionIndexes)-1] ||
		e.run.estimateBytes(s.firstSlot-e.endSlot) > ioscheduler.OperationCostBytes || e.getSizeBytes() > stepBytes-searchBlocks*blockBytes {
		return false
	}
	e.sectionIndexes, e.logs, e.endSlot = append(e.sectionIndexes, sectionIndex), append(e.logs, log), s.firstSlot+s.slotCount
	return true
}

func (e *extent) getSizeBytes() int { return e.run.estimateBytes(e.endSlot - e.firstSlot) }

// readEntries adds the extent's keys to its logs. It runs in a job.
func (e *extent) readEntries() error {
	reader := newRunReader(e.run, min(e.getSizeBytes()+blockBytes, stepBytes)/blockBytes)
	if err := reader.seekHash(e.sectionIndexes[0], Hash{}); err != nil {
		return err
	}
	for index, log := range e.logs {
		if index > 0 {
			reader.seekSection(e.sectionIndexes[index])
		}
		for {
			var current entry
			if found, err := reader.readEntry(&current); err != nil {
				return err
			} else if !found {
				break
			}
			if current.value.CommitTime >= log.sinceTime {
				log.entries = append(log.entries, current)
			}
		}
	}
	return nil
}

// ExportBatch is Export for many short ranges, which share their disk reads if they ascend by log ID. It passes done
// one page for each of the first ranges, and at least for one. A page has all keys of its range, in no order. It is nil
// if the range is too long or its log has streams, and needs Export.
func (x *Index) ExportBatch(ranges []KeyRange, done func(pages [][]byte, err error)) {
	logs, extents := x.planBatch(ranges)
	for _, e := range extents {
		e.run.referenceCount++
	}
	var err error
	var readFrom func(index int)
	readFrom = func(index int) {
		if index < len(extents) && err == nil {
			cost := ioscheduler.GetSequentialCost(extents[index].getSizeBytes() + searchBlocks*blockBytes)
			cost.OperationCount += min(cost.Bytes/(2*searchBlocks*blockBytes), 1) // The search does not read all of it.
			x.ioScheduler.Submit(ioscheduler.CatchUp, ioscheduler.Job{
				Cost: cost, Work: func() { err = extents[index].readEntries() }, Done: func() { readFrom(index + 1) },
			})
			return
		}
		for _, e := range extents {
			x.releaseRun(e.run)
		}
		var pages [][]byte
		x.loop.Go(func() {
			if err == nil {
				pages = encodeBatch(logs)
			}
		}, func() { done(pages, err) })
	}
	readFrom(0)
}

// planBatch returns the logs of the ranges that fit one batch, and their extents, oldest run first.
func (x *Index) planBatch(ranges []KeyRange) (logs []*batchLog, extents []*extent) {
	extentsByRun, extentCount, keyCount := make([][]*extent, len(x.runs)), 0, 0
	var selected []probe
	for _, r := range ranges {
		state := x.getLog(r.LogID)
		log, logKeyCount := &batchLog{sinceTime: max(r.SinceTime, state.horizon), prefixes: emptyBounds.prefixes}, 0
		selected = selected[:0]
		for _, p := range x.getProbes(r.LogID, state) {
			if p.maxTime >= log.sinceTime {
				selected, logKeyCount = append(selected, p), logKeyCount+int(x.runs[p.runIndex].sections[p.sectionIndex].keyCount)
			}
		}
		if log.isTooLong = logKeyCount > maxBatchKeyCount || x.hasFlushedStreams(r.LogID); log.isTooLong {
			selected, logKeyCount = nil, 0
		}
		if keyCount += logKeyCount; keyCount > maxBatchKeyCount || extentCount >= maxBatchExtentCount {
			break
		}
		for _, p := range selected {
			log.prefixes.includeRange(p.prefixes)
			runExtents := &extentsByRun[p.runIndex]
			for len(*runExtents) == 0 || !(*runExtents)[len(*runExtents)-1].tryAdd(int(p.sectionIndex), log) {
				*runExtents, extentCount = append(*runExtents, &extent{run: x.runs[p.runIndex]}), extentCount+1
			}
		}
		logs = append(logs, log)
	}
	for _, runExtents := range extentsByRun {
		extents = append(extents, runExtents...)
	}
	return logs, extents
}

func encodeBatch(logs []*batchLog) [][]byte {
	pages := make([][]byte, len(logs))
	for index, log := range logs {
		if !log.isTooLong {
			pages[index] = encodePage(envelopeVersion, log.entries, log.prefixes)
		}
	}
	return pages
}
