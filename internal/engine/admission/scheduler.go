// Package admission decides which waiting writes a node's leaders propose next. It has no I/O and no clock.
//
// Whatever is already in a socket, the Raft log or a flush is ahead of every later write, so each write passes
// one of three bands, which keep that queue short. A tenant's token bucket decides the band that a point append
// uses, and weighted fair queues divide the capacity beyond the shares.
//
//	append ─> token bucket ─┬─ covered ─────> in-share pacer ────┬─> entry
//	                        └─> fair queue ─> over-share window ─┤
//	upload ─> slot ─> chunks ─> fair queue ─> bulk window ───────┘
package admission

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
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

// Band is a class of work, with its own limit on each path.
type Band uint8

// The bands.
const (
	InShare Band = iota
	OverShare
	Bulk
	bandCount
)

const unlimitedRate = 1e18

// Scheduler is the admission state of one node, whose groups share a disk. It is not safe for concurrent use.
type Scheduler struct {
	timing
	policy        Policy
	shardCount    int
	pointCapacity float64 // From the last Share.
	groups        []*Group
	paths         []*path
	now           time.Duration // Of the last StartRound.

	// arrivals has the tenants whose queue was empty before their last append, from arrivalIndex on. While the windows
	// have room, they are served in this order and never enter a tenantQueue.
	arrivals     []*Tenant
	arrivalIndex int
	// candidates has the groups that may have an item to dequeue in this round.
	candidates [queueKindCount][]*Group

	// The virtual times of the fair queues, in cost per unit of weight.
	pointTime, chunkTime, uploadTime float64
	// promotionTime is the clock of the promotion queues, in seconds. It slows down while the shares exceed the capacity,
	// so that each backlogged tenant gets the same fraction of its share.
	promotionTime       float64
	hasOverduePromotion bool // A backlogged tenant is more than the latency target behind its share.
	// servedGroup gets the next servedQuantumBytes of the over-share band, so that a small window makes few entries.
	servedGroup        *Group
	servedQuantumBytes int

	fairRate         fairRateMeter
	neighborFairRate float64
	lowestFairRate   float64       // Of this scheduler and its neighbors; unlimitedRate if none has a backlog.
	grantedFairRate  float64       // As of the last Tick. See getGrantedFairRate.
	uncontendedAt    time.Duration // When lowestFairRate was last unlimitedRate.
	bulkRate         bulkRateMeter
	probeClockOffset time.Duration
	uploads          uploadSlots

	establishedTenants []*Tenant

	// announcedMutex protects changes of announcedShares, and its reads in GetAnnouncedShareRate.
	announcedMutex  sync.RWMutex
	announcedShares map[uint64]announcedShare // By tenant ID.
}

// fairRateMeter measures the cost per second and unit of weight that the fair queue gives a backlogged tenant.
type fairRateMeter struct {
	average float64 // Without a backlog, it follows the highest rate of any tenant.
	latest  float64 // Of the last tick period, if point appends waited throughout it; otherwise 0.

	// Of the current tick period.
	startTime      time.Duration
	startPointTime float64
	highestRate    float64
	hasDrained     bool
}

// NewScheduler returns a scheduler without groups.
func NewScheduler(policy Policy, latencyTarget time.Duration) *Scheduler {
	return &Scheduler{
		policy: policy, shardCount: 1, timing: timing{latencyTarget: latencyTarget}, bulkRate: bulkRateMeter{factor: 1},
		lowestFairRate: unlimitedRate, grantedFairRate: unlimitedRate, announcedShares: map[uint64]announcedShare{},
	}
}

// SetLatencyTarget changes the commit latency from which the delay limits and the other times derive.
func (s *Scheduler) SetLatencyTarget(latencyTarget time.Duration) { s.latencyTarget = latencyTarget }

// SetProcessorsBusy states whether the node's event loops wait for processors.
func (s *Scheduler) SetProcessorsBusy(isBusy bool) { s.hasBusyProcessors = isBusy }

// SetShardCount makes the scheduler one of shardCount that share a node's least rates and the memory of its queues and uploads.
func (s *Scheduler) SetShardCount(shardCount int) { s.shardCount = shardCount }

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

// GetFairRate returns the cost per second and unit of weight that backlogged tenants get, or 0 if there is none.
// The caller sends it and GetProbeClock to the neighbors: the other schedulers that write to one of this one's disks.
func (s *Scheduler) GetFairRate() float64 {
	if s.fairRate.latest == 0 {
		return 0
	}
	return s.fairRate.average
}

// GetProbeClock returns the time by which the scheduler starts its probes.
func (s *Scheduler) GetProbeClock(now time.Duration) time.Duration { return now + s.probeClockOffset }

// RecordProbeClock adopts a neighbor's probe clock if it is ahead, so that all neighbors probe together.
func (s *Scheduler) RecordProbeClock(now, probeClock time.Duration) {
	s.probeClockOffset = max(s.probeClockOffset, probeClock-now)
}

// Tick does the periodic work. neighborFairRate is the lowest GetFairRate above 0 among the neighbors, or 0.
func (s *Scheduler) Tick(now time.Duration, neighborFairRate float64) {
	s.neighborFairRate = neighborFairRate
	for _, g := range s.groups {
		g.pruneLedger(now)
	}
	meter := &s.fairRate
	period := now - meter.startTime
	if period <= 0 {
		return
	}
	for _, g := range s.groups {
		g.recordBacklog(now, period)
	}
	s.measureBulkRate(period)
	sample := max((s.pointTime-meter.startPointTime)/period.Seconds(), 1)
	latest := sample
	if meter.hasDrained || !s.hasWaitingPoints() {
		sample, latest = max(sample, meter.highestRate), 0
	}
	grantedRate, isOverloaded := s.getGrantedFairRate(now)
	if s.grantedFairRate = grantedRate; isOverloaded {
		sample, latest, meter.average = grantedRate, grantedRate, min(meter.average, grantedRate)
	} else if latest > 0 { // The service at the shares also advances pointTime.
		sample = min(sample, grantedRate)
	}
	if slices.ContainsFunc(s.groups, (*Group).isGivingWay) { // No competitor would gain from smaller shares.
		sample = max(sample, meter.average)
	}
	average := sample + (meter.average-sample)*math.Exp(-float64(period)/float64(rateTimeConstant))
	*meter = fairRateMeter{
		average: average, latest: latest, startTime: now, startPointTime: s.pointTime, hasDrained: !s.hasWaitingPoints(),
	}
	s.lowestFairRate = min(cmp.Or(s.GetFairRate(), unlimitedRate), cmp.Or(neighborFairRate, unlimitedRate))
	if s.lowestFairRate == unlimitedRate {
		s.uncontendedAt = now
	}
}

// hasLastingBacklog tells floods from the backlog of a step in load or an election, which must drain before it expires.
func (s *Scheduler) hasLastingBacklog() bool { return s.now-s.uncontendedAt > MaxQueueTime }

func (s *Scheduler) hasWaitingPoints() bool {
	return slices.ContainsFunc(s.groups, func(g *Group) bool { return len(g.queues[pointQueue]) > 0 && !g.isBlocked })
}

// getNeighborFactor divides a disk among its leaders. It lowers the over-share allowance of one whose backlog is served
// faster than a neighbor's, so that the neighbor's window grows at its expense.
func (s *Scheduler) getNeighborFactor() float64 {
	if s.hasOverduePromotion && s.neighborFairRate > 0 && s.fairRate.average > s.neighborFairRate {
		return 2
	}
	// The latest rate is noisy, and the average alone would yield for too long.
	fairRate := min(s.fairRate.latest, s.fairRate.average)
	if s.neighborFairRate == 0 || fairRate <= s.neighborFairRate {
		return 1
	}
	ratio := s.neighborFairRate / fairRate
	return ratio * ratio
}
