package leader

import (
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

// The functions of this file prefetch what one stage accesses for the appends of all groups, one level of objects
// at a time. They change no result.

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
			s.keys.PrefetchGet(p, t.logID, request.PreparedKey.Hash)
		}
	}
	p.Run()
}

// prefetchAdmissions covers the newest pending appends, which a round usually admits.
func (s *Set) prefetchAdmissions() {
	operations := s.prefetched[:0]
	for _, term := range s.terms {
		recent := term.pending.recent
		operations = append(operations, recent[max(len(recent)-term.pending.takeAddedCount(), 0):]...)
	}
	s.prefetchOperations(operations)
	for _, op := range operations {
		cpucache.AddValue(&s.prefetcher, op.tenant.share)
	}
	s.prefetcher.Run()
	clear(operations)
}

// PrefetchCommitted covers the appends whose entries are committed and not applied.
func (s *Set) PrefetchCommitted() {
	operations := s.prefetched[:0]
	for _, term := range s.terms {
		for index := 0; index < len(term.proposals) && term.proposals[index].index <= term.log.GetCommitIndex(); index++ {
			operations = append(operations, term.proposals[index].operations...)
		}
	}
	s.prefetchOperations(operations)
	clear(operations)
}

func (s *Set) prefetchOperations(operations []*operation) {
	p := &s.prefetcher
	for _, op := range operations {
		cpucache.AddValue(p, op)
	}
	p.Run()
	for _, op := range operations {
		cpucache.AddValue(p, op.tenant)
		cpucache.AddValue(p, op.request)
	}
	p.Run()
	s.prefetched = operations
}
