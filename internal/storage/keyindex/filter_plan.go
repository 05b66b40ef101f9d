package keyindex

import (
	"cmp"
	"math"
	"slices"
	"time"
	"unsafe"
)

// maxPlannedChanges bounds a plan, so that the next one soon reacts to new runs and demands.
const maxPlannedChanges = 4096

// filterChange gives a partition's filter columnCount columns in memory.
type filterChange struct {
	run                         *run
	score                       float32 // The logarithm of its lookups for each byte of a column.
	partitionIndex              int32
	groupCount                  uint16
	oldColumnCount, columnCount uint8
}

func (c *filterChange) getAddedBytes() int {
	return (int(c.columnCount) - int(c.oldColumnCount)) * int(c.groupCount)
}

// getIdealColumnCount returns the columns at which one more would save as many reads for each byte as in any other
// filter. level is common to all filters, and rises with the budget.
func (c *filterChange) getIdealColumnCount(level float32) uint8 {
	return uint8(min(max(c.score+level, 0), float32(cmp.Or(c.run.columnCount, minColumns))))
}

// runSnapshot has the fields of a run that belong to the loop. The elements of filters do not change during a plan.
type runSnapshot struct {
	run          *run
	filters      []filter
	deadSections []bool
}

// filterPlanner divides the memory of the filters, in a job.
type filterPlanner struct {
	runs        []runSnapshot
	policies    policySnapshot
	flushCount  uint64
	now         time.Duration
	budgetBytes int

	isMemoryShort bool // Set by planChanges if some needed column does not fit.
}

// listCandidates returns the partitions that have a filter in memory or will be probed.
func (p *filterPlanner) listCandidates() (candidates []filterChange) {
	findDemand := newDemandFinder(p.policies, p.flushCount)
	for _, snapshot := range p.runs {
		r := snapshot.run
		isProbed := func(s section) bool { return findDemand(s.logID).getWeight(&s, p.now) > 0 }
		if snapshot.filters == nil && !slices.ContainsFunc(r.sections, isProbed) {
			continue
		}
		// The tables of far more partitions than the budget has filters for would themselves exceed it.
		tableBytes := (len(candidates) + len(r.partitions)) * int(unsafe.Sizeof(filter{})+unsafe.Sizeof(filterChange{}))
		for index := range r.partitions {
			c := filterChange{run: r, partitionIndex: int32(index), groupCount: uint16(r.getGroupCount(index))}
			if snapshot.filters != nil {
				c.oldColumnCount = snapshot.filters[index].columnCount
			}
			weight := 0.0
			if tableBytes <= p.budgetBytes/buildReserveDivisor {
				weight = weighPartition(r, index, snapshot.deadSections, findDemand, p.now)
			}
			// The dither keeps equal partitions from gaining a column all at once, which could not fit.
			dither := float64(mixBits(r.id<<32+uint64(index))>>11) / (1 << 53)
			if c.score = float32(math.Log2(weight/float64(c.groupCount)) + dither/4); weight > 0 || c.oldColumnCount > 0 {
				candidates = append(candidates, c)
			}
		}
	}
	return candidates
}

// findLevel returns about the highest level at which the ideal filters fit the budget.
func (p *filterPlanner) findLevel(candidates []filterChange) float32 {
	fits := func(level float32) bool {
		sizeBytes := 0
		for index := range candidates {
			sizeBytes += int(candidates[index].getIdealColumnCount(level)) * int(candidates[index].groupCount)
		}
		return sizeBytes <= p.budgetBytes
	}
	low, high := float32(-64), float32(64)
	if p.isMemoryShort = !fits(high); !p.isMemoryShort {
		return high
	}
	for high-low > 1.0/128 {
		if middle := (low + high) / 2; fits(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// planChanges returns the most useful loads, each after the evictions that make room for it.
func (p *filterPlanner) planChanges() (changes []filterChange) {
	candidates := p.listCandidates()
	level, freeBytes := p.findLevel(candidates), p.budgetBytes
	var loads, evictions []filterChange
	for _, c := range candidates {
		freeBytes -= int(c.oldColumnCount) * int(c.groupCount)
		switch c.columnCount = c.getIdealColumnCount(level); {
		case math.IsInf(float64(c.score), -1):
			changes, freeBytes = append(changes, c), freeBytes-c.getAddedBytes()
		case c.columnCount < c.oldColumnCount:
			evictions = append(evictions, c)
		case c.getIdealColumnCount(level-0.5) > c.oldColumnCount: // Noise in the weights causes no reads.
			loads = append(loads, c)
		}
	}
	compareFalsePositives := func(a, b filterChange) int {
		return cmp.Compare(a.score-float32(a.oldColumnCount), b.score-float32(b.oldColumnCount))
	}
	slices.SortFunc(loads, compareFalsePositives)
	slices.SortFunc(evictions, compareFalsePositives)
	makeRoom := func() {
		for ; freeBytes < 0 && len(evictions) > 0; evictions = evictions[1:] {
			changes, freeBytes = append(changes, evictions[0]), freeBytes-evictions[0].getAddedBytes()
		}
	}
	makeRoom()
	for _, c := range slices.Backward(loads[max(len(loads)-maxPlannedChanges, 0):]) {
		freeBytes -= c.getAddedBytes()
		makeRoom()
		changes = append(changes, c)
	}
	return changes
}
