package sdk

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSlotIsFreeAfterItsReleaseOrItsHoldTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, startTime := make(slotPool, 1), time.Now()
		release := pool.acquireSlot(time.Minute)
		release()
		pool.acquireSlot(time.Second)
		release() // A second call frees no other holder's slot.
		pool.acquireSlot(time.Second)()
		if actual := time.Since(startTime); actual != time.Second {
			t.Errorf("time until the third slot = %v, expected %v", actual, time.Second)
		}
	})
}

func TestStreamConnectsOnlyWithAHandshakeSlot(t *testing.T) {
	mock := startFramedNode(t)
	c, node := mock.newClient(t, unacceptedToken, 100*time.Millisecond)
	for range cap(handshakeSlots) {
		handshakeSlots <- struct{}{}
	}
	c.AppendAsync(t.Context(), smallAppend, func(AppendResult, error) {})
	var stream *appendStream
	waitUntil(c, func() bool {
		stream = node.stream
		return node.isDown
	})
	if actual := mock.connectionCount.Load(); actual != 0 || !stream.isConnecting() {
		t.Errorf("connections without a slot = %d with isConnecting=%t, expected 0 and true", actual, stream.isConnecting())
	}
	for range cap(handshakeSlots) {
		<-handshakeSlots
	}
	<-stream.framedResult
}
