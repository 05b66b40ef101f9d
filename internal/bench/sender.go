package bench

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/bench/report"
	"github.com/hollowmere/fairlog/internal/bench/workload"
)

const (
	// lateSendDuration is how long after the run an open loop still sends its backlog. The rest is unsent.
	lateSendDuration = time.Second
	// defaultFailureDelay is a closed loop's wait after a failure without a retry hint.
	defaultFailureDelay = 10 * time.Millisecond
	// maxOpenLoopReadCount bounds a sender's reads in flight. At the bound it blocks, as it does on the SDK's append buffer.
	maxOpenLoopReadCount = 256
)

// sender is one goroutine's part of a population's load, sent through one client.
type sender struct {
	generator          *generator
	population         *population
	client             logClient
	index, senderCount int // Among the senders of the population.
	random             *rand.Rand
	randomSource       rand.PCG // Embedded, because separate allocations would share a cache line between senders.
	retry              client.RetryPolicy
	history            history
	lag                report.Histogram // From the scheduled time to the call of the SDK.

	totals         senderTotals
	inFlight       sync.WaitGroup
	freeOperations sync.Pool       // Open loop.
	readSlots      chan struct{}   // Open loop.
	ready          chan *operation // Closed loop. Has room for all operations of the sender.
}

// operation is one append or read in flight. It is reused, with its callback and its records slice.
type operation struct {
	sender       *sender
	member       *member
	scheduled    time.Duration
	entry        *historyEntry
	records      [][]byte
	payloadBytes int
	onAppendDone func(client.AppendResult, error)
	delayTimer   *time.Timer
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
	s.freeOperations.New = func() any { return s.newOperation() }
	return s
}

func (s *sender) newOperation() *operation {
	o := &operation{sender: s}
	o.onAppendDone = o.finishAppend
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
	process := newArrivals(p.Population, p.getRate()/float64(s.senderCount), s.random)
	wakeTime := -g.sendInterval
	for scheduled := process.drawNext(); scheduled != never; scheduled = process.drawNext() {
		if scheduled > wakeTime {
			if !g.clock.sleepUntil(ctx, max(scheduled, wakeTime+g.sendInterval)) {
				return
			}
			wakeTime = g.clock.getElapsed()
		}
		m := p.drawMember(s.random)
		now := g.clock.getElapsed()
		if scheduled >= g.workload.Warmup {
			s.lag.Record(now - scheduled)
		}
		if now > g.workload.Duration+lateSendDuration {
			p.recordFailure(m, scheduled, now, nil)
			continue
		}
		o := s.freeOperations.Get().(*operation)
		o.member, o.scheduled = m, scheduled
		s.send(ctx, o, now)
	}
}

// runClosedLoop keeps this sender's share of each tenant's operations in flight.
func (s *sender) runClosedLoop(ctx context.Context) {
	g, p := s.generator, s.population
	slotCount := len(p.members) * p.Concurrency
	s.ready = make(chan *operation, slotCount/s.senderCount+1)
	for round := range p.Concurrency {
		for index := range p.members {
			if (index*p.Concurrency+round)%s.senderCount == s.index {
				o := s.newOperation()
				o.member = &p.members[index]
				s.ready <- o
			}
		}
	}
	loadContext, cancel := context.WithDeadline(ctx, g.clock.start.Add(g.workload.Duration))
	defer cancel()
	for p.MaxAppends == 0 || s.history.entryCount*uint64(s.senderCount*g.measurement.ShardCount) < p.MaxAppends {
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
	var key string
	o.entry, key = s.history.addEntry(o.member.index, now)
	o.records, o.payloadBytes = p.records.makeRecords(o.records, key)
	s.client.AppendAsync(context.Background(), client.AppendRequest{
		Tenant:  o.member.name,
		Key:     key,
		Records: o.records,
		Bulk:    p.Class == workload.ClassBulk,
		Retry:   &s.retry,
	}, o.onAppendDone)
}

func (o *operation) finishAppend(result client.AppendResult, err error) {
	failures, m := &o.sender.generator.failures, o.member
	switch {
	case err == nil && (int(result.RecordCount) != len(o.records) || result.FirstOffset > maxOffset):
		failures.addf("tenant %s: append %s of %d records was acknowledged with %d records at offset %d",
			m.name, result.Key, len(o.records), result.RecordCount, result.FirstOffset)
	case err == nil:
		o.entry.setOutcome(outcomeAcknowledged, result.FirstOffset)
		if m.hasLastAckReader {
			m.updateLastAck(acknowledgedAppend{key: result.Key, offset: result.FirstOffset, recordCount: result.RecordCount})
		}
	case errors.Is(err, client.ErrNotStored):
		o.entry.setOutcome(outcomeRefused, 0)
	case errors.Is(err, client.ErrKeyConflict):
		failures.addf("tenant %s: append %s, whose key is unique, ended with: %v", m.name, result.Key, err)
	}
	o.finish(client.GetFailure(err))
}

// finish records the operation, which succeeded if failure is nil, and releases it.
func (o *operation) finish(failure *fairlogv1.Failure) {
	s := o.sender
	defer s.inFlight.Done()
	if now := s.generator.clock.getElapsed(); failure == nil {
		s.population.recordSuccess(&s.totals, o.member, o.scheduled, now, o.payloadBytes)
	} else {
		s.population.recordFailure(o.member, o.scheduled, now, failure)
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
