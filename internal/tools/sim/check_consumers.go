package sim

import (
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

const checkConsumers Check = "consumers"

// consumerModel has the states of a tenant's consumers, as the first replica to apply each reported it.
type consumerModel struct {
	recoveredCount int // The states from before the last recovery, which can have lost them.
	// states is in the order of the reports. Index 0 stands for nil, and index i for states[i-1].
	states []*groupstate.Consumers
	// minIndex is the first state that can be current. It is the last one, except from a recovery to the next change.
	minIndex int
	attempts []*consumerAttempt
}

// consumerAttempt is one request to change a consumer, with the model at its arrival.
type consumerAttempt struct {
	nodeapi.ConsumerChange
	minIndex     int
	minEndOffset uint64
	// isRefused is set by an answer that says that the attempt has no effect. isUsed is set once a change has matched it.
	isRefused, isUsed bool
}

// listStates returns the states from minIndex on.
func (m *consumerModel) listStates(minIndex int) []*groupstate.Consumers {
	if minIndex == 0 {
		return append([]*groupstate.Consumers{nil}, m.states...)
	}
	return m.states[minIndex-1:]
}

func (m *consumerModel) getNewest() *groupstate.Consumers { return m.listStates(len(m.states))[0] }

// findIndex returns the index of state, or -1.
func (m *consumerModel) findIndex(state *groupstate.Consumers) int {
	if state == nil {
		return 0
	}
	for index, known := range slices.Backward(m.states) {
		if known.CommitTime == state.CommitTime && known.DeletedGeneration == state.DeletedGeneration && slices.Equal(known.List, state.List) {
			return index + 1
		}
	}
	return -1
}

// ObserveConsumers implements shard.Observer.
func (s *simulation) ObserveConsumers(tenantID uint64, previous, next *groupstate.Consumers, name string) {
	t := s.model.tenantsByID[tenantID]
	m := &t.consumers
	if m.findIndex(next) >= 0 {
		return
	}
	// A recovery applies entries that may never have been committed, and its survivor can be behind.
	isCommitted := !s.model.hasQuorumRecovery || !s.isApplyingWholeLog() && s.isTenantGroup(t, s.model.applyingGroupID) &&
		s.metadata.GetGroup(s.model.applyingGroupID).GetRecovery() == nil
	if index := m.findIndex(previous); index < 0 || isCommitted && index < m.minIndex {
		s.fail(checkConsumers, "tenant %d changes the consumers %+v, expected %+v", t.id, previous, m.getNewest())
	}
	before, after := previous.FindConsumer(name), next.FindConsumer(name)
	index := slices.IndexFunc(m.attempts, func(a *consumerAttempt) bool {
		return !a.isRefused && !a.isUsed && a.explainsChange(name, before, after)
	})
	if index < 0 {
		s.fail(checkConsumers, "no attempt explains the change of tenant %d from %+v to %+v", t.id, before, after)
	}
	m.attempts[index].isUsed = true
	if isCommitted && after.Generation != 0 {
		if after.Offset > t.endOffset {
			s.fail(checkConsumers, "tenant %d stores %+v, but ends at offset %d", t.id, after, t.endOffset)
		}
		for _, state := range m.states {
			if earlier := state.FindConsumer(name); earlier.Generation >= after.Generation {
				s.fail(checkConsumers, "tenant %d stores %+v after %+v", t.id, after, earlier)
			}
		}
	}
	isChanged := func(consumer groupstate.Consumer) bool { return consumer.Name == name }
	if !slices.Equal(slices.DeleteFunc(slices.Clone(previous.GetList()), isChanged), slices.DeleteFunc(slices.Clone(next.List), isChanged)) {
		s.fail(checkConsumers, "a change of %s of tenant %d turns %+v into %+v", name, t.id, previous, next)
	}
	if m.states = append(m.states, next); isCommitted {
		m.minIndex = len(m.states)
	}
}

func (a *consumerAttempt) explainsChange(name string, before, after groupstate.Consumer) bool {
	if a.IsDeletion {
		return a.Name == name && after.Generation == 0 && before.Generation != 0 && (a.ExpectedGeneration == 0 || a.ExpectedGeneration == before.Generation)
	}
	return a.Name == name && after.Generation != 0 && a.ExpectedGeneration == before.Generation && a.Offset == after.Offset
}

func (s *simulation) checkConsumerChange(t *tenant, a *consumerAttempt, result *fairlogv1.Consumer, failure *fairlogv1.Failure) {
	m := &t.consumers
	states := m.listStates(min(a.minIndex, m.minIndex))
	hasState := func(isExpected func(groupstate.Consumer) bool) bool {
		return slices.ContainsFunc(states, func(state *groupstate.Consumers) bool { return isExpected(state.FindConsumer(a.Name)) })
	}
	isTrue := true
	switch failure.GetReason() {
	case fairlogv1.Reason_REASON_UNSPECIFIED:
		isTrue = hasState(func(c groupstate.Consumer) bool {
			return c.Generation == result.GetGeneration() && c.Offset == result.GetOffset() && c.Offset == a.Offset
		}) && (a.IsDeletion || result.Generation > a.ExpectedGeneration)
	case fairlogv1.Reason_GENERATION_MISMATCH:
		generation := failure.GetCurrentGeneration()
		isTrue = generation != a.ExpectedGeneration && hasState(func(c groupstate.Consumer) bool { return c.Generation == generation })
	case fairlogv1.Reason_NOT_EXISTS:
		isTrue = a.IsDeletion && hasState(func(c groupstate.Consumer) bool { return c.Generation == 0 })
	case fairlogv1.Reason_OFFSET_OUT_OF_RANGE:
		isTrue = a.Offset > min(a.minEndOffset, t.endOffset) || t.hasLostAppends
	default:
	}
	// Equal attempts are interchangeable, so the one that a change has matched need not be the one that caused it.
	isEqual := func(other *consumerAttempt) bool {
		return other != a && !other.isRefused && other.Name == a.Name && other.IsDeletion == a.IsDeletion &&
			(a.IsDeletion || other.ExpectedGeneration == a.ExpectedGeneration && other.Offset == a.Offset)
	}
	if a.isRefused = failure.GetOutcome() == fairlogv1.Outcome_NOT_STORED; a.isRefused && a.isUsed {
		index := slices.IndexFunc(m.attempts, func(other *consumerAttempt) bool { return isEqual(other) && !other.isUsed })
		if isTrue = isTrue && index >= 0; index >= 0 {
			m.attempts[index].isUsed = true
		}
	}
	if !isTrue {
		s.fail(checkConsumers, "%+v of tenant %d returned %v and failure %v; the consumers were %+v, and are %+v", *a, t.id, result, failure, states[0], m.getNewest())
	}
}

func (s *simulation) checkConsumerRead(t *tenant, query nodeapi.ConsumerQuery, minIndex int, floor logBounds, consumers []*fairlogv1.Consumer) {
	isEqual := func(actual *fairlogv1.Consumer, expected groupstate.Consumer) bool {
		if expected.Generation == 0 {
			return actual.Generation == 0 && actual.Offset == actual.StartOffset
		}
		return actual.Name == expected.Name && actual.Generation == expected.Generation && actual.Offset == expected.Offset
	}
	isTrue := slices.ContainsFunc(t.consumers.listStates(min(minIndex, t.consumers.minIndex)), func(state *groupstate.Consumers) bool {
		if query.IsList {
			return slices.EqualFunc(consumers, state.GetList(), isEqual)
		}
		return len(consumers) == 1 && isEqual(consumers[0], state.FindConsumer(query.Name))
	})
	for _, c := range consumers {
		validOffset := c.Offset
		if c.DiscardedOffset != nil {
			validOffset, isTrue = *c.DiscardedOffset, isTrue && s.model.hasQuorumRecovery
		}
		isTrue = isTrue && c.EndOffset >= floor.endOffset && c.EndOffset <= t.endOffset && validOffset <= c.EndOffset && c.Lag == c.EndOffset-validOffset
	}
	if !isTrue {
		s.fail(checkConsumers, "%+v of tenant %d returned %v; the log was %+v, and the consumers are %+v", query, t.id, consumers, floor, t.consumers.getNewest())
	}
}

// checkRestoredConsumers compares the consumers of an archive that is current with the model.
func (s *simulation) checkRestoredConsumers(t *tenant, actual *groupstate.Consumers) {
	if t.consumers.findIndex(actual) < t.consumers.minIndex {
		s.fail(checkConsumers, "a restore gives the consumers %+v of tenant %d, expected %+v", actual, t.id, t.consumers.getNewest())
	}
}

// checkArchivedConsumers verifies that restored has each change up to the commit time that the archive is said to have.
func (s *simulation) checkArchivedConsumers(t *tenant, restored *groupstate.Consumers, uploadedTime int64) {
	index := t.consumers.findIndex(restored)
	nextIndex := max(index, t.consumers.recoveredCount)
	if index < 0 || nextIndex < len(t.consumers.states) && t.consumers.states[nextIndex].CommitTime <= uploadedTime {
		s.fail(checkConsumers, "a restore of tenant %d gives the consumers %+v, but all changes up to %d count as uploaded", t.id, restored, uploadedTime)
	}
}

// limitLostConsumers follows discardAppendsFrom. The recovery must keep what its survivor p has applied, and what the archive has.
func (s *simulation) limitLostConsumers(p *process, t *tenant, record *metadatapb.Tenant) {
	m := &t.consumers
	if len(m.states) == 0 {
		return
	}
	if log := p.machine.findLog(record.GroupId, record.LogId); log != nil {
		m.minIndex = max(m.minIndex, m.findIndex(log.Consumers))
	}
	if s.hasArchive() && s.getArchiveID() != "" {
		m.minIndex = max(m.minIndex, m.findIndex(s.openBucketView().findHistory(t).Log.Consumers))
	}
}
