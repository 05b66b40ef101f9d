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

// selectLookupPacing returns the pacing of op's next disk lookup.
func (op *operation) selectLookupPacing() keyindex.Pacing {
	if op.tenant.unpaidLookups.addLookups(op.set.loop.Now(), 0) > unpaidLookupBurst {
		op.isPaced = true
		return keyindex.Paced
	}
	return keyindex.Urgent
}

// refuseAsLate refuses an operation that has not had its lookups or its turn in time. If the pacing has delayed it,
// its lookups do not count: its retries would sustain the pacing.
func (op *operation) refuseAsLate(failure *fairlogv1.Failure) {
	op.isLate = true
	op.refuse(failure)
}

// countLookups adds disk lookups to op. They are unpaid once op has ended without a proposal.
// Lookups with a failure do not count, because one that expires in the queue reads nothing.
func (op *operation) countLookups(addedCount int, failure *fairlogv1.Failure) {
	if failure != nil || op.isPaced && op.isLate {
		return
	}
	if op.diskLookupCount += addedCount; op.diskLookupCount > 0 && op.stage == stageEnded {
		op.tenant.unpaidLookups.addLookups(op.set.loop.Now(), op.diskLookupCount)
		op.diskLookupCount = 0
	}
}
