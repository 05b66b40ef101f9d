package node

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/logcopy"
	"github.com/hollowmere/fairlog/internal/engine/node/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers"
)

// CopyLog implements move.Host.
func (n *Node) CopyLog(round logcopy.Copy, sink logcopy.Sink, done func(ok bool)) {
	n.copies.CopyLog(round, sink, func(ok, _ bool) { done(ok) })
}

// servePrepareMove runs at the source. It answers with the log's state once a checkpoint holds its keys.
func (l *leadership) servePrepareMove(request *peerpb.Request, respond peers.Responder) {
	n, g := l.node, l.group
	record := n.metadata.GetTenant(request.TenantId)
	if record.GetLogId() != request.LogId || record.GetGroupId() != g.id {
		respond(nil, fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "node %d does not know log %d in group %d", n.id, request.LogId, g.id))
		return
	}
	l.PrepareExport(record, request.Seal, func(log *groupstate.Log, failure *fairlogv1.Failure) {
		if failure != nil || log == nil {
			respond(nil, failure)
			return
		}
		response := &peerpb.Response{
			Log: log.EncodeForPeer(), Timeline: l.EncodeAges(log), ReplicaId: g.replica.GetID(), BootId: n.marks.GetOwnMark().BootID,
		}
		n.store.RequestCheckpoint(func() { respond(response, nil) })
	})
}
