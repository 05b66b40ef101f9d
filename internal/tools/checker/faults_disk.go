package checker

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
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
		return i.damageDisk(ctx, i.random.IntN(2) == 0, prepareDamage)
	}
}

func (i *injector) damageDisk(ctx context.Context, impairsOtherZones bool, prepareDamage diskDamage) error {
	nodeID := i.drawDestructibleNode()
	var isolatedIDs, stoppedIDs []uint32
	if zones := i.listOtherZones(nodeID); impairsOtherZones {
		isolatedIDs, stoppedIDs = i.listZoneNodes(zones[0]), i.listZoneNodes(zones[1])
	}
	for _, isolatedID := range isolatedIDs {
		if err := i.impairNode(ctx, isolatedID, &fairlogv1.SetFaultsRequest{Partition: true}); err != nil {
			return err
		}
	}
	applyDamage, err := prepareDamage(i, ctx, nodeID)
	if err != nil {
		return err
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

// restoreOldCopy takes its copy after zone C is isolated, so C has witnessed nothing later than the copy.
func (i *injector) restoreOldCopy(ctx context.Context, nodeID uint32) (func() error, error) {
	if err := i.killNodes(nodeID); err != nil {
		return nil, err
	}
	copyDirectory, err := i.cluster.CopyDataDirectory(nodeID)
	if err = cmp.Or(err, i.setFaults(ctx, nodeID, nil)); err != nil {
		return nil, err
	}
	i.holdFault(ctx)
	return func() error {
		i.logFault("restore an old copy of node %d", nodeID)
		return i.cluster.RestoreDataDirectory(nodeID, copyDirectory)
	}, nil
}

// drawWrittenIndex returns an index in the part of a preallocated file that has been written.
func (i *injector) drawWrittenIndex(data []byte) int {
	return int(i.random.Float64() * float64(len(bytes.TrimRight(data, "\x00"))))
}

func (i *injector) flipBits(_ context.Context, nodeID uint32) (func() error, error) {
	return i.makeFileDamage(nodeID, func(path string, data []byte) error {
		index := i.drawWrittenIndex(data)
		data[index] ^= 1 << i.random.IntN(8)
		i.logFault("flip a bit of byte %d of %s", index, path)
		return os.WriteFile(path, data, 0o600)
	}), nil
}

func (i *injector) truncateFile(_ context.Context, nodeID uint32) (func() error, error) {
	return i.makeFileDamage(nodeID, func(path string, data []byte) error {
		size := i.drawWrittenIndex(data)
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

// damagePatterns make the few large files as likely a target as the many small ones.
var damagePatterns = []string{"wal/*", "wal/*", "offset-index*/*", "key-index*/*", "*"}

// makeFileDamage applies damage to a random file of a node that has a nonzero byte.
func (i *injector) makeFileDamage(nodeID uint32, damage func(path string, data []byte) error) func() error {
	// The draws do not depend on the files, so the later faults of a seed stay the same.
	pattern, random := drawElement(i.random, damagePatterns), i.newRandom(i.random.Uint64())
	return func() error {
		i.damagedID = nodeID
		directory := i.describeNode(nodeID).DataDirectory
		names, err := fs.Glob(os.DirFS(directory), pattern)
		for _, index := range random.Perm(len(names)) {
			path := filepath.Join(directory, names[index])
			data, err := os.ReadFile(path)
			if err != nil && !errors.Is(err, syscall.EISDIR) {
				return err
			}
			if len(bytes.TrimRight(data, "\x00")) > 0 {
				return damage(path, data)
			}
		}
		return err
	}
}
