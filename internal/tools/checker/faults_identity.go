package checker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// The faults in this file are an operator's mistakes about which directory or process is which node.

const (
	earlierClusterFault = "earlier-cluster"
	// earlierNodeID is the node whose directory of the earlier cluster is kept.
	earlierNodeID = 1
)

func (i *injector) getEarlierDirectory() string {
	return filepath.Join(i.cluster.GetDirectory(), earlierClusterFault)
}

// recreateCluster keeps one directory of the new cluster, and then creates the cluster again with the same key and spec.
func (i *injector) recreateCluster(ctx context.Context) error {
	err := cmp.Or(i.cluster.Terminate(earlierNodeID),
		os.CopyFS(i.getEarlierDirectory(), os.DirFS(i.describeNode(earlierNodeID).DataDirectory)))
	for _, step := range []func(nodeID uint32) error{i.cluster.Reinitialize, i.cluster.Restart} {
		for _, nodeID := range i.memberIDs {
			err = errors.Join(err, step(nodeID))
		}
	}
	if err != nil {
		return err
	}
	return i.waitUntil(ctx, "the recreated cluster is ready", i.cluster.WaitUntilReady)
}

// hasFoundingMembers reports whether no node has been added or removed.
func (i *injector) hasFoundingMembers() bool {
	return len(i.cluster.GetDescription().Nodes) == i.options.Local.NodeCount && len(i.memberIDs) == i.options.Local.NodeCount
}

// startEarlierDirectory runs a node on its directory of the earlier cluster until it exits, and then puts its own back.
func (i *injector) startEarlierDirectory(ctx context.Context) error {
	if !i.hasFoundingMembers() {
		return nil
	}
	i.logFault("start node %d on its directory of an earlier cluster", earlierNodeID)
	directory := i.describeNode(earlierNodeID).DataDirectory
	swapDirectories := func() error {
		return errors.Join(os.Rename(directory, directory+".swap"), os.Rename(i.getEarlierDirectory(), directory),
			os.Rename(directory+".swap", i.getEarlierDirectory()))
	}
	i.mayExit.Store(uint32(earlierNodeID), true)
	if err := errors.Join(i.killNodes(earlierNodeID), swapDirectories(), i.cluster.Restart(earlierNodeID)); err != nil {
		return err
	}
	err := i.waitUntil(ctx, "the node is refused by name", func(context.Context) error {
		exits := i.cluster.GetUnexpectedExits()
		if i.describeNode(earlierNodeID).PID != 0 || !strings.Contains(exits[len(exits)-1].LogTail, "belongs to another cluster") {
			return fmt.Errorf("the node has not exited with that cause; the exits are %v", exits)
		}
		return nil
	})
	return errors.Join(err, swapDirectories())
}

// initializeAgain is a diskDamage that runs 'fairlog init' on a wiped founding node.
func (i *injector) initializeAgain(ctx context.Context, nodeID uint32) (func() error, error) {
	if !i.hasFoundingMembers() {
		return i.wipeDisk(ctx, nodeID)
	}
	return func() error {
		i.logFault("wipe node %d and run init for it", nodeID)
		i.damagedID = 0
		return i.cluster.Reinitialize(nodeID)
	}, nil
}

func (i *injector) startSecondProcess(ctx context.Context) error {
	nodeID := drawElement(i.random, i.memberIDs)
	i.logFault("start a second process as node %d, on an empty directory", nodeID)
	ctx, cancel := context.WithTimeout(ctx, i.options.RecoveryTimeout)
	defer cancel()
	directory := filepath.Join(i.cluster.GetDirectory(), "second-process")
	if output := i.cluster.RunSecondProcess(ctx, nodeID, directory); !strings.Contains(output, "a second process has the ID") {
		return fmt.Errorf("the second process was not refused by name; its output is:\n%s", output)
	}
	return os.RemoveAll(directory)
}
