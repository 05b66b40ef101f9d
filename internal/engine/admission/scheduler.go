// Package admission decides which waiting writes a node's leaders propose next. It has no I/O and no clock.
//
// Work is served in three bands. Point writes of tenants within their share never wait for a window.
// Other point writes and bulk chunks are elastic: each band is a weighted fair queue, and is served
// only while the Window of each replica's disk has room. Whatever is already in a socket, the Raft
// log or a flush is ahead of every later write, so the windows keep that queue short.
package admission

import (
	"fmt"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

// Policy selects the admission algorithm.
type Policy uint8

const (
	// Fair is the default.
	Fair Policy = iota
	// None proposes all work on arrival. It gains import and flood throughput and loses isolation,
	// so it is off; turn it on only to measure what Fair gains. See journal/scheduler.md.
	None
)

// ParsePolicy returns the policy called name.
func ParsePolicy(name string) (Policy, error) {
	index := slices.Index([]string{Fair: "fair", None: "none"}, name)
	if index < 0 {
		return Fair, fmt.Errorf(`admission policy is %q, expected "fair" or "none"`, name)
	}
	return Policy(index), nil
}

// Band is a priority level.
type Band uint8

// The bands.
const (
	InShare Band = iota
	OverShare
	Bulk
	bandCount
)

// elasticClass is a claim on a Window. The classes are served in this order.
type elasticClass uint8

const (
	bulkFloor      elasticClass = iota // A quarter of the window, so that floods do not starve imports.
	overSharePoint                     // The rest of the window.
	bulkRemainder                      // What point writes leave of it.
)

const (
	// minPointLimit is the least value of Scheduler.pointLimit.
	minPointLimit = 512 << 10

	// maxFloorTime bounds the floor of the over-share band, in time at the usual in-share rate.
	maxFloorTime      = 24 * time.Millisecond
	usualRateRiseTime = time.Second
	usualRateFallTime = 5 * time.Second
	// lastingBacklogTime is how long point writes must have been backlogged before other nodes yield to them.
	lastingBacklogTime = 300 * time.Millisecond
)

// Scheduler is the admission state of one node, whose groups share a disk. It is not safe for concurrent use.
type Scheduler struct {
	policy Policy
	groups []*Group

	virtualTimes   [bandCount]float64
	uploadTime     float64       // Virtual time of the upload queues.
	hasBacklog     bool          // The last Dispatch left point writes waiting for a window.
	contendedUntil time.Duration // Shortly after hasBacklog was last set.
	fairRate       float64       // What the backlogged tenants were served at the last Tick, per unit of weight.
	backlogSince   time.Duration // The last Tick at which the node was not contended.
	// NeighborFairRate is the lowest GetFairRate above 0 among the nodes that share a disk with this one's groups, or 0.
	NeighborFairRate float64

	// pointBytes is the uncommitted in-share cost of the groups that commit on time. Above pointLimit,
	// which is a multiple of its usual value, a burst is building a queue that no delay shows yet.
	pointBytes, pointLimit int
	usualPointBytes        float64
	surgeUntil             time.Duration // Shortly after a write last found pointBytes above pointLimit.

	admittedInShareBytes int     // Since the last Tick.
	isLoadUsual          bool    // The in-share rate before the last Tick was at most rateHeadroom times usualPointRate.
	usualPointRate       float64 // Of in-share admissions. It rises within usualRateRiseTime and falls within usualRateFallTime.
}

// NewScheduler returns a scheduler without groups.
func NewScheduler(policy Policy) *Scheduler {
	return &Scheduler{policy: policy, pointLimit: minPointLimit}
}

// AddGroup adds a group whose log is committed up to its last index.
func (s *Scheduler) AddGroup(source Source, lastIndex uint64) *Group {
	g := &Group{scheduler: s, source: source, ledger: []ledgerEntry{{index: lastIndex}}, committedCount: 1}
	g.elastic[OverShare].virtualTime, g.elastic[Bulk].virtualTime = &s.virtualTimes[OverShare], &s.virtualTimes[Bulk]
	g.uploads.virtualTime = &s.uploadTime
	s.groups = append(s.groups, g)
	return g
}

// RemoveGroup drops a group with its queues and all that it has outstanding.
func (s *Scheduler) RemoveGroup(g *Group) {
	s.groups = slices.DeleteFunc(s.groups, func(other *Group) bool { return other == g })
	for _, member := range g.members {
		member.Window.outstanding = [bandCount]int{} // The next Dispatch derives it again.
	}
}

// HasQueuedItems reports whether Dispatch may have work.
func (s *Scheduler) HasQueuedItems() bool {
	return slices.ContainsFunc(s.groups, func(g *Group) bool {
		return !g.inShare.isEmpty() || g.elastic[OverShare].Len() > 0 || g.elastic[Bulk].Len() > 0
	})
}

// Dispatch passes every item that may be proposed now to its group's Source.Admit, which can queue further items.
func (s *Scheduler) Dispatch(now time.Duration) {
	for _, g := range s.groups {
		g.blocked = g.source.IsBlocked()
		g.members = g.source.AppendMembers(g.members[:0])
		for _, member := range g.members {
			member.Window.outstanding = [bandCount]int{}
			member.Window.refillPacing(now)
		}
	}
	for _, g := range s.groups {
		g.refreshMembers(now)
	}
	s.serveInShare()
	// An admitted item can queue its successor in any band, so an ordered chain alternates between them.
	for hasServed := true; hasServed; hasServed = s.serveInShare() {
		for _, class := range []elasticClass{bulkFloor, overSharePoint, bulkRemainder} {
			s.serveElastic(now, class)
		}
	}
	s.hasBacklog = slices.ContainsFunc(s.groups, func(g *Group) bool {
		return g.elastic[OverShare].peekFlow() != nil && !g.blocked && !g.isDelayed(now)
	})
	if s.hasBacklog {
		s.contendedUntil = now + overShareMemory
	}
}

// serveInShare serves the in-share band, and reports whether it had any item.
func (s *Scheduler) serveInShare() (hasServed bool) {
	for _, g := range s.groups {
		for count := 0; !g.blocked && !g.inShare.isEmpty(); count++ {
			if count%cpucache.BatchSize == 0 {
				g.source.PrefetchItems(g.inShare.peekItems(cpucache.BatchSize))
			}
			g.admit(g.inShare.pop())
			hasServed = true
		}
	}
	return hasServed
}

// serveElastic serves the band of class in tag order, and skips the groups without credit.
func (s *Scheduler) serveElastic(now time.Duration, class elasticClass) {
	band := Bulk
	if class == overSharePoint {
		band = OverShare
	}
	for _, g := range s.groups {
		g.hasRoom = !g.blocked
	}
	for {
		g, first := s.findNextFlow(func(g *Group) *fairQueue { return &g.elastic[band] })
		if g == nil {
			return
		}
		if g.hasRoom = g.checkRoom(class); !g.hasRoom {
			continue
		}
		item := g.elastic[band].dequeue()
		if band == OverShare {
			first.tenant.drainRate.Add(now, item.Cost)
		}
		g.admit(item)
	}
}

// findNextFlow returns the flow with the lowest finish tag among the groups that have room.
func (s *Scheduler) findNextFlow(getQueue func(*Group) *fairQueue) (bestGroup *Group, best *flow) {
	for _, g := range s.groups {
		if !g.hasRoom {
			continue
		}
		if first := getQueue(g).peekFlow(); first != nil && (best == nil || first.finishTag < best.finishTag) {
			bestGroup, best = g, first
		}
	}
	return bestGroup, best
}

// DequeueUpload returns the next bulk append to start, in weighted fair order, or nil. It skips the
// groups that accept rejects.
func (s *Scheduler) DequeueUpload(accept func(Source) bool) *Item {
	for _, g := range s.groups {
		g.hasRoom = g.uploads.Len() > 0 && accept(g.source)
	}
	g, _ := s.findNextFlow(func(g *Group) *fairQueue { return &g.uploads })
	if g == nil {
		return nil
	}
	return g.uploads.dequeue()
}

// getOverShareFloor returns what the over-share band may have outstanding on w, whatever its size. It
// follows the usual in-share load, so that the tenants which a stall or a rise in delay has pushed out
// of that band keep their throughput and drain again.
func (s *Scheduler) getOverShareFloor(w *Window) int {
	displacedBytes := int(s.usualPointRate*min(2*w.delay, maxFloorTime).Seconds()) - w.outstanding[InShare]
	return max(int((1-w.Headroom)*minOverShareBytes), int(s.usualPointBytes), displacedBytes)
}

// Refresh updates the congestion signal. The caller calls it after each batch of commits.
func (s *Scheduler) Refresh(now time.Duration) {
	s.pointBytes = 0
	for _, g := range s.groups {
		if !g.blocked && !g.isDelayed(now) {
			s.pointBytes += g.countUncommittedPointBytes()
		}
	}
}

// Tick does the periodic work, and returns the weight of the tenants that have elastic work waiting.
func (s *Scheduler) Tick(now, period time.Duration) (backloggedWeight uint64) {
	weight := 0.0
	var pointWeight, pointRate float64
	for _, g := range s.groups {
		for _, backlogged := range g.elastic[OverShare].flows {
			pointWeight, pointRate = pointWeight+backlogged.tenant.weight, pointRate+backlogged.tenant.drainRate.Get(now)
		}
		weight += g.tick(now, period)
	}
	if pointWeight > 0 {
		s.fairRate = pointRate / pointWeight
	}
	// An overload holds pointBytes at the limit, and must lower it instead of raising it.
	sample := float64(s.pointBytes)
	if s.pointBytes > s.pointLimit {
		sample = s.usualPointBytes
	}
	if slices.ContainsFunc(s.groups, func(g *Group) bool { return g.hasStandingQueue(now) && !g.isDelayed(now) }) {
		sample = 0
	}
	s.usualPointBytes += (sample - s.usualPointBytes) / 10
	s.pointLimit = max(minPointLimit, int(4*s.usualPointBytes))
	s.updateUsualRate(period)
	if now >= s.contendedUntil {
		s.backlogSince = now
	}
	return uint64(weight)
}

func (s *Scheduler) updateUsualRate(period time.Duration) {
	rate, averagingTime := float64(s.admittedInShareBytes)/period.Seconds(), usualRateRiseTime
	if rate < s.usualPointRate {
		averagingTime = usualRateFallTime
	}
	s.isLoadUsual = rate <= rateHeadroom*s.usualPointRate
	s.usualPointRate += (rate - s.usualPointRate) * float64(period) / float64(averagingTime)
	s.admittedInShareBytes = 0
}

// GetFairRate returns what the tenants with a lasting backlog of point writes are served per unit of weight, or 0.
func (s *Scheduler) GetFairRate(now time.Duration) float64 {
	if now-s.backlogSince < lastingBacklogTime {
		return 0
	}
	return s.fairRate
}
