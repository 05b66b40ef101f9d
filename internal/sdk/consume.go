package sdk

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

const (
	defaultCommitInterval = time.Second
	// finalCommitTimeout limits the commits with which Consume ends.
	finalCommitTimeout = 10 * time.Second
	// maxPutCount limits the concurrent puts of one Consume outside batches. A put stops counting after maxPutCountTime, so that
	// the tenants of a group without a leader do not stop the commits of the others.
	maxPutCount     = 128
	maxPutCountTime = time.Second
	// maxCheckedClaimCount is the number of claims that are read to tell whether another worker has replaced this one.
	maxCheckedClaimCount = 16
	// maxCreationDelay limits the wait of a new consumer for the takeovers of existing ones, whose groups can lose their leaders.
	// A predecessor that finds the new consumer must see that it has lost its tenants, or it would take this one over.
	maxCreationDelay = time.Second
)

// ConsumeRequest selects what Consume processes. It needs Tenants, TenantPrefix or AllTenants.
type ConsumeRequest struct {
	// Consumer is the name under which the positions are stored. A tenant without it starts at its oldest retained record.
	Consumer string
	// Tenants excludes the other selections.
	Tenants []string
	// TenantPrefix selects the token's tenants whose names start with it, including new ones. AllTenants selects every one.
	TenantPrefix string
	AllTenants   bool
	// PartIndex, from 0, selects one of PartCount parts of the tenants, so that PartCount workers share them.
	PartIndex, PartCount uint32
	// StreamPrefix, if set, selects the records whose stream starts with it.
	StreamPrefix string
	// MaxBytes limits a batch, as in ReadRequest.
	MaxBytes int
	// CommitInterval is the shortest time between two commits of one tenant. The default is 1 s.
	CommitInterval time.Duration
	// OnTenantError receives an error that ends one tenant: a *GenerationMismatchError if another worker has taken it over,
	// an *OffsetTrimmedError, a *PositionDiscardedError or ErrTenantNotFound. If it returns nil, the other tenants continue.
	// By default Consume returns the error, except that of a deleted tenant which Tenants does not name.
	OnTenantError func(tenant string, err error) error
}

// ErrNotCommitted means that Consume has ended without its last commit of a tenant. The next worker repeats those records.
var ErrNotCommitted = errors.New("the last position was not committed")

// PartialBatchError ends Consume like Err, but first commits the position after the first HandledCount records of the batch.
type PartialBatchError struct {
	HandledCount int
	Err          error
}

func (e *PartialBatchError) Error() string { return fmt.Sprint(e.Err) }
func (e *PartialBatchError) Unwrap() error { return e.Err }

// Consume calls handle for the records from the consumer's positions on, and commits the position after each batch for
// which handle has returned nil. So each record is handled at least once, and a tenant's records in order.
//
// It first takes each tenant over, which fences the previous worker at its next commit. It calls handle on the calling
// goroutine, and only with records. It returns the error of handle, of ctx, of the token or of a tenant, after a last commit.
func (c *Client) Consume(ctx context.Context, request ConsumeRequest, handle func(TailBatch) error) error {
	if failure := fairlogv1.ValidateConsumerName(request.Consumer); failure != nil {
		return NewError(failure)
	}
	if request.CommitInterval < 0 {
		return newArgumentError("CommitInterval is %v, expected 0 or more", request.CommitInterval)
	}
	if len(request.Tenants) > 0 && (request.TenantPrefix != "" || request.AllTenants || request.PartCount != 0) {
		return newArgumentError("consume has Tenants, expected no TenantPrefix, AllTenants or PartCount")
	}
	tailRequest := TailRequest{
		Positions: map[string]Position{}, Consumer: request.Consumer, TenantPrefix: request.TenantPrefix, AllTenants: request.AllTenants,
		PartIndex: request.PartIndex, PartCount: request.PartCount, StreamPrefix: request.StreamPrefix, MaxBytes: request.MaxBytes,
	}
	for _, tenant := range request.Tenants {
		tailRequest.Positions[tenant] = Position{}
	}
	tailContext, cancelTail := context.WithCancel(ctx)
	defer cancelTail()
	commitContext, cancelCommits := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelCommits()
	w := &consumeWorker{
		client: c, request: request, handle: handle, commitContext: commitContext,
		batcher:  &putBatcher{client: c, ctx: commitContext},
		putSlots: make(chan struct{}, maxPutCount), claims: map[string]*tenantClaim{},
	}
	var err error
	if w.tail, err = c.newTail(tailContext, tailRequest, w.handleBatch); err != nil {
		return err
	}
	w.tail.discovery.startTenant = w.startTenant
	err = w.tail.run()
	cancelTail()
	defer time.AfterFunc(finalCommitTimeout, cancelCommits).Stop()
	w.goroutines.Wait()
	if w.finalError != nil {
		return errors.Join(err, w.finalError)
	}
	return err
}

// consumeWorker is the state of one Consume call.
type consumeWorker struct {
	client        *Client
	request       ConsumeRequest
	handle        func(TailBatch) error
	tail          *tail
	commitContext context.Context // Outlasts the tail.
	batcher       *putBatcher
	putSlots      chan struct{}
	goroutines    sync.WaitGroup

	// Only the tail's goroutine uses these.
	claims       map[string]*tenantClaim
	latestClaims []*tenantClaim // Including ended ones. Its elements are never overwritten.
	// takeoverCount counts the running takeovers of existing consumers. takeoversEnded is closed when it returns to 0.
	takeoverCount  int
	takeoversEnded chan struct{}

	mutex      sync.Mutex
	finalError error // Of the first commit that has failed after the tail's end.
}

// tenantClaim is a tenant that the worker has taken over.
type tenantClaim struct {
	tenant string
	// The result of the last put, and its time. Only the running commitPositions changes them, and holds putMutex for its put.
	putMutex   sync.Mutex
	committed  Consumer
	commitTime time.Time

	// Protected by consumeWorker.mutex.
	handled      Position
	isCommitting bool  // commitPositions runs.
	err          error // Of a commit. No other follows it.
}

// putPosition repeats a put, with one key, until its outcome is known or ctx ends.
func (w *consumeWorker) putPosition(ctx context.Context, current Consumer, position Position) (Consumer, error) {
	key := rand.Text()
	if stored := w.batcher.tryPut(ctx, &fairlogv1.PutConsumerRequest{
		Tenant: current.Tenant, Name: current.Name, ExpectedGeneration: current.Generation, IdempotencyKey: key,
		TenantId: position.TenantID, LogEpoch: position.LogEpoch, Offset: position.Offset,
	}); stored != nil {
		return convertConsumer(stored), nil
	}
	select {
	case w.putSlots <- struct{}{}:
		releaseSlot := sync.OnceFunc(func() { <-w.putSlots })
		defer releaseSlot()
		defer time.AfterFunc(maxPutCountTime, releaseSlot).Stop()
	case <-ctx.Done():
	}
	return w.client.PutConsumer(ctx, PutConsumerRequest{
		Tenant: current.Tenant, Name: current.Name, Position: position, ExpectedGeneration: current.Generation, Key: key, Retry: unlimitedRetry,
	})
}

// takeOver stores the consumer's own position, which gives it a generation that no other worker has.
// It leaves the tenant to another worker that has taken one of the earlier claims over.
func (w *consumeWorker) takeOver(found Consumer, claims []*tenantClaim) (taken Consumer, isNew bool, err error) {
	ctx := w.tail.ctx
	for {
		if failure := found.checkStart(); failure != nil {
			return Consumer{}, false, NewError(failure)
		}
		if found.Generation != 0 && w.hasLostClaim(claims) {
			failure := fairlogv1.NewRefusal(fairlogv1.Reason_GENERATION_MISMATCH, "consumer %q belongs to the worker that has replaced this one", found.Name)
			failure.CurrentGeneration = &found.Generation
			return Consumer{}, false, NewError(failure)
		}
		taken, err = w.putPosition(ctx, found, found.Position)
		if err == nil && found.Generation != 0 && taken.Position.LogEpoch != found.Position.LogEpoch { // A recovery followed the read.
			taken.DiscardedOffset = &taken.Position.Offset
			err = NewError(taken.checkStart())
		}
		if _, isMismatch := errors.AsType[*GenerationMismatchError](err); !isMismatch {
			return taken, found.Generation == 0, err
		}
		// The previous worker has committed meanwhile. The next put fails if it has done so again, or this read has failed.
		result, _ := w.client.GetConsumerLag(ctx, ConsumerLagRequest{Name: found.Name, Tenants: []string{found.Tenant}, IncludeMissing: true})
		if len(result.Consumers) == 1 && result.Consumers[0].Position.TenantID == found.Position.TenantID {
			found = result.Consumers[0]
		}
	}
}

// hasLostClaim reports whether another writer has changed one of claims. An idle worker does not notice that otherwise.
func (w *consumeWorker) hasLostClaim(claims []*tenantClaim) bool {
	if len(claims) == 0 {
		return false
	}
	request := ConsumerLagRequest{Name: w.request.Consumer}
	for _, claim := range claims {
		request.Tenants = append(request.Tenants, claim.tenant)
	}
	request.Tenants = slices.Compact(slices.Sorted(slices.Values(request.Tenants)))
	result, _ := w.client.GetConsumerLag(w.tail.ctx, request)
	return slices.ContainsFunc(result.Consumers, func(current Consumer) bool {
		return slices.ContainsFunc(claims, func(claim *tenantClaim) bool { return claim.tenant == current.Tenant && claim.isOlderThan(current) })
	})
}

func (c *tenantClaim) isOlderThan(current Consumer) bool {
	c.putMutex.Lock() // The generation can be that of this worker's unanswered put.
	defer c.putMutex.Unlock()
	return c.committed.Position.TenantID == current.Position.TenantID && c.committed.Generation < current.Generation
}

func (w *consumeWorker) startTenant(found Consumer) error {
	t, claims := w.tail, w.latestClaims
	t.backgroundCount++
	if found.Generation != 0 {
		if w.takeoverCount++; w.takeoverCount == 1 {
			w.takeoversEnded = make(chan struct{})
		}
	}
	mustWait, takeoversEnded := found.Generation == 0 && w.takeoverCount > 0, w.takeoversEnded
	w.goroutines.Go(func() {
		if mustWait {
			select {
			case <-takeoversEnded:
			case <-time.After(maxCreationDelay):
			case <-t.ctx.Done():
			}
		}
		taken, isNew, err := w.takeOver(found, claims)
		t.postAction(func() error {
			if found.Generation != 0 {
				if w.takeoverCount--; w.takeoverCount == 0 {
					close(takeoversEnded)
				}
			}
			if knownID := t.discovery.knownIDs[found.Tenant]; err == nil && knownID != 0 && knownID != found.Position.TenantID {
				err = newRecreationError(found.Tenant) // The takeover of the later tenant can have ended first.
			}
			if t.backgroundCount--; err != nil {
				t.discovery.forgetIfDeleted(found.Tenant, found.Position.TenantID, err)
				return w.handleTenantError(found.Tenant, err)
			}
			if err := t.addCursor(taken, isNew); err != nil {
				return err
			}
			claim := &tenantClaim{tenant: taken.Tenant, committed: taken, commitTime: time.Now(), handled: taken.Position}
			w.claims[taken.Tenant] = claim
			w.latestClaims = append(w.latestClaims[max(len(w.latestClaims)+1-maxCheckedClaimCount, 0):], claim)
			return nil
		})
	})
	return nil
}

func (w *consumeWorker) handleTenantError(tenant string, err error) error {
	switch {
	case w.tail.ctx.Err() != nil:
		return nil
	case isCredentialFailure(GetFailure(err)):
	case w.request.OnTenantError != nil:
		return w.request.OnTenantError(tenant, err)
	case errors.Is(err, ErrTenantNotFound) && len(w.request.Tenants) == 0:
		return nil
	}
	return fmt.Errorf("tenant %q: %w", tenant, err)
}

func (w *consumeWorker) handleBatch(batch TailBatch) error {
	claim := w.claims[batch.Tenant]
	if batch.Err != nil {
		delete(w.claims, batch.Tenant)
		return w.handleTenantError(batch.Tenant, batch.Err)
	}
	var err error
	if len(batch.Records) > 0 {
		err = w.handle(batch)
	}
	if partial, ok := errors.AsType[*PartialBatchError](err); ok && partial.HandledCount > 0 && partial.HandledCount <= len(batch.Records) {
		batch.NextPosition.Offset = batch.Records[partial.HandledCount-1].Offset + 1
	} else if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if claim.handled = batch.NextPosition; !claim.isCommitting && claim.err == nil {
		claim.isCommitting = true
		w.goroutines.Go(func() { w.commitPositions(claim) })
	}
	return err
}

// commitPositions returns once the claim's handled position is committed, or a commit has failed.
func (w *consumeWorker) commitPositions(claim *tenantClaim) {
	t := w.tail
	for {
		select {
		case <-time.After(cmp.Or(w.request.CommitInterval, defaultCommitInterval) - time.Since(claim.commitTime)):
		case <-t.ctx.Done():
		}
		w.mutex.Lock()
		position := claim.handled
		w.mutex.Unlock()
		claim.putMutex.Lock()
		committed, err := w.putPosition(w.commitContext, claim.committed, position)
		if err == nil {
			claim.committed, claim.commitTime = committed, time.Now()
		}
		claim.putMutex.Unlock()
		w.mutex.Lock()
		claim.err = err
		isBehind := err == nil && claim.handled != position
		claim.isCommitting = isBehind
		w.mutex.Unlock()
		if err != nil {
			w.reportCommitError(claim, err)
		}
		if !isBehind {
			return
		}
	}
}

func (w *consumeWorker) reportCommitError(claim *tenantClaim, err error) {
	t, tenant := w.tail, claim.tenant
	select {
	case t.actions <- func() error {
		if w.claims[tenant] != claim {
			return nil
		}
		return t.endCursor(t.cursors[tenant], err)
	}:
	case <-t.ctx.Done():
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.finalError == nil && !errors.Is(err, ErrTenantNotFound) {
			w.finalError = fmt.Errorf("tenant %q: %w: %w", tenant, ErrNotCommitted, err)
		}
	}
}
