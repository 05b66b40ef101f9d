package metadata

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// The default and the bounds of the cluster's latency target.
const (
	DefaultLatencyTarget = 20 * time.Millisecond
	minLatencyTarget     = time.Millisecond
	maxLatencyTarget     = 10 * time.Second
)

// GetLatencyTarget returns the p99 commit latency that in-share appends are to meet. It takes no lock.
func (s *State) GetLatencyTarget() time.Duration {
	return cmp.Or(time.Duration(s.latencyTargetNs.Load()), DefaultLatencyTarget)
}

func validateUpdateCluster(request *fairlogv1.UpdateClusterRequest) *fairlogv1.Failure {
	if proto.Size(request) == 0 {
		return newArgumentFailure("the update sets none of point_capacity, latency_target, balancing_paused, accept_earlier_tokens and old_bucket_lost")
	}
	target := request.LatencyTarget.AsDuration()
	if request.LatencyTarget != nil && (target < minLatencyTarget || target > maxLatencyTarget) {
		return newArgumentFailure("latency_target is %v, expected %v to %v", target, minLatencyTarget, maxLatencyTarget)
	}
	if request.PointCapacity != nil {
		return validateRange("point_capacity", *request.PointCapacity, 1, maxRate)
	}
	return nil
}

func (s *State) updateCluster(request *fairlogv1.UpdateClusterRequest) *fairlogv1.Failure {
	if request.PointCapacity != nil && *request.PointCapacity < s.pointCapacity {
		reservableRate := s.getReservableRate(*request.PointCapacity)
		for _, group := range s.shares {
			if node := findOverbookedNode(group.nodes, 0, reservableRate); node != nil {
				return newPreconditionFailure("point_capacity %d permits reservations of %d, below the %d that tenants have reserved on node %d",
					*request.PointCapacity, reservableRate, node.reservedRate, node.nodeID)
			}
		}
	}
	if request.OldBucketLost && s.HasFormatVersion(FormatVersion4) {
		if failure := s.waiveHandover(); failure != nil {
			return failure
		}
	}
	assignIfSet(&s.pointCapacity, request.PointCapacity)
	if request.AcceptEarlierTokens {
		s.tokenSuspension.Store(nil)
	}
	if request.BalancingPaused != nil {
		s.isBalancingPaused.Store(*request.BalancingPaused)
	}
	if request.LatencyTarget != nil {
		s.latencyTargetNs.Store(int64(request.LatencyTarget.AsDuration()))
	}
	return nil
}

func validateUpdateNode(request *fairlogv1.UpdateNodeRequest) *fairlogv1.Failure {
	if request.GetPeerAddress()+request.GetGrpcAddress()+request.GetHttpAddress() == "" {
		return newArgumentFailure("the update sets none of peer_address, grpc_address and http_address")
	}
	validateIfSet := func(field, address string) *fairlogv1.Failure {
		if address == "" {
			return nil
		}
		return validateAddress(field, address)
	}
	return cmp.Or(
		validateNodeID(request.NodeId),
		validateIfSet("peer_address", request.PeerAddress),
		validateIfSet("grpc_address", request.GrpcAddress),
		validateIfSet("http_address", request.HttpAddress))
}

func (s *State) updateNode(request *fairlogv1.UpdateNodeRequest) *fairlogv1.Failure {
	node, failure := s.findMemberNode(request.NodeId)
	failure = cmp.Or(failure, s.checkPeerAddressUnused(request.NodeId, request.PeerAddress))
	if failure != nil {
		return failure
	}
	updated := proto.CloneOf(node)
	updated.PeerAddress = cmp.Or(request.PeerAddress, node.PeerAddress)
	updated.GrpcAddress = cmp.Or(request.GrpcAddress, node.GrpcAddress)
	updated.HttpAddress = cmp.Or(request.HttpAddress, node.HttpAddress)
	s.setNode(updated)
	return nil
}
