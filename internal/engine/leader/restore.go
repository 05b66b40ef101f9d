package leader

import (
	"cmp"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

func (t *tenant) makeKey(raw []byte) keyindex.Key {
	if t.keyHasher != nil {
		return t.keyHasher.MakeKey(raw)
	}
	return t.set.hasher.MakeKey(t.record.Id, raw)
}

// getRawKey returns the idempotency key that op decides.
func (op *operation) getRawKey() []byte {
	if op.request != nil {
		return op.request.Key
	}
	return op.resolve.query.Key
}

func refuseAsRestoring(record *metadatapb.Tenant) *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_MOVING, "the restore of tenant %q has not finished", record.Name).
		WithRetryAfter(time.Second)
}

// RestoreLog implements nodeapi.Restorer.
func (s *Set) RestoreLog(step nodeapi.RestoreStep, done func(nodeapi.RestoreResult, *fairlogv1.Failure)) {
	target, failure := s.openRestore(step.TenantID)
	if failure != nil {
		done(nodeapi.RestoreResult{}, failure)
		return
	}
	t, isAnswered := target.target, false
	answer := func(failure *fairlogv1.Failure) {
		if !isAnswered {
			isAnswered, t.answerRestoreStep = true, nil
			log := t.getApplied()
			done(nodeapi.RestoreResult{
				StartOffset: log.Start.Offset, EndOffset: t.endOffset, LastTime: log.LastTime, IsFilled: target.IsActivated(),
			}, cmp.Or(t.closed, failure))
		}
	}
	t.answerRestoreStep = answer
	target.runRestoreStep(step, answer)
}

func (s *Set) openRestore(tenantID uint64) (Import, *fairlogv1.Failure) {
	record := s.metadata.GetTenant(tenantID)
	if record == nil {
		return Import{}, refuseAsUnknownTenant(tenantID)
	}
	switch leadership := s.findLeadership(record.GroupId); {
	case leadership == nil:
		return Import{}, s.RefuseAsNotLeader(record.GroupId)
	case !metadata.IsRestoring(record) || leadership.getTenant(record, record.LogId).answerRestoreStep != nil:
		return Import{}, newRestoreConflict("another call is restoring tenant %q", record.Name)
	case leadership.group.IsReadOnly():
		return Import{}, leadership.CheckWritable()
	case leadership.spaceLevel != storage.SpaceAvailable:
		return Import{}, fairlogv1.NewRefusal(fairlogv1.Reason_DISK_FULL, "the disks of group %d are too full for a restore",
			leadership.groupID)
	default:
		return leadership.openImport(record, record.LogId), leadership.CheckCommitting()
	}
}

func newRestoreConflict(format string, arguments ...any) *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, format, arguments...).WithRetryAfter(time.Second)
}

func (i Import) runRestoreStep(step nodeapi.RestoreStep, done func(*fairlogv1.Failure)) {
	t := i.target
	continueWith := func(next func()) func(bool) {
		return func(isCommitted bool) {
			if isCommitted {
				next()
			} else {
				done(fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "group %d has not committed a step of the restore", t.leadership.groupID))
			}
		}
	}
	succeed := continueWith(func() { done(nil) })
	end := logstore.Boundary{Offset: t.endOffset, Byte: t.endByte}
	start := end
	if len(step.Appends) > 0 {
		first := &step.Appends[0]
		start = logstore.Boundary{Offset: first.FirstOffset, Byte: first.FirstByte, PreviousCommitTime: first.CommitTime}
	} else if step.Log != nil {
		start = step.Log.Start
	}
	// A recovery by release 77f9a9b can have continued the log at a lower byte position, so later ones are assigned again.
	wasRecovered := len(t.record.Epochs) > 0
	if wasRecovered && start.Offset >= end.Offset {
		start.Byte = max(start.Byte, end.Byte)
	}
	activateFrom := func(start logstore.Boundary) {
		if step.Log.EndOffset != end.Offset || !isBetween(start, t.getApplied().Start, end) {
			done(i.refuseAsMismatch())
			return
		}
		step.Log.Start.Byte = start.Byte
		i.Activate(groupstate.Restore, step.Log, succeed)
	}
	switch {
	case i.IsActivated() || len(step.Appends)+len(step.KeyPage) == 0 && step.Log == nil:
		t.leadership.ConfirmProposals(done)
	case start.Offset > end.Offset && (start.Byte > end.Byte || wasRecovered):
		i.SkipTo(start, continueWith(func() { i.runRestoreStep(step, done) }))
	case len(step.KeyPage) > 0:
		i.StoreKeys(step.KeyPage, succeed)
	case step.Log == nil && start.Offset == end.Offset && start.Byte == end.Byte:
		assignBytePositions(step.Appends, end.Byte)
		i.StoreAppends(step.Appends, succeed)
	case step.Log == nil:
		done(i.refuseAsMismatch())
	case wasRecovered && start.Offset > 0:
		t.findBoundary(logstore.BoundaryLimit{Offset: start.Offset}, func(found logstore.Boundary, _ archive.NextBoundaries, failure *fairlogv1.Failure) {
			if start.Byte = found.Byte; failure != nil {
				done(failure)
			} else {
				activateFrom(start)
			}
		})
	default:
		activateFrom(start)
	}
}

func (i Import) refuseAsMismatch() *fairlogv1.Failure {
	t := i.target
	return fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION, "the request does not match tenant %q, which has the offsets %d to %d",
		t.record.Name, t.getApplied().Start.Offset, t.endOffset)
}

// assignBytePositions makes appends consecutive from firstByte on.
func assignBytePositions(appends []record.Append, firstByte uint64) {
	for index := range appends {
		appends[index].FirstByte = firstByte
		firstByte += uint64(appends[index].GetStoredSize())
	}
}

func isBetween(b, first, last logstore.Boundary) bool {
	return b.Offset >= first.Offset && b.Offset <= last.Offset && b.Byte >= first.Byte && b.Byte <= last.Byte
}
