// Package admission decides which waiting writes a node's leaders propose next. It has no I/O and no clock.
//
// Whatever is already in a socket, the Raft log or a flush is ahead of every later write. So all work beyond the
// tenants' shares is elastic: it is paced at what the in-share work leaves of each disk's measured capacity, and
// weighted fair queues divide that rate. Late commits lower only the elastic rate.
//
//	append ─> token bucket ─┬─ covered ─────> in-share pacer ───────────┬─> entry
//	                        └─> fair queue ─┬─> elastic rate and credit ┘
//	upload ─> slot ─> chunks ─> fair queue ─┘
package admission

import (
	"fmt"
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

// Band is a class of work, with its own rate. OverShare and Bulk are the elastic bands.
type Band uint8

// The bands.
const (
	InShare Band = iota
	OverShare
	Bulk
	bandCount
)

const unlimitedRate = 1e18

// Scheduler is the admission state of one event loop's leaders. It is not safe for concurrent use.
type Scheduler struct {
	timing
	policy     Policy
	shardCount int
	groups     []*Group
	windows    []*Window     // Of all members that its groups have had.
	now        time.Duration // Of the last StartRound.
	tickedAt   time.Duration

	overloadedUntil time.Duration // Until this time after revokeShares, no backlog establishes a rate.
	inShare         inSharePacer
	// commitRate is the point cost per second that has been committed, and committedBytes that since the last tick.
	commitRate     float64
	committedBytes int
	// As of the last readGroups.
	hasQueue       bool // Most groups with outstanding entries have a queue that less elastic work may not drain.
	unappliedBytes int  // Elastic cost that a majority has flushed, and the leader has not applied.

	// arrivals has the tenants whose queue was empty before their last append, from arrivalIndex on. While the in-share
	// band has room, they are served in this order and never enter a tenantQueue.
	arrivals     []*Tenant
	arrivalIndex int
	// candidates has the groups that may have an item to dequeue in this round.
	candidates [queueKindCount][]*Group

	// The virtual times of the fair queues, in cost per unit of weight.
	pointTime, chunkTime, uploadTime float64
	// promotionTime is the clock of the promotion queues, in seconds. It slows down while the shares exceed the capacity,
	// so that each backlogged tenant gets the same fraction of its share.
	promotionTime float64
	// servedGroup gets the next servedQuantumBytes of the over-share band, so that a low rate makes few entries.
	servedGroup        *Group
	servedQuantumBytes int

	uploads uploadSlots

	// The tenants with an EstablishedShare that have written since the last TakeEstablishedShares, and before it.
	establishedTenants, announcedTenants []*Tenant
	announcementCount                    int

	// announcedMutex protects changes of announcedShares, and its reads in GetAnnouncedShareRate.
	announcedMutex  sync.RWMutex
	announcedShares map[uint64]peak // By tenant ID.
}

// NewScheduler returns a scheduler without groups.
func NewScheduler(policy Policy, latencyTarget time.Duration) *Scheduler {
	return &Scheduler{policy: policy, shardCount: 1, timing: timing{latencyTarget}, announcementCount: 1, announcedShares: map[uint64]peak{}}
}

// SetLatencyTarget changes the commit latency from which the delay limits and the other times derive.
func (s *Scheduler) SetLatencyTarget(latencyTarget time.Duration) { s.latencyTarget = latencyTarget }

// SetShardCount makes the scheduler one of shardCount that share the memory of a node's queues and uploads.
func (s *Scheduler) SetShardCount(shardCount int) { s.shardCount = shardCount }

// AddGroup adds a group whose log is committed up to its last index.
func (s *Scheduler) AddGroup(source Source, lastIndex uint64) *Group {
	g := &Group{
		scheduler: s, source: source, ledger: []ledgerEntry{{index: lastIndex}}, flushedCount: 1, committedCount: 1,
		fairLevel: unlimitedRate, peakLevel: unlimitedRate,
	}
	s.groups = append(s.groups, g)
	return g
}

// RemoveGroup drops a group with all that it has outstanding. The caller cancels its items and releases its uploads.
func (s *Scheduler) RemoveGroup(g *Group) {
	s.groups = slices.DeleteFunc(s.groups, func(other *Group) bool { return other == g })
	g.isBlocked = true
}

// Tick does the periodic work. The caller then sends each Window's demand to its disk.
func (s *Scheduler) Tick(now time.Duration) {
	period := now - s.tickedAt
	if period <= 0 {
		return
	}
	s.tickedAt = now
	s.commitRate, s.committedBytes = average(s.commitRate, float64(s.committedBytes)/period.Seconds(), period), 0
	s.readGroups(now)
	for _, g := range s.groups {
		g.pruneLedger(now)
		g.addWaitingWeights()
		g.observeBacklogs(now)
	}
	isOverloaded := false
	for _, w := range s.windows {
		isOverloaded = w.tick(s.timing, now, period) || isOverloaded
	}
	if isOverloaded {
		s.revokeShares(now)
	}
	for _, g := range s.groups {
		g.updateLevels(now)
	}
}

// readGroups brings the state of the groups and of their members' windows up to date.
func (s *Scheduler) readGroups(now time.Duration) {
	for _, w := range s.windows {
		w.commitLag, w.laggingBytes, w.isCatchingUp, w.starvesCatchUp, w.needsSlowDisk = 0, 0, false, false, false
		w.lanes[OverShare].outstandingBytes, w.lanes[Bulk].outstandingBytes = 0, 0
	}
	s.unappliedBytes, s.inShare.guaranteedRate = 0, 0
	queueMargin := 0
	for _, g := range s.groups {
		g.readSource(now)
		s.inShare.guaranteedRate += g.guaranteedRate
		if g.hasQueue && g.isMostlyInShare {
			queueMargin++
		} else if g.flushedCount < len(g.ledger) {
			queueMargin--
		}
	}
	s.hasQueue = queueMargin > 0
}
