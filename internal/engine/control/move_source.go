package control

import (
	"maps"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage"
)

const (
	// From maxRemoteSourceAge on, a majority of the target's replicas suffices. It leaves time for the erasure,
	// which is due 24 hours after the move and can wait for 12.
	maxRemoteSourceAge = 6 * time.Hour
	// maxPolledLogCount keeps the response to a LIST_ACTIVATED_LOGS far below the size of a frame.
	maxPolledLogCount = 1024
	// targetPollTimeout allows for an fsync on a slow disk.
	targetPollTimeout = 5 * time.Second
)

// isSourceForOtherNodes reports whether the retained log logID of tenant, which may be nil, stays until every replica
// of the tenant's group has reported its current log. This node has none of those replicas.
func (n *Node) isSourceForOtherNodes(indexes *groupstate.Indexes, tenant *metadatapb.Tenant, logID uint64) bool {
	return tenant != nil && n.groupsByID[tenant.GroupId] == nil &&
		indexes.Retained[logID].Phase != groupstate.Importing && recovery.IsEarlierLog(tenant, logID, indexes.Retained[logID].MetadataVersion)
}

// retainedSource is a retained log, and its tenant's current log.
type retainedSource struct {
	logID, targetLogID uint64
	age                time.Duration
}

func (n *Node) pollTargetGroups(indexes *groupstate.Indexes) {
	sourcesByGroup := map[uint32][]retainedSource{}
	for _, logID := range indexes.Retained.ListIDs() {
		if tenant := n.metadata.GetTenant(indexes.Retained[logID].TenantID); n.isSourceForOtherNodes(indexes, tenant, logID) {
			source := retainedSource{logID, tenant.LogId, indexes.Retained[logID].MeasureAge(n.clock.UnixNano())}
			sourcesByGroup[tenant.GroupId] = append(sourcesByGroup[tenant.GroupId], source)
		}
	}
	for _, groupID := range slices.Sorted(maps.Keys(sourcesByGroup)) {
		for sources := range slices.Chunk(sourcesByGroup[groupID], maxPolledLogCount) {
			n.pollTargetGroup(indexes, groupID, sources)
		}
	}
}

// pollTargetGroup frees each of sources whose target enough replicas of groupID have, and repeats the trims of the other targets.
// While space is low, the replica in this node's zone is enough. Each zone thus keeps a copy, and the source's group a quorum with space.
func (n *Node) pollTargetGroup(indexes *groupstate.Indexes, groupID uint32, sources []retainedSource) {
	var targetLogIDs []uint64
	for _, source := range sources {
		targetLogIDs = append(targetLogIDs, source.targetLogID)
	}
	replicaIDs, copyCounts := n.metadata.GetGroup(groupID).DesiredReplicas, make([]int, len(sources))
	request := &peerpb.Request{Method: peerpb.Request_LIST_ACTIVATED_LOGS, GroupId: groupID, Data: codec.AppendList(nil, targetLogIDs)}
	for _, request.ReplicaId = range replicaIDs {
		nodeID := metadata.GetNodeID(request.ReplicaId)
		isInZone := n.metadata.GetNode(nodeID).GetZone() == n.metadata.GetNode(n.id).GetZone()
		n.peers.Call(nodeID, request, targetPollTimeout, func(response *peerpb.Response) {
			n.loop.PauseSiblings()
			targets := groupstate.RetainedLogs{}
			if targets.DecodeActivated(response.Data) != nil {
				return
			}
			for index, source := range sources {
				target := targets[source.targetLogID]
				if target == nil || indexes.Retained[source.logID] == nil {
					continue
				}
				copyCounts[index]++
				isExpired := source.age >= maxRemoteSourceAge && 2*copyCounts[index] > len(replicaIDs)
				if copyCounts[index] == len(replicaIDs) || isExpired || isInZone && n.store.GetSpace().Level != storage.SpaceAvailable {
					indexes.DropLog(source.logID)
				} else {
					indexes.TrimRetainedLog(source.logID, target.Start)
				}
			}
		})
	}
}

// serveActivatedLogs answers pollTargetGroup once the applied entries are durable.
func (n *Node) serveActivatedLogs(request *peerpb.Request, respond peers.Responder) {
	g := n.groupsByID[request.GroupId]
	if g == nil || !g.IsStartedAs(request.ReplicaId) || n.metadata.GetGroup(g.ID).GetRecovery() != nil {
		respond(nil, fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "node %d does not run replica %d", n.id, request.ReplicaId))
		return
	}
	logs, reader := groupstate.RetainedLogs{}, codec.NewReader(request.Data)
	for _, logID := range reader.ReadList() {
		if log := g.State.Logs[logID]; log != nil && log.Phase != groupstate.Importing {
			logs[logID] = g.State.DetachLog(logID)
		}
	}
	response := &peerpb.Response{Data: logs.EncodeActivated(n.metadata.GetFormatVersion())}
	n.store.WAL.FlushAndNotify(func() { respond(response, nil) })
}

// isSourceToRetain reports whether the log logID of a group that this node rebuilds is the committed source of a move to
// a group that it does not rebuild.
func (g *group) isSourceToRetain(logID uint64) bool {
	n, log := g.node, g.State.Logs[logID]
	tenant := n.metadata.GetTenant(log.TenantID)
	coversLog := func(end *metadatapb.LogEnd) bool { return end.LogId == logID && end.Offset >= log.EndOffset }
	return tenant != nil && logID < tenant.LogId && !n.rebuildsGroup(tenant.GroupId) && recovery.StoresWholeLog(g.Shard.Indexes.Logs, logID, log) &&
		slices.ContainsFunc(n.metadata.GetGroup(g.ID).GetRecovery().GetCommittedEnds(), coversLog)
}

// listMoveSourceEnds returns, by ID, the end offsets of the logs that a recovery of another group can need.
func (g *group) listMoveSourceEnds() map[uint64]uint64 {
	endOffsets, freedLogIDs := map[uint64]uint64{}, g.Copies.ListFreedLogs()
	for logID, log := range g.State.Logs {
		if g.isSourceToRetain(logID) && !slices.Contains(freedLogIDs, logID) {
			endOffsets[logID] = log.EndOffset
		}
	}
	return endOffsets
}

// retainMoveSources takes a result of listMoveSourceEnds from before applyWholeLog, whose appends can be uncommitted.
func (g *group) retainMoveSources(committedOffsets map[uint64]uint64) {
	for _, logID := range slices.Sorted(maps.Keys(committedOffsets)) {
		if indexes := g.Shard.Indexes; indexes.RetainLog(g.State, logID) {
			indexes.Retained[logID].UnconfirmedCount = g.State.Logs[logID].EndOffset - committedOffsets[logID]
			delete(g.State.Logs, logID)
		}
	}
}

// mayExtendSource reports whether the recovery of a group without a leader can add appends to its log logID.
func (g *group) mayExtendSource(logID uint64) bool {
	return g.State.Logs[logID].Phase != groupstate.Sealed && g.GetLeaderNodeID() == 0 && g.Replica.GetLastIndex() > g.Replica.GetAppliedIndex()
}

// findMoveSource returns the log logID if a move may have ended it, the node stores all of it, and all but its
// UnconfirmedCount is committed. Otherwise it returns nil.
func (n *Node) findMoveSource(logID uint64) *groupstate.DetachedLog {
	indexes := n.findLogShard(logID).Indexes
	source := indexes.Retained[logID]
	for _, g := range n.groups {
		if n.metadata.GetGroup(g.ID) == nil { // It has discarded records.
			continue
		}
		log := g.State.Logs[logID]
		isEnded := log != nil && (log.Phase == groupstate.Sealed || n.metadata.GetTenantByLog(logID) == nil)
		if isEnded && (!n.rebuildsGroup(g.ID) || g.isSourceToRetain(logID)) && !slices.Contains(g.Copies.ListFreedLogs(), logID) {
			source = g.State.DetachLog(logID)
		}
	}
	if source == nil || source.Phase == groupstate.Importing || !recovery.StoresWholeLog(indexes.Logs, logID, &source.Log) {
		return nil
	}
	return source
}

// serveSourceList answers the recovery of another node, once a checkpoint holds the keys of the listed logs.
func (n *Node) serveSourceList(respond peers.Responder) {
	logIDs, sources := n.GetRetainedLogs().ListIDs(), groupstate.RetainedLogs{}
	for _, g := range n.groups {
		for _, logID := range g.State.ListLogIDs() {
			if n.findMoveSource(logID) != nil && g.mayExtendSource(logID) {
				respond(nil, fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "node %d has unapplied entries of group %d", n.id, g.ID))
				return
			}
			logIDs = append(logIDs, logID)
		}
	}
	for _, logID := range logIDs {
		if source := n.findMoveSource(logID); source != nil {
			sources[logID] = source
		}
	}
	response := &peerpb.Response{Data: sources.EncodeForPeer(n.metadata.GetFormatVersion()), BootId: n.marks.GetOwnMark().BootID}
	if len(sources) == 0 {
		respond(response, nil)
	} else {
		n.store.RequestCheckpoint(func() { respond(response, nil) })
	}
}

// serveSourceFetch frees a damaged retained log, which no replica can repair. The recovery then continues at another node.
func (n *Node) serveSourceFetch(request *peerpb.Request, respond peers.Responder) {
	findLog := func() *groupstate.Log {
		if source := n.findMoveSource(request.LogId); source != nil {
			return &source.Log
		}
		return nil
	}
	s := n.findLogShard(request.LogId)
	n.startSerialWork()
	s.Copies.ServeSourceFetch(request, findLog, func() { s.Indexes.DropRetainedLog(request.LogId) }, func(response *peerpb.Response, failure *fairlogv1.Failure) {
		n.finishSerialWork()
		respond(response, failure)
	})
}
