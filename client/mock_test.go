package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/wire/grpccodec"
)

const (
	mockToken     = "mock-token"
	mockNodeCount = 3
	waitTimeout   = 20 * time.Second
)

// mockCluster is three gRPC servers that share one in-memory state. Groups 1 and 2 start on nodes 1 and 2.
type mockCluster struct {
	t     testing.TB
	nodes [mockNodeCount + 1]*mockNode // By ID.

	mutex         sync.Mutex
	leaders       map[uint32]uint32 // By group; 0 during an election.
	tenants       map[string]*mockTenant
	lastTenantID  uint64
	changed       chan struct{} // Closed and replaced by update.
	intercept     func(request *fairlogv1.AppendRequest) fault
	requests      []*fairlogv1.AppendRequest // That reached a leader.
	eventCounts   map[string]int
	blocksLookups bool
	usesMarkers   bool               // GetConsumerLag obeys since_marker, and needs the leaders.
	streamFailure *fairlogv1.Failure // Refuses new append streams.
	unaryHook     unaryHook
	// tailHook, if set, runs before each Tail, without the mutex, and can end it.
	tailHook       func(*fairlogv1.TailRequest, fairlogv1.LogService_TailServer) error
	replicaNodeIDs []uint32 // Of every group.
	// outdatedTenants replace their namesakes in a GetConsumerLag with tenants.
	outdatedTenants map[string]*mockTenant
	issuedTokens    sync.Map // The valid tokens other than mockToken. It needs no mutex.
}

// unaryHook runs before each unary call, without the mutex, and can fail it.
type unaryHook func(ctx context.Context, nodeID uint32, request any) error

// fault changes how a leader handles one append.
type fault struct {
	failure      *fairlogv1.Failure // Replaces the result.
	skipStore    bool
	dropResult   bool
	resetStream  bool
	streamStatus error // Ends an append stream.
	windowBytes  uint32
	withholdLast bool // An upload's last chunk is never granted.
}

type mockTenant struct {
	id              uint64
	groupID         uint32
	startOffset     uint64
	records         []*fairlogv1.Record
	appends         map[string]*mockAppend
	fences          map[string]uint64
	logEpoch        uint64
	epochEndOffsets map[uint64]uint64   // Of the earlier epochs.
	consumer        *fairlogv1.Consumer // The only one, or nil.
}

type mockAppend struct {
	firstOffset uint64
	records     [][]byte
}

type mockNode struct {
	fairlogv1.UnimplementedLogServiceServer
	fairlogv1.UnimplementedClusterServiceServer
	cluster  *mockCluster
	id       uint32
	address  string
	server   *grpc.Server
	isPaused bool // Protected by cluster.mutex.

	isUnlisted   bool // In all routes, like a node that has not been added yet. Protected by cluster.mutex.
	omitsLeaders bool // From its routes, like a node that is cut off from its peers. Protected by cluster.mutex.

	frozenTenants map[string]*mockTenant // If set, the source of its routes. Protected by cluster.mutex.
}

// startCluster starts a cluster with the tenant "a" in group 1 and "b" in group 2.
func startCluster(t testing.TB) *mockCluster {
	return startClusterOn(t, func() (net.Listener, string) {
		listener := listenLocally(t, "127.0.0.1:0")
		reservePort(t, listener)
		return listener, listener.Addr().String()
	})
}

// startMemoryCluster uses no sockets, so it can run under synctest. Its clients need the returned Config.
func startMemoryCluster(t testing.TB) (*mockCluster, client.Config) {
	return new(memoryNetwork).startCluster(t)
}

// memoryNetwork has the newest listener of each address.
type memoryNetwork struct{ listeners sync.Map }

func (n *memoryNetwork) openListener(address string) net.Listener {
	listener := bufconn.Listen(1 << 20)
	n.listeners.Store(address, listener)
	return listener
}

// startCluster is startMemoryCluster for a test that restarts a node.
func (n *memoryNetwork) startCluster(t testing.TB) (*mockCluster, client.Config) {
	listenerCount := 0
	m := startClusterOn(t, func() (net.Listener, string) {
		address := fmt.Sprintf("node%d.invalid:1", listenerCount)
		listenerCount++
		return n.openListener(address), address
	})
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		listener, _ := n.listeners.Load(address)
		return listener.(*bufconn.Listener).DialContext(ctx)
	}
	return m, client.Config{DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)}}
}

func startClusterOn(t testing.TB, openListener func() (_ net.Listener, address string)) *mockCluster {
	m := &mockCluster{
		t: t, leaders: map[uint32]uint32{1: 1, 2: 2}, tenants: map[string]*mockTenant{},
		changed: make(chan struct{}), eventCounts: map[string]int{}, replicaNodeIDs: []uint32{1, 2, 3},
	}
	m.createTenant("a", 1)
	m.createTenant("b", 2)
	for id := uint32(1); id <= mockNodeCount; id++ {
		listener, address := openListener()
		m.nodes[id] = &mockNode{cluster: m, id: id, address: address}
		m.nodes[id].startServer(listener)
	}
	return m
}

func listenLocally(t testing.TB, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	return listener
}

// reservePort keeps a connection on the port of listener until the test ends. The kernel then assigns that port to
// no other test's server after listener is closed, so a stopped node refuses connections.
func reservePort(t testing.TB, listener net.Listener) {
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
}

func (n *mockNode) startServer(listener net.Listener) {
	server := grpc.NewServer(grpc.ForceServerCodecV2(grpccodec.Codec{}), grpc.UnaryInterceptor(n.interceptUnary),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}))
	fairlogv1.RegisterLogServiceServer(server, n)
	fairlogv1.RegisterClusterServiceServer(server, n)
	n.server = server
	go func() { _ = server.Serve(listener) }()
	n.cluster.t.Cleanup(server.Stop)
}

func (m *mockCluster) newClient(config client.Config) *client.Client {
	if config.Endpoints == nil {
		config.Endpoints = []string{m.nodes[3].address}
	}
	if config.Token == "" {
		config.Token = mockToken
	}
	created, err := client.New(context.Background(), config)
	if err != nil {
		m.t.Fatal(err)
	}
	m.t.Cleanup(func() { _ = created.Close() })
	return created
}

// update runs change under the mutex, and wakes everything that waits for the state.
func (m *mockCluster) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
	close(m.changed)
	m.changed = make(chan struct{})
}

// awaitState waits until condition, which runs under the mutex, holds.
func (m *mockCluster) awaitState(ctx context.Context, condition func() bool) error {
	for {
		m.mutex.Lock()
		isMet, changed := condition(), m.changed
		m.mutex.Unlock()
		if isMet {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (m *mockCluster) waitUntil(description string, condition func() bool) {
	m.t.Helper()
	if err := m.awaitState(newContext(m.t), condition); err != nil {
		m.t.Fatalf("wait until %s: %v", description, err)
	}
}

func (m *mockCluster) createTenant(name string, groupID uint32) {
	m.update(func() {
		m.lastTenantID++
		m.tenants[name] = &mockTenant{id: m.lastTenantID, groupID: groupID, appends: map[string]*mockAppend{}, fences: map[string]uint64{}}
	})
}

func (m *mockCluster) setLeader(groupID, nodeID uint32) {
	m.update(func() { m.leaders[groupID] = nodeID })
}

func (m *mockCluster) setIntercept(intercept func(*fairlogv1.AppendRequest) fault) {
	m.update(func() { m.intercept = intercept })
}

// issueToken returns a valid token that differs for each index.
func (m *mockCluster) issueToken(index int32) string {
	token := fmt.Sprint(mockToken, index)
	m.issuedTokens.Store(token, true)
	return token
}

// getToken returns the only bearer token of a call, or "".
func getToken(ctx context.Context) string {
	if values := metadata.ValueFromIncomingContext(ctx, "authorization"); len(values) == 1 {
		if token, isBearer := strings.CutPrefix(values[0], "Bearer "); isBearer {
			return token
		}
	}
	return ""
}

func (m *mockCluster) setUnaryHook(hook unaryHook) {
	m.update(func() { m.unaryHook = hook })
}

// injectFaults applies one fault to each of the next appends.
func (m *mockCluster) injectFaults(faults ...fault) {
	m.setIntercept(func(*fairlogv1.AppendRequest) (next fault) {
		if len(faults) > 0 {
			next, faults = faults[0], faults[1:]
		}
		return next
	})
}

func refuseWith(reason fairlogv1.Reason, retryAfter time.Duration) fault {
	return fault{skipStore: true, failure: fairlogv1.NewRefusal(reason, "injected").WithRetryAfter(retryAfter)}
}

func (m *mockCluster) getEventCount(name string) (count int) {
	m.update(func() { count = m.eventCounts[name] })
	return count
}

func (m *mockCluster) getRequests() (requests []*fairlogv1.AppendRequest) {
	m.update(func() { requests = slices.Clone(m.requests) })
	return requests
}

// getStoredKeys returns the keys of a tenant's appends in log order.
func (m *mockCluster) getStoredKeys(tenant string) (keys []string) {
	m.update(func() {
		for _, record := range m.tenants[tenant].records {
			if record.Offset == record.AppendFirstOffset {
				keys = append(keys, record.IdempotencyKey+string(record.BinaryIdempotencyKey))
			}
		}
	})
	return keys
}

func (n *mockNode) awaitResume(ctx context.Context) error {
	return n.cluster.awaitState(ctx, func() bool { return !n.isPaused })
}

func (n *mockNode) interceptUnary(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if err := n.awaitResume(ctx); err != nil {
		return nil, err
	}
	if _, isIssued := n.cluster.issuedTokens.Load(getToken(ctx)); !isIssued && getToken(ctx) != mockToken {
		return nil, newStatusError(fairlogv1.NewRefusal(fairlogv1.Reason_UNAUTHENTICATED, "wrong token"))
	}
	n.cluster.mutex.Lock()
	hook := n.cluster.unaryHook
	n.cluster.mutex.Unlock()
	if hook != nil {
		if err := hook(ctx, n.id, request); err != nil {
			return nil, err
		}
	}
	return handler(ctx, request)
}

func newStatusError(failure *fairlogv1.Failure) error {
	if failure == nil {
		return nil
	}
	detailed, err := status.New(codes.Unavailable, failure.Message).WithDetails(failure)
	if err != nil {
		return err
	}
	return detailed.Err()
}

// findTenant returns a tenant that the node leads. It requires the mutex.
func (n *mockNode) findTenant(name string, tenantID uint64) (*mockTenant, *fairlogv1.Failure) {
	tenant := n.cluster.tenants[name]
	if tenant == nil || (tenantID != 0 && tenantID != tenant.id) {
		return nil, fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_NOT_FOUND, "no tenant %q", name)
	}
	if leader := n.cluster.leaders[tenant.groupID]; leader != n.id {
		n.cluster.eventCounts["NOT_LEADER"]++
		failure := fairlogv1.NewRefusal(fairlogv1.Reason_NOT_LEADER, "node %d is not the leader", n.id)
		failure.GroupId, failure.LeaderNodeId = tenant.groupID, leader
		return nil, failure
	}
	return tenant, nil
}

func (n *mockNode) GetRoutes(ctx context.Context, request *fairlogv1.GetRoutesRequest) (*fairlogv1.GetRoutesResponse, error) {
	m, response := n.cluster, &fairlogv1.GetRoutesResponse{}
	if err := m.awaitState(ctx, func() bool { return !m.blocksLookups }); err != nil {
		return nil, err
	}
	m.update(func() {
		m.eventCounts["GetRoutes"]++
		for _, node := range m.nodes[1:] {
			if !node.isUnlisted {
				response.Nodes = append(response.Nodes, &fairlogv1.GetRoutesResponse_Node{Id: node.id, GrpcAddress: node.address})
			}
		}
		for groupID, leader := range m.leaders {
			if n.omitsLeaders {
				leader = 0
			}
			response.Groups = append(response.Groups, &fairlogv1.GetRoutesResponse_Group{Id: groupID, LeaderNodeId: leader, ReplicaNodeIds: m.replicaNodeIDs})
		}
		tenants := m.tenants
		if n.frozenTenants != nil {
			tenants = n.frozenTenants
		}
		for _, name := range request.Tenants {
			if tenant := tenants[name]; tenant != nil {
				response.Routes = append(response.Routes, &fairlogv1.GetRoutesResponse_Route{Tenant: name, TenantId: tenant.id, GroupId: tenant.groupID})
			}
		}
	})
	return response, nil
}

func (n *mockNode) GetNodeReport(context.Context, *fairlogv1.GetNodeReportRequest) (*fairlogv1.NodeReport, error) {
	return &fairlogv1.NodeReport{NodeId: n.id}, nil
}

// AddGroups takes effect, and then fails as if its connection were lost.
func (n *mockNode) AddGroups(context.Context, *fairlogv1.AddGroupsRequest) (*fairlogv1.Empty, error) {
	n.cluster.update(func() { n.cluster.eventCounts["AddGroups"]++ })
	return nil, status.Error(codes.Unavailable, "connection reset")
}

func newContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

func newRequest(tenant, key string) client.AppendRequest {
	return client.AppendRequest{Tenant: tenant, Key: key, Records: [][]byte{[]byte("record of " + key)}}
}

func requireEqual[T any](t testing.TB, description string, actual, expected T) {
	t.Helper()
	if actual, expected := fmt.Sprintf("%+v", actual), fmt.Sprintf("%+v", expected); actual != expected {
		t.Fatalf("%s = %.2000s, expected %.2000s", description, actual, expected)
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("error = %v, expected nil", err)
	}
}
