package keyindex

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
)

const (
	// maxBatchKeyCount bounds the keys that one ExportBatch reads, and so the time that their Import takes.
	maxBatchKeyCount = 8192
	// maxBatchExtentCount bounds its jobs, each of which reads about stepBytes at most.
	maxBatchExtentCount = 128
	// batchJobCount of those are submitted at a time, because each can wait long for a congested disk.
	batchJobCount = 8
)

// KeyRange is the keys of a log with CommitTime >= SinceTime.
type KeyRange struct {
	LogID     uint64
	SinceTime int64
}

// RangePages has all entries of a KeyRange, in no order.
type RangePages struct {
	Keys    []byte // Nil if the range is too long, and needs Export.
	Streams []byte // Nil if there is no such entry.
}

// batchLog collects the keys of one KeyRange, or the entries of its streams.
type batchLog struct {
	sinceTime int64
	probes    []probe
	keyCount  int // Of the sections of probes.
	prefixes  prefixRange
	entries   []entry // Oldest run first, so that Import resolves ties as a lookup does.
}

// extent is sections of one run that are close enough to be read in one pass.
type extent struct {
	run                *run
	sectionIndexes     []int // Ascending.
	logs               []*batchLog
	firstSlot, endSlot uint32

	entries [][]entry // The result of readEntries for each of logs.
	err     error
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

// readEntries sets entries. It runs in a job, beside those of other extents.
func (e *extent) readEntries() error {
	reader := newRunReader(e.run, min(e.getSizeBytes()+blockBytes, stepBytes)/blockBytes)
	if err := reader.seekHash(e.sectionIndexes[0], Hash{}); err != nil {
		return err
	}
	e.entries = make([][]entry, len(e.logs))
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
				e.entries[index] = append(e.entries[index], current)
			}
		}
	}
	return nil
}

// ExportBatch is Export for many short ranges, which share their disk reads if they ascend by log ID. It passes done
// the pages of the first ranges, and at least of one. isUrgent is as in ioscheduler.Job.
func (x *Index) ExportBatch(ranges []KeyRange, isUrgent bool, done func(pages []RangePages, err error)) {
	planned, extents := x.planBatch(ranges)
	for _, e := range extents {
		e.run.referenceCount++
	}
	unread, chainCount := extents, batchJobCount
	var readNext func()
	readNext = func() {
		if len(unread) > 0 {
			e := unread[0]
			unread = unread[1:]
			cost := ioscheduler.GetSequentialCost(e.getSizeBytes() + searchBlocks*blockBytes)
			cost.OperationCount += min(cost.Bytes/(2*searchBlocks*blockBytes), 1) // The search does not read all of it.
			x.ioScheduler.Submit(ioscheduler.CatchUp, ioscheduler.Job{Cost: cost, IsUrgent: isUrgent, Work: func() { e.err = e.readEntries() }, Done: readNext})
			return
		}
		if chainCount--; chainCount > 0 {
			return
		}
		for _, e := range extents {
			x.releaseRun(e.run)
		}
		var pages []RangePages
		var err error
		x.loop.Go(func() { pages, err = encodeBatch(planned, extents) }, func() { done(pages, err) })
	}
	for range batchJobCount {
		readNext()
	}
}

// newBatchLog selects the sections of namespace that can have an entry from sinceTime on.
func (x *Index) newBatchLog(namespace uint64, sinceTime int64) *batchLog {
	state := x.getLog(namespace)
	log := &batchLog{sinceTime: max(sinceTime, state.horizon), prefixes: emptyBounds.prefixes}
	for _, p := range x.getProbes(namespace, state) {
		if p.maxTime >= log.sinceTime {
			log.probes, log.keyCount = append(log.probes, p), log.keyCount+int(x.runs[p.runIndex].sections[p.sectionIndex].keyCount)
			log.prefixes.includeRange(p.prefixes)
		}
	}
	return log
}

// batchRange is a KeyRange in a batch. keys is nil if it is too long.
type batchRange struct{ keys, streams *batchLog }

// planBatch returns the ranges that fit one batch, and their extents, oldest run first.
func (x *Index) planBatch(ranges []KeyRange) (planned []batchRange, extents []*extent) {
	// The sections of streams follow all others in a run, so they have their own extents.
	keyExtents, streamExtents, extentCount, keyCount := make([][]*extent, len(x.runs)), make([][]*extent, len(x.runs)), 0, 0
	addExtents := func(extentsByRun [][]*extent, log *batchLog) {
		for _, p := range log.probes {
			runExtents := &extentsByRun[p.runIndex]
			for len(*runExtents) == 0 || !(*runExtents)[len(*runExtents)-1].tryAdd(int(p.sectionIndex), log) {
				*runExtents, extentCount = append(*runExtents, &extent{run: x.runs[p.runIndex]}), extentCount+1
			}
		}
	}
	for _, r := range ranges {
		keys, streams := x.newBatchLog(r.LogID, r.SinceTime), &batchLog{}
		if x.hasFlushedStreams(r.LogID) {
			streams = x.newBatchLog(r.LogID|streamsBit, r.SinceTime)
		}
		if keys.keyCount+streams.keyCount > maxBatchKeyCount {
			planned = append(planned, batchRange{})
			continue
		}
		if keyCount += keys.keyCount + streams.keyCount; keyCount > maxBatchKeyCount || extentCount >= maxBatchExtentCount {
			break
		}
		addExtents(keyExtents, keys)
		addExtents(streamExtents, streams)
		planned = append(planned, batchRange{keys, streams})
	}
	return planned, slices.Concat(slices.Concat(keyExtents, streamExtents)...)
}

func encodeBatch(ranges []batchRange, extents []*extent) ([]RangePages, error) {
	for _, e := range extents {
		if e.err != nil {
			return nil, e.err
		}
		for index, log := range e.logs {
			log.entries = append(log.entries, e.entries[index]...)
		}
	}
	pages := make([]RangePages, len(ranges))
	for index, r := range ranges {
		if r.keys == nil {
			continue
		}
		pages[index].Keys = encodePage(envelopeVersion, r.keys.entries, r.keys.prefixes)
		if len(r.streams.entries) > 0 {
			pages[index].Streams = encodePage(streamsPageVersion, r.streams.entries, r.streams.prefixes)
		}
	}
	return pages, nil
}
