package tenantlimit

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

// runOnRealLoop replaces the manual loop of l, to which only one goroutine may post.
func runOnRealLoop(t *testing.T, l *Limiter) {
	loop := eventloop.NewRunner()
	l.inboxes[0].loop = loop
	go loop.Run(t.Context())
}

func TestOnlyALastingBacklogPaysMoreWhileNoProcessorIsIdle(t *testing.T) {
	for busyCount, expected := range map[int]time.Duration{3: time.Hour, 4: saturatedWorkFactor * time.Hour} {
		l, _, _ := newTestGate()
		l.countBusyGoroutines = func() int { return busyCount }
		limited, other := l.GetAccount(1), l.GetAccount(2)
		for account, backlogTime := range map[*Account]time.Duration{limited: time.Minute, other: -time.Minute} {
			account.ChargeWork(10 * time.Minute)
			account.meter.fullTime.Store(int64(ReadClock() - backlogTime))
			account.chargeInTurn(account.meter.firstWaiter.getChannel(), time.Hour, nil, time.Hour)
		}
		limitedDelay, otherDelay := limited.meter.getDelay().Round(time.Hour), other.meter.getDelay().Round(time.Hour)
		if limitedDelay != expected || otherDelay != time.Hour {
			t.Errorf("delays with %d busy goroutines = %v and %v, expected %v and 1h", busyCount, limitedDelay, otherDelay, expected)
		}
	}
}

func TestPausedInboxQueueResumesOnceTheDebtIsPaid(t *testing.T) {
	l, _, engine := newTestGate()
	runOnRealLoop(t, l)
	account, rounds := l.GetAccount(1), make(chan [][]*nodeapi.Append)
	account.ChargeSharedStreamWork(5 * workBurstTime)
	submitAppends(l, 1, 1, ReadClock())
	account.FindInbox().Post(account, func() { rounds <- engine.rounds })
	if roundCount, delay := len(<-rounds), account.meter.getDelay(); roundCount != 1 || delay > 0 {
		t.Errorf("%d rounds ran at a delay of %v, expected 1 without a delay, at which the tenant's other calls run too", roundCount, delay)
	}
}

// At the debt that AwaitDecoding tolerates, a shared stream would resume before any caller of AwaitWork.
func TestPausedInboxQueueWaitsInTurnWithTheTenantsCalls(t *testing.T) {
	l, _, _ := newTestGate()
	account := l.GetAccount(1)
	account.ChargeSharedStreamWork(time.Hour)
	for len(account.meter.firstWaiter.getChannel())+len(account.meter.firstDecoder.getChannel()) == 0 {
		time.Sleep(time.Millisecond)
	}
	if len(account.meter.firstWaiter.getChannel()) != 1 {
		t.Error("the queue waits for firstDecoder, expected firstWaiter")
	}
}

func TestRefillTimeOmitsTheDebtOfOtherCalls(t *testing.T) {
	l, _, _ := newTestGate() // A tenant gets one of its four cores.
	account := l.GetAccount(1)
	if actual := account.GetRefillTime(time.Second); actual != 0 {
		t.Errorf("refill time without debt = %v, expected 0", actual)
	}
	account.ChargeWork(time.Hour)
	if actual := account.GetRefillTime(time.Second); actual != time.Second {
		t.Errorf("refill time = %v, expected 1s", actual)
	}
}
