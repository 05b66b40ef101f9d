package recovery

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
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
