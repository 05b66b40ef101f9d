// Package restore copies tenants from an archive into a cluster. It reads only the bucket, and writes through the API.
package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/engine/archive"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

const (
	// tenantsPerNode is the number of concurrent restores for each node of the cluster.
	tenantsPerNode = 8
	// prefetchedBlockCount is the number of concurrent downloads of one tenant.
	prefetchedBlockCount = 8
	retryDelay           = 250 * time.Millisecond
	// DefaultStallTimeout is the default of Restore.StallTimeout.
	DefaultStallTimeout = time.Minute
)

// Restore is one run. An interrupted one continues when it is repeated.
type Restore struct {
	Source *Source
	Client *client.Client
	// StallTimeout is how long a tenant is retried without progress. 0 selects DefaultStallTimeout.
	StallTimeout time.Duration

	// The progress, which may be read during Run.
	TenantCount, FinishedCount, SentBytes atomic.Uint64
}

// Result is the outcome for one tenant.
type Result struct {
	Name string `json:"name"`
	// TenantID differs from ArchivedTenantID if the cluster had used that ID. Saved positions are then refused.
	TenantID         uint64 `json:"tenantId,string"`
	ArchivedTenantID uint64 `json:"archivedTenantId,string"`
	EndOffset        uint64 `json:"endOffset,string"`
	Error            string `json:"error,omitempty"`
}

// Run restores the tenants of Source. The failure of a tenant does not stop the others.
func (r *Restore) Run(ctx context.Context) ([]Result, error) {
	routes, err := r.Client.Cluster().GetRoutes(ctx, &fairlogv1.GetRoutesRequest{})
	if err != nil {
		return nil, err
	}
	tenants, err := r.Source.loadTenants(ctx)
	if err != nil {
		return nil, err
	}
	r.TenantCount.Store(uint64(len(tenants)))
	var mutex sync.Mutex
	var results []Result
	err = runConcurrently(ctx, tenantsPerNode*len(routes.Nodes), tenants, func(tenant *archivedTenant) error {
		t := &tenantRestore{Restore: r, archived: tenant, result: Result{Name: tenant.Name, ArchivedTenantID: tenant.Id}}
		if err := t.runAttempts(ctx); err != nil {
			t.result.Error = err.Error()
		}
		r.FinishedCount.Add(1)
		mutex.Lock()
		defer mutex.Unlock()
		results = append(results, t.result)
		return nil
	})
	slices.SortFunc(results, func(a, b Result) int { return cmp.Compare(a.Name, b.Name) })
	return results, err
}

// tenantRestore is the restore of one tenant.
type tenantRestore struct {
	*Restore
	archived     *archivedTenant
	result       Result
	leaderNodeID uint32 // From the last refusal.
	attemptCount int
}

// isPermanent reports whether a repetition cannot cure err. A missing object can be one that a running cluster has replaced.
func isPermanent(err error) bool {
	return errors.Is(err, archive.ErrCorrupt) || slices.Contains([]fairlogv1.Reason{
		fairlogv1.Reason_ALREADY_EXISTS, fairlogv1.Reason_FAILED_PRECONDITION, fairlogv1.Reason_INVALID_ARGUMENT,
		fairlogv1.Reason_PERMISSION_DENIED, fairlogv1.Reason_UNAUTHENTICATED, fairlogv1.Reason_TENANT_NOT_FOUND,
	}, client.GetFailure(err).GetReason())
}

func (t *tenantRestore) runAttempts(ctx context.Context) error {
	if metadata.IsRestoring(t.archived.Tenant) {
		return fmt.Errorf("its restore from archive %s had not finished, so use that archive", t.archived.Origin.ArchiveId)
	}
	var stalledAt time.Time
	for ; ; t.attemptCount++ {
		previousOffset := t.result.EndOffset
		err := t.runAttempt(ctx)
		if t.attemptCount == 0 || t.result.EndOffset > previousOffset {
			stalledAt = time.Now()
		}
		if err == nil || isPermanent(err) || time.Since(stalledAt) > cmp.Or(t.StallTimeout, DefaultStallTimeout) {
			return err
		}
		delay, previousNodeID := retryDelay, t.leaderNodeID
		if t.leaderNodeID = client.GetFailure(err).GetLeaderNodeId(); t.leaderNodeID != 0 && previousNodeID == 0 {
			delay = 0
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// openStream calls the node that probably leads the tenant.
func (t *tenantRestore) openStream(ctx context.Context) (fairlogv1.ClusterService_RestoreLogClient, error) {
	routes, err := t.Client.Cluster().GetRoutes(ctx, &fairlogv1.GetRoutesRequest{Tenants: []string{t.result.Name}})
	if err != nil || len(routes.Groups) == 0 {
		return nil, cmp.Or(err, errors.New("the tenant has been deleted"))
	}
	nodeIDs := routes.Groups[0].ReplicaNodeIds
	connection, err := t.Client.ConnectNode(ctx,
		cmp.Or(t.leaderNodeID, routes.Groups[0].LeaderNodeId, nodeIDs[t.attemptCount%len(nodeIDs)]))
	if err != nil {
		return nil, err
	}
	return fairlogv1.NewClusterServiceClient(connection).RestoreLog(ctx)
}

func (t *tenantRestore) runAttempt(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	history, err := t.Source.archive.FindHistory(t.archived.Tenant, t.archived.packed)
	if err == nil && t.result.TenantID == 0 {
		err = t.createTenant(ctx)
	}
	if err != nil {
		return err
	}
	stream, err := t.openStream(ctx)
	if err != nil {
		return err
	}
	// receiveResponse follows requests whose result is sendErr. After io.EOF, the stream has the cause.
	receiveResponse := func(sendErr error) (isComplete bool, err error) {
		if sendErr != nil && sendErr != io.EOF { //nolint:errorlint // A download's error can wrap io.EOF.
			return false, sendErr
		}
		response, err := stream.Recv()
		t.result.EndOffset = max(t.result.EndOffset, response.GetEndOffset())
		return response.GetComplete(), err
	}
	if isComplete, err := receiveResponse(stream.Send(&fairlogv1.RestoreLogRequest{TenantId: t.result.TenantID})); isComplete || err != nil {
		return err
	}
	_, err = receiveResponse(t.sendHistory(ctx, stream, history))
	return err
}

func (t *tenantRestore) createTenant(ctx context.Context) error {
	entry, err := t.Source.encodeEntry(t.archived.Tenant)
	if err != nil {
		return err
	}
	created, err := t.Client.Cluster().RestoreTenant(ctx,
		&fairlogv1.RestoreTenantRequest{Tenant: entry, NextId: t.Source.Catalog.NextId})
	t.result.TenantID = created.GetTenantId()
	return err
}

// download is the content of a block. appends is nil for a page of keys.
type download struct {
	data    []byte
	appends []record.Append
	err     error
}

// startDownloads returns the downloads of the blocks from offset on, in order.
func (t *tenantRestore) startDownloads(ctx context.Context, history *archive.History, offset uint64) <-chan chan download {
	downloads := make(chan chan download, prefetchedBlockCount)
	go func() {
		defer close(downloads)
		for block, err := range history.IterateBlocks(offset) {
			finished := make(chan download, 1)
			select {
			case downloads <- finished:
			case <-ctx.Done():
				return
			}
			go func() {
				d := download{err: err}
				if err == nil && block.Start == nil {
					d.data, d.err = t.Source.archive.ReadKeyPage(block)
				} else if err == nil {
					d.data, d.appends, d.err = t.Source.archive.ReadAppends(block)
				}
				finished <- d
			}()
		}
	}()
	return downloads
}

func (t *tenantRestore) sendHistory(
	ctx context.Context, stream fairlogv1.ClusterService_RestoreLogClient, history *archive.History,
) error {
	offset := t.result.EndOffset
	for finished := range t.startDownloads(ctx, history, offset) {
		d := <-finished
		if d.err == nil && d.appends == nil && d.data != nil {
			d.data, d.err = nil, stream.Send(&fairlogv1.RestoreLogRequest{KeyPage: d.data})
		}
		if d.err != nil {
			return d.err
		}
		for index := range d.appends {
			if stored := &d.appends[index]; stored.FirstOffset < offset {
				d.data = d.data[stored.GetStoredSize():]
			} else {
				offset = stored.GetEndOffset()
			}
		}
		for data := range slices.Chunk(d.data, archive.BlockBytes) {
			if err := stream.Send(&fairlogv1.RestoreLogRequest{Appends: data}); err != nil {
				return err
			}
			t.SentBytes.Add(uint64(len(data)))
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return stream.Send(&fairlogv1.RestoreLogRequest{Log: history.Log.Encode(nil), Ages: history.Ages})
}
