package control

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/lifecycle/logcopy"
)

// nodeService serves a request that does not belong to the shard of its group.
type nodeService func(n *Node, callerID uint32, request *peerpb.Request, respond peers.Responder)

// findNodeService returns nil if the shard of request.GroupId serves request.
func findNodeService(request *peerpb.Request) nodeService {
	switch request.Method {
	case peerpb.Request_PING, peerpb.Request_FIND_CHALLENGE, peerpb.Request_GET_METADATA, peerpb.Request_GET_METADATA_VERSION,
		peerpb.Request_CHANGE_METADATA:
		return (*Node).serveOnControlLoop
	case peerpb.Request_GET_LOAD, peerpb.Request_DESCRIBE_TARGET, peerpb.Request_LIST_ACTIVATED_LOGS, peerpb.Request_PREPARE_REPLICAS,
		peerpb.Request_LIST_SOURCES:
		return (*Node).serveFromAllShards
	case peerpb.Request_FETCH_RECORDS, peerpb.Request_FETCH_KEYS, peerpb.Request_FETCH_CHUNKS, peerpb.Request_FETCH_SNAPSHOT_STATE:
		if logcopy.IsSourceFetch(request) {
			return (*Node).serveFromAllShards
		}
	}
	return nil
}

func (h peerHost) FindRequestShard(request *peerpb.Request) int {
	if findNodeService(request) != nil {
		return 0
	}
	return h.GetShardIndex(request.GroupId)
}

func (h peerHost) HandleRequest(callerID uint32, request *peerpb.Request, respond peers.Responder) {
	if serve := findNodeService(request); serve != nil {
		serve(h.Node, callerID, request, respond)
	} else {
		h.shards[h.shardIndex].HandleRequest(callerID, request, respond)
	}
}

// serveOnControlLoop does not pause the other loops, since these requests can be frequent.
func (n *Node) serveOnControlLoop(_ uint32, request *peerpb.Request, respond peers.Responder) {
	switch request.Method {
	case peerpb.Request_PING:
		respond(&peerpb.Response{Version: n.getCatalogArchiver().GetSettledVersion()}, nil)
	case peerpb.Request_FIND_CHALLENGE:
		n.getCatalogArchiver().ServeChallenge(request, respond)
	case peerpb.Request_GET_METADATA:
		n.metadataCache.ServeFetch(request, respond)
	default:
		n.handleMetadataRequest(request, respond)
	}
}

func (n *Node) serveFromAllShards(callerID uint32, request *peerpb.Request, respond peers.Responder) {
	n.loop.PauseSiblings()
	switch request.Method {
	case peerpb.Request_GET_LOAD:
		n.serveLoad(request.ListsTenants, respond)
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
	default:
		n.serveSourceFetch(request, respond)
	}
}

func (n *Node) handleMetadataRequest(request *peerpb.Request, respond peers.Responder) {
	switch l := n.findMetadataLeadership(); {
	case l == nil || !l.IsServing():
		respond(nil, n.getMetadataShard().RefuseAsNotLeader(metadata.GroupID))
	case request.Method == peerpb.Request_GET_METADATA_VERSION:
		n.metadataCache.ServeVersion(l, respond)
	default:
		n.metadataCache.ServeChange(l, request, respond)
	}
}
