package keyindex

import (
	"math"
	"math/bits"
	"slices"
	"sort"
)

const (
	// A distribution is linear where it deviates by at most minSkewKeys plus skewFactor times the root of its key
	// count. About one in 100,000 uniform samples exceeds that, which only costs it a few spans.
	minSkewKeys = 1024
	skewFactor  = 2.5
	// spanPaddingSlots keeps the lookups in a span without keys off the filter rows of its neighbors.
	spanPaddingSlots = ribbonSlots
)

// hashSpan maps the first hash words from firstHash to the next span's, evenly, to the slots from firstSlot to
// the next span's. The slots are relative to the section.
//
// A copy delivers a log's keys in hash order, so its sections are dense in narrow ranges of hashes. With one even
// mapping, the filter of such a range would be overloaded and match every key. Only the filters depend on how
// well the spans fit: any ascending mapping gives right answers.
type hashSpan struct {
	firstHash uint64
	firstSlot uint32
}

// getSpanSlot is getSlot for a section with spans, which may be nil.
func getSpanSlot(spans []hashSpan, firstSlot, slotCount uint32, hash Hash) uint32 {
	if spans == nil {
		return getSlot(firstSlot, slotCount, hash)
	}
	index := sort.Search(len(spans), func(index int) bool { return spans[index].firstHash > hash[0] }) - 1
	start, end := spans[index], getSpanEnd(spans, index, slotCount)
	high, low := bits.Mul64(hash[0]-start.firstHash, uint64(end.firstSlot-start.firstSlot))
	// The width wraps around for the last span, whose end is 2^64. It is never 0, as there are at least two spans.
	offset, _ := bits.Div64(high, low, end.firstHash-start.firstHash)
	return firstSlot + start.firstSlot + uint32(offset)
}

// getSpanEnd returns the start of the span after the one at index. After the last, firstHash is 0.
func getSpanEnd(spans []hashSpan, index int, slotCount uint32) hashSpan {
	if index+1 < len(spans) {
		return spans[index+1]
	}
	return hashSpan{firstSlot: slotCount}
}

// areSpansValid reports whether spans cover all hashes and slotCount slots in strictly ascending order.
func areSpansValid(spans []hashSpan, slotCount uint32) bool {
	for index := 1; index < len(spans); index++ {
		if spans[index].firstHash <= spans[index-1].firstHash || spans[index].firstSlot <= spans[index-1].firstSlot {
			return false
		}
	}
	return len(spans) >= 2 && spans[0] == hashSpan{} && spans[len(spans)-1].firstSlot < slotCount
}

// hashRank is the estimated number of a section's keys whose first hash word is below hash.
type hashRank struct {
	hash     uint64
	keyCount float64
}

// distribution lists ranks with strictly ascending hashes from 0 to math.MaxUint64. It is linear between them.
type distribution []hashRank

// skewedSource is an entrySource whose hashes need not be uniform.
type skewedSource interface {
	// getDistribution is called after planSections. It returns nil for a section with uniform hashes.
	getDistribution(sectionIndex int) distribution
}

func getSkewLimit(keyCount float64) float64 {
	return minSkewKeys + skewFactor*math.Sqrt(max(keyCount, 0))
}

func interpolateRank(start, end hashRank, hash uint64) float64 {
	return start.keyCount + (end.keyCount-start.keyCount)*float64(hash-start.hash)/float64(end.hash-start.hash)
}

func (d distribution) getRank(hash uint64) float64 {
	index := max(sort.Search(len(d), func(index int) bool { return d[index].hash >= hash }), 1)
	return interpolateRank(d[index-1], d[index], hash)
}

// appendCorners appends the ranks after the first that are needed to follow d within getSkewLimit (Douglas-Peucker).
func (d distribution) appendCorners(corners distribution) distribution {
	start, end := d[0], d[len(d)-1]
	splitIndex, maxDeviation := 0, getSkewLimit(end.keyCount-start.keyCount)
	for index := 1; index < len(d)-1; index++ {
		if deviation := math.Abs(d[index].keyCount - interpolateRank(start, end, d[index].hash)); deviation > maxDeviation {
			splitIndex, maxDeviation = index, deviation
		}
	}
	if splitIndex == 0 {
		return append(corners, end)
	}
	return d[splitIndex:].appendCorners(d[:splitIndex+1].appendCorners(corners))
}

// planSpans returns the spans, or nil if none are needed, and the slot count of a section with keyCount keys. d may be nil.
func (d distribution) planSpans(keyCount uint64) (spans []hashSpan, slotCount uint64) {
	if d != nil {
		d = d.appendCorners(distribution{d[0]})
	}
	if len(d) <= 2 {
		return nil, getSlotCount(keyCount)
	}
	for index, start := range d[:len(d)-1] {
		spans = append(spans, hashSpan{start.hash, uint32(slotCount)})
		slotCount += getSlotCount(uint64(math.Ceil(max(d[index+1].keyCount-start.keyCount, 0)))) + spanPaddingSlots
	}
	return spans, max(slotCount, getSlotCount(keyCount))
}

// measureDistribution returns the distribution of entries, or nil if their hashes are uniform.
func measureDistribution(entries []entry) distribution {
	const bucketBits, keysPerRank = 6, 32
	if len(entries) <= minSkewKeys {
		return nil
	}
	var counts [1 << bucketBits]uint32
	for index := range entries {
		counts[entries[index].hash[0]>>(64-bucketBits)]++
	}
	accumulateCounts(counts[:])
	keyCount, isUniform := float64(len(entries)), true
	for index, count := range counts {
		isUniform = isUniform && math.Abs(float64(count)-keyCount*float64(index+1)/float64(len(counts))) <= getSkewLimit(keyCount)
	}
	if isUniform {
		return nil
	}
	hashes := make([]uint64, len(entries))
	for index := range entries {
		hashes[index] = entries[index].hash[0]
	}
	slices.Sort(hashes)
	measured := distribution{{}}
	for index, hash := range hashes {
		if (index%keysPerRank == 0 || index == len(hashes)-1) && hash > measured[len(measured)-1].hash && hash < math.MaxUint64 {
			measured = append(measured, hashRank{hash, float64(index)})
		}
	}
	return append(measured, hashRank{math.MaxUint64, keyCount})
}

// getDistribution derives the distribution of a section from its slots.
func (r *run) getDistribution(sectionIndex int) distribution {
	s, spans := &r.sections[sectionIndex], r.spans[uint32(sectionIndex)]
	derived := distribution{{}}
	keysPerSlot := float64(s.keyCount) / max(float64(s.slotCount)-float64(len(spans)*spanPaddingSlots), 1)
	for index := 1; index < len(spans); index++ {
		derived = append(derived, hashRank{spans[index].firstHash, (float64(spans[index].firstSlot) - float64(index*spanPaddingSlots)) * keysPerSlot})
	}
	return append(derived, hashRank{math.MaxUint64, float64(s.keyCount)})
}

// sumDistributions returns the distribution of the keys of all parts.
func sumDistributions(parts []distribution) (sum distribution) {
	var hashes []uint64
	for _, part := range parts {
		for _, rank := range part {
			hashes = append(hashes, rank.hash)
		}
	}
	slices.Sort(hashes)
	for _, hash := range slices.Compact(hashes) {
		rank := hashRank{hash: hash}
		for _, part := range parts {
			rank.keyCount += part.getRank(hash)
		}
		sum = append(sum, rank)
	}
	return sum
}
