package shard

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/lifecycle/logcopy"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// Group is this node's replica of one Raft group, with its applied state. It is the replica's Host.
type Group struct {
	Shard      *Shard
	ID         uint32
	Replica    *replica.Replica
	State      *groupstate.State
	leadership *Leadership // Set while the replica leads and may serve.

	leaderCommit uint64        // The commit index in the last append message, or else in the first heartbeat.
	hasCaughtUp  bool          // With some leader, since the boot.
	leaderLostAt time.Duration // 0 while the replica knows a leader.

	meteredIndex       uint64 // The last index at the last DetectStalledCatchUp.
	isReadingSummaries bool   // See drainBlock.

	receipts       receiptTable
	stallTimer     stallTimer
	unacknowledged leader.UnacknowledgedAppends

	logScan logScan
	// logSizes is the result of the last complete logScan, and scannedSizes that of the running one.
	logSizes, scannedSizes logSizes

	reassignment *Reassignment // To another shard, or nil.
	// hasUnsavedKeys is set from the end of a Reassignment until the next checkpoint. A copy from the group would lack them.
	hasUnsavedKeys bool

	Copies *logcopy.Group
	// OfferedTerm is the replica's term when it last accepted the offer of a snapshot, or 0 if that is unknown.
	OfferedTerm uint64
	// NeedsSecondVoter is set if a recovery has created the replica, in a data group that should have several.
	NeedsSecondVoter bool
	// RecoveredReplicaID is that of the last recovery that this boot has worked on.
	RecoveredReplicaID uint64
}

// AddGroup adds a group with an empty state. The caller sets its Replica.
func (s *Shard) AddGroup(groupID uint32) *Group {
	s.loop.AssertOwner()
	g := &Group{Shard: s, ID: groupID, State: groupstate.New()}
	s.insertGroup(g)
	return g
}

func (s *Shard) insertGroup(g *Group) {
	g.Copies = s.Copies.AddGroup(g.ID, g)
	index, _ := slices.BinarySearchFunc(s.groups, g.ID, func(other *Group, id uint32) int { return cmp.Compare(other.ID, id) })
	s.groups, s.groupsByID[g.ID] = slices.Insert(s.groups, index, g), g
}

// IsEmpty reports whether the shard has no group and no log.
func (s *Shard) IsEmpty() bool {
	return len(s.groups) == 0 && len(s.Indexes.Retained) == 0 && s.reassignment == nil
}

// Remove removes the group from its shard, and frees those of its logs that keptState does not have.
func (g *Group) Remove(keptState *groupstate.State) {
	s := g.Shard
	delete(s.groupsByID, g.ID)
	g.Copies.Remove()
	s.groups = slices.DeleteFunc(s.groups, func(other *Group) bool { return other == g })
	g.EndLeadership()
	s.RetryDeferred(g.ID)
	g.replaceState(keptState)
}

// ReplaceReplica replaces the Replica by one of a new history.
func (g *Group) ReplaceReplica(r *replica.Replica) { g.Replica, g.leaderCommit = r, 0 }

// GetReplicaOptions returns the options of any Replica of g.
func (g *Group) GetReplicaOptions() replica.Options {
	return replica.Options{GroupID: g.ID, Host: g, Random: g.Shard.random}
}

// GetLeaderNodeID returns the node that leads, or 0.
func (g *Group) GetLeaderNodeID() uint32 {
	return metadata.GetNodeID(g.Replica.GetLeaderID())
}

// GetLeader implements nodeapi.Shard.
func (s *Shard) GetLeader(groupID uint32) uint32 {
	if g := s.groupsByID[groupID]; g != nil {
		return g.GetLeaderNodeID()
	}
	return 0
}

// observeRole starts or ends the leadership to match the replica's role.
func (g *Group) observeRole() {
	if g.Replica.GetLeaderID() != 0 {
		g.leaderLostAt = 0
	} else if g.leaderLostAt == 0 {
		g.leaderLostAt = g.Shard.loop.Now()
	}
	if l := g.leadership; l != nil && (!g.Replica.IsLeader() || g.Replica.GetTerm() != l.term || g.Shard.host.HasDivergedMetadata()) {
		l.end()
	}
	if g.leadership == nil && g.Replica.HasAppliedInheritedLog() && g.mayServe() {
		g.startLeadership()
	}
	g.Shard.RetryDeferred(g.ID)
}

// mayServe reports whether the node's metadata is new enough for the group's state.
func (g *Group) mayServe() bool {
	lacksEpochs := g.ID != metadata.GroupID && g.Shard.metadata.GetGroup(g.ID).GetRecovery() != nil
	return g.Shard.metadata.GetVersion() >= g.State.MetadataVersion && !lacksEpochs && !g.Shard.host.HasDivergedMetadata()
}

func (g *Group) isBecomingLeader() bool {
	return g.leadership == nil && (g.Replica.IsCandidate() || g.Replica.IsLeader())
}

func (g *Group) tick(now time.Duration) {
	s := g.Shard
	if !g.Replica.IsStarted() {
		return
	}
	g.Replica.Tick(s.tickCount, s.isUnfitToLead())
	g.Replica.Compact(s.wal.GetFirstPosition())
	g.observeRole()
	g.hasCaughtUp = g.hasCaughtUp || g.Replica.HasAppliedCurrentTerm() && g.Replica.GetAppliedIndex() >= g.leaderCommit
	if g.Replica.HasAppliedCurrentTerm() && (g.Replica.IsLeader() || g.leaderCommit != 0 && g.Replica.GetAppliedIndex() >= g.leaderCommit) {
		g.Copies.HandleCaughtUp(g.Replica.GetAppliedIndex())
	}
	s.ExpireDeferred(g.ID, now)
	g.unacknowledged.CountStored(s.leaders, g.Replica)
	g.State.TrackElapsed(now)
	if nodeID := g.GetLeaderNodeID(); nodeID != 0 && s.peers.GetPeer(nodeID).IsHeard(now, time.Second) {
		s.RecordLeader(g.ID, nodeID, g.Replica.GetTerm())
	}
	g.scanLogs(s.isTickDue(TicksPerSecond, g.ID))
	if s.isTickDue(TicksPerSecond, g.ID) {
		g.reportClockObservation(now)
		g.handOffBeforeFirstCommit()
	}
	if g.leadership != nil {
		g.leadership.tick(now)
	}
}

// IsFirstChoice reports whether this replica should campaign ahead of the other voters, of which
// those on excludedNodeID do not count. The choice rotates over a node's groups, to spread leaders.
func (g *Group) IsFirstChoice(excludedNodeID uint32) bool {
	var nodeIDs []uint32
	for _, replicaID := range g.Replica.GetConfiguration().Voters {
		if nodeID := metadata.GetNodeID(replicaID); nodeID != excludedNodeID {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	slices.Sort(nodeIDs)
	distanceFromLast := g.Shard.host.CountLaterGroups(g.ID)
	return len(nodeIDs) > 0 && nodeIDs[distanceFromLast%len(nodeIDs)] == g.Shard.nodeID && !g.Shard.isUnfitToLead()
}

// AppendRecord implements replica.Host.
func (g *Group) AppendRecord(header, payload []byte, buffer *bufferpool.Buffer) wal.Location {
	location := g.Shard.wal.AppendShared(g.Shard.encodePrefix(header, RecordReplica, uint64(g.ID)), payload, buffer)
	g.Shard.raftPosition = location.End()
	return location
}

// ReadCached implements replica.Host.
func (g *Group) ReadCached(location wal.Location, destination []byte) bool {
	return g.Shard.wal.ReadCached(location, destination)
}

// ReadRecords implements replica.Host.
func (g *Group) ReadRecords(locations []wal.Location, done func(records [][]byte)) {
	g.Shard.wal.ReadRecords(locations, g.NeedsCatchUpForQuorum(), func(records [][]byte, err error) {
		if errors.Is(err, wal.ErrDamagedRecord) {
			g.Shard.logger.Warn("a Raft entry is damaged on disk; the follower that needs it gets a snapshot", "group", g.ID, "error", err)
		}
		if g.Shard.CheckStorageError(err) != nil {
			records = nil
		}
		g.Shard.loop.Post(func() { done(records) })
	})
}

// CheckStorageError stops the node if err reports damage, and returns err.
func (s *Shard) CheckStorageError(err error) error {
	if errors.Is(err, vfs.ErrCorrupt) {
		s.host.Stop(err)
	}
	return err
}

// SendMessage implements replica.Host.
func (g *Group) SendMessage(message *replica.Message) {
	if message.Type == raftpb.MsgAppResp && !message.Reject {
		g.receipts.describeFlush(g.Shard.loop.Now(), message)
	}
	g.Shard.peers.SendMessage(message)
}

// ApplyEntry implements replica.Host.
func (g *Group) ApplyEntry(index uint64, entry replica.Entry, location wal.Location) {
	g.Copies.AbandonSnapshot()
	if observer := g.Shard.observer; observer != nil {
		observer.ObserveEntry(g.ID, index, entry.Term, entry.Data, g.Replica.LacksBodies(index))
	}
	scan, _ := entry.Decoded.(*groupstate.Scan)
	freedLogIDs := g.Copies.ListFreedLogs()
	g.State.Apply(g.Shard.Indexes, index, entry.Term, entry.Data, scan, location)
	g.dropFreedLogs(freedLogIDs)
	if g.reassignment != nil {
		g.reassignment.queueEntry(index, entry, location)
	}
	if g.leadership != nil && g.leadership.term == entry.Term {
		g.leadership.HandleApplied(index)
	}
}

// InstallSnapshot implements replica.Host.
func (g *Group) InstallSnapshot(encoded []byte) {
	state := g.decodeState(encoded)
	if g.reassignment != nil {
		g.reassignment.discardQueue()
	}
	for _, logID := range g.State.ListLogIDs() {
		if state.Logs[logID] == nil && !slices.Contains(g.Copies.ListFreedLogs(), logID) {
			g.Shard.Indexes.RetainLog(g.State, logID)
		}
	}
	g.replaceState(state)
}

// decodeState takes a state that this node has encoded, or decoded before.
func (g *Group) decodeState(encoded []byte) *groupstate.State {
	state, err := groupstate.Decode(encoded)
	if err != nil {
		panic(fmt.Sprintf("group %d: decode the state of a snapshot: %v", g.ID, err))
	}
	return state
}

// replaceState frees the records and keys that state does not name, unless they are retained.
func (g *Group) replaceState(state *groupstate.State) {
	for _, logID := range append(g.Copies.ListCopiedLogs(), g.State.ListLogIDs()...) {
		if log := state.Logs[logID]; log != nil {
			g.Shard.Indexes.Logs.Trim(logID, log.GetLocalStart().Offset)
		} else if g.Shard.Indexes.Retained[logID] == nil {
			g.Shard.Indexes.DropLog(logID)
		}
	}
	g.Copies.SetCopiedLogs(nil)
	g.Copies.AbandonSnapshot()
	g.State = state
	g.RestoreHorizons()
}

// RestoreHorizons passes the key horizon of each log to the key index.
func (g *Group) RestoreHorizons() {
	for _, logID := range g.State.ListLogIDs() {
		if log := g.State.Logs[logID]; log.KeyHorizon > 0 {
			g.Shard.Indexes.SetHorizons(logID, log)
		}
	}
}

// HandleProgress implements replica.Host.
func (g *Group) HandleProgress(replicaID, previousIndex, durableIndex uint64) {
	if g.leadership != nil {
		now, window := g.Shard.loop.Now(), g.Shard.peers.GetPeer(metadata.GetNodeID(replicaID)).Window
		g.leadership.GetCredits().RecordProgress(now, window, previousIndex, durableIndex)
		if replicaID == g.Replica.GetID() {
			g.leadership.TraceFlush(now, previousIndex, durableIndex)
		}
	}
}

// dropFreedLogs keeps those of freedLogIDs that have left the group's state from being retained without their records.
func (g *Group) dropFreedLogs(freedLogIDs []uint64) {
	for _, logID := range freedLogIDs {
		g.Shard.Indexes.DropRetainedLog(logID)
	}
}
