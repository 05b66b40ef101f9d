package leader

// Audit counts what a Set holds for unfinished work.
type Audit struct {
	TermCount    int
	QueuedBytes  int // Requests and chunks that wait for admission.
	BatchBytes   int // Commands that are not yet proposed.
	RequestCount int // Key locks, uploads, queries, proposals, barriers, and pending and deferred requests.
	WatcherCount int
}

// Audit walks the Set. Its cost grows with the number of tenants.
func (s *Set) Audit() Audit {
	audit := Audit{
		TermCount: len(s.terms), QueuedBytes: s.countQueuedBytes(),
		RequestCount: len(s.uploads.byRequest) + len(s.uploads.active) + len(s.resumed),
	}
	for _, requests := range s.routes.deferred {
		audit.RequestCount += len(requests)
	}
	for _, term := range s.terms {
		audit.BatchBytes += term.next.draft.GetSizeBytes()
		audit.RequestCount += term.countBarriers() + len(term.proposals) + term.locks.count + len(term.pending.list())
		for _, t := range term.tenants {
			audit.RequestCount += t.queryCount + t.share.CountUploads()
			audit.WatcherCount += t.watchers.Len()
		}
	}
	return audit
}
