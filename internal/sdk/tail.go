package sdk

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// tailRestartDelay collects the tenants that arrive at a node, so that its stream is restarted once for all of them.
const tailRestartDelay = 5 * time.Millisecond

// maxTailLookupCount limits the concurrent calls of confirmTenantIDs for one stream.
const maxTailLookupCount = 64

// ResumedTailHeader is the gRPC metadata key that, with the value "1", marks a Tail that replaces a suspended one.
// A node then starts with pages of up to 1 MiB instead of 32 KiB.
const ResumedTailHeader = "fairlog-resumed-tail"

var unlimitedRetry = &RetryPolicy{Attempts: math.MaxInt}

// errStreamSuspended ends a stream whose undelivered pages may hold the memory that a read waits for.
var errStreamSuspended = errors.New("the tail stream was suspended for a read")

// Tail follows tenants, with one stream for each 10,000 at a node, and resumes after any failure of a node with no
// gap or repeat. It calls handle on the calling goroutine, and a slow handle slows the streams.
//
// A batch with Err, such as an *OffsetTrimmedError, ends only that tenant. Tail returns the error
// of handle, of ctx or of the token, or nil once no tenant is left.
func (c *Client) Tail(ctx context.Context, request TailRequest, handle func(TailBatch) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t, err := c.newTail(ctx, request, handle)
	if err != nil {
		return err
	}
	return t.run()
}

// newTail does no I/O. The caller cancels ctx after run.
func (c *Client) newTail(ctx context.Context, request TailRequest, handle func(TailBatch) error) (*tail, error) {
	cursors := map[string]*tailCursor{}
	for tenant, position := range request.Positions {
		cursors[tenant] = &tailCursor{tenant: tenant, position: position}
	}
	for tenant, offset := range request.Offsets {
		if cursors[tenant] != nil {
			return nil, newArgumentError("tail has tenant %q in both Positions and Offsets", tenant)
		}
		cursors[tenant] = &tailCursor{tenant: tenant, position: Position{Offset: offset}}
	}
	if interval := request.HeartbeatInterval; interval != 0 && (interval < fairlogv1.MinHeartbeatInterval || interval > fairlogv1.MaxHeartbeatInterval) {
		return nil, newArgumentError("HeartbeatInterval is %v, expected %v to %v", interval, fairlogv1.MinHeartbeatInterval, fairlogv1.MaxHeartbeatInterval)
	}
	if prefix := request.StreamPrefix; len(prefix) > fairlogv1.MaxStreamNameBytes || !utf8.ValidString(prefix) {
		return nil, newArgumentError("StreamPrefix is %.64q, expected at most %d bytes of UTF-8", prefix, fairlogv1.MaxStreamNameBytes)
	}
	t := &tail{
		client: c, ctx: ctx, maxBytes: clampMaxBytes(request.MaxBytes), handleBatch: handle,
		streamPrefix: request.StreamPrefix, heartbeatInterval: request.HeartbeatInterval, reusesRecords: request.ReuseRecords,
		cursors: cursors,
		streams: map[*tailStream]bool{},
		arrived: map[*node]bool{},
		located: make(chan tailLocation, len(cursors)),
		events:  make(chan tailEvent),
		actions: make(chan func() error),
	}
	switch t.discovery = t.newTailDiscovery(&request); {
	case t.discovery == nil && len(cursors) == 0:
		return nil, newArgumentError("the request has 0 tenants, expected at least 1, or TenantPrefix or AllTenants")
	case request.PartIndex|request.PartCount != 0 && (t.discovery == nil || t.discovery.selection == nil):
		return nil, newArgumentError("the request has a part, expected TenantPrefix or AllTenants too")
	}
	return t, nil
}

func (t *tail) run() error {
	for _, cursor := range t.cursors {
		t.client.submitCall(t.newLocateCall(cursor))
	}
	if t.discovery != nil {
		t.backgroundCount++
		go t.discovery.run()
	}
	return t.runLoop()
}

// tail is the state of one Tail call. Only the calling goroutine uses it, except for the channels.
type tail struct {
	client      *Client
	ctx         context.Context
	maxBytes    uint32
	handleBatch func(TailBatch) error

	streamPrefix      string
	heartbeatInterval time.Duration
	reusesRecords     bool
	discovery         *tailDiscovery // Nil if the request states all positions.
	backgroundCount   int            // The goroutines that can still add a cursor.

	cursors map[string]*tailCursor
	streams map[*tailStream]bool // Those that have not ended or been replaced.
	arrived map[*node]bool       // Nodes whose streams lack a tenant.
	located chan tailLocation
	events  chan tailEvent
	actions chan func() error // See postAction.

	hasStarted bool // The leader of some tenant has been located.
}

// tailLocation is a finished locate call.
type tailLocation struct {
	cursor *tailCursor
	call   *call
}

// tailCursor is the next position to deliver for one tenant.
type tailCursor struct {
	tenant string
	// position has a TenantID once the caller or the leader has supplied one. Until then the cursor follows the
	// name, because a route can be that of a tenant which was deleted before the call.
	position       Position
	routedTenantID uint64
	// confirmedTenantID is a routedTenantID that the leader has accepted during the call. Any goroutine may set it.
	confirmedTenantID atomic.Uint64
	node              *node       // Nil while the leader is being located.
	stream            *tailStream // The only stream whose responses count, or nil.
	endOffset         uint64
	// maxStartOffset is the log's end when it was found without the consumer, and 0 from the first batch on.
	// position follows a trim up to there, because it stands for the oldest retained record.
	maxStartOffset uint64
}

func (c *tailCursor) newBatch(records []Record, err error) TailBatch {
	return TailBatch{Tenant: c.tenant, Records: records, NextPosition: c.position, NextOffset: c.position.Offset, EndOffset: c.endOffset, Err: err}
}

type tailStream struct {
	node    *node
	token   string
	cancel  context.CancelFunc
	cursors []*tailCursor

	startTime    time.Duration // Since processStartTime.
	delayedReads *delayedReads
	isSuspended  bool
}

// tailEvent is a response of a stream, or the error that ended it.
type tailEvent struct {
	stream   *tailStream
	response *tailResponse
	err      error
}

func (t *tail) runLoop() error {
	ticker := time.NewTicker(max(t.client.config.SilenceTimeout/2, time.Millisecond))
	defer ticker.Stop()
	var restart <-chan time.Time
	for len(t.cursors)+t.backgroundCount > 0 {
		var err error
		select {
		case location := <-t.located:
			err = t.handleLocation(location.cursor, location.call)
		case action := <-t.actions:
			err = action()
		case <-restart:
			restart = nil
			t.restartStreams()
		case event := <-t.events:
			if errors.Is(event.err, errStreamSuspended) {
				t.resumeStream(event.stream)
			} else if event.err != nil {
				t.endStream(event.stream, event.err)
			} else {
				err = t.handleResponse(event.stream, event.response)
			}
		case <-ticker.C:
			t.checkNodes()
		case <-t.ctx.Done():
			err = newError(fairlogv1.NewRefusal(fairlogv1.Reason_TIMEOUT, "%v", t.ctx.Err()), t.ctx.Err())
		}
		if err != nil {
			return err
		}
		if restart == nil && len(t.arrived) > 0 {
			restart = time.After(tailRestartDelay)
		}
	}
	return nil
}

// postLocation does not block.
func (t *tail) postLocation(location tailLocation) {
	select {
	case t.located <- location:
	default:
		go t.postAction(func() error { return t.handleLocation(location.cursor, location.call) })
	}
}

func (t *tail) newLocateCall(cursor *tailCursor) *call {
	call := &call{ctx: t.ctx, request: AppendRequest{Tenant: cursor.tenant, TenantID: cursor.position.TenantID}, class: classLocate, isReadOnly: true}
	call.done = func(AppendResult, error) { t.postLocation(tailLocation{cursor, call}) }
	// The node guards an offset against a reused name only if it has no epoch. With one, a read confirms the ID.
	if position := cursor.position; position.TenantID == 0 && position.LogEpoch != 0 && position.Offset != 0 {
		call.class, call.run = classRead, func(ctx context.Context, connection *grpc.ClientConn, tenantID uint64) (bool, error) {
			logEpoch := call.omitAmbiguousEpoch(position.LogEpoch)
			request := &fairlogv1.ReadRequest{Tenant: cursor.tenant, TenantId: tenantID, LogEpoch: logEpoch, Offset: position.Offset, MaxBytes: 1}
			return invokeMethod(withoutForwarding(ctx), connection, fairlogv1.LogService_Read_FullMethodName, request, new(readPage))
		}
	}
	return call
}

// relocateCursor passes the failure of a tenant's stream to a new locate call, which has no time
// limit, and which fails if a retry cannot help.
func (t *tail) relocateCursor(cursor *tailCursor, failure *fairlogv1.Failure) {
	cursor.position.TenantID = cmp.Or(cursor.position.TenantID, cursor.confirmedTenantID.Load())
	c, call := t.client, t.newLocateCall(cursor)
	// Restarting a stream is expensive, so hints are verified by a leader search first.
	call.request.Retry, call.node, call.redirectCount = unlimitedRetry, cursor.node, maxHintCount
	cursor.node, cursor.stream = nil, nil
	invalid := c.prepareCall(call)
	call.tenantID = cursor.routedTenantID
	c.lock()
	if c.activateCall(call, invalid) {
		c.handleFailure(call, failure)
	}
	c.unlockAndDeliver()
}

func (t *tail) handleLocation(cursor *tailCursor, call *call) error {
	if t.cursors[cursor.tenant] != cursor {
		return nil
	}
	if call.err == nil {
		if cursor.node, cursor.routedTenantID = call.node, call.tenantID; call.class == classRead {
			cursor.position.TenantID = call.tenantID
		}
		t.arrived[call.node], t.hasStarted = true, true
		return nil
	}
	failure := GetFailure(call.err)
	if IsTransient(failure.Reason) && t.hasStarted && call.request.Retry != unlimitedRetry {
		retry := t.newLocateCall(cursor)
		retry.request.Retry = unlimitedRetry
		t.client.submitCall(retry)
		return nil
	}
	if IsTransient(failure.Reason) || isCredentialFailure(failure) {
		return call.err
	}
	return t.endCursor(cursor, NewError(failure))
}

// restartStreams replaces the streams of each node that has new tenants.
func (t *tail) restartStreams() {
	resumedNodes := map[*node]bool{}
	for stream := range t.streams {
		if t.arrived[stream.node] {
			resumedNodes[stream.node] = resumedNodes[stream.node] || stream.isSuspended
			stream.cancel()
			delete(t.streams, stream)
		}
	}
	cursorsByNode := map[*node][]*tailCursor{}
	for _, cursor := range t.cursors {
		if t.arrived[cursor.node] {
			cursorsByNode[cursor.node] = append(cursorsByNode[cursor.node], cursor)
		}
	}
	for node, cursors := range cursorsByNode {
		for part := range slices.Chunk(cursors, fairlogv1.MaxTailPositions) {
			t.startStream(node, part, resumedNodes[node])
		}
	}
	clear(t.arrived)
}

func (t *tail) startStream(node *node, cursors []*tailCursor, isResumed bool) {
	ctx, cancel := context.WithCancel(withoutForwarding(t.ctx))
	if isResumed {
		ctx = metadata.AppendToOutgoingContext(ctx, ResumedTailHeader, "1")
	}
	stream := &tailStream{node: node, token: t.client.config.getCurrentToken(), cancel: cancel, cursors: cursors, startTime: time.Since(processStartTime)}
	stream.delayedReads = getDelayedReads(node.address, stream.token)
	request := &fairlogv1.TailRequest{
		MaxBytes: t.maxBytes, AcceptsBatches: true, StreamPrefix: t.streamPrefix, HeartbeatIntervalMs: uint32(t.heartbeatInterval.Milliseconds()),
	}
	for _, cursor := range cursors {
		cursor.stream = stream
		cursor.confirmedTenantID.CompareAndSwap(0, cursor.position.TenantID)
		request.Positions = append(request.Positions, &fairlogv1.TailPosition{
			Tenant: cursor.tenant, TenantId: cursor.routedTenantID,
			LogEpoch: cursor.position.LogEpoch, Offset: cursor.position.Offset,
		})
	}
	t.streams[stream] = true
	go func() { t.postEvent(ctx, tailEvent{stream: stream, err: t.receiveResponses(ctx, stream, request)}) }()
	go t.confirmTenantIDs(ctx, stream, request)
	t.client.config.watchTokenKey(ctx, stream.token, func() { t.replaceStream(stream) })
}

// confirmTenantIDs looks up a key of each tenant whose ID is unconfirmed, until ctx ends. The stream itself
// gives no response for an idle tenant, so it does not show that the tenant existed at the call's start.
func (t *tail) confirmTenantIDs(ctx context.Context, stream *tailStream, request *fairlogv1.TailRequest) {
	connection, err := t.client.getConnection(stream.node, laneMain)
	for retryDelay := t.client.config.SilenceTimeout; err == nil; retryDelay *= 2 {
		var lookups errgroup.Group
		lookups.SetLimit(maxTailLookupCount)
		for index, position := range request.Positions {
			if confirmed := &stream.cursors[index].confirmedTenantID; confirmed.Load() == 0 && ctx.Err() == nil {
				lookups.Go(func() error {
					lookup := &fairlogv1.KeyRequest{Tenant: position.Tenant, TenantId: position.TenantId, IdempotencyKey: "tail"}
					_, err := fairlogv1.NewLogServiceClient(connection).LookupKey(ctx, lookup)
					if err == nil {
						confirmed.CompareAndSwap(0, position.TenantId)
					}
					return err
				})
			}
		}
		if lookups.Wait() == nil {
			return
		}
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
			return
		}
	}
}

func (t *tail) resumeStream(stream *tailStream) {
	if t.streams[stream] {
		t.arrived[stream.node], stream.isSuspended = true, true
		t.restartStreams()
	}
}

// receiveResponses posts the responses of one stream, and returns the error that ends it.
func (t *tail) receiveResponses(ctx context.Context, stream *tailStream, request *fairlogv1.TailRequest) error {
	connection, err := t.client.getConnection(stream.node, laneMain)
	if err != nil {
		return err
	}
	rpcContext, cancelRPC := context.WithCancel(ctx)
	defer cancelRPC()
	rpc, err := fairlogv1.NewLogServiceClient(connection).Tail(rpcContext, request)
	for err == nil {
		event := tailEvent{stream: stream, response: newTailResponse(t.reusesRecords)}
		if err = rpc.RecvMsg(event.response); err == nil && !t.postUnlessReadWaits(ctx, event) {
			cancelRPC()
			t.postEvent(ctx, event)
			return errStreamSuspended
		}
		err = cmp.Or(err, ctx.Err())
	}
	return err
}

// postUnlessReadWaits is postEvent, but returns false if the handler is busy while a read waits at the stream's node.
// The handler may be waiting for that read, and the read for the node's memory of the stream's next page.
// A read that preceded the stream is ahead of its pages, so each read suspends a tail at most once.
func (t *tail) postUnlessReadWaits(ctx context.Context, event tailEvent) bool {
	c := t.client
	startTime := time.Since(processStartTime)
	for reads := event.stream.delayedReads; time.Duration(reads.sweepTime.Load()) <= startTime+c.getSweepInterval() ||
		time.Duration(reads.issueTime.Load()) < event.stream.startTime; {
		select {
		case t.events <- event:
			return true
		case <-ctx.Done():
			return true
		case <-time.After(max(c.getSweepInterval(), minSweepGap)):
		}
	}
	return false
}

func (t *tail) postEvent(ctx context.Context, event tailEvent) {
	select {
	case t.events <- event:
	case <-ctx.Done():
	}
}

func (t *tail) handleResponse(stream *tailStream, response *tailResponse) (err error) {
	defer response.recycle()
	for index := 0; index < len(response.pages) && err == nil && t.ctx.Err() == nil; index++ {
		err = t.handlePage(stream, &response.pages[index])
	}
	return err
}

func (t *tail) handlePage(stream *tailStream, page *tailPage) error {
	cursor := t.cursors[page.tenant]
	if cursor == nil || cursor.stream != stream {
		return nil
	}
	// The node names the ID in a failure if it had accepted the position, so the deletion followed the call's start.
	isProgress := page.failure == nil && (len(page.records) > 0 || page.isHeartbeat || t.streamPrefix != "")
	if isProgress || page.failure.GetReason() == fairlogv1.Reason_TENANT_NOT_FOUND && page.tenantID != 0 {
		cursor.position.TenantID = cursor.routedTenantID
		cursor.confirmedTenantID.Store(cursor.routedTenantID)
	}
	if page.failure.GetReason() == fairlogv1.Reason_OFFSET_TRIMMED && page.failure.StartOffset <= cursor.maxStartOffset {
		cursor.position.LogEpoch, cursor.position.Offset = page.failure.LogEpoch, page.failure.StartOffset
		t.arrived[cursor.node], cursor.stream = true, nil
	} else if page.failure != nil {
		t.relocateCursor(cursor, page.failure)
	}
	if !isProgress {
		return nil
	}
	actual, expected := page.nextOffset, cursor.position.Offset
	if len(page.records) > 0 {
		actual = page.records[0].Offset
	}
	if actual < expected || actual > expected && t.streamPrefix == "" {
		return NewError(fairlogv1.NewUnknown(fairlogv1.Reason_INTERNAL, "tail of tenant %q received offset %d, expected %d", page.tenant, actual, expected))
	}
	cursor.position.LogEpoch, cursor.position.Offset = page.logEpoch, page.nextOffset
	cursor.endOffset, cursor.maxStartOffset = max(page.endOffset, page.nextOffset), 0
	if t.streamPrefix != "" { // A node of an earlier release does not filter.
		page.records = slices.DeleteFunc(page.records, func(record Record) bool { return !strings.HasPrefix(record.Stream, t.streamPrefix) })
	}
	return t.handleBatch(cursor.newBatch(page.records, nil))
}

// endStream relocates the tenants of a stream that has failed with err.
func (t *tail) endStream(stream *tailStream, err error) {
	if !t.streams[stream] {
		return
	}
	stream.cancel()
	delete(t.streams, stream)
	failure := GetFailure(err)
	if t.client.isTokenReplaced(failure, stream.token) {
		failure = fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "%s", failure.Message)
	}
	for _, cursor := range stream.cursors {
		if cursor.stream == stream {
			t.relocateCursor(cursor, failure)
		}
	}
}

// checkNodes probes the nodes of the streams, because an idle stream looks the same as one whose node is silent.
func (t *tail) checkNodes() {
	c := t.client
	for stream := range t.streams {
		node := stream.node
		c.lock()
		isDown := node.isDown
		c.probeIfSilent(node, laneMain)
		c.scheduleRefresh(node)
		c.mutex.Unlock()
		if isDown {
			t.endStream(stream, NewError(newSilenceFailure(node)))
		}
	}
}
