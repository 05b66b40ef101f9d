package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/lifecycle/logcopy"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// group is this node's replica of one Raft group, with its applied state. It is the replica's Host.
type group struct {
	node       *Node
	id         uint32
	replica    *replica.Replica
	state      *groupstate.State
	leadership *leadership // Set while the replica leads and may serve.

	leaderCommit uint64        // The commit index in the last append message, or else in the first heartbeat.
	hasCaughtUp  bool          // With some leader, since the boot.
	leaderLostAt time.Duration // 0 while the replica knows a leader.

	stallTimer stallTimer

	copies *logcopy.Group
	// offeredTerm is the replica's term when it last accepted the offer of a snapshot, or 0 if that is unknown.
	offeredTerm uint64
	// mayBeRecreated is set if the replica was created after a recovery of the metadata that its ID precedes,
	// and after the deletion of a replica with at least that ID.
	mayBeRecreated bool
	// needsSecondVoter is set if a recovery has created the replica, in a data group that should have several.
	needsSecondVoter bool
	// recoveredReplicaID is that of the last recovery that this boot has worked on.
	recoveredReplicaID uint64
	recoveryProgress   *recovery.Progress // Of the last recovery, also from an earlier boot, or nil.
	recoveryError      error              // Of the step that it repeats.
}

func (n *Node) addGroup(groupID uint32) *group {
	g := &group{node: n, id: groupID, state: groupstate.New()}
	g.copies = n.copies.AddGroup(groupID, g)
	index, _ := slices.BinarySearchFunc(n.groups, groupID, func(other *group, id uint32) int { return cmp.Compare(other.id, id) })
	n.groups, n.groupsByID[groupID] = slices.Insert(n.groups, index, g), g
	return g
}

func (g *group) getReplicaOptions() replica.Options {
	return replica.Options{GroupID: g.id, Host: g, Random: g.node.random}
}

// getLeaderNodeID returns the node that leads, or 0.
func (g *group) getLeaderNodeID() uint32 {
	return metadata.GetNodeID(g.replica.GetLeaderID())
}

// GetLeader implements nodeapi.Shard.
func (n *Node) GetLeader(groupID uint32) uint32 {
	if g := n.groupsByID[groupID]; g != nil {
		return g.getLeaderNodeID()
	}
	return 0
}

func (g *group) stepMessage(message *replica.Message) {
	if !g.replica.VerifyHistory(message) {
		if !g.replica.IsStarted() {
			g.copies.AbandonSnapshot()
			g.observeRole()
		}
		return
	}
	switch message.Type {
	case raftpb.MsgSnap:
		g.receiveSnapshot(message)
		return
	case raftpb.MsgPreVote, raftpb.MsgVote:
		g.forgetStalledLeader()
	case raftpb.MsgHeartbeat:
		// Later heartbeats can overtake the appends, which would make a current replica look behind.
		g.leaderCommit = cmp.Or(g.leaderCommit, message.Index)
	case raftpb.MsgApp:
		g.leaderCommit = message.Commit
		if len(message.Entries) > 0 && g.node.isWriteBacklogged() {
			return // The leader's next probe finds the gap.
		}
	}
	if err := g.replica.Step(message); err != nil {
		g.node.stop(err)
	}
	g.observeRole()
}

// observeRole starts or ends the leadership to match the replica's role.
func (g *group) observeRole() {
	if g.replica.GetLeaderID() != 0 {
		g.leaderLostAt = 0
	} else if g.leaderLostAt == 0 {
		g.leaderLostAt = g.node.loop.Now()
	}
	if l := g.leadership; l != nil && (!g.replica.IsLeader() || g.replica.GetTerm() != l.term || g.node.hasDivergedMetadata()) {
		l.end()
	}
	if g.leadership == nil && g.replica.HasAppliedInheritedLog() && g.mayServe() {
		g.startLeadership()
	}
	g.node.RetryDeferred(g.id)
}

// mayServe reports whether the node's metadata is new enough for the group's state.
func (g *group) mayServe() bool {
	lacksEpochs := g.id != metadata.GroupID && g.node.metadata.GetGroup(g.id).GetRecovery() != nil
	return g.node.metadata.GetVersion() >= g.state.MetadataVersion && !lacksEpochs && !g.node.hasDivergedMetadata()
}

// hasDivergedMetadata reports whether the node's metadata is from a history that the metadata group has lost.
// Its IDs and versions then mean something else to the other nodes.
func (n *Node) hasDivergedMetadata() bool {
	g := n.groupsByID[metadata.GroupID]
	return g != nil && g.replica.GetDivergence() != nil
}

func (g *group) isBecomingLeader() bool {
	return g.leadership == nil && (g.replica.IsCandidate() || g.replica.IsLeader())
}

func (g *group) tick(now time.Duration) {
	n := g.node
	if !g.replica.IsStarted() {
		return
	}
	g.replica.Tick(n.tickCount, n.isUnfitToLead())
	g.replica.Compact(n.store.WAL.GetFirstPosition())
	g.observeRole()
	g.hasCaughtUp = g.hasCaughtUp || g.replica.HasAppliedCurrentTerm() && g.replica.GetAppliedIndex() >= g.leaderCommit
	if g.replica.HasAppliedCurrentTerm() && (g.replica.IsLeader() || g.leaderCommit != 0 && g.replica.GetAppliedIndex() >= g.leaderCommit) {
		g.copies.HandleCaughtUp(g.replica.GetAppliedIndex())
	}
	n.ExpireDeferred(g.id, now)
	g.state.TrackElapsed(now)
	if n.isTickDue(ticksPerSecond, g.id) {
		g.reportClockObservation(now)
		g.publishRetention()
		g.handOffBeforeFirstCommit()
	}
	if g.leadership != nil {
		g.leadership.tick(now)
	}
}

// isFirstChoice reports whether this replica should campaign ahead of the other voters, of which
// those on excludedNodeID do not count. The choice rotates over a node's groups, to spread leaders.
func (g *group) isFirstChoice(excludedNodeID uint32) bool {
	var nodeIDs []uint32
	for _, replicaID := range g.replica.GetConfiguration().Voters {
		if nodeID := metadata.GetNodeID(replicaID); nodeID != excludedNodeID {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	slices.Sort(nodeIDs)
	distanceFromLast := len(g.node.groups) - 1 - slices.Index(g.node.groups, g)
	return len(nodeIDs) > 0 && nodeIDs[distanceFromLast%len(nodeIDs)] == g.node.id && !g.node.isUnfitToLead()
}

// handleNodeLoss reacts to a connection that a node has closed, which usually means that its process has ended.
func (g *group) handleNodeLoss(nodeID uint32) {
	for _, follower := range g.replica.GetFollowers() {
		if metadata.GetNodeID(follower.ID) == nodeID {
			g.replica.MarkUnreachable(follower)
		}
	}
	if g.getLeaderNodeID() != nodeID {
		return
	}
	// If the leader is alive, it and the other follower refuse the pre-vote, and its next heartbeat restores this one.
	g.replica.ForgetLeader()
	delay := 40 * time.Millisecond
	if g.isFirstChoice(nodeID) {
		delay = 3 * time.Millisecond
	}
	term := g.replica.GetTerm()
	g.node.loop.After(delay, func() {
		if g.node.groupsByID[g.id] == g && g.replica.GetTerm() == term && g.replica.GetLeaderID() == 0 {
			g.replica.Campaign()
		}
	})
}

// AppendRecord implements replica.Host.
func (g *group) AppendRecord(header, payload []byte, buffer *bufferpool.Buffer) wal.Location {
	location := g.node.store.WAL.AppendShared(g.node.encodePrefix(header, recordReplica, uint64(g.id)), payload, buffer)
	g.node.raftPosition = location.End()
	return location
}

// ReadCached implements replica.Host.
func (g *group) ReadCached(location wal.Location, destination []byte) bool {
	return g.node.store.WAL.ReadCached(location, destination)
}

// ReadRecords implements replica.Host.
func (g *group) ReadRecords(locations []wal.Location, done func(records [][]byte)) {
	g.node.store.WAL.ReadRecords(locations, g.NeedsCatchUpForQuorum(), func(records [][]byte, err error) {
		if errors.Is(err, wal.ErrDamagedRecord) {
			g.node.logger.Warn("a Raft entry is damaged on disk; the follower that needs it gets a snapshot", "group", g.id, "error", err)
		}
		if g.node.CheckStorageError(err) != nil {
			records = nil
		}
		g.node.loop.Post(func() { done(records) })
	})
}

// CheckStorageError stops the node if err reports damage, and returns err.
func (n *Node) CheckStorageError(err error) error {
	if errors.Is(err, vfs.ErrCorrupt) {
		n.stop(err)
	}
	return err
}

// SendMessage implements replica.Host.
func (g *group) SendMessage(message *replica.Message) { g.node.peers.SendMessage(message) }

// ApplyEntry implements replica.Host.
func (g *group) ApplyEntry(index uint64, entry replica.Entry, location wal.Location) {
	g.copies.AbandonSnapshot()
	if observer := g.node.observer; observer != nil {
		observer.ObserveEntry(g.id, index, entry.Term, entry.Data)
	}
	scan, _ := entry.Decoded.(*groupstate.Scan)
	freedLogIDs := g.copies.ListFreedLogs()
	g.state.Apply(&g.node.indexes, index, entry.Term, entry.Data, scan, location)
	g.dropFreedLogs(freedLogIDs)
	if g.leadership != nil && g.leadership.term == entry.Term {
		g.leadership.HandleApplied(index)
	}
}

// InstallSnapshot implements replica.Host.
func (g *group) InstallSnapshot(encoded []byte) {
	state, err := groupstate.Decode(encoded)
	if err != nil {
		panic(fmt.Sprintf("group %d: install a snapshot that was decoded before: %v", g.id, err))
	}
	for _, logID := range g.state.ListLogIDs() {
		if state.Logs[logID] == nil && !slices.Contains(g.copies.ListFreedLogs(), logID) {
			g.node.indexes.RetainLog(g.state, logID)
		}
	}
	g.replaceState(state)
}

// replaceState frees the records and keys that state does not name, unless they are retained.
func (g *group) replaceState(state *groupstate.State) {
	for _, logID := range append(g.copies.ListCopiedLogs(), g.state.ListLogIDs()...) {
		if log := state.Logs[logID]; log != nil {
			g.node.store.Logs.Trim(logID, log.GetLocalStart().Offset)
		} else if g.node.indexes.Retained[logID] == nil {
			g.node.indexes.DropLog(logID)
		}
	}
	g.copies.SetCopiedLogs(nil)
	g.copies.AbandonSnapshot()
	g.state = state
	g.restoreHorizons()
}

func (g *group) restoreHorizons() {
	for _, logID := range g.state.ListLogIDs() {
		if horizon := g.state.Logs[logID].KeyHorizon; horizon > 0 {
			g.node.store.Keys.SetHorizon(logID, horizon)
		}
	}
}

// HandleProgress implements replica.Host.
func (g *group) HandleProgress(replicaID, previousIndex, durableIndex uint64) {
	if g.leadership != nil {
		window := g.node.getPeer(metadata.GetNodeID(replicaID)).Window
		g.leadership.GetCredits().RecordProgress(g.node.loop.Now(), window, previousIndex, durableIndex)
	}
}
