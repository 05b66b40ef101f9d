package server

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	grpcmetadata "google.golang.org/grpc/metadata"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/platform/memorylimit"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/server/usagehistory"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const testTimeout = time.Minute

// fixture is three servers on loopback with mock engines, and the tenants "alpha" and "beta".
type fixture struct {
	testing.TB
	key              clusterkey.Key
	loop             *eventloop.Runner
	cluster          *mockCluster
	nodes            []*testNode
	leader, follower *testNode
	adminToken       string
	admin            context.Context
}

type testNode struct {
	*Server
	mock                     *mockEngine
	grpcAddress, httpAddress string
	connection               *grpc.ClientConn
	log                      fairlogv1.LogServiceClient
	cluster                  fairlogv1.ClusterServiceClient
}

// must panics on err, which fails the test with the caller's line.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func startFixture(t testing.TB, changeOptions ...func(*Options)) *fixture {
	f := &fixture{
		TB: t, key: clusterkey.New(), loop: eventloop.NewRunner(),
		cluster: &mockCluster{leaderNodeID: 1, logs: map[uint64][]record.Append{}, subscriptions: map[nodeapi.Subscriber]nodeapi.SubscribeRequest{}},
	}
	loopContext, stopLoop := context.WithCancel(context.Background())
	t.Cleanup(stopLoop)
	spec := metadata.Spec{GroupCount: 1}
	var listeners [][2]net.Listener
	for index, zone := range []string{"a", "b", "c"} {
		pair := [2]net.Listener{must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))}
		listeners = append(listeners, pair)
		spec.Nodes = append(spec.Nodes, metadata.NodeSpec{
			ID: uint32(index + 1), Zone: zone, PeerAddress: zone + ".invalid:1", GRPCAddress: pair[0].Addr().String(), HTTPAddress: pair[1].Addr().String(),
		})
	}
	for index, nodeSpec := range spec.Nodes {
		engine := &mockEngine{mockCluster: f.cluster, loop: f.loop, nodeID: nodeSpec.ID, metadata: metadata.NewState(), uploads: map[*nodeapi.Append][]byte{}}
		engine.metadata.Restore(must(metadata.NewCluster(spec)))
		f.cluster.engines = append(f.cluster.engines, engine)
		options := Options{NodeID: nodeSpec.ID, Engine: engine, Shards: []nodeapi.Shard{engine}, Metadata: engine.metadata, Keys: clusterkey.NewStore(clusterkey.NewFile(f.key), engine.metadata.GetKeyRestrictions), Logger: slog.New(slog.DiscardHandler)}
		options.Usage = must(usagehistory.Open(usagehistory.Options{
			FS: vfs.NewOS(), Directory: t.TempDir(), Source: usagehistory.Source{NodeID: nodeSpec.ID}, Logger: options.Logger,
		}))
		options.Memory = memorylimit.NewPlan(1 << 30)
		for _, change := range changeOptions {
			change(&options)
		}
		node := &testNode{Server: must(New(options)), mock: engine, grpcAddress: nodeSpec.GRPCAddress, httpAddress: nodeSpec.HTTPAddress}
		go func() { _ = node.ServeGRPC(listeners[index][0]) }()
		go func() { _ = node.ServeHTTP1(listeners[index][1]) }()
		t.Cleanup(node.stopNow)
		node.connection = f.connect(node)
		node.log, node.cluster = fairlogv1.NewLogServiceClient(node.connection), fairlogv1.NewClusterServiceClient(node.connection)
		f.nodes = append(f.nodes, node)
	}
	go f.loop.Run(loopContext)
	f.leader, f.follower = f.nodes[0], f.nodes[1]
	f.adminToken = must(auth.MintAdminToken(f.key))
	f.admin = f.withToken(f.adminToken)
	f.createTenant(f.leader, "alpha")
	f.createTenant(f.leader, "beta")
	return f
}

func (n *testNode) stopNow() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	n.Shutdown(ctx)
}

// connect uses the standard codec and the smallest fixed window.
func (f *fixture) connect(node *testNode, options ...grpc.DialOption) *grpc.ClientConn {
	connection := must(grpc.NewClient(node.grpcAddress, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(64<<20)))...))
	f.Cleanup(func() { _ = connection.Close() })
	return connection
}

func (f *fixture) withToken(token string) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	f.Cleanup(cancel)
	return grpcmetadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token)
}

func (f *fixture) createTenant(node *testNode, name string) *fairlogv1.Tenant {
	return must(node.cluster.CreateTenant(f.admin, &fairlogv1.CreateTenantRequest{Name: name}))
}

func (f *fixture) createToken(tenant string, scopes ...string) *fairlogv1.CreateTokenResponse {
	return must(f.leader.cluster.CreateToken(f.admin, &fairlogv1.CreateTokenRequest{Tenant: tenant, Scopes: scopes}))
}

func (f *fixture) runOnLoop(event func()) {
	done := make(chan struct{})
	f.loop.Post(func() {
		event()
		close(done)
	})
	<-done
}

func (f *fixture) setIntercept(intercept func(nodeID uint32, request *nodeapi.Append) bool) {
	f.runOnLoop(func() { f.cluster.intercept = intercept })
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// waitUntilReleased checks that every reservation returns to zero.
func (f *fixture) waitUntilReleased() {
	f.Helper()
	for _, node := range f.nodes {
		f.waitUntil("all request memory is released", func() bool {
			for resource, pool := range node.limiter.DescribePools() {
				if resource := tenantlimit.Resource(resource); pool.Used > 0 && resource != tenantlimit.Connections && resource != tenantlimit.Calls {
					return false
				}
			}
			return true
		})
	}
}

func (f *fixture) expectFailure(description string, actual *fairlogv1.Failure, outcome fairlogv1.Outcome, reason fairlogv1.Reason) {
	f.Helper()
	if actual.GetOutcome() != outcome || actual.GetReason() != reason {
		f.Errorf("%s: failure = {%v}, expected %v with %v", description, actual, outcome, reason)
	}
}

func (f *fixture) expectRefusal(description string, err error, reason fairlogv1.Reason) {
	f.Helper()
	f.expectFailure(description, client.GetFailure(err), fairlogv1.Outcome_NOT_STORED, reason)
}

func (n *testNode) getUsed(resource tenantlimit.Resource) int {
	return int(n.limiter.DescribePools()[resource].Used)
}

func (n *testNode) getCapacity(resource tenantlimit.Resource) int {
	return int(n.limiter.DescribePools()[resource].Capacity)
}

func getError[T any](_ T, err error) error { return err }

type httpResult struct {
	statusCode int
	header     http.Header
	text       string
	fields     map[string]any
}

func (f *fixture) callHTTP(node *testNode, token, route, body string) httpResult {
	return f.streamHTTP(node, token, route, strings.NewReader(body))
}

func (f *fixture) streamHTTP(node *testNode, token, route string, body io.Reader) httpResult {
	method, path, _ := strings.Cut(route, " ")
	request := must(http.NewRequestWithContext(f.admin, method, "http://"+node.httpAddress+path, body))
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	must(0, err)
	defer func() { _ = response.Body.Close() }()
	data := must(io.ReadAll(response.Body))
	result := httpResult{statusCode: response.StatusCode, header: response.Header, text: string(data)}
	_ = json.Unmarshal(data, &result.fields)
	return result
}

func newAppend(tenant, key string, records ...string) *fairlogv1.AppendRequest {
	request := &fairlogv1.AppendRequest{Tenant: tenant, IdempotencyKey: key}
	for _, data := range records {
		request.Records = append(request.Records, []byte(data))
	}
	return request
}

// sendBatch numbers appends from 0, and returns their results in that order.
func sendBatch(stream fairlogv1.LogService_AppendStreamClient, appends ...*fairlogv1.AppendRequest) []*fairlogv1.AppendResult {
	for index, request := range appends {
		request.RequestId = uint64(index)
	}
	must(0, stream.Send(&fairlogv1.AppendBatch{Appends: appends}))
	results := make([]*fairlogv1.AppendResult, len(appends))
	for count := 0; count < len(appends); {
		for _, result := range must(stream.Recv()).Results {
			results[result.RequestId] = result
			count++
		}
	}
	return results
}

// runUploadCall sends body in chunks of chunkBytes as they are granted.
func runUploadCall(ctx context.Context, node *testNode, header *fairlogv1.UploadHeader, body []byte, chunkBytes int) *fairlogv1.AppendResult {
	stream := must(node.log.Upload(ctx))
	_ = stream.Send(&fairlogv1.UploadRequest{Header: header})
	for sentBytes := 0; ; {
		response := must(stream.Recv())
		if response.Result != nil {
			return response.Result
		}
		for limit := min(int(response.GrantedBytes), len(body)); sentBytes < limit; {
			end := min(sentBytes+chunkBytes, limit)
			_ = stream.Send(&fairlogv1.UploadRequest{Chunk: body[sentBytes:end]})
			sentBytes = end
		}
		if sentBytes == len(body) {
			_ = stream.CloseSend()
		}
	}
}

func openTail(ctx context.Context, log fairlogv1.LogServiceClient, tenants ...string) fairlogv1.LogService_TailClient {
	request := new(fairlogv1.TailRequest)
	for _, tenant := range tenants {
		request.Positions = append(request.Positions, &fairlogv1.TailPosition{Tenant: tenant})
	}
	return must(log.Tail(ctx, request))
}
