package node

import (
	"fmt"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/node/peerpb"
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

// metadataCache keeps Node.metadata up to date. Every node holds all of it, and fetches what it
// lacks from any node that has more, because every version is committed.
type metadataCache struct {
	history      []*peerpb.MetadataChange
	historyBytes int
	lastResult   *fairlogv1.Failure // Of the last applied command.
	fetching     bool
	saving       bool
	savedVersion uint64 // A checkpoint holds at least this version.
	waiters      []versionWaiter

	syncing      bool
	syncWaiters  []func(*fairlogv1.Failure) // For the round after the running one.
	laterWaiters []func(*fairlogv1.Failure) // See SyncMetadataLater.
}

type versionWaiter struct {
	version  uint64
	deadline time.Duration
	done     func(*fairlogv1.Failure)
}

// applyMetadata applies the command that was committed at version, unless a peer has supplied it already.
func (n *Node) applyMetadata(version uint64, encoded []byte) {
	cache := &n.cache
	previousVersion := n.metadata.GetVersion()
	if version <= previousVersion {
		cache.lastResult = fairlogv1.NewUnknown(fairlogv1.Reason_LEADERSHIP_LOST, "the metadata leader changed")
		return
	}
	command := &metadatapb.Command{}
	if err := command.UnmarshalVT(encoded); err != nil {
		panic(fmt.Sprintf("decode committed metadata command of version %d: %v", version, err))
	}
	cache.lastResult = n.metadata.Apply(version, command)
	cache.history = append(cache.history, &peerpb.MetadataChange{PreviousVersion: previousVersion, Version: version, Command: slices.Clone(encoded)})
	for cache.historyBytes += len(encoded) + historyChangeBytes; cache.historyBytes > maxHistoryBytes; cache.history = cache.history[1:] {
		cache.historyBytes -= len(cache.history[0].Command) + historyChangeBytes
	}
}

func (n *Node) fetchMetadataIfNewer(p *peer) {
	if p.status.MetadataVersion > n.metadata.GetVersion() {
		n.fetchMetadata(p.id)
	}
}

func (n *Node) fetchMetadata(nodeID uint32) {
	if n.cache.fetching {
		return
	}
	n.cache.fetching = true
	request := &peerpb.Request{Method: peerpb.Request_GET_METADATA, Version: n.metadata.GetVersion()}
	n.callNode(nodeID, request, metadataFetchTimeout, func(response *peerpb.Response) {
		n.cache.fetching = false
		if response.Failure != nil {
			return
		}
		cluster := &metadatapb.Cluster{}
		if cluster.UnmarshalVT(response.Data) == nil && cluster.Version > n.metadata.GetVersion() {
			n.metadata.Restore(cluster)
			n.cache.history, n.cache.historyBytes = nil, 0
		}
		for _, change := range response.Changes {
			if change.PreviousVersion == n.metadata.GetVersion() {
				n.applyMetadata(change.Version, change.Command)
			}
		}
		n.tickMetadata(n.loop.Now())
		if n.metadata.GetVersion() > request.Version {
			n.fetchMetadataIfNewer(n.getPeer(nodeID))
		}
	})
}

func (n *Node) serveGetMetadata(request *peerpb.Request, respond responder) {
	history := n.cache.history
	if index := slices.IndexFunc(history, func(change *peerpb.MetadataChange) bool { return change.PreviousVersion == request.Version }); index >= 0 {
		respond(&peerpb.Response{Changes: slices.Clone(history[index:])}, nil)
		return
	}
	response := &peerpb.Response{}
	if request.Version >= n.metadata.GetVersion() {
		respond(response, nil)
		return
	}
	cluster := n.metadata.Snapshot()
	n.loop.Go(func() { response.Data = mustMarshal(cluster) }, func() { respond(response, nil) })
}

// waitForMetadata calls done once this node has version, which sourceID has.
func (n *Node) waitForMetadata(sourceID uint32, version uint64, deadline time.Duration, done func(*fairlogv1.Failure)) {
	if n.metadata.GetVersion() >= version {
		done(nil)
		return
	}
	n.cache.waiters = append(n.cache.waiters, versionWaiter{version: version, deadline: deadline, done: done})
	source := n.getPeer(sourceID)
	source.status.MetadataVersion = max(source.status.MetadataVersion, version)
	n.fetchMetadata(sourceID)
}

func (n *Node) tickMetadata(now time.Duration) {
	if n.isTickDue(laterSyncTicks, n.id) {
		n.cache.syncWaiters, n.cache.laterWaiters = append(n.cache.syncWaiters, n.cache.laterWaiters...), nil
		n.startMetadataSync()
	}
	waiters := n.cache.waiters
	n.cache.waiters = nil
	for _, waiter := range waiters {
		switch {
		case n.metadata.GetVersion() >= waiter.version:
			waiter.done(nil)
		case now >= waiter.deadline:
			waiter.done(fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "node %d could not fetch metadata version %d in time", n.id, waiter.version))
		default:
			n.cache.waiters = append(n.cache.waiters, waiter)
		}
	}
}

// callMetadataLeader sends request, and waits until this node has the version that the leader answers with.
func (n *Node) callMetadataLeader(request *peerpb.Request, timeout time.Duration, done func(*fairlogv1.Failure)) {
	request.GroupId = metadata.GroupID
	deadline := n.loop.Now() + timeout
	n.callLeader(request, deadline, func(leaderNodeID uint32, response *peerpb.Response) {
		if response.Failure != nil {
			done(response.Failure)
			return
		}
		n.waitForMetadata(leaderNodeID, response.Version, deadline, done)
	})
}

// ProposeMetadata implements nodeapi.Engine.
func (n *Node) ProposeMetadata(command *metadatapb.Command, done func(*fairlogv1.Failure)) {
	n.callMetadataLeader(&peerpb.Request{Method: peerpb.Request_CHANGE_METADATA, Data: mustMarshal(command)}, metadataChangeTimeout, done)
}

// SyncMetadata implements nodeapi.Engine.
func (n *Node) SyncMetadata(done func(*fairlogv1.Failure)) {
	n.cache.syncWaiters = append(n.cache.syncWaiters, done)
	n.startMetadataSync()
}

// SyncMetadataLater is SyncMetadata for background work, whose calls share one round in each laterSyncTicks.
func (n *Node) SyncMetadataLater(done func(*fairlogv1.Failure)) {
	n.cache.laterWaiters = append(n.cache.laterWaiters, done)
}

func (n *Node) startMetadataSync() {
	if n.cache.syncing || len(n.cache.syncWaiters) == 0 {
		return
	}
	waiters := n.cache.syncWaiters
	n.cache.syncing, n.cache.syncWaiters = true, nil
	n.callMetadataLeader(&peerpb.Request{Method: peerpb.Request_GET_METADATA_VERSION}, metadataSyncTimeout, func(failure *fairlogv1.Failure) {
		n.cache.syncing = false
		for _, done := range waiters {
			done(failure)
		}
		n.startMetadataSync()
	})
}

func (l *leadership) serveGetMetadataVersion(respond responder) {
	l.ConfirmReads(func(failure *fairlogv1.Failure) {
		respond(&peerpb.Response{Version: l.node.metadata.GetVersion()}, failure)
	})
}

func (l *leadership) serveChangeMetadata(request *peerpb.Request, respond responder) {
	n := l.node
	command := &metadatapb.Command{}
	if err := command.UnmarshalVT(request.Data); err != nil || l.group.id != metadata.GroupID {
		respond(nil, fairlogv1.NewRefusal(fairlogv1.Reason_INVALID_ARGUMENT, "malformed metadata command for group %d", l.group.id))
		return
	}
	failure := l.CheckCommitting()
	if registration := command.GetRegisterDisk(); failure == nil && registration != nil {
		failure = l.checkRegistration(registration.NodeId)
	}
	if failure != nil {
		respond(nil, failure)
		return
	}
	l.ProposeEntry()
	l.AddCommands(groupstate.Batch{}.ChangeMetadata(request.Data), func(failure *fairlogv1.Failure) {
		if failure == nil {
			failure = n.cache.lastResult
		}
		respond(&peerpb.Response{Version: n.metadata.GetVersion()}, failure)
	})
	l.ProposeEntry()
}

// checkRegistration decides on a new disk from the applied metadata, so it waits for the proposed commands.
func (l *leadership) checkRegistration(nodeID uint32) *fairlogv1.Failure {
	if l.HasProposals() {
		return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "another metadata command is in progress").WithRetryAfter(tickPeriod)
	}
	return l.node.metadata.CheckDiskRegistration(nodeID)
}
