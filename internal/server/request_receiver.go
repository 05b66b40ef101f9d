package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/wire/grpccodec"
)

// maxRemainingReceiveTime is how long a request may still need, at its rate so far, to keep scarce memory for bytes
// that have not arrived.
const maxRemainingReceiveTime = 2 * time.Second

// maxReceiveTime limits the arrival of a request that makes progress.
const maxReceiveTime = 10 * time.Minute

// keptWaiterCount is the number of waits for each pool that outlast a shortage of calls or connections.
const keptWaiterCount = 16

// requestReceiver bounds the time and the memory of one request while it arrives.
//
// An append reserves all of its memory first, so that concurrent ones cannot each hold a part and wait for the rest.
// If the pool is scarce, a slow one keeps only what has arrived, and is refused when it cannot grow.
// Some bulk appends are exempt from that: see selectExemptReceivers.
type requestReceiver struct {
	mutex sync.Mutex
	receiveState
}

// receiveState is replaced for each request of a call, under requestReceiver.mutex.
type receiveState struct {
	caller    *caller
	interrupt func(*fairlogv1.Failure) // Ends a blocked read. If it is nil, caller.abort does.

	startTime    time.Time          // Excludes the waits for memory.
	cancelWait   context.CancelFunc // Nil unless it waits for memory.
	isWaitKept   func() bool        // Of that wait: whether it is among the first keptWaiterCount.
	isFinished   bool
	progressTime time.Time          // When the last piece was complete, or the wait for memory started.
	failure      *fairlogv1.Failure // Why it must end.

	isInterrupted  bool
	isExempt       bool                 // It does not yield its memory.
	yieldedAccount *tenantlimit.Account // Nil unless it has yielded bulk memory.

	// Of a running receiveBytes.
	memory                   *requestMemory
	bodyStartTime            time.Time
	bufferedBytes, bodyBytes int
}

// startReceive makes sweepCall watch the call until finish. The call's previous request must have finished.
func (c *caller) startReceive(interrupt func(*fairlogv1.Failure)) *requestReceiver {
	receiver, now := &c.ownReceiver, time.Now()
	receiver.mutex.Lock()
	receiver.receiveState = receiveState{caller: c, interrupt: interrupt, startTime: now, progressTime: now}
	receiver.mutex.Unlock()
	c.receiver.Store(receiver)
	return receiver
}

func (c *caller) startGRPCReceive() *requestReceiver { return c.startReceive(nil) }

// finish returns the cause of an interruption, or else failure.
func (r *requestReceiver) finish(failure *fairlogv1.Failure) *fairlogv1.Failure {
	r.caller.receiver.Store(nil)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isFinished, failure = true, cmp.Or(r.failure, failure)
	if r.yieldedAccount != nil && failure.GetReason() == fairlogv1.Reason_THROTTLED {
		r.yieldedAccount.HasEvictedUpload.Store(true)
	}
	return failure
}

// checkProgress interrupts a request that has timed out, or whose token has ended with tokenFailure.
func (r *requestReceiver) checkProgress(now time.Time, tokenFailure *fairlogv1.Failure) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.isFinished || r.isInterrupted:
		return
	case r.failure != nil:
	case tokenFailure != nil:
		if r.failure = tokenFailure; r.cancelWait != nil {
			r.cancelWait()
		}
	case r.cancelWait != nil: // The node delays it, not its client.
		if now.Sub(r.progressTime) >= defaultTimeout && !r.caller.hasHeadroom() && !r.isWaitKept() {
			r.cancelWait()
		}
	case now.Sub(r.progressTime) >= receiveTimeout || now.Sub(r.startTime) >= maxReceiveTime:
		r.failure = fairlogv1.NewRefusal(fairlogv1.Reason_TIMEOUT, "the request has not arrived after %v: expected %d bytes in each %v, and all in %v",
			now.Sub(r.startTime).Round(time.Second), pieceBytes, receiveTimeout, maxReceiveTime)
	case r.memory != nil && !r.isExempt:
		r.failure = r.yieldMemory(now.Sub(r.bodyStartTime))
		// reserveBuffer ends it at its next piece. An interruption would reset an HTTP client before it reads the refusal.
		if now.Sub(r.progressTime) < tokenCheckInterval {
			return
		}
	}
	if r.isInterrupted = r.failure != nil; r.isInterrupted && r.interrupt != nil {
		r.interrupt(r.failure)
	} else if r.isInterrupted {
		r.caller.abort()
	}
}

// startWait suspends the timeouts of the request's arrival until endWait is called. The end of the token calls cancel.
// After defaultTimeout, so does a shortage of calls or connections, unless isKept returns true: a waiting HTTP request keeps both
// even if its client has left.
func (r *requestReceiver) startWait(cancel context.CancelFunc, isKept func() bool) (endWait func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	waitStartTime := time.Now()
	r.cancelWait, r.isWaitKept, r.progressTime = cancel, isKept, waitStartTime
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.cancelWait, r.isWaitKept, r.startTime, r.progressTime = nil, nil, r.startTime.Add(time.Since(waitStartTime)), time.Now()
	}
}

// yieldMemory takes scarce memory from a slow request. It returns a refusal if the request must give up all of it.
func (r *requestReceiver) yieldMemory(age time.Duration) *fairlogv1.Failure {
	holder := r.memory.account.GetHolder(r.memory.resource)
	isSlow := age > maxRemainingReceiveTime || age > tokenCheckInterval/2 && r.estimateRemainingSeconds(age) > maxRemainingReceiveTime.Seconds()
	if !isSlow || !holder.Pool.IsScarce() {
		return nil
	}
	if r.memory.shrinkTo(r.bufferedBytes); r.memory.resource == tenantlimit.BulkBytes {
		r.yieldedAccount = r.memory.account
	}
	if age > evictionDelay && holder.Pool.IsScarce() && holder.GetUsed() > holder.GetLimit() {
		return newThrottled("the request has been arriving for %v, and other tenants need its memory", age.Round(time.Second))
	}
	return nil
}

func (r *requestReceiver) estimateRemainingSeconds(age time.Duration) float64 {
	return age.Seconds() * float64(r.bodyBytes-r.bufferedBytes) / float64(max(r.bufferedBytes, 1))
}

// selectExemptReceivers lets the oldest bulk appends that make progress keep their reservations, in half of the pool.
// If all yielded, each would admit another slow one that takes the memory which it needs later, and none would complete.
func selectExemptReceivers(receivers []*requestReceiver, now time.Time) {
	startTimes := make(map[*requestReceiver]time.Time, len(receivers))
	for _, r := range receivers {
		r.mutex.Lock()
		startTimes[r] = r.bodyStartTime
		r.mutex.Unlock()
	}
	slices.SortFunc(receivers, func(a, b *requestReceiver) int { return startTimes[a].Compare(startTimes[b]) })
	exemptBytes := 0
	for _, r := range receivers {
		exemptBytes += r.updateExemption(now, exemptBytes)
	}
}

// updateExemption returns the bytes that r adds to exemptBytes, those of the older requests.
func (r *requestReceiver) updateExemption(now time.Time, exemptBytes int) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch memory := r.memory; {
	case memory == nil || memory.resource != tenantlimit.BulkBytes || memory.reservedBytes < memory.sizeBytes,
		now.Sub(r.progressTime) >= evictionDelay, r.estimateRemainingSeconds(now.Sub(r.bodyStartTime)) > receiveTimeout.Seconds():
		r.isExempt = false
	case exemptBytes+memory.sizeBytes <= memory.account.GetHolder(tenantlimit.BulkBytes).Pool.GetCapacity()/2:
		r.isExempt = true
	default: // One that needs more than half delays other tenants, so it is exempt only once for each eviction.
		r.isExempt = exemptBytes == 0 && (r.isExempt || memory.account.HasEvictedUpload.Swap(false))
	}
	if !r.isExempt {
		return 0
	}
	return r.memory.sizeBytes
}

// arrivedSource is the request of a direct call, with the methods of bytes.Buffer. The bytes of an HTTP body are valid only
// until its handler returns, and its JSON decoding copies them.
type arrivedSource interface {
	Len() int
	Next(byteCount int) []byte
}

// receiveBytes reads source up to maxBytes or io.EOF. Unless it fails, memory then has its full size. memory may be nil.
func (r *requestReceiver) receiveBytes(source io.Reader, maxBytes int, memory *requestMemory) ([]byte, *fairlogv1.Failure) {
	r.mutex.Lock()
	r.memory, r.bodyStartTime, r.bufferedBytes, r.bodyBytes = memory, time.Now(), 0, maxBytes
	r.mutex.Unlock()
	var data []byte // A request of one piece is read in place, and the others into pooled pieces.
	var pieces []*[]byte
	defer func() {
		r.stopYielding()
		for _, piece := range pieces {
			grpccodec.Pool.Put(piece)
		}
	}()
	receivedBytes := 0
	for isEnded := false; receivedBytes < maxBytes && !isEnded; {
		sizeBytes := min(maxBytes-receivedBytes, pieceBytes)
		if failure := r.reserveBuffer(receivedBytes + sizeBytes); failure != nil {
			return nil, failure
		}
		var piece []byte
		var byteCount int
		var err error
		if arrived, ok := source.(arrivedSource); ok && maxBytes <= min(pieceBytes, arrived.Len()) {
			piece, byteCount = arrived.Next(sizeBytes), sizeBytes
		} else if maxBytes <= pieceBytes {
			piece = make([]byte, sizeBytes)
			byteCount, err = fillBuffer(source, piece)
		} else {
			pieces = append(pieces, grpccodec.Pool.Get(sizeBytes))
			piece = *pieces[len(pieces)-1]
			byteCount, err = fillBuffer(source, piece)
		}
		if isEnded = errors.Is(err, io.EOF); err != nil && !isEnded {
			return nil, convertReceiveError(err)
		}
		data, receivedBytes = piece[:byteCount], receivedBytes+byteCount
		if memory != nil && !memory.account.IsShared() {
			r.caller.attributeWork(memory.account, 0, byteCount)
		}
	}
	if r.stopYielding(); memory != nil {
		if failure := memory.completeReservation(maxBytes - receivedBytes); failure != nil {
			return nil, failure
		}
	}
	if len(pieces) > 0 {
		data = make([]byte, 0, receivedBytes)
		for _, piece := range pieces {
			data = append(data, (*piece)[:min(len(*piece), receivedBytes-len(data))]...)
		}
	}
	return data, nil
}

func (r *requestReceiver) stopYielding() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.memory = nil
}

func (r *requestReceiver) reserveBuffer(bufferedBytes int) *fairlogv1.Failure {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.bufferedBytes, r.progressTime = bufferedBytes, time.Now(); r.memory == nil || r.failure != nil {
		return r.failure
	}
	return r.memory.growTo(bufferedBytes)
}

// fillBuffer is io.ReadFull, but it returns the io.EOF of source as it is.
func fillBuffer(source io.Reader, buffer []byte) (filledBytes int, err error) {
	for filledBytes < len(buffer) && err == nil {
		var byteCount int
		byteCount, err = source.Read(buffer[filledBytes:])
		filledBytes += byteCount
	}
	return filledBytes, err
}
