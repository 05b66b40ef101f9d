package checker

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// The faults in this file leave every node's data intact.

func (i *injector) killNodes(nodeIDs ...uint32) error {
	i.logFault("kill nodes %v", nodeIDs)
	var kills errgroup.Group
	for _, nodeID := range nodeIDs {
		if !slices.Contains(i.impairedIDs, nodeID) {
			i.impairedIDs = append(i.impairedIDs, nodeID)
		}
		kills.Go(func() error { return i.cluster.Kill(nodeID) })
	}
	return kills.Wait()
}

func (i *injector) listZoneNodes(zone string) []uint32 {
	return slices.DeleteFunc(slices.Clone(i.memberIDs), func(nodeID uint32) bool { return i.describeNode(nodeID).Zone != zone })
}

func (i *injector) killNode(context.Context) error { return i.killNodes(i.drawNode()) }

func (i *injector) killZone(context.Context) error {
	return i.killNodes(i.listZoneNodes(i.describeNode(i.drawNode()).Zone)...)
}

// killAllNodes restarts all but one zone first, so that two zones resume alone.
func (i *injector) killAllNodes(ctx context.Context) error {
	lastZone := i.describeNode(i.drawNode()).Zone
	if err := i.killNodes(i.memberIDs...); err != nil {
		return err
	}
	i.logFault("restart all nodes outside zone %s", lastZone)
	for _, nodeID := range i.memberIDs {
		if i.describeNode(nodeID).Zone != lastZone {
			if err := i.cluster.Restart(nodeID); err != nil {
				return err
			}
		}
	}
	i.holdFault(ctx)
	return nil
}

// setFaultsBriefly applies request to nodeIDs, and waits while writes accumulate behind it.
func (i *injector) setFaultsBriefly(ctx context.Context, nodeIDs []uint32, request *fairlogv1.SetFaultsRequest) error {
	for _, nodeID := range nodeIDs {
		if err := i.impairNode(ctx, nodeID, request); err != nil {
			return err
		}
	}
	sleepFor(ctx, drawDuration(i.random, 30*time.Millisecond, 200*time.Millisecond))
	return nil
}

// killAllWithUnwrittenData approximates a power loss: what the nodes wrote last never reaches their files.
func (i *injector) killAllWithUnwrittenData(ctx context.Context) error {
	if err := i.setFaultsBriefly(ctx, i.memberIDs, &fairlogv1.SetFaultsRequest{DiskStall: true}); err != nil {
		return err
	}
	return i.killAllNodes(ctx)
}

// isolateBeforeCommit isolates a node whose proposals have reached its followers and are not yet
// synced there. They commit under the next leader, without the node's knowledge.
func (i *injector) isolateBeforeCommit(ctx context.Context) error {
	nodeID := i.drawNode()
	peerIDs := i.listUnimpairedNodes()
	if err := i.setFaultsBriefly(ctx, peerIDs, &fairlogv1.SetFaultsRequest{FsyncStall: true}); err != nil {
		return err
	}
	if err := i.impairNode(ctx, nodeID, &fairlogv1.SetFaultsRequest{Partition: true}); err != nil {
		return err
	}
	i.logFault("release the fsyncs of nodes %v", peerIDs)
	for _, peerID := range peerIDs {
		if err := i.setFaults(ctx, peerID, nil); err != nil {
			return err
		}
	}
	sleepFor(ctx, time.Second)
	return nil
}

func (i *injector) pauseNode(context.Context) error {
	nodeID := i.drawNode()
	i.logFault("pause node %d", nodeID)
	if err := i.ensureRunning(nodeID); err != nil {
		return err
	}
	return i.cluster.Pause(nodeID)
}

func (i *injector) impairNode(ctx context.Context, nodeID uint32, request *fairlogv1.SetFaultsRequest) error {
	i.logFault("node %d: %v", nodeID, request)
	return i.setFaults(ctx, nodeID, request)
}

func (i *injector) isolateNode(ctx context.Context) error {
	return i.impairNode(ctx, i.drawNode(), &fairlogv1.SetFaultsRequest{Partition: true})
}

func (i *injector) cutLink(ctx context.Context) error {
	nodeID := i.drawNode()
	peerIDs := slices.DeleteFunc(slices.Clone(i.memberIDs), func(peerID uint32) bool { return peerID == nodeID })
	return i.impairNode(ctx, nodeID, &fairlogv1.SetFaultsRequest{PartitionNodeIds: []uint32{drawElement(i.random, peerIDs)}})
}

func (i *injector) delayFsync(ctx context.Context) error {
	delay := drawDuration(i.random, 10*time.Millisecond, 300*time.Millisecond).Round(time.Millisecond)
	return i.impairNode(ctx, i.drawNode(), &fairlogv1.SetFaultsRequest{FsyncDelay: durationpb.New(delay)})
}

// stallFsync sometimes stalls writes too, and then kills the node, which loses what it has not written.
func (i *injector) stallFsync(ctx context.Context) error {
	nodeID := i.drawNode()
	if err := i.impairNode(ctx, nodeID, &fairlogv1.SetFaultsRequest{FsyncStall: true, DiskStall: i.random.IntN(2) == 0}); err != nil || i.random.IntN(2) == 0 {
		return err
	}
	i.holdFault(ctx)
	return i.killNodes(nodeID)
}

// failFsync lets the node exit. A node that has not yet tried an fsync is killed, so that its exit cannot come later.
func (i *injector) failFsync(ctx context.Context) error {
	nodeID := i.drawNode()
	if err := i.setFaults(ctx, nodeID, nil); err != nil {
		return err
	}
	i.mayExit.Store(nodeID, true)
	i.logFault("fail the fsyncs of node %d", nodeID)
	// The node can exit before it answers. Unlike setFaults, this never restarts it to repeat the request.
	if err := i.waitUntil(ctx, "the node accepts the fsync error or exits", func(ctx context.Context) error {
		if i.describeNode(nodeID).PID == 0 {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		return i.cluster.SetFaults(ctx, nodeID, &fairlogv1.SetFaultsRequest{FsyncError: true})
	}); err != nil {
		return err
	}
	i.holdFault(ctx)
	err := i.cluster.Kill(nodeID)
	sleepFor(ctx, pollInterval)
	i.mayExit.Delete(nodeID)
	return err
}

// fillDisks fills one disk, and then another.
func (i *injector) fillDisks(ctx context.Context) error {
	for range min(2, len(i.listUnimpairedNodes())) {
		if err := i.impairNode(ctx, i.drawNode(), &fairlogv1.SetFaultsRequest{DiskFull: true}); err != nil {
			return err
		}
		i.holdFault(ctx)
	}
	return nil
}
