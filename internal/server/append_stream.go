package server

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/batchpool"
	"github.com/hollowmere/fairlog/internal/sdk"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/wire/grpccodec"
)

const (
	// maxUnsentRefusals limits the results that hold no reservation. At the limit the stream is not read.
	maxUnsentRefusals = 256
	// maxUnreservedWait is how long a stream may stay unread without a reservation for what gRPC buffers meanwhile.
	maxUnreservedWait = 250 * time.Millisecond
	// resultSendTimeout ends a stream whose client does not read, because its results hold their tenants' memory.
	resultSendTimeout = 10 * time.Second
)

// appendStream is one AppendStream call. A batchReader submits its appends, the event loop
// completes them, and the handler's goroutine sends the results.
type appendStream struct {
	server      *Server
	caller      *caller
	sendWakeup  chan struct{}
	spaceWakeup chan struct{}

	mutex           sync.Mutex
	completed       []*streamAppend
	refusals        []streamRefusal
	unansweredCount int   // Appends that were accepted and whose result is not sent.
	readingEnded    bool  // No further append is accepted.
	endError        error // The stream's status once every append is answered.
	closed          bool  // The handler has returned, and results are dropped.
}

// streamRefusal is the result of an append that did not reach the engine.
type streamRefusal struct {
	requestID uint64
	failure   *fairlogv1.Failure
}

// streamAppend is an append of an appendStream, and its own sink.
type streamAppend struct {
	tenantlimit.Append
	firstRecord    [1][]byte // Backs Records of an append with one record.
	keyBuffer      [40]byte  // Backs a Key as long as a UUID.
	stream         *appendStream
	result         nodeapi.AppendResult
	afterKeyBuffer [40]byte

	tenant      *streamTenant
	message     *pinnedMessage // Nil if the append aliases none.
	ownCopy     *[]byte        // From grpccodec.Pool, if it has no message.
	costBytes   int32
	streamBytes int32 // tenant.unansweredBytes on arrival.
	isByName    bool
}

// GrantBytes implements nodeapi.AppendSink. A point append needs no grant.
func (a *streamAppend) GrantBytes(*nodeapi.Append, uint32) {}

// CompleteAppend implements nodeapi.AppendSink. It leaves all accounting to the sender, off the event loop.
func (a *streamAppend) CompleteAppend(_ *nodeapi.Append, result nodeapi.AppendResult) {
	if a.result = result; a.isByName {
		a.result.Failure = convertStaleNameFailure(result.Failure)
	}
	stream := a.stream
	stream.mutex.Lock()
	if stream.closed {
		stream.mutex.Unlock()
		stream.caller.account.ChargeWork(estimateUnstoredWork([]*streamAppend{a}, nil))
		a.releaseMemory(tenantlimit.ReadClock())
		return
	}
	stream.completed = append(stream.completed, a)
	isFirst := len(stream.completed) == 1
	stream.mutex.Unlock()
	if isFirst {
		signalWakeup(stream.sendWakeup)
	}
}

// releaseMemory ends the use of a.
func (a *streamAppend) releaseMemory(now time.Duration) {
	// On a stream for all tenants, each pays as on its own. A client paces the retries after a transient failure.
	if failure := a.result.Failure; a.stream.caller.account.IsShared() && (failure == nil || !sdk.IsTransient(failure.Reason)) {
		work := tenantlimit.AppendWork + tenantlimit.EngineWork
		if failure != nil || a.result.Duplicate {
			work = tenantlimit.UnstoredWork
		}
		a.tenant.account.ChargeSharedStreamWork(work + time.Duration(a.costBytes)*tenantlimit.ByteWork)
	}
	a.Finish(a.result.Failure, now)
	a.message.release()
	a.tenant.unansweredBytes.Add(-a.costBytes)
	a.recycle()
}

// streamAppendPool keeps a flood from causing garbage collections, which delay every tenant.
var streamAppendPool batchpool.Pool[streamAppend]

func (a *streamAppend) recycle() {
	if a.ownCopy != nil {
		grpccodec.Pool.Put(a.ownCopy)
	}
	*a = streamAppend{}
	streamAppendPool.Put(a)
}

func (s *Server) newAppendStream(c *caller) *appendStream {
	return &appendStream{server: s, caller: c, sendWakeup: make(chan struct{}, 1), spaceWakeup: make(chan struct{}, 1)}
}

func (s *Server) serveAppendStream(call grpc.ServerStream) error {
	ctx := call.Context()
	if failure := getCaller(ctx).requireScope(auth.ScopeAppend); failure != nil {
		return newStatusError(failure)
	}
	// The headers tell the client that the stream is accepted.
	if err := call.SendHeader(nil); err != nil {
		return err
	}
	return s.runAppendStream(ctx, newMessageReader(ctx), call)
}

// runAppendStream serves an accepted stream of either transport, and returns its status.
func (s *Server) runAppendStream(ctx context.Context, source messageSource, sink messageSink) error {
	stream := s.newAppendStream(getCaller(ctx))
	defer stream.close()
	go func() { stream.endReading(newBatchReader(ctx, stream).readMessages(source)) }()
	return stream.sendResults(ctx, sink)
}

// sendResults sends everything that has completed since the last wake-up in one message.
func (a *appendStream) sendResults(ctx context.Context, sink messageSink) error {
	// Everything wakes the loop through one channel. A select on a ticker would add and remove a timer for each result.
	var isCheckDue atomic.Bool
	checkTimer := time.AfterFunc(tokenCheckInterval, func() {
		isCheckDue.Store(true)
		signalWakeup(a.sendWakeup)
	})
	defer checkTimer.Stop()
	defer context.AfterFunc(ctx, func() { signalWakeup(a.sendWakeup) })()
	// Only this goroutine's checks postpone the watchdog, so it fires if a send blocks.
	watchdog := time.AfterFunc(resultSendTimeout, a.closeConnection)
	defer watchdog.Stop()
	checkStream := func() {
		if failure := a.server.checkStream(a.caller); failure != nil {
			a.endReading(newStatusError(failure))
		}
	}
	defer context.AfterFunc(a.server.stopping, checkStream)()

	var (
		completed []*streamAppend
		refusals  []streamRefusal
		message   fairlogv1.AppendResult
	)
	for {
		if <-a.sendWakeup; ctx.Err() != nil {
			return ctx.Err()
		}
		if isCheckDue.Swap(false) {
			checkTimer.Reset(tokenCheckInterval)
			watchdog.Reset(resultSendTimeout)
			checkStream()
			completed, refusals = nil, nil // Those of a burst do not stay.
		}
		a.mutex.Lock()
		completed, a.completed = a.completed, completed[:0]
		refusals, a.refusals = a.refusals, refusals[:0]
		a.unansweredCount -= len(completed) + len(refusals)
		isFinished, endError := a.readingEnded && a.unansweredCount == 0, a.endError
		a.mutex.Unlock()
		if len(refusals) > 0 {
			signalWakeup(a.spaceWakeup)
		}
		prefetchCompleted(completed)
		a.caller.account.ChargeWork(estimateUnstoredWork(completed, refusals))
		if err := writeResults(sink, &message, completed, refusals); err != nil || isFinished {
			return cmp.Or(err, endError)
		}
		clear(completed)
		clear(refusals)
	}
}

func estimateUnstoredWork(completed []*streamAppend, refusals []streamRefusal) (work time.Duration) {
	for _, refusal := range refusals {
		work += tenantlimit.RefusalWork + time.Duration(len(refusal.failure.GetMessage()))*tenantlimit.RefusalByteWork
	}
	for _, finished := range completed {
		if finished.result.Failure != nil || finished.result.Duplicate {
			work += tenantlimit.UnstoredWork
		}
	}
	return work
}

// writeResults releases every append in completed, even after an error. It overwrites message, which would otherwise be allocated.
func writeResults(sink messageSink, message *fairlogv1.AppendResult, completed []*streamAppend, refusals []streamRefusal) error {
	writer, now := resultWriter{sink: sink, resultCount: len(completed) + len(refusals)}, tenantlimit.ReadClock()
	for _, finished := range completed {
		result := &finished.result
		fillResult(message, finished.RequestID, *result)
		if result.Failure == nil && !result.Duplicate {
			message.WindowBytes = finished.ComputeWindow(int(finished.streamBytes), result.QueueTime, now)
		}
		finished.releaseMemory(now)
		writer.addResult(message)
	}
	for _, refusal := range refusals {
		fillResult(message, refusal.requestID, nodeapi.AppendResult{Failure: refusal.failure})
		writer.addResult(message)
	}
	return writer.flush()
}

// acceptAppends counts appendCount appends as unanswered. It returns false if the stream has ended.
func (a *appendStream) acceptAppends(ctx context.Context, appendCount int) bool {
	for {
		a.mutex.Lock()
		isEnded, hasSpace := a.readingEnded, len(a.refusals) < maxUnsentRefusals
		if hasSpace && !isEnded {
			a.unansweredCount += appendCount
		}
		a.mutex.Unlock()
		if hasSpace || isEnded {
			return !isEnded
		}
		if a.awaitSender(ctx); ctx.Err() != nil {
			return false
		}
	}
}

// awaitSender waits until the sender has taken the refusals, or closes the connection.
func (a *appendStream) awaitSender(ctx context.Context) {
	var timeout <-chan time.Time
	if release, failure := a.caller.stream.reserveWindow(a.caller.account, streamWindowBytes); failure == nil {
		defer release()
	} else {
		timeout = time.After(maxUnreservedWait)
	}
	select {
	case <-a.spaceWakeup:
	case <-ctx.Done():
	case <-timeout:
		a.closeConnection()
	}
}

// closeConnection ends a stream that cannot send. gRPC would otherwise keep its buffers until the client reads.
func (a *appendStream) closeConnection() { _ = a.caller.connection.Close() }

func (a *appendStream) addRefusals(refusals []streamRefusal) {
	if len(refusals) == 0 {
		return
	}
	a.mutex.Lock()
	if !a.closed {
		a.refusals = append(a.refusals, refusals...)
	}
	a.mutex.Unlock()
	signalWakeup(a.sendWakeup)
}

// endReading makes the stream end with err once its accepted appends are answered.
func (a *appendStream) endReading(err error) {
	a.mutex.Lock()
	if !a.readingEnded {
		a.readingEnded, a.endError = true, err
	}
	a.mutex.Unlock()
	signalWakeup(a.sendWakeup)
}

func (a *appendStream) close() {
	a.mutex.Lock()
	completed := a.completed
	a.readingEnded, a.closed = true, true
	a.completed, a.refusals = nil, nil
	a.mutex.Unlock()
	a.caller.account.ChargeWork(estimateUnstoredWork(completed, nil))
	for _, finished := range completed {
		finished.releaseMemory(tenantlimit.ReadClock())
	}
}
