package peers

import (
	"cmp"
	"math"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/platform/fifo"
)

// A page is the data of a response to a fetch. Its size suits the disks, and would occupy a slow link for longer than
// the latency target. It is therefore sent in parts, as spare bytes of the LinkWindow, unless commits wait for it.

const (
	// pageTimeout is the age from which a page is dropped if its receiver answers no ping.
	pageTimeout = 10 * time.Second
	// keepalivePeriod is the time between the empty parts of a page that waits for a backlog. Each restarts its call's timeout.
	keepalivePeriod = time.Second
	// Only one large append makes a page of records exceed largePageBytes. Smaller pages never wait for a slow receiver.
	largePageBytes = 2 << 20
	// maxPartBytes is small beside the half of a send queue that HasBacklog leaves, so that no part makes the queue drop frames.
	maxPartBytes = 1 << 20
	// maxUnpacedBytes leaves room in a frame for the other fields of a response.
	maxUnpacedBytes = transport.MaxFrameBytes / 2
	// largePageRetryDelay is long, because each attempt reads the append again.
	largePageRetryDelay = 250 * time.Millisecond
)

type outgoingPage struct {
	response  *peerpb.Response
	sentBytes int
	queuedAt  time.Duration
	// keepaliveAt is the time of the last empty part, or queuedAt.
	keepaliveAt time.Duration
	groupID     uint32
	isMove      bool
}

func isFetch(method peerpb.Request_Method) bool {
	return method == peerpb.Request_GET_METADATA || method == peerpb.Request_LIST_SOURCES || method == peerpb.Request_FETCH_SNAPSHOT_STATE ||
		method == peerpb.Request_FETCH_RECORDS || method == peerpb.Request_FETCH_KEYS || method == peerpb.Request_FETCH_CHUNKS ||
		method == peerpb.Request_FETCH_KEY_BATCH || method == peerpb.Request_FETCH_LOG_ORDER
}

// needsParts exempts metadata that fits a frame from the pacing, because votes and new leaders can wait for it.
func needsParts(request *peerpb.Request, response *peerpb.Response) bool {
	isExempt := request.Method == peerpb.Request_GET_METADATA && len(response.Data) <= maxUnpacedBytes
	return request.AcceptsParts && len(response.Data) > 0 && !isExempt
}

// hasMemoryForPage reports whether response is small, or fits beside the other large pages. A receiver can always have
// one for its moves and one for its other copies, so that a slow snapshot stops no other receiver and no sealed tenant.
func (s *Set) hasMemoryForPage(receiverID uint32, isMove bool, response *peerpb.Response) bool {
	if len(response.Data) <= largePageBytes {
		return true
	}
	queuedBytes, isFirst := 0, true
	for _, p := range s.peers {
		for _, page := range p.pages {
			if sizeBytes := len(page.response.Data); sizeBytes > largePageBytes {
				queuedBytes += sizeBytes
				isFirst = isFirst && (p.ID != receiverID || page.isMove != isMove)
			}
		}
	}
	return isFirst || queuedBytes+len(response.Data) <= s.config.Host.GetMaxPageBytes()
}

func (s *Set) queuePage(p *Peer, groupID uint32, isMove bool, response *peerpb.Response) {
	s.calls.nextID++
	response.PageId = s.calls.nextID
	now := s.config.Loop.Now()
	p.pages = append(p.pages, outgoingPage{response: response, queuedAt: now, keepaliveAt: now, groupID: groupID, isMove: isMove})
}

// takePart returns the next part, of up to maxBytes. The last one has the other fields of the response.
func (page *outgoingPage) takePart(maxBytes int) *peerpb.Response {
	part, offset := page.response, page.sentBytes
	unsent := part.Data[offset:]
	if len(unsent) > maxBytes {
		part = &peerpb.Response{Id: part.Id, PageId: part.PageId, RemainingBytes: uint64(len(unsent) - maxBytes)}
		unsent = unsent[:maxBytes]
	}
	part.Data, part.DataOffset = unsent, uint64(offset)
	page.sentBytes += len(unsent)
	return part
}

// SendPages sends parts of the queued pages in turn, until they have used fraction of each link's free bytes.
func (s *Set) SendPages(fraction float64) {
	for _, p := range s.peers {
		for budgetBytes := int(fraction * float64(p.Link.GetFreeBytes())); budgetBytes > 0 && len(p.pages) > 0; {
			// The pings of the window have another connection, so it does not bound this queue. One dropped part fails its page.
			if s.sender.HasBacklog(p.ID, transport.Bulk) {
				if now := s.config.Loop.Now(); !p.IsHeard(now, calleeSilenceTimeout) {
					p.dropExpiredPages(now)
				}
				break
			}
			page := fifo.PopFirst(&p.pages)
			part := page.takePart(min(max(budgetBytes, minLinkWindowBytes/2), maxPartBytes))
			if part.RemainingBytes > 0 {
				p.pages = append(p.pages, page)
			}
			budgetBytes -= len(part.Data)
			p.Link.AddSentBytes(len(part.Data))
			s.SendEnvelope(p.ID, transport.Bulk, &peerpb.Envelope{Response: part})
		}
	}
}

// SendUrgentPages sends the pages of the snapshots for which isUrgent is true outside the LinkWindow, like a quorum's entries.
func (s *Set) SendUrgentPages(isUrgent func(groupID uint32) bool) {
	for _, p := range s.peers {
		for index := 0; index < len(p.pages); {
			page := &p.pages[index]
			if page.isMove || !isUrgent(page.groupID) {
				index++
				continue
			}
			if s.sender.HasBacklog(p.ID, transport.Bulk) {
				break
			}
			part := page.takePart(maxPartBytes)
			if part.RemainingBytes == 0 {
				p.pages = slices.Delete(p.pages, index, index+1)
			}
			p.Link.AddQuorumBytes(len(part.Data))
			s.SendEnvelope(p.ID, transport.Bulk, &peerpb.Envelope{Response: part})
		}
		if len(p.pages) > 0 && s.sender.HasBacklog(p.ID, transport.Bulk) {
			s.sendKeepalives(p)
		}
	}
}

// sendKeepalives keeps the calls of p from repeating the requests whose pages wait here, behind the urgent pages of any shard.
func (s *Set) sendKeepalives(p *Peer) {
	now := s.config.Loop.Now()
	for index := range p.pages {
		if page := &p.pages[index]; now-page.keepaliveAt >= keepalivePeriod {
			page.keepaliveAt = now
			s.SendEnvelope(p.ID, transport.Bulk, &peerpb.Envelope{Response: page.takePart(0)})
		}
	}
}

// partArrival describes the last part that a shard has received from a peer. The parts of all shards share one send queue.
type partArrival struct {
	arrivedAt     time.Duration // 0 if there is none.
	callStartedAt time.Duration // 0 if its call had ended.
}

func (s *Set) recordPart(calleeID uint32, response *peerpb.Response) {
	if response.PageId == 0 {
		return
	}
	arrival := partArrival{arrivedAt: s.config.Loop.Now()}
	if pending := s.calls.pending[response.Id]; pending != nil {
		arrival.callStartedAt = pending.startedAt
	}
	s.GetPeer(calleeID).lastPart = arrival
}

// isBehindEarlierPages reports whether the next part of c can be in its callee's send queue, because that still delivers
// the pages of calls from before c.deadline. The loops must be paused.
func (c *call) isBehindEarlierPages(now time.Duration) bool {
	last := slices.MaxFunc(c.callee.shardPeers, func(a, b *Peer) int { return cmp.Compare(a.lastPart.arrivedAt, b.lastPart.arrivedAt) }).lastPart
	return c.isPaged && last.arrivedAt > 0 && now-last.arrivedAt < c.timeout/2 && last.callStartedAt < c.deadline
}

func (p *Peer) dropExpiredPages(now time.Duration) {
	p.pages = slices.DeleteFunc(p.pages, func(page outgoingPage) bool { return now-page.queuedAt >= pageTimeout })
}

// addPart returns the whole response if part completes it, a failure if an earlier part is missing, and otherwise nil.
func (c *call) addPart(now time.Duration, part *peerpb.Response) *peerpb.Response {
	receivedBytes := uint64(len(c.receivedData))
	switch {
	case part.DataOffset == 0 && part.RemainingBytes == 0:
		return part
	case receivedBytes > 0 && part.PageId != c.pageID, part.DataOffset < receivedBytes: // A repeated request or frame.
		return nil
	case part.DataOffset > receivedBytes || part.RemainingBytes > math.MaxInt32:
		return &peerpb.Response{Id: part.Id, Failure: fairlogv1.NewUnknown(fairlogv1.Reason_CONNECTION_LOST,
			"a part of the response has data_offset=%d and remaining_bytes=%d, expected data_offset=%d",
			part.DataOffset, part.RemainingBytes, receivedBytes)}
	}
	c.receivedData = append(slices.Grow(c.receivedData, len(part.Data)+int(part.RemainingBytes)), part.Data...)
	if part.RemainingBytes > 0 {
		c.pageID, c.deadline = part.PageId, now+c.timeout
		return nil
	}
	part.Data = c.receivedData
	return part
}
