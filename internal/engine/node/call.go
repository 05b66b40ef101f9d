package node

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/lifecycle/logcopy"
)

func (h peerHost) HandleRequest(callerID uint32, request *peerpb.Request, respond peers.Responder) {
	n := h.Node
	if isLeaderCopy(request) {
		respond = n.limitWaitAtFormerLeader(request, respond)
	}
	switch request.Method {
	case peerpb.Request_PING:
		respond(nil, nil)
	case peerpb.Request_GET_LOAD:
		respond(&peerpb.Response{Load: n.describeLoad(request.ListsTenants)}, nil)
	case peerpb.Request_FIND_CHALLENGE:
		n.archiver.ServeChallenge(request, respond)
	case peerpb.Request_GET_METADATA:
		n.metadataCache.ServeFetch(request, respond)
	case peerpb.Request_DESCRIBE_TARGET:
		n.serveDescribeTarget(request, respond)
	case peerpb.Request_LIST_ACTIVATED_LOGS:
		n.serveActivatedLogs(request, respond)
	case peerpb.Request_PREPARE_REPLICAS:
		n.servePrepareReplicas(n.loop.Now()+prepareReplicasTimeout, respond)
	case peerpb.Request_LIST_SOURCES:
		if n.metadata.GetVersion() < request.Version { // Only the metadata shows that an unsealed log has moved.
			n.metadataCache.FetchIfNewer(callerID, request.Version)
			respond(nil, fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "node %d lacks metadata version %d", n.id, request.Version))
			return
		}
		n.serveSourceList(respond)
	case peerpb.Request_FETCH_RECORDS, peerpb.Request_FETCH_KEYS, peerpb.Request_FETCH_CHUNKS, peerpb.Request_FETCH_SNAPSHOT_STATE:
		if logcopy.IsSourceFetch(request) {
			n.serveSourceFetch(request, respond)
		} else {
			n.copies.ServeFetch(callerID, request, respond)
		}
	default:
		n.handleLeaderRequest(callerID, request, respond)
	}
}

func (n *Node) handleLeaderRequest(callerID uint32, request *peerpb.Request, respond peers.Responder) {
	g := n.groupsByID[request.GroupId]
	if g == nil || g.leadership == nil || g.leadership.transfer != nil {
		respond(nil, n.RefuseAsNotLeader(request.GroupId))
		return
	}
	switch request.Method {
	case peerpb.Request_GET_METADATA_VERSION:
		n.metadataCache.ServeVersion(g.leadership, respond)
	case peerpb.Request_CHANGE_METADATA:
		n.metadataCache.ServeChange(g.leadership, request, respond)
	case peerpb.Request_COMMIT_METADATA:
		n.metadataCache.ServeCommit(g.leadership, callerID, request, respond)
	case peerpb.Request_DESCRIBE_LOG:
		response := &peerpb.Response{}
		if log := g.state.Logs[request.LogId]; log != nil {
			response.Log = log.EncodeForPeer()
		}
		respond(response, nil)
	case peerpb.Request_CORRECT_AGES:
		g.leadership.serveAgeCorrection(request, respond)
	case peerpb.Request_PREPARE_MOVE:
		g.leadership.servePrepareMove(request, respond)
	default:
		respond(nil, fairlogv1.NewRefusal(fairlogv1.Reason_INVALID_ARGUMENT, "unknown peer method %d", request.Method))
	}
}

// CallLeader implements move.Host.
func (n *Node) CallLeader(request *peerpb.Request, deadline time.Duration, done func(uint32, *peerpb.Response)) {
	n.peers.CallLeader(request, deadline, done)
}

// CallPeer implements archiver.Host.
func (n *Node) CallPeer(nodeID uint32, request *peerpb.Request, timeout time.Duration, done func(*peerpb.Response)) {
	n.peers.Call(nodeID, request, timeout, done)
}
