package checker

import (
	"context"
	"fmt"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/checker/history"
)

const (
	pollInterval = 50 * time.Millisecond
	// requestTimeout limits one request outside the load.
	requestTimeout = 5 * time.Second
)

// sleepFor reports false if ctx ends first.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// waitUntil repeats attempt until it returns nil, and returns its last error after the recovery timeout.
func (s *session) waitUntil(ctx context.Context, description string, attempt func(context.Context) error) error {
	deadline := time.Now().Add(s.options.RecoveryTimeout)
	for {
		attemptContext, cancel := context.WithTimeout(ctx, requestTimeout)
		err := attempt(attemptContext)
		cancel()
		if err == nil {
			return nil
		}
		if !sleepFor(ctx, pollInterval) {
			return context.Cause(ctx)
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("waited %v until %s: %w", s.options.RecoveryTimeout, description, err)
		}
	}
}

func (s *session) getStatus(ctx context.Context) (*fairlogv1.GetStatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	status, err := s.admin.Cluster().GetStatus(ctx, &fairlogv1.GetStatusRequest{})
	if err == nil && len(status.Nodes) == 0 {
		err = fmt.Errorf("the status has no nodes: %v", status.Problems)
	}
	if err == nil {
		s.nodes.Store(&status.Nodes)
	}
	return status, err
}

// waitUntilHealthy waits until every replica of every group is a current voter, and returns that status.
func (s *session) waitUntilHealthy(ctx context.Context) (status *fairlogv1.GetStatusResponse, err error) {
	err = s.waitUntil(ctx, "the cluster is healthy", func(ctx context.Context) error {
		if status, err = s.getStatus(ctx); err != nil {
			return err
		}
		for _, group := range append([]*fairlogv1.GroupStatus{status.MetadataGroup}, status.Groups...) {
			if group.GetLeaderNodeId() == 0 || group.Reconfiguring || len(group.LaggingNodeIds) > 0 {
				return fmt.Errorf("group %d has the status {%v}; problems: %q", group.GetId(), group, status.Problems)
			}
			for _, node := range status.Nodes {
				if slices.Contains(group.ReplicaNodeIds, node.Id) && (node.State != "up" || !node.Report.GetReady()) {
					return fmt.Errorf("node %d of group %d is %s; problems: %q", node.Id, group.Id, node.State, status.Problems)
				}
			}
		}
		return nil
	})
	return status, err
}

// recordRest records each node's outstanding credit and queue bytes, once they are zero or the wait has timed out.
func (s *session) recordRest(ctx context.Context) error {
	var operations []*history.Operation
	err := s.waitUntil(ctx, "no credit is outstanding", func(ctx context.Context) error {
		status, err := s.waitUntilHealthy(ctx)
		if err != nil {
			return err
		}
		operations = nil
		for _, node := range status.Nodes {
			operation := &history.Operation{Kind: history.Rest, NodeID: node.Id, Start: s.getElapsedTime()}
			operation.QueuedBytes = node.Report.GetQueuedBytes()
			for _, usage := range node.Report.GetTenants() {
				operation.QueuedBytes += usage.QueuedBytes
			}
			for _, replica := range node.Report.GetReplicas() {
				operation.OutstandingBytes += replica.OutstandingBytes
			}
			for _, window := range node.Report.GetWindows() {
				operation.OutstandingBytes += window.OutstandingBytes
			}
			if operations = append(operations, operation); operation.OutstandingBytes+operation.QueuedBytes > 0 {
				err = fmt.Errorf("node %d reports {%v}", node.Id, node.Report)
			}
		}
		return err
	})
	for _, operation := range operations {
		s.addOperation(operation)
	}
	return err
}
