package checker

import (
	"bytes"
	"cmp"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// The faults in this file destroy data on one node.

// diskDamage prepares a fault on a running node, and returns the function that applies it after the node is killed.
type diskDamage func(i *injector, ctx context.Context, nodeID uint32) (apply func() error, err error)

// makeDiskFault damages a node B. Half of the time it first isolates a zone C, so that writes
// commit on A and B only, and then stops zone A: B must not help C win an election.
func makeDiskFault(prepareDamage diskDamage) func(*injector, context.Context) error {
	return func(i *injector, ctx context.Context) error {
		nodeID := i.drawDestructibleNode()
		applyDamage, err := prepareDamage(i, ctx, nodeID)
		if err != nil {
			return err
		}
		var isolatedIDs, stoppedIDs []uint32
		if zones := i.listOtherZones(nodeID); i.random.IntN(2) == 0 {
			isolatedIDs, stoppedIDs = i.listZoneNodes(zones[0]), i.listZoneNodes(zones[1])
		}
		for _, isolatedID := range isolatedIDs {
			if err := i.impairNode(ctx, isolatedID, &fairlogv1.SetFaultsRequest{Partition: true}); err != nil {
				return err
			}
		}
		sleepFor(ctx, time.Second)
		if err := i.killNodes(append(stoppedIDs, nodeID)...); err != nil {
			return err
		}
		if err := cmp.Or(applyDamage(), i.cluster.Restart(nodeID)); err != nil {
			return err
		}
		for _, isolatedID := range isolatedIDs {
			if err := i.setFaults(ctx, isolatedID, nil); err != nil {
				return err
			}
			i.holdFault(ctx)
		}
		return nil
	}
}

func (i *injector) drawDestructibleNode() uint32 {
	return cmp.Or(i.damagedID, drawElement(i.random, i.memberIDs))
}

// listOtherZones returns the zones of the other nodes in a random order.
func (i *injector) listOtherZones(nodeID uint32) []string {
	var zones []string
	for _, index := range i.random.Perm(len(i.memberIDs)) {
		if zone := i.describeNode(i.memberIDs[index]).Zone; zone != i.describeNode(nodeID).Zone && !slices.Contains(zones, zone) {
			zones = append(zones, zone)
		}
	}
	return zones
}

func (i *injector) wipeDisk(_ context.Context, nodeID uint32) (func() error, error) {
	return func() error {
		i.logFault("wipe node %d", nodeID)
		i.damagedID = 0
		return i.cluster.Wipe(nodeID)
	}, nil
}

func (i *injector) restoreOldCopy(ctx context.Context, nodeID uint32) (func() error, error) {
	if err := i.killNodes(nodeID); err != nil {
		return nil, err
	}
	copyDirectory, err := i.cluster.CopyDataDirectory(nodeID)
	if err = cmp.Or(err, i.healNodes(ctx)); err != nil {
		return nil, err
	}
	_, err = i.waitUntilHealthy(ctx)
	return func() error {
		i.logFault("restore an old copy of node %d", nodeID)
		return i.cluster.RestoreDataDirectory(nodeID, copyDirectory)
	}, err
}

// flipBits flips one bit in the part of a file that has been written.
func (i *injector) flipBits(_ context.Context, nodeID uint32) (func() error, error) {
	return i.makeFileDamage(nodeID, func(path string, data []byte) error {
		index := i.random.IntN(len(bytes.TrimRight(data, "\x00")))
		data[index] ^= 1 << i.random.IntN(8)
		i.logFault("flip a bit of byte %d of %s", index, path)
		return os.WriteFile(path, data, 0o600)
	}), nil
}

func (i *injector) truncateFile(_ context.Context, nodeID uint32) (func() error, error) {
	return i.makeFileDamage(nodeID, func(path string, data []byte) error {
		size := i.random.IntN(len(bytes.TrimRight(data, "\x00")))
		i.logFault("truncate %s from %d to %d bytes", path, len(data), size)
		return os.Truncate(path, int64(size))
	}), nil
}

func (i *injector) deleteFile(_ context.Context, nodeID uint32) (func() error, error) {
	return i.makeFileDamage(nodeID, func(path string, _ []byte) error {
		i.logFault("delete %s", path)
		return os.Remove(path)
	}), nil
}

// makeFileDamage applies damage to a random file of a node that has a nonzero byte.
func (i *injector) makeFileDamage(nodeID uint32, damage func(path string, data []byte) error) func() error {
	return func() error {
		i.damagedID = nodeID
		paths, err := listDataFiles(i.describeNode(nodeID).DataDirectory)
		if err != nil {
			return err
		}
		// One draw, whatever the number of files, keeps the later faults of a seed the same.
		for _, index := range i.newRandom(i.random.Uint64()).Perm(len(paths)) {
			data, err := os.ReadFile(paths[index])
			if err != nil {
				return err
			}
			if len(bytes.TrimRight(data, "\x00")) > 0 {
				return damage(paths[index], data)
			}
		}
		return nil
	}
}

func listDataFiles(directory string) ([]string, error) {
	var paths []string
	err := fs.WalkDir(os.DirFS(directory), ".", func(path string, file fs.DirEntry, err error) error {
		if err == nil && !file.IsDir() && !strings.HasPrefix(path, "quarantined/") {
			paths = append(paths, filepath.Join(directory, path))
		}
		return err
	})
	return paths, err
}
