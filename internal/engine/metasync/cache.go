// Package metasync keeps a node's copy of the metadata up to date, and changes the metadata through its leader.
// Every node holds all of it, and fetches what it lacks from any node that has more, because every version is committed.
package metasync

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

const (
	metadataChangeTimeout = 5 * time.Second
	metadataSyncTimeout   = 450 * time.Millisecond // Of one round; a caller waits for at most two.
	metadataFetchTimeout  = 2 * time.Second
	laterSyncTicks        = 2
	// maxHistoryBytes bounds the recent commands that are kept. A node that lacks an older one gets the whole metadata.
	maxHistoryBytes    = 2 << 20
	historyChangeBytes = 100 // Overhead of one command.
)

// Caller sends requests to other nodes.
type Caller interface {
	Call(nodeID uint32, request *peerpb.Request, timeout time.Duration, done func(*peerpb.Response))
	CallLeader(request *peerpb.Request, deadline time.Duration, done func(leaderNodeID uint32, response *peerpb.Response))
}

// Cache is the only writer of a node's metadata.State. Its methods run on the control loop, and it pauses the
// other loops for each change, so that the metadata never changes inside one of their events.
type Cache struct {
	nodeID    uint32
	loop      eventloop.Loop
	state     *metadata.State
	caller    Caller
	tickCount int

	history      []*peerpb.MetadataChange
	historyBytes int
	lastResult   *fairlogv1.Failure // Of the last applied command.
	fetching     bool
	sourceID     uint32 // Of the last fetch.
	newest       offer  // Since that began. Of equal versions it has one of another node than sourceID, if any.
	waiters      []versionWaiter
	// minTerm is a term that the metadata would have reached if it were from the history of the group's leader.
	minTerm               uint64
	isDivergencePublished atomic.Bool

	syncing      bool
	syncWaiters  []func(*fairlogv1.Failure) // For the round after the running one.
	laterWaiters []func(*fairlogv1.Failure) // See SyncMetadataLater.
}

// offer is a version that another node has.
type offer struct {
	nodeID  uint32
	version uint64
}

// NewCache returns the Cache of node nodeID.
func NewCache(nodeID uint32, loop eventloop.Loop, state *metadata.State, caller Caller) *Cache {
	return &Cache{nodeID: nodeID, loop: loop, state: state, caller: caller}
}

type versionWaiter struct {
	version  uint64
	deadline time.Duration
	done     func(*fairlogv1.Failure)
}

// ApplyCommand applies the command that was committed at version, unless a peer has supplied it already.
func (c *Cache) ApplyCommand(version, term uint64, encoded []byte) {
	previousVersion := c.state.GetVersion()
	if version <= previousVersion {
		c.lastResult = fairlogv1.NewUnknown(fairlogv1.Reason_LEADERSHIP_LOST, "the metadata leader changed")
		return
	}
	c.loop.PauseSiblings()
	c.lastResult = c.state.Apply(version, DecodeCommand(version, encoded))
	c.history = append(c.history, &peerpb.MetadataChange{
		PreviousVersion: previousVersion, PreviousTerm: c.state.GetTerm(), Version: version, Term: term, Command: slices.Clone(encoded),
	})
	c.state.SetTerm(term)
	for c.historyBytes += len(encoded) + historyChangeBytes; c.historyBytes > maxHistoryBytes; c.history = c.history[1:] {
		c.historyBytes -= len(c.history[0].Command) + historyChangeBytes
	}
}

// DecodeCommand decodes the command of the entry at version, which its leader has validated.
func DecodeCommand(version uint64, encoded []byte) *metadatapb.Command {
	command := &metadatapb.Command{}
	if err := command.UnmarshalVT(encoded); err != nil {
		panic(fmt.Sprintf("decode committed metadata command of version %d: %v", version, err))
	}
	return command
}

// ReplaceMetadata installs cluster, which has a higher version. Other nodes then fetch it whole.
func (c *Cache) ReplaceMetadata(cluster *metadatapb.Cluster) {
	c.loop.PauseSiblings()
	c.state.Restore(cluster)
	c.history, c.historyBytes = nil, 0
}

// FetchIfNewer records that nodeID has version. Unless this node has it too, it fetches the newest metadata on offer.
func (c *Cache) FetchIfNewer(nodeID uint32, version uint64) {
	if version <= c.state.GetVersion() {
		return
	}
	if version > c.newest.version || version == c.newest.version && nodeID != c.sourceID {
		c.newest = offer{nodeID: nodeID, version: version}
	}
	c.fetchMetadata(c.newest.nodeID) // Statuses are periodic, so nodeID can be the source again after each timeout.
}

// IsFetching reports whether newer metadata has been requested from another node.
func (c *Cache) IsFetching() bool { return c.fetching }

func (c *Cache) fetchMetadata(nodeID uint32) {
	if c.fetching {
		return
	}
	c.fetching, c.sourceID, c.newest = true, nodeID, offer{}
	request := &peerpb.Request{Method: peerpb.Request_GET_METADATA, Version: c.state.GetVersion()}
	c.caller.Call(nodeID, request, metadataFetchTimeout, func(response *peerpb.Response) {
		c.fetching = false
		if response.Failure != nil {
			return
		}
		cluster := &metadatapb.Cluster{}
		if cluster.UnmarshalVT(response.Data) == nil && c.isSupersededBy(cluster) {
			c.ReplaceMetadata(cluster)
		}
		for _, change := range response.Changes {
			if c.isContinuedBy(change) {
				c.ApplyCommand(change.Version, change.Term, change.Command)
			}
		}
		c.releaseWaiters(c.loop.Now())
		if c.state.GetVersion() > request.Version {
			c.FetchIfNewer(c.newest.nodeID, c.newest.version)
		}
	})
}

// isSupersededBy reports whether cluster is newer than this node's metadata. A higher version of a lower term
// belongs to a history that the metadata group has lost.
func (c *Cache) isSupersededBy(cluster *metadatapb.Cluster) bool {
	return cluster.Version > c.state.GetVersion() && (cluster.Term == 0 || cluster.Term >= c.state.GetTerm())
}

// isContinuedBy reports whether change was applied to exactly this node's metadata.
func (c *Cache) isContinuedBy(change *peerpb.MetadataChange) bool {
	term := c.state.GetTerm()
	return change.PreviousVersion == c.state.GetVersion() && (change.PreviousTerm == term || min(change.PreviousTerm, term) == 0)
}

// ServeFetch answers another node's GET_METADATA.
func (c *Cache) ServeFetch(request *peerpb.Request, respond func(*peerpb.Response, *fairlogv1.Failure)) {
	history := c.history
	if index := slices.IndexFunc(history, func(change *peerpb.MetadataChange) bool { return change.PreviousVersion == request.Version }); index >= 0 {
		respond(&peerpb.Response{Changes: slices.Clone(history[index:])}, nil)
		return
	}
	response := &peerpb.Response{}
	if request.Version >= c.state.GetVersion() {
		respond(response, nil)
		return
	}
	buildCluster := c.state.Capture()
	c.loop.Go(func() { response.Data = codec.MustMarshal(buildCluster()) }, func() { respond(response, nil) })
}

// waitForMetadata calls done once this node has version, which sourceID has.
func (c *Cache) waitForMetadata(sourceID uint32, version uint64, deadline time.Duration, done func(*fairlogv1.Failure)) {
	if c.state.GetVersion() >= version {
		done(nil)
		return
	}
	c.waiters = append(c.waiters, versionWaiter{version: version, deadline: deadline, done: done})
	c.FetchIfNewer(sourceID, version)
}

// Tick starts the shared synchronization round, and ends the waits whose deadline has passed.
func (c *Cache) Tick(now time.Duration) {
	c.tickCount++
	if c.tickCount%laterSyncTicks == 0 {
		c.syncWaiters, c.laterWaiters = append(c.syncWaiters, c.laterWaiters...), nil
		c.startMetadataSync()
	}
	c.releaseWaiters(now)
}

func (c *Cache) releaseWaiters(now time.Duration) {
	waiters := c.waiters
	c.waiters = nil
	for _, waiter := range waiters {
		switch {
		case c.state.GetVersion() >= waiter.version:
			waiter.done(nil)
		case now >= waiter.deadline:
			waiter.done(fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "node %d could not fetch metadata version %d in time", c.nodeID, waiter.version))
		default:
			c.waiters = append(c.waiters, waiter)
		}
	}
}

// callMetadataLeader sends request, and waits until this node has the version that the leader answers with.
func (c *Cache) callMetadataLeader(request *peerpb.Request, timeout time.Duration, done func(*fairlogv1.Failure)) {
	request.GroupId = metadata.GroupID
	deadline := c.loop.Now() + timeout
	c.caller.CallLeader(request, deadline, func(leaderNodeID uint32, response *peerpb.Response) {
		if response.Failure != nil {
			done(response.Failure)
			return
		}
		c.compareHistory(response)
		c.waitForMetadata(leaderNodeID, response.Version, deadline, func(failure *fairlogv1.Failure) {
			if failure == nil && request.Method == peerpb.Request_GET_METADATA_VERSION {
				failure = c.CheckDivergence()
			}
			done(failure)
		})
	})
}

// ProposeMetadata implements nodeapi.Engine.
func (c *Cache) ProposeMetadata(command *metadatapb.Command, done func(*fairlogv1.Failure)) {
	if version := c.state.GetFormatVersion(); version < metadata.MinFormatVersion && command.GetRaiseFormatVersion() == nil {
		done(fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE,
			"node %d has metadata of format version %d, and changes it only from version %d: see 'fairlog status'",
			c.nodeID, version, metadata.MinFormatVersion))
		return
	}
	c.proposeUntil(command, c.loop.Now()+metadataChangeTimeout, done)
}

// proposeUntil repeats a command that the last round of a move refuses, while half of metadataChangeTimeout is left.
func (c *Cache) proposeUntil(command *metadatapb.Command, deadline time.Duration, done func(*fairlogv1.Failure)) {
	request := &peerpb.Request{Method: peerpb.Request_CHANGE_METADATA, Data: codec.MustMarshal(command)}
	c.callMetadataLeader(request, deadline-c.loop.Now(), func(failure *fairlogv1.Failure) {
		switch {
		case failure.GetReason() == fairlogv1.Reason_TENANT_MOVING && deadline-c.loop.Now() > metadataChangeTimeout/2:
			c.loop.After(failure.RetryAfter.AsDuration(), func() { c.proposeUntil(command, deadline, done) })
		case failure != nil:
			done(failure)
		case command.GetDeleteTenant() != nil:
			c.waitForDeletion(command.GetDeleteTenant().Name, deadline, done)
		case metadata.AffectsRetention(command.GetUpdateTenant()):
			c.waitForSettings(command.GetUpdateTenant().Name, deadline, done)
		default:
			done(nil)
		}
	})
}

// SyncMetadata implements nodeapi.Engine.
func (c *Cache) SyncMetadata(done func(*fairlogv1.Failure)) {
	c.syncWaiters = append(c.syncWaiters, done)
	c.startMetadataSync()
}

// SyncMetadataLater is SyncMetadata for background work, whose calls share one round in each laterSyncTicks.
func (c *Cache) SyncMetadataLater(done func(*fairlogv1.Failure)) {
	c.laterWaiters = append(c.laterWaiters, done)
}

func (c *Cache) startMetadataSync() {
	if c.syncing || len(c.syncWaiters) == 0 {
		return
	}
	waiters := c.syncWaiters
	c.syncing, c.syncWaiters = true, nil
	c.callMetadataLeader(&peerpb.Request{Method: peerpb.Request_GET_METADATA_VERSION}, metadataSyncTimeout, func(failure *fairlogv1.Failure) {
		c.syncing = false
		for _, done := range waiters {
			done(failure)
		}
		c.startMetadataSync()
	})
}
