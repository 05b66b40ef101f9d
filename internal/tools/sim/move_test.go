package sim

import (
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func (s *script) updateCluster(request *fairlogv1.UpdateClusterRequest) {
	result := &answer{script: s}
	s.proposeCommand(&metadatapb.Command{Operation: &metadatapb.Command_UpdateCluster{UpdateCluster: request}}, result.setResult)
	result.expectSuccess()
}

// startPayers adds a tenant to each of groupIDs that sends ten payments a second, and rates the nodes for 20 of them.
func (s *script) startPayers(groupIDs ...uint32) *load {
	s.updateCluster(&fairlogv1.UpdateClusterRequest{PointCapacity: new(uint64(200 * (fairlogv1.AppendCost + 50)))})
	payments := &load{}
	s.workload.isRunning = true
	for _, groupID := range groupIDs {
		payer := s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: groupID})
		s.repeat(100*time.Millisecond, func() {
			if s.workload.isRunning {
				s.sendLoadWrite(payments, s.newWrite(payer, 1, 20), func() {})
			}
		})
	}
	return payments
}

func (s *script) getBalancePlan() *fairlogv1.BalancePlan {
	return s.findLeader(metadata.GroupID).process.engine.GetReport().BalancePlan
}

func (s *script) expectBalancedNodes(nodeCount int) {
	nodes, mean := s.getBalancePlan().Nodes, 0.0
	for _, node := range nodes {
		mean += float64(node.Rate) / float64(nodeCount)
	}
	s.assertTrue(len(nodes) == nodeCount, "nodes = %v, expected %d", nodes, nodeCount)
	for _, node := range nodes {
		s.assertTrue(float64(node.Rate) > 0.8*mean && float64(node.Rate) < 1.2*mean, "loads = %v, expected each within 20%% of the mean", nodes)
	}
}

func TestTenantsLeaveAnOverloadedCellUnlessBalancingIsPaused(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates minutes of load")
	}
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = 12, 4
	runScriptWith(t, sizes, func(s *script) {
		s.updateCluster(&fairlogv1.UpdateClusterRequest{BalancingPaused: new(true)})
		payments := s.startPayers(slices.Repeat([]uint32{1, 1, 1, 2, 3, 4}, 4)...)
		nextID := s.metadata.GetNextID()
		s.advance(75 * time.Second)
		plan := s.getBalancePlan()
		s.assertTrue(len(plan.Moves) > 0 && s.metadata.GetNextID() == nextID, "plan = %v, expected moves that have not started", plan)
		s.updateCluster(&fairlogv1.UpdateClusterRequest{BalancingPaused: new(false)})
		payments.latencies = nil
		s.advance(15 * time.Second)
		s.expectBalancedNodes(12)
		moveCount := s.metadata.GetNextID() - nextID
		s.t.Logf("%d moves; longest payment = %v", moveCount, slices.Max(payments.latencies))
		s.assertTrue(moveCount == 6, "move count = %d, expected 6", moveCount)
	})
}

// Overload is itself a cause of a slow node.
func TestTenantsLeaveAnOverloadedCellWithASlowNodeAndAvoidAnotherSlowNode(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates minutes of load")
	}
	const payerRate = 10 * (fairlogv1.AppendCost + 50)
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = 9, 3
	runScriptWith(t, sizes, func(s *script) {
		s.startPayers(1, 1, 1, 1, 1, 1, 2, 2, 3)
		for _, groupID := range []uint32{1, 3} {
			s.getMachine(metadata.GetNodeID(s.metadata.GetGroup(groupID).DesiredReplicas[1])).disk.syncDelay = 150 * time.Millisecond
		}
		s.advance(80 * time.Second)
		var actual []uint64
		for _, node := range s.getBalancePlan().GetNodes() {
			actual = append(actual, (node.Rate+payerRate/2)/payerRate)
		}
		slices.Sort(actual)
		expected := []uint64{1, 1, 1, 4, 4, 4, 4, 4, 4}
		s.assertTrue(slices.Equal(actual, expected), "payers of each node = %v, expected %v", actual, expected)
	})
}

func TestAddedNodesTakeLoadByThemselves(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates minutes of load")
	}
	sizes := makeScriptSettings()
	sizes.groupCount = 2
	runScriptWith(t, sizes, func(s *script) {
		s.startPayers(1, 1, 1, 1) // So whichever group the added nodes receive, one cell has all the load.
		for _, zone := range zones {
			s.addNode(zone)
			s.advance(5 * time.Second)
		}
		s.advance(80 * time.Second)
		s.expectBalancedNodes(6)
	})
}

// startSlowMove starts to move a flooding tenant to a cell whose links are slower than the flood.
func (s *script) startSlowMove() *tenant {
	flooder := s.addTenant(&fairlogv1.CreateTenantRequest{})
	s.workload.isRunning = true
	var sendNext func()
	sendNext = func() {
		if s.workload.isRunning {
			s.sendLoadWrite(&load{}, s.newWrite(flooder, 1, 30_000), func() { s.after(10*time.Millisecond, sendNext) })
		}
	}
	sendNext()
	for _, replicaID := range s.metadata.GetGroup(2).DesiredReplicas {
		s.getMachine(metadata.GetNodeID(replicaID)).egressBandwidth = 4e6
	}
	s.advance(2 * time.Second)
	s.moveTenant(flooder, 2)
	s.waitFor("a limit on the tenant", func() bool { return s.getRecord(flooder).Move.GetLimitRate() > 0 })
	return flooder
}

func (s *script) getRecord(t *tenant) *metadatapb.Tenant {
	return s.metadata.GetTenantByName(t.request.Name)
}

func runTwoCellScript(t *testing.T, body func(s *script)) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = 6, 2
	runScriptWith(t, sizes, body)
}

func TestMoveOfATenantThatOutrunsTheCopyEnds(t *testing.T) {
	runTwoCellScript(t, func(s *script) {
		flooder := s.startSlowMove()
		s.advance(5 * time.Second)
		s.waitFor("the end of the move", func() bool { return s.getRecord(flooder).GroupId == 2 })
		s.assertTrue(metadata.GetLimitRate(s.getRecord(flooder)) == 0, "tenant = %v, expected no limit", s.getRecord(flooder))
	})
}

// No round of the move is under 2 s.
func TestMoveOfAnActiveTenantEndsOnSlowDisks(t *testing.T) {
	t.Parallel()
	for _, syncDelay := range []time.Duration{700 * time.Millisecond, 1100 * time.Millisecond} {
		t.Run(syncDelay.String(), func(t *testing.T) {
			runTwoCellScript(t, func(s *script) {
				for _, m := range s.machines {
					m.disk.syncDelay = syncDelay
				}
				s.startPayments(time.Second)
				s.startMove(2)
				startedAt := s.now
				for !s.isTenantInGroup(2) {
					s.assertTrue(s.now-startedAt < 3*time.Minute, "the move has not ended after %v", s.now-startedAt)
					s.advance(time.Second)
				}
				t.Logf("the move has taken %v", s.now-startedAt)
			})
		})
	}
}

func TestCanceledMoveLeavesTheTenantInItsGroup(t *testing.T) {
	runTwoCellScript(t, func(s *script) {
		flooder, result := s.startSlowMove(), &answer{script: s}
		s.cancelMove(flooder, result.setResult)
		result.expectSuccess()
		s.store(s.newWrite(flooder, 1, 100))
		record := s.getRecord(flooder)
		s.assertTrue(record.GroupId == 1 && record.TargetGroupId == 0 && metadata.GetLimitRate(record) == 0, "tenant = %v", record)
	})
}
