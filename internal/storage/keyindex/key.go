package keyindex

import (
	"cmp"
	"encoding/binary"

	"github.com/dchest/siphash"
)

// Hash is the keyed 128-bit hash that identifies an idempotency key.
type Hash [2]uint64

// Key is an idempotency key in the form that the index uses.
type Key struct {
	Hash Hash
	// A lookup skips each run whose range of prefixes for the log excludes Prefix, so a time-ordered key skips all.
	Prefix Prefix

	absentFrom *runSummary // See MarkAbsentKeys.
}

// Value is what the index stores for a key. Of two values for one key the greater CommitTime wins,
// and on a tie the one that was stored first.
type Value struct {
	CommitTime  int64
	FirstOffset uint64
	Digest      uint64
	RecordCount uint32 // 0 marks a fence, whose token is CommitTime.
}

// discardedDigest, with RecordCount 0, marks a key whose append a recovery has lost. Such a key counts as absent.
// A higher digest with RecordCount 0 is the token of EncodeReplacedFence.
const discardedDigest = 1

// IsFence reports whether an append of the key needs CommitTime as its fence token.
func (v Value) IsFence() bool { return v.RecordCount == 0 && v.Digest != discardedDigest }

// Hasher derives keys with SipHash-2-4-128. It is safe for concurrent use.
type Hasher struct{ secret [2]uint64 }

// NewHasher returns a Hasher. All nodes of a cluster must use the same secret, for its whole life.
func NewHasher(secret [16]byte) Hasher {
	return Hasher{[2]uint64{binary.LittleEndian.Uint64(secret[:8]), binary.LittleEndian.Uint64(secret[8:])}}
}

// MakeKey hashes the little-endian tenantID followed by raw.
func (h Hasher) MakeKey(tenantID uint64, raw []byte) Key {
	var buffer [8 + 256]byte
	message := append(binary.LittleEndian.AppendUint64(buffer[:0], tenantID), raw...)
	var key Key
	key.Hash[0], key.Hash[1] = siphash.Hash128(h.secret[0], h.secret[1], message)
	key.Prefix = makePrefix(raw)
	return key
}

func compareHashes(a, b Hash) int {
	if a[0] != b[0] {
		return cmp.Compare(a[0], b[0])
	}
	return cmp.Compare(a[1], b[1])
}
