// Package unary makes unary gRPC and HTTP calls for `fairlog bench`. It sends what a stock client sends, but without
// the stock libraries' stacks, which cost about as much CPU per call as the server under test.
package unary

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/sdk"
)

const (
	// maxAppendCount bounds a client's appends in flight. At the bound, AppendAsync blocks.
	maxAppendCount = 256
	// retryDelay is the wait after a failure without a retry hint, and after each redirect but the first.
	retryDelay       = 10 * time.Millisecond
	maxResponseBytes = 128 << 20
)

// Node is one node of the cluster.
type Node struct {
	ID                       uint32
	GRPCAddress, HTTPAddress string
}

// Config configures a Client.
type Config struct {
	IsHTTP bool // HTTP/1.1 with a connection for each call in flight, instead of gRPC with one for each node.
	// MaxHTTPConnectionCount bounds the connections to each node.
	MaxHTTPConnectionCount int
	Token                  string
	TLS                    *tls.Config // nil for plaintext.
	Nodes                  []Node
	// LeaderIDs has the ID of the leader's node for every tenant that the client will call.
	LeaderIDs map[string]uint32
}

type message interface {
	proto.Message
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(data []byte) error
}

// transport reaches one node. It is safe for concurrent use.
type transport interface {
	// connect opens a connection for later calls.
	connect(deadline time.Time) error
	// invoke fills response or returns a failure. request is an AppendRequest, a ReadRequest or a KeyRequest.
	invoke(deadline time.Time, request, response message) *fairlogv1.Failure
}

// Client sends each call to its tenant's leader, and follows redirects. Every request must have a Retry policy, whose
// Timeout ends an attempt. A call's context is ignored. It is safe for concurrent use.
type Client struct {
	config      Config
	lifetime    context.Context
	close       context.CancelFunc
	transports  []transport              // As config.Nodes.
	routes      map[string]*atomic.Int32 // By tenant, an index in transports.
	appendSlots chan struct{}
}

// New returns a client that is connected to its tenants' leaders.
func New(config Config, connectTimeout time.Duration) (*Client, error) {
	c := &Client{config: config, routes: map[string]*atomic.Int32{}, appendSlots: make(chan struct{}, maxAppendCount)}
	c.lifetime, c.close = context.WithCancel(context.Background())
	for _, node := range config.Nodes {
		if config.IsHTTP {
			c.transports = append(c.transports, newHTTPTransport(c, node.HTTPAddress))
		} else {
			c.transports = append(c.transports, &grpcTransport{client: c, address: node.GRPCAddress})
		}
	}
	isConnected := make([]bool, len(c.transports))
	for tenant, leaderID := range config.LeaderIDs {
		index := max(0, c.findNode(leaderID))
		c.routes[tenant] = new(atomic.Int32)
		c.routes[tenant].Store(index)
		if !isConnected[index] {
			if err := c.transports[index].connect(time.Now().Add(connectTimeout)); err != nil {
				c.close()
				return nil, err
			}
			isConnected[index] = true
		}
	}
	return c, nil
}

// Close closes the connections, which ends the calls in flight.
func (c *Client) Close() error {
	c.close()
	return nil
}

// findNode returns -1 for an unknown nodeID.
func (c *Client) findNode(nodeID uint32) int32 {
	return int32(slices.IndexFunc(c.config.Nodes, func(node Node) bool { return node.ID == nodeID }))
}

// socket is a connection that also closes with its client.
type socket struct {
	net.Conn
	detach func() bool
}

func (s socket) close() {
	s.detach()
	_ = s.Close()
}

func (c *Client) dial(address, applicationProtocol string, deadline time.Time) (socket, error) {
	dialer := &net.Dialer{Deadline: deadline}
	dial := dialer.DialContext
	if c.config.TLS != nil {
		config := c.config.TLS.Clone()
		config.NextProtos = []string{applicationProtocol}
		dial = (&tls.Dialer{NetDialer: dialer, Config: config}).DialContext
	}
	connection, err := dial(c.lifetime, "tcp", address)
	if err != nil {
		return socket{}, err
	}
	return socket{Conn: connection, detach: context.AfterFunc(c.lifetime, func() { _ = connection.Close() })}, nil
}

// newDialFailure is a redirect without a leader, because nothing was sent and another node may lead.
func newDialFailure(err error) *fairlogv1.Failure {
	return &fairlogv1.Failure{Outcome: fairlogv1.Outcome_NOT_STORED, Reason: fairlogv1.Reason_NOT_LEADER, Message: err.Error()}
}

// call makes the attempts of policy. Its outcome is unknown if that of any attempt was.
func (c *Client) call(tenant string, policy *client.RetryPolicy, request, response message) error {
	isUnknown := false
	for attemptCount := 1; ; attemptCount++ {
		failure := c.makeAttempt(c.routes[tenant], time.Now().Add(policy.Timeout), request, response)
		if failure == nil {
			return nil
		}
		if isUnknown = isUnknown || failure.Outcome != fairlogv1.Outcome_NOT_STORED; isUnknown {
			failure.Outcome = fairlogv1.Outcome_UNKNOWN
		}
		delay := max(retryDelay, failure.GetRetryAfter().AsDuration())
		if policy.IgnoreRetryAfter {
			delay = 0
		}
		if attemptCount >= policy.Attempts || !sdk.IsTransient(failure.Reason) || !c.sleep(delay) {
			return client.NewError(failure)
		}
	}
}

// makeAttempt follows redirects until deadline.
func (c *Client) makeAttempt(route *atomic.Int32, deadline time.Time, request, response message) *fairlogv1.Failure {
	for delay := time.Duration(0); ; delay = retryDelay {
		index := route.Load()
		failure := c.transports[index].invoke(deadline, request, response)
		if failure == nil || failure.Reason == fairlogv1.Reason_THROTTLED || !sdk.IsTransient(failure.Reason) {
			return failure
		}
		nextIndex := c.findNode(failure.LeaderNodeId)
		if nextIndex < 0 {
			nextIndex = (index + 1) % int32(len(c.transports))
		}
		route.CompareAndSwap(index, nextIndex)
		isRedirect := failure.Reason == fairlogv1.Reason_NOT_LEADER && failure.Outcome == fairlogv1.Outcome_NOT_STORED
		if !isRedirect || time.Until(deadline) <= retryDelay+delay || !c.sleep(delay) {
			return failure
		}
	}
}

// sleep returns false if the client is closed.
func (c *Client) sleep(duration time.Duration) bool {
	select {
	case <-c.lifetime.Done():
	case <-time.After(duration):
	}
	return c.lifetime.Err() == nil
}

// AppendAsync sends the request's Tenant, Key, Records and Bulk, and calls done on another goroutine.
func (c *Client) AppendAsync(_ context.Context, request client.AppendRequest, done func(client.AppendResult, error)) {
	call := &struct {
		request  fairlogv1.AppendRequest
		response fairlogv1.AppendResponse
	}{request: fairlogv1.AppendRequest{Tenant: request.Tenant, IdempotencyKey: request.Key, Records: request.Records, Bulk: request.Bulk}}
	policy := request.Retry
	c.appendSlots <- struct{}{}
	go func() {
		err := c.call(call.request.Tenant, policy, &call.request, &call.response)
		<-c.appendSlots
		done(client.AppendResult{FirstOffset: call.response.FirstOffset, RecordCount: call.response.RecordCount}, err)
	}()
}

// Read returns the offsets, keys and data of a page.
func (c *Client) Read(_ context.Context, request client.ReadRequest) (client.ReadResult, error) {
	var response fairlogv1.ReadResponse
	err := c.call(request.Tenant, request.Retry, &fairlogv1.ReadRequest{
		Tenant: request.Tenant, Offset: max(request.Offset, request.Position.Offset), LogEpoch: request.Position.LogEpoch, MaxBytes: uint32(request.MaxBytes),
	}, &response)
	result := client.ReadResult{NextOffset: response.NextOffset, StartOffset: response.StartOffset, EndOffset: response.EndOffset}
	for _, record := range response.Records {
		result.Records = append(result.Records, client.Record{
			Offset: record.Offset, Data: record.Data, Key: record.IdempotencyKey,
			AppendFirstOffset: record.AppendFirstOffset, AppendRecordCount: record.AppendRecordCount,
		})
	}
	return result, err
}

// LookupKey returns the state and the offsets of a key.
func (c *Client) LookupKey(_ context.Context, request client.KeyRequest) (client.KeyResult, error) {
	var response fairlogv1.KeyResponse
	err := c.call(request.Tenant, request.Retry, &fairlogv1.KeyRequest{Tenant: request.Tenant, IdempotencyKey: request.Key}, &response)
	return client.KeyResult{State: response.State, FirstOffset: response.FirstOffset, RecordCount: response.RecordCount}, err
}
