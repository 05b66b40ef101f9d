package keyindex

import (
	"encoding/binary"
	"math/bits"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

// A filter is a homogeneous ribbon filter (Dillinger and Walzer, 2021): a bit matrix with one
// row per slot. A key selects a subset of the 128 rows that start at its slot, and matches if they
// XOR to zero. Construction cannot fail, and each column halves the false-positive rate.
//
// Each partition of a run's slots has its own filter, so it is built, stored and loaded alone.
const (
	ribbonSlots = 128
	// partitionSlots makes a column a little under 4 KiB, so that little is lost to the allocator's size classes.
	partitionSlots = 32_000
	// headColumns is the number of columns that are interleaved, so one read of 128 bytes rejects 255 of 256 keys.
	headColumns = 8
	minColumns  = 14
	maxColumns  = 20
	// headWindowBytes covers the 16 words that mayContain loads from the interleaved columns.
	headWindowBytes = ribbonSlots + 8
)

// filter has the first columnCount columns of a partition's matrix. The zero value matches every key.
//
// Rows are stored in groups of 8, with one byte for each column. The first headColumns columns are
// stored group by group, and each further column follows them whole.
type filter struct {
	data        []byte // Has headWindowBytes of spare capacity.
	groupCount  uint16
	columnCount uint8
}

func newFilter(groupCount, columnCount int) filter {
	sizeBytes := groupCount * columnCount
	return filter{make([]byte, sizeBytes, sizeBytes+headWindowBytes), uint16(groupCount), uint8(columnCount)}
}

// getSlotCount returns the number of slots for keyCount keys: 7% more. With fewer, some regions
// have as many equations as rows and match every key (journal/key-index.md).
func getSlotCount(keyCount uint64) uint64 { return keyCount + (7*keyCount+99)/100 }

// chooseColumnCount gives more columns to a run with a small fraction of all keys. Its false
// positives cost as much as those of a large run, and its columns cost less memory.
func chooseColumnCount(runKeyCount, totalKeyCount uint64) int {
	return min(maxColumns, minColumns+bits.Len64(totalKeyCount/(10*max(runKeyCount, 1))))
}

// getRowGroup returns the index in its partition of the first group of rows that a key in slot can select.
func getRowGroup(slot uint32) int { return int(slot % partitionSlots / 8) }

func (f *filter) getHeadColumnCount() int { return min(int(f.columnCount), headColumns) }

// narrowTo returns a filter with at most columnCount of the columns. f.data may lack the other whole columns.
func (f *filter) narrowTo(columnCount int) filter {
	if columnCount == 0 {
		return filter{}
	}
	narrow := newFilter(int(f.groupCount), min(columnCount, int(f.columnCount)))
	stride, sourceStride := narrow.getHeadColumnCount(), f.getHeadColumnCount()
	if stride == sourceStride {
		copy(narrow.data, f.data)
		return narrow
	}
	for group := range int(f.groupCount) { // Each word also writes into the next group.
		word := binary.LittleEndian.Uint64(f.data[group*sourceStride:][:8])
		binary.LittleEndian.PutUint64(narrow.data[group*stride:][:8], word)
	}
	return narrow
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
	headMasks [16]uint64 // Each byte of the coefficients, repeated for each interleaved column.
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
func (f *filter) prefetchGroup(group int) {
	if stride := f.getHeadColumnCount(); stride > 0 {
		cpucache.PrefetchSlice(f.data[group*stride:][:ribbonSlots/8*stride])
	}
}

// mayContain returns false only if the key of query, whose rows start at group, was not added.
func (f *filter) mayContain(group int, query *filterQuery) bool {
	stride := f.getHeadColumnCount()
	if stride == 0 {
		return true
	}
	head := (*[headWindowBytes]byte)(f.data[group*stride:][:headWindowBytes])
	var sum uint64
	for index := range query.headMasks {
		sum ^= binary.LittleEndian.Uint64(head[index*stride&(ribbonSlots-1):]) & query.headMasks[index]
	}
	sum ^= sum >> 4
	sum ^= sum >> 2
	sum ^= sum >> 1
	if sum&0x0101010101010101<<(8*(headColumns-stride)&63) != 0 { // The shift drops the bytes of the next group.
		return false
	}
	for column := headColumns; column < int(f.columnCount); column++ {
		rows := f.data[column*int(f.groupCount)+group:][:16]
		if bits.OnesCount64(binary.LittleEndian.Uint64(rows)&query.low^binary.LittleEndian.Uint64(rows[8:])&query.high)&1 != 0 {
			return false
		}
	}
	return true
}
