package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

const (
	syntheticKeysTimeout = time.Hour
	// A node has loaded its filters once their memory has not grown for filterSettleTime.
	filterSettleTime = 2 * time.Second
)

// addSyntheticKeys gives the tenants their synthetic_keys, in proportion to their rates.
func (r *run) addSyntheticKeys(ctx context.Context) error {
	for _, p := range r.populations {
		if p.SyntheticKeys == nil {
			continue
		}
		index := slices.IndexFunc(r.cluster.nodes, func(n *node) bool { return n.id == p.SyntheticKeys.Node })
		if index < 0 {
			return fmt.Errorf("synthetic_keys of population %s names node %d, which is not running", p.Name, p.SyntheticKeys.Node)
		}
		request, addedCount := &fairlogv1.SetFaultsRequest{SyntheticKeys: map[string]uint64{}}, uint64(0)
		for memberIndex := range p.members {
			cumulativeCount := uint64(math.Round(float64(p.SyntheticKeys.Count) * p.cumulativeRates[memberIndex] / p.Rate))
			request.SyntheticKeys[p.members[memberIndex].name] += cumulativeCount - addedCount
			addedCount = cumulativeCount
		}
		r.printf("adding %d keys to node %d", addedCount, p.SyntheticKeys.Node)
		if err := r.addKeysToNode(ctx, r.cluster.nodes[index], request, addedCount); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) addKeysToNode(ctx context.Context, n *node, request *fairlogv1.SetFaultsRequest, addedCount uint64) error {
	before, err := r.cluster.getDiskReport(ctx, n.id)
	if err != nil {
		return err
	}
	if err := n.setFaults(ctx, request); err != nil {
		return err
	}
	var memoryBytes uint64
	var changedAt time.Time
	err = waitUntil(ctx, syntheticKeysTimeout, func() error {
		disk, err := r.cluster.getDiskReport(ctx, n.id)
		if len(r.cluster.getExits()) > 0 {
			return nil
		}
		if disk.GetKeyCount() < before.GetKeyCount()+addedCount || disk.GetKeyMemoryBytes() > memoryBytes {
			memoryBytes, changedAt = disk.GetKeyMemoryBytes(), time.Now()
		}
		if err == nil && time.Since(changedAt) < filterSettleTime {
			return fmt.Errorf("node %d has %d keys, and is still adding keys or loading their filters", n.id, disk.GetKeyCount())
		}
		return err
	})
	return errors.Join(err, errors.Join(r.cluster.getExits()...))
}

func (c *cluster) getDiskReport(ctx context.Context, nodeID uint32) (*fairlogv1.DiskReport, error) {
	status, err := c.getStatus(ctx)
	for _, n := range status.GetNodes() {
		if n.GetId() == nodeID {
			return n.GetReport().GetDisk(), nil
		}
	}
	return nil, err
}
