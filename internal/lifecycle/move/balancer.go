package move

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/balance"
	"github.com/hollowmere/fairlog/internal/engine/leader"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

const (
	// MeasurementPeriod is the time between two measurements of the cluster. A tenant's rate is known this long after
	// its group or its leader has changed.
	MeasurementPeriod = 2 * time.Second
	// listedTenantCount is the number of a group's busiest tenants, and of its largest, that are offered for moves.
	listedTenantCount = 16
)

// DescribeGroup returns a group's part of the answer to GET_LOAD. It reorders loads.
func DescribeGroup(groupID uint32, loads []leader.LogLoad, listsTenants bool) *peerpb.GroupLoad {
	group := &peerpb.GroupLoad{Id: groupID, TenantCount: uint32(len(loads))}
	for _, load := range loads {
		group.Rate += load.Rate
		group.StoredBytes += load.StoredBytes
	}
	if !listsTenants {
		return group
	}
	slices.SortStableFunc(loads, func(a, b leader.LogLoad) int { return cmp.Compare(b.Rate, a.Rate) })
	others := loads[min(listedTenantCount, len(loads)):]
	slices.SortStableFunc(others, func(a, b leader.LogLoad) int { return cmp.Compare(b.StoredBytes, a.StoredBytes) })
	for _, load := range loads[:min(2*listedTenantCount, len(loads))] {
		group.Tenants = append(group.Tenants, &peerpb.TenantLoad{LogId: load.LogID, Rate: load.Rate, StoredBytes: load.StoredBytes})
	}
	return group
}

// Caller sends a request to a node.
type Caller interface {
	Call(nodeID uint32, request *peerpb.Request, timeout time.Duration, done func(*peerpb.Response))
}

// Balancer measures the nodes' loads, and starts the moves that balance.Tenants plans. It belongs to one term of the
// metadata group's leader. Its exported fields are required.
type Balancer struct {
	Loop     eventloop.Loop
	Metadata *metadata.State
	Caller   Caller
	Host     Host
	Logger   *slog.Logger

	planner    balance.Tenants
	plan       *fairlogv1.BalancePlan
	measuredAt time.Duration
	isRunning  bool // A job may be using planner.
	// movingGroupIDs had a move at the last measurement, or have been given one since.
	movingGroupIDs []uint32
}

// GetPlan returns the last plan, which is immutable, or nil.
func (b *Balancer) GetPlan() *fairlogv1.BalancePlan { return b.plan }

// Tick starts a measurement when one is due.
func (b *Balancer) Tick(now time.Duration) {
	if b.isRunning || now-b.measuredAt < MeasurementPeriod {
		return
	}
	b.isRunning, b.measuredAt = true, now
	var movingGroupIDs []uint32
	for _, tenant := range b.Metadata.GetMovingTenants() {
		movingGroupIDs = append(movingGroupIDs, tenant.GroupId, tenant.TargetGroupId)
	}
	m := &measurement{
		metadata: b.Metadata, nodes: map[uint32]*peerpb.NodeLoad{}, groups: map[uint32]*peerpb.GroupLoad{},
		unsettledGroupIDs: slices.Concat(b.movingGroupIDs, movingGroupIDs),
	}
	b.movingGroupIDs = movingGroupIDs
	nodes := slices.DeleteFunc(slices.Clone(b.Metadata.GetNodes()), func(node *metadatapb.Node) bool { return !metadata.IsRegistered(node) })
	request := &peerpb.Request{Method: peerpb.Request_GET_LOAD, ListsTenants: b.planner.HasImbalance()}
	for _, node := range nodes {
		b.Caller.Call(node.Id, request, MeasurementPeriod/2, func(response *peerpb.Response) {
			m.nodes[node.Id] = response.Load
			for _, group := range response.Load.GetGroups() {
				m.groups[group.Id] = group
			}
			if len(m.nodes) == len(nodes) {
				b.planMoves(now, m)
			}
		})
	}
}

// planMoves plans in a job, since that takes milliseconds in a large cluster.
func (b *Balancer) planMoves(now time.Duration, m *measurement) {
	plan := &fairlogv1.BalancePlan{}
	var moves []balance.Move
	b.Loop.Go(func() {
		cluster := m.buildCluster()
		for _, node := range cluster.Nodes {
			if m.nodes[node.ID] == nil {
				continue
			}
			plan.Nodes = append(plan.Nodes, &fairlogv1.BalancePlan_NodeLoad{
				NodeId: node.ID, Rate: uint64(node.Used[balance.Rate]), DiskFraction: node.GetUtilization(balance.Disk),
				Eligible: node.IsEligible && node.CanReceive,
			})
		}
		moves = b.planner.Plan(now, cluster)
	}, func() {
		b.isRunning = false
		plan.Moves = b.startDueMoves(now, moves)
		b.plan = plan
	})
}

// startDueMoves returns the moves that it has not started.
func (b *Balancer) startDueMoves(now time.Duration, moves []balance.Move) (waiting []*fairlogv1.TenantMove) {
	request := &metadatapb.StartMoves{}
	for _, move := range moves {
		tenant, sourceID, targetID, cause := move.Tenant, move.Source.ID, move.Target.ID, move.Resource.String()
		if !move.IsDue || b.Metadata.IsBalancingPaused() {
			waiting = append(waiting, &fairlogv1.TenantMove{Tenant: tenant.Name, SourceGroupId: sourceID, TargetGroupId: targetID, Cause: cause})
			continue
		}
		b.Logger.Info("moving a tenant for balance", "tenant", tenant.Name, "from", sourceID, "to", targetID, "cause", cause)
		b.planner.RecordMove(now, tenant.ID)
		b.movingGroupIDs = append(b.movingGroupIDs, sourceID, targetID)
		request.Moves = append(request.Moves, &metadatapb.StartMoves_Move{LogId: tenant.LogID, GroupId: targetID, Cause: cause})
	}
	if len(request.Moves) > 0 {
		command := &metadatapb.Command{Operation: &metadatapb.Command_StartMoves{StartMoves: request}}
		b.Host.ProposeMetadata(command, func(failure *fairlogv1.Failure) {
			if failure != nil {
				b.Logger.Warn("the moves for balance may not have started", "error", failure.Message)
			}
		})
	}
	return waiting
}

// measurement collects the answers to GET_LOAD.
type measurement struct {
	metadata *metadata.State
	nodes    map[uint32]*peerpb.NodeLoad // Nil for a node that has not answered.
	groups   map[uint32]*peerpb.GroupLoad
	// unsettledGroupIDs have rates that a move is changing.
	unsettledGroupIDs []uint32
}

func (m *measurement) buildCluster() *balance.Cluster {
	cluster, nodesByID := &balance.Cluster{}, map[uint32]*balance.NodeUsage{}
	for _, record := range m.metadata.GetNodes() {
		load := m.nodes[record.Id]
		nodesByID[record.Id] = &balance.NodeUsage{
			ID: record.Id, CanReceive: load.GetHasSpace() && load.GetStable(), IsEligible: load != nil && record.Lifecycle == metadatapb.Node_ACTIVE,
			Capacity: balance.Amounts{
				balance.Rate: float64(m.metadata.GetPointCapacity()), balance.Disk: float64(max(load.GetDiskTotalBytes(), 1)),
			},
		}
		if record.Lifecycle != metadatapb.Node_REMOVED {
			cluster.Nodes = append(cluster.Nodes, nodesByID[record.Id])
		}
	}
	for _, record := range m.metadata.GetGroups()[metadata.GroupID+1:] {
		group := m.buildGroup(record.Id)
		isSettled := len(record.MemberReplicas) == len(record.DesiredReplicas) && !slices.Contains(m.unsettledGroupIDs, record.Id)
		for _, replicaID := range record.DesiredReplicas {
			node := nodesByID[metadata.GetNodeID(replicaID)]
			node.IsEligible = node.IsEligible && isSettled && m.groups[record.Id] != nil
			group.Nodes = append(group.Nodes, node)
		}
		cluster.AddGroup(group)
	}
	return cluster
}

func (m *measurement) buildGroup(groupID uint32) *balance.GroupUsage {
	load := m.groups[groupID]
	group := &balance.GroupUsage{
		ID: groupID, TenantCount: int(load.GetTenantCount()),
		Used: balance.Amounts{balance.Rate: float64(load.GetRate()), balance.Disk: float64(load.GetStoredBytes())},
	}
	for _, tenant := range load.GetTenants() {
		if record := m.metadata.GetTenantByLog(tenant.LogId); record != nil {
			group.Tenants = append(group.Tenants, &balance.TenantUsage{
				ID: record.Id, LogID: tenant.LogId, Name: record.Name,
				Used: balance.Amounts{balance.Rate: float64(tenant.Rate), balance.Disk: float64(tenant.StoredBytes)},
			})
		}
	}
	return group
}
