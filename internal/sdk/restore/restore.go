// Package restore copies tenants from an archive into a cluster. It reads only the bucket, and writes through the API.
package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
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
	// StallTimeout is how long a tenant is retried without progress. 0 selects DefaultStallTimeout. An attempt ends once
	// its node has been silent for half of it.
	StallTimeout time.Duration
	// CheckSuspension, unless it is nil, follows each request that can have suspended the cluster's tokens, also in a
	// cancelled Run. isCommitted is false if the request's outcome is unknown. The calls are not concurrent.
	CheckSuspension func(ctx context.Context, isCommitted bool)

	// The progress, which may be read during Run.
	TenantCount, FinishedCount, SentBytes atomic.Uint64

	clusterState clusterStateSender
}

// Result is the outcome for one tenant.
type Result struct {
	Name string `json:"name"`
	// TenantID differs from ArchivedTenantID if the cluster had used that ID. Saved positions are then refused.
	TenantID         uint64 `json:"tenantId,string"`
	ArchivedTenantID uint64 `json:"archivedTenantId,string"`
	EndOffset        uint64 `json:"endOffset,string"`
	Error            string `json:"error,omitempty"`
	// Loss names the start of the log and what Selection.SkipsGaps has skipped, or is empty.
	Loss string `json:"loss,omitempty"`
	// ChangeTime is that of the newest append, fence or catalog of the selected state, or zero.
	ChangeTime time.Time `json:"-"`
}

// Run restores the tenants of Source. The failure of a tenant does not stop the others. A Result without an Error means
// that the tenant's log and settings were restored from a state that the archive had during the call.
func (r *Restore) Run(ctx context.Context) ([]Result, error) {
	status, err := r.Client.Cluster().GetStatus(ctx, &fairlogv1.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	minVersion := uint32(metadata.MinFormatVersion)
	if r.Source.skipsGaps { // Below it, a repetition without the option would report the shortened log as complete.
		minVersion = metadata.FormatVersion5
	}
	if status.FormatVersion < minVersion {
		return nil, fmt.Errorf("a restore needs format version %d, and the cluster has version %d: upgrade every node first",
			minVersion, status.FormatVersion)
	}
	if err := r.Source.loadPacks(ctx); err != nil {
		return nil, err
	}
	r.TenantCount.Store(uint64(len(r.Source.tenants)))
	r.clusterState.checkSuspension = r.CheckSuspension
	var mutex sync.Mutex
	var results []Result
	firstCatalog := r.Source.getCatalog()
	err = runConcurrently(ctx, tenantsPerNode*len(status.Nodes), r.Source.tenants, func(tenant *archivedTenant) error {
		t := &tenantRestore{Restore: r, archived: tenant, firstCatalog: firstCatalog}
		t.result = Result{Name: tenant.name, ArchivedTenantID: tenant.current.GetId()}
		if err := t.runAttempts(ctx); errors.Is(err, archive.ErrGap) {
			t.result.Error = err.Error() + "; copy the missing objects, or add --skip-gaps for the records above them"
		} else if err != nil {
			t.result.Error = err.Error()
		} else if history := t.state.history; history.Loss != nil {
			t.result.Loss = fmt.Sprintf("it starts at offset %d, and lacks the keys of missing objects: %v", history.Log.Start.Offset, history.Loss)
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

func (r *Restore) getStallTimeout() time.Duration { return cmp.Or(r.StallTimeout, DefaultStallTimeout) }

// tenantRestore is the restore of one tenant.
type tenantRestore struct {
	*Restore
	archived     *archivedTenant
	firstCatalog *indexedCatalog
	result       Result
	leaderNodeID uint32 // From the last refusal.
	calledNodeID uint32 // Of the last stream.
	attemptCount int

	// state is what the attempts copy. It stays the same while its objects exist, so that a running source cannot
	// outdate a tenant that an attempt has finished.
	state archivedState
	// foundOffset is the highest end offset of any state, and sentOffset that of any append that was sent.
	foundOffset, sentOffset uint64
	// redactedOffset is the highest end offset of any append that an earlier state needed and a redaction has removed.
	redactedOffset uint64
}

// isPermanent reports whether a repetition cannot cure err. A missing object can be one that a running cluster has replaced.
func isPermanent(err error) bool {
	_, isUnrestorable := errors.AsType[unrestorableError](err)
	return isUnrestorable || errors.Is(err, archive.ErrCorrupt) || slices.Contains([]fairlogv1.Reason{
		fairlogv1.Reason_ALREADY_EXISTS, fairlogv1.Reason_FAILED_PRECONDITION, fairlogv1.Reason_INVALID_ARGUMENT,
		fairlogv1.Reason_PERMISSION_DENIED, fairlogv1.Reason_UNAUTHENTICATED, fairlogv1.Reason_TENANT_NOT_FOUND,
	}, client.GetFailure(err).GetReason())
}

func (t *tenantRestore) getProgressOffsets() [3]uint64 {
	return [...]uint64{t.result.EndOffset, t.sentOffset, t.redactedOffset}
}

func (t *tenantRestore) runAttempts(ctx context.Context) error {
	var stalledAt time.Time
	for ; ; t.attemptCount++ {
		previousOffsets := t.getProgressOffsets()
		err := t.runAttempt(ctx)
		if t.attemptCount == 0 || previousOffsets != t.getProgressOffsets() {
			stalledAt = time.Now()
		}
		if err == nil || isPermanent(err) || time.Since(stalledAt) > t.getStallTimeout() {
			return err
		}
		if errors.Is(err, errNodeSilent) {
			t.Client.ProbeConnection(t.calledNodeID)
		}
		if errors.Is(err, objectstore.ErrNotFound) {
			t.state = archivedState{}
			if err := t.Source.replaceDeletedPacks(ctx, t.result.ArchivedTenantID); err != nil {
				return err
			}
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
func (t *tenantRestore) openStream(w watchdog) (logStream, error) {
	stream := logStream{watchdog: w}
	routes, err := t.Client.Cluster().GetRoutes(w.ctx, &fairlogv1.GetRoutesRequest{Tenants: []string{t.result.Name}})
	if err != nil || len(routes.Groups) == 0 {
		return stream, cmp.Or(err, errors.New("the tenant has been deleted"))
	}
	nodeIDs := routes.Groups[0].ReplicaNodeIds
	t.calledNodeID = cmp.Or(t.leaderNodeID, routes.Groups[0].LeaderNodeId, nodeIDs[t.attemptCount%len(nodeIDs)])
	err = w.runStep(func() error {
		connection, err := t.Client.ConnectNode(w.ctx, t.calledNodeID)
		if err == nil {
			stream.call, err = fairlogv1.NewClusterServiceClient(connection).RestoreLog(w.ctx)
		}
		return err
	})
	return stream, err
}

// selectState finds a state, and creates the tenant or gives an unfinished one its settings.
func (t *tenantRestore) selectState(ctx context.Context) error {
	state, err := t.Source.findState(t.archived)
	if err != nil {
		return err
	}
	if endOffset := state.history.Log.EndOffset; endOffset < t.foundOffset {
		return fmt.Errorf("an object is missing: the others end at offset %d, expected at least %d", endOffset, t.foundOffset)
	}
	t.result.ArchivedTenantID, t.foundOffset = state.entry.Id, state.history.Log.EndOffset
	log := &state.history.Log
	t.result.ChangeTime = time.Unix(0, max(state.catalog.Time, log.Timeline.Cuts.FindDate(log.LastTime)))
	for _, catalog := range []*indexedCatalog{t.firstCatalog, state.catalog} {
		if err := t.clusterState.sendCatalog(ctx, t.Client.Cluster(), t.Source.ID, catalog); err != nil {
			return err
		}
	}
	if err := t.declareState(ctx, state); err != nil {
		return err
	}
	t.state = state
	return nil
}

// declareState fails if the cluster has finished the restore of another state.
func (t *tenantRestore) declareState(ctx context.Context, state archivedState) error {
	entry, err := t.Source.encodeEntry(state)
	if err != nil {
		return err
	}
	tenant, err := t.Client.Cluster().RestoreTenant(ctx, &fairlogv1.RestoreTenantRequest{Tenant: entry, NextId: state.catalog.NextId})
	if err != nil {
		return err
	}
	if t.result.TenantID != 0 && t.result.TenantID != tenant.TenantId {
		return newUnrestorableError("it has been deleted in this cluster during the restore; repeat the restore")
	}
	t.result.TenantID = tenant.TenantId
	return nil
}

func (t *tenantRestore) runAttempt(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if t.state.history == nil {
		if err := t.selectState(ctx); err != nil {
			return err
		}
	}
	stream, err := t.openStream(watchdog{ctx: ctx, cancel: cancel, timeout: t.getStallTimeout() / 2})
	if err != nil {
		return err
	}
	response, err := stream.receiveResponse(stream.sendRequest(&fairlogv1.RestoreLogRequest{TenantId: t.result.TenantID}))
	if err == nil && !response.Complete {
		t.result.EndOffset = response.EndOffset
		response, err = stream.receiveResponse(t.sendHistory(ctx, stream, t.state.history, response.FormatVersion))
	}
	if err != nil {
		return err
	}
	t.result.EndOffset = response.EndOffset
	return t.declareState(ctx, t.state) // An earlier or a concurrent run can have filled the log.
}

// download is the content of a block. appends is nil for a page of keys.
type download struct {
	data      []byte
	appends   []record.Append
	err       error
	redaction archive.Redaction
}

func (d *download) hasStreams() bool {
	if d.appends == nil {
		return keyindex.IsStreamsPage(d.data)
	}
	return slices.ContainsFunc(d.appends, func(stored record.Append) bool { return stored.HasStreams() })
}

// startDownloads returns the downloads of the blocks from offset on, in order.
func (t *tenantRestore) startDownloads(ctx context.Context, history *archive.History, offset uint64) <-chan chan download {
	downloads := make(chan chan download, prefetchedBlockCount)
	retrying := t.Source.archive.WithRetries(archive.ScanAttemptCount) // The next attempt would send every page of keys again.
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
					d.data, d.err = retrying.ReadKeyPage(block)
				} else if err == nil {
					d.data, d.appends, d.redaction, d.err = retrying.ReadAppendsAndRedaction(block)
				}
				finished <- d
			}()
		}
	}()
	return downloads
}

// checkRedaction fails if the selected state needs a record or a key that redaction has removed. A running source can
// have done so after the selection, so the next attempt selects a state again.
func (t *tenantRestore) checkRedaction(redaction archive.Redaction) error {
	if redaction.IsPermittedBy(&t.state.history.Log) {
		return nil
	}
	err := fmt.Errorf("the selected state needs records or keys below offset %d, which the archived cluster has deleted", redaction.EndOffset)
	if redaction.EndOffset <= t.redactedOffset {
		return unrestorableError{err}
	}
	t.redactedOffset, t.state = redaction.EndOffset, archivedState{}
	return err
}

func (t *tenantRestore) sendHistory(ctx context.Context, stream logStream, history *archive.History, formatVersion uint32) error {
	if failure := metadata.CheckRestoredLogFormat(formatVersion); failure != nil && history.Log.NeedsFormatVersion5() {
		return unrestorableError{errors.New(failure.Message)}
	}
	offset := t.result.EndOffset
	for finished := range t.startDownloads(ctx, history, offset) {
		d := <-finished
		if failure := metadata.CheckStreamFormat(formatVersion); failure != nil && d.hasStreams() { // An earlier release would not notice.
			return unrestorableError{errors.New(failure.Message)}
		}
		if d.err == nil && d.appends == nil && d.data != nil {
			d.data, d.err = nil, stream.sendRequest(&fairlogv1.RestoreLogRequest{KeyPage: d.data})
		}
		if err := cmp.Or(d.err, t.checkRedaction(d.redaction)); err != nil {
			return err
		}
		for index := range d.appends {
			if stored := &d.appends[index]; stored.FirstOffset < offset {
				d.data = d.data[stored.GetStoredSize():]
			} else {
				offset = stored.GetEndOffset()
			}
		}
		for data := range slices.Chunk(d.data, archive.BlockBytes) {
			if err := stream.sendRequest(&fairlogv1.RestoreLogRequest{Appends: data}); err != nil {
				return err
			}
			t.SentBytes.Add(uint64(len(data)))
		}
		t.sentOffset = max(t.sentOffset, offset)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	for _, page := range history.FloorPages {
		if err := stream.sendRequest(&fairlogv1.RestoreLogRequest{KeyPage: page}); err != nil {
			return err
		}
	}
	description, ages := history.Log.Encode(formatVersion)
	return stream.sendRequest(&fairlogv1.RestoreLogRequest{Log: description, Ages: ages})
}
