package checker

import (
	"context"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// The faults in this file empty runtime directories, so the nodes cannot prove by themselves that their disks are current.

// electionTime lets two nodes start, elect a leader and answer requests, if they may.
const electionTime = 3 * time.Second

func (i *injector) rebootNodes(nodeIDs ...uint32) error {
	err := i.killNodes(nodeIDs...)
	i.logFault("empty the runtime directories of nodes %v", nodeIDs)
	for index := 0; err == nil && index < len(nodeIDs); index++ {
		err = i.cluster.Reboot(nodeIDs[index])
	}
	return err
}

func (i *injector) rebootNode(context.Context) error { return i.rebootNodes(i.drawNode()) }

// rebootAllNodes restarts all but one zone first, and confirms their disks, so that two zones resume alone.
func (i *injector) rebootAllNodes(ctx context.Context) error {
	lastZone := i.describeNode(i.drawDestructibleNode()).Zone // A damaged disk must not be confirmed.
	if err := i.rebootNodes(i.memberIDs...); err != nil {
		return err
	}
	for _, nodeID := range i.memberIDs {
		if i.describeNode(nodeID).Zone == lastZone {
			continue
		}
		i.logFault("restart node %d and confirm its disk", nodeID)
		if err := i.cluster.Restart(nodeID); err != nil {
			return err
		}
		if err := i.waitUntil(ctx, "the node accepts ConfirmDisk", func(ctx context.Context) error {
			_, err := i.admin.Cluster().ConfirmDisk(ctx, &fairlogv1.ConfirmDiskRequest{NodeId: nodeID})
			return err
		}); err != nil {
			return err
		}
	}
	sleepFor(ctx, electionTime)
	return nil
}

// rollBackDisk restores a node B to before writes that only zone A has too, and then leaves B alone with zone C,
// which has witnessed none of them. Half of the time B also reboots.
func (i *injector) rollBackDisk(ctx context.Context) error {
	isReboot := i.random.IntN(2) == 0
	err := i.damageDisk(ctx, true, func(i *injector, ctx context.Context, nodeID uint32) (func() error, error) {
		restore, err := i.restoreOldCopy(ctx, nodeID)
		sleepFor(ctx, electionTime)
		return func() error {
			if err := restore(); err != nil || !isReboot {
				return err
			}
			return i.rebootNodes(nodeID)
		}, err
	})
	sleepFor(ctx, electionTime)
	return err
}
