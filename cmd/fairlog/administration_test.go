package main

import (
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
	"github.com/hollowmere/fairlog/internal/tools/mocknode"
)

func TestAdministrationCommandsSendTheirRequests(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		commandLine, method string
		request             proto.Message
	}{
		{"tenant create a --weight 2 --reserved-rate 5MB/s --storage-quota 1GiB --retention-age 2d --group 3", "CreateTenant",
			&fairlogv1.CreateTenantRequest{Name: "a", Weight: 2, ReservedRate: 5e6, StorageQuota: 1 << 30, RetentionAge: durationpb.New(48 * time.Hour), GroupId: 3}},
		{"tenant update a --limit-rate 0 --retention-age 0", "UpdateTenant",
			&fairlogv1.UpdateTenantRequest{Name: "a", LimitRate: proto.Uint64(0), RetentionAge: durationpb.New(0)}},
		{"tenant get a", "GetTenant", &fairlogv1.GetTenantRequest{Name: "a", RequireCurrent: true}},
		{"tenant move a 2 --no-wait", "MoveTenant", &fairlogv1.MoveTenantRequest{Name: "a", GroupId: 2}},
		{"tenant cancel-move a", "CancelMove", &fairlogv1.CancelMoveRequest{Name: "a"}},
		{"balance pause", "UpdateCluster", &fairlogv1.UpdateClusterRequest{BalancingPaused: new(true)}},
		{"balance resume", "UpdateCluster", &fairlogv1.UpdateClusterRequest{BalancingPaused: new(false)}},
		{"tenant update a --hold", "UpdateTenant", &fairlogv1.UpdateTenantRequest{Name: "a", Hold: proto.Bool(true)}},
		{"node add 4 --zone a --peer-address p:1 --grpc-address g:2 --http-address h:3", "AddNode",
			&fairlogv1.AddNodeRequest{NodeId: 4, Zone: "a", PeerAddress: "p:1", GrpcAddress: "g:2", HttpAddress: "h:3"}},
		{"node drain 4 --no-wait", "DrainNode", &fairlogv1.NodeRequest{NodeId: 4}},
		{"node remove 4", "RemoveNode", &fairlogv1.NodeRequest{NodeId: 4}},
		{"group transfer-leader 3 2", "TransferLeader", &fairlogv1.TransferLeaderRequest{GroupId: 3, NodeId: 2}},
		{"group add --count 8", "AddGroups", &fairlogv1.AddGroupsRequest{Count: 8}},
		{"token create --tenant a --scopes read,trim --lifetime 1h", "CreateToken",
			&fairlogv1.CreateTokenRequest{Tenant: "a", Scopes: []string{"read", "trim"}, Lifetime: durationpb.New(time.Hour)}},
		{"token revoke abc", "RevokeToken", &fairlogv1.RevokeTokenRequest{TokenId: "abc"}},
	} {
		var matchCount atomic.Int32
		_, runner := startMockCluster(t, mocknode.Options{HandleCluster: func(method string, request any) (any, error) {
			if path.Base(method) != test.method || !proto.Equal(request.(proto.Message), test.request) {
				return nil, mocknode.NewError(fairlogv1.NewRefusal(fairlogv1.Reason_INVALID_ARGUMENT, "%s(%v), expected %s(%v)", method, request, test.method, test.request))
			}
			matchCount.Add(1)
			if test.method == "UpdateTenant" {
				return &fairlogv1.Tenant{Hold: true}, nil
			}
			return &fairlogv1.Empty{}, nil
		}})
		runner.checkCommand(test.commandLine, "", 0, "")
		runner.checkCommand(test.commandLine+" --json", "", 0, "}\n")
		if actual := matchCount.Load(); actual != 2 {
			t.Errorf("%s call count = %d, expected 2", test.method, actual)
		}
	}
}

func TestSettingsThatAnEarlierReleaseIgnoresAreReported(t *testing.T) {
	t.Parallel()
	for _, commandLine := range []string{
		"tenant update a --hold", "tenant update a --max-key-age 2h", "tenant create a --max-key-age 2h",
	} {
		startScriptedCluster(t, &fairlogv1.Tenant{Name: "a"}).checkCommand(commandLine, "", exitFailure, "upgrade every node")
	}
}

// startScriptedCluster answers successive calls with responses, which are messages or failures.
func startScriptedCluster(t *testing.T, responses ...proto.Message) *commandRunner {
	var callCount atomic.Int32
	_, runner := startMockCluster(t, mocknode.Options{HandleCluster: func(string, any) (any, error) {
		response := responses[min(int(callCount.Add(1)), len(responses))-1]
		if failure, ok := response.(*fairlogv1.Failure); ok {
			return nil, mocknode.NewError(failure)
		}
		return response, nil
	}})
	t.Cleanup(func() {
		if actual := int(callCount.Load()); actual != len(responses) {
			t.Errorf("call count = %d, expected %d", actual, len(responses))
		}
	})
	return runner
}

func TestMoveAndDrainWaitForCompletion(t *testing.T) {
	t.Parallel()
	moving := &fairlogv1.Tenant{GroupId: 1, TargetGroupId: 2}
	stale := &fairlogv1.Tenant{GroupId: 1}
	unavailable := fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "the node is stopping")
	startScriptedCluster(t, moving, stale, unavailable, moving, moving, &fairlogv1.Tenant{GroupId: 2}).
		checkCommand("tenant move a 2", "", 0, "moving tenant a to group 2: copying")
	startScriptedCluster(t, moving, fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_NOT_FOUND, "deleted")).
		checkCommand("tenant move a 2", "", exitFailure, "TENANT_NOT_FOUND")

	newStatus := func(state string, replicaNodeIDs ...uint32) proto.Message {
		return &fairlogv1.GetStatusResponse{Nodes: []*fairlogv1.NodeStatus{{Id: 4, State: state}}, MetadataGroup: &fairlogv1.GroupStatus{ReplicaNodeIds: replicaNodeIDs}}
	}
	startScriptedCluster(t, &fairlogv1.Empty{}, newStatus("draining", 4), newStatus("down", 4), newStatus("drained")).
		checkCommand("node drain 4", "", 0, "node 4 is drained")
}

func TestSafeToStopReportsThroughExitCode(t *testing.T) {
	t.Parallel()
	runner := startScriptedCluster(t, &fairlogv1.CheckSafeToStopResponse{Safe: true}, &fairlogv1.CheckSafeToStopResponse{Reasons: []string{"group 3 would lose its quorum"}})
	runner.checkCommand("node safe-to-stop 1", "", 0, "is safe to stop")
	runner.checkCommand("node safe-to-stop 1", "", exitNegativeAnswer, "group 3 would lose its quorum")
}

func TestTenantListFollowsPages(t *testing.T) {
	t.Parallel()
	startScriptedCluster(t,
		&fairlogv1.ListTenantsResponse{Tenants: []*fairlogv1.Tenant{{Name: "a", TenantId: 1, GroupId: 1, Weight: 1, GuaranteedRate: 2e6}}, NextPageToken: "a"},
		&fairlogv1.ListTenantsResponse{Tenants: []*fairlogv1.Tenant{{Name: "b", TenantId: 2, GroupId: 2, Weight: 4, GuaranteedRate: 8e6, LimitRate: 9e6}}},
	).checkStdout("tenant list", `NAME  ID  GROUP  WEIGHT  GUARANTEED  LIMIT
a     1   1      1       2.0 MB/s    none
b     2   2      4       8.0 MB/s    9.0 MB/s
`)
}

func TestStatusNamesProblemsAndEscapesControlCharacters(t *testing.T) {
	t.Parallel()
	startScriptedCluster(t, &fairlogv1.GetStatusResponse{
		Nodes: []*fairlogv1.NodeStatus{
			{Id: 1, Zone: "a", State: "up", GrpcAddress: "a:1", Report: &fairlogv1.NodeReport{Disk: &fairlogv1.DiskReport{Slow: true, FsyncP99Ms: 150}}},
			{Id: 2, Zone: "\x1b[2J", State: "down", GrpcAddress: "b:1"},
		},
		Groups:   []*fairlogv1.GroupStatus{{Id: 1, LeaderNodeId: 1, ReplicaNodeIds: []uint32{1, 2}}},
		Problems: []string{"node 2 is down"},
	}).checkStdout("status", `NODE  ZONE       STATE  ADDRESS  LEADERS  REPLICAS  FSYNC P99        COMMIT P99  USED  FREE  VERSION
1     a          up     a:1      1        1         150.0 ms (slow)  0.0 ms      0 B   0 B   unknown (format 1)
2     "\x1b[2J"  down   b:1      0        1         -                -           -     -     -

1 of 1 group with a leader, 1 problem
- node 2 is down
`)
}

func TestStatusShowsTheDiskBudgets(t *testing.T) {
	t.Parallel()
	budget := &fairlogv1.DiskBudgetReport{
		Source: "declared", BytesPerSecond: 111e6, WalBytesPerSecond: 18e6, BackgroundBytesPerSecond: 3e6, UsedOperationsPerSecond: 900, GrantBytesPerSecond: 90e6,
	}
	startScriptedCluster(t, &fairlogv1.GetStatusResponse{
		Nodes: []*fairlogv1.NodeStatus{{Id: 1, Zone: "a", State: "up", GrpcAddress: "a:1", Report: &fairlogv1.NodeReport{Disk: &fairlogv1.DiskReport{Budget: budget}}}},
	}).checkStdout("status", `NODE  ZONE  STATE  ADDRESS  LEADERS  REPLICAS  FSYNC P99  COMMIT P99  USED  FREE  VERSION
1     a     up     a:1      0        0         0.0 ms     0.0 ms      0 B   0 B   unknown (format 1)

NODE  DISK BUDGET  WAL      BACKGROUND  FOR FLOODS AND IMPORTS  IOPS BUDGET  IOPS  SOURCE
1     111 MB/s     18 MB/s  3.0 MB/s    90 MB/s                 -            900   declared

0 of 0 groups with a leader, 0 problems
`)
}

func TestTokenCreateSignsOfflineWithClusterKey(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	keyPath := filepath.Join(runner.directory, "cluster.key")
	runner.requireNoError(clusterkey.Generate(keyPath))
	key, err := clusterkey.Load(keyPath)
	runner.requireNoError(err)
	token := runner.checkCommand("token create --all-tenants --scopes admin --cluster-key-file cluster.key", "", 0, "token ID")
	claims, err := auth.NewVerifier(clusterkey.NewFixedStore(key), time.Now, 1).Verify(strings.TrimSpace(token))
	if err != nil || !claims.IsClusterAdmin() {
		t.Errorf("claims = %+v, %v, expected those of a cluster admin", claims, err)
	}
}
