package leader

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

// The disk lookups of an append bypass the disk's budget, and admission bounds them by the tenant's share. It does not
// count duplicates, mismatches and other refusals, so a tenant's lookups are paced while it has many of those.
const (
	unpaidLookupRate  = 100
	unpaidLookupBurst = 1000
)

// lookupDebt counts the disk lookups of a tenant's operations that have ended without a proposal. It falls by unpaidLookupRate.
type lookupDebt struct {
	lookupCount float64
	updatedAt   time.Duration
}

// addLookups returns the new count. Its upper bound ends the pacing soon after a flood.
func (d *lookupDebt) addLookups(now time.Duration, addedCount int) float64 {
	remainingCount := max(d.lookupCount-unpaidLookupRate*(now-d.updatedAt).Seconds(), 0)
	d.lookupCount, d.updatedAt = min(remainingCount+float64(addedCount), unpaidLookupBurst+unpaidLookupRate), now
	return d.lookupCount
}

// selectLookupPacing returns the pacing of the next disk lookup of an operation.
func (t *tenant) selectLookupPacing() keyindex.Pacing {
	if t.unpaidLookups.addLookups(t.set.loop.Now(), 0) > unpaidLookupBurst {
		return keyindex.Paced
	}
	return keyindex.Urgent
}

// countLookups adds disk lookups to op. They are unpaid once op has ended without a proposal.
// Lookups with a failure do not count: one that expires in the queue reads nothing, and its retries would sustain the pacing.
func (op *operation) countLookups(addedCount int, failure *fairlogv1.Failure) {
	if failure != nil {
		return
	}
	if op.diskLookupCount += addedCount; op.diskLookupCount > 0 && op.stage == stageEnded {
		op.tenant.unpaidLookups.addLookups(op.set.loop.Now(), op.diskLookupCount)
		op.diskLookupCount = 0
	}
}
