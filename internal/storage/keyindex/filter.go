package keyindex

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

// A run's filter is a homogeneous ribbon filter (Dillinger and Walzer, 2021): a bit matrix with one
// row per slot. A key selects a subset of the 128 rows that start at its slot, and matches if they
// XOR to zero. Construction cannot fail, and each column halves the false-positive rate.
//
// Slots ascend with (log, hash), so the matrix is solved one partition at a time as a run is written.
const (
	ribbonSlots    = 128
	partitionSlots = 1 << 15
	// headColumns is the number of columns in the first plane. They are interleaved, so one read of 128
	// bytes rejects 255 of 256 keys. Each further plane holds one column.
	headColumns = 8
	minColumns  = 14
	maxColumns  = 20
)

// filter is a list of planes. Any prefix of the list is a valid, less selective filter.
type filter [][]byte

// getSlotCount returns the number of slots for keyCount keys: 7% more. With fewer, some regions
// have as many equations as rows and match every key (journal/key-index.md).
func getSlotCount(keyCount uint64) uint64 { return keyCount + (7*keyCount+99)/100 }

// chooseColumnCount gives more columns to a run with a small fraction of all keys. Its false
// positives cost as much as those of a large run, and its columns cost less memory.
func chooseColumnCount(runKeyCount, totalKeyCount uint64) int {
	return min(maxColumns, minColumns+bits.Len64(totalKeyCount/(10*max(runKeyCount, 1))))
}

// getRowGroup returns the index of the first group of 8 rows that a key in slot can select.
// ribbonSlots rows of padding follow each partition.
func getRowGroup(slot uint32) int {
	return int(slot/8) + int(slot/partitionSlots)*(ribbonSlots/8)
}

func getPlaneBytes(slotCount uint32, planeIndex int) int {
	groupCount := getRowGroup(slotCount-1) + ribbonSlots/8
	if planeIndex == 0 {
		return groupCount * headColumns
	}
	return groupCount
}

// coefficients is a bit set of rows, relative to a first row.
type coefficients struct{ low, high uint64 }

func mixBits(value uint64) uint64 {
	high, low := bits.Mul64(value^0x9e3779b97f4a7c15, 0xd1342543de82ef95)
	return high ^ low
}

func makeCoefficients(hash Hash) coefficients {
	low := mixBits(hash[0]) ^ hash[1]
	return coefficients{low, mixBits(low) ^ hash[0]}
}

// filterQuery is the part of a filter lookup that is the same for all runs.
type filterQuery struct {
	coefficients
	headMasks [16]uint64 // Each byte of the coefficients, repeated for each column of the first plane.
}

func (q *filterQuery) setHash(hash Hash) {
	q.coefficients = makeCoefficients(hash)
	low, high := q.low, q.high
	for index := range 8 {
		q.headMasks[index] = low & 0xff * 0x0101010101010101
		q.headMasks[index+8] = high & 0xff * 0x0101010101010101
		low, high = low>>8, high>>8
	}
}

// prefetchGroup prefetches what mayContain reads first.
func (f filter) prefetchGroup(group int) {
	if len(f) > 0 {
		cpucache.PrefetchSlice(f[0][group*headColumns:][:128])
	}
}

// mayContain returns false only if the key of query, whose rows start at group, was not added.
func (f filter) mayContain(group int, query *filterQuery) bool {
	if len(f) == 0 {
		return true
	}
	head := (*[128]byte)(f[0][group*headColumns:])
	var sum uint64
	for index := range query.headMasks {
		sum ^= binary.LittleEndian.Uint64(head[index*8:]) & query.headMasks[index]
	}
	sum ^= sum >> 4
	sum ^= sum >> 2
	sum ^= sum >> 1
	if sum&0x0101010101010101 != 0 {
		return false
	}
	for _, plane := range f[1:] {
		rows := plane[group : group+16]
		if bits.OnesCount64(binary.LittleEndian.Uint64(rows)&query.low^binary.LittleEndian.Uint64(rows[8:])&query.high)&1 != 0 {
			return false
		}
	}
	return true
}

// filterBuilder builds a filter from keys in ascending slot order.
type filterBuilder struct {
	filter    filter
	partition int
	// equations[i] is zero, or an equation of the current partition whose first row is i.
	equations []coefficients
	random    *rand.PCG // Fills the rows that no equation determines.
}

func newFilterBuilder(slotCount uint32, columnCount int, seed uint64) *filterBuilder {
	builder := &filterBuilder{
		filter:    make(filter, 1+columnCount-headColumns),
		equations: make([]coefficients, min(slotCount, partitionSlots)+ribbonSlots),
		random:    rand.NewPCG(seed, uint64(slotCount)),
	}
	for index := range builder.filter {
		builder.filter[index] = make([]byte, getPlaneBytes(slotCount, index))
	}
	return builder
}

func (b *filterBuilder) addKey(slot uint32, hash Hash) {
	for b.partition < int(slot/partitionSlots) {
		b.solvePartition()
	}
	row := int(slot % partitionSlots &^ 7)
	added := makeCoefficients(hash)
	for {
		if added.low == 0 {
			if added.high == 0 {
				return // Earlier equations imply this one.
			}
			added, row = coefficients{low: added.high}, row+64
		}
		shift := uint(bits.TrailingZeros64(added.low)) & 63
		added = coefficients{added.low>>shift | added.high<<1<<(63-shift), added.high >> shift}
		row += int(shift)
		existing := &b.equations[row]
		if existing.low == 0 {
			*existing = added
			return
		}
		added = coefficients{added.low ^ existing.low, added.high ^ existing.high}
	}
}

// solvePartition fills the current partition by back substitution. It returns false if there is none left.
func (b *filterBuilder) solvePartition() bool {
	firstGroup := b.partition * (partitionSlots + ribbonSlots) / 8
	groupCount := min((partitionSlots+ribbonSlots)/8, len(b.filter[1])-firstGroup)
	if groupCount <= 0 {
		return false
	}
	var storage [maxColumns]coefficients
	columns := storage[:headColumns+len(b.filter)-1] // The last 128 solved bits of each column.
	for row := groupCount*8 - 1; row >= 0; row-- {
		equation := b.equations[row]
		var freeBits uint64
		if equation.low == 0 {
			freeBits = b.random.Uint64()
		}
		for index, column := range columns {
			low, high := column.low<<1, column.high<<1|column.low>>63
			parity := uint64(bits.OnesCount64(low&equation.low ^ high&equation.high))
			columns[index] = coefficients{low | (parity^freeBits)&1, high}
			freeBits >>= 1
		}
		if row%8 == 0 {
			b.storeGroup(firstGroup+row/8, columns)
		}
	}
	clear(b.equations)
	b.partition++
	return true
}

func (b *filterBuilder) storeGroup(group int, columns []coefficients) {
	for index, column := range columns[:headColumns] {
		b.filter[0][group*headColumns+index] = byte(column.low)
	}
	for index, column := range columns[headColumns:] {
		b.filter[1+index][group] = byte(column.low)
	}
}

func (b *filterBuilder) finishFilter() filter {
	for b.solvePartition() {
	}
	return b.filter
}

// enforceFilterBudget removes planes until the filters of runs fit in budgetBytes, and returns their
// size. Each step removes the plane that frees the most bytes per added false positive.
func enforceFilterBudget(runs []*run, budgetBytes uint64) uint64 {
	var totalBytes uint64
	for _, r := range runs {
		for index := range r.filter {
			totalBytes += uint64(getPlaneBytes(r.slotCount, index))
		}
	}
	for totalBytes > budgetBytes {
		var selected *run
		for _, r := range runs {
			if len(r.filter) > 0 && (selected == nil ||
				uint64(r.slotCount)<<len(r.filter) > uint64(selected.slotCount)<<len(selected.filter)) {
				selected = r
			}
		}
		last := len(selected.filter) - 1
		totalBytes -= uint64(getPlaneBytes(selected.slotCount, last))
		selected.filter[last] = nil
		selected.filter = selected.filter[:last]
	}
	return totalBytes
}
