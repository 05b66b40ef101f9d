package keyindex

import (
	"math/bits"
	"math/rand/v2"
)

// filterBuilder builds the filters of partitions, one at a time.
type filterBuilder struct {
	// equations[i] is zero, or an equation whose first row is i.
	equations []coefficients
	random    *rand.PCG // Fills the rows that no equation determines.
}

func newFilterBuilder(maxGroupCount int, seed uint64) *filterBuilder {
	return &filterBuilder{equations: make([]coefficients, 8*maxGroupCount), random: rand.NewPCG(seed, 0)}
}

func (b *filterBuilder) addKey(slot uint32, hash Hash) {
	row, added := 8*getRowGroup(slot), makeCoefficients(hash)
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

// solveFilter returns the filter of the keys since the last call, by back substitution.
func (b *filterBuilder) solveFilter(groupCount, columnCount int) filter {
	solved := newFilter(groupCount, columnCount)
	stride := solved.getHeadColumnCount()
	var storage [maxColumns]coefficients
	columns := storage[:columnCount] // The last 128 solved bits of each column.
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
		if group := row / 8; row%8 == 0 {
			for index, column := range columns[:stride] {
				solved.data[group*stride+index] = byte(column.low)
			}
			for index := stride; index < columnCount; index++ {
				solved.data[index*groupCount+group] = byte(columns[index].low)
			}
		}
	}
	clear(b.equations)
	return solved
}
