package peers

import (
	"bytes"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/storage"
)

const (
	testPageBytes    = 64 << 10
	testFetchTimeout = 10 * time.Second
)

// slowLink is the send queue of all shards of node 2. It has a backlog from 16 pages.
type slowLink struct {
	*testNode
	pageDuration, busyUntil time.Duration
}

func (l *slowLink) Send(nodeID uint32, _ transport.Class, parts [][]byte, _ ...*bufferpool.Buffer) {
	frame, loop := bytes.Join(parts, nil), l.network.loop
	l.busyUntil = max(l.busyUntil, loop.Now()) + time.Duration(len(frame))*l.pageDuration/testPageBytes
	loop.After(l.busyUntil-loop.Now(), func() { l.network.nodes[nodeID].receiveFrame(l.id, frame) })
}

func (l *slowLink) HasBacklog(uint32, transport.Class) bool {
	return l.busyUntil-l.network.loop.Now() >= 16*l.pageDuration
}

// startSlowLink gives nodes 1 and 2 two shards each. Node 2 answers each request with a page.
func startSlowLink(t *testing.T, pageDuration time.Duration) *testNetwork {
	network := startNetwork(t)
	network.startShardedNode(1, 2, storage.Boot{ID: 10, Number: 1})
	network.startShardedNode(2, 2, storage.Boot{ID: 11, Number: 1})
	network.connectNodes(1, 2)
	source := network.nodes[2]
	link := &slowLink{testNode: source, pageDuration: pageDuration}
	for _, set := range source.sets {
		set.sender, set.config.Host = link, source
	}
	source.respond = func(respond Responder) { respond(&peerpb.Response{Data: make([]byte, testPageBytes)}, nil) }
	return network
}

func (network *testNetwork) fetchPage(shardIndex int, done func(*peerpb.Response)) {
	request := &peerpb.Request{Method: peerpb.Request_FETCH_RECORDS, GroupId: uint32(shardIndex)}
	network.nodes[1].sets[shardIndex].Call(2, request, testFetchTimeout, done)
}

func (network *testNetwork) sendUrgentPagesFor(duration time.Duration) {
	for end := network.loop.Now() + duration; network.loop.Now() < end; {
		network.loop.Advance(50 * time.Millisecond)
		network.nodes[1].set.GetPeer(2).heardAt = network.loop.Now()
		for index, set := range network.nodes[2].sets {
			set.SendUrgentPages(func(uint32) bool { return true })
			network.nodes[1].sets[index].ExpireCalls(network.loop.Now())
		}
	}
}

// The first shard keeps the send queue full, so the second one's page waits for all of its pages.
func TestFetchDoesNotTimeOutBehindUrgentPages(t *testing.T) {
	const copyCount, copyPageCount = 64, 4
	for _, pageDuration := range []time.Duration{200 * time.Millisecond, time.Second} { // The latter's send queue exceeds the timeout.
		network, actual := startSlowLink(t, pageDuration), 0
		var fetchPages func(shardIndex, pageCount int)
		fetchPages = func(shardIndex, pageCount int) {
			network.fetchPage(shardIndex, func(response *peerpb.Response) {
				if actual += len(response.Data); pageCount > 1 {
					fetchPages(shardIndex, pageCount-1)
				}
			})
		}
		for range copyCount {
			fetchPages(0, copyPageCount)
		}
		fetchPages(1, 1)
		network.sendUrgentPagesFor(copyCount * copyPageCount * pageDuration * 11 / 10)
		if expected := (copyCount*copyPageCount + 1) * testPageBytes; actual != expected {
			t.Errorf("received bytes with pageDuration=%v = %d, expected %d", pageDuration, actual, expected)
		}
	}
}

func TestUnansweredFetchTimesOutBesideOtherPages(t *testing.T) {
	network, hasFailed := startSlowLink(t, 200*time.Millisecond), false
	respond := network.nodes[2].respond
	network.nodes[2].respond = nil
	network.fetchPage(1, func(response *peerpb.Response) { hasFailed = response.Failure != nil })
	network.loop.Advance(time.Millisecond)
	network.nodes[2].respond = respond
	var fetchNext func(*peerpb.Response)
	fetchNext = func(*peerpb.Response) { network.fetchPage(0, fetchNext) }
	fetchNext(nil)
	if network.sendUrgentPagesFor(testFetchTimeout + time.Second); !hasFailed {
		t.Fatal("hasFailed = false a second after the timeout, expected true")
	}
}
