package checker

import (
	"context"
	"errors"
	"fmt"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/tools/checker/history"
)

// loseQuorum wipes zones A and C, and recovers from zone B. C is killed first, so that B has every
// acknowledged write, and the history must show no loss.
func (i *injector) loseQuorum(ctx context.Context) error {
	doomedID := i.drawDestructibleNode() // A damaged disk must not be the last one.
	zones := i.listOtherZones(doomedID)
	lostZones := []string{i.describeNode(doomedID).Zone, zones[0]}
	firstIDs, secondIDs := i.listZoneNodes(lostZones[0]), i.listZoneNodes(lostZones[1])
	i.logFault(history.QuorumLossMessage)
	i.awaitsRefill = true
	err := i.killNodes(firstIDs...)
	sleepFor(ctx, electionTime)
	err = errors.Join(err, i.killNodes(secondIDs...))
	i.damagedID = 0
	for _, nodeID := range slices.Concat(firstIDs, secondIDs) {
		i.logFault("wipe node %d", nodeID)
		err = errors.Join(err, i.cluster.Wipe(nodeID))
	}
	if err != nil {
		return err
	}
	return i.waitUntil(ctx, "every group is recovered", func(ctx context.Context) (err error) {
		for _, nodeID := range i.listZoneNodes(zones[1]) {
			response, callErr := i.admin.Cluster().RecoverNode(ctx, &fairlogv1.RecoverNodeRequest{NodeId: nodeID, AcceptDataLoss: true, LostZones: lostZones})
			if err = errors.Join(err, callErr); len(response.GetGroups()) > 0 {
				i.logFault("recover %d groups from node %d", len(response.Groups), nodeID)
			}
		}
		return errors.Join(err, i.checkSoleVoters(ctx))
	})
}

// checkSoleVoters fails unless every group is led by its only voter, which serves only reads in a data group.
func (i *injector) checkSoleVoters(ctx context.Context) error {
	status, err := i.getStatus(ctx)
	recoveredCount := 0
	for _, node := range status.GetNodes() {
		for _, replica := range node.Report.GetReplicas() {
			hasOtherVoter := slices.ContainsFunc(replica.Progress, func(progress *fairlogv1.ProgressReport) bool {
				return progress.Voter && progress.NodeId != node.Id
			})
			if replica.Role == "leader" && !hasOtherVoter && replica.ReadOnly == (replica.GroupId != metadata.GroupID) {
				recoveredCount++
			}
		}
	}
	if err == nil && recoveredCount <= len(status.Groups) {
		err = fmt.Errorf("%d of %d groups are recovered; problems: %q", recoveredCount, len(status.Groups)+1, status.Problems)
	}
	return err
}
