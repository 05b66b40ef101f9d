package server

import (
	"strings"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func TestStatusNamesNodesWithDifferentMetadataAtOneVersion(t *testing.T) {
	view := &clusterView{reports: map[uint32]*fairlogv1.NodeReport{}}
	addNode := func(version uint64, hasHold bool) {
		state, nodeID := metadata.NewState(), uint32(len(view.nodes)+1)
		state.Restore(&metadatapb.Cluster{
			Version: version, Term: uint64(nodeID), Groups: []*metadatapb.Group{{}, {Id: 1}},
			Tenants: []*metadatapb.Tenant{{Id: 1, LogId: 2, Name: "a", GroupId: 1, Weight: 1, Hold: hasHold}},
		})
		view.nodes = append(view.nodes, &metadatapb.Node{Id: nodeID})
		view.reports[nodeID] = &fairlogv1.NodeReport{MetadataChecksum: describeChecksum(state)}
	}
	addNode(5, true)
	addNode(5, true)
	addNode(4, false)
	if actual := view.findMetadataProblems(); len(actual) > 0 {
		t.Fatalf("problems = %v, expected none for a node that only lags", actual)
	}
	addNode(5, false)
	if actual := view.findMetadataProblems(); len(actual) != 1 || !strings.Contains(actual[0].Message, "[[1 2] [4]]") {
		t.Fatalf("problems = %v, expected one that separates node 4 from nodes 1 and 2", actual)
	}
}

func TestGetStatusReportsDivergedMetadata(t *testing.T) {
	f := startFixture(t)
	f.runOnLoop(func() {
		cluster := f.leader.metadata.Snapshot().CloneVT()
		f.nodes[2].metadata.Restore(cluster.CloneVT())
		cluster.Tenants[0].Hold = true
		f.follower.metadata.Restore(cluster)
	})
	problems := must(f.leader.cluster.GetStatus(f.admin, &fairlogv1.GetStatusRequest{})).Problems
	if len(problems) != 1 || !strings.Contains(problems[0], "differs between the sets of nodes [[1 3] [2]]") {
		t.Fatalf("problems = %q, expected one that separates node 2 from nodes 1 and 3", problems)
	}
}
