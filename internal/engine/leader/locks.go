package leader

import "github.com/hollowmere/fairlog/internal/storage/keyindex"

// lockTable has the one operation that may decide each key. An operation holds its key from the lookup until it
// is applied or refused, which makes the lookup atomic with the proposal.
// A restored tenant keeps its hashes, so they can equal those of another tenant.
//
// The hashes are keyed and uniform, so they select a bucket directly. A bucket is a list through operation.nextLock.
type lockTable struct {
	buckets []*operation // Its length is a power of two, and at least bucketsPerLock times count.
	count   int
	// peakCount is the highest count since the last shrink.
	peakCount int
}

const bucketsPerLock = 8

func newLockTable() lockTable { return lockTable{buckets: make([]*operation, bucketsPerLock)} }

func (l *lockTable) getBucket(hash keyindex.Hash) **operation {
	return &l.buckets[hash[0]&uint64(len(l.buckets)-1)]
}

// findLink returns the link that points to the holder of hash, or the nil link at the end of its bucket.
func (l *lockTable) findLink(t *tenant, hash keyindex.Hash) **operation {
	link := l.getBucket(hash)
	for *link != nil && ((*link).key.Hash != hash || (*link).tenant != t) {
		link = &(*link).nextLock
	}
	return link
}

func (l *lockTable) findHolder(t *tenant, hash keyindex.Hash) *operation { return *l.findLink(t, hash) }

// addHolder locks op's key, which must be free.
func (l *lockTable) addHolder(op *operation) {
	*l.findLink(op.tenant, op.key.Hash) = op
	l.count++
	l.peakCount = max(l.peakCount, l.count)
	if l.count*bucketsPerLock > len(l.buckets) {
		l.resize(2 * len(l.buckets))
	}
}

func (l *lockTable) removeHolder(op *operation) {
	*l.findLink(op.tenant, op.key.Hash) = op.nextLock
	op.nextLock = nil
	l.count--
}

// shrink halves a table that a past backlog has left too large for the CPU cache.
func (l *lockTable) shrink() {
	if len(l.buckets) > 8*bucketsPerLock*(l.peakCount+1) {
		l.resize(len(l.buckets) / 2)
	}
	l.peakCount = l.count
}

func (l *lockTable) resize(bucketCount int) {
	previous := l.buckets
	l.buckets = make([]*operation, bucketCount)
	for _, op := range previous {
		for op != nil {
			next := op.nextLock
			op.nextLock = nil
			*l.findLink(op.tenant, op.key.Hash) = op
			op = next
		}
	}
}
