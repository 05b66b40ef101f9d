package identity

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/storage"
)

func newTestGate(nodeID, formatVersion uint32, encodedLineage []byte) *Gate {
	state := metadata.NewState()
	state.Restore(&metadatapb.Cluster{Version: 1, FormatVersion: formatVersion})
	return NewGate(nodeID, state, encodedLineage)
}

func expectVerdict(t *testing.T, actual error, expectedText string) {
	t.Helper()
	if (actual == nil) != (expectedText == "") || actual != nil && !strings.Contains(actual.Error(), expectedText) {
		t.Fatalf("error = %v, expected %q", actual, expectedText)
	}
}

func TestAddedNodeRefusesDirectoryOfEarlierCluster(t *testing.T) {
	founder, added := newTestGate(1, 2, lineage{specKey: 9, 1: 11}.encode()), newTestGate(4, 2, nil)
	earlier := newTestGate(3, 2, lineage{specKey: 9, 1: 10, 3: 30}.encode())
	expectVerdict(t, added.CheckPeer(1, founder.GetIntroduction()), "")
	expectVerdict(t, added.CheckPeer(3, earlier.GetIntroduction()), "different runs of 'fairlog init' for node 1")
	if !bytes.Equal(added.GetLineage(), founder.GetLineage()) {
		t.Errorf("lineage = %x, expected that of the founder, %x", added.GetLineage(), founder.GetLineage())
	}
	if actual := added.TakeForeignNodes(); !slices.Equal(actual, []uint32{3}) {
		t.Errorf("foreign nodes = %v, expected [3]", actual)
	}
}

func TestDifferentSpecsAreRefused(t *testing.T) {
	first, second := newTestGate(1, 2, lineage{specKey: 8, 1: 10}.encode()), newTestGate(2, 2, lineage{specKey: 9}.encode())
	expectVerdict(t, first.CheckPeer(2, second.GetIntroduction()), "different cluster specs")
	expectVerdict(t, first.CheckPeer(2, second.GetIntroduction()[:2]), "decode the introduction of node 2")
}

func TestPeerNeedsTheMinimumAndTheClusterFormatVersion(t *testing.T) {
	derived := DeriveLineage(1, metadata.InitialDiskID, storage.Boot{ID: 7, Number: 1})
	for _, test := range []struct {
		clusterVersion uint32
		introduction   []byte
		expectedText   string
	}{
		{1, nil, "node 2 supports only format version 1, and this release runs only beside version 3"},
		{2, append([]byte{2}, derived...), "node 2 supports only format version 2, and this release runs only beside version 3"},
		{2, append([]byte{3}, derived...), ""}, // This node's metadata can be from before the raise.
		{3, append([]byte{3}, derived...), ""},
		{4, append([]byte{3}, derived...), "node 2 supports only format version 3, and the cluster has version 4"},
	} {
		expectVerdict(t, newTestGate(1, test.clusterVersion, derived).CheckPeer(2, test.introduction), test.expectedText)
	}
}
