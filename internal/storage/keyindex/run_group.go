package keyindex

import (
	"math/bits"
	"slices"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

// groupKeysPerWord gives a bloomFilter 16 bits for each key, and so about 0.5% of false positives.
const groupKeysPerWord = 4

// bloomFilter has six bits of each key in one word, so that a lookup reads one cache line.
type bloomFilter []uint64

func (f bloomFilter) getWord(hash Hash) *uint64 {
	index, _ := bits.Mul64(hash[1], uint64(len(f)))
	return &f[index]
}

func makeBloomMask(hash Hash) uint64 {
	h := hash[0]
	return 1<<(h&63) | 1<<(h>>6&63) | 1<<(h>>12&63) | 1<<(h>>18&63) | 1<<(h>>24&63) | 1<<(h>>30&63)
}

func (f bloomFilter) mayContain(hash Hash) bool { return makeBloomMask(hash)&^*f.getWord(hash) == 0 }

// runGroup has one filter for the output of consecutive flushes. Until those are merged they are many of the runs, and
// each would cost the lookup of a new random key five cache lines. A group is not stored.
type runGroup struct {
	filter   bloomFilter // Immutable, because any goroutine reads it. A flush replaces it.
	keyCount int
}

// groupExtension is the filter that a flush builds for its group.
type groupExtension struct {
	group  *runGroup
	result runGroup
	// wordCount is the size of the result's filter.
	wordCount int
}

// planGroupExtension returns the extension of the newest run's group by keyCount keys, or else that of a new group.
// It returns nil if there are no keys, or if memory is short.
func (x *Index) planGroupExtension(keyCount int) *groupExtension {
	if keyCount == 0 || !x.hasMemoryForGroups() {
		return nil
	}
	if len(x.runs) > 0 {
		if g := x.runs[len(x.runs)-1].group; g != nil && g.keyCount+keyCount <= groupKeysPerWord*len(g.filter) {
			return &groupExtension{group: g, result: runGroup{g.filter, g.keyCount + keyCount}, wordCount: len(g.filter)}
		}
	}
	capacity := max(keyCount, min(keyCount, x.options.MemtableKeys)*min(x.options.MergeFanout, defaultMergeFanout))
	return &groupExtension{group: &runGroup{}, result: runGroup{keyCount: keyCount}, wordCount: capacity/groupKeysPerWord + 1}
}

// addKeys builds the result from frozen memtables. It runs in a job.
func (e *groupExtension) addKeys(memtables []*memtable) {
	filter := make(bloomFilter, e.wordCount)
	copy(filter, e.result.filter)
	for _, table := range memtables {
		for index := range uint32(table.entryCount) {
			if later := index + cpucache.BatchSize; later < uint32(table.entryCount) {
				cpucache.PrefetchValue(filter.getWord(table.getEntry(later).hash))
			}
			hash := table.getEntry(index).hash
			*filter.getWord(hash) |= makeBloomMask(hash)
		}
	}
	e.result.filter = filter
}

// addRun makes output, which has the keys of addKeys, a member of the group. The caller then withdraws the summaries.
func (e *groupExtension) addRun(output *run) { output.group, *e.group = e.group, e.result }

func (x *Index) getGroupBytes() (sizeBytes int) {
	for index, r := range x.runs {
		if r.group != nil && !slices.ContainsFunc(x.runs[:index], func(other *run) bool { return other.group == r.group }) {
			sizeBytes += 8 * len(r.group.filter)
		}
	}
	return sizeBytes
}

// hasMemoryForGroups leaves the runs' own filters all that they can soon need.
func (x *Index) hasMemoryForGroups() bool {
	return !x.isMemoryShort && x.getFilterBytes()+x.getGroupBytes() < x.getFilterBudgetBytes()/4*3
}

// releaseGroups follows the changes of a filter plan. A run without a filter needs no group.
func (x *Index) releaseGroups() {
	hasMemory := x.hasMemoryForGroups()
	for _, r := range x.runs {
		if r.group != nil && (r.filters == nil || !hasMemory) {
			r.group = nil
			x.withdrawSummaries()
		}
	}
}
