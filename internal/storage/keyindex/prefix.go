package keyindex

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// Prefix is the first 16 bytes of a raw key, zero-padded, as a big-endian number. It holds the milliseconds of a
// UUIDv7 string, and the time of a ULID after a label of up to 6 bytes.
type Prefix struct{ high, low uint64 }

func makePrefix(raw []byte) Prefix {
	var padded [16]byte
	copy(padded[:], raw)
	return Prefix{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}
}

func (p Prefix) isBelow(other Prefix) bool {
	_, borrow := bits.Sub64(p.low, other.low, 0)
	_, borrow = bits.Sub64(p.high, other.high, borrow)
	return borrow != 0
}

// prefixRange holds inclusive limits of the prefixes of a set of keys.
type prefixRange struct{ first, last Prefix }

var emptyPrefixRange = prefixRange{first: Prefix{math.MaxUint64, math.MaxUint64}}

func (r *prefixRange) includeRange(other prefixRange) {
	if other.first.isBelow(r.first) {
		r.first = other.first
	}
	if r.last.isBelow(other.last) {
		r.last = other.last
	}
}

func (r *prefixRange) overlaps(other prefixRange) bool {
	return !r.last.isBelow(other.first) && !other.last.isBelow(r.first)
}
