package directgrpc

import (
	"math"
	"time"

	"golang.org/x/net/http2"
)

// ResetStream ends a call of the library, which drops its queued messages and writes RST_STREAM. Any goroutine may call it.
func (c *Connection) ResetStream(streamID uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.resetIDs = append(c.resetIDs, streamID)
	if c.hasResets.Store(true); c.isAwaitingFrame {
		_ = c.SetReadDeadline(time.Unix(1, 0)) // A closed socket fails the read too.
	}
}

// passResets gives the library a stream error for each call of ResetStream: a WINDOW_UPDATE of 0 bytes (RFC 9113, section 6.9).
// It has no method for that. So the library writes the RST_STREAM itself, after the last frame of the stream.
func (c *Connection) passResets() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, streamID := range c.resetIDs {
		_ = c.addPassedFrame().framer.WriteRawFrame(http2.FrameWindowUpdate, 0, streamID, make([]byte, 4))
	}
	c.resetIDs = nil
	c.hasResets.Store(false)
}

// Reset ends the call with RST_STREAM, and cancels it. Any goroutine may call it.
func (c *Call) Reset() {
	connection := c.connection
	connection.mutex.Lock()
	defer connection.unlock()
	if !c.isReset && connection.calls[c.streamID] == c {
		c.reset()
		_ = ensureBuffer(&connection.output).framer.WriteRSTStream(c.streamID, http2.ErrCodeInternal)
		connection.startFlush()
	}
}

// SendGoAway asks the client to start its further calls on a new connection. It ends no call. Any goroutine may call it.
func (c *Connection) SendGoAway() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isDisabled { // Otherwise the library has sent one, whose last stream ID may not rise.
		_ = ensureBuffer(&c.output).framer.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
		c.startFlush()
	}
}
