// Package leader serves the requests of the groups that one node leads: appends, key queries, reads and trims.
//
// A Set routes each request to the Leadership of its tenant's group. A Leadership holds all that a leader knows beyond the
// applied state, and is dropped when its Raft term ends. operation.go lists the stages of an append.
// The package runs on the node's event loop, and reaches Raft and the node only through Log, Group and Host.
package leader

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/clock"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

const (
	// maxResumedPerRound bounds the waiting operations that one round checks again.
	maxResumedPerRound = 256
)

// Host is what a Set needs from its node.
type Host interface {
	// GetLeader returns the node that leads a group, or 0 if it is unknown.
	GetLeader(groupID uint32) uint32
	// IsBecomingLeader reports whether this node campaigns in a group, or has won and has no Leadership yet.
	IsBecomingLeader(groupID uint32) bool
	// CheckStorageError stops the node if err reports damage, and returns err.
	CheckStorageError(err error) error
	// SyncMetadataLater calls done with nil once the node's metadata includes every change before the call.
	SyncMetadataLater(done func(*fairlogv1.Failure))
	// RequestCheckpoint calls done once the indexes have flushed what they have at the time of the call.
	RequestCheckpoint(done func())
}

// Config holds what a Set is built from. Every field is required.
type Config struct {
	NodeID    uint32
	Host      Host
	Loop      eventloop.Loop
	Clock     *clock.Clock
	Metadata  *metadata.State
	Scheduler *admission.Scheduler
	Logs      *logstore.Store
	Keys      *keyindex.Index
	Hasher    keyindex.Hasher
	Archive   Archive
	Random    *rand.Rand
	Rounds    *RoundClock // The same for all shards of the node.
}

// Set is the Terms of one node, with the queues and limits that they share.
type Set struct {
	nodeID    uint32
	host      Host
	loop      eventloop.Loop
	clock     *clock.Clock
	metadata  *metadata.State
	scheduler *admission.Scheduler
	logs      *logstore.Store
	keys      *keyindex.Index
	hasher    keyindex.Hasher
	archive   Archive
	random    *rand.Rand
	isStopped bool

	leaderships     []*Leadership // Sorted by group ID.
	routes          routeTable
	filterSnapshots filterSnapshotTable

	resumed        []*operation // Must check their predecessor again.
	rounds         shardRounds
	idleProposals  []proposal
	idleOperations []*operation // Ended, for reuse.
	hasPacingTimer bool
	hasSpentBudget bool // The last round stopped at maxAdmittedPerRound.
	queuedBytes    int  // Sum of the tenants' pendingBytes.
	uploads        uploadSet
	statistics     statistics
}

// NewSet returns a Set without Terms.
func NewSet(config Config) *Set {
	return &Set{
		nodeID: config.NodeID, host: config.Host, loop: config.Loop, clock: config.Clock, metadata: config.Metadata,
		scheduler: config.Scheduler, logs: config.Logs, keys: config.Keys, hasher: config.Hasher, random: config.Random,
		routes:  routeTable{deferred: map[uint32][]deferredRequest{}},
		archive: config.Archive, rounds: shardRounds{clock: config.Rounds, loop: config.Loop},
		uploads: uploadSet{byRequest: map[*nodeapi.Append]*operation{}},
	}
}

// RefuseRequests makes the Set refuse all later requests.
func (s *Set) RefuseRequests() {
	s.isStopped = true
	s.routes.tenants.Clear()
}

func (s *Set) searchTerms(groupID uint32) (index int, found bool) {
	return slices.BinarySearchFunc(s.leaderships, groupID, func(leadership *Leadership, id uint32) int { return cmp.Compare(leadership.groupID, id) })
}

// findLeadership returns the Leadership of a group, or nil.
func (s *Set) findLeadership(groupID uint32) *Leadership {
	if index, found := s.searchTerms(groupID); found && !s.isStopped {
		return s.leaderships[index]
	}
	return nil
}

// RunRound does the work that a batch of events has queued. It admits what the credits allow, proposes it as one
// entry per group, and answers the requests whose barrier has passed.
func (s *Set) RunRound(now time.Duration) {
	s.statistics.recorder.Tick(s.clock.UnixNano(), s.metadata.GetLatencyTarget())
	s.checkResumed()
	s.proposeAdmitted(now)
	for _, leadership := range s.leaderships {
		leadership.advanceBarriers()
	}
	if len(s.resumed) > 0 {
		s.loop.Post(func() {}) // The next round continues.
	}
}

func (s *Set) checkResumed() {
	for count := 0; count < maxResumedPerRound && len(s.resumed) > 0; count++ {
		op := s.resumed[0]
		s.resumed[0], s.resumed = nil, s.resumed[1:]
		op.checkPredecessor()
	}
}

// addJitter returns a random duration between 0.75 and 1.25 times delay.
func (s *Set) addJitter(delay time.Duration) time.Duration {
	return eventloop.AddJitter(s.random, delay)
}
