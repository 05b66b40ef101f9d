package admission

import (
	"slices"
	"time"
)

// siblingPaths describes the paths of a node's other shards to the same replicas. One scheduler would have one path
// for them all, so those that use a window divide what it has regardless of the delay. The zero value has none.
type siblingPaths struct {
	// siblingRatios are their parts of the windows of OverShare and Bulk, as multiples of this path's part.
	siblingRatios [bandCount]float64
	uses          [bandCount]windowUse // The sums, for OverShare and Bulk.
	// activeCount is the number that use any window, and turnIndex the number of those in shards with a lower index.
	activeCount, turnIndex int
}

// ExchangeWindowUse tells each path of a node's schedulers about its siblingPaths. No scheduler may be in use.
func ExchangeWindowUse(now time.Duration, schedulers []*Scheduler) {
	for _, s := range schedulers {
		for _, p := range s.paths {
			p.uses[OverShare], p.uses[Bulk] = s.getWindowUse(p, pointQueue), s.getWindowUse(p, chunkQueue)
		}
	}
	for _, s := range schedulers {
		for _, p := range s.paths {
			p.siblings = siblingPaths{}
			for _, other := range schedulers {
				if other == s {
					p.siblings.turnIndex = p.siblings.activeCount
				} else if index := slices.IndexFunc(other.paths, p.hasSameNodes); index >= 0 {
					p.siblings.addPath(other, other.paths[index], now)
				}
			}
			if s.hasLastingBacklog() {
				p.divideWindow(OverShare)
			}
			p.divideWindow(Bulk)
			// A path on which no chunk waits prepares for an equal part. The others keep the same least part as of a grant,
			// or the pacing of one chunk would outlast the imports with the higher weights by minutes.
			others := p.siblings.uses[Bulk]
			if p.siblings.siblingRatios[Bulk] = others.pathCount; p.uses[Bulk].weight > 0 {
				p.siblings.siblingRatios[Bulk] = min(others.weight/p.uses[Bulk].weight, (others.pathCount+1)/idleGrantFraction-1)
			}
		}
	}
}

// windowUse is one band's window on the paths on which floods, or chunks, wait.
type windowUse struct {
	pathCount, weight   float64 // weight is that of the waiting tenants.
	sizeBytes, maxBytes float64
}

func (u windowUse) add(other windowUse) windowUse {
	return windowUse{u.pathCount + other.pathCount, u.weight + other.weight, u.sizeBytes + other.sizeBytes, u.maxBytes + other.maxBytes}
}

func (s *Scheduler) getWindowUse(p *path, kind queueKind) (use windowUse) {
	for _, g := range s.groups {
		if g.path == p && !g.isBlocked && !g.isStalled {
			for _, entry := range g.queues[kind] {
				use.weight += entry.tenant.weight
			}
		}
	}
	if w := &p.windows[kind.getBand()]; use.weight > 0 {
		use.pathCount, use.sizeBytes, use.maxBytes = 1, w.sizeBytes, w.maxBytes
	}
	return use
}

// divideWindow gives the path its weight's part of the node's window of band, as one fair queue would.
func (p *path) divideWindow(band Band) {
	own, others := p.uses[band], p.siblings.uses[band]
	if own.weight == 0 || others.weight == 0 {
		return
	}
	w, total := &p.windows[band], own.add(others)
	if w.sizeBytes = total.sizeBytes * own.weight / total.weight; total.maxBytes < maxWindowBytes {
		w.maxBytes = total.maxBytes * own.weight / total.weight
	}
}

func (p *path) hasSameNodes(other *path) bool {
	for _, replica := range other.replicas {
		if !slices.ContainsFunc(p.replicas, func(w *Window) bool { return w.NodeID == replica.NodeID }) {
			return false
		}
	}
	return len(p.replicas) == len(other.replicas)
}

func (c *siblingPaths) addPath(s *Scheduler, p *path, now time.Duration) {
	isUsed := func(band Band) bool {
		w := &p.windows[band]
		return w.pacedUntil > 0 && now < w.pacedUntil+s.getTime(probePeriod)
	}
	if isUsed(OverShare) {
		c.siblingRatios[OverShare]++
	}
	if isUsed(OverShare) || isUsed(Bulk) {
		c.activeCount++
	}
	for band := OverShare; band < bandCount; band++ {
		c.uses[band] = c.uses[band].add(p.uses[band])
	}
}

// getFraction returns this path's part of the node's window of band.
func (c *siblingPaths) getFraction(band Band) float64 { return 1 / (1 + c.siblingRatios[band]) }

// hasProbeTurn reports whether floods and imports may use this path in the current probe. A window admits at least one
// item, and one of each shard is a queue that would become the baseline.
func (p *path) hasProbeTurn(s *Scheduler) bool {
	probeIndex := int(s.GetProbeClock(p.probeStart) / s.getTime(probePeriod))
	return probeIndex%(p.siblings.activeCount+1) == p.siblings.turnIndex
}
