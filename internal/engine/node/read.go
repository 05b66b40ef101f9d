package node

import (
	"errors"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// maxTenantQueries bounds a tenant's unanswered reads, lookups and trims.
const maxTenantQueries = 4096

// runQuery routes a request that changes no key, counts it against its tenant, and calls serve.
func runQuery[Result any](n *Node, tenantID uint64, done func(Result, *fairlogv1.Failure), serve func(*tenant, func(Result, *fairlogv1.Failure))) {
	n.routeRequest(tenantID, func(t *tenant, failure *fairlogv1.Failure) {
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
	t.leadership.confirmReads(func(failure *fairlogv1.Failure) {
		if failure == nil {
			failure = t.closed
		}
		done(failure)
	})
}

// checkStorageResult returns the failure of a storage call for the tenant, if it has one.
func (t *tenant) checkStorageResult(err error) *fairlogv1.Failure {
	switch err = t.node.checkStorageError(err); {
	case t.closed != nil:
		return t.closed // The log may have been dropped during the call.
	case err == nil:
		return nil
	case errors.Is(err, logstore.ErrBusy):
		return t.refuseAsThrottled(50*time.Millisecond, "the tenant has too many disk reads waiting")
	case errors.Is(err, logstore.ErrDamaged):
		return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "node %d: %v", t.node.id, err).WithRetryAfter(4 * tickPeriod)
	default:
		return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "node %d could not read its disk: %v", t.node.id, err).WithRetryAfter(time.Second)
	}
}

func refuseOffset(offset uint64, log *groupstate.Log) *fairlogv1.Failure {
	failure := fairlogv1.NewRefusal(fairlogv1.Reason_OFFSET_OUT_OF_RANGE, "offset %d is above the end offset %d", offset, log.EndOffset)
	if offset < log.Start.Offset {
		failure = fairlogv1.NewRefusal(fairlogv1.Reason_OFFSET_TRIMMED, "offset %d is below the start offset %d", offset, log.Start.Offset)
	}
	failure.StartOffset, failure.EndOffset = log.Start.Offset, log.EndOffset
	return failure
}

// Read implements nodeapi.Engine.
func (n *Node) Read(request nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) {
	runQuery(n, request.TenantID, done, func(t *tenant, done func(nodeapi.ReadResult, *fairlogv1.Failure)) {
		if request.Tailing && request.Offset < t.getApplied().EndOffset {
			t.readApplied(request, done)
			return
		}
		t.confirmReads(func(failure *fairlogv1.Failure) {
			if failure != nil {
				done(nodeapi.ReadResult{}, failure)
				return
			}
			t.readApplied(request, done)
		})
	})
}

func (t *tenant) readApplied(request nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) {
	n, log := t.node, t.getApplied()
	result := nodeapi.ReadResult{StartOffset: log.Start.Offset, EndOffset: log.EndOffset}
	if request.Offset < log.Start.Offset || request.Offset > log.EndOffset {
		done(result, refuseOffset(request.Offset, log))
		return
	}
	if request.Offset == log.EndOffset {
		done(result, nil)
		return
	}
	n.store.Logs.ReadAppends(t.logID, request.Offset, log.EndOffset, request.MaxBytes, t.record.Weight, func(appends []record.Append, err error) {
		failure := t.checkStorageResult(err)
		if t.closed == nil && errors.Is(err, logstore.ErrTrimmed) {
			failure = refuseOffset(request.Offset, t.getApplied())
		}
		if failure == nil {
			result.Appends = appends
		}
		done(result, failure)
	})
}

// watcher waits for a log to grow.
type watcher struct {
	notify func() // Nil once it has been canceled.
}

// Watch implements nodeapi.Engine.
func (n *Node) Watch(tenantID, offset uint64, notify func()) (cancel func()) {
	w := &watcher{notify: notify}
	var watched *tenant
	n.routeRequest(tenantID, func(t *tenant, failure *fairlogv1.Failure) {
		switch {
		case w.notify == nil:
		case failure != nil || offset != t.getApplied().EndOffset:
			notify()
		default:
			watched, t.watchers = t, append(t.watchers, w)
		}
	})
	return func() {
		w.notify = nil
		if watched != nil {
			watched.watchers = slices.DeleteFunc(watched.watchers, func(other *watcher) bool { return other == w })
		}
	}
}

// notifyWatchers wakes the watchers, all of which wait at what was the end offset.
func (t *tenant) notifyWatchers() {
	watchers := t.watchers
	t.watchers = nil
	for _, w := range watchers {
		if w.notify != nil {
			w.notify()
		}
	}
}
