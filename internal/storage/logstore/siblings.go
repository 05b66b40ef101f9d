package logstore

import (
	"slices"
	"sync"
	"sync/atomic"
)

// Siblings is what the stores of one WAL share. They divide Options.CacheBytes, and a segment stays while any of them
// needs it. It is safe for concurrent use.
type Siblings struct {
	count   int
	budgets appendBudgets // Set by the first Open.
	stores  []*Store      // Complete before any loop runs.
	scan    sharedScan
	// lateStoreCount counts the stores that have a late sort.
	lateStoreCount atomic.Int32

	mutex     sync.Mutex
	densities map[*Store][]walDensity // Each list is immutable.
	sorts     []runningSort
}

// runningSort is the part of the WAL's cache that a sort keeps in memory, with the appends of all stores.
type runningSort struct {
	owner *Store
	held  positionRange
}

// walDensity is the live share that one table has of each position in its ranges.
type walDensity struct {
	ranges      []positionRange
	utilization float64
}

// NewSiblings returns the Options.Siblings of count stores.
func NewSiblings(count int) *Siblings {
	return &Siblings{count: count, scan: sharedScan{copyCosts: map[uint64]int{}}, densities: map[*Store][]walDensity{}}
}

// addSort reports whether sort may start, and if so lists it until removeSort. Beside the sorts of other stores, it may
// not start if they would together hold over maxHeldBytes.
func (s *Siblings) addSort(sort runningSort, maxHeldBytes uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ranges, hasOtherOwner, heldBytes := []positionRange{sort.held}, false, uint64(0)
	for _, running := range s.sorts {
		ranges, hasOtherOwner = append(ranges, running.held), hasOtherOwner || running.owner != sort.owner
	}
	for _, held := range mergeRanges(ranges) {
		heldBytes += held.end - held.start
	}
	if hasOtherOwner && heldBytes > maxHeldBytes {
		return false
	}
	s.sorts = append(s.sorts, sort)
	return true
}

func (s *Siblings) removeSort(sort runningSort) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.Index(s.sorts, sort)
	s.sorts = slices.Delete(s.sorts, index, index+1)
}

func (s *Siblings) publishDensities(owner *Store, densities []walDensity) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.densities[owner] = densities
}

// listOtherDensities returns, in no order, what the other stores have found in their last plans.
func (s *Siblings) listOtherDensities(owner *Store) (densities [][]walDensity) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for store, published := range s.densities {
		if store != owner {
			densities = append(densities, published)
		}
	}
	return densities
}

// countSiblingBytes estimates the live bytes that the other stores have in ranges, which are sorted.
func (p *policy) countSiblingBytes(ranges []positionRange) (sum uint64) {
	for _, densities := range p.siblingDensities {
		for _, density := range densities {
			sum += uint64(density.utilization * float64(countCommonBytes(ranges, density.ranges)))
		}
	}
	return sum
}

// countCommonBytes returns the size of the intersection of two sorted lists.
func countCommonBytes(left, right []positionRange) (sum uint64) {
	for len(left) > 0 && len(right) > 0 {
		end := min(left[0].end, right[0].end)
		sum += end - min(end, max(left[0].start, right[0].start))
		if left[0].end == end {
			left = left[1:]
		} else {
			right = right[1:]
		}
	}
	return sum
}

func (p *planner) listDensities() (densities []walDensity) {
	for index := range p.usages {
		if usage := &p.usages[index]; usage.isInWAL() {
			densities = append(densities, walDensity{usage.walRanges, float64(usage.liveBytes) / float64(usage.getWALBytes())})
		}
	}
	return densities
}

// Add adds the values of other.
func (s *Stats) Add(other Stats) {
	s.LogCount += other.LogCount
	s.TableCount += other.TableCount
	s.DataFileCount += other.DataFileCount
	s.MemoryBytes += other.MemoryBytes
	s.IndexBytes += other.IndexBytes
	s.CompactedBytes += other.CompactedBytes
	s.UnsortedBytes += other.UnsortedBytes
	s.CompactionWrittenBytes += other.CompactionWrittenBytes
	s.DamagedAppendCount += other.DamagedAppendCount
	s.RepairedAppendCount += other.RepairedAppendCount
}
