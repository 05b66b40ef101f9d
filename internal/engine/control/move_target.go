package control

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
)

// serveDescribeTarget answers the recovery of a move's other group, once a checkpoint holds the keys of the described log.
func (n *Node) serveDescribeTarget(request *peerpb.Request, respond peers.Responder) {
	g := n.groupsByID[request.GroupId]
	if g == nil || !g.IsStartedAs(request.ReplicaId) && !g.IsRecoveredAs(request.ReplicaId) {
		respond(nil, fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "node %d does not run replica %d", n.id, request.ReplicaId))
		return
	}
	r := g.Replica
	isCurrent := r.GetConfiguration().IsVoter(r.GetID()) && r.GetLeaderID() != 0 && r.HasAppliedCurrentTerm()
	switch logID, log := g.findLongestTarget(request); {
	case log != nil:
		response := &peerpb.Response{LogId: logID, Log: log.EncodeWithoutAges(n.metadata.GetFormatVersion()), BootId: n.marks.GetOwnMark().BootID}
		n.store.RequestCheckpoint(func() { respond(response, nil) })
	case isCurrent || g.IsRecoveredAs(request.ReplicaId):
		respond(nil, nil)
	default:
		respond(nil, fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "replica %d lacks the log, but has not caught up", request.ReplicaId))
	}
}

func (g *group) findLongestTarget(request *peerpb.Request) (longestID uint64, longest *groupstate.Log) {
	for _, logID := range append(g.State.ListLogIDs(), g.Shard.Indexes.Retained.ListIDs()...) {
		log := g.FindStoredLog(logID)
		isTarget := logID == request.LogId || log.Phase == groupstate.Importing && logID >= request.MinLogId
		if log.TenantID != request.TenantId || !isTarget || !recovery.StoresWholeLog(g.Shard.Indexes.Logs, logID, log) {
			continue
		}
		if longest == nil || log.EndOffset > longest.EndOffset {
			longestID, longest = logID, log
		}
	}
	return longestID, longest
}
