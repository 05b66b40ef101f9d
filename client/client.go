// Package client is the Go SDK of fairlog.
//
// A Client routes each call to the leader of its tenant, batches appends, retries with the same
// idempotency key, and reports exactly one outcome for each append: stored, ErrNotStored,
// ErrOutcomeUnknown or ErrKeyConflict. A Writer pipelines appends in order. docs/client-guide.md is
// the manual.
package client

import (
	"context"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/sdk"
)

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct{ core *sdk.Client }

// New returns a client. It does no I/O: connections are made on first use, so the cluster need not
// be up yet. ctx does not limit the client's lifetime.
func New(ctx context.Context, config Config) (*Client, error) {
	core, err := sdk.New(ctx, config)
	if err != nil {
		return nil, err
	}
	return &Client{core}, nil
}

// Close fails every unfinished call with ErrClosed and its true outcome, waits for their callbacks,
// and closes the connections. It must not be called from a callback.
func (c *Client) Close() error { return c.core.Close() }

// NewKey returns a new idempotency key: a UUIDv7 string. The keys of one process increase.
func NewKey() string { return sdk.NewKey() }

// Append stores request and waits for the outcome. An error matches exactly one of ErrNotStored,
// ErrOutcomeUnknown and ErrKeyConflict. The result has the key even then.
func (c *Client) Append(ctx context.Context, request AppendRequest) (AppendResult, error) {
	return c.core.Append(ctx, request)
}

// AppendRecord appends one record under a new key.
func (c *Client) AppendRecord(ctx context.Context, tenant string, record []byte) (AppendResult, error) {
	return c.Append(ctx, AppendRequest{Tenant: tenant, Records: [][]byte{record}})
}

// AppendAsync starts an append, and blocks only while its tenant's part of the client's buffer is full.
// Concurrent appends can be stored in any order; a Writer keeps their order.
//
// done receives what Append would return. It runs exactly once, on any goroutine, and before
// AppendAsync returns if the append is refused locally. It must not block, because it delays other
// results. A canceled ctx is noticed by a check that runs at least every 100 ms.
func (c *Client) AppendAsync(ctx context.Context, request AppendRequest, done func(AppendResult, error)) {
	c.core.AppendAsync(ctx, request, done)
}

// Read returns committed records. It includes every append that was acknowledged before it began.
func (c *Client) Read(ctx context.Context, request ReadRequest) (ReadResult, error) {
	return c.core.Read(ctx, request)
}

// ReadStream returns committed records of one stream. It includes every append that was acknowledged before it began.
func (c *Client) ReadStream(ctx context.Context, request ReadStreamRequest) (ReadStreamResult, error) {
	return c.core.ReadStream(ctx, request)
}

// Tail follows tenants, with one stream per node, and resumes after any failure of a node with no
// gap or repeat. It calls handle on the calling goroutine, and a slow handle slows the streams.
//
// A batch with Err, such as an *OffsetTrimmedError, ends only that tenant. Tail returns the error
// of handle, of ctx or of the token, or nil once no tenant is left.
func (c *Client) Tail(ctx context.Context, request TailRequest, handle func(TailBatch) error) error {
	return c.core.Tail(ctx, request, handle)
}

// Trim drops the whole appends below offset, and returns the log's new start offset.
func (c *Client) Trim(ctx context.Context, tenant string, offset uint64) (startOffset uint64, err error) {
	return c.TrimToPosition(ctx, tenant, Position{Offset: offset})
}

// TrimToPosition is Trim for a reader's position, and fails unless that is in the tenant's current log.
func (c *Client) TrimToPosition(ctx context.Context, tenant string, position Position) (startOffset uint64, err error) {
	response, err := c.core.ForwardTrim(ctx, &fairlogv1.TrimRequest{
		Tenant: tenant, TenantId: position.TenantID, LogEpoch: position.LogEpoch, Offset: position.Offset,
	})
	return response.GetStartOffset(), err
}

// ResolveKey gives the final outcome of a key. If it is KeyNotStored, no earlier attempt can be
// stored any more, and a new attempt must carry the result's FenceToken.
func (c *Client) ResolveKey(ctx context.Context, request KeyRequest) (KeyResult, error) {
	return c.core.ResolveKey(ctx, request)
}

// LookupKey reports whether a key is stored now. After KeyNotFound, a delayed attempt can still be stored.
func (c *Client) LookupKey(ctx context.Context, request KeyRequest) (KeyResult, error) {
	return c.core.LookupKey(ctx, request)
}

// LoadRoutes looks up the leaders of tenants and connects to them. It is optional, and takes that
// work out of the latency of the first appends. It returns the first error.
func (c *Client) LoadRoutes(ctx context.Context, tenants ...string) error {
	return c.core.LoadRoutes(ctx, tenants...)
}

// Cluster returns the administration API. Its calls go to any node that is up, and return this
// package's errors. A call that changes the cluster is not repeated once it may have had an effect:
// its error then matches ErrOutcomeUnknown.
func (c *Client) Cluster() fairlogv1.ClusterServiceClient { return c.core.Cluster() }

// ConnectNode returns the client's connection to one node, for calls such as GetNodeReport. The
// connection has no retries, and returns plain gRPC errors, which GetFailure accepts. It can be
// replaced while the node is down, so call ConnectNode again for each use.
func (c *Client) ConnectNode(ctx context.Context, nodeID uint32) (grpc.ClientConnInterface, error) {
	return c.core.ConnectNode(ctx, nodeID)
}

// ProbeConnection replaces the connection of ConnectNode if it is half-open, and does not wait for that.
// Call it after a call on that connection has timed out.
func (c *Client) ProbeConnection(nodeID uint32) { c.core.ProbeConnection(nodeID) }
