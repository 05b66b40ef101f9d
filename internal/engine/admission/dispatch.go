package admission

import (
	"cmp"
	"slices"
	"time"
)

// HasQueuedItems reports whether a round may have work.
func (s *Scheduler) HasQueuedItems() bool {
	return len(s.arrivals) > 0 || slices.ContainsFunc(s.groups, func(g *Group) bool {
		return len(g.limitedTenants) > 0 || slices.ContainsFunc(g.queues[:], func(q tenantQueue) bool { return len(q) > 0 })
	})
}

// StartRound reads the state of the groups. The caller then calls DequeueItem and StartUpload until they return nil or its
// work budget is spent, and may queue and cancel items between the calls.
func (s *Scheduler) StartRound(now time.Duration) {
	elapsed := now - s.now
	s.now = now
	s.refreshPaths(elapsed)
	for _, g := range s.groups {
		for len(g.limitedTenants) > 0 && g.limitedTenants[0].tag <= float64(now) {
			t := g.limitedTenants[0].tenant
			t.refillBuckets()
			t.schedulePoints()
		}
		for kind := range queueKindCount {
			if len(g.queues[kind]) > 0 {
				s.addCandidate(kind, g)
			}
		}
	}
	s.advanceClocks(elapsed)
}

func (s *Scheduler) refreshPaths(elapsed time.Duration) {
	for _, p := range s.paths {
		p.groupCount, p.commitLag, p.isCatchingUp, p.unappliedBytes, p.hasQueuedChunks = 0, 0, false, 0, false
		p.inShare.hasOverloadedDisk = false
		for _, replica := range p.replicas {
			replica.laggingBytes = 0
		}
		p.windows[OverShare].outstandingBytes, p.windows[Bulk].outstandingBytes = 0, 0
	}
	for _, g := range s.groups {
		g.readSource(elapsed)
	}
	s.paths = slices.DeleteFunc(s.paths, func(p *path) bool { return p.groupCount == 0 })
	for _, p := range s.paths {
		p.startRound(s, elapsed)
	}
	for _, g := range s.groups {
		g.holdsSteadyTenants = !g.path.isNoisy || g.getAgeAfter(s.now, g.committedCount-1) > g.path.getMaxSteadyLag(s.now)
	}
}

func (s *Scheduler) advanceClocks(elapsed time.Duration) {
	promotionTime := s.promotionTime + elapsed.Seconds()
	s.hasOverduePromotion = false
	for kind := promotionQueue; kind <= pointQueue; kind++ { // A stalled group must not stop the clocks of the others.
		s.removeCandidates(kind, func(g *Group) bool { return g.isStalled && s.policy != None })
	}
	if first := s.findLowestTag(promotionQueue); first != nil {
		s.hasOverduePromotion = promotionTime > first.tag+s.latencyTarget.Seconds()
		promotionTime = min(promotionTime, first.tag+s.getSeconds(maxLagTime))
	}
	s.promotionTime = max(s.promotionTime, promotionTime)
	if first := s.findLowestTag(pointQueue); first != nil {
		s.pointTime = max(s.pointTime, first.tag)
	} else {
		s.fairRate.hasDrained = true
	}
}

// DequeueItem returns the next item that may be proposed, or nil. If the caller adds it to an entry, it calls
// Group.RecordAdmission before the next DequeueItem and before Group.RecordProposal.
func (s *Scheduler) DequeueItem() *Item {
	if item := s.dequeueArrival(); item != nil {
		return item
	}
	for kind := steadyQueue; kind <= promotionQueue; kind++ {
		if t := s.findNextTenant(kind); t != nil {
			if t.mayUseInShareBand(kind) {
				item := t.dequeueWaitingPoint(InShare)
				item.isSteady = item.isSteady || kind == steadyQueue
				return item
			}
			item := t.dequeueWaitingPoint(t.group.chooseWindow(kind))
			if t.group.path.inShare.hasOverloadedDisk {
				item.grantBand = OverShare
			}
			return item
		}
	}
	if item := s.dequeueInFairOrder(); item != nil {
		return item
	}
	if t := s.findNextTenant(chunkQueue); t != nil {
		return t.dequeueChunk()
	}
	return nil
}

// dequeueInFairOrder serves the group with the lowest tag for a quantum. Its tags then lead, so the others follow.
func (s *Scheduler) dequeueInFairOrder() *Item {
	if s.servedQuantumBytes <= 0 || !s.servedGroup.canServe(pointQueue) {
		t := s.findNextTenant(pointQueue)
		if t == nil {
			return nil
		}
		s.servedGroup, s.servedQuantumBytes, s.pointTime = t.group, maxPointBytes/2, max(s.pointTime, t.pointEntry.tag)
	}
	item := s.servedGroup.queues[pointQueue][0].tenant.dequeueWaitingPoint(s.servedGroup.chooseWindow(pointQueue))
	s.servedQuantumBytes -= item.Cost
	item.grantBand = OverShare
	return item
}

// FindPacingDeadline returns when pacing may release a queued item, or 0 if it holds none. The caller starts a round then.
func (s *Scheduler) FindPacingDeadline() (deadline time.Duration) {
	for _, g := range s.groups {
		if g.path == nil || g.isBlocked {
			continue
		}
		for kind, queue := range g.queues[:firstUploadQueue] {
			if len(queue) == 0 || g.isStalled && queueKind(kind) != steadyQueue {
				continue
			}
			if releaseTime := g.getReleaseTime(queueKind(kind)); releaseTime > s.now {
				deadline = min(cmp.Or(deadline, releaseTime), releaseTime)
			}
		}
	}
	return deadline
}

// dequeueArrival returns an in-share append that need not wait, and schedules the arrivals before it.
func (s *Scheduler) dequeueArrival() *Item {
	for len(s.arrivals) > 0 {
		t := s.arrivals[s.arrivalIndex]
		if t.points.IsEmpty() { // Its appends have been canceled.
			s.popArrival()
			continue
		}
		if t.refillBuckets(); !t.canPassOnArrival() {
			s.popArrival().schedulePoints()
			continue
		}
		item := t.dequeuePoint(InShare)
		if t.points.IsEmpty() {
			s.popArrival()
		}
		return item
	}
	return nil
}

func (s *Scheduler) popArrival() *Tenant {
	t := s.arrivals[s.arrivalIndex]
	t.isArrival, s.arrivals[s.arrivalIndex] = false, nil
	if s.arrivalIndex++; s.arrivalIndex > len(s.arrivals)/2 {
		s.arrivals, s.arrivalIndex = slices.Delete(s.arrivals, 0, s.arrivalIndex), 0
	}
	return t
}

// findNextTenant returns the first tenant in the queues of kind that may be served now, or nil.
func (s *Scheduler) findNextTenant(kind queueKind) *Tenant {
	for len(s.candidates[kind]) > 0 {
		if first := s.findLowestTag(kind); first != nil && first.tenant.group.canServe(kind) {
			return first.tenant
		}
		s.removeCandidates(kind, func(g *Group) bool { return !g.canServe(kind) })
	}
	return nil
}

func (s *Scheduler) removeCandidates(kind queueKind, shouldRemove func(*Group) bool) {
	s.candidates[kind] = slices.DeleteFunc(s.candidates[kind], func(g *Group) bool {
		g.isCandidate[kind] = !shouldRemove(g)
		return !g.isCandidate[kind]
	})
}

// findLowestTag returns the first entry in the queues of kind among the candidates that are not blocked, or nil.
func (s *Scheduler) findLowestTag(kind queueKind) (first *queueEntry) {
	for _, g := range s.candidates[kind] {
		if queue := g.queues[kind]; len(queue) > 0 && !g.isBlocked && (first == nil || queue[0].tag < first.tag) {
			first = queue[0]
		}
	}
	return first
}

func (s *Scheduler) addCandidate(kind queueKind, g *Group) {
	if !g.isCandidate[kind] {
		g.isCandidate[kind] = true
		s.candidates[kind] = append(s.candidates[kind], g)
	}
}
