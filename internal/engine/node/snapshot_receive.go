package node

import (
	"math"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/storage"
)

const (
	// A node copies maxSnapshotCopies snapshots at a time, and maxLogCopies logs of each. One source,
	// whose disk limits the rate, serves at most half of them.
	maxSnapshotCopies = 4
	maxLogCopies      = 2
	// A snapshot within repeatWindow of its group's previous one may use as many further slots. Were it to
	// queue behind the other groups, a rebuild would have to outrun the writes of all groups together.
	repeatWindow = 30 * time.Second
)

// incomingSnapshot is a snapshot whose records and keys are being copied. Only what this replica
// lacks is copied, and what has been copied is kept if the snapshot is abandoned.
type incomingSnapshot struct {
	group    *group
	snapshot *replica.Snapshot
	state    *groupstate.State
	sourceID uint64

	started      bool
	remaining    []uint64 // IDs of the logs that are still to be copied.
	runningCount int
	// chunkPosition is the lowest position in this node's WAL of copied bytes that no index references
	// yet, or 0: staged chunks, or the writes in writePositions.
	chunkPosition  uint64
	writePositions []uint64 // Where each unfinished appendsWrite starts, ascending.
}

func (g *group) receiveSnapshot(message *replica.Message) {
	n := g.node
	snapshot, err := replica.DecodeSnapshot(slices.Clone(message.Context))
	var state *groupstate.State
	if err == nil {
		state, err = groupstate.Decode(snapshot.State)
	}
	switch {
	case err != nil:
		n.logger.Warn("discarded a malformed snapshot", "group", g.id, "error", err)
	case snapshot.Index <= g.replica.GetAppliedIndex():
		g.replica.StepSnapshot(message.From, message.Term, snapshot)
		g.observeRole()
	case !g.replica.IsLeader() && (g.incoming == nil || !g.incoming.started && snapshot.Index > g.incoming.snapshot.Index):
		g.leaderCommit = max(g.leaderCommit, snapshot.Index)
		g.incoming = &incomingSnapshot{group: g, snapshot: snapshot, state: state, sourceID: message.From}
		g.incoming.freeTrimmed()
		n.tickSnapshotCopies()
	}
}

// freeTrimmed frees the records that the snapshot no longer has, which lets a full disk recover.
func (s *incomingSnapshot) freeTrimmed() {
	logs := s.group.node.store.Logs
	for _, logID := range s.group.state.ListLogIDs() {
		offset := logs.GetEndOffset(logID)
		if log := s.state.Logs[logID]; log != nil {
			offset = log.Start.Offset
		}
		logs.Trim(logID, offset)
	}
}

// tickSnapshotCopies starts the waiting snapshots that the node has room for.
func (n *Node) tickSnapshotCopies() {
	runningCount, countsBySource := 0, map[uint32]int{}
	for _, g := range n.groups {
		if g.incoming != nil && g.incoming.started {
			runningCount++
			countsBySource[metadata.GetNodeID(g.incoming.sourceID)]++
		}
	}
	for _, g := range n.groups {
		s, limit := g.incoming, maxSnapshotCopies
		if g.id == metadata.GroupID { // It has no logs to copy.
			limit = math.MaxInt
		} else if n.loop.Now() < g.repeatUntil {
			limit *= 2
		}
		// The metadata group's snapshot names a metadata version, which arrives like any other.
		if s == nil || s.started || runningCount >= limit || n.self.GetSpaceLevel() == storage.SpaceFull ||
			g.id == metadata.GroupID && n.metadata.GetVersion() < s.state.MetadataVersion {
			continue
		}
		sourceNodeID := metadata.GetNodeID(s.sourceID)
		if countsBySource[sourceNodeID] >= limit/2 {
			continue
		}
		runningCount++
		countsBySource[sourceNodeID]++
		n.logger.Info("copying a snapshot", "group", g.id, "index", s.snapshot.Index, "from", sourceNodeID)
		s.started = true
		s.copyInterleaved(s.state.ListLogIDs())
	}
}

// copyLogs copies the missing records and keys of each log, and then the staged chunks.
func (s *incomingSnapshot) copyLogs() {
	s.remaining, s.runningCount = s.state.ListLogIDs(), maxLogCopies
	for range maxLogCopies {
		s.copyNextLog()
	}
}

func (s *incomingSnapshot) isActive() bool {
	if s.group.incoming == s && s.group.node.self.GetSpaceLevel() == storage.SpaceFull {
		s.group.incoming = nil
	}
	return s.group.incoming == s
}

func (s *incomingSnapshot) copyNextLog() {
	g, n := s.group, s.group.node
	if len(s.remaining) == 0 {
		if s.runningCount--; s.runningCount == 0 {
			s.copyChunks(s.state.ListStagedChunks())
		}
		return
	}
	logID := s.remaining[0]
	s.remaining = s.remaining[1:]
	target, sinceTime := s.state.Logs[logID], g.copiedLogs[logID]
	g.copiedLogs[logID] = sinceTime
	// A move fills a log out of time order, so the times of an importing log say nothing about its keys.
	if applied := g.state.Logs[logID]; applied != nil && applied.Phase != groupstate.Importing {
		sinceTime = max(sinceTime, applied.LastTime)
	}
	if target.Phase == groupstate.Importing {
		sinceTime = -1
	}
	(&logCopy{
		node: n, groupID: g.id, replicaID: s.sourceID, logID: logID, target: target,
		offset: n.store.Logs.GetEndOffset(logID), sinceTime: sinceTime, sink: snapshotSink{s, logID},
		done: func(ok, isDropped bool) {
			switch {
			case !s.isActive():
				return
			case isDropped: // An entry after the snapshot drops the log here too.
				n.store.Logs.Trim(logID, target.EndOffset)
			case !ok:
				g.incoming = nil // The leader repeats its offer.
				return
			case target.Phase != groupstate.Importing:
				g.copiedLogs[logID] = max(sinceTime, target.LastTime)
			}
			n.loop.Post(func() {
				if s.isActive() {
					s.copyNextLog()
				}
			})
		},
	}).copyRecords()
}

// install hands the snapshot to Raft, now that a checkpoint holds its records and keys, and retains its chunks.
func (s *incomingSnapshot) install() {
	g := s.group
	if g.incoming != s {
		return
	}
	g.incoming, s.snapshot.State = nil, s.state.Encode()
	g.repeatUntil = g.node.loop.Now() + repeatWindow
	g.node.logger.Info("copied a snapshot", "group", g.id, "index", s.snapshot.Index)
	// The snapshot is committed, so it is valid under a later leader too.
	if leaderID := g.replica.GetLeaderID(); leaderID != 0 && !g.replica.IsLeader() && g.replica.GetTerm() >= s.snapshot.Term {
		g.replica.StepSnapshot(leaderID, g.replica.GetTerm(), s.snapshot)
	}
	g.node.tickSnapshotCopies()
}
