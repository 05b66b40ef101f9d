package server

import (
	"context"
	"net/http"
	"strings"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

// startFixtureWithAddedKey gives every node a second key, and makes f.admin a token of it.
func startFixtureWithAddedKey(t *testing.T) (f *fixture, oldKey, newKey *fairlogv1.ChangeClusterKeyRequest) {
	var file *clusterkey.File
	f = startFixture(t, func(options *Options) {
		if file == nil {
			file = must(options.Keys.GetRing().AddKey())
		}
		options.Keys = clusterkey.NewStore(file, options.Metadata.GetKeyRestrictions)
	})
	f.adminToken = must(auth.MintAdminToken(file.GetNewestKey()))
	f.admin = f.withToken(f.adminToken)
	return f, &fairlogv1.ChangeClusterKeyRequest{KeyId: f.key.GetID().String(), Force: true},
		&fairlogv1.ChangeClusterKeyRequest{KeyId: file.GetNewestKey().GetID().String()}
}

func TestLeaderRefusesARetiredKeyThatAStaleNodeForwards(t *testing.T) {
	f, oldKey, newKey := startFixtureWithAddedKey(t)
	if result := f.streamHTTP(f.leader, f.adminToken, "POST /v1/cluster-keys/"+newKey.KeyId+"/activate", strings.NewReader("{}")); result.statusCode != http.StatusOK {
		t.Fatalf("activation by HTTP = %d %s, expected 200", result.statusCode, result.text)
	}
	f.freezeMetadata(f.follower)
	if response := must(f.leader.cluster.RetireClusterKey(f.admin, oldKey)); len(response.UnconfirmedNodeIds) != 1 {
		t.Errorf("unconfirmed_node_ids = %v, expected the stale node", response.UnconfirmedNodeIds)
	}
	log := f.follower.log
	for method, call := range map[string]func(context.Context) error{
		"point Append": func(ctx context.Context) error { return getError(log.Append(ctx, newAppend("alpha", "point", "x"))) },
		"bulk Append": func(ctx context.Context) error {
			return getError(log.Append(ctx, newAppend("alpha", "bulk", strings.Repeat("x", 1<<20))))
		},
		"Read": func(ctx context.Context) error {
			return getError(log.Read(ctx, &fairlogv1.ReadRequest{Tenant: "alpha"}))
		},
		"Tail": func(ctx context.Context) error { return getError(openTail(ctx, log, "alpha").Recv()) },
	} {
		f.expectRefusal(method, call(f.withToken(must(auth.MintAdminToken(f.key)))), unauthenticated)
	}
	must(log.Append(f.admin, newAppend("alpha", "valid token", "x")))
}

func TestNodeThatHasMissedARotationDoesNotEndAValidToken(t *testing.T) {
	f, oldKey, newKey := startFixtureWithAddedKey(t)
	f.freezeMetadata(f.follower)
	must(f.leader.cluster.ActivateClusterKey(f.admin, newKey))
	f.expectRefusal("RetireClusterKey", getError(f.leader.cluster.RetireClusterKey(f.admin, oldKey)), fairlogv1.Reason_FAILED_PRECONDITION)

	retirement := &metadatapb.Command{Operation: &metadatapb.Command_RetireKey{RetireKey: &metadatapb.ChangeKey{KeyId: uint64(f.key.GetID())}}}
	f.runOnLoop(func() { f.leader.mock.ProposeMetadata(retirement, func(*fairlogv1.Failure) {}) })
	f.waitUntil("the retirement", func() bool { return f.leader.options.Keys.GetRing().IsRetired(f.key.GetID()) })
	f.expectRefusal("Read", getError(f.follower.log.Read(f.admin, &fairlogv1.ReadRequest{Tenant: "alpha"})), fairlogv1.Reason_UNAVAILABLE)
}

func TestStatusReportsANodeThatUsesAKeyThatOtherFilesHaveRetired(t *testing.T) {
	report := func(keys ...*fairlogv1.ClusterKey) *fairlogv1.NodeReport { return &fairlogv1.NodeReport{Keys: keys} }
	view := &clusterView{reports: map[uint32]*fairlogv1.NodeReport{
		1: report(&fairlogv1.ClusterKey{KeyId: "new", State: keyActive}),
		2: report(&fairlogv1.ClusterKey{KeyId: "old", State: keyActive}, &fairlogv1.ClusterKey{KeyId: "new", State: keyAdded}),
	}}
	if problems := view.findKeyProblems(); len(problems) != 1 || !strings.Contains(problems[0].Message, "Key old is active, but only nodes [2]") {
		t.Errorf("problems = %v, expected one for the old key on node 2", problems)
	}
}

func TestStatusReportsAnAddedKeyBesideAnEarlierRelease(t *testing.T) {
	view := &clusterView{reports: map[uint32]*fairlogv1.NodeReport{
		1: {Keys: []*fairlogv1.ClusterKey{{KeyId: "old", State: keyActive}, {KeyId: "new", State: keyAdded}}},
		2: {},
	}}
	if problems := view.findKeyProblems(); len(problems) != 1 || !strings.Contains(problems[0].Message, "Nodes [2] run a release that cannot start") {
		t.Errorf("problems = %v, expected only one for the release of node 2", problems)
	}
}
