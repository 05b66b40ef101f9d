package logcopy

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/platform/fifo"
)

// deferredCaller answers a call, with its offset as the data, when the test runs its element of responders.
type deferredCaller struct{ responders []func() }

func (c *deferredCaller) Call(_ uint32, request *peerpb.Request, _ time.Duration, done func(*peerpb.Response)) {
	c.responders = append(c.responders, func() { done(&peerpb.Response{Data: []byte{byte(request.Offset)}}) })
}

func TestStateFetchesAreLimitedAndUseTheLatestOffer(t *testing.T) {
	const groupCount, maxCallCount = 100, 16
	caller, countsByIndex := &deferredCaller{}, map[byte]int{}
	service := NewService(Config{Store: newFixture(t, 1, 1).receiver.Store, Caller: caller})
	for groupID := range uint32(groupCount) {
		g := service.AddGroup(groupID, nil)
		for _, index := range []uint64{1, 2} {
			g.FetchSnapshotState(index, 1, 1, func(state []byte) { countsByIndex[state[0]]++ })
		}
	}
	for len(caller.responders) > 0 {
		if len(caller.responders) > maxCallCount {
			t.Fatalf("%d calls are running, expected at most %d", len(caller.responders), maxCallCount)
		}
		fifo.PopFirst(&caller.responders)()
	}
	if countsByIndex[1] != maxCallCount || countsByIndex[2] != groupCount-maxCallCount {
		t.Fatalf("countsByIndex = %v, expected %d at index 1 and the other groups at index 2", countsByIndex, maxCallCount)
	}
}
