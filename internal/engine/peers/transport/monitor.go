package transport

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// monitorPeriod without a write causes a keepalive, so a healthy connection carries bytes in every second period.
	monitorPeriod = 500 * time.Millisecond
	// maxSilentPeriods without a byte close a connection. Periods are counted, so that a pause of this process is not silence.
	maxSilentPeriods = 6
)

var errSilent = fmt.Errorf("the connection has delivered nothing for %v", maxSilentPeriods*monitorPeriod)

// liveness detects a connection that stays open and delivers nothing. The kernel cannot, because a
// proxy acknowledges the bytes that it does not forward.
type liveness struct {
	hasWritten    atomic.Bool // In this period.
	isSignaling   atomic.Bool
	isReading     atomic.Bool // False while the receiver waits for the loop.
	silentPeriods atomic.Int32
}

func (l *liveness) recordRead() {
	l.isReading.Store(false)
	l.silentPeriods.Store(0)
}

func (t *TCP) monitorConnections() {
	for t.sleepFor(monitorPeriod) {
		t.mutex.Lock()
		for c := range t.connections {
			t.monitorConnection(c)
		}
		t.mutex.Unlock()
	}
}

// monitorConnection requires t.mutex.
func (t *TCP) monitorConnection(c *connection) {
	nodeID := c.link.nodeID
	if t.getPeer(nodeID).needsProbe() {
		t.startProbe(nodeID)
	}
	if t.closeIfOutdated(c) {
		return
	}
	if c.liveness.isReading.Load() && c.liveness.silentPeriods.Add(1) > maxSilentPeriods {
		c.closeWithCause(errSilent)
		return
	}
	t.sendNewProofs(c)
	switch introduction, hasWritten := t.gate.GetIntroduction(), c.liveness.hasWritten.Swap(false); {
	case c.liveness.isSignaling.Load() || c.isRetiring.Load():
	case !bytes.Equal(introduction, c.sentIntroduction):
		c.sentIntroduction = introduction
		t.startSignal(c, signalIntroduction, introduction)
	case !hasWritten:
		t.startSignal(c, signalKeepalive, nil)
	}
}

// startSignal writes on another goroutine, because a write can block. The caller holds t.mutex.
func (t *TCP) startSignal(c *connection, kind signalKind, body []byte) {
	c.liveness.isSignaling.Store(true)
	t.startGoroutine(func() {
		defer c.liveness.isSignaling.Store(false)
		c.writeBuffers(encodeSignal(kind, body))
	})
}
