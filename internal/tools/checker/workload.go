package checker

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/checker/history"
)

// timeouts has short values, which make outcomes unknown, and one that outlasts a pause of a node.
var timeouts = []time.Duration{
	time.Millisecond, 4 * time.Millisecond, 30 * time.Millisecond, 100 * time.Millisecond, 100 * time.Millisecond,
	200 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond, time.Second, 3 * time.Second,
}

// scenario is a short sequence of related requests to one tenant.
type scenario struct {
	weight int
	run    func(*worker, context.Context, *tenant)
}

var scenarios = []scenario{
	{30, (*worker).appendWithRetries},
	{25, (*worker).readRecords},
	{8, (*worker).appendConditionally},
	{8, (*worker).appendWithVersions},
	{6, (*worker).readStream},
	{8, (*worker).raceOnKey},
	{8, (*worker).raceOnConsumer},
	{8, (*worker).resolveDuringAppend},
	{8, (*worker).queryOldKey},
	{4, (*worker).appendAfterKey},
	{3, (*worker).runPipeline},
	{1, (*worker).trimLog},
}

// worker is one sequential client. Only its own goroutine uses random.
type worker struct {
	*session
	sdk    *client.Client
	tested testedSDK
	random *rand.Rand
}

// runScenarios starts scenarios until loadContext ends. Their requests use ctx.
func (w *worker) runScenarios(ctx, loadContext context.Context) {
	for sleepFor(loadContext, drawDuration(w.random, 0, 2*w.options.ThinkTime)) {
		// The minimum of two draws makes the first tenants the busiest.
		t := w.tenants[min(w.random.IntN(len(w.tenants)), w.random.IntN(len(w.tenants)))]
		drawWeighted(w.random, scenarios, func(s scenario) int { return s.weight }).run(w, ctx, t)
	}
}

func (w *worker) drawRoute() route {
	node := drawElement(w.random, *w.nodes.Load())
	choice := w.random.IntN(10)
	if len(w.options.ClientCommand) > 0 {
		choice = 5 + choice/2 // Every call goes through the driver.
	}
	switch choice {
	case 0, 1:
		return w.newHTTPRoute(node)
	case 2:
		return newGRPCRoute(w.sdk, node.Id, true)
	case 3, 4:
		return newGRPCRoute(w.sdk, node.Id, false)
	case 5, 6, 7:
		return w.tested.newRoute(client.RetryPolicy{Attempts: 1, IgnoreRetryAfter: true})
	default:
		return w.tested.newRoute(client.RetryPolicy{Timeout: drawDuration(w.random, time.Millisecond, 200*time.Millisecond)})
	}
}

// prepareRequest draws a route and a timeout. The returned function may run on another goroutine.
func (w *worker) prepareRequest(ctx context.Context, t *tenant, request history.Operation) func() *history.Operation {
	via := w.drawRoute()
	request.Tenant, request.Timeout = t.name, drawElement(w.random, timeouts)
	return func() *history.Operation {
		operation := w.sendRequest(ctx, via, request)
		t.observeOffsets(operation)
		return operation
	}
}

func (w *worker) callOnce(ctx context.Context, t *tenant, request history.Operation) *history.Operation {
	return w.prepareRequest(ctx, t, request)()
}

// callConcurrently sends requests within 2 ms of each other, in a random order.
func (w *worker) callConcurrently(ctx context.Context, t *tenant, requests ...history.Operation) []*history.Operation {
	operations := make([]*history.Operation, len(requests))
	var calls sync.WaitGroup
	for index, request := range requests {
		send, delay := w.prepareRequest(ctx, t, request), drawDuration(w.random, -2*time.Millisecond, 2*time.Millisecond)
		calls.Go(func() {
			time.Sleep(delay)
			operations[index] = send()
		})
	}
	calls.Wait()
	return operations
}

func (w *worker) newAppend(t *tenant) history.Operation {
	key := t.keyCount.Add(1)
	return history.Operation{Kind: history.Append, Tenant: t.name, Key: key, Payload: w.drawPayload(), HasStreams: w.hasStreams && key%3 != 0}
}

func (w *worker) drawPayload() uint64 { return max(1, w.random.Uint64()) }

// appendWithRetries repeats an append on other routes, after success too, or else reads it back.
func (w *worker) appendWithRetries(ctx context.Context, t *tenant) {
	request := w.newAppend(t)
	for range 3 {
		operation := w.callOnce(ctx, t, request)
		if w.random.IntN(5) == 0 {
			return
		}
		if operation.Outcome == history.Succeeded && w.random.IntN(4) > 0 {
			w.callOnce(ctx, t, history.Operation{Kind: history.Read, Offset: operation.FirstOffset, MaxBytes: 4096})
			return
		}
	}
}

// readRecords reads near the end, near the start or anywhere, also inside an append or out of range.
func (w *worker) readRecords(ctx context.Context, t *tenant) {
	startOffset, endOffset := t.startOffset.Load(), t.endOffset.Load()
	offset := drawElement(w.random, []uint64{endOffset, endOffset, endOffset, startOffset, w.random.Uint64N(endOffset + 1)})
	w.callOnce(ctx, t, history.Operation{
		Kind: history.Read, Offset: max(offset+w.random.Uint64N(12), 10) - 10, MaxBytes: 1 << w.random.IntN(16),
	})
}

func (w *worker) appendConditionally(ctx context.Context, t *tenant) {
	request := w.newAppend(t)
	request.ExpectedOffset = new(t.endOffset.Load())
	for range 3 {
		if operation := w.callOnce(ctx, t, request); operation.Reason == "OFFSET_MISMATCH" {
			request.ExpectedOffset = new(operation.EndOffset)
		}
	}
}

// raceOnKey sends one key twice with the same records and once with others.
func (w *worker) raceOnKey(ctx context.Context, t *tenant) {
	request := w.newAppend(t)
	conflicting := request
	conflicting.Payload = w.drawPayload()
	w.callConcurrently(ctx, t, request, request, conflicting, history.Operation{Kind: history.Lookup, Key: request.Key})
}

// resolveDuringAppend races an attempt with ResolveKey, and then tries no token, an old one and the newest.
func (w *worker) resolveDuringAppend(ctx context.Context, t *tenant) {
	request := w.newAppend(t)
	resolve := history.Operation{Kind: history.Resolve, Key: request.Key}
	firstToken := w.callConcurrently(ctx, t, request, resolve)[1].IssuedToken
	if firstToken == 0 {
		return
	}
	tokens := []uint64{0, firstToken}
	if w.random.IntN(2) == 0 {
		tokens = append(tokens, w.callOnce(ctx, t, resolve).IssuedToken)
	}
	for _, token := range tokens[:w.random.IntN(len(tokens)+1)] {
		request.FenceToken, request.Payload = token, w.drawPayload()
		w.callOnce(ctx, t, request)
	}
}

// queryOldKey revisits a key that may have been through a restart, trim, snapshot or move since.
func (w *worker) queryOldKey(ctx context.Context, t *tenant) {
	request := history.Operation{Kind: history.Lookup, Key: 1 + w.random.Uint64N(t.keyCount.Load()+1)}
	if earlier, isFinished := t.finishedAppends.Load(request.Key); isFinished {
		request = earlier.(history.Operation)
		if w.random.IntN(3) == 0 {
			request.Payload = w.drawPayload()
		}
	}
	w.callOnce(ctx, t, request)
}

// appendAfterKey sends a chain of appends at once, sometimes without its first one.
func (w *worker) appendAfterKey(ctx context.Context, t *tenant) {
	chain := []history.Operation{w.newAppend(t), w.newAppend(t), w.newAppend(t)}
	chain[1].AfterKey, chain[2].AfterKey = chain[0].Key, chain[1].Key
	w.callConcurrently(ctx, t, chain[w.random.IntN(4)/3:]...)
	w.callOnce(ctx, t, chain[1])
}

// runPipeline issues appends on a Writer, and after a failure issues the rest again on a new one.
func (w *worker) runPipeline(ctx context.Context, t *tenant) {
	requests := make([]history.Operation, 2+w.random.IntN(30))
	var previousKey uint64
	for index := range requests {
		requests[index] = w.newAppend(t)
		requests[index].Route, requests[index].IsPipelined, requests[index].MayRetry = "writer", true, true
		requests[index].AfterKey, previousKey = previousKey, requests[index].Key
	}
	for attempt := 0; attempt < 3 && len(requests) > 0; attempt++ {
		policy := client.RetryPolicy{Timeout: drawElement(w.random, timeouts), Attempts: w.random.IntN(3), TotalTimeout: time.Second}
		options := client.WriterOptions{MaxPendingAppends: 1 + w.random.IntN(32), Retry: &policy}
		storedCount := 0
		w.tested.writeInOrder(ctx, t.name, options, func(yield func(orderedAppend) bool) {
			for index, operation := range requests {
				operation.Start = w.getElapsedTime()
				recordOutcome := func(response *fairlogv1.AppendResponse, err error) {
					operation.Response = describeAppend(response, err)
					w.addOperation(&operation)
					if err == nil && index == storedCount {
						storedCount++
					}
				}
				if !yield(orderedAppend{makeAppendRequest(&operation), recordOutcome}) {
					return
				}
			}
		})
		requests = requests[storedCount:]
	}
}

func (w *worker) trimLog(ctx context.Context, t *tenant) {
	if t.isTrimmed {
		endOffset := t.endOffset.Load()
		w.callOnce(ctx, t, history.Operation{Kind: history.Trim, Offset: endOffset - w.random.Uint64N(min(endOffset, 1000)+1)})
	}
}
