package sdk

import (
	"net"
	"sync"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
	"github.com/hollowmere/fairlog/internal/platform/socketpoll"
)

// A process with a client for each tenant has thousands of streams with one append in each message. A few workers then
// receive the results of all, and the callers write the appends. See journal/polled-streams.md.
const (
	// maxUnpolledStreamCount framed streams of a process have only their own goroutines.
	maxUnpolledStreamCount = 64
	// maxPolledBytes is what a worker reads of a stream in one turn.
	maxPolledBytes = 2 << 10
	// maxBacklogBytes exceeds the largest message.
	maxBacklogBytes = 8 * fullBatchBytes
)

// streamPoller is that of the process. It runs from the first stream above maxUnpolledStreamCount until the last stream ends.
var streamPoller struct {
	sync.Mutex
	streamCount int
	poller      *socketpoll.Poller
}

// streamSocket is the TCP socket of a framed stream.
type streamSocket struct {
	*net.TCPConn                    // Closed if polled is set.
	polled       *socketpoll.Socket // May be nil.
	closing      sync.Once
}

// newStreamSocket takes the ownership of plain. If the poller cannot take it, the stream's goroutines do all the work.
func newStreamSocket(plain *net.TCPConn, owner *appendStream) *streamSocket {
	s, p := &streamSocket{TCPConn: plain}, &streamPoller
	p.Lock()
	defer p.Unlock()
	if p.streamCount++; p.streamCount <= maxUnpolledStreamCount {
		return s
	}
	if p.poller == nil {
		p.poller, _ = socketpoll.New(maxBacklogBytes, func() socketpoll.Handler { return new(resultWorker).serveSockets })
	}
	if p.poller != nil {
		if s.polled, _ = p.poller.Adopt(plain, owner); s.polled != nil {
			_ = plain.Close()
		}
	}
	return s
}

func (s *streamSocket) Read(buffer []byte) (int, error) {
	if s.polled != nil {
		return s.polled.Read(buffer)
	}
	return s.TCPConn.Read(buffer)
}

func (s *streamSocket) Write(data []byte) (int, error) {
	if s.polled != nil {
		return s.polled.Write(data)
	}
	return s.TCPConn.Write(data)
}

func (s *streamSocket) hasUnreadBytes() bool {
	if s.polled != nil {
		return s.polled.HasUnreadBytes()
	}
	return hasUnreadBytes(s.TCPConn)
}

func (s *streamSocket) closeSocket() {
	s.closing.Do(func() {
		if _ = s.Close(); s.polled != nil {
			s.polled.Close()
		}
		p := &streamPoller
		p.Lock()
		defer p.Unlock()
		if p.streamCount--; p.streamCount == 0 && p.poller != nil {
			p.poller.Close()
			p.poller = nil
		}
	})
}

// resultWorker is the state of one worker of the streamPoller.
type resultWorker struct {
	buffer     [maxPolledBytes]byte
	batch      resultBatch
	deliveries []socketpoll.Task
}

// delivery is a list of finished calls, whose callbacks are the program's code.
type delivery call

func (d *delivery) Run() { d.deliveringClient.deliverCalls((*call)(d)) }

func (w *resultWorker) serveSockets(sockets []*socketpoll.Socket) []socketpoll.Task {
	prefetchReceivers(sockets)
	w.deliveries = w.deliveries[:0]
	for _, socket := range sockets {
		s := socket.Owner.(*appendStream)
		s.framed.ServeMessages(w.buffer[:], func(payload []byte) bool { return w.tryApplyResults(s, payload) })
	}
	return w.deliveries
}

// tryApplyResults leaves a failure to the stream's receiver, because it can call Config.GetToken.
func (w *resultWorker) tryApplyResults(s *appendStream, payload []byte) bool {
	if w.batch.UnmarshalVTUnsafe(payload) != nil {
		return false
	}
	for _, result := range w.batch.Results {
		if result.Failure != nil {
			return false
		}
	}
	s.client.lock()
	s.applyResults(w.batch.Results)
	if first := s.client.unlockAndTakeFinished(); first != nil {
		first.deliveringClient, w.deliveries = s.client, append(w.deliveries, (*delivery)(first))
	}
	return true
}

func prefetchReceivers(sockets []*socketpoll.Socket) {
	var prefetcher cpucache.Prefetcher
	for _, socket := range sockets {
		cpucache.AddValue(&prefetcher, socket.Owner.(*appendStream))
	}
	prefetcher.Run()
	for _, socket := range sockets {
		s := socket.Owner.(*appendStream)
		cpucache.AddValue(&prefetcher, s.framed)
		cpucache.AddValue(&prefetcher, s.client)
		cpucache.AddValue(&prefetcher, s.node)
	}
	prefetcher.Run()
	for _, socket := range sockets {
		stream := socket.Owner.(*appendStream).framed
		cpucache.AddValue(&prefetcher, stream.socket)
		prefetcher.AddRegions(stream.ReadRegions[:])
	}
	prefetcher.Run()
}
