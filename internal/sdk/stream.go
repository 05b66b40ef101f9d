package sdk

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/metadata"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/wire/framed"
)

const (
	// fullBatchBytes is the size at which a message is sent without waiting for BatchInterval.
	fullBatchBytes = 192 << 10
	// maxDirectWriteBytes is a cost that fits the default send buffer of a socket.
	maxDirectWriteBytes = 4 << 10
	// BatchInterval applies to a stream with minBatchingInFlight unanswered appends, or with one if the
	// client has minBatchingCallCount unfinished calls. See journal/sdk-batching.md.
	minBatchingInFlight  = 8
	minBatchingCallCount = 128
	// The default BatchInterval is intervalPerStream for each open stream, within these bounds, so that
	// the client's message rate does not grow with the cluster.
	intervalPerStream  = 125 * time.Microsecond
	minDefaultInterval = time.Millisecond
	maxDefaultInterval = 4 * time.Millisecond
	// slowUplinkRoundTrip applies from a report of progress until a faster call. A probe waits behind the message, and a
	// proxy passes that on in frames of 16 KiB, so the node's silence must be permitted to last for seconds.
	slowUplinkRoundTrip = 500 * time.Millisecond
)

// ReportProgressHeader is the gRPC metadata key with which, at the value "1", an AppendStream asks for empty messages
// of results while one of its own messages arrives slowly.
const ReportProgressHeader = "fairlog-report-progress"

// appendStream is one AppendStream RPC, with a sender and a receiver goroutine.
type appendStream struct {
	client *Client
	node   *node
	ctx    context.Context
	cancel context.CancelFunc // Ends the stream.
	wake   chan struct{}      // Signaled when an idle sender has work, or queue reaches fullBatchBytes.
	inbox  inbox
	// framedResult is closed, under Client.mutex, once the attempt to open a framed stream has ended or is omitted.
	framedResult chan struct{}

	// Protected by Client.mutex. The client's point budget bounds both collections.
	framed    *framedStream // Nil until one is accepted, and with gRPC.
	queue     callList
	inFlight  inFlightTable
	hasResult bool // A result has arrived since the last batch was taken.
	isDrained bool // The node has answered the last request, so the socket's send buffer is empty.
	isIdle    bool // The sender waits for wake, with no timer.
	// The highest request that the node has answered, and the time of its last results.
	answeredID uint64
	resultTime time.Duration
	// progressTime is that of the last message without results, or 0. See ReportProgressHeader.
	progressTime time.Duration

	// encodedID is the last request that the sender has finished reading. A call with a higher ID must not change.
	encodedID atomic.Uint64
	// sendMutex protects the fields below, and orders the messages. The sender releases it only while it waits.
	sendMutex sync.Mutex
	batch     []*call
	sendTime  time.Duration
	writtenID uint64 // The last request that the transport accepted.

	answered []*call // Scratch space of prefetchAnswered.

	// isRotating is set once the client has another token, and the node has refused the stream's or their keys differ.
	// The sender then closes its side, and the node answers every append before it ends the stream.
	isRotating atomic.Bool
}

// openStream returns the node's stream, which it starts if there is none.
func (c *Client) openStream(node *node) *appendStream {
	if node.stream == nil {
		c.closeUnusedStreams()
		node.stream = &appendStream{client: c, node: node, wake: make(chan struct{}, 1), framedResult: make(chan struct{}), sendTime: -never}
		node.stream.sendMutex.Lock()
		node.stream.ctx, node.stream.cancel = context.WithCancel(c.ctx)
		c.streamCount++
		go node.stream.runStream()
	}
	return node.stream
}

func (c *Client) enqueueAppend(node *node, call *call) {
	stream := c.openStream(node)
	if call.tenant.lastStream.Load() != stream && call.tenant.window.calls.IsEmpty() {
		call.tenant.lastStream.Store(stream)
	}
	previousBytes := stream.queue.SizeBytes
	call.state = stateQueued
	stream.queue.pushCall(call)
	if stream.isIdle || (previousBytes < fullBatchBytes && stream.queue.SizeBytes >= fullBatchBytes) {
		stream.isIdle = false
		c.wakeStream(stream)
	}
}

// wakeStream wakes the stream's sender, if possible only once the mutex is released.
func (c *Client) wakeStream(stream *appendStream) {
	if c.streamToWake != nil && c.streamToWake != stream {
		c.streamToWake.wakeSender()
	}
	c.streamToWake = stream
}

func (s *appendStream) wakeSender() { signalChannel(s.wake) }

func (s *appendStream) runStream() {
	ctx, cancel := s.ctx, s.cancel
	defer cancel()
	token := s.client.config.getCurrentToken()
	rpc, err := s.startRPC(ctx, token)
	if failure := GetFailure(err); s.client.isTokenReplaced(failure, token) {
		s.closeStream(newTokenRedirect())
		return
	} else if failure != nil {
		s.closeStream(failure)
		return
	}
	s.client.config.watchTokenKey(ctx, token, s.replaceStream)
	receiveError := make(chan error, 1)
	go func() {
		receiveError <- s.receiveResults(rpc, token)
		cancel()
	}()
	s.sendBatches(ctx, rpc)
	err = <-receiveError // After a failed send, RecvMsg returns the stream's status.
	if s.hasEndedForToken(err) {
		s.closeStream(newTokenRedirect())
	} else {
		// A node that ends the stream with a refusal has answered every append that it accepted.
		failure := GetFailure(err)
		s.closeStream(&fairlogv1.Failure{Outcome: failure.Outcome, Reason: fairlogv1.Reason_CONNECTION_LOST, Message: failure.Message})
	}
}

// hasEndedForToken reports whether err is the node's orderly end of a stream whose token is no longer valid.
// No append that is still in flight has then been stored.
func (s *appendStream) hasEndedForToken(err error) bool {
	if errors.Is(err, io.EOF) {
		return s.isRotating.Load()
	}
	return findFailure(err).GetReason() == fairlogv1.Reason_UNAUTHENTICATED
}

// newTokenRedirect returns the refusal after which a call continues its attempt on a new stream.
func newTokenRedirect() *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "the stream's token is no longer valid")
}

// startRPC waits until the node accepts the stream. Nothing is sent before
// that, so a refused stream leaves no append with an unknown outcome.
//
// It uses gRPC where a framed stream cannot be opened, as through an HTTP/2 proxy.
func (s *appendStream) startRPC(ctx context.Context, token string) (messageStream, error) {
	c := s.client
	var stream *framedStream
	var err error
	if len(c.config.DialOptions) == 0 {
		stream, err = s.openFramedStream(ctx, token)
	}
	c.lock()
	if s.framed = stream; stream != nil {
		s.node.recordResponse(laneAppend, c.now)
	}
	close(s.framedResult)
	c.mutex.Unlock()
	// Only gRPC names the expected cluster, which tells an invalid token from a node of another cluster.
	if failure := findFailure(err); stream != nil || failure != nil && (failure.Reason != fairlogv1.Reason_UNAUTHENTICATED || c.clusterID.Load() == nil) {
		return stream, err
	}
	connection, err := c.getConnection(s.node, laneMain)
	if err != nil {
		return nil, err
	}
	rpc, err := fairlogv1.NewLogServiceClient(connection).AppendStream(metadata.AppendToOutgoingContext(ctx, ReportProgressHeader, "1"))
	if err != nil {
		s.node.closeFailedConnection(laneMain)
		return nil, err
	}
	if headers, _ := rpc.Header(); headers == nil {
		_, err = rpc.Recv()
		return nil, cmp.Or(err, io.EOF)
	}
	return rpc, nil
}

// isConnecting reports whether s is waiting for the handshake of a framed stream. s may be nil.
func (s *appendStream) isConnecting() bool {
	if s == nil {
		return false
	}
	select {
	case <-s.framedResult:
		return false
	default:
		return true
	}
}

// sendBatches sends the queue until the stream ends.
func (s *appendStream) sendBatches(ctx context.Context, rpc messageStream) {
	// Everything wakes the loop through one channel, because a select would lock each of its channels for each message.
	c, timer := s.client, time.AfterFunc(never, s.wakeSender)
	defer timer.Stop()
	defer context.AfterFunc(ctx, s.wakeSender)()
	for ctx.Err() == nil {
		if s.isRotating.Load() {
			_ = rpc.CloseSend()
			return
		}
		s.prefetchInbox()
		c.lock()
		s.isIdle = false
		if c.drainInbox(&s.inbox); !c.finishedCalls.IsEmpty() || c.streamToWake != nil {
			c.unlockAndDeliver() // Before takeBatch, whose calls cannot expire until they are encoded.
			c.lock()
		}
		now := c.now
		delay := s.getBatchDelay(now - s.sendTime)
		if delay <= 0 && s.takeBatch() {
			delay = s.getBatchDelay(0)
		}
		// Under load results and the timer drive the sender, so that no append pays for waking it.
		isIdle := s.updateIdleState(delay <= 0 && s.queue.IsEmpty())
		c.mutex.Unlock()

		if s.writeBatch(rpc, now) != nil {
			return
		}
		if !isIdle {
			if delay <= 0 {
				continue
			}
			timer.Reset(delay)
		}
		s.sendMutex.Unlock()
		if <-s.wake; !isIdle {
			timer.Stop()
		}
		s.sendMutex.Lock()
	}
}

// writeBatch sends s.batch, unless it is empty. It requires sendMutex, and not Client.mutex.
func (s *appendStream) writeBatch(rpc messageSender, now time.Duration) error {
	if len(s.batch) == 0 {
		return nil
	}
	encoder := encoderPool.Get().(*batchEncoder)
	message, lastID := encoder.encodeBatch(s.batch, now), s.batch[len(s.batch)-1].requestID
	encoderPool.Put(encoder)
	clear(s.batch)
	s.batch = s.batch[:0]
	s.encodedID.Store(lastID)
	err := rpc.SendMsg(message)
	message.Free()
	// gRPC accepts all of a message or none. Of a frame, the node may have received the first appends.
	if err == nil || s.framed != nil {
		s.writtenID, s.sendTime = lastID, now
	}
	return err
}

// unlockAndSend is unlockAndDeliver after dispatchCall. If added is alone in its stream's queue and need not wait for a batch,
// the calling goroutine writes it, which saves waking the sender.
func (c *Client) unlockAndSend(added *call) {
	s := c.streamToWake
	isAlone := s != nil && s.queue.GetFirst() == added && s.queue.SizeBytes <= maxDirectWriteBytes
	hasOtherWork := !c.finishedCalls.IsEmpty() || len(c.openedWindows) > 0
	if !isAlone || hasOtherWork || s.framed == nil || s.isRotating.Load() || !s.sendMutex.TryLock() {
		c.unlockAndDeliver()
		return
	}
	sender := s.findNonblockingSender()
	if sender == nil {
		s.sendMutex.Unlock()
		c.unlockAndDeliver()
		return
	}
	defer s.sendMutex.Unlock()
	s.recordSendRegions(added)
	s.takeBatch()
	now := c.now
	s.isIdle, c.streamToWake = true, nil
	c.mutex.Unlock()
	if s.writeBatch(sender, now) != nil {
		s.cancel()
	}
}

// findNonblockingSender returns nil unless a small message is due and its write cannot block. It requires both mutexes.
func (s *appendStream) findNonblockingSender() messageSender {
	if s.isDrained && s.inFlight.getCount() == 0 {
		return s.framed
	}
	if polled := s.framed.Polled; polled != nil && s.getBatchDelay(s.client.now-s.sendTime) <= 0 && !polled.HasBacklog() {
		return framed.QueuingSender{Connection: s.framed.Connection}
	}
	return nil
}

// updateIdleState closes the inbox if the sender has no other work, and opens it otherwise. It returns isIdle.
func (s *appendStream) updateIdleState(hasNoWork bool) bool {
	c := s.client
	if hasNoWork {
		s.isIdle = s.inbox.setOpen(false)
	} else if !s.inbox.isOpen && !c.isClosed && !s.node.isDown && s.node.stream == s {
		s.inbox.setOpen(true)
		c.scheduleSweep(c.now + c.getSweepInterval())
	}
	return s.isIdle
}

// getBatchDelay returns how long the queue should wait for more appends. Each message of results
// releases the next batch, so batches follow the node's commits. A stream with few appends in flight,
// such as that of a sequential caller, never waits.
func (s *appendStream) getBatchDelay(timeSinceSend time.Duration) time.Duration {
	c := s.client
	isClientLoaded := c.activeCalls.getCount() >= minBatchingCallCount
	isLoaded := s.inFlight.getCount() >= minBatchingInFlight || s.inFlight.getCount() > 0 && isClientLoaded
	if s.hasResult || !isLoaded || s.queue.SizeBytes >= fullBatchBytes {
		return 0
	}
	defaultInterval := min(max(time.Duration(c.streamCount)*intervalPerStream, minDefaultInterval), maxDefaultInterval)
	return cmp.Or(c.config.BatchInterval, defaultInterval) - timeSinceSend
}

// takeBatch moves up to about fullBatchBytes from the queue to inFlight and batch, and reports whether there were any.
// It requires both mutexes.
func (s *appendStream) takeBatch() bool {
	for batchBytes := 0; !s.queue.IsEmpty() && batchBytes < fullBatchBytes; {
		call := s.queue.GetFirst()
		s.queue.removeCall(call)
		if call.writer != nil && !call.namePredecessor(s) {
			continue
		}
		call.state, call.stream = stateInFlight, s
		call.sendTime, call.sendDeadline = s.client.now, call.getDeadline()
		s.inFlight.addCall(call)
		s.batch, s.hasResult, s.isDrained = append(s.batch, call), false, false
		batchBytes += call.costBytes + len(call.request.Tenant) + len(call.request.Key) + len(call.request.AfterKey)
	}
	return len(s.batch) > 0
}

// receiveResults returns the error that ends the stream, which was opened with token.
func (s *appendStream) receiveResults(rpc messageStream, token string) error {
	c := s.client
	var batch resultBatch
	for {
		if err := rpc.RecvMsg(&batch); err != nil {
			return err
		}
		for _, result := range batch.Results {
			if dependsOnToken(result.Failure) && c.config.getCurrentToken() != token {
				s.isRotating.Store(true)
				s.wakeSender()
			}
		}
		c.lock()
		s.applyResults(batch.Results)
		c.unlockAndDeliver()
	}
}

// applyResults requires Client.mutex, which it may release before it changes anything.
func (s *appendStream) applyResults(results []*fairlogv1.AppendResult) {
	c := s.client
	s.prefetchAnswered(results)
	if s.node.recordResponse(laneAppend, c.now); s.framed != nil {
		c.shareResponse(s.node)
	}
	for _, result := range results {
		s.isDrained = s.isDrained || result.RequestId == s.inFlight.lastID
		s.answeredID = max(s.answeredID, result.RequestId)
		// The result of an attempt that has timed out has no call.
		if call := s.inFlight.calls.Get(result.RequestId); call != nil && !call.isEncoding() {
			if dependsOnToken(result.Failure) && s.isRotating.Load() && call.takeTokenRedirect() {
				continue // closeStream sends the call again.
			}
			s.node.limitRoundTrip(c.now - call.dispatchTime)
			call.detach()
			call.tenant.window.applyResult(call, result)
			if failure := call.applyResult(result); failure != nil {
				c.handleFailure(call, failure)
			} else {
				if trace := call.request.Trace; trace != nil {
					*trace = AppendTrace{RoundTrip: c.now - call.sendTime, Leader: result.Trace}
				}
				c.finishCall(call, nil, nil)
			}
		}
	}
	if len(results) == 0 {
		s.node.roundTrip = max(s.node.roundTrip, slowUplinkRoundTrip)
		s.progressTime, s.node.isDown = c.now, false
		return
	}
	if !s.hasResult && !s.isIdle {
		c.wakeStream(s)
	}
	s.hasResult, s.resultTime = true, c.now
	c.scheduleRefresh(s.node) // An append through the inbox is not routed.
}

// isInTransit reports whether the node keeps receiving the stream, and has not been seen to reach a call in flight.
// A resend would only queue the same bytes behind it. It requires Client.mutex.
func (s *appendStream) isInTransit(call *call) bool {
	timeout := s.client.config.SilenceTimeout
	isArriving := s.framed != nil && s.framed.arrivalTime.Load() > int64(max(time.Since(processStartTime)-timeout, 0))
	// A proxy passes a message on in large parts.
	isArriving = isArriving || s.progressTime > 0 && s.client.now-s.progressTime < call.policy.Timeout
	return s.answeredID < call.requestID && (isArriving || s.answeredID > 0 && s.client.now-s.resultTime < timeout)
}

// hasIncompleteMessage reports whether the node has shown a slow message's arrival since its last results, which are still
// awaited. s may be nil. It requires Client.mutex.
func (s *appendStream) hasIncompleteMessage() bool {
	if s == nil || s.framed == nil || s.inFlight.getCount() == 0 {
		return false
	}
	arrivalTime := s.framed.arrivalTime.Load()
	return arrivalTime > 0 && processStartTime.Add(time.Duration(arrivalTime)).Sub(s.client.startTime) > s.resultTime
}

// dependsOnToken reports whether failure refuses an append that a stream with another token might store. A
// token for a deleted tenant stays valid, so the node never ends its stream.
func dependsOnToken(failure *fairlogv1.Failure) bool {
	return failure != nil && failure.Outcome == fairlogv1.Outcome_NOT_STORED &&
		(isCredentialFailure(failure) || failure.Reason == fairlogv1.Reason_TENANT_NOT_FOUND)
}

// applyResult records a stored result in the call, or returns the result's failure.
func (c *call) applyResult(result *fairlogv1.AppendResult) *fairlogv1.Failure {
	if result.RecordCount > 0 {
		c.result = AppendResult{FirstOffset: result.FirstOffset, RecordCount: result.RecordCount, Duplicate: result.Duplicate, LogEpoch: result.LogEpoch}
		return nil
	}
	if result.Failure == nil {
		return fairlogv1.NewUnknown(fairlogv1.Reason_INTERNAL, "the result has neither a record_count nor a failure")
	}
	return result.Failure
}

// closeStream ends the attempts of a stream that has failed.
func (s *appendStream) closeStream(failure *fairlogv1.Failure) {
	c := s.client
	c.lock()
	defer c.unlockAndDeliver()
	c.closeInbox(&s.inbox)
	if s.node.stream == s {
		s.node.stream = nil
	}
	c.streamCount--
	if failure.Reason == fairlogv1.Reason_TIMEOUT { // The stream has no deadline, so its connection was closed.
		failure = fairlogv1.NewUnknown(fairlogv1.Reason_CONNECTION_LOST, "%s", failure.Message)
	}
	if failure.Reason == fairlogv1.Reason_CONNECTION_LOST {
		c.markNodeDown(s.node, failure)
	}
	unsentFailure := newUnsentFailure(failure)
	for _, call := range s.inFlight.getCalls() {
		call.detach()
		if call.requestID <= s.writtenID {
			c.handleFailure(call, failure)
		} else {
			c.handleFailure(call, unsentFailure)
		}
	}
	s.queue.drainCalls(func(call *call) { c.handleFailure(call, unsentFailure) })
}
