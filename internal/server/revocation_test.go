package server

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

const unauthenticated = fairlogv1.Reason_UNAUTHENTICATED

func (f *fixture) revokeToken(token *fairlogv1.CreateTokenResponse) {
	must(f.leader.cluster.RevokeToken(f.admin, &fairlogv1.RevokeTokenRequest{TokenId: token.TokenId}))
}

// freezeMetadata updates the metadata of node for the last time.
func (f *fixture) freezeMetadata(node *testNode) {
	f.runOnLoop(func() {
		node.mock.applyCommands()
		node.mock.syncFailure = newUnavailable("no metadata quorum")
	})
}

func TestRequestThatArrivesAfterARevocationIsRefused(t *testing.T) {
	f := startFixture(t)
	token := f.createToken("", "admin")
	requests := map[string]any{
		fairlogv1.LogService_Append_FullMethodName:           newAppend("alpha", "key", "x"),
		fairlogv1.LogService_Read_FullMethodName:             &fairlogv1.ReadRequest{Tenant: "alpha"},
		fairlogv1.LogService_Trim_FullMethodName:             &fairlogv1.TrimRequest{Tenant: "alpha"},
		fairlogv1.ClusterService_CreateToken_FullMethodName:  &fairlogv1.CreateTokenRequest{Scopes: []string{"admin"}},
		fairlogv1.ClusterService_DeleteTenant_FullMethodName: &fairlogv1.DeleteTenantRequest{Name: "beta"},
	}
	calls, connection := map[string]grpc.ClientStream{}, f.connect(f.leader)
	for method := range requests {
		calls[method] = must(connection.NewStream(f.withToken(token.Token), &grpc.StreamDesc{}, method))
	}
	body, bodyWriter := io.Pipe()
	results := make(chan httpResult, 1)
	go func() { results <- f.streamHTTP(f.leader, token.Token, "POST /v1/tokens", body) }()
	must(io.WriteString(bodyWriter, `{"scopes":`))
	f.waitUntil("the calls are admitted", func() bool { return f.leader.getUsed(tenantlimit.Calls) == len(calls)+1 })

	f.revokeToken(token)
	for method, call := range calls {
		_ = call.SendMsg(requests[method])
		f.expectRefusal(method, call.RecvMsg(new(fairlogv1.Empty)), unauthenticated)
	}
	_, _ = io.WriteString(bodyWriter, `["admin"]}`)
	must(0, bodyWriter.Close())
	if result := <-results; result.statusCode != http.StatusUnauthorized {
		t.Errorf("POST /v1/tokens = %d %s, expected 401", result.statusCode, result.text)
	}
}

func TestRevocationEndsCallsThatWaitForTheEngine(t *testing.T) {
	f := startFixture(t)
	token := f.createToken("alpha", "append", "read")
	ctx, answers, submitted := f.withToken(token.Token), make(chan func(), 1), make(chan struct{}, 2)
	f.runOnLoop(func() { f.leader.mock.readAnswers = answers })
	f.setIntercept(func(_ uint32, request *nodeapi.Append) bool {
		f.leader.mock.uploads[request] = nil // It never gets a grant.
		submitted <- struct{}{}
		return true
	})
	failures, bulk := make(chan *fairlogv1.Failure, 3), newAppend("alpha", "bulk", "x")
	bulk.Bulk = true
	header := &fairlogv1.UploadHeader{Append: newAppend("alpha", "upload"), RecordCount: 1, BodyBytes: 1}
	go func() {
		failures <- client.GetFailure(getError(f.leader.log.Read(ctx, &fairlogv1.ReadRequest{Tenant: "alpha"})))
	}()
	go func() { failures <- client.GetFailure(getError(f.leader.log.Append(ctx, bulk))) }()
	go func() { failures <- runUploadCall(ctx, f.leader, header, []byte{0}, 1).Failure }()
	answerRead, _, _ := <-answers, <-submitted, <-submitted

	f.revokeToken(token)
	f.runOnLoop(answerRead)
	for range cap(failures) {
		f.expectFailure("a waiting call", <-failures, fairlogv1.Outcome_NOT_STORED, unauthenticated)
	}
}

func TestLeaderRefusesARevokedTokenThatAStaleNodeForwards(t *testing.T) {
	f := startFixture(t)
	f.freezeMetadata(f.follower)
	log, cluster := f.follower.log, f.follower.cluster
	for method, call := range map[string]func(context.Context) error{
		"point Append": func(ctx context.Context) error { return getError(log.Append(ctx, newAppend("alpha", "point", "x"))) },
		"bulk Append": func(ctx context.Context) error {
			return getError(log.Append(ctx, newAppend("alpha", "bulk", strings.Repeat("x", 1<<20))))
		},
		"Read": func(ctx context.Context) error {
			return getError(log.Read(ctx, &fairlogv1.ReadRequest{Tenant: "alpha"}))
		},
		"Tail": func(ctx context.Context) error { return getError(openTail(ctx, log, "alpha").Recv()) },
		"ResolveKey": func(ctx context.Context) error {
			return getError(log.ResolveKey(ctx, &fairlogv1.KeyRequest{Tenant: "alpha", IdempotencyKey: "key"}))
		},
		"GetStatus": func(ctx context.Context) error {
			return getError(cluster.GetStatus(ctx, &fairlogv1.GetStatusRequest{}))
		},
		"ConfirmDisk": func(ctx context.Context) error {
			return getError(cluster.ConfirmDisk(ctx, &fairlogv1.ConfirmDiskRequest{NodeId: 2}))
		},
	} {
		token := f.createToken("", "admin")
		f.revokeToken(token)
		ctx := f.withToken(token.Token)
		f.expectRefusal(method, call(ctx), unauthenticated)
		f.expectRefusal("GetRoutes after "+method, getError(cluster.GetRoutes(ctx, &fairlogv1.GetRoutesRequest{})), unauthenticated)
	}
	must(log.Append(f.admin, newAppend("alpha", "valid token", "x")))
}

func TestRevocationHasReachedEveryNodeWhenItReturns(t *testing.T) {
	f := startFixture(t)
	token := f.createToken("", "read")
	f.revokeToken(token)
	for _, node := range f.nodes {
		f.expectRefusal("GetRoutes", getError(node.cluster.GetRoutes(f.withToken(token.Token), &fairlogv1.GetRoutesRequest{})), unauthenticated)
	}
}

func TestRevocationNamesTheNodesThatHaveNotConfirmedIt(t *testing.T) {
	t.Parallel()
	var isUnsaved atomic.Bool
	f := startFixture(t, func(options *Options) {
		if options.NodeID == 2 {
			options.HasUnsavedRevocation = isUnsaved.Load
		}
	})
	request := &fairlogv1.RevokeTokenRequest{TokenId: f.createToken("", "read").TokenId}
	for _, expected := range [][]uint32{{2}, nil} {
		isUnsaved.Store(expected != nil)
		for index, node := range f.nodes {
			if actual := must(node.cluster.RevokeToken(f.admin, request)).UnconfirmedNodeIds; !slices.Equal(actual, expected) {
				t.Errorf("unconfirmed_node_ids at node %d = %v, expected %v", index+1, actual, expected)
			}
		}
	}
}

func TestRevocationIsFinalOnlyOnceItIsSaved(t *testing.T) {
	var isUnsaved atomic.Bool
	f := startFixture(t, func(options *Options) { options.HasUnsavedRevocation = isUnsaved.Load })
	token := f.createToken("alpha", "read")
	f.revokeToken(token)
	for _, expected := range []fairlogv1.Reason{fairlogv1.Reason_UNAVAILABLE, unauthenticated} {
		isUnsaved.Store(expected != unauthenticated)
		f.expectRefusal("Read", getError(f.leader.log.Read(f.withToken(token.Token), &fairlogv1.ReadRequest{Tenant: "alpha"})), expected)
	}
}

func TestAdministrationNeedsCurrentMetadata(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.freezeMetadata(f.follower)
	cluster, errs := f.follower.cluster, make(chan error, 4)
	if response := must(cluster.CheckSafeToStop(f.admin, &fairlogv1.NodeRequest{NodeId: 3})); response.Safe {
		t.Errorf("CheckSafeToStop = %v, expected it to name the stale metadata", response)
	}
	f.expectRefusal("DrainNode", getError(cluster.DrainNode(f.admin, &fairlogv1.NodeRequest{NodeId: 3})), fairlogv1.Reason_UNAVAILABLE)
	go func() {
		errs <- getError(cluster.CreateToken(f.admin, &fairlogv1.CreateTokenRequest{Scopes: []string{"admin"}}))
	}()
	go func() { errs <- getError(cluster.DeleteTenant(f.admin, &fairlogv1.DeleteTenantRequest{Name: "beta"})) }()
	go func() { errs <- getError(cluster.ListTenants(f.admin, &fairlogv1.ListTenantsRequest{})) }()
	go func() { errs <- getError(cluster.ListDeletions(f.admin, &fairlogv1.ListDeletionsRequest{})) }()
	for range cap(errs) {
		f.expectRefusal("a call without a metadata quorum", <-errs, fairlogv1.Reason_UNAVAILABLE)
	}
}

func TestNodeWithoutMetadataReportsNoStatus(t *testing.T) {
	f := startFixture(t)
	f.freezeMetadata(f.follower)
	f.follower.metadata.Restore(new(metadatapb.Cluster))
	f.expectRefusal("GetStatus", getError(f.follower.cluster.GetStatus(f.admin, &fairlogv1.GetStatusRequest{})), fairlogv1.Reason_UNAVAILABLE)
	if result := f.callHTTP(f.leader, f.adminToken, "GET /v1/status?timeout=1ns", ""); result.statusCode != http.StatusRequestTimeout {
		t.Errorf("status after its deadline = %d %.200s, expected 408", result.statusCode, result.text)
	}
}

func TestRemovedNodeCannotForward(t *testing.T) {
	f := startFixture(t)
	cluster := f.leader.metadata.Snapshot().CloneVT()
	cluster.Nodes[1].Lifecycle = metadatapb.Node_REMOVED
	f.leader.metadata.Restore(cluster)
	ctx := f.withToken(f.follower.peers.config.GetToken())
	f.expectRefusal("Trim", getError(f.leader.log.Trim(ctx, &fairlogv1.TrimRequest{Tenant: "alpha"})), fairlogv1.Reason_UNAVAILABLE)
	f.expectRefusal("Append", getError(f.leader.log.Append(ctx, newAppend("alpha", "key", "x"))), fairlogv1.Reason_UNAVAILABLE)
	must(f.leader.cluster.GetNodeReport(ctx, &fairlogv1.GetNodeReportRequest{}))
}

func TestCheckDeletionAtAStaleNodeDoesNotReachARecreatedTenant(t *testing.T) {
	f := startFixture(t)
	ctx := f.withToken(f.createToken("alpha", "trim").Token)
	f.freezeMetadata(f.follower)
	must(f.leader.cluster.DeleteTenant(f.admin, &fairlogv1.DeleteTenantRequest{Name: "alpha"}))
	f.createTenant(f.leader, "alpha")
	_, err := f.follower.cluster.CheckDeletion(ctx, &fairlogv1.CheckDeletionRequest{Name: "alpha"})
	f.expectRefusal("CheckDeletion", err, fairlogv1.Reason_UNAVAILABLE)
}

func TestAppendStreamOutlastsItsTokenByASecond(t *testing.T) {
	f := startFixture(t)
	token := f.createToken("alpha", "append")
	stream := must(f.leader.log.AppendStream(f.withToken(token.Token)))
	must(stream.Header())
	startTime := time.Now()
	f.revokeToken(token)
	f.expectRefusal("idle stream", getError(stream.Recv()), unauthenticated)
	if actual := time.Since(startTime); actual < time.Second {
		t.Errorf("the stream ended %v after the revocation, expected at least 1s", actual)
	}
}

func TestRevokedTokenLosesItsConnections(t *testing.T) {
	f := startFixture(t, func(options *Options) { options.MaxConnections = 40 })
	token, account := f.createToken("alpha", "read"), f.getLeaderAccount("alpha")
	request, clients := &fairlogv1.ReadRequest{Tenant: "alpha"}, []fairlogv1.LogServiceClient{}
	for err := error(nil); err == nil; {
		clients = append(clients, fairlogv1.NewLogServiceClient(f.connect(f.leader)))
		_, err = clients[len(clients)-1].Read(f.withToken(token.Token), request)
	}
	f.revokeToken(token)
	f.waitUntil("the connections are released", func() bool { return account.GetHolder(tenantlimit.Connections).GetUsed() == 0 })
	renewed := f.withTenantToken("alpha")
	must(fairlogv1.NewLogServiceClient(f.connect(f.leader)).Read(renewed, request))
	must(clients[0].Read(renewed, request))
	if actual := account.GetHolder(tenantlimit.Connections).GetUsed(); actual != 2 {
		t.Errorf("connections with the renewed token = %d, expected 2", actual)
	}
}

func TestRevokedTokenLosesACallWhoseClientDoesNotRead(t *testing.T) {
	f := startFixture(t)
	for index := range 8 {
		must(f.leader.log.Append(f.admin, newAppend("alpha", fmt.Sprint(index), strings.Repeat("x", 1<<20))))
	}
	token, account := f.createToken("alpha", "read"), f.getLeaderAccount("alpha")
	must(openTail(f.withToken(token.Token), fairlogv1.NewLogServiceClient(f.connect(f.leader)), "alpha").Header())
	f.waitUntil("the tail is blocked", func() bool { return account.GetHolder(tenantlimit.ResponseBytes).GetUsed() > 0 })
	f.revokeToken(token)
	f.leader.sweepConnections(time.Now())
	f.leader.sweepConnections(time.Now().Add(callAbortDelay + connectionCloseDelay))
	f.waitUntil("the call and its connection are released", func() bool {
		return account.GetHolder(tenantlimit.Calls).GetUsed() == 0 && account.GetHolder(tenantlimit.Connections).GetUsed() == 0
	})
	f.waitUntilReleased()
}

func TestDeadlineOfDecadesDoesNotShortenTheTimeout(t *testing.T) {
	f := startFixture(t)
	timeouts := make(chan time.Duration, 1)
	f.setIntercept(func(_ uint32, request *nodeapi.Append) bool {
		timeouts <- request.Timeout
		return false
	})
	ctx, cancel := context.WithTimeout(context.WithoutCancel(f.admin), 50*365*24*time.Hour)
	defer cancel()
	must(f.leader.log.Append(ctx, newAppend("alpha", "key", "x")))
	if actual := <-timeouts; actual < time.Hour {
		t.Errorf("timeout of the attempt = %v, expected at least an hour", actual)
	}
}

func TestExpiryWaitsForTheClustersTime(t *testing.T) {
	var hasClusterTime atomic.Bool
	f := startFixture(t, func(options *Options) { options.HasClusterTime = hasClusterTime.Load })
	expired, _, err := auth.Mint(f.key, auth.Grant{Scopes: auth.AllScopes, Lifetime: time.Hour, IssueTime: time.Now().Add(-2 * time.Hour)})
	must(0, err)
	request := &fairlogv1.ReadRequest{Tenant: "alpha"}
	for _, ctx := range []context.Context{f.admin, f.withToken(expired)} {
		f.expectRefusal("Read by the node's own clock", getError(f.leader.log.Read(ctx, request)), fairlogv1.Reason_UNAVAILABLE)
	}
	must(f.leader.cluster.GetStatus(f.admin, &fairlogv1.GetStatusRequest{}))
	hasClusterTime.Store(true)
	must(f.leader.log.Read(f.admin, request))
	f.expectRefusal("Read", getError(f.leader.log.Read(f.withToken(expired), request)), unauthenticated)
}
