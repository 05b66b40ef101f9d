package metadata

import (
	"math"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func expectFailureText(t *testing.T, actual *fairlogv1.Failure, expectedText string) {
	t.Helper()
	if (actual == nil) != (expectedText == "") || !strings.Contains(actual.GetMessage(), expectedText) {
		t.Errorf("failure = %v, expected %q", actual, expectedText)
	}
}

func TestClusterUpdateNeedsEveryNodeUpgradedAndKeepsReservations(t *testing.T) {
	s := newTestState(t, 3, 1)
	cluster := s.Snapshot()
	cluster.FormatVersion = 0
	s.Restore(cluster)
	apply := func(command *metadatapb.Command, expectedText string) {
		t.Helper()
		expectFailureText(t, s.Apply(s.GetVersion()+1, command), expectedText)
	}
	newUpdate := func(pointCapacity uint64, latencyTarget time.Duration) *metadatapb.Command {
		request := &fairlogv1.UpdateClusterRequest{PointCapacity: &pointCapacity, LatencyTarget: durationpb.New(latencyTarget)}
		return &metadatapb.Command{Operation: &metadatapb.Command_UpdateCluster{UpdateCluster: request}}
	}
	newRaise := func(nodeIDs ...uint32) *metadatapb.Command {
		request := &metadatapb.RaiseFormatVersion{FormatVersion: FormatVersion2, NodeIds: nodeIDs}
		return &metadatapb.Command{Operation: &metadatapb.Command_RaiseFormatVersion{RaiseFormatVersion: request}}
	}
	apply(newRaise(1, 2), "node 3 has not reported support")
	apply(newUpdate(2000, time.Second), "upgrade every node first")
	apply(newRaise(1, 2, 3), "")
	creation := &fairlogv1.CreateTenantsRequest{Tenants: []*fairlogv1.CreateTenantRequest{{Name: "a", ReservedRate: 2000}}}
	apply(&metadatapb.Command{Operation: &metadatapb.Command_CreateTenants{CreateTenants: creation}}, "")
	apply(newUpdate(1999, time.Second), "tenants have reserved")
	apply(newUpdate(2000, time.Minute), "latency_target is 1m0s")
	apply(newUpdate(2000, time.Second), "")
	restored := NewState()
	if restored.Restore(s.Snapshot()); restored.GetPointCapacity() != 2000 || restored.GetLatencyTarget() != time.Second {
		t.Errorf("settings = %d and %v, expected 2000 and 1s", restored.GetPointCapacity(), restored.GetLatencyTarget())
	}
}

func TestUnusableAddressesAreRefused(t *testing.T) {
	nodes := []*metadatapb.Node{
		{Id: 1, PeerAddress: "a:2", GrpcAddress: "a:0", HttpAddress: "a:1"},
		{Id: 2, PeerAddress: "b:2", GrpcAddress: "b:0", HttpAddress: "b:1"},
	}
	for address, expectedText := range map[string]string{
		"node-2.example.com:1": "", "[2001:db8::1]:1": "", "192.0.2.1:1": "", "b:0": "",
		"0.0.0.0:1": "unicast", "[::]:1": "unicast", "224.0.0.1:1": "unicast", "192.0.2.256:1": "unicast", "a/b:1": "unicast",
		"b:1": "another address of node 2", "a:2": "belongs to node 1",
	} {
		expectFailureText(t, CheckAddresses(nodes, 2, &fairlogv1.UpdateNodeRequest{GrpcAddress: address}), expectedText)
	}
}

func TestEpochEndsAtTheLowestStartOfAnyLaterOne(t *testing.T) {
	tenant := &metadatapb.Tenant{Epochs: []*metadatapb.LogEpoch{{Id: 5, StartOffset: 30}, {Id: 7, StartOffset: 20}, {Id: 9, StartOffset: 40}}}
	for epoch, expected := range map[uint64]uint64{FirstLogEpoch: 20, 5: 20, 6: 0, 7: 40, 9: math.MaxUint64} {
		if actual := GetEpochEndOffset(tenant, epoch); actual != expected {
			t.Errorf("end offset of epoch %d = %d, expected %d", epoch, actual, expected)
		}
	}
}
