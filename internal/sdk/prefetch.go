package sdk

import (
	"unsafe"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

// The caller, the sender and the receiver write a call and its tenant in turn, usually on three cores.
// Prefetching a batch overlaps its cache misses. See journal/commit-latency.md.

// The cache misses on the calls take longer than all other work under Client.mutex, so large batches prefetch without it.
// A call can finish meanwhile, so only its address is used.

// minUnlockedPrefetchCount is the number of results whose cache misses take longer than acquiring Client.mutex again.
const minUnlockedPrefetchCount = 32

// maxPrefetchedCallCount calls fit in a core's cache beside their payloads.
const maxPrefetchedCallCount = 512

// maxPrefetchedBytes is the part of a record after which the processor prefetches by itself.
const maxPrefetchedBytes = 2 << 10

// prefetchCalls reads none of calls.
func prefetchCalls(calls []*call) {
	var prefetcher cpucache.Prefetcher
	for _, call := range calls {
		cpucache.AddValue(&prefetcher, call)
	}
	prefetcher.Run()
}

// prefetchInbox requires sendMutex, and not Client.mutex.
func (s *appendStream) prefetchInbox() {
	s.inbox.mutex.Lock()
	calls := append(s.batch, s.inbox.calls[:min(len(s.inbox.calls), maxPrefetchedCallCount)]...)
	s.inbox.mutex.Unlock()
	prefetchCalls(calls)
	clear(calls)
	s.batch = calls[:0]
}

// prefetchSubmitted requires Client.mutex.
func prefetchSubmitted(calls []*call) {
	prefetchCalls(calls)
	var prefetcher cpucache.Prefetcher
	for _, call := range calls {
		cpucache.AddValue(&prefetcher, call.tenant)
		cpucache.AddSlice(&prefetcher, call.request.Records[:1])
	}
	prefetcher.Run()
}

// prefetchAnswered requires Client.mutex, and may release it meanwhile.
func (s *appendStream) prefetchAnswered(results []*fairlogv1.AppendResult) {
	c, calls := s.client, &s.inFlight.calls
	var prefetcher cpucache.Prefetcher
	for _, result := range results {
		cpucache.AddValue(&prefetcher, calls.GetHomeSlot(result.RequestId))
	}
	prefetcher.Run()
	for _, result := range results {
		s.answered = append(s.answered, calls.Get(result.RequestId))
	}
	if len(results) >= minUnlockedPrefetchCount {
		c.mutex.Unlock()
		prefetchCalls(s.answered)
		c.lock()
	} else {
		prefetchCalls(s.answered)
	}
	for _, result := range results {
		if call := calls.Get(result.RequestId); call != nil {
			cpucache.AddValue(&prefetcher, call.tenant)
			cpucache.AddValue(&prefetcher, &c.activeCalls.entries[call.activeIndex])
		}
	}
	prefetcher.Run()
	clear(s.answered)
	s.answered = s.answered[:0]
}

// prefetchPayloads covers the first record of each call.
func prefetchPayloads(calls []*call) {
	var prefetcher cpucache.Prefetcher
	for _, call := range calls {
		record := call.request.Records[0]
		cpucache.AddSlice(&prefetcher, record[:min(len(record), maxPrefetchedBytes)])
	}
	prefetcher.Run()
}

// sendRegions is what an append of a client's only tenant accesses until its caller has written it. In a process with
// thousands of clients, none of that is in the CPU cache.
type sendRegions struct {
	stream  *appendStream
	regions [14]cpucache.Region
}

func (c *Client) prefetchSend() {
	if recorded := c.sendRegions.Load(); recorded != nil {
		var prefetcher cpucache.Prefetcher
		cpucache.AddValue(&prefetcher, c)
		prefetcher.AddRegions(recorded.regions[:])
		prefetcher.Run()
	}
}

// recordSendRegions precedes the caller's own write of sent. It requires Client.mutex.
func (s *appendStream) recordSendRegions(sent *call) {
	c, tenant := s.client, sent.tenant
	if recorded := c.sendRegions.Load(); recorded != nil && recorded.stream == s || s.framed.Polled == nil || c.tenants.sole.Load() != tenant {
		return
	}
	recorded := &sendRegions{stream: s}
	regions := append(recorded.regions[:0],
		cpucache.GetRegion(tenant), cpucache.GetRegion(unsafe.StringData(tenant.name)), cpucache.GetRegion(tenant.pointBuffer.Pool),
		cpucache.GetRegion(tenant.group), cpucache.GetRegion(s.node), cpucache.GetRegion(&c.activeCalls.entries[0]), cpucache.GetRegion(s),
		cpucache.GetRegion(s.framed), cpucache.GetRegion(s.framed.Connection), cpucache.GetRegion(s.framed.socket))
	copy(recorded.regions[len(regions):], s.framed.WriteRegions[:])
	c.sendRegions.Store(recorded)
}
