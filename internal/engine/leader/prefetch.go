package leader

import (
	"cmp"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

// The functions of this file prefetch what one stage accesses for the appends of all groups, one level of objects
// at a time. They change no result.

// maxPrefetchedAdmissions is about as many appends as a core's own cache holds the state of.
const maxPrefetchedAdmissions = 8 * cpucache.BatchSize

func (s *Set) prefetchSubmissions(requests []*nodeapi.Append) {
	p := &s.prefetcher
	for _, request := range requests {
		cpucache.AddValue(p, request)
	}
	for _, op := range s.idleOperations[max(len(s.idleOperations)-len(requests), 0):] {
		cpucache.AddValue(p, op)
	}
	p.Run()
	var tenants [cpucache.BatchSize]*tenant
	for index, request := range requests {
		tenants[index] = s.findRoutedTenant(request.TenantID)
		cpucache.AddValue(p, tenants[index])
		cpucache.AddValue(p, request.Pipeline)
	}
	p.Run()
	for index, request := range requests {
		if t := tenants[index]; t != nil {
			cpucache.AddValue(p, t.share)
			cpucache.AddValue(p, t.applied)
			cpucache.AddValue(p, t.term.locks.getBucket(request.PreparedKey.Hash))
			s.keys.PrefetchGet(p, t.logID, request.PreparedKey.Hash)
		}
	}
	p.Run()
}

// prefetchAdmissions covers the newest pending appends, which a round usually admits.
func (s *Set) prefetchAdmissions() {
	for _, term := range s.terms {
		recent := term.pending.recent
		count := min(term.pending.takeAddedCount(), len(recent), maxPrefetchedAdmissions-len(s.prefetched))
		s.prefetched = append(s.prefetched, recent[len(recent)-count:]...)
		term.next.draft.PrefetchSpace(&s.prefetcher, count)
	}
	s.prefetchOperations()
	for _, op := range s.prefetched {
		cpucache.AddValue(&s.prefetcher, op.tenant.share)
	}
	s.finishPrefetch()
}

// QueuePrefetch adds the appends of the unapplied entry at index to the next PrefetchQueued.
func (term *Term) QueuePrefetch(index uint64) {
	position, found := slices.BinarySearchFunc(term.proposals, index, func(p proposal, index uint64) int { return cmp.Compare(p.index, index) })
	if found {
		term.set.prefetched = append(term.set.prefetched, term.proposals[position].operations...)
	}
}

// PrefetchQueued covers what the answers to the appends of QueuePrefetch access.
func (s *Set) PrefetchQueued() {
	s.prefetchOperations()
	for _, op := range s.prefetched {
		cpucache.AddValue(&s.prefetcher, op.tenant.term.locks.getBucket(op.key.Hash))
	}
	s.finishPrefetch()
}

func (s *Set) prefetchOperations() {
	p := &s.prefetcher
	for _, op := range s.prefetched {
		cpucache.AddValue(p, op)
	}
	p.Run()
	for _, op := range s.prefetched {
		cpucache.AddValue(p, op.tenant)
		cpucache.AddValue(p, op.request)
	}
	p.Run()
}

func (s *Set) finishPrefetch() {
	s.prefetcher.Run()
	clear(s.prefetched)
	s.prefetched = s.prefetched[:0]
}
