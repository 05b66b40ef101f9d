package leader

import "slices"

// AppliedLog is what a replica knows of the entries that it has applied, itself or with a snapshot.
type AppliedLog interface {
	GetAppliedIndex() uint64
	// FindAppliedTerm returns the term of the entry at an index up to GetAppliedIndex, or 0 if it is not known.
	FindAppliedTerm(index uint64) uint64
}

// UnacknowledgedAppends holds the appends that were proposed when a group's leadership ended, until their outcome is known.
// Only the node that has proposed an append counts it: a successor cannot tell which inherited entries that node has applied.
// The zero value is empty.
type UnacknowledgedAppends struct{ appends []unacknowledgedAppend }

type unacknowledgedAppend struct {
	term, index, tenantID uint64
	groupID               uint32 // As in usage.Meter.
	cost                  int
	isBulk                bool
}

// AddProposals must precede the End of leadership, whose Raft term is term.
func (u *UnacknowledgedAppends) AddProposals(leadership *Leadership, term uint64) {
	for _, p := range leadership.proposals {
		for _, op := range p.operations {
			if op.request != nil {
				u.appends = append(u.appends, unacknowledgedAppend{
					term: term, index: p.index, tenantID: op.tenant.record.Id, groupID: op.tenant.usage.meter.GroupID,
					cost: op.item.Cost, isBulk: op.upload != nil,
				})
			}
		}
	}
}

// CountStored adds the appends that log has stored to the usage of s, and forgets those that it can no longer store.
func (u *UnacknowledgedAppends) CountStored(s *Set, log AppliedLog) {
	if len(u.appends) == 0 {
		return
	}
	appliedIndex := log.GetAppliedIndex()
	appliedTerm := log.FindAppliedTerm(appliedIndex)
	u.appends = slices.DeleteFunc(u.appends, func(a unacknowledgedAppend) bool {
		if a.index <= appliedIndex && log.FindAppliedTerm(a.index) == a.term {
			s.statistics.recorder.CountUnacknowledged(a.tenantID, a.groupID, a.cost, a.isBulk)
		}
		return a.index <= appliedIndex || a.term < appliedTerm
	})
	if len(u.appends) == 0 {
		u.appends = nil
	}
}
