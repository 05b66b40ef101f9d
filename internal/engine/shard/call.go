package shard

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

// HandleRequest serves a peer's call that concerns one group, which the shard need not have.
func (s *Shard) HandleRequest(callerID uint32, request *peerpb.Request, respond peers.Responder) {
	s.loop.AssertOwner()
	if isLeaderCopy(request) {
		respond = s.limitWaitAtFormerLeader(request, respond)
	}
	switch request.Method {
	case peerpb.Request_FETCH_RECORDS, peerpb.Request_FETCH_KEYS, peerpb.Request_FETCH_KEY_BATCH, peerpb.Request_FETCH_CHUNKS,
		peerpb.Request_FETCH_SNAPSHOT_STATE, peerpb.Request_FETCH_LOG_ORDER:
		if isLeaderCopy(request) && request.TenantId == 0 {
			respond = s.countSnapshotFetch(callerID, respond)
		}
		s.Copies.ServeFetch(callerID, request, respond)
	default:
		s.handleLeaderRequest(callerID, request, respond)
	}
}

func (s *Shard) handleLeaderRequest(callerID uint32, request *peerpb.Request, respond peers.Responder) {
	g := s.groupsByID[request.GroupId]
	if g == nil || g.leadership == nil || g.leadership.transfer != nil {
		respond(nil, s.RefuseAsNotLeader(request.GroupId))
		return
	}
	switch request.Method {
	case peerpb.Request_COMMIT_METADATA:
		s.host.ServeCommit(g.leadership, callerID, request, respond)
	case peerpb.Request_DESCRIBE_LOG:
		response := &peerpb.Response{}
		if log := g.State.Logs[request.LogId]; log != nil {
			response.Log = log.EncodeWithoutAges(s.metadata.GetFormatVersion())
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
func (s *Shard) CallLeader(request *peerpb.Request, deadline time.Duration, done func(uint32, *peerpb.Response)) {
	s.peers.CallLeader(request, deadline, done)
}

// CallPeer implements archiver.Host.
func (s *Shard) CallPeer(nodeID uint32, request *peerpb.Request, timeout time.Duration, done func(*peerpb.Response)) {
	s.peers.Call(nodeID, request, timeout, done)
}

// ProposeMetadata implements move.Host and archiver.Host.
func (s *Shard) ProposeMetadata(command *metadatapb.Command, done func(*fairlogv1.Failure)) {
	s.host.ProposeMetadata(command, done)
}

// SyncMetadataLater implements leader.Host.
func (s *Shard) SyncMetadataLater(done func(*fairlogv1.Failure)) {
	s.host.SyncMetadataLater(done)
}

// RequestCheckpoint implements leader.Host.
func (s *Shard) RequestCheckpoint(done func()) { s.disk.RequestCheckpoint(done) }

// GetClusterUnixNano implements archiver.Host.
func (s *Shard) GetClusterUnixNano() int64 { return s.clock.UnixNano() }
