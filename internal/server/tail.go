package server

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	grpcmetadata "google.golang.org/grpc/metadata"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/sdk"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

const (
	maxPositionsPerTail = fairlogv1.MaxTailPositions
	// tailPollInterval applies to a forwarded tenant when the node has no relay from its leader, and no remote watch to spare.
	tailPollInterval = 250 * time.Millisecond
	// emptyReadDelay prevents a busy loop while a watch ends at once and its read finds nothing.
	emptyReadDelay = 5 * time.Millisecond
	// A Tail has one worker for each positionsPerWorker positions, up to maxTailWorkerCount, so that its
	// reads share the waits for the event loop and the disk.
	positionsPerWorker = 8
	maxTailWorkerCount = 8
)

// tailStream is one Tail call. Its workers each have at most one response in memory, and serve its tenants in
// turn. Each position is either in the ready queue, being served, subscribed, or waiting to be queued again.
type tailStream struct {
	server            *Server
	output            tailOutput
	call              *lockedStream   // The output, or nil over HTTP. Only gRPC has an encoding of deliveries.
	ctx               context.Context // Ends when the handler returns.
	caller            *caller
	maxBytes          uint32
	streamPrefix      string
	heartbeatInterval time.Duration // 0 for no heartbeats.
	acceptsBatches    bool
	wakeup            chan struct{}
	activeCount       atomic.Int64
	deliveries        *deliveryQueue
	subscriptions     *subscriptionSet
	archiveQueue      archiveQueue
	leaderQueues      leaderQueues
	retryQueue        archiveQueue // For the forwarded positions whose leader has not answered, if groupQueues has no worker left.
	// readBytes starts small and doubles while the client keeps up, so that a client that never reads holds little memory.
	// It is the stream's, because a position that had to double its own would wait for all others at each step.
	readBytes atomic.Uint32

	mutex sync.Mutex
	ready []*tailPosition
}

type tailPosition struct {
	name         string
	tenantID     uint64
	logEpoch     uint64
	offset       uint64
	isRemote     bool // Another node leads the tenant.
	isArchived   bool // The next read goes through the archiveQueue.
	hasReadToEnd bool // The last read has reached the end of the log, and no subscription has followed it yet.
	isRetried    bool // The leader has not answered the last read.
	// readyTime is the start of the next read. The queued positions of a group thus share one read barrier.
	readyTime time.Time
	// pagedBytes bounds the pages since readyTime. Up to maxReadBytes they count as one read, so that a busy
	// tenant is not limited to one page in each round trip between replicas.
	pagedBytes uint32
	// mayForward is set if the next read goes through the groupQueues. Any other read is only local.
	mayForward bool
	// nextWatchTime is the time until which the position polls, after its leader has refused a watch.
	nextWatchTime time.Time
	// hasAwaitedWork is set if the next read has waited for its tenant's processor time.
	hasAwaitedWork bool
	// byName is the requested position until its first read, if that may resolve the name again.
	byName  *fairlogv1.TailPosition
	failure *fairlogv1.Failure // Set if the tenant cannot be followed.
	// followsStart is set until the first read of a position that stands for the oldest retained record.
	followsStart  bool
	heartbeatTime time.Time // From then on, an empty read is sent as a heartbeat.
	streamPrefix  string

	// The sender of deliveries uses these.
	payer           *tenantlimit.Account
	metadataVersion uint64 // Of isNameReused.
	isNameReused    bool
	lastPageNumber  int // The 1-based index in batchBuilder.pages, or 0.
}

func (p *tailPosition) newResponse(failure *fairlogv1.Failure) *fairlogv1.TailResponse {
	return &fairlogv1.TailResponse{
		Tenant: p.name, TenantId: p.tenantID, LogEpoch: p.logEpoch, NextOffset: p.offset, Failure: failure,
	}
}

func (s *Server) serveTail(call grpc.ServerStream) error {
	request := new(fairlogv1.TailRequest)
	if err := call.RecvMsg(request); err != nil {
		return err
	}
	return s.runTail(call.Context(), request, &lockedStream{ServerStream: call})
}

func (s *Server) runTail(ctx context.Context, request *fairlogv1.TailRequest, output tailOutput) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c, positionCount := getCaller(ctx), len(request.Positions)
	if failure := c.requireScope(auth.ScopeRead); failure != nil {
		return newStatusError(failure)
	}
	if failure := validateTailRequest(request); failure != nil {
		return newStatusError(failure)
	}
	// Watches of many tenants would each get the pool's reserve for first calls. The forwarding node can poll instead.
	if calls := c.account.GetHolder(tenantlimit.Calls).Pool; c.watchOnly && calls.GetUsed() > calls.GetCapacity()/2 {
		return newStatusError(newThrottled("half of the node's calls are in use"))
	}
	// A Tail of several tenants stays in the shared account, so that none of them can delay the others.
	if positionCount == 1 && !selectsTenants(request) {
		if tenant, _ := s.lookUpTenant(c, request.Positions[0].Tenant, 0); tenant != nil {
			if failure := s.chargeTenant(ctx, tenant.Id); failure != nil {
				return newStatusError(failure)
			}
		}
	}
	if failure := c.chargeTail(); failure != nil {
		return newStatusError(failure)
	}
	if failure := c.account.TryAcquire(tenantlimit.TailPositions, max(positionCount, 1)); failure != nil {
		return newStatusError(failure)
	}
	defer c.account.Release(tenantlimit.TailPositions, max(positionCount, 1))
	stream := &tailStream{
		server: s, output: output, ctx: ctx, caller: c, maxBytes: limitReadBytes(request.MaxBytes),
		streamPrefix: request.StreamPrefix, heartbeatInterval: time.Duration(request.HeartbeatIntervalMs) * time.Millisecond,
		wakeup: make(chan struct{}, 1), acceptsBatches: request.AcceptsBatches,
		deliveries: newDeliveryQueue(c.account), subscriptions: s.newSubscriptionSet(ctx, c.account),
	}
	stream.readBytes.Store(smallResponseBytes)
	if slices.Contains(grpcmetadata.ValueFromIncomingContext(ctx, sdk.ResumedTailHeader), "1") {
		stream.readBytes.Store(defaultReadBytes)
	}
	stream.call, _ = output.(*lockedStream)
	discovery, failure := stream.newTailDiscovery(request)
	if failure != nil {
		return newStatusError(failure)
	}
	if discovery != nil {
		defer discovery.release()
		stream.heartbeatInterval = cmp.Or(stream.heartbeatInterval, defaultHeartbeatInterval)
		stream.activeCount.Add(1)
		positionCount = max(positionCount, discovery.reservedCount)
	}
	if err := output.sendHeader(); err != nil {
		return err
	}
	stream.addPositions(request.Positions)
	// The first worker that ends decides the result, and stops the others.
	var workers sync.WaitGroup
	var once sync.Once
	var result error
	endStream := func(err error) {
		once.Do(func() { result = err })
		cancel()
	}
	runWorker := func() { endStream(stream.servePositions()) }
	workerCount := max(min(positionCount/positionsPerWorker, maxTailWorkerCount), 1)
	startWorker := func(serve func() error) {
		workers.Go(func() {
			if err := serve(); err != nil {
				endStream(err)
			}
		})
	}
	for _, queue := range []*archiveQueue{&stream.archiveQueue, &stream.retryQueue} {
		queue.maxWorkerCount, queue.startWorker, queue.servePosition = workerCount, startWorker, stream.servePosition
	}
	stream.leaderQueues = leaderQueues{byNodeID: map[uint32]*groupQueues{}, newQueues: func() *groupQueues {
		return &groupQueues{
			sharedWorkerCount: workerCount, calls: c.account.GetHolder(tenantlimit.Calls), startWorker: startWorker, servePosition: stream.servePosition,
			queues: map[groupQueueKey]*groupQueue{},
		}
	}}
	startWorker(stream.sendDeliveries)
	if discovery != nil {
		startWorker(discovery.run)
	}
	for range workerCount - 1 {
		workers.Go(runWorker)
	}
	runWorker()
	workers.Wait()
	return result
}

func validatePositions(positions []*fairlogv1.TailPosition) *fairlogv1.Failure {
	if len(positions) == 0 || len(positions) > maxPositionsPerTail {
		return newInvalidArgument("positions has %d elements: expected 1 to %d", len(positions), maxPositionsPerTail)
	}
	names := make(map[string]bool, len(positions))
	for _, position := range positions {
		if names[position.Tenant] {
			return newInvalidArgument("positions has tenant %.128q twice", position.Tenant)
		}
		names[position.Tenant] = true
	}
	return nil
}

// addPositions starts to follow the positions. Those whose tenant this node does not know wait for
// its metadata, and delay no others.
func (t *tailStream) addPositions(positions []*fairlogv1.TailPosition) {
	t.activeCount.Add(int64(len(positions)))
	var unknownPositions []*fairlogv1.TailPosition
	for _, position := range positions {
		if tenant, failure := t.server.lookUpTenant(t.caller, position.Tenant, position.TenantId); isTenantMissing(failure) {
			unknownPositions = append(unknownPositions, position)
		} else {
			t.startPosition(position, tenant.GetId(), failure)
		}
	}
	if len(unknownPositions) > 0 {
		go t.startAfterMetadataUpdate(unknownPositions)
	}
}

// startAfterMetadataUpdate outlasts an outage of the metadata group, unless the caller does its own routing.
func (t *tailStream) startAfterMetadataUpdate(positions []*fairlogv1.TailPosition) {
	updateFailure := t.server.syncMetadata(t.ctx)
	for updateFailure != nil && t.caller.mayForward && t.ctx.Err() == nil {
		time.Sleep(unavailableRetryDelay)
		updateFailure = t.server.syncMetadata(t.ctx)
	}
	for _, position := range positions {
		tenant, failure := t.server.lookUpTenant(t.caller, position.Tenant, position.TenantId)
		t.startPosition(position, tenant.GetId(), cmp.Or(updateFailure, failure))
	}
}

func (t *tailStream) startPosition(requested *fairlogv1.TailPosition, tenantID uint64, failure *fairlogv1.Failure) {
	if position := t.newPosition(requested, tenantID, failure); failure != nil || t.heartbeatInterval != 0 {
		t.markReady(position)
	} else {
		t.watchPosition(position)
	}
}

func (t *tailStream) newPosition(requested *fairlogv1.TailPosition, tenantID uint64, failure *fairlogv1.Failure) *tailPosition {
	logEpoch := omitAmbiguousEpoch(requested.TenantId, requested.LogEpoch, metadata.GetAmbiguousLogEpoch(t.server.metadata.GetTenant(tenantID)))
	position := &tailPosition{
		name: requested.Tenant, tenantID: tenantID, logEpoch: logEpoch, offset: requested.Offset,
		failure: failure, mayForward: t.caller.mayForward, streamPrefix: t.streamPrefix,
	}
	// checkBareOffset guards an offset against a reused name only if it has no epoch.
	if requested.TenantId == 0 && (requested.Offset == 0 || requested.LogEpoch == 0) {
		position.byName = requested
	}
	return position
}

func (t *tailStream) servePositions() error {
	for t.activeCount.Load() > 0 {
		select {
		case <-t.wakeup:
		case <-t.caller.tokenEnded:
			return newStatusError(t.server.describeEndedToken(t.caller))
		case <-t.server.stopping.Done():
		case <-t.ctx.Done():
			return t.ctx.Err()
		}
		if failure := t.server.checkStream(t.caller); failure != nil {
			return newStatusError(failure)
		}
		switch position := t.takeReady(); {
		case position == nil:
		case position.isArchived:
			t.archiveQueue.addPosition(position)
		case t.tryAddToGroupQueue(position):
		case position.isRetried:
			t.retryQueue.addPosition(position)
		default:
			if err := t.servePosition(position); err != nil {
				return err
			}
		}
	}
	return nil
}

// tryAddToGroupQueue reports whether it has queued position. The only position of a stream can delay no other.
func (t *tailStream) tryAddToGroupQueue(position *tailPosition) bool {
	if !position.mayForward || t.activeCount.Load() == 1 {
		return false
	}
	tenant := t.server.metadata.GetTenant(position.tenantID)
	queues := t.leaderQueues.getQueues(t.server.selectReadPeers(t.caller.account).getCachedLeader(position.name))
	return tenant != nil && queues.tryAddPosition(groupQueueKey{metadata.GetServingGroupID(tenant), position.isRetried}, position)
}

func (t *tailStream) markReady(position *tailPosition) {
	position.readyTime, position.pagedBytes = time.Now(), 0
	t.enqueuePosition(position)
}

func (t *tailStream) enqueuePosition(position *tailPosition) {
	t.mutex.Lock()
	t.ready = append(t.ready, position)
	t.mutex.Unlock()
	signalWakeup(t.wakeup)
}

func (t *tailStream) takeReady() *tailPosition {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.ready) == 0 {
		return nil
	}
	position := t.ready[0]
	if t.ready = t.ready[1:]; len(t.ready) > 0 {
		signalWakeup(t.wakeup)
	}
	return position
}

// servePosition sends at most one response, and then queues, watches or ends position.
func (t *tailStream) servePosition(position *tailPosition) error {
	if position.failure != nil {
		return t.endPosition(position, position.failure)
	}
	if t.caller.watchOnly {
		// The watch also ends on a node that does not lead the tenant, which the usage query tells apart.
		t.activeCount.Add(-1)
		_, failure := t.server.getLocalUsage(t.ctx, position.tenantID)
		return newStatusError(failure)
	}
	// A Tail of several tenants cannot wait for one of them.
	payer := t.server.limiter.GetAccount(position.tenantID)
	if !position.hasAwaitedWork && payer.GetDelay() > 0 && payer != t.caller.account {
		position.hasAwaitedWork = true
		go func() {
			payer.AwaitWork(t.ctx.Done(), tenantlimit.CallWork)
			t.markReady(position)
		}()
		return nil
	}
	position.hasAwaitedWork = false
	if !t.caller.account.GetHolder(tenantlimit.ResponseBytes).HasHeadroom() {
		t.readBytes.Store(smallResponseBytes)
	}
	readBytes := t.readBytes.Load()
	request := &fairlogv1.ReadRequest{
		Tenant: position.name, TenantId: position.tenantID, LogEpoch: position.logEpoch, Offset: position.offset,
		MaxBytes: min(readBytes, t.maxBytes),
	}
	// The read that finds the log's identity is linearizable, so that a replaced leader cannot supply a deleted log.
	mode := readMode{isTailing: position.logEpoch != 0, skipsArchive: !position.isArchived, isArchived: position.isArchived, isSingleAttempt: true}
	mode.isLocalOnly, mode.queueTime = !position.mayForward, time.Since(position.readyTime)
	result, failure := t.server.readPage(t.ctx, request, mode)
	if mode.isLocalOnly && shouldForward(t.ctx, failure) {
		position.mayForward = true
		t.markReady(position)
		return nil
	}
	if failure == sdk.LeaderUnknown {
		return t.awaitLeader(position)
	}
	position.isRetried = t.caller.mayForward && (isMisrouted(failure) || failure.GetReason() == fairlogv1.Reason_TIMEOUT)
	if failure != nil {
		return t.handleFailure(position, failure)
	}
	position.logEpoch, position.offset, position.isRemote = result.LogEpoch, result.NextOffset, result.isForwarded
	position.isArchived, position.mayForward, position.byName, position.followsStart = result.isArchived, result.isForwarded, nil, false
	pageWork := estimatePageWork(result.Records)
	frameWork := t.caller.attributePageWork(payer, pageWork)
	if payer != t.caller.account {
		payer.ChargeWork(pageWork)
	}
	isBehind := result.NextOffset < result.EndOffset
	if len(result.Records) == 0 && (t.heartbeatInterval == 0 || time.Now().Before(position.heartbeatTime)) {
		result.release()
		time.AfterFunc(emptyReadDelay, func() { t.watchPosition(position) })
		return nil
	}
	if err := t.sendTailPage(position, result); err != nil {
		return err
	}
	if isBehind {
		t.readBytes.CompareAndSwap(readBytes, min(2*readBytes, maxReadBytes))
		queuePosition := t.markReady
		if position.pagedBytes += request.MaxBytes; position.pagedBytes+t.maxBytes <= maxReadBytes {
			queuePosition = t.enqueuePosition
		}
		// A tail that catches up would otherwise keep its tenant in debt, which delays the tenant's appends.
		time.AfterFunc(payer.GetRefillTime(pageWork+frameWork), func() { queuePosition(position) })
	} else {
		position.hasReadToEnd = true
		t.watchPosition(position)
	}
	return nil
}

// awaitLeader queues position once this node has found its leader, or the search has timed out.
// Until then, it holds no worker and none of tenantlimit.ForwardedReads.
func (t *tailStream) awaitLeader(position *tailPosition) error {
	core, failure := t.server.selectReadPeers(t.caller.account).getClient()
	if failure != nil {
		return t.handleFailure(position, failure)
	}
	core.LocateLeader(t.ctx, position.name, func(err error) {
		if err == nil {
			t.markReady(position)
			return
		}
		// The next read rejoins the search that its group shares. A remote watch would poll the replicas for each position.
		position.isRetried = true
		time.AfterFunc(unavailableRetryDelay, func() { t.markReady(position) })
	})
	return nil
}

func estimatePageWork(records []*fairlogv1.Record) time.Duration {
	work := tenantlimit.CallWork
	for _, record := range records {
		work += tenantlimit.FieldWork + time.Duration(len(record.Data))*tenantlimit.ByteWork
	}
	return work
}

// handleFailure retries a temporary failure, and otherwise ends the tenant's part of the stream.
func (t *tailStream) handleFailure(position *tailPosition, failure *fairlogv1.Failure) error {
	if failure := t.server.checkToken(t.caller); failure != nil {
		return newStatusError(failure)
	}
	if err := t.ctx.Err(); err != nil {
		return err
	}
	if failure == nodeapi.ArchiveSkipped {
		position.isArchived = true
		t.markReady(position)
		return nil
	}
	if failure.Reason == fairlogv1.Reason_OFFSET_TRIMMED && position.followsStart {
		position.logEpoch, position.offset = failure.LogEpoch, failure.StartOffset
		t.markReady(position)
		return nil
	}
	if isTenantMissing(failure) && position.byName != nil { // The ID may have come from stale metadata.
		go t.startAfterMetadataUpdate([]*fairlogv1.TailPosition{position.byName})
		return nil
	}
	// A client would reopen the stream of all its tenants for one that this node still leads.
	isStillLeader := failure.Reason == fairlogv1.Reason_UNAVAILABLE && failure.LeaderNodeId == t.server.options.NodeID
	// A leader resets a forwarded read whose page has held scarce memory for too long, as on a slow link.
	isReset := failure.Reason == fairlogv1.Reason_INTERNAL
	if isReset {
		t.readBytes.Store(smallResponseBytes)
	}
	isBusy := failure.Reason == fairlogv1.Reason_THROTTLED || failure.Reason == fairlogv1.Reason_TIMEOUT || isStillLeader || isReset
	if isBusy || isMisrouted(failure) && t.caller.mayForward {
		retryPosition := t.markReady
		if position.isRetried && position.mayForward && !isStillLeader { // A read would hold one of tenantlimit.ForwardedReads while no leader answers.
			position.isRemote, retryPosition = true, t.watchPosition
		}
		time.AfterFunc(max(failure.RetryAfter.AsDuration(), unavailableRetryDelay), func() { retryPosition(position) })
		return nil
	}
	return t.endPosition(position, failure)
}

func (t *tailStream) endPosition(position *tailPosition, failure *fairlogv1.Failure) error {
	t.activeCount.Add(-1)
	defer signalWakeup(t.wakeup) // The worker of a queue can end the last position.
	return t.output.sendResponse(position.newResponse(failure))
}

// watchPosition queues position once a read at its offset would return records or fail.
func (t *tailStream) watchPosition(position *tailPosition) {
	s, account := t.server, t.caller.account
	switch {
	case (!position.isRemote || !position.isRetried) && t.subscribePosition(position):
	case time.Now().After(position.nextWatchTime) && account.GetHolder(tenantlimit.RemoteWatches).TryAcquire(1):
		go func() {
			watched := &fairlogv1.TailPosition{Tenant: position.name, TenantId: position.tenantID, Offset: position.offset}
			isRefused := s.watchRemoteTenant(t.ctx, watched, position.isRetried)
			if account.Release(tenantlimit.RemoteWatches, 1); isRefused {
				position.nextWatchTime = time.Now().Add(remoteWatchTimeout)
				t.watchPosition(position)
				return
			}
			t.markReady(position)
		}()
	default:
		time.AfterFunc(tailPollInterval, func() { t.markReady(position) })
	}
}
