package leader

// Audit counts what a Set holds for unfinished work.
type Audit struct {
	TermCount    int
	QueuedBytes  int // Requests and chunks that wait for admission.
	BatchBytes   int // Commands that are not yet proposed.
	RequestCount int // Key locks, pinned streams, uploads, queries, proposals, barriers, and pending and deferred requests.
	WatcherCount int
}

// Audit walks the Set. Its cost grows with the number of tenants.
func (s *Set) Audit() Audit {
	audit := Audit{
		TermCount: len(s.leaderships), QueuedBytes: s.countQueuedBytes(),
		RequestCount: len(s.uploads.byRequest) + len(s.uploads.active) + len(s.resumed),
	}
	for _, requests := range s.routes.deferred {
		audit.RequestCount += len(requests)
	}
	for _, leadership := range s.leaderships {
		audit.BatchBytes += leadership.next.draft.GetSizeBytes()
		audit.RequestCount += leadership.countBarriers() + len(leadership.proposals) + leadership.locks.count + len(leadership.pending.list())
		for _, t := range leadership.tenants {
			audit.RequestCount += t.queryCount + t.share.CountUploads()
			if t.streams != nil {
				audit.RequestCount += t.streams.pins.count
			}
			audit.WatcherCount += len(t.subscriptions)
		}
	}
	return audit
}
