package sdk

import (
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
)

// lastKeyTime is the timestamp of the newest key: Unix milliseconds, and a 12-bit fraction.
var lastKeyTime atomic.Uint64

// NewKey returns a new idempotency key: a UUIDv7 string. The keys of one process increase.
func NewKey() string { return newKeyAt(time.Now()) }

// newKeyAt replaces uuid.NewV7, which reads the clock under a process-wide mutex. The 62 random bits
// come from the runtime's ChaCha8 generator, which the operating system seeds.
func newKeyAt(now time.Time) string {
	clockTime := uint64(now.UnixMilli())<<12 | uint64(now.Nanosecond()%1e6)>>8
	for {
		previous := lastKeyTime.Load()
		if keyTime := max(clockTime, previous+1); lastKeyTime.CompareAndSwap(previous, keyTime) {
			const versionBits, variantBits = 0x7 << 12, 0b10 << 62
			var key uuid.UUID
			binary.BigEndian.PutUint64(key[:], keyTime>>12<<16|versionBits|keyTime&0xfff)
			binary.BigEndian.PutUint64(key[8:], variantBits|rand.Uint64()>>2)
			return key.String()
		}
	}
}
