package recovery

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// A node of format version 2 would store the metadata without the suspension of tokens.
func TestMetadataRecoveryExcludesEarlierReleasesAtOnce(t *testing.T) {
	spec := metadata.Spec{GroupCount: 1}
	for index, zone := range []string{"a", "b", "c"} {
		address := zone + ":1"
		spec.Nodes = append(spec.Nodes, metadata.NodeSpec{ID: uint32(index + 1), Zone: zone, PeerAddress: address, GRPCAddress: zone + ":2", HTTPAddress: zone + ":3"})
	}
	cluster, err := metadata.NewCluster(spec)
	if err != nil {
		t.Fatal(err)
	}
	cluster.FormatVersion = metadata.FormatVersion2
	state := metadata.NewState()
	state.Restore(cluster)
	request := &metadatapb.RecoverGroups{NodeId: 1, Groups: []*metadatapb.RecoverGroups_LostGroup{{MemberReplicas: cluster.Groups[0].MemberReplicas}}}
	command := &metadatapb.Command{Operation: &metadatapb.Command_RecoverGroups{RecoverGroups: request}}
	recovered := RecoverMetadata(state, state.GetVersion(), command, replica.Position{Term: 9, Index: 1 << 32})
	if recovered.FormatVersion != metadata.FormatVersion3 || recovered.Groups[0].Recovery == nil {
		t.Errorf("format version = %d and recovery = %v, expected 3 and a recovery", recovered.FormatVersion, recovered.Groups[0].Recovery)
	}
}

// Below format version 5, a log does not show the metadata from which it was created.
func TestLogWithoutACreationTermConfirmsNoUnappliedCreation(t *testing.T) {
	const term = 2
	state := metadata.NewState()
	state.Restore(leadertest.NewCluster(t))
	creation := codec.MustMarshal(leadertest.MakeTenantCreation("uncommitted", leadertest.GroupID))
	commands := []unappliedCommand{{replica.Position{Term: term, Index: state.GetVersion() + 1}, creation}}
	for creationTerm, expected := range map[uint64]int{0: 0, term: -1, term + 1: 0} {
		if actual := findUnconfirmedAllocation(state, commands, groupstate.Creations{MaxLogID: 1 << 40, Term: creationTerm}); actual != expected {
			t.Errorf("index of the unconfirmed command = %d with the creation term %d, expected %d", actual, creationTerm, expected)
		}
	}
}
