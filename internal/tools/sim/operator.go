package sim

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

const (
	operatorRetryDelay = 200 * time.Millisecond
	maxMetadataLatency = 5500 * time.Millisecond
	maxNodeCount       = 7
	maxGroupCount      = 6
	maxTenantCount     = 8
)

// proposeCommand sends command to any node, once.
func (s *simulation) proposeCommand(command *metadatapb.Command, done func(*fairlogv1.Failure)) {
	r := route{machine: drawElement(s.random, s.listMachines()...), timeout: time.Second}
	s.callEngine(r, call{name: "metadata", maxLatency: maxMetadataLatency}, func(p *process, finish func(*fairlogv1.Failure)) {
		p.engine.ProposeMetadata(command, func(failure *fairlogv1.Failure) {
			s.writeTrace("node %d: %v: %v", p.machine.id, command, failure)
			finish(failure)
		})
	}, done)
}

// proposeUntil repeats command until isApplied, and then calls done, which may be nil.
func (s *simulation) proposeUntil(command *metadatapb.Command, isApplied func() bool, done func()) {
	if isApplied() {
		if done != nil {
			done()
		}
		return
	}
	s.injector.taskCount++
	s.proposeCommand(command, func(failure *fairlogv1.Failure) {
		delay := operatorRetryDelay
		if failure == nil {
			delay = 0
		}
		s.after(delay, func() {
			s.injector.taskCount--
			s.proposeUntil(command, isApplied, done)
		})
	})
}

func (s *simulation) drawTenantRequest() *fairlogv1.CreateTenantRequest {
	request := &fairlogv1.CreateTenantRequest{Weight: drawElement[uint32](s.random, 1, 1, 10)}
	switch s.random.IntN(8) {
	case 0:
		request.RetentionAge = durationpb.New(s.drawDuration(time.Second, 3*time.Second))
	case 1:
		request.RetentionBytes = drawElement[uint64](s.random, 2000, 200000)
	case 2:
		request.LimitRate = 300000
	case 3:
		request.StorageQuota = 1 << 20
	case 4:
		request.MaxKeyAge = durationpb.New(metadata.MinMaxKeyAge)
	}
	return request
}

// createTenant names and creates a tenant, and adds it to the model once it exists.
func (s *simulation) createTenant(request *fairlogv1.CreateTenantRequest) {
	s.injector.tenantCount++
	request.Name = fmt.Sprintf("tenant-%d", s.injector.tenantCount)
	s.createNamedTenant(request)
}

func (s *simulation) createNamedTenant(request *fairlogv1.CreateTenantRequest) {
	creation := &fairlogv1.CreateTenantsRequest{Tenants: []*fairlogv1.CreateTenantRequest{request}}
	s.proposeUntil(&metadatapb.Command{Operation: &metadatapb.Command_CreateTenants{CreateTenants: creation}},
		func() bool { return s.metadata.GetTenantByName(request.Name) != nil },
		func() {
			for _, earlier := range s.model.tenants {
				if earlier.request.Name == request.Name {
					s.markGone(earlier)
				}
			}
			t := &tenant{id: s.metadata.GetTenantByName(request.Name).Id, request: request}
			s.model.tenants, s.model.tenantsByID[t.id] = append(s.model.tenants, t), t
		})
}

func makeDeletion(t *tenant) *metadatapb.Command {
	deletion := &fairlogv1.DeleteTenantRequest{Name: t.request.Name, TenantId: t.id}
	return &metadatapb.Command{Operation: &metadatapb.Command_DeleteTenant{DeleteTenant: deletion}}
}

// deleteTenant calls done, which may be nil, once the metadata lacks t.
func (s *simulation) deleteTenant(t *tenant, done func()) {
	t.isDeleted = true
	s.injector.taskCount++
	s.proposeCommand(makeDeletion(t), func(failure *fairlogv1.Failure) {
		s.injector.taskCount--
		if failure == nil {
			s.markGone(t)
		}
		s.proposeUntil(makeDeletion(t), func() bool { return s.metadata.GetTenant(t.id) == nil }, done)
	})
}

// markGone records that no node may serve t any longer, and asks each one for it.
func (s *simulation) markGone(t *tenant) {
	t.isGone = true
	for _, m := range s.listMachines() {
		request := nodeapi.ReadRequest{Offset: t.endOffset}
		s.sendRead(route{machine: m, timeout: time.Second}, t, request, func(nodeapi.ReadResult, *fairlogv1.Failure) {})
	}
}

func (s *simulation) recreateTenant(t *tenant) {
	s.deleteTenant(t, func() { s.createNamedTenant(&fairlogv1.CreateTenantRequest{Name: t.request.Name}) })
}

func (s *simulation) recreateRandomTenant(*machine) bool {
	t := s.drawTenant()
	if t != nil {
		s.recreateTenant(t)
	}
	return t != nil
}

func newMoveCommand(t *tenant, groupID uint32) *metadatapb.Command {
	move := &fairlogv1.MoveTenantRequest{Name: t.request.Name, GroupId: groupID}
	return &metadatapb.Command{Operation: &metadatapb.Command_MoveTenant{MoveTenant: move}}
}

func (s *simulation) moveTenant(t *tenant, groupID uint32) {
	s.proposeCommand(newMoveCommand(t, groupID), nil)
}

func (s *simulation) cancelMove(t *tenant, done func(*fairlogv1.Failure)) {
	t.hasCancelRequest = true
	request := &fairlogv1.CancelMoveRequest{Name: t.request.Name}
	s.proposeCommand(&metadatapb.Command{Operation: &metadatapb.Command_CancelMove{CancelMove: request}}, done)
}

// addGroup repeats its command, because the node that it is sent to may be down.
func (s *simulation) addGroup() {
	groupCount := len(s.metadata.GetGroups())
	command := &metadatapb.Command{Operation: &metadatapb.Command_AddGroups{AddGroups: &fairlogv1.AddGroupsRequest{Count: 1}}}
	s.proposeUntil(command, func() bool { return len(s.metadata.GetGroups()) > groupCount }, nil)
}

// addNode starts a machine with an empty disk, and adds it to the cluster.
func (s *simulation) addNode(zone string) *machine {
	m := s.addMachine(zone)
	address := m.getAddress()
	request := &fairlogv1.AddNodeRequest{NodeId: m.id, Zone: zone, PeerAddress: address, GrpcAddress: address, HttpAddress: address}
	s.proposeUntil(&metadatapb.Command{Operation: &metadatapb.Command_AddNode{AddNode: request}}, func() bool { return s.metadata.GetNode(m.id) != nil }, nil)
	s.after(s.drawDuration(0, time.Second), m.startProcess)
	return m
}

// drainNode asks once for a drain, which the cluster refuses if the zone has no other node.
func (s *simulation) drainNode(m *machine) {
	s.proposeCommand(&metadatapb.Command{Operation: &metadatapb.Command_DrainNode{DrainNode: &fairlogv1.NodeRequest{NodeId: m.id}}}, nil)
}

// removeNode destroys m, and removes it from the cluster. If that is refused for long, the operator
// follows the advice in the refusal, and adds a node to the zone.
func (s *simulation) removeNode(m *machine) {
	const attemptsPerAddedNode = 25
	m.stopNode(true)
	m.isRetired = true
	attemptCount := 0
	s.proposeUntil(&metadatapb.Command{Operation: &metadatapb.Command_RemoveNode{RemoveNode: &fairlogv1.NodeRequest{NodeId: m.id}}}, func() bool {
		if attemptCount++; attemptCount%attemptsPerAddedNode == 0 {
			s.addNode(m.zone)
		}
		return s.metadata.GetNode(m.id).GetLifecycle() == metadatapb.Node_REMOVED
	}, nil)
}

// hasMember reports whether some group lists a replica on m that satisfies accept.
func (m *machine) hasMember(accept func(replicaID uint64) bool) bool {
	return slices.ContainsFunc(m.simulation.metadata.GetGroups(), func(group *metadatapb.Group) bool {
		return slices.ContainsFunc(group.MemberReplicas, func(replicaID uint64) bool { return metadata.GetNodeID(replicaID) == m.id && accept(replicaID) })
	})
}

func (m *machine) hasAnyMember() bool { return m.hasMember(func(uint64) bool { return true }) }

// findLeader returns the machine that leads a group in the highest term, or nil.
func (s *simulation) findLeader(groupID uint32) (leader *machine) {
	var term uint64
	for _, m := range s.machines {
		if !m.process.isServing() || m.process.engine.GetLeader(groupID) != m.id {
			continue
		}
		for _, report := range m.process.engine.GetReport().Replicas {
			if report.GroupId == groupID && report.Role == "leader" && report.Term > term {
				leader, term = m, report.Term
			}
		}
	}
	return leader
}

// transferLeader asks leader to hand a group to nodeID, or to its best follower if nodeID is 0.
func (s *simulation) transferLeader(leader *machine, groupID, nodeID uint32) {
	s.callEngine(route{machine: leader}, call{name: "transfer", maxLatency: time.Second}, func(p *process, finish func(*fairlogv1.Failure)) {
		p.runOnShard(p.engine.FindShard(groupID), func(s nodeapi.Shard) { s.TransferLeader(groupID, nodeID, finish) })
	}, nil)
}
