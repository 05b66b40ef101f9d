package sim

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/record"
)

// deferredAppend is an append that a recovery has applied to another log than the tenant's current one.
type deferredAppend struct {
	tenantID uint64
	groupID  uint32
	envelope record.Append
	// skippingMachine, if set, has not applied the append. Its log keeps the offsets only if it skips them as trimmed.
	skippingMachine *machine
	targetLogID     uint64 // Of that log.
}

func (s *simulation) deferAppend(t *tenant, envelope record.Append) {
	if groupID := s.model.applyingGroupID; s.metadata.GetGroup(groupID).GetRecovery() != nil {
		envelope.Key, envelope.Headers, envelope.Body = slices.Clone(envelope.Key), slices.Clone(envelope.Headers), nil
		deferred := deferredAppend{tenantID: t.id, groupID: groupID, envelope: envelope}
		s.model.deferredAppends, s.model.sourceAppends = append(s.model.deferredAppends, deferred), append(s.model.sourceAppends, deferred)
	}
}

// observeSourceAppends adds to the model the unconfirmed appends that a finished recovery has copied from the source of a move.
func (s *simulation) observeSourceAppends() {
	s.model.sourceAppends = slices.DeleteFunc(s.model.sourceAppends, func(a deferredAppend) bool {
		t, current := s.model.tenantsByID[a.tenantID], s.metadata.GetTenant(a.tenantID)
		period := s.model.soleVoters[current.GetGroupId()]
		if current == nil || period == nil || s.metadata.GetGroup(current.GroupId).Recovery != nil {
			return false
		}
		if a.envelope.FirstOffset != t.endOffset {
			return a.envelope.FirstOffset < t.endOffset
		}
		log := s.getMachine(period.nodeID).findLog(current.GroupId, current.LogId)
		if log != nil && log.EndOffset >= a.envelope.GetEndOffset() && log.LastTime >= a.envelope.CommitTime {
			s.model.applyingGroupID = current.GroupId
			s.model.findAttempt(&a.envelope).syncedNodes |= 1 << period.nodeID // The copy bypasses the WAL.
			s.ObserveAppend(a.tenantID, a.envelope)
		}
		return log != nil
	})
}

// observeAdoptedAppends adds the deferred appends of adopted logs to the model, and forgets those of dropped logs.
func (s *simulation) observeAdoptedAppends() {
	deferred := s.model.deferredAppends
	if slices.ContainsFunc(deferred, func(a deferredAppend) bool { return a.skippingMachine != nil && !a.skippingMachine.process.isServing() }) {
		return
	}
	s.model.deferredAppends = nil
	for _, a := range deferred {
		switch {
		case s.metadata.GetTenant(a.tenantID).GetGroupId() == a.groupID:
			if s.isLostInAdoption(&a) || s.model.tenantsByID[a.tenantID].isReplacedByCopy(&s.model, a.groupID, &a.envelope) {
				continue
			}
			s.model.applyingGroupID = a.groupID
			s.ObserveAppend(a.tenantID, a.envelope)
		case s.isCopiedToSource(&a):
			s.model.applyingGroupID = s.metadata.GetTenant(a.tenantID).GroupId
			s.ObserveAppend(a.tenantID, a.envelope)
		case s.metadata.GetGroup(a.groupID).GetRecovery() != nil:
			s.model.deferredAppends = append(s.model.deferredAppends, a)
		}
	}
}

// isLostInAdoption reports whether the adopted log has neither applied nor skipped a.
func (s *simulation) isLostInAdoption(a *deferredAppend) bool {
	m := a.skippingMachine
	return m != nil && a.envelope.GetEndOffset() > m.process.getStartOffset(s.metadata.GetTenant(a.tenantID).LogId)
}

// isCopiedToSource reports whether the survivor's last entries have added a to the target of its tenant's move,
// from which the recovery of the tenant's group must copy it.
func (s *simulation) isCopiedToSource(a *deferredAppend) bool {
	current, m := s.metadata.GetTenant(a.tenantID), a.skippingMachine
	return m != nil && current != nil && s.metadata.GetGroup(current.GroupId).GetRecovery() != nil &&
		a.envelope.GetEndOffset() <= m.process.getEndOffset(a.targetLogID)
}
