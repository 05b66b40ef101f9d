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
	"github.com/hollowmere/fairlog/internal/serving/auth"
)

const (
	// A stream is not read while it has more than maxStreamBytes outstanding, or more than
	// minStreamBytes while the node has more than maxNodeStreamBytes. Because of the minimum,
	// streams that never read their results cannot stop the others.
	maxStreamBytes     = 96 << 20
	minStreamBytes     = 256 << 10
	maxNodeStreamBytes = 192 << 20

	// resultBytes is charged for each append from its arrival until its result is sent.
	resultBytes = 384
	// maxResultsPerMessage keeps a message of failures under the usual 4 MiB receive limit.
	maxResultsPerMessage = 2048
)

// appendStream is one AppendStream call. A batchReader submits its appends, the event loop
// completes them, and the handler's goroutine sends the results.
type appendStream struct {
	server      *Server
	caller      *caller
	sendWakeup  chan struct{}
	spaceWakeup chan struct{}
	wakeSender  func() // Signals sendWakeup.

	mutex            sync.Mutex
	results          []streamResult
	unansweredCount  int   // Appends that were accepted and whose result is not sent.
	outstandingBytes int   // Their size, plus resultBytes each.
	readingEnded     bool  // No further append is accepted.
	endError         error // The stream's status once every append is answered.
	closed           bool  // The handler has returned, and results are dropped.
}

type streamResult struct {
	requestID uint64
	nodeapi.AppendResult
}

// streamAppend is an append of an appendStream, and its own sink.
type streamAppend struct {
	nodeapi.Append
	stream       *appendStream
	tenant       *streamTenant
	message      *pinnedMessage // Nil if the append has its own copy of its bytes.
	encodedBytes int
	firstRecord  [1][]byte // Backs Records of an append with one record.
}

// pinnedMessage counts the users of a received message, all of which stays in memory until the last ends.
type pinnedMessage struct {
	referenceCount atomic.Int32
	sizeBytes      int64
}

// retain adds references, and sizeBytes of memory that stays until the last release. Only the stream's reader calls it.
func (m *pinnedMessage) retain(s *Server, referenceCount, sizeBytes int) {
	m.sizeBytes += int64(sizeBytes)
	m.referenceCount.Add(int32(referenceCount))
	s.pinnedBytes.Add(int64(sizeBytes))
}

func (m *pinnedMessage) release(s *Server) {
	if m != nil && m.referenceCount.Add(-1) == 0 {
		s.pinnedBytes.Add(-m.sizeBytes)
	}
}

// GrantBytes implements nodeapi.AppendSink. A point append needs no grant.
func (a *streamAppend) GrantBytes(*nodeapi.Append, uint32) {}

// CompleteAppend implements nodeapi.AppendSink.
func (a *streamAppend) CompleteAppend(_ *nodeapi.Append, result nodeapi.AppendResult) {
	if result.Failure.GetReason() == fairlogv1.Reason_THROTTLED {
		a.tenant.hint.recordRefusal(readClock(), result.Failure.RetryAfter.AsDuration())
	}
	a.message.release(a.stream.server)
	a.stream.addResult(a.RequestID, a.encodedBytes, result)
}

func (s *Server) serveAppendStream(call grpc.ServerStream) error {
	ctx := call.Context()
	stream := &appendStream{
		server: s, caller: getCaller(ctx),
		sendWakeup: make(chan struct{}, 1), spaceWakeup: make(chan struct{}, 1),
	}
	stream.wakeSender = func() { signalWakeup(stream.sendWakeup) }
	if failure := stream.caller.requireScope(auth.ScopeAppend); failure != nil {
		return newStatusError(failure)
	}
	defer stream.close()
	// The headers tell the client that the stream is accepted.
	if err := call.SendHeader(nil); err != nil {
		return err
	}
	go func() { stream.endReading(newBatchReader(ctx, stream).readMessages()) }()
	return stream.sendResults(call)
}

// sendResults sends everything that has completed since the last wake-up in one message.
func (a *appendStream) sendResults(call grpc.ServerStream) error {
	ticker := time.NewTicker(tokenCheckInterval)
	defer ticker.Stop()
	checkStream := func() {
		if failure := a.server.checkStream(a.caller); failure != nil {
			a.endReading(newStatusError(failure))
		}
	}
	defer context.AfterFunc(a.server.stopping, checkStream)()

	var results []streamResult
	var encoder resultEncoder
	for done := call.Context().Done(); ; {
		select {
		case <-a.sendWakeup:
		case <-ticker.C:
			checkStream()
		case <-done:
			return call.Context().Err()
		}
		a.mutex.Lock()
		results, a.results = a.results, results[:0]
		a.mutex.Unlock()
		var err error
		for start := 0; start < len(results) && err == nil; start += maxResultsPerMessage {
			err = call.SendMsg(encoder.buildBatch(results[start:min(len(results), start+maxResultsPerMessage)]))
		}
		a.mutex.Lock()
		a.unansweredCount -= len(results)
		a.addOutstanding(-len(results) * resultBytes)
		isFinished, endError := a.readingEnded && a.unansweredCount == 0, a.endError
		a.mutex.Unlock()
		if err != nil || isFinished {
			return cmp.Or(err, endError)
		}
		signalWakeup(a.spaceWakeup)
		if cap(results) > 4*maxResultsPerMessage {
			results = nil
		}
	}
}

// acceptAppends waits for space and charges appendCount appends. It returns false if the stream has ended.
func (a *appendStream) acceptAppends(ctx context.Context, appendCount, encodedBytes int) bool {
	for {
		a.mutex.Lock()
		isEnded := a.readingEnded
		hasSpace := a.outstandingBytes <= minStreamBytes ||
			a.outstandingBytes <= maxStreamBytes && a.server.streamBytes.Load() <= maxNodeStreamBytes
		if hasSpace && !isEnded {
			a.unansweredCount += appendCount
			a.addOutstanding(encodedBytes + appendCount*resultBytes)
		}
		a.mutex.Unlock()
		if hasSpace || isEnded {
			return !isEnded
		}
		select {
		case <-a.spaceWakeup:
		case <-ctx.Done():
			return false
		}
	}
}

// addResult never blocks, except for the mutex.
func (a *appendStream) addResult(requestID uint64, encodedBytes int, result nodeapi.AppendResult) {
	a.mutex.Lock()
	a.addOutstanding(-encodedBytes)
	if a.closed {
		a.addOutstanding(-resultBytes)
	} else {
		a.results = append(a.results, streamResult{requestID, result})
	}
	isFirst := len(a.results) == 1
	a.mutex.Unlock()
	if isFirst {
		a.server.loop.Post(a.wakeSender) // After the rest of this batch of events, whose results share the message.
	}
}

// addOutstanding requires a.mutex.
func (a *appendStream) addOutstanding(byteCount int) {
	a.outstandingBytes += byteCount
	a.server.streamBytes.Add(int64(byteCount))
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
	defer a.mutex.Unlock()
	a.readingEnded, a.closed = true, true
	a.addOutstanding(-len(a.results) * resultBytes)
	a.results = nil
}

// resultEncoder reuses its messages, which the codec has encoded when SendMsg returns.
type resultEncoder struct {
	batch    fairlogv1.AppendResultBatch
	messages []*fairlogv1.AppendResult
}

func (e *resultEncoder) buildBatch(results []streamResult) *fairlogv1.AppendResultBatch {
	for len(e.messages) < len(results) {
		e.messages = append(e.messages, new(fairlogv1.AppendResult))
	}
	for index, result := range results {
		fillResult(e.messages[index], result.requestID, result.AppendResult)
	}
	e.batch.Results = e.messages[:len(results)]
	return &e.batch
}

func fillResult(message *fairlogv1.AppendResult, requestID uint64, result nodeapi.AppendResult) {
	if result.Failure != nil {
		result = nodeapi.AppendResult{Failure: result.Failure}
	}
	message.RequestId, message.Failure = requestID, result.Failure
	message.FirstOffset, message.RecordCount, message.Duplicate = result.FirstOffset, result.RecordCount, result.Duplicate
}
