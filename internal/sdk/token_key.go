package sdk

import (
	"context"
	"strings"
	"time"
)

// tokenKeyCheckInterval is the period at which an open stream calls Config.GetToken.
const tokenKeyCheckInterval = 5 * time.Second

// watchTokenKey calls replaceStream on another goroutine once GetToken returns a token of another cluster key than streamToken,
// unless ctx ends first. An open stream would otherwise keep its key in use, and 'fairlog key retire' would refuse that key.
func (c *Config) watchTokenKey(ctx context.Context, streamToken string, replaceStream func()) {
	if c.GetToken == nil {
		return
	}
	go func() {
		ticker := time.NewTicker(tokenKeyCheckInterval)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
			case <-ctx.Done():
				return
			}
			// The header of a JWT names its key.
			if header, _, isJWT := strings.Cut(c.getCurrentToken(), "."); isJWT && !strings.HasPrefix(streamToken, header+".") {
				replaceStream()
				return
			}
		}
	}()
}

// replaceStream makes unsent appends use a new stream at once. The node answers those in flight, and then ends s.
func (s *appendStream) replaceStream() {
	c := s.client
	c.lock()
	defer c.unlockAndDeliver()
	if s.node.stream == s {
		s.node.stream = nil
		s.isRotating.Store(true)
		s.queue.drainCalls(c.dispatchCall)
		c.closeInbox(&s.inbox)
		s.wakeSender()
	}
}

// replaceStream restarts the streams of stream's node at their current positions. Any goroutine may call it.
func (t *tail) replaceStream(stream *tailStream) {
	t.postAction(func() error {
		if t.streams[stream] {
			t.arrived[stream.node] = true
		}
		return nil
	})
}
