// Package mocknode is an in-memory, single-node gRPC server for tests of the command-line client.
// It has one log, that of TenantName.
package mocknode

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// The only tenant, and the only token that GetRoutes accepts.
const (
	TenantName = "payments"
	Token      = "mock-token"
)

// Options configures a Node.
type Options struct {
	// HandleAppend, if set, is called for each append attempt. store performs the append.
	HandleAppend func(request *fairlogv1.AppendRequest, store func() *fairlogv1.AppendResult) *fairlogv1.AppendResult
	// CheckRead, if set, can refuse a Read.
	CheckRead func(request *fairlogv1.ReadRequest) *fairlogv1.Failure
	// RenewsAppendMarkers fences the result of importkey.DeriveAppendMarker with each append, as format version 3 does.
	RenewsAppendMarkers bool
	// CheckLookup, if set, can refuse a LookupKey.
	CheckLookup func(request *fairlogv1.KeyRequest) *fairlogv1.Failure
	// CheckResolve, if set, can refuse a ResolveKey.
	CheckResolve func() *fairlogv1.Failure
	// OnTail, if set, is called at the start of each Tail.
	OnTail func()
	// HandleCluster, if set, answers the ClusterService methods other than GetRoutes.
	HandleCluster func(method string, request any) (any, error)
}

// Node is a running server. It is safe for concurrent use.
type Node struct {
	fairlogv1.UnimplementedLogServiceServer
	fairlogv1.UnimplementedClusterServiceServer
	Address string
	options Options

	mutex       sync.Mutex // Protects the fields below.
	records     []*fairlogv1.Record
	startOffset uint64
	keys        map[string]keyEntry
	appended    chan struct{} // Closed and replaced by each append.
	keyHorizon  time.Time
	// epochEndOffsets has the end of each epoch before the current one. The first epoch is 1.
	epochEndOffsets []uint64
}

// Start serves on a free loopback port until the test ends.
func Start(t testing.TB, options Options) *Node {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatalf("listen on loopback: %v", err)
	}
	node := &Node{Address: listener.Addr().String(), options: options, keys: map[string]keyEntry{}, appended: make(chan struct{})}
	server := grpc.NewServer(grpc.UnaryInterceptor(node.interceptCall))
	fairlogv1.RegisterLogServiceServer(server, node)
	fairlogv1.RegisterClusterServiceServer(server, node)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return node
}

func (n *Node) interceptCall(ctx context.Context, request any, call *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	response, err := handle(ctx, request)
	if status.Code(err) == codes.Unimplemented && n.options.HandleCluster != nil {
		return n.options.HandleCluster(call.FullMethod, request)
	}
	return response, err
}

// NewError returns a gRPC error that carries failure.
func NewError(failure *fairlogv1.Failure) error {
	detailed, err := status.New(codes.FailedPrecondition, failure.Message).WithDetails(failure)
	if err != nil {
		return err
	}
	return detailed.Err()
}

// GetRoutes checks the token, and routes TenantName to this node.
func (n *Node) GetRoutes(ctx context.Context, request *fairlogv1.GetRoutesRequest) (*fairlogv1.GetRoutesResponse, error) {
	if !slices.Contains(metadata.ValueFromIncomingContext(ctx, "authorization"), "Bearer "+Token) {
		return nil, NewError(fairlogv1.NewRefusal(fairlogv1.Reason_UNAUTHENTICATED, "the token is invalid"))
	}
	response := &fairlogv1.GetRoutesResponse{Nodes: []*fairlogv1.GetRoutesResponse_Node{{Id: 1, GrpcAddress: n.Address}}}
	if slices.Contains(request.Tenants, TenantName) {
		response.Groups = []*fairlogv1.GetRoutesResponse_Group{{Id: 1, LeaderNodeId: 1, ReplicaNodeIds: []uint32{1}}}
		response.Routes = []*fairlogv1.GetRoutesResponse_Route{{Tenant: TenantName, TenantId: 1, GroupId: 1}}
	}
	return response, nil
}

// GetRecords returns the data of every record, trimmed ones included.
func (n *Node) GetRecords() []string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var records []string
	for _, record := range n.records {
		records = append(records, string(record.Data))
	}
	return records
}

// WaitForRecords blocks until the log has recordCount records.
func (n *Node) WaitForRecords(ctx context.Context, recordCount int) error {
	for {
		n.mutex.Lock()
		reached, appended := len(n.records) >= recordCount, n.appended
		n.mutex.Unlock()
		if reached {
			return nil
		}
		select {
		case <-appended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
