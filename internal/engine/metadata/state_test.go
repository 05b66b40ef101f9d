package metadata

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

type tenantRequest = fairlogv1.CreateTenantRequest

func getAddress(nodeID uint32) string { return fmt.Sprintf("127.0.0.1:%d", 7000+nodeID) }

func newSpec(nodeCount, groupCount int) Spec {
	spec := Spec{GroupCount: groupCount}
	for index := range nodeCount {
		id := uint32(index + 1)
		spec.Nodes = append(spec.Nodes, NodeSpec{id, string('a' + rune(index*3/nodeCount)), getAddress(id), getAddress(id), getAddress(id)})
	}
	return spec
}

func newTestState(t testing.TB, nodeCount, groupCount int) *State {
	t.Helper()
	cluster, err := NewCluster(newSpec(nodeCount, groupCount))
	if err != nil {
		t.Fatal(err)
	}
	s := NewState()
	s.Restore(cluster)
	return s
}

func newCreate(tenants ...*tenantRequest) *metadatapb.Command {
	return &metadatapb.Command{Operation: &metadatapb.Command_CreateTenants{CreateTenants: &fairlogv1.CreateTenantsRequest{Tenants: tenants}}}
}

func newCreateMany(prefix string, count int) *metadatapb.Command {
	var tenants []*tenantRequest
	for index := range count {
		tenants = append(tenants, &tenantRequest{Name: fmt.Sprintf("%s%04d", prefix, index)})
	}
	return newCreate(tenants...)
}

func newUpdate(request *fairlogv1.UpdateTenantRequest) *metadatapb.Command {
	return &metadatapb.Command{Operation: &metadatapb.Command_UpdateTenant{UpdateTenant: request}}
}

func newDelete(name string) *metadatapb.Command {
	return &metadatapb.Command{Operation: &metadatapb.Command_DeleteTenant{DeleteTenant: &fairlogv1.DeleteTenantRequest{Name: name}}}
}

func newMove(name string, groupID uint32) *metadatapb.Command {
	return &metadatapb.Command{Operation: &metadatapb.Command_MoveTenant{MoveTenant: &fairlogv1.MoveTenantRequest{Name: name, GroupId: groupID}}}
}

func newCompleteMove(tenant *metadatapb.Tenant) *metadatapb.Command {
	request := &metadatapb.CompleteMove{TenantId: tenant.GetId(), TargetLogId: tenant.GetTargetLogId()}
	return &metadatapb.Command{Operation: &metadatapb.Command_CompleteMove{CompleteMove: request}}
}

func newAddNode(id uint32, zone string) *metadatapb.Command {
	request := &fairlogv1.AddNodeRequest{NodeId: id, Zone: zone, PeerAddress: getAddress(id), GrpcAddress: getAddress(id), HttpAddress: getAddress(id)}
	return &metadatapb.Command{Operation: &metadatapb.Command_AddNode{AddNode: request}}
}

func newDrain(id uint32) *metadatapb.Command {
	return &metadatapb.Command{Operation: &metadatapb.Command_DrainNode{DrainNode: &fairlogv1.NodeRequest{NodeId: id}}}
}

func newRemove(id uint32) *metadatapb.Command {
	return &metadatapb.Command{Operation: &metadatapb.Command_RemoveNode{RemoveNode: &fairlogv1.NodeRequest{NodeId: id}}}
}

func newRegister(id uint32, diskID, previousDiskID uint64) *metadatapb.Command {
	request := &metadatapb.RegisterDisk{NodeId: id, DiskId: diskID, PreviousDiskId: previousDiskID}
	return &metadatapb.Command{Operation: &metadatapb.Command_RegisterDisk{RegisterDisk: request}}
}

func newSettle(groupID uint32, replicas []uint64) *metadatapb.Command {
	return &metadatapb.Command{Operation: &metadatapb.Command_SettleGroup{SettleGroup: &metadatapb.SettleGroup{GroupId: groupID, Replicas: replicas}}}
}

func newAddGroups(count uint32) *metadatapb.Command {
	return &metadatapb.Command{Operation: &metadatapb.Command_AddGroups{AddGroups: &fairlogv1.AddGroupsRequest{Count: count}}}
}

func newRevoke(tokenID string) *metadatapb.Command {
	return &metadatapb.Command{Operation: &metadatapb.Command_RevokeToken{RevokeToken: &fairlogv1.RevokeTokenRequest{TokenId: tokenID}}}
}

func applyCommands(t testing.TB, s *State, commands ...*metadatapb.Command) {
	t.Helper()
	for _, command := range commands {
		if failure := s.Apply(s.GetVersion()+1, command); failure != nil {
			t.Fatalf("command %v: %v", command, failure)
		}
	}
}

// applyAndCheck verifies that a refusal changes only the version, and that no command modifies an
// earlier snapshot.
func applyAndCheck(t testing.TB, s *State, command *metadatapb.Command) *fairlogv1.Failure {
	t.Helper()
	shared := s.Snapshot()
	before := proto.CloneOf(shared)
	failure := s.Apply(s.GetVersion()+1, command)
	if !proto.Equal(shared, before) {
		t.Fatalf("command %v modified an earlier snapshot", command)
	}
	if before.Version++; failure != nil && !proto.Equal(s.Snapshot(), before) {
		t.Fatalf("command %v was refused with %v, but changed the state", command, failure)
	}
	return failure
}

func expectRefusal(t *testing.T, s *State, expected fairlogv1.Reason, commands ...*metadatapb.Command) {
	t.Helper()
	for _, command := range commands {
		if actual := applyAndCheck(t, s, command); actual.GetReason() != expected {
			t.Errorf("command %v: failure = %v, expected %v", command, actual, expected)
		}
	}
}

func TestNewClusterIgnoresNodeOrderAndRejectsInvalidSpecs(t *testing.T) {
	spec := newSpec(12, 64)
	slices.Reverse(spec.Nodes)
	if actual, err := NewCluster(spec); err != nil || !proto.Equal(actual, newTestState(t, 12, 64).Snapshot()) {
		t.Fatalf("the cluster depends on the node order; error: %v", err)
	}
	for name, modify := range map[string]func(*Spec){
		"no nodes":          func(s *Spec) { s.Nodes = nil },
		"no groups":         func(s *Spec) { s.GroupCount = 0 },
		"duplicate ID":      func(s *Spec) { s.Nodes[1].ID = 1 },
		"large ID":          func(s *Spec) { s.Nodes[1].ID = MaxNodeID + 1 },
		"duplicate address": func(s *Spec) { s.Nodes[1].PeerAddress = s.Nodes[0].PeerAddress },
		"no port":           func(s *Spec) { s.Nodes[1].GRPCAddress = "localhost" },
	} {
		spec := newSpec(3, 8)
		modify(&spec)
		if _, err := NewCluster(spec); err == nil {
			t.Errorf("%s: NewCluster succeeded, expected an error", name)
		}
	}
}

func TestRefusedCommandsChangeOnlyTheVersion(t *testing.T) {
	s := newTestState(t, 3, 4)
	applyCommands(t, s, newCreate(&tenantRequest{Name: "a", ReservedRate: 40e6, GroupId: 1}), newMove("a", 2))
	expectRefusal(t, s, fairlogv1.Reason_INVALID_ARGUMENT, nil, newCreate(), newCreate(nil), newCreate(&tenantRequest{Name: "a\n"}),
		newCreate(&tenantRequest{Name: "b", Weight: MaxWeight + 1}), newCreate(&tenantRequest{Name: "b", KeyRetention: durationpb.New(time.Hour)}),
		newCreate(&tenantRequest{Name: "b", RetentionAge: durationpb.New(-1)}), newMove("a", GroupID), newAddGroups(0), newRevoke(""),
		newUpdate(&fairlogv1.UpdateTenantRequest{Name: "a", LimitRate: new(uint64(1))}), newUpdate(&fairlogv1.UpdateTenantRequest{Name: "a", Weight: new(uint32)}))
	expectRefusal(t, s, fairlogv1.Reason_ALREADY_EXISTS, newCreate(&tenantRequest{Name: "b"}, &tenantRequest{Name: "b"}), newAddNode(1, "a"))
	expectRefusal(t, s, fairlogv1.Reason_TENANT_NOT_FOUND, newDelete("b"), newMove("b", 1))
	expectRefusal(t, s, fairlogv1.Reason_NOT_EXISTS, newCreate(&tenantRequest{Name: "b", GroupId: 5}), newMove("a", 5), newDrain(4), newRegister(4, 2, 0))
	expectRefusal(t, s, fairlogv1.Reason_FAILED_PRECONDITION, newDrain(1), newRemove(1), newRegister(1, 3, 2), newSettle(1, []uint64{1}), newMove("a", 3),
		newCreate(&tenantRequest{Name: "b", ReservedRate: 30e6}), newUpdate(&fairlogv1.UpdateTenantRequest{Name: "a", ReservedRate: new(uint64(65e6))}))
}

func TestEqualTenantsSpreadEvenlyAndAlternateCells(t *testing.T) {
	s := newTestState(t, 12, 64)
	applyCommands(t, s, newCreateMany("t", 640))
	counts, previousCell := map[uint32]int{}, uint32(0)
	for index, tenant := range s.ListTenants("", 1000) {
		cell := GetNodeID(slices.Min(s.GetGroup(tenant.GroupId).DesiredReplicas)) % 4
		if counts[tenant.GroupId]++; counts[tenant.GroupId] != index/64+1 || index > 0 && cell == previousCell {
			t.Fatalf("tenant %d is number %d of group %d, in cell %d after cell %d", index, counts[tenant.GroupId], tenant.GroupId, cell, previousCell)
		}
		previousCell = cell
	}
	if page := s.ListTenants("t0009", 2); len(page) != 2 || page[0].Name != "t0010" {
		t.Fatalf("page = %v, expected t0010 and t0011", page)
	}
}

func TestGuaranteedRateDividesUnreservedCapacity(t *testing.T) {
	s := newTestState(t, 3, 8)
	applyCommands(t, s, newCreate(&tenantRequest{Name: "reserved", ReservedRate: 24e6}, &tenantRequest{Name: "heavy", Weight: 5},
		&tenantRequest{Name: "limited", LimitRate: 1e6}, &tenantRequest{Name: "default"}), newMove("heavy", 8))
	for name, expected := range map[string]uint64{"reserved": 24e6, "heavy": 28_571_428, "limited": 1e6, "default": 5_714_285} {
		if actual := s.DescribeTenant(s.GetTenantByName(name)).GuaranteedRate; actual != expected {
			t.Errorf("guaranteed rate of %s = %d, expected %d", name, actual, expected)
		}
	}
}

func TestReservationLowersOtherGuaranteesOnlyByItsExcess(t *testing.T) {
	for _, test := range []struct{ reserved, expected [4]uint64 }{
		{[4]uint64{10e6, 16e6, 0, 0}, [4]uint64{16e6, 16e6, 16e6, 16e6}},
		{[4]uint64{22e6, 10e6, 0, 0}, [4]uint64{22e6, 14e6, 14e6, 14e6}},
		{[4]uint64{28e6, 14e6, 1e6, 0}, [4]uint64{28e6, 14e6, 11e6, 11e6}},
		{[4]uint64{16e6, 16e6, 16e6, 16e6}, [4]uint64{16e6, 16e6, 16e6, 16e6}},
		{[4]uint64{64e6, 0, 0, 0}, [4]uint64{64e6, 0, 0, 0}},
	} {
		s := newTestState(t, 3, 2)
		s.formatVersion.Store(FormatVersion3) // Reservations of that version can take all of point_capacity, and stay in force.
		var actual [4]uint64
		for index, reservedRate := range test.reserved {
			applyCommands(t, s, newCreate(&tenantRequest{Name: fmt.Sprint("t", index), ReservedRate: reservedRate}))
			s.GetGuaranteedRate(s.GetTenantByName("t0")) // A cached result must not outlast the next change.
		}
		s.formatVersion.Store(FormatVersion4)
		for index := range actual {
			actual[index] = s.GetGuaranteedRate(s.GetTenantByName(fmt.Sprint("t", index)))
		}
		if actual != test.expected {
			t.Errorf("guaranteed rates with reservations %v = %v, expected %v", test.reserved, actual, test.expected)
		}
	}
}

func TestReservationsLeaveTheOtherTenantsAGuarantee(t *testing.T) {
	for _, formatVersion := range []uint32{FormatVersion3, FormatVersion4} {
		s := newTestState(t, 3, 2)
		s.formatVersion.Store(formatVersion)
		applyCommands(t, s, newCreate(&tenantRequest{Name: "neighbor"}), newCreate(&tenantRequest{Name: "a", ReservedRate: 48e6}))
		failure := s.Apply(s.GetVersion()+1, newCreate(&tenantRequest{Name: "b", ReservedRate: 16e6}))
		s.formatVersion.Store(FormatVersion4)
		overbookedIDs, _ := s.ListOverbookedNodes()
		guaranteedRate := s.GetGuaranteedRate(s.GetTenantByName("neighbor"))
		if formatVersion == FormatVersion3 && (failure != nil || !slices.Equal(overbookedIDs, []uint32{1, 2, 3})) {
			t.Errorf("at format version 3, failure = %v and overbooked nodes = %v, expected a success that overbooks all three", failure, overbookedIDs)
		}
		if formatVersion == FormatVersion4 && (failure == nil || len(overbookedIDs) > 0 || guaranteedRate != 16e6) {
			t.Errorf("failure = %v, overbooked nodes = %v and the neighbor's guaranteed rate = %d, expected a refusal, none and 16000000",
				failure, overbookedIDs, guaranteedRate)
		}
	}
}

func TestMoveSwitchesToTargetLog(t *testing.T) {
	s := newTestState(t, 6, 2)
	applyCommands(t, s, newCreate(&tenantRequest{Name: "a", GroupId: 1}), newMove("a", 2), newMove("a", 2))
	moving := s.GetMovingTenants()[0]
	if s.GetTenantByLog(moving.LogId) != moving || s.GetTenantByLog(moving.TargetLogId) != moving {
		t.Fatal("a moving tenant is not found by both of its logs")
	}
	applyCommands(t, s, newCompleteMove(moving), newCompleteMove(moving))
	if actual := s.GetTenant(moving.Id); actual.GroupId != 2 || actual.LogId != moving.TargetLogId ||
		s.GetTenantByLog(moving.LogId) != nil || len(s.GetMovingTenants()) != 0 {
		t.Fatalf("tenant = %v, expected only group 2 and log %d", actual, moving.TargetLogId)
	}
}

func TestRegisteredDiskGetsNewReplicaIDs(t *testing.T) {
	s := newTestState(t, 3, 1)
	before := s.GetGroup(1)
	applyCommands(t, s, newRegister(1, 7, InitialDiskID), newRegister(1, 7, InitialDiskID))
	after, firstReplicaID := s.GetGroup(1), s.GetNode(1).FirstReplicaId
	if before.DesiredReplicas[0] >= firstReplicaID || after.DesiredReplicas[0] < firstReplicaID || len(after.MemberReplicas) != 4 ||
		!slices.Equal(after.DesiredReplicas[1:], before.DesiredReplicas[1:]) || !slices.Equal(after.InitialReplicas, before.InitialReplicas) {
		t.Fatalf("group changed from %v to %v, with first_replica_id %d", before, after, firstReplicaID)
	}
	expectRefusal(t, s, fairlogv1.Reason_FAILED_PRECONDITION, newSettle(1, before.DesiredReplicas))
	applyCommands(t, s, newSettle(1, after.DesiredReplicas))
	if actual := s.GetGroup(1).MemberReplicas; !slices.Equal(actual, after.DesiredReplicas) {
		t.Fatalf("members = %v, expected %v", actual, after.DesiredReplicas)
	}
}

func TestDrainNeedsRegisteredReplacementWithCapacity(t *testing.T) {
	s := newTestState(t, 3, 2)
	applyCommands(t, s, newAddNode(4, "a"))
	expectRefusal(t, s, fairlogv1.Reason_FAILED_PRECONDITION, newDrain(1))
	applyCommands(t, s, newRegister(4, 9, 0), newDrain(1))

	s = newTestState(t, 6, 2)
	applyCommands(t, s, newCreate(&tenantRequest{Name: "a", ReservedRate: 40e6}, &tenantRequest{Name: "b", ReservedRate: 40e6}))
	expectRefusal(t, s, fairlogv1.Reason_FAILED_PRECONDITION, newDrain(1))
	applyCommands(t, s, newRemove(1))
	expectRefusal(t, s, fairlogv1.Reason_FAILED_PRECONDITION, newRemove(3))
}

func newRandomCommand(s *State, random *rand.Rand) *metadatapb.Command {
	name, nodeID, rate := fmt.Sprint("t", random.IntN(20)), random.Uint32N(30)+1, random.Uint64N(3)*8e6
	group := s.GetGroups()[random.IntN(len(s.GetGroups()))]
	settle := newSettle(group.Id, group.DesiredReplicas)
	commands := []*metadatapb.Command{
		newCreate(&tenantRequest{Name: name, Weight: nodeID, ReservedRate: rate}, &tenantRequest{Name: fmt.Sprint("t", nodeID)}),
		newUpdate(&fairlogv1.UpdateTenantRequest{Name: name, Weight: &nodeID, ReservedRate: &rate}),
		newDelete(name), newMove(name, group.Id), newCompleteMove(s.GetTenantByName(name)), newRevoke(name),
		newAddNode(nodeID, string('a'+rune(nodeID%3))), newRegister(nodeID, random.Uint64(), s.GetNode(nodeID).GetDiskId()),
		newDrain(nodeID), newRemove(nodeID), newAddGroups(random.Uint32N(2)), settle, settle, settle,
	}
	return commands[random.IntN(len(commands))]
}

func checkGroups(t *testing.T, s *State) {
	t.Helper()
	for _, group := range s.GetGroups() {
		zones, disks := map[string]bool{}, map[uint32]bool{}
		for _, replicaID := range group.DesiredReplicas {
			node := s.GetNode(GetNodeID(replicaID))
			zones[node.Zone] = true
			if node.Lifecycle != metadatapb.Node_ACTIVE || !s.isOnCurrentDisk(replicaID) || !slices.Contains(group.MemberReplicas, replicaID) {
				t.Fatalf("group %v has an invalid replica on node %v", group, node)
			}
		}
		for _, replicaID := range group.MemberReplicas {
			if s.isOnCurrentDisk(replicaID) {
				if disks[GetNodeID(replicaID)] {
					t.Fatalf("group %v has two members on the disk of node %d", group, GetNodeID(replicaID))
				}
				disks[GetNodeID(replicaID)] = true
			}
		}
		if len(zones) != 3 {
			t.Fatalf("group %v spans %d zones, expected 3", group, len(zones))
		}
	}
}

func TestRestoredStateBehavesLikeOriginal(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random, s, restored := rand.New(rand.NewPCG(seed, 0)), newTestState(t, 6, 6), NewState()
			for range 400 {
				restored.Restore(s.Snapshot())
				command := newRandomCommand(s, random)
				expected := applyAndCheck(t, s, command)
				if actual := restored.Apply(s.GetVersion(), command); !proto.Equal(actual, expected) || !proto.Equal(restored.Snapshot(), s.Snapshot()) {
					t.Fatalf("the states differ after command %v, with failures %v and %v", command, actual, expected)
				}
				for _, tenant := range s.ListTenants("", 100) {
					if actual, expected := s.GetGuaranteedRate(tenant), restored.GetGuaranteedRate(tenant); actual != expected {
						t.Fatalf("guaranteed rate of %v = %d, expected %d", tenant, actual, expected)
					}
				}
				checkGroups(t, s)
			}
		})
	}
}

func FuzzApply(f *testing.F) {
	for _, command := range []*metadatapb.Command{newCreateMany("t", 2), newMove("a", 2), newDrain(1), newRegister(1, 2, 1), newAddGroups(1)} {
		data, _ := proto.Marshal(command)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		command := &metadatapb.Command{}
		if proto.Unmarshal(data, command) == nil {
			s := newTestState(t, 6, 2)
			applyCommands(t, s, newCreate(&tenantRequest{Name: "a"}))
			applyAndCheck(t, s, command)
			checkGroups(t, s)
		}
	})
}

func BenchmarkLargeCluster(b *testing.B) {
	base := newTestState(b, 96, 1024)
	for batch := range 30 {
		applyCommands(b, base, newCreateMany(fmt.Sprint("t", batch, "-"), 1000))
	}
	applyCommands(b, base, newAddNode(97, "a"))
	cluster, tenant := base.Snapshot(), base.GetTenantByName("t7-0001")
	for name, command := range map[string]*metadatapb.Command{
		"create1000": newCreateMany("new", 1000), "fillNode": newRegister(97, 2, 0), "drainNode": newDrain(1),
		"update": newUpdate(&fairlogv1.UpdateTenantRequest{Name: tenant.Name, Weight: new(uint32(2))}),
	} {
		b.Run(name, func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				s := NewState()
				s.Restore(cluster)
				b.StartTimer()
				applyCommands(b, s, command)
			}
		})
	}
	for name, function := range map[string]func(){
		"snapshot": func() { base.Snapshot() }, "restore": func() { NewState().Restore(cluster) },
		"guaranteedRate": func() { base.GetGuaranteedRate(tenant) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				function()
			}
		})
	}
	b.Logf("encoded size: %d bytes", proto.Size(cluster))
}
