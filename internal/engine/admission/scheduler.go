// Package admission decides which waiting writes a node's leaders propose next. It has no I/O and no clock.
//
// Whatever is already in a socket, the Raft log or a flush is ahead of every later write, so each write passes one of
// three bands, which keep that queue short. docs/flow-control.md has the design.
//
//	append ─> token bucket ─┬─ covered ─────────────> in-share band, at the capacity ───┬─> entry
//	                        └─ demoted ─> fair queue ─> over-share band ─┬─ at the ─────┤
//	upload ─> slot ─> chunks ───────────> fair queue ─> bulk band ───────┘ elastic rate ┘
//
// capacity.go measures what the shares divide, and elastic.go lets floods and imports give way to late commits.
package admission

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"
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

// Band is a class of work, with its own pacer.
type Band uint8

// The bands. The work of OverShare and Bulk is elastic.
const (
	InShare Band = iota
	OverShare
	Bulk
	bandCount
)

const unlimitedRate = 1e18

// Load is what a scheduler tells its neighbors: the other schedulers that write to one of its disks. Rates are in cost per second.
type Load struct {
	// InShareRate is that of the point appends of the tenants that do not wait.
	InShareRate float64
	// PointRate and TotalRate are those of the recent commits of point appends, and of all work.
	PointRate, TotalRate float64
	// PointWeight and BulkWeight are the sums of the weights of the tenants whose point appends and chunks wait.
	PointWeight, BulkWeight float64
	// SustainedRate is PointRate over a longer time.
	SustainedRate float64
	// GuaranteedRate is the sum of those of the tenants in PointWeight.
	GuaranteedRate float64
	// RateLimit is the limit of all leaders' work that this scheduler's commits allow, or 0 for none.
	RateLimit float64
	// NewCapacity is a capacity that this scheduler has just measured, or 0. Neighbors without a measurement adopt it.
	NewCapacity float64
}

// add returns the load of both, with the lower RateLimit.
func (l Load) add(other Load) Load {
	return Load{
		InShareRate: l.InShareRate + other.InShareRate, SustainedRate: l.SustainedRate + other.SustainedRate,
		PointRate: l.PointRate + other.PointRate, TotalRate: l.TotalRate + other.TotalRate,
		PointWeight: l.PointWeight + other.PointWeight, BulkWeight: l.BulkWeight + other.BulkWeight,
		GuaranteedRate: l.GuaranteedRate + other.GuaranteedRate,
		NewCapacity:    max(l.NewCapacity, other.NewCapacity),
		RateLimit:      min(cmp.Or(l.RateLimit, other.RateLimit), cmp.Or(other.RateLimit, l.RateLimit)),
	}
}

// Scheduler is the admission state of one node, whose groups share a disk. It is not safe for concurrent use.
type Scheduler struct {
	timing
	policy Policy
	groups []*Group

	// arrivals has the tenants whose queue was empty before their last append, from arrivalIndex on. While the in-share
	// band has room, they are served in this order and never enter a tenantQueue.
	arrivals     []*Tenant
	arrivalIndex int
	// candidates has the groups that may have an item to dequeue in this round.
	candidates [queueKindCount][]*Group
	// The virtual times of the fair queues, in cost per unit of weight.
	pointTime, chunkTime, uploadTime float64
	// servedGroup gets the next servedQuantumBytes of the over-share band, so that a low rate makes few entries.
	servedGroup        *Group
	servedQuantumBytes int
	uploads            uploadSlots

	capacity                 capacityMeter
	elastic                  elasticController
	pointRate, sustainedRate Rate // Of the dequeued and the committed point appends.

	notedTenants []*Tenant // Have written or waited since the last Tick.
	demands      []demand  // A buffer.

	// As of the last Tick.
	tickedAt      time.Duration
	own, total    Load // The total includes the neighbors.
	leaderCount   float64
	inShareRate   float64       // Of the band.
	shareLevel    float64       // A share per unit of weight.
	uncontendedAt time.Duration // When total.PointWeight was last 0.
	waitedAt      time.Duration // When a point append had last been queued for getLateDelay.
	// contendedLevel has the bits of GetContendedLevel.
	contendedLevel atomic.Uint64

	// As of the last StartRound, plus the admissions since.
	now              time.Duration
	pacers           [bandCount]pacer
	outstandingBytes [bandCount]int // Not yet flushed by a majority, in the groups that are not stalled.
	backlogBytes     int            // The point cost that was outstanding or, unless the capacity is measured, queued.
	// The cost of the commits of the last getGrowthTime, and of the undelayed appends of the last sampleTime. Both decay.
	recentCommitBytes, recentInShareBytes float64
	// These cover all groups, since the others would take the capacity that one leaves.
	isCatchingUp, starvesCatchUp, lacksDiskCredit bool
	unappliedBytes                                int // Elastic cost that a majority has flushed, and the leader has not applied.
}

// NewScheduler returns a scheduler without groups.
func NewScheduler(policy Policy, latencyTarget time.Duration) *Scheduler {
	s := &Scheduler{
		policy: policy, timing: timing{latencyTarget},
		capacity: capacityMeter{rate: initialCapacity, provenRate: initialCapacity, noiseSeconds: 0.35, noiseTime: rateTimeConstant, sampler: sampler{current: emptySample}}, elastic: elasticController{rate: initialCapacity},
	}
	s.elastic.parts = [bandCount]float64{1, 1, 1}
	s.pacers[InShare].tokens = maxPointBytes
	s.Tick(0, nil)
	return s
}

// SetLatencyTarget changes the commit latency from which the delay limits and the other times derive.
func (s *Scheduler) SetLatencyTarget(latencyTarget time.Duration) { s.latencyTarget = latencyTarget }

// AddGroup adds a group whose log is committed up to its last index.
func (s *Scheduler) AddGroup(source Source, lastIndex uint64) *Group {
	g := &Group{scheduler: s, source: source, ledger: []ledgerEntry{{index: lastIndex}}, flushedCount: 1, committedCount: 1}
	s.groups = append(s.groups, g)
	return g
}

// RemoveGroup drops a group with all that it has outstanding. The caller cancels its items and releases its uploads.
func (s *Scheduler) RemoveGroup(g *Group) {
	s.groups = slices.DeleteFunc(s.groups, func(other *Group) bool { return other == g })
	g.isBlocked = true
}

// GetLoad returns the load as of the last Tick. The caller sends it to the neighbors.
func (s *Scheduler) GetLoad() Load { return s.own }

// GetContendedLevel returns the share per unit of weight while tenants compete, and otherwise 0.
// Unlike the other methods, it is safe for concurrent use.
func (s *Scheduler) GetContendedLevel() float64 { return math.Float64frombits(s.contendedLevel.Load()) }

// Capacity describes the capacity of a node and its use by all leaders that write to it, in cost per second.
type Capacity struct {
	Rate       float64 // What the shares divide.
	IsMeasured bool    // Otherwise Rate is a lower bound.
	// InShareRate and ElasticRate are in use, and ElasticLimit is what floods and imports may use.
	InShareRate, ElasticRate, ElasticLimit float64
}

// DescribeCapacity returns the capacity as of the last Tick.
func (s *Scheduler) DescribeCapacity() Capacity {
	return Capacity{
		Rate: s.capacity.rate, IsMeasured: s.capacity.isMeasured, InShareRate: s.total.InShareRate,
		ElasticRate: max(s.total.TotalRate-s.total.InShareRate, 0), ElasticLimit: s.getElasticRate(),
	}
}

// Tick does the periodic work, about every 50 ms. neighbors has the last GetLoad of each neighbor.
func (s *Scheduler) Tick(now time.Duration, neighbors []Load) {
	hasNewSample := s.capacity.finishSample(now, max(s.getTime(sampleTime), s.capacity.pathDelay))
	recent, earlier := s.capacity.getHalves()
	longer := recent.merge(earlier)
	s.own = Load{
		InShareRate: s.pointRate.Get(now), SustainedRate: s.sustainedRate.Get(now),
		PointRate: longer.getRate(longer.pointBytes), TotalRate: recent.getRate(recent.totalBytes),
	}
	for _, g := range s.groups {
		g.pruneLedger(now)
		g.recordBacklog(now, now-s.tickedAt)
		g.noteWaitingTenants(&s.own)
	}
	var others Load
	for _, load := range neighbors {
		others = others.add(load)
	}
	s.shareLevel = s.findShareLevel(s.takeDemands(now), &s.own, others)
	s.total, s.leaderCount = s.own.add(others), float64(len(neighbors)+1)
	if s.total.PointWeight == 0 {
		s.uncontendedAt = now
	}
	if hasNewSample {
		s.measureCapacity(now)
	}
	s.updateElasticRate(now - s.tickedAt)
	s.updateInShareRate()
	if now < s.capacity.announcedUntil {
		s.own.NewCapacity = s.capacity.rate
	}
	if s.tickedAt = now; s.own.TotalRate > 0 {
		s.own.RateLimit = s.elastic.rate
	}
}

// hasLastingBacklog tells floods from the backlog of a step in load or an election.
func (s *Scheduler) hasLastingBacklog() bool { return s.now-s.uncontendedAt > recoveryTime }
