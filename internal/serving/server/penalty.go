package server

import (
	"sync/atomic"
	"time"
)

const (
	// hintGracePeriod is the time for a refusal to reach the client, and for appends in transit to arrive.
	hintGracePeriod = 20 * time.Millisecond
	// penaltyWindow is how long a tenant counts as active, and as ignoring its hints.
	penaltyWindow = time.Second
	// Each refusal of a penalized stream delays its next read, which limits it to 20,000 refusals per second.
	penaltyPerRefusal = 50 * time.Microsecond
	minPenalty        = time.Millisecond
	maxPenalty        = 50 * time.Millisecond
)

var clockOrigin = time.Now()

// readClock returns monotonic time.
func readClock() time.Duration { return time.Since(clockOrigin) }

// retryHint is the retry_after that one tenant received on one stream.
type retryHint struct {
	// Written by the event loop. An append that arrives between the two times ignores the hint.
	startTime, endTime atomic.Int64
	refusalCount       atomic.Int64

	ignoringEndTime time.Duration // Used by the stream's reader only.
}

// recordRefusal keeps the first hint until it ends, because a client may act on any of the hints that it has received.
func (h *retryHint) recordRefusal(now, retryAfter time.Duration) {
	h.refusalCount.Add(1)
	if endTime := time.Duration(h.endTime.Load()); now >= endTime {
		h.startTime.Store(int64(now + hintGracePeriod))
		h.endTime.Store(int64(now + retryAfter))
	} else if now+retryAfter < endTime {
		h.endTime.Store(int64(now + retryAfter))
	}
}

// readPenalty slows the reading of a stream whose active tenants all ignore their retry hints.
type readPenalty struct {
	compliantTime time.Duration // Of the last append from a tenant that follows its hints.
	delay         time.Duration
}

func (p *readPenalty) recordAppend(hint *retryHint, now time.Duration) {
	if int64(now) < hint.endTime.Load() && int64(now) > hint.startTime.Load() {
		hint.ignoringEndTime = now + penaltyWindow
	}
	if now >= hint.ignoringEndTime {
		p.compliantTime = now
	} else {
		p.delay += time.Duration(hint.refusalCount.Swap(0)) * penaltyPerRefusal
	}
}

// takeDelay returns the time to wait before the next read.
func (p *readPenalty) takeDelay(now time.Duration) time.Duration {
	if now-p.compliantTime < penaltyWindow {
		p.delay = 0
	}
	if p.delay < minPenalty {
		return 0
	}
	delay := min(p.delay, maxPenalty)
	p.delay = 0
	return delay
}
