package localcluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
)

// lostVoterText is in the problem of a replica that has all answers, and waits only because another voter's disk is lost.
const lostVoterText = "is lost, so no answer covers"

const (
	pollInterval  = 50 * time.Millisecond
	statusTimeout = 5 * time.Second
)

type bearerToken func() string

func (t bearerToken) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + t()}, nil
}

func (bearerToken) RequireTransportSecurity() bool { return false }

// NewConnection returns a connection to exactly one node, which reconnects promptly after a restart.
// clientTLS is nil for plaintext.
func NewConnection(address, token string, clientTLS *tls.Config) (*grpc.ClientConn, error) {
	return newConnection(address, func() string { return token }, clientTLS)
}

func newConnection(address string, getToken bearerToken, clientTLS *tls.Config) (*grpc.ClientConn, error) {
	transportCredentials := insecure.NewCredentials()
	if clientTLS != nil {
		transportCredentials = credentials.NewTLS(clientTLS)
	}
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(transportCredentials),
		grpc.WithPerRPCCredentials(getToken),
		grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(64<<20)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: pollInterval, Multiplier: 1, MaxDelay: pollInterval},
			MinConnectTimeout: statusTimeout,
		}))
}

// GetClusterService returns an admin client whose calls go to one node.
func (c *Cluster) GetClusterService(nodeID uint32) (fairlogv1.ClusterServiceClient, error) {
	n, err := c.getNode(nodeID)
	if err != nil {
		return nil, err
	}
	return fairlogv1.NewClusterServiceClient(n.connection), nil
}

// GetLogService is GetClusterService for the LogService.
func (c *Cluster) GetLogService(nodeID uint32) (fairlogv1.LogServiceClient, error) {
	n, err := c.getNode(nodeID)
	if err != nil {
		return nil, err
	}
	return fairlogv1.NewLogServiceClient(n.connection), nil
}

// getResponsiveService returns an admin client of the first node from startIndex on that is neither down nor paused.
func (c *Cluster) getResponsiveService(startIndex int) (fairlogv1.ClusterServiceClient, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.nodes {
		if n := c.nodes[(startIndex+index)%len(c.nodes)]; n.process != nil && !n.process.isPaused {
			return fairlogv1.NewClusterServiceClient(n.connection), nil
		}
	}
	return nil, errors.New("no node is running")
}

// GetStatus returns the cluster's status from a node that is neither down nor paused.
func (c *Cluster) GetStatus(ctx context.Context) (*fairlogv1.GetStatusResponse, error) {
	return c.fetchStatus(ctx, 0)
}

func (c *Cluster) fetchStatus(ctx context.Context, startIndex int) (*fairlogv1.GetStatusResponse, error) {
	service, err := c.getResponsiveService(startIndex)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return service.GetStatus(ctx, &fairlogv1.GetStatusRequest{})
}

// CheckReady returns nil if status shows a leader for every group and a ready report for each of nodeIDs.
func CheckReady(status *fairlogv1.GetStatusResponse, nodeIDs []uint32) error {
	for _, nodeID := range nodeIDs {
		if !slices.ContainsFunc(status.GetNodes(), func(n *fairlogv1.NodeStatus) bool {
			return n.GetId() == nodeID && n.GetReport().GetReady()
		}) {
			return fmt.Errorf("node %d is not ready", nodeID)
		}
	}
	if status.GetMetadataGroup().GetLeaderNodeId() == 0 {
		return errors.New("the metadata group has no leader")
	}
	for _, group := range status.GetGroups() {
		if group.GetLeaderNodeId() == 0 {
			return fmt.Errorf("group %d has no leader", group.GetId())
		}
	}
	return nil
}

// WaitUntilReady waits until every running node is ready and every group has a leader.
// It fails at once if a node that is down exited by itself.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	return c.waitForStatus(ctx, func(Exit) bool { return false }, CheckReady)
}

// waitUntilMembersReady is WaitUntilReady for the nodes that the status lists. It stops and forgets the removed ones.
func (c *Cluster) waitUntilMembersReady(ctx context.Context) error {
	var members []*fairlogv1.NodeStatus
	isRemoved := func(nodeID uint32) bool {
		return !slices.ContainsFunc(members, func(member *fairlogv1.NodeStatus) bool { return member.GetId() == nodeID })
	}
	if err := c.waitForStatus(ctx, Exit.isRemoval, func(status *fairlogv1.GetStatusResponse, nodeIDs []uint32) error {
		members = status.GetNodes()
		if unconfirmedIDs := c.confirmDisksBesideLostVoters(ctx, members); len(unconfirmedIDs) > 0 {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.unconfirmedIDs = unconfirmedIDs
			return nil
		}
		return CheckReady(status, slices.DeleteFunc(nodeIDs, isRemoved))
	}); err != nil {
		return err
	}
	for _, n := range c.nodes {
		if isRemoved(n.description.ID) {
			c.stopNode(n, syscall.SIGKILL)
			_ = n.connection.Close()
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes = slices.DeleteFunc(c.nodes, func(n *node) bool { return isRemoved(n.description.ID) })
	return nil
}

// confirmDisksBesideLostVoters resumes the groups that have lost a disk, before or after Stop deleted the continuity marks.
// No answer can clear their voters, and no operator can reach them before the start ends. The caller repeats the call.
// It skips and returns the nodes whose data directories can have been restored.
func (c *Cluster) confirmDisksBesideLostVoters(ctx context.Context, members []*fairlogv1.NodeStatus) (unconfirmedIDs []uint32) {
	hasEmptyMember := slices.ContainsFunc(members, func(member *fairlogv1.NodeStatus) bool {
		return slices.ContainsFunc(member.GetReport().GetProblems(), func(problem *fairlogv1.Problem) bool { return problem.Kind == "node_unregistered" })
	})
	isBesideLostVoter := func(problem *fairlogv1.Problem) bool {
		return hasEmptyMember && problem.Kind == rollback.KindUnconfirmed || strings.Contains(problem.Message, lostVoterText)
	}
	for _, member := range members {
		switch n, err := c.getNode(member.Id); {
		case err != nil || !slices.ContainsFunc(member.GetReport().GetProblems(), isBesideLostVoter):
		case n.isUnchanged:
			_, _ = fairlogv1.NewClusterServiceClient(n.connection).ConfirmDisk(ctx, &fairlogv1.ConfirmDiskRequest{NodeId: member.Id})
		default:
			unconfirmedIDs = append(unconfirmedIDs, member.Id)
		}
	}
	return unconfirmedIDs
}

// waitForStatus polls until check accepts the status and the IDs of the running nodes.
func (c *Cluster) waitForStatus(ctx context.Context, isExitAllowed func(Exit) bool, check func(*fairlogv1.GetStatusResponse, []uint32) error) error {
	var cause error
	for failureCount := 0; ; {
		var nodeIDs []uint32
		description := c.GetDescription()
		exits := c.GetUnexpectedExits()
		slices.Reverse(exits)
		for _, n := range description.Nodes {
			if n.PID != 0 {
				nodeIDs = append(nodeIDs, n.ID)
			} else if index := slices.IndexFunc(exits, func(e Exit) bool { return e.NodeID == n.ID }); index >= 0 && !isExitAllowed(exits[index]) {
				return exits[index]
			}
		}
		status, err := c.fetchStatus(ctx, failureCount)
		if err != nil {
			failureCount++ // A removed node can keep running, and refuses every call.
		} else {
			if err = check(status, nodeIDs); err == nil {
				return nil
			}
			err = fmt.Errorf("%w; problems: %q", err, status.GetProblems())
		}
		if cause == nil || ctx.Err() == nil {
			cause = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait until the cluster is ready: %w: %w", ctx.Err(), cause)
		case <-time.After(pollInterval):
		}
	}
}

// AddNode registers a new node in zone, starts it with an empty data directory, and returns its ID.
// It does not wait until the node is ready. Calls must not overlap.
func (c *Cluster) AddNode(ctx context.Context, zone string) (uint32, error) {
	c.mutex.Lock()
	spec := c.spec
	c.mutex.Unlock()
	basePort, err := FindFreePorts(portsPerNode, listAddresses(spec.Nodes))
	if err != nil {
		return 0, err
	}
	nodeSpec := makeNodeSpec(spec.Nodes[len(spec.Nodes)-1].ID+1, zone, basePort)
	service, err := c.getResponsiveService(0)
	if err != nil {
		return 0, err
	}
	if _, err := service.AddNode(ctx, &fairlogv1.AddNodeRequest{
		NodeId: nodeSpec.ID, Zone: zone,
		PeerAddress: nodeSpec.PeerAddress, GrpcAddress: nodeSpec.GRPCAddress, HttpAddress: nodeSpec.HTTPAddress,
	}); err != nil {
		return 0, fmt.Errorf("add node %d: %w", nodeSpec.ID, err)
	}
	spec.Nodes = append(slices.Clone(spec.Nodes), nodeSpec)
	if err := writeSpec(c.getPath(specFileName), spec); err != nil {
		return 0, err
	}
	c.mutex.Lock()
	c.spec = spec
	c.mutex.Unlock()
	if _, err := c.registerNode(nodeSpec); err != nil {
		return 0, err
	}
	if err := c.Wipe(nodeSpec.ID); err != nil {
		return 0, err
	}
	return nodeSpec.ID, c.Restart(nodeSpec.ID)
}
