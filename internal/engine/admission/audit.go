package admission

// Audit returns the number of groups, and the cost that they have admitted and not yet committed.
func (s *Scheduler) Audit() (groupCount, uncommittedBytes int) {
	for _, g := range s.groups {
		for band := range bandCount {
			uncommittedBytes += g.cumulative[band] - g.ledger[g.committedCount-1].cumulative[band]
		}
	}
	return len(s.groups), uncommittedBytes
}
