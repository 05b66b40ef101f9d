package bench

import (
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

// The callbacks of an open loop only read the clock and queue the result. One goroutine per population
// checks and records the results, so that its histograms stay in one core's cache.

const (
	collectInterval = 4 * time.Millisecond
	// maxQueueCount bounds the queues that a collector visits in each interval. Further senders share them.
	maxQueueCount = 32
	// maxQueuedCompletionCount bounds a queue. At the bound, a callback records its own result.
	maxQueuedCompletionCount = 1 << 14
)

// completion is the result of an append, and the instant of its callback.
type completion struct {
	operation   *operation
	end         time.Duration
	firstOffset uint64
	recordCount uint32
	err         error
}

type completionQueue struct {
	_           cpu.CacheLinePad
	mutex       sync.Mutex
	completions []completion
	_           cpu.CacheLinePad
}

// startCollectors starts a collector for each population whose results nothing waits for. The returned
// function stops them, and must be called after the senders have returned.
func (g *generator) startCollectors() (stop func()) {
	var collectors sync.WaitGroup
	stopped := make(chan struct{})
	for _, p := range g.populations {
		hasReader := false
		for index := range p.members {
			hasReader = hasReader || p.members[index].hasLastAckReader
		}
		if p.Concurrency > 0 || !p.IsWriter() || hasReader {
			continue
		}
		senders := slices.DeleteFunc(slices.Clone(g.senders), func(s *sender) bool { return s.population != p })
		queues := make([]completionQueue, min(len(senders), maxQueueCount))
		for index, s := range senders {
			s.completions = &queues[index%len(queues)]
		}
		collectors.Go(func() { runCollector(queues, stopped) })
	}
	return func() {
		close(stopped)
		collectors.Wait()
	}
}

func runCollector(queues []completionQueue, stopped <-chan struct{}) {
	ticker := time.NewTicker(collectInterval)
	defer ticker.Stop()
	var completions []completion
	for {
		select {
		case <-stopped:
			return
		case <-ticker.C:
		}
		for index := range queues {
			queue := &queues[index]
			queue.mutex.Lock()
			completions, queue.completions = queue.completions, completions[:0]
			queue.mutex.Unlock()
			for batch := range slices.Chunk(completions, cpucache.BatchSize) {
				recordCompletions(batch)
			}
		}
	}
}

func recordCompletions(batch []completion) {
	for _, c := range batch {
		cpucache.PrefetchValue(c.operation)
	}
	for _, c := range batch {
		o := c.operation
		cpucache.PrefetchValue(o.entry)
		o.member.latencies.PrefetchBucket(c.end - o.scheduled)
	}
	for _, c := range batch {
		c.recordAppend()
	}
}

// completeAppend queues or records c.
func (s *sender) completeAppend(c completion) {
	if queue := s.completions; queue != nil {
		queue.mutex.Lock()
		if len(queue.completions) < maxQueuedCompletionCount {
			queue.completions = append(queue.completions, c)
			queue.mutex.Unlock()
			return
		}
		queue.mutex.Unlock()
	}
	c.recordAppend()
}

// recordAppend checks the result, stores it in the history and finishes the operation.
func (c completion) recordAppend() {
	o := c.operation
	failures, m := &o.sender.generator.failures, o.member
	switch {
	case c.err == nil && (int(c.recordCount) != len(o.records) || c.firstOffset > maxOffset):
		failures.addf("tenant %s: append %s of %d records was acknowledged with %d records at offset %d",
			m.name, o.key, len(o.records), c.recordCount, c.firstOffset)
	case c.err == nil:
		o.entry.setOutcome(outcomeAcknowledged, c.firstOffset)
		o.sender.generator.recordAcknowledgment(m.index, c.firstOffset)
		if m.hasLastAckReader {
			m.updateLastAck(acknowledgedAppend{key: o.key, offset: c.firstOffset, recordCount: c.recordCount})
		}
	case errors.Is(c.err, client.ErrNotStored):
		o.entry.setOutcome(outcomeRefused, 0)
	case errors.Is(c.err, client.ErrKeyConflict):
		failures.addf("tenant %s: append %s, whose key is unique, ended with: %v", m.name, o.key, c.err)
	}
	if o.streams != nil {
		o.releaseStreams(c.err)
	}
	o.finish(c.end, client.GetFailure(c.err))
}
