package logcopy

import (
	"math"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/platform/fifo"
	"github.com/hollowmere/fairlog/internal/storage"
)

const (
	// A shard copies maxSnapshotCopies snapshots at a time, and maxLogCopies logs of each. One source,
	// whose disk limits the rate, serves at most half of them. Copies that run together share a pass over its unsorted appends.
	maxSnapshotCopies = 32
	maxLogCopies      = 4
	// A snapshot within repeatWindow of its group's previous one may use as many further slots. Were it to
	// queue behind the other groups, a rebuild would have to outrun the writes of all groups together.
	repeatWindow = 30 * time.Second
	// The pages of the running copies can take copyMemoryFactor times the size of the caches: a quarter of a small memory limit.
	copyMemoryFactor = 2
	// maxStateFetches bounds the pages that a source sends in turn, each of which needs a part within fetchTimeout.
	maxStateFetches = 16
)

// incomingSnapshot is a snapshot whose records and keys are being copied. Only what this replica
// lacks is copied, and the finished data files and keys are kept if the snapshot is abandoned.
type incomingSnapshot struct {
	group    *Group
	snapshot *replica.Snapshot
	state    *groupstate.State
	sourceID uint64
	bootID   uint64 // Of the source.
	// missingBytes is the size of the records and chunks that this replica lacked when the snapshot was offered.
	missingBytes    uint64
	memoryBytes     uint64 // The most that the copy's two pages can take.
	hasFreedDropped bool

	isStarted     bool
	hasKeys       bool     // The keys of all logs precede the first record; see CopyLog.
	isOutdated    bool     // A log has had an OnLaterExpiry, so the copy ends after the keys.
	remaining     []uint64 // IDs of the logs that are still to be copied.
	runningCount  int
	chunkPosition uint64 // Of the first copied chunk in this node's WAL, or 0.
}

// OfferSnapshot queues the copy of a snapshot from a boot of replica sourceID, whose decoded State is state. It
// returns false if an earlier snapshot is being copied, or one that is as new is waiting.
func (g *Group) OfferSnapshot(snapshot *replica.Snapshot, state *groupstate.State, sourceID, bootID uint64) bool {
	if !g.acceptsSnapshot(snapshot.Index) {
		return false
	}
	g.incoming = &incomingSnapshot{group: g, snapshot: snapshot, state: state, sourceID: sourceID, bootID: bootID}
	g.offeredIndex = max(g.offeredIndex, snapshot.Index)
	g.incoming.freeTrimmed()
	g.incoming.countMissingBytes()
	g.service.startSnapshotCopies()
	return true
}

func (g *Group) acceptsSnapshot(index uint64) bool {
	return g.incoming == nil || !g.incoming.isStarted && index > g.incoming.snapshot.Index
}

// stateFetch holds the arguments of a FetchSnapshotState that is queued or running.
type stateFetch struct {
	index, sourceID, bootID uint64
	done                    func(state []byte)
	isStarted               bool
}

// FetchSnapshotState passes done the state that an offer of the snapshot at index has omitted. It does not call done if
// OfferSnapshot would refuse that snapshot, if another fetch is running, if a later offer replaces it in the queue, or
// after a failure. The leader repeats its offer.
func (g *Group) FetchSnapshotState(index, sourceID, bootID uint64, done func(state []byte)) {
	if g.stateFetch != nil && g.stateFetch.isStarted || !g.acceptsSnapshot(index) {
		return
	}
	if g.stateFetch == nil {
		g.service.stateFetchQueue = append(g.service.stateFetchQueue, g)
	}
	g.stateFetch = &stateFetch{index: index, sourceID: sourceID, bootID: bootID, done: done}
	g.service.startStateFetches()
}

func (s *Service) startStateFetches() {
	for s.stateFetchCount < maxStateFetches && len(s.stateFetchQueue) > 0 {
		g := fifo.PopFirst(&s.stateFetchQueue)
		fetch := g.stateFetch
		fetch.isStarted = true
		s.stateFetchCount++
		request := &peerpb.Request{
			Method: peerpb.Request_FETCH_SNAPSHOT_STATE, GroupId: g.id, ReplicaId: fetch.sourceID, BootId: fetch.bootID, Offset: fetch.index,
		}
		g.Caller.Call(metadata.GetNodeID(fetch.sourceID), request, fetchTimeout, func(response *peerpb.Response) {
			s.stateFetchCount--
			if g.stateFetch = nil; response.Failure == nil && len(response.Data) > 0 {
				fetch.done(response.Data)
			}
			s.startStateFetches()
		})
	}
}

// AbandonSnapshot ends the copy of a snapshot, which assumes that the applied state does not change.
func (g *Group) AbandonSnapshot() { g.incoming = nil }

// GetPinnedPosition returns the position from which a checkpoint must retain the WAL for copied chunks, or math.MaxUint64.
func (g *Group) GetPinnedPosition() uint64 {
	if g.incoming == nil || g.incoming.chunkPosition == 0 {
		return math.MaxUint64
	}
	return g.incoming.chunkPosition
}

func (g *Group) listCopiedLog(logID uint64) {
	if _, isListed := g.copiedLogs[logID]; !isListed {
		g.copiedLogs[logID] = copiedKeys{}
	}
}

// freeTrimmed frees the records that the snapshot has trimmed or evicted, which lets a full disk recover.
func (s *incomingSnapshot) freeTrimmed() {
	for logID, log := range s.state.Logs {
		if log.Archive != nil && log.Start.Offset > log.Archive.Chained.End.Offset {
			s.group.TrimOffsets[logID] = log.Start.Offset
		}
	}
	logs := s.group.Store.Logs
	for _, logID := range s.group.member.GetState().ListLogIDs() {
		if log := s.state.Logs[logID]; log != nil {
			logs.Trim(logID, min(logs.GetEndOffset(logID), log.GetLocalStart().Offset))
			logs.SetStartBoundary(logID, log.GetLocalStart())
		}
	}
}

// freeDropped frees the logs that the snapshot lacks, once the disk is full. Until then the source of a move
// is kept, because a recovery can need it.
func (s *incomingSnapshot) freeDropped() {
	g := s.group
	if s.hasFreedDropped || g.Host.GetNodeSpaceLevel(g.NodeID) != storage.SpaceFull {
		return
	}
	s.hasFreedDropped = true
	previousCount := len(g.freedLogIDs)
	for _, logID := range g.member.GetState().ListLogIDs() {
		if s.state.Logs[logID] != nil {
			continue
		}
		g.Store.Logs.Trim(logID, g.Store.Logs.GetEndOffset(logID))
		g.listFreedLog(logID)
	}
	if len(g.freedLogIDs) > previousCount { // A full disk installs no snapshot, so it does not drop those logs.
		g.Store.RequestErasure()
	}
}

// countMissingBytes sets missingBytes and memoryBytes. A page exceeds fetchRecordBytes only with one append, of one log.
func (s *incomingSnapshot) countMissingBytes() {
	var maxLogBytes uint64
	for logID, log := range s.state.Logs {
		logBytes := log.EndByte - min(log.EndByte, max(log.GetLocalStart().Byte, s.group.Store.Logs.GetEndByte(logID)))
		s.missingBytes, maxLogBytes = s.missingBytes+logBytes, max(maxLogBytes, logBytes)
	}
	for _, chunk := range s.state.ListStagedChunks() {
		s.missingBytes += uint64(chunk.Length)
	}
	s.memoryBytes = min(s.missingBytes, 2*max(maxLogBytes, fetchRecordBytes), maxCopyMemoryBytes)
}

// startSnapshotCopies starts the waiting snapshots that the node has room for.
func (s *Service) startSnapshotCopies() {
	runningCount, memoryBytes, countsBySource := 0, uint64(0), map[uint32]int{}
	for _, g := range s.groups {
		if g.incoming != nil {
			g.incoming.freeDropped()
		}
		if g.incoming != nil && g.incoming.isStarted {
			runningCount, memoryBytes = runningCount+1, memoryBytes+g.incoming.memoryBytes
			countsBySource[metadata.GetNodeID(g.incoming.sourceID)]++
		}
	}
	s.snapshotMemory.setUsedBytes(memoryBytes)
	for _, g := range s.groups {
		next := g.incoming
		if next == nil || !next.isReady() {
			continue
		}
		sourceNodeID := metadata.GetNodeID(next.sourceID)
		limit, sourceLimit := g.getCopyLimits()
		if runningCount >= limit || countsBySource[sourceNodeID] >= sourceLimit || !s.snapshotMemory.reserveBytes(next.memoryBytes) {
			continue
		}
		runningCount++
		countsBySource[sourceNodeID]++
		g.Logger.Info("copying a snapshot", "group", g.id, "index", next.snapshot.Index, "from", sourceNodeID)
		next.isStarted = true
		next.copyKeyBatches()
	}
}

// getCopyLimits returns the numbers of running copies, in all and from its source, below which the group's may start.
func (g *Group) getCopyLimits() (limit, sourceLimit int) {
	switch {
	case g.id == metadata.GroupID: // It has no logs to copy.
		return math.MaxInt, math.MaxInt
	case g.member.IsNeededForQuorum(g.incoming.snapshot.Configuration): // A copy that waited would take another pass.
		return 2 * maxSnapshotCopies, 2 * maxSnapshotCopies
	case g.Loop.Now() < g.repeatUntil:
		return 2 * maxSnapshotCopies, maxSnapshotCopies
	default:
		return maxSnapshotCopies, maxSnapshotCopies / 2
	}
}

func (s *incomingSnapshot) isReady() bool {
	// The metadata group's snapshot names a metadata version, which arrives like any other.
	lacksMetadata := s.group.id == metadata.GroupID && s.group.Metadata.GetVersion() < s.state.MetadataVersion
	return !s.isStarted && !lacksMetadata && s.canContinue()
}

func (s *incomingSnapshot) isCurrent() bool { return s.group.incoming == s }

func (s *incomingSnapshot) canContinue() bool {
	g := s.group
	if !s.isCurrent() || g.Host.GetNodeSpaceLevel(g.NodeID) != storage.SpaceFull {
		return s.isCurrent()
	}
	// The trim that would free a full disk can need this replica's acknowledgment.
	return s.missingBytes <= g.Store.GetSpace().FreeBytes/2 && !s.snapshot.Configuration.HasQuorum(func(replicaID uint64) bool {
		nodeID := metadata.GetNodeID(replicaID)
		return nodeID != g.NodeID && g.Host.IsNodeInContact(nodeID) && g.Host.GetNodeSpaceLevel(nodeID) != storage.SpaceFull
	})
}

// abandon ends the copy. The leader repeats its offer.
func (s *incomingSnapshot) abandon() {
	if s.isCurrent() {
		s.group.AbandonSnapshot()
	}
}

// copyLogs copies the missing keys of each log or, once it has them, the missing records, one log in each request.
func (s *incomingSnapshot) copyLogs() {
	s.remaining, s.runningCount = nil, maxLogCopies
	for _, logID := range s.state.ListLogIDs() {
		if part := s.describeMissingPart(logID); part.SinceTime < part.Target.LastTime || part.Offset < part.Target.EndOffset {
			s.remaining = append(s.remaining, logID)
		}
	}
	for range maxLogCopies {
		s.copyNextLog()
	}
}

func (s *incomingSnapshot) copyNextLog() {
	g := s.group
	if !s.canContinue() {
		s.abandon()
		return
	}
	if len(s.remaining) == 0 {
		if s.runningCount--; s.runningCount == 0 {
			s.finishLogs()
		}
		return
	}
	part := s.describeMissingPart(s.remaining[0])
	s.remaining = s.remaining[1:]
	sink := &snapshotSink{pageWriter{snapshot: s}, part.LogID}
	var laterExpiry int64
	part.OnLaterExpiry = func(streamExpiry int64) { laterExpiry, s.isOutdated = streamExpiry, true }
	g.service.CopyLog(part, sink, func(isCopied, isDropped bool) {
		sink.commitPages(func(isStored bool) {
			switch {
			case !isStored || !isCopied && !isDropped && laterExpiry == 0:
				s.abandon()
			case isDropped && g.Metadata.GetTenantByLog(part.LogID) != nil: // A recovery would keep it without its keys.
				s.abandon()
			case isDropped && part.RenewsSnapshot:
				s.abandon()
			case isDropped: // An entry after the snapshot drops the log here too.
				if g.listFreedLog(part.LogID); s.hasKeys {
					g.Store.Logs.Trim(part.LogID, part.Target.EndOffset)
				}
			case !s.hasKeys && part.Target.Phase != groupstate.Importing:
				g.recordCopiedKeys(part, laterExpiry)
			}
			g.Loop.Post(s.copyNextLog)
		})
	})
}

func (g *Group) recordCopiedKeys(part Copy, laterExpiry int64) {
	g.copiedLogs[part.LogID] = copiedKeys{max(part.SinceTime, part.Target.LastTime), max(laterExpiry, g.copiedLogs[part.LogID].streamExpiry)}
}

func (s *incomingSnapshot) finishLogs() {
	switch {
	case s.isOutdated:
		s.abandon()
	case s.hasKeys:
		s.copyChunks(s.state.ListStagedChunks())
	default:
		s.hasKeys = true
		s.copyInterleaved()
	}
}

func (s *incomingSnapshot) describeMissingPart(logID uint64) Copy {
	g := s.group
	part := Copy{
		GroupID: g.id, ReplicaID: s.sourceID, BootID: s.bootID, LogID: logID, Target: s.state.Logs[logID],
	}
	// Skipping a log would free what this replica has of it, which a recovery can need. The next snapshot lacks the log.
	applied := g.member.GetState().Logs[logID]
	part.RenewsSnapshot = applied != nil && applied.Phase != groupstate.Importing && g.Metadata.GetTenant(applied.TenantID) != nil
	if s.hasKeys {
		part.Offset, part.SinceTime = g.Store.Logs.GetEndOffset(logID), part.Target.LastTime
		return part
	}
	part.Offset = part.Target.EndOffset
	if copied := g.copiedLogs[logID]; part.Target.ExpiryLimit >= copied.streamExpiry {
		part.SinceTime = copied.lastTime
	}
	// A move fills a log out of time order, so the times of an importing log say nothing about its keys.
	if applied != nil && applied.Phase != groupstate.Importing {
		part.SinceTime = max(part.SinceTime, applied.LastTime)
	}
	if part.Target.Phase == groupstate.Importing {
		part.SinceTime, part.AppliedIndex = -1, g.member.GetAppliedIndex()
	}
	return part
}

// install hands the snapshot to Raft, now that a checkpoint holds its records and keys, and retains its chunks.
func (s *incomingSnapshot) install() {
	g := s.group
	if !s.isCurrent() {
		return
	}
	g.incoming, s.snapshot.State = nil, s.state.Encode()
	g.repeatUntil = g.Loop.Now() + repeatWindow
	g.Logger.Info("copied a snapshot", "group", g.id, "index", s.snapshot.Index)
	g.member.StepCopiedSnapshot(s.snapshot)
	g.service.startSnapshotCopies()
}
