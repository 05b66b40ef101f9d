package leader

import (
	"cmp"
	"errors"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/wire/importkey"
)

const (
	// fenceRate and fenceBurst limit the fences that one tenant writes, whatever its share.
	fenceRate  = 2000
	fenceBurst = 4000
	// fullDiskFenceRate applies while fences come out of the disks' reserve.
	fullDiskFenceRate = fenceRate / 100
	// maxLookupQueueTime leaves the rest of maxQueueTime to the disk read and to admission.
	maxLookupQueueTime = maxQueueTime / 2
)

// resolution is the part of an operation that is particular to ResolveKey.
type resolution struct {
	query      nodeapi.KeyQuery
	done       func(*fairlogv1.KeyResponse, *fairlogv1.Failure)
	fenceToken uint64
}

// QueryKey implements nodeapi.Shard.
func (s *Set) QueryKey(query nodeapi.KeyQuery, done func(*fairlogv1.KeyResponse, *fairlogv1.Failure)) {
	if query.Resolve {
		now := s.loop.Now()
		op := &operation{set: s, resolve: &resolution{query: query, done: done}, arrivedAt: now, deadline: now + commitTimeout}
		op.key = s.hasher.MakeKey(query.TenantID, query.Key)
		s.routeRequest(query.TenantID, op.start)
		return
	}
	runQuery(s, query.TenantID, done, func(t *tenant, done func(*fairlogv1.KeyResponse, *fairlogv1.Failure)) {
		t.confirmReads(func(failure *fairlogv1.Failure) {
			if failure != nil {
				done(nil, failure)
				return
			}
			t.loadKey(t.makeKey(query.Key), keyindex.Paced, func(value keyindex.Value, found bool, failure *fairlogv1.Failure) {
				if failure != nil {
					done(nil, failure)
					return
				}
				done(t.describeKey(value, found, query), nil)
			})
		})
	})
}

// loadKey looks a key up in the applied state, on disk if need be.
func (t *tenant) loadKey(key keyindex.Key, pacing keyindex.Pacing, done func(value keyindex.Value, found bool, failure *fairlogv1.Failure)) {
	t.set.keys.LoadBefore(t.set.loop.Now()+maxLookupQueueTime, pacing, t.logID, key, func(value keyindex.Value, found bool, err error) {
		done(value, found, t.checkLookupResult(err))
	})
}

// checkLookupResult is checkStorageResult for a lookup in the key index.
func (t *tenant) checkLookupResult(err error) *fairlogv1.Failure {
	if errors.Is(err, keyindex.ErrBusy) {
		return t.refuseAsThrottled(overloadRetryDelay, err.Error())
	}
	return t.checkStorageResult(err)
}

func (t *tenant) describeKey(value keyindex.Value, found bool, query nodeapi.KeyQuery) *fairlogv1.KeyResponse {
	switch {
	case found && value.RecordCount > 0:
		return &fairlogv1.KeyResponse{State: fairlogv1.KeyResponse_STORED, FirstOffset: value.FirstOffset, RecordCount: value.RecordCount}
	case t.mayHaveForgotten(query):
		return &fairlogv1.KeyResponse{State: fairlogv1.KeyResponse_EXPIRED}
	default:
		return &fairlogv1.KeyResponse{State: fairlogv1.KeyResponse_NOT_FOUND}
	}
}

// mayHaveForgotten reports whether the key of query may have expired. Without a FirstSentTime, it can be of any age.
// An import detects the expiry of its keys from their order, and must be able to fence them in any log.
func (t *tenant) mayHaveForgotten(query nodeapi.KeyQuery) bool {
	if query.FirstSentTime == 0 {
		return t.getApplied().GetKeyHorizonDate() != 0 && !importkey.IsReserved(query.Key)
	}
	return t.isKeyExpired(query.FirstSentTime)
}

// resolveKey answers from the key's applied state, or proposes a fence.
func (op *operation) resolveKey(value keyindex.Value, found bool) {
	t, leadership := op.tenant, op.tenant.leadership
	response := t.describeKey(value, found, op.resolve.query)
	answer := func() { op.reportResolution(response, nil) }
	if response.State == fairlogv1.KeyResponse_STORED {
		op.endIfLeading(answer)
		return
	}
	if response.State == fairlogv1.KeyResponse_EXPIRED {
		op.endConfirmed(answer)
		return
	}
	if failure := cmp.Or(leadership.CheckWritable(), leadership.CheckCommitting()); failure != nil {
		op.refuse(failure)
		return
	}
	rate := float64(fenceRate)
	if leadership.spaceLevel == storage.SpaceFull {
		rate = fullDiskFenceRate
	}
	if delay := t.fenceLimit.Take(op.set.loop.Now(), 1, rate, fenceBurst); delay > 0 {
		op.refuse(t.refuseAsThrottled(delay, "the tenant is over its rate of ResolveKey fences"))
		return
	}
	t.ensureLog()
	commitTime := t.assignCommitTime()
	leadership.clock.isCurrent = false // A transfer can hold the batch. An append that joins it later must not get this older time.
	op.resolve.fenceToken = uint64(commitTime)
	leadership.next.draft.Commands = leadership.next.draft.Commands.Fence(t.logID, op.resolve.query.Key, commitTime)
	op.markProposed()
}

func (op *operation) reportResolution(response *fairlogv1.KeyResponse, failure *fairlogv1.Failure) {
	op.answered = true
	op.resolve.done(response, failure)
}
