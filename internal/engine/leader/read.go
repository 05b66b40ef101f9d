package leader

import (
	"cmp"
	"errors"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// maxTenantQueries bounds a tenant's unanswered reads, lookups and trims.
const maxTenantQueries = 4096

// repairRetryDelay is the usual time in which a damaged append is repaired.
const repairRetryDelay = 200 * time.Millisecond

// runQuery routes a request that changes no key, counts it against its tenant, and calls serve.
func runQuery[Result any](s *Set, tenantID uint64, done func(Result, *fairlogv1.Failure), serve func(*tenant, func(Result, *fairlogv1.Failure))) {
	s.routeRequest(tenantID, func(t *tenant, failure *fairlogv1.Failure) {
		if failure == nil && t.queryCount >= maxTenantQueries {
			failure = t.refuseAsThrottled(20*time.Millisecond, "the tenant has too many reads waiting")
		}
		if failure != nil {
			var zero Result
			done(zero, failure)
			return
		}
		t.queryCount++
		serve(t, func(result Result, failure *fairlogv1.Failure) {
			t.queryCount--
			done(result, failure)
		})
	})
}

// confirmReads is the leadership's barrier. It also fails if the tenant has left meanwhile, since
// another group may then have acknowledged newer writes.
func (t *tenant) confirmReads(done func(*fairlogv1.Failure)) {
	t.leadership.ConfirmReads(func(failure *fairlogv1.Failure) {
		if failure == nil {
			failure = t.closed
		}
		done(failure)
	})
}

// checkStorageResult returns the failure of a storage call for the tenant, if it has one.
func (t *tenant) checkStorageResult(err error) *fairlogv1.Failure {
	switch err = t.set.host.CheckStorageError(err); {
	case t.closed != nil:
		return t.closed // The log may have been dropped during the call.
	case err == nil:
		return nil
	case errors.Is(err, logstore.ErrBusy):
		return t.refuseAsThrottled(50*time.Millisecond, "the tenant has too many disk reads waiting")
	case errors.Is(err, logstore.ErrDamaged):
		failure := fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "node %d: %v", t.set.nodeID, err)
		failure.LeaderNodeId = t.set.nodeID // So that a client keeps the route, which the group's other tenants share.
		return failure.WithRetryAfter(repairRetryDelay)
	default:
		return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "node %d could not read its disk: %v", t.set.nodeID, err).WithRetryAfter(time.Second)
	}
}

func (t *tenant) refuseOffset(offset uint64, log *groupstate.Log) *fairlogv1.Failure {
	failure := fairlogv1.NewRefusal(fairlogv1.Reason_OFFSET_OUT_OF_RANGE, "offset %d is above the end offset %d", offset, log.EndOffset)
	if offset < log.Start.Offset {
		failure = fairlogv1.NewRefusal(fairlogv1.Reason_OFFSET_TRIMMED, "offset %d is below the start offset %d", offset, log.Start.Offset)
	}
	failure.StartOffset, failure.EndOffset = log.Start.Offset, log.EndOffset
	failure.LogEpoch = metadata.GetClientLogEpoch(t.record)
	return failure
}

// maxUnconfirmedTailTime is how long after Leadership.confirmedAt a tail needs no read barrier. A new leader
// waits as long before it confirms a deletion.
const maxUnconfirmedTailTime = 100 * time.Millisecond

// Read implements nodeapi.Shard.
func (s *Set) Read(request nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) {
	runQuery(s, request.TenantID, done, func(t *tenant, done func(nodeapi.ReadResult, *fairlogv1.Failure)) {
		confirmationAge := s.loop.Now() - t.leadership.confirmedAt
		hasLedRecently := confirmationAge < maxUnconfirmedTailTime
		if confirmationAge < request.QueueTime || request.Tailing && hasLedRecently && request.Offset < t.getApplied().EndOffset {
			t.readApplied(request, done)
			return
		}
		t.confirmReads(func(failure *fairlogv1.Failure) {
			switch {
			case failure != nil:
				done(nodeapi.ReadResult{}, failure)
			case request.Stream != nil:
				t.readStream(request, done)
			case request.SinceTime != 0 && request.SkipsArchive &&
				endsInArchive(t.getApplied(), logstore.BoundaryLimit{CommitTime: t.getApplied().Timeline.Cuts.FindCommitTime(request.SinceTime)}):
				done(nodeapi.ReadResult{}, nodeapi.ArchiveSkipped)
			case request.SinceTime != 0:
				t.readSince(request, done)
			default:
				t.readApplied(request, done)
			}
		})
	})
}

func (t *tenant) readApplied(request nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) {
	t.readLog(t.getApplied(), request, done)
}

// readLog reads from log, which is the applied state or, for a read at its end offset, an earlier copy of it.
func (t *tenant) readLog(log *groupstate.Log, request nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) {
	s := t.set
	result := nodeapi.ReadResult{
		StartOffset: log.Start.Offset, EndOffset: log.EndOffset, LogEpoch: metadata.GetClientLogEpoch(t.record),
		TimeCuts: log.Timeline.Cuts,
	}
	if request.SinceTime != 0 {
		request.Offset = max(request.Offset, log.Start.Offset)
		request.LogEpoch = cmp.Or(request.LogEpoch, result.LogEpoch)
		result.Offset = request.Offset
	}
	if failure := t.checkPosition(request.LogEpoch, request.Offset); failure != nil {
		done(result, failure)
		return
	}
	if request.Offset < log.Start.Offset || request.Offset > log.EndOffset {
		done(result, t.refuseOffset(request.Offset, log))
		return
	}
	if request.Offset == log.EndOffset {
		done(result, nil)
		return
	}
	if request.Offset < log.GetLocalStart().Offset {
		if result.IsArchived = true; request.SkipsArchive {
			done(result, nodeapi.ArchiveSkipped)
		} else {
			t.readArchived(request, result, done)
		}
		return
	}
	s.logs.ReadAppends(t.logID, request.Offset, log.EndOffset, request.MaxBytes, t.record.Weight, func(appends []record.Append, err error) {
		failure := t.checkStorageResult(err)
		if t.closed == nil && errors.Is(err, logstore.ErrTrimmed) && request.Offset < t.getApplied().GetLocalStart().Offset {
			t.readApplied(request, done) // A trim or an eviction has overtaken the read.
			return
		}
		if failure == nil {
			result.Appends = appends
		}
		if done(result, failure); request.ReadAccount != nil {
			s.logs.PauseReads(t.logID, request.ReadAccount.GetDelay())
		}
	})
}
