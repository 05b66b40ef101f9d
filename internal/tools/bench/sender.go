package bench

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sys/cpu"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/platform/batchpool"
	"github.com/hollowmere/fairlog/internal/platform/cpucache"
	"github.com/hollowmere/fairlog/internal/platform/precisetimer"
	"github.com/hollowmere/fairlog/internal/tools/bench/report"
	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

const (
	// lateSendDuration is how long after the run an open loop still sends its backlog. The rest is unsent.
	lateSendDuration = time.Second
	// defaultFailureDelay is a closed loop's wait after a failure without a retry hint.
	defaultFailureDelay = 10 * time.Millisecond
	// maxOpenLoopReadCount bounds a sender's reads in flight. At the bound it blocks, as it does on the SDK's append buffer.
	maxOpenLoopReadCount = 256
)

// sender is one goroutine's part of a population's load.
type sender struct {
	generator          *generator
	population         *population
	client             logClient // Nil if it uses member.clients.
	members            []*member // Those of client: all of the population, or the one whose token it has.
	rate               float64   // Of an open loop.
	index, senderCount int       // Among the senders of members.
	retry              client.RetryPolicy
	completions        *completionQueue // Nil if each callback records its own result.
	ready              chan *operation  // Closed loop. Has room for all operations of the sender.

	_            cpu.CacheLinePad // The callbacks read the fields above, and the sender writes those below.
	random       *rand.Rand
	randomSource rand.PCG // Embedded, because separate allocations would share a cache line between senders.
	history      history
	drawnStreams []int
	lag          report.Histogram // From the scheduled time to the call of the SDK.

	inFlight       sync.WaitGroup
	_              cpu.CacheLinePad          // The sender and the collector write inFlight, and only read the fields below.
	freeOperations batchpool.Pool[operation] // Open loop.
	readSlots      chan struct{}             // Has an element for each running read.
}

// operation is one append or read in flight. It is reused, with its callback and its records slice.
type operation struct {
	sender       *sender
	member       *member
	scheduled    time.Duration
	entry        *historyEntry
	key          string
	records      [][]byte
	firstRecord  [1][]byte // Backs records, unless an append has more.
	payloadBytes int
	streams      *operationStreams // Nil in a population without streams.
	onAppendDone func(client.AppendResult, error)
	delayTimer   *time.Timer
	trace        *appendTrace // Nil outside the sample.
}

func newSender(g *generator, p *population, c logClient, index, senderCount int, seeds *rand.Rand) *sender {
	s := &sender{
		generator:   g,
		population:  p,
		client:      c,
		index:       index,
		senderCount: senderCount,
		retry:       client.RetryPolicy{Timeout: p.Retry.Timeout, Attempts: p.Retry.Attempts, IgnoreRetryAfter: !*p.Retry.HonorRetryAfter},
		history:     history{keySeeds: [2]uint64{seeds.Uint64(), seeds.Uint64()}, hasOrderedKeys: p.Keys == workload.KeysOrdered},
	}
	s.randomSource.Seed(seeds.Uint64(), seeds.Uint64())
	s.random = rand.New(&s.randomSource)
	return s
}

// getOperation returns a free operation on m.
func (s *sender) getOperation(m *member) *operation {
	o := s.freeOperations.Get()
	if o.sender == nil {
		o.sender, o.records = s, o.firstRecord[:0]
		o.onAppendDone = func(result client.AppendResult, err error) {
			s.completeAppend(completion{o, s.generator.clock.getElapsed(), result.FirstOffset, result.RecordCount, err})
		}
	}
	o.member = m
	return o
}

func (s *sender) run(ctx context.Context) {
	if s.population.Concurrency > 0 {
		s.runClosedLoop(ctx)
	} else {
		s.runOpenLoop(ctx)
	}
	s.inFlight.Wait()
}

// runOpenLoop sends each operation at or after its scheduled time, whatever became of earlier ones.
// It wakes at most once per send interval, and then sends all that are due.
func (s *sender) runOpenLoop(ctx context.Context) {
	g, p := s.generator, s.population
	if p.Class == workload.ClassRead {
		s.readSlots = make(chan struct{}, maxOpenLoopReadCount)
	}
	timer := precisetimer.New()
	defer timer.Close()
	process := newArrivals(p.Population, s.rate, s.random)
	wakeTime, nextMember := -g.sendInterval, s.drawMember()
	for scheduled := process.drawNext(); scheduled != never; scheduled = process.drawNext() {
		if scheduled > wakeTime {
			if !g.clock.sleepPreciselyUntil(ctx, timer, max(scheduled, wakeTime+g.sendInterval)) {
				return
			}
			wakeTime = g.clock.getElapsed()
		}
		m := nextMember
		nextMember = s.drawMember()
		cpucache.PrefetchValue(nextMember.tenant)
		now := g.clock.getElapsed()
		if scheduled >= g.workload.Warmup {
			s.lag.Record(now - scheduled)
		}
		if now > g.workload.Duration+lateSendDuration {
			p.recordFailure(m, scheduled, now, nil)
			continue
		}
		o := s.getOperation(m)
		o.scheduled = scheduled
		s.send(ctx, o, now)
	}
}

func (s *sender) drawMember() *member {
	if len(s.members) == 1 {
		return s.members[0]
	}
	return s.population.drawMember(s.random)
}

// runClosedLoop keeps this sender's share of each tenant's operations in flight.
func (s *sender) runClosedLoop(ctx context.Context) {
	g, p := s.generator, s.population
	slotCount := len(s.members) * p.Concurrency
	s.ready = make(chan *operation, slotCount/s.senderCount+1)
	for round := range p.Concurrency {
		for index := range s.members {
			if (index*p.Concurrency+round)%s.senderCount == s.index {
				s.ready <- s.getOperation(s.members[index])
			}
		}
	}
	loadContext, cancel := g.clock.withDeadline(ctx, g.workload.Duration)
	defer cancel()
	for p.MaxAppends == 0 || s.history.entryCount*uint64(s.senderCount*p.shardCount) < p.MaxAppends {
		select {
		case <-loadContext.Done():
			return
		case o := <-s.ready:
			now := g.clock.getElapsed()
			if o.scheduled = findActiveInstant(p.Population, now); o.scheduled > now {
				if o.scheduled == never || !g.clock.sleepUntil(loadContext, o.scheduled) {
					return
				}
			}
			s.send(ctx, o, o.scheduled)
		}
	}
}

func (s *sender) send(ctx context.Context, o *operation, now time.Duration) {
	p := s.population
	s.inFlight.Add(1)
	if p.Class == workload.ClassRead {
		s.startRead(ctx, o)
		return
	}
	o.entry, o.key = s.history.addEntry(o.member.index, now)
	o.records, o.payloadBytes = p.records.makeRecords(o.records, o.key)
	request := client.AppendRequest{
		Tenant:  o.member.name,
		Key:     o.key,
		Records: o.records,
		Bulk:    p.Class == workload.ClassBulk,
		Retry:   &s.retry,
	}
	if p.Streams > 0 {
		o.acquireStreams(&request)
	}
	if o.trace = nil; p.InShare && s.history.entryCount%traceInterval == 0 {
		o.trace = &appendTrace{callTime: now}
		request.Trace = &o.trace.AppendTrace
	}
	s.chooseClient(o.member).AppendAsync(context.Background(), request, o.onAppendDone)
}

func (s *sender) chooseClient(m *member) logClient {
	if s.client != nil {
		return s.client
	}
	return m.clients[s.random.IntN(len(m.clients))]
}

// finish records the operation, which ended at end and succeeded if failure is nil, and releases it.
func (o *operation) finish(end time.Duration, failure *fairlogv1.Failure) {
	s := o.sender
	defer s.inFlight.Done()
	if failure == nil {
		s.population.recordSuccess(o.member, o.scheduled, end, o.payloadBytes)
	} else {
		s.population.recordFailure(o.member, o.scheduled, end, failure)
	}
	if o.trace != nil || failure != nil && s.population.InShare {
		o.recordTrace(end, failure)
	}
	switch {
	case s.ready == nil:
		s.freeOperations.Put(o)
	case failure == nil || s.retry.IgnoreRetryAfter:
		s.ready <- o
	default:
		if o.delayTimer == nil {
			o.delayTimer = time.AfterFunc(never, func() { s.ready <- o })
		}
		o.delayTimer.Reset(cmp.Or(failure.GetRetryAfter().AsDuration(), defaultFailureDelay))
	}
}
