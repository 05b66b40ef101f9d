package sdk

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/tools/mocknode"
)

func TestRoundTripOfANodeThatKeepsDeliveringIsMeasuredAgain(t *testing.T) {
	mock := mocknode.Start(t, mocknode.Options{})
	c, err := New(t.Context(), Config{Endpoints: []string{mock.Address}, Token: mocknode.Token})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = c.Close() }()
	c.lock()
	defer c.mutex.Unlock()
	node := c.getNode(mock.Address)
	node.roundTrip = time.Hour
	node.recordResponse(laneMain, c.now)
	for c.probeIfSilent(node, laneMain); node.isProbing; c.lock() {
		c.mutex.Unlock()
		time.Sleep(time.Millisecond)
	}
	if node.roundTrip == time.Hour {
		t.Errorf("roundTrip = %v, expected that of a new probe", node.roundTrip)
	}
}
