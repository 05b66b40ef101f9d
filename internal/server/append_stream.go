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
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/batchpool"
	"github.com/hollowmere/fairlog/internal/platform/socketpoll"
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
	// maxFailedCheckCount keeps a stream open for 1 s after its token has ended. Each append is refused meanwhile, so that
	// the client ends the stream itself: most gRPC libraries drop the unread results of a stream that ends with an error.
	maxFailedCheckCount = 3
	// maxRecycledCopyBytes is the largest buffer that a streamAppend keeps for its next use. Another processor would
	// otherwise have to take it from the pool of the one that has freed it.
	maxRecycledCopyBytes = 2 << 10
)

// appendStream is one AppendStream call. A batchReader submits its appends, the event loop
// completes them, and the handler's goroutine sends the results.
type appendStream struct {
	server        *Server
	caller        *caller
	sendWakeup    chan struct{}
	spaceWakeup   chan struct{}
	polled        *polledStream // Nil unless the streamPoller has its socket.
	resultQueue   *socketpoll.Queue[*polledStream]
	isProgressDue atomic.Bool // See progressReader.

	sendMutex      sync.Mutex // Held from takeResults until the results are written.
	takenCompleted []*streamAppend
	takenRefusals  []streamRefusal

	mutex           sync.Mutex
	completed       []*streamAppend
	failureBytes    int // Of the failures in completed.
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
	// The event loop prefetches these three together with the request.
	stream   *appendStream
	result   nodeapi.AppendResult
	isByName bool

	costBytes   int32
	streamBytes int32 // tenant.unansweredBytes on arrival.
	tenant      *streamTenant
	message     *pinnedMessage // Nil if the append aliases none.
	pooledCopy  *[]byte        // From grpccodec.Pool, if it has no message.
	ownCopy     []byte         // *pooledCopy, without the cache miss.

	firstRecord    [1][]byte // Backs Records of an append with one record.
	keyBuffer      [40]byte  // Backs a Key as long as a UUID.
	afterKeyBuffer [40]byte
}

// GrantBytes implements nodeapi.AppendSink. A point append needs no grant.
func (a *streamAppend) GrantBytes(*nodeapi.Append, uint32) {}

// CompleteAppend implements nodeapi.AppendSink. It leaves all accounting to the sender, off the event loop.
func (a *streamAppend) CompleteAppend(_ *nodeapi.Append, result nodeapi.AppendResult) {
	if a.result = result; a.isByName {
		a.result.Failure = convertStaleNameFailure(result.Failure)
	}
	stream, failureBytes := a.stream, a.result.Failure.SizeVT()
	stream.mutex.Lock()
	if stream.closed {
		stream.mutex.Unlock()
		stream.caller.account.ChargeWork(estimateUnstoredWork([]*streamAppend{a}, nil))
		a.releaseMemory(tenantlimit.ReadClock())
		return
	}
	stream.completed = append(stream.completed, a)
	stream.failureBytes += failureBytes
	isFirst := len(stream.completed) == 1
	stream.mutex.Unlock()
	if isFirst && stream.polled != nil {
		stream.resultQueue.Add(stream.polled)
	} else if isFirst {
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
	if cap(a.ownCopy) > maxRecycledCopyBytes {
		a.freeCopy()
	}
	*a = streamAppend{ownCopy: a.ownCopy, pooledCopy: a.pooledCopy}
	streamAppendPool.Put(a)
}

// copyRequest returns a copy of data, in a buffer of under twice its size.
func (a *streamAppend) copyRequest(data []byte) []byte {
	if cap(a.ownCopy) < len(data) || cap(a.ownCopy) >= 2*len(data) {
		a.freeCopy()
		a.pooledCopy = grpccodec.Pool.Get(len(data))
		a.ownCopy = *a.pooledCopy
	}
	return append(a.ownCopy[:0], data...)
}

func (a *streamAppend) freeCopy() {
	if a.pooledCopy != nil {
		grpccodec.Pool.Put(a.pooledCopy)
		a.ownCopy, a.pooledCopy = nil, nil
	}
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
	stream := s.newAppendStream(getCaller(ctx))
	var source messageSource = newMessageReader(ctx)
	if slices.Contains(grpcmetadata.ValueFromIncomingContext(ctx, sdk.ReportProgressHeader), "1") {
		source = &progressReader{messageSource: source, stream: stream}
	}
	return newBatchReader(ctx, stream).runStream(source, call, new(sync.WaitGroup))
}

// runStream serves an accepted stream of either transport, and returns its status. Its reader, in reading, ends after the next message.
func (r *batchReader) runStream(source messageSource, sink messageSink, reading *sync.WaitGroup) error {
	defer r.stream.close()
	reading.Go(func() { r.stream.endReading(r.readMessages(source)) })
	return r.stream.sendResults(r.ctx, sink)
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
	watchdog := time.AfterFunc(resultSendTimeout, a.caller.resetCall)
	defer watchdog.Stop()
	defer context.AfterFunc(a.server.stopping, func() { a.endReading(newStatusError(a.server.checkStream(a.caller))) })()
	failedCheckCount := 0

	for {
		if <-a.sendWakeup; ctx.Err() != nil {
			return ctx.Err()
		}
		a.sendMutex.Lock()
		if isCheckDue.Swap(false) {
			checkTimer.Reset(tokenCheckInterval)
			watchdog.Reset(resultSendTimeout)
			if failure := a.server.checkToken(a.caller); failure == nil {
				failedCheckCount = 0
			} else if failedCheckCount++; failedCheckCount == maxFailedCheckCount {
				a.endReading(newStatusError(failure))
			}
			a.dropLargeBuffers()
		}
		a.takeResults(false)
		err := a.writeTakenResults(sink)
		if err == nil && a.isProgressDue.Load() {
			a.isProgressDue.Store(false)
			err = sink.SendMsg(new(fairlogv1.AppendResultBatch))
		}
		isFinished, endError := a.isFinished()
		if a.sendMutex.Unlock(); err != nil || isFinished {
			return cmp.Or(err, endError)
		}
	}
}

// dropLargeBuffers frees those of a burst. It requires sendMutex.
func (a *appendStream) dropLargeBuffers() {
	if a.takenRefusals = nil; cap(a.takenCompleted) > maxPolledResultCount {
		a.takenCompleted = nil
	}
}

// takeResults requires sendMutex. For a worker of the streamPoller, it takes nothing and returns false unless the results
// are few and small, and the stream continues.
func (a *appendStream) takeResults(isWorker bool) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if isWorker && (a.readingEnded || len(a.refusals) > 0 || len(a.completed) > maxPolledResultCount || a.failureBytes > maxPolledBytes) {
		return false
	}
	a.takenCompleted, a.completed, a.failureBytes = a.completed, a.takenCompleted[:0], 0
	a.takenRefusals, a.refusals = a.refusals, a.takenRefusals[:0]
	a.unansweredCount -= len(a.takenCompleted) + len(a.takenRefusals)
	return true
}

// writeTakenResults requires sendMutex.
func (a *appendStream) writeTakenResults(sink messageSink) error {
	completed, refusals := a.takenCompleted, a.takenRefusals
	defer clear(completed)
	defer clear(refusals)
	if len(refusals) > 0 {
		signalWakeup(a.spaceWakeup)
	}
	prefetchCompleted(completed)
	if work := estimateUnstoredWork(completed, refusals); work > 0 {
		a.caller.account.ChargeWork(work)
	}
	return writeResults(sink, completed, refusals)
}

// isFinished reports whether the stream has ended and has answered every append, and returns its status. It requires sendMutex.
func (a *appendStream) isFinished() (bool, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.readingEnded && a.unansweredCount == 0, a.endError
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

var resultMessagePool = sync.Pool{New: func() any { return new(fairlogv1.AppendResult) }}

// writeResults releases every append in completed, even after an error.
func writeResults(sink messageSink, completed []*streamAppend, refusals []streamRefusal) error {
	message := resultMessagePool.Get().(*fairlogv1.AppendResult)
	defer resultMessagePool.Put(message)
	writer, now := resultWriter{sink: sink, resultCount: len(completed) + len(refusals)}, tenantlimit.ReadClock()
	for _, finished := range completed {
		result := &finished.result
		fillResult(message, finished.RequestID, *result)
		if result.Failure == nil && !result.Duplicate {
			message.WindowBytes = finished.ComputeWindow(int(finished.streamBytes), result.QueueTime, now)
			message.Trace = finished.FinishTrace()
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
		if isAccepted, isEnded := a.tryAcceptAppends(appendCount); isAccepted || isEnded {
			return isAccepted
		}
		if a.awaitSender(ctx); ctx.Err() != nil {
			return false
		}
	}
}

// tryAcceptAppends is acceptAppends without a wait.
func (a *appendStream) tryAcceptAppends(appendCount int) (isAccepted, isEnded bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if isAccepted = !a.readingEnded && len(a.refusals) < maxUnsentRefusals; isAccepted {
		a.unansweredCount += appendCount
	}
	return isAccepted, a.readingEnded
}

// awaitSender waits until the sender has taken the refusals, or resets the call.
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
		a.caller.resetCall()
	}
}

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
