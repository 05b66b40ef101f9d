package checker

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

// The faults in this file are operators' procedures. Other faults interrupt their background work.

func (i *injector) addNodeInSameZone(ctx context.Context, nodeID uint32) error {
	zone := i.describeNode(nodeID).Zone
	addedID, err := i.cluster.AddNode(ctx, zone)
	if err == nil {
		i.logFault("add node %d in zone %s", addedID, zone)
		i.memberIDs = append(i.memberIDs, addedID)
	}
	return err
}

func (i *injector) replaceDrainedNode(ctx context.Context) error {
	nodeID := drawElement(i.random, i.memberIDs)
	if err := i.addNodeInSameZone(ctx, nodeID); err != nil {
		return err
	}
	return i.drainNode(ctx, nodeID)
}

func (i *injector) drainNode(ctx context.Context, nodeID uint32) error {
	i.logFault("drain node %d", nodeID)
	i.drainingID = nodeID
	return i.waitUntil(ctx, "DrainNode succeeds", func(ctx context.Context) error {
		_, err := i.admin.Cluster().DrainNode(ctx, &fairlogv1.NodeRequest{NodeId: nodeID})
		return err
	})
}

// drainOnSlowDisks keeps every disk slow until the drain has ended.
func (i *injector) drainOnSlowDisks(ctx context.Context) error {
	request := &fairlogv1.SetFaultsRequest{FsyncDelay: durationpb.New(25 * time.Millisecond)}
	nodeID := drawElement(i.random, i.memberIDs)
	if err := i.addNodeInSameZone(ctx, nodeID); err != nil {
		return err
	}
	for _, memberID := range i.memberIDs {
		if err := i.impairNode(ctx, memberID, request); err != nil {
			return err
		}
	}
	if err := i.drainNode(ctx, nodeID); err != nil {
		return err
	}
	return i.removeDrainedNode(ctx)
}

func (i *injector) removeDrainedNode(ctx context.Context) error {
	nodeID := i.drainingID
	if i.drainingID = 0; nodeID == 0 {
		return nil
	}
	return i.removeNode(ctx, nodeID)
}

func (i *injector) replaceDeadNode(ctx context.Context) error {
	nodeID := i.drawDestructibleNode()
	if err := i.addNodeInSameZone(ctx, nodeID); err != nil {
		return err
	}
	if err := i.killNodes(nodeID); err != nil {
		return err
	}
	return i.removeNode(ctx, nodeID)
}

// removeNode repeats RemoveNode until the cluster accepts it, and then deletes the node's data.
func (i *injector) removeNode(ctx context.Context, nodeID uint32) error {
	if err := i.waitUntil(ctx, "RemoveNode succeeds", func(ctx context.Context) error {
		_, err := i.admin.Cluster().RemoveNode(ctx, &fairlogv1.NodeRequest{NodeId: nodeID})
		if client.GetFailure(err).GetReason() == fairlogv1.Reason_NOT_EXISTS {
			return nil
		}
		return err
	}); err != nil {
		return err
	}
	i.logFault("remove node %d", nodeID)
	isRemoved := func(otherID uint32) bool { return otherID == nodeID }
	i.memberIDs, i.impairedIDs = slices.DeleteFunc(i.memberIDs, isRemoved), slices.DeleteFunc(i.impairedIDs, isRemoved)
	if i.damagedID == nodeID {
		i.damagedID = 0
	}
	return i.cluster.Wipe(nodeID)
}

// runRollingRestart sends SIGTERM to each node once it is safe to stop.
func (i *injector) runRollingRestart(ctx context.Context) error {
	for _, nodeID := range i.memberIDs {
		if err := i.waitUntil(ctx, "the node is safe to stop", func(ctx context.Context) error {
			response, err := i.admin.Cluster().CheckSafeToStop(ctx, &fairlogv1.NodeRequest{NodeId: nodeID})
			if err == nil && !response.Safe {
				err = fmt.Errorf("node %d: %q", nodeID, response.Reasons)
			}
			return err
		}); err != nil {
			return err
		}
		i.logFault("terminate and restart node %d", nodeID)
		if err := i.cluster.Terminate(nodeID); err != nil {
			return err
		}
		if err := i.setFaults(ctx, nodeID, nil); err != nil {
			return err
		}
	}
	return nil
}

// moveTenantsAndLeaders runs until ctx ends. The cluster may refuse any of its requests.
func (s *session) moveTenantsAndLeaders(ctx context.Context, random *rand.Rand) {
	for sleepFor(ctx, drawDuration(random, 0, time.Second)) {
		groupID, t := uint32(1+random.IntN(s.options.Local.GroupCount)), drawElement(random, s.tenants)
		name := drawElement(random, []string{moveTenantFault, transferLeaderFault, transferLeaderFault})
		if !slices.Contains(s.options.Faults, name) {
			continue
		}
		requestContext, cancel := context.WithTimeout(ctx, time.Second)
		if name == moveTenantFault {
			if _, err := s.admin.Cluster().MoveTenant(requestContext, &fairlogv1.MoveTenantRequest{Name: t.name, GroupId: groupID}); err == nil {
				s.logFault("move tenant %s to group %d", t.name, groupID)
			}
			if random.IntN(3) == 0 && sleepFor(ctx, drawDuration(random, 0, 200*time.Millisecond)) {
				if _, err := s.admin.Cluster().CancelMove(requestContext, &fairlogv1.CancelMoveRequest{Name: t.name}); err == nil {
					s.logFault("cancel the move of tenant %s", t.name)
				}
			}
		} else if _, err := s.admin.Cluster().TransferLeader(requestContext, &fairlogv1.TransferLeaderRequest{GroupId: groupID}); err == nil {
			s.logFault("transfer the leadership of group %d", groupID)
		}
		cancel()
	}
}
