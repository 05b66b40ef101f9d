package tenantlimit

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

// inlineLoop is always idle.
type inlineLoop struct {
	eventloop.Loop
	mutex sync.Mutex
}

func (l *inlineLoop) PostAndRun(event func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	event()
}

func TestRunnableCallsOfABusyNodeShareRounds(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const roundCount, callCount = 10, 20
	l, _, engine := newTestGate()
	inbox := l.ListInboxes()[0]
	inbox.loop = new(inlineLoop)
	for range roundCount {
		inbox.lastCallTime = ReadClock() + time.Hour
		var calls sync.WaitGroup
		for range callCount {
			request := &Append{Append: nodeapi.Append{TenantID: 1}}
			if failure := l.GetAccount(1).AdmitAppend(request, 1000, ReadClock()); failure != nil {
				t.Fatal(failure)
			}
			calls.Go(func() { l.SubmitAppend(request) })
		}
		calls.Wait()
	}
	appendCount := 0
	for round := range engine.rounds {
		appendCount += engine.countAppends(round, 1)
	}
	if appendCount != roundCount*callCount || len(engine.rounds) > appendCount/2 {
		t.Errorf("%d appends in %d rounds, expected %d in at most half as many", appendCount, len(engine.rounds), roundCount*callCount)
	}
}

func TestStreamsOfAppendsCountTowardARound(t *testing.T) {
	for name, streams := range map[string]*nodeapi.AppendStreams{
		"checked streams": {Streams: make([]nodeapi.AppendedStream, 100)},
		"indexed records": {Streams: make([]nodeapi.AppendedStream, 1), Indexes: make([]byte, 1000)},
	} {
		l, loop, engine := newTestGate()
		for range 1000 {
			request := &Append{Append: nodeapi.Append{TenantID: 1, Streams: streams}}
			if failure := l.GetAccount(1).AdmitAppend(request, 1000, ReadClock()); failure != nil {
				t.Fatal(failure)
			}
			l.SubmitAppends(request)
		}
		loop.RunUntilIdle()
		for _, round := range engine.rounds {
			if len(round) > roundWork/40 {
				t.Fatalf("%s: a round has %d appends, expected at most %d", name, len(round), roundWork/40)
			}
		}
	}
}
