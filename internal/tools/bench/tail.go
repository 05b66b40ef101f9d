package bench

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/bench/report"
	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

const (
	// A tail has caught up once it has every append that was acknowledged caughtUpLag ago.
	caughtUpLag         = 250 * time.Millisecond
	catchUpPollInterval = 50 * time.Millisecond
)

// errWrongTail ends a tail whose violation is already in the failure list.
var errWrongTail = errors.New("the tail received a wrong answer")

// tail follows a part of a population's tenants through one client.
type tail struct {
	generator  *generator
	population *population
	client     logClient
	cursors    map[string]*tailCursor // By tenant name.
}

type tailCursor struct {
	member     *member
	observed   *observedRange
	logEpoch   uint64
	nextOffset atomic.Uint64 // A copy of observed.endOffset for measureCatchUp.
}

func newTail(g *generator, p *population, c logClient, members []*member) *tail {
	t := &tail{generator: g, population: p, client: c, cursors: map[string]*tailCursor{}}
	for _, m := range members {
		t.cursors[m.name] = &tailCursor{member: m, observed: m.startObservedRange(0)}
	}
	return t
}

// runTails runs the population's tails in each of its active windows.
func (g *generator) runTails(ctx context.Context, p *population) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	var cursors []*tailCursor
	for _, t := range p.tails {
		for _, cursor := range t.cursors {
			cursors = append(cursors, cursor)
		}
		tasks.Go(func() {
			for _, window := range p.Active {
				t.followTenants(ctx, window)
			}
		})
	}
	for index, window := range p.Active {
		tasks.Go(func() { p.measurement.CatchUps[index] = g.measureCatchUp(ctx, cursors, window) })
	}
}

// followTenants tails from the cursors during window, and resumes after an error.
func (t *tail) followTenants(ctx context.Context, window workload.Window) {
	clock := &t.generator.clock
	ctx, cancel := clock.withDeadline(ctx, window.To)
	defer cancel()
	for instant := window.From; clock.sleepUntil(ctx, instant); instant = clock.getElapsed() + defaultFailureDelay {
		request := client.TailRequest{Positions: map[string]client.Position{}, MaxBytes: int(t.population.Read.MaxBytes), ReuseRecords: true}
		for name, cursor := range t.cursors {
			request.Positions[name] = client.Position{LogEpoch: cursor.logEpoch, Offset: cursor.observed.endOffset}
		}
		// A batch with an error ends one tenant. The call ends a little later, so that one restart serves many tenants.
		callContext, endCall := context.WithCancel(ctx)
		scheduleRestart := sync.OnceFunc(func() { time.AfterFunc(pollInterval, endCall) })
		err := t.client.Tail(callContext, request, func(batch client.TailBatch) error {
			if batch.Err != nil {
				scheduleRestart()
				return t.recordError(batch)
			}
			return t.recordBatch(batch, window)
		})
		hasFailed := err != nil && callContext.Err() == nil && clock.getElapsed() < window.To
		endCall()
		if errors.Is(err, errWrongTail) {
			return
		} else if hasFailed {
			t.generator.failures.addf("a tail of population %q ended with: %v", t.population.Name, err)
			return
		}
	}
}

// recordError counts the end of one tenant's tail as a failed operation, and skips what retention has trimmed.
func (t *tail) recordError(batch client.TailBatch) error {
	g, cursor, failure := t.generator, t.cursors[batch.Tenant], client.GetFailure(batch.Err)
	switch failure.GetReason() {
	case fairlogv1.Reason_OFFSET_OUT_OF_RANGE:
		g.failures.addf("tenant %s: a tail at offset %d, which an earlier answer covered, ended with: %v",
			batch.Tenant, cursor.observed.endOffset, batch.Err)
		return errWrongTail
	case fairlogv1.Reason_OFFSET_TRIMMED:
		cursor.observed = cursor.member.startObservedRange(failure.GetStartOffset())
		cursor.logEpoch = failure.GetLogEpoch()
		cursor.nextOffset.Store(failure.GetStartOffset())
	}
	now := min(g.clock.getElapsed(), g.workload.Duration-1)
	t.population.recordFailure(cursor.member, now, now, failure)
	return nil
}

// recordBatch checks the records, and records each append's latency from its commit time, or from the start of
// window if that is later.
func (t *tail) recordBatch(batch client.TailBatch, window workload.Window) error {
	g, cursor := t.generator, t.cursors[batch.Tenant]
	now := g.clock.getElapsed()
	if err := cursor.observed.addPage(g.pool, client.ReadResult{Records: batch.Records, NextOffset: batch.NextOffset}); err != nil {
		g.failures.addf("tenant %s: a tail at offset %d is wrong: %v", batch.Tenant, cursor.observed.endOffset, err)
		return errWrongTail
	}
	cursor.logEpoch = batch.NextPosition.LogEpoch
	cursor.nextOffset.Store(batch.NextOffset)
	t.population.countReadRecords(now, len(batch.Records))
	for records := batch.Records; len(records) > 0; records = records[records[0].AppendRecordCount:] {
		scheduled := min(max(records[0].CommitTime.Sub(g.clock.start), window.From), now, window.To-1)
		t.population.recordSuccess(cursor.member, scheduled, now, countPayloadBytes(records[:records[0].AppendRecordCount]))
	}
	return nil
}

// measureCatchUp returns the time from the start of window until all cursors have caught up at once, which is
// infinite if the window ends first. It compares offsets, so a tenant that receives nothing is noticed.
func (g *generator) measureCatchUp(ctx context.Context, cursors []*tailCursor, window workload.Window) report.Milliseconds {
	var samples [][]uint64 // Of acknowledgedOffsets, by cursor. The first is from caughtUpLag ago.
	for instant := window.From - caughtUpLag; instant < window.To && g.clock.sleepUntil(ctx, instant); instant += catchUpPollInterval {
		offsets := make([]uint64, len(cursors))
		for index, cursor := range cursors {
			offsets[index] = g.acknowledgedOffsets[cursor.member.index].Load()
		}
		if samples = append(samples, offsets); instant < window.From {
			continue
		}
		hasCaughtUp := true
		for index, cursor := range cursors {
			hasCaughtUp = hasCaughtUp && cursor.nextOffset.Load() >= samples[0][index]
		}
		if hasCaughtUp {
			return report.ToMilliseconds(g.clock.getElapsed() - window.From)
		}
		samples = samples[1:]
	}
	return report.InfiniteMilliseconds
}
