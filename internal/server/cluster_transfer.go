package server

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

func (s clusterService) TransferLeader(ctx context.Context, request *fairlogv1.TransferLeaderRequest) (*fairlogv1.Empty, error) {
	if failure := requireAdmin(ctx, "transfer_leader", ""); failure != nil {
		return answerEmpty(failure)
	}
	// A transfer needs no metadata quorum, because it can be the way to restore one.
	if syncFailure := s.syncMetadata(ctx); s.metadata.GetGroup(request.GroupId) == nil {
		return answerEmpty(cmp.Or(syncFailure, fairlogv1.NewRefusal(fairlogv1.Reason_NOT_EXISTS, "group %d does not exist", request.GroupId)))
	}
	entry, isForwarded := s.describeRequest("transfer_leader", request), getCaller(ctx).NodeID != 0
	if !isForwarded {
		s.writeAuditStart(ctx, entry)
	}
	failure := s.runShard(ctx, s.limiter.FindGroupInbox(request.GroupId), func(shard nodeapi.Shard, done func(*fairlogv1.Failure)) {
		shard.TransferLeader(request.GroupId, request.NodeId, done)
	})
	if failure.GetReason() == fairlogv1.Reason_TIMEOUT && s.waitForSuccessor(ctx, request) {
		failure = nil
	}
	if failure.GetReason() == fairlogv1.Reason_NOT_LEADER && shouldForward(ctx, failure) {
		failure = s.forwardTransfer(ctx, request, failure.LeaderNodeId)
	}
	if !isForwarded {
		s.writeAudit(ctx, entry, failure)
	}
	return answerEmpty(failure)
}

const (
	// lateTransferTimeout covers the rest of a transfer's longest steps, and ends before an SDK attempt does.
	lateTransferTimeout   = 3 * time.Second
	successorPollInterval = 20 * time.Millisecond
	// takeoverPollInterval is also the least time that a leader has to answer after its own transfer.
	takeoverPollInterval = 75 * time.Millisecond
)

// waitForSuccessor reports whether the requested node takes over from this one. On slow disks a transfer continues
// after the engine's timeout.
func (s *Server) waitForSuccessor(ctx context.Context, request *fairlogv1.TransferLeaderRequest) bool {
	ctx, cancel := context.WithTimeout(ctx, lateTransferTimeout)
	defer cancel()
	for {
		leaders, _ := s.getLeaders(ctx, []uint32{request.GroupId})
		if leaderID := leaders[request.GroupId]; leaderID != 0 && leaderID != s.options.NodeID {
			return request.NodeId == 0 || leaderID == request.NodeId
		}
		select {
		case <-ctx.Done():
			return false
		case <-time.After(successorPollInterval):
		}
	}
}

// forwardTransfer sends request to the group's leader, and again to the successor of one that does not answer.
func (s *Server) forwardTransfer(ctx context.Context, request *fairlogv1.TransferLeaderRequest, leaderHint uint32) *fairlogv1.Failure {
	for {
		successorID := uint32(0)
		failure := s.callLeader(ctx, request.GroupId, leaderHint, func(nodeID uint32, connection grpc.ClientConnInterface) error {
			callContext, cancel := context.WithCancel(ctx)
			successorIDs := make(chan uint32, 1)
			go func() {
				successorIDs <- s.waitForTakeover(callContext, request.GroupId, nodeID)
				cancel()
			}()
			_, err := fairlogv1.NewClusterServiceClient(connection).TransferLeader(callContext, request)
			if cancel(); err != nil {
				if successorID = <-successorIDs; successorID != 0 {
					return nil // The next round may call a node that callLeader has tried.
				}
			}
			return err
		})
		if leaderHint = successorID; successorID == 0 {
			return failure
		}
	}
}

// waitForTakeover returns a node other than nodeID that has reported twice in a row that it leads the group, or 0 once ctx ends.
func (s *Server) waitForTakeover(ctx context.Context, groupID, nodeID uint32) uint32 {
	for previousID := uint32(0); ; {
		select {
		case <-ctx.Done():
			return 0
		case <-time.After(takeoverPollInterval):
		}
		reports := map[uint32]*fairlogv1.NodeReport{}
		for _, otherID := range getNodeIDs(s.metadata.GetGroup(groupID).GetMemberReplicas()) {
			if otherID == nodeID {
				continue
			}
			if report, failure := s.fetchReport(ctx, otherID); failure == nil {
				reports[otherID] = report
			}
		}
		leaderID := newClusterView(nil, nil, reports).leaders[groupID].nodeID
		if leaderID != 0 && leaderID == previousID {
			return leaderID
		}
		previousID = leaderID
	}
}
