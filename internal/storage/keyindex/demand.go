package keyindex

import (
	"slices"
	"time"
)

const (
	// lateKeyAge covers the retries and queues that delay a time-ordered key. Its log's sections need filters that long.
	lateKeyAge = time.Minute
	// demandDecay is what each flush leaves of the earlier weights.
	demandDecay = 0.75
	// putWeight is the weight of a Put, where a Get has 1. A follower's Puts are lookups once it leads.
	putWeight = 1.0 / 16
	// minWeight keeps the filters of idle logs in memory while no other needs the space.
	minWeight = 1e-3
	// maxEventSectionCount is the most sections of a flush whose demands one event records, at about 1 µs each.
	maxEventSectionCount = 256
)

// demand predicts the lookups of a log from its latest flushed keys.
type demand struct {
	prefixes    prefixRange
	maxTime     int64
	flushedAt   time.Duration
	isAscending bool    // Both limits of prefixes have advanced since the log's previous section.
	weight      float64 // Proportional to the rate, as of the flush with flushNumber. 0 if the log has had none.
	flushNumber uint64
}

// decayUntil returns the demand after the flush with flushNumber.
func (d demand) decayUntil(flushNumber uint64) demand {
	for ; d.flushNumber < flushNumber && d.weight > minWeight; d.flushNumber++ {
		d.weight = max(d.weight*demandDecay, minWeight)
	}
	return d
}

func (x *Index) findDemand(logID uint64) demand {
	if log := x.logs.Get(logID); log != nil {
		return log.demand.decayUntil(x.flushCount)
	}
	return demand{}
}

// newDemandFinder returns findDemand for a job. The result is fast for ascending IDs, as a run's sections have them.
func newDemandFinder(policies policySnapshot, flushCount uint64) func(logID uint64) demand {
	logIDs, demands := make([]uint64, 0, policies.GetCount()), make([]demand, 0, policies.GetCount())
	for logID, policy := range policies.IterateValues {
		logIDs, demands = append(logIDs, logID), append(demands, policy.demand.decayUntil(flushCount))
	}
	index := 0
	return func(logID uint64) demand {
		exists := true
		if index++; index >= len(logIDs) || logIDs[index] != logID {
			index, exists = slices.BinarySearch(logIDs, logID)
		}
		if !exists {
			return demand{}
		}
		return demands[index]
	}
}

// getWeight returns the weight of the lookups that will probe s.
func (d demand) getWeight(s *section, now time.Duration) float64 {
	isRecent := s.maxTime > d.maxTime-int64(lateKeyAge)
	if d.isAscending && now-d.flushedAt >= lateKeyAge || !isRecent && !s.prefixes.overlaps(d.prefixes) {
		return 0
	}
	return d.weight
}

// recordDemand updates the demands from a run of new keys, in as many events as that takes. No plan starts meanwhile.
func (x *Index) recordDemand(flushed *run) {
	x.flushCount++
	var recordFrom func(first int)
	recordFrom = func(first int) {
		// Only a current run marks the sections of the logs that are dropped.
		if end := min(first+maxEventSectionCount, len(flushed.sections)); !x.closed && slices.Contains(x.runs, flushed) {
			if x.recordSections(flushed, first, end); end < len(flushed.sections) {
				x.loop.Post(func() { recordFrom(end) })
				return
			}
		}
		x.recordingCount--
	}
	x.recordingCount++
	recordFrom(0)
}

// recordSections updates the demands of the logs of flushed.sections[first:end].
func (x *Index) recordSections(flushed *run, first, end int) {
	now := x.loop.Now()
	// A merged run counts as one flush, or it would outweigh the lookups for a long time.
	keyWeight := putWeight * min(1, float64(x.options.MemtableKeys)/float64(max(flushed.liveKeyCount, 1)))
	for index := first; index < end; index++ {
		if flushed.deadSections[index] {
			continue
		}
		s := &flushed.sections[index]
		log := x.getLog(s.logID)
		previous, isKnown := log.demand.decayUntil(x.flushCount), log.demand.weight > 0
		hasAdvanced := previous.prefixes.first.isBelow(s.prefixes.first) && previous.prefixes.last.isBelow(s.prefixes.last)
		x.policies.PrepareChange(s.logID)
		log.demand = demand{
			prefixes: s.prefixes, maxTime: s.maxTime, flushedAt: now, flushNumber: x.flushCount,
			isAscending: isKnown && hasAdvanced && x.isAboveEarlierSections(s, log),
			weight:      previous.weight + float64(log.lookupCount) + keyWeight*float64(s.keyCount),
		}
		log.lookupCount = 0
	}
}

// isAboveEarlierSections reports whether s has the greatest prefix of its log.
func (x *Index) isAboveEarlierSections(s *section, log *logState) bool {
	probes := x.getProbes(s.logID, log)
	return probes[len(probes)-1].greatestPrefix == s.prefixes.last
}

// restoreDemand derives the demands after Open from the runs of the last few minutes.
func (x *Index) restoreDemand() {
	x.isWarmingUp = true
	maxKeyCount := uint64(x.options.MemtableKeys * x.options.MergeFanout * x.options.MergeFanout)
	for _, r := range x.runs {
		if r.liveKeyCount <= maxKeyCount {
			x.flushCount++
			x.recordSections(r, 0, len(r.sections))
		}
	}
}

// weighPartition returns the weight of the lookups that will probe a partition of r. deadSections may be nil.
func weighPartition(r *run, partitionIndex int, deadSections []bool, findDemand func(logID uint64) demand, now time.Duration) (weight float64) {
	first, end := r.findSections(partitionIndex)
	for index := first; index < end; index++ {
		if s := &r.sections[index]; deadSections == nil || !deadSections[index] {
			startSlot := max(int(s.firstSlot), partitionIndex*partitionSlots)
			endSlot := min(int(s.firstSlot+s.slotCount), (partitionIndex+1)*partitionSlots)
			weight += findDemand(s.logID).getWeight(s, now) * float64(endSlot-startSlot) / float64(s.slotCount)
		}
	}
	return weight
}
