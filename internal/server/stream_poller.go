package server

import (
	"context"
	"errors"
	"net"
	"sync"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
	"github.com/hollowmere/fairlog/internal/platform/socketpoll"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/wire/framed"
)

// A few workers serve the small messages and results of all framed streams. They never wait. A stream's own two goroutines
// get everything else: a large message, a ping, a debt, a refusal, a full socket or the end. See journal/polled-streams.md.
const (
	// maxPolledBytes is what a worker reads of a stream in one turn, and the most that it writes of failures.
	maxPolledBytes = 8 << 10
	// maxPolledResultCount is what a worker writes to a stream in one turn.
	maxPolledResultCount = maxSubmittedAppends
)

// streamPoller starts with the first framed stream of its Server.
type streamPoller struct {
	start   sync.Once
	sockets *socketpoll.Poller // Nil if the system has none.
	results *socketpoll.Queue[*polledStream]
}

// polledStream is a framed stream whose socket belongs to the streamPoller.
type polledStream struct {
	frames *framed.Connection
	source *connection
	reader *batchReader
	stream *appendStream
}

// adoptStream moves the idle socket of reader's stream to the poller. If that fails, the stream's goroutines do all the work.
func (s *Server) adoptStream(frames *framed.Connection, reader *batchReader) {
	p, source := &s.connections.poller, reader.stream.caller.connection
	p.start.Do(func() { p.startWorkers(s) })
	plain, isTCP := source.Conn.(*net.TCPConn)
	if p.sockets == nil || !isTCP {
		return
	}
	adopted := &polledStream{frames: frames, source: source, reader: reader, stream: reader.stream}
	if socket, err := p.sockets.Adopt(plain, adopted); err == nil {
		frames.Polled, reader.stream.polled, reader.stream.resultQueue = socket, adopted, p.results
		frames.FindRegions()
		source.replaceSocket(socket)
	}
}

// messageWorker is the state of one worker that reads.
type messageWorker struct {
	buffer   [maxPolledBytes]byte
	appends  [maxSubmittedAppends]encodedAppend
	admitted appendCollector
	// remainingCount is the further messages or appends that the current stream may submit in this turn.
	remainingCount int
}

// appendCollector has the admitted appends of several streams, which reach the shards together.
type appendCollector struct {
	limiter  *tenantlimit.Limiter
	requests []*tenantlimit.Append
}

func (c *appendCollector) submitAppends() {
	c.limiter.SubmitAppends(c.requests...)
	clear(c.requests)
	c.requests = c.requests[:0]
}

func (w *messageWorker) serveSockets(sockets []*socketpoll.Socket) []socketpoll.Task {
	var buffer [socketpoll.BatchSize]*polledStream
	streams := buffer[:0]
	for _, socket := range sockets {
		streams = append(streams, socket.Owner.(*polledStream))
	}
	prefetchStreams(streams, true)
	for _, p := range streams {
		if w.remainingCount = maxSubmittedAppends; p.source.mustWait() {
			p.frames.Polled.RequestReader()
		} else {
			p.frames.ServeMessages(w.buffer[:], func(message []byte) bool { return p.reader.trySubmitMessage(message, w) })
		}
	}
	w.admitted.submitAppends()
	return nil
}

// trySubmitMessage submits the appends of an encoded AppendBatch, unless that may need a wait.
func (r *batchReader) trySubmitMessage(data []byte, w *messageWorker) bool {
	appends, rest, ok := splitBatch(w.appends[:0], data)
	defer clear(appends)
	mayWait := r.stream.caller.connection.mustWait() || r.submitter.isSyncing.Load() || !r.account.GetHolder(tenantlimit.KeyChecks).HasHeadroom()
	if w.remainingCount -= max(len(appends), 1); !ok || len(rest) > 0 || w.remainingCount < 0 || mayWait {
		return false
	}
	if isAccepted, _ := r.stream.tryAcceptAppends(len(appends)); !isAccepted {
		return false
	}
	r.stream.caller.connection.chargeWork(r.account, tenantlimit.MessageWork)
	r.account.ChargeWork(estimateDecodingWork(appends))
	r.submitter.submitAppends(appends, nil, &w.admitted)
	return true
}

func sendPolledResults(streams []*polledStream) {
	prefetchStreams(streams, false)
	for _, p := range streams {
		if !p.trySendResults() {
			signalWakeup(p.stream.sendWakeup)
		}
	}
}

// trySendResults reports whether it has left no work to the stream's sender.
func (p *polledStream) trySendResults() bool {
	a := p.stream
	if !a.sendMutex.TryLock() {
		return false
	}
	defer a.sendMutex.Unlock()
	if p.frames.Polled.HasBacklog() || !a.takeResults(true) {
		return false
	}
	if err := a.writeTakenResults(framed.QueuingSender{Connection: p.frames}); err != nil {
		a.caller.resetCall()
	}
	return true
}

// prefetchStreams overlaps the cache misses on the state of different streams.
func prefetchStreams(streams []*polledStream, isReading bool) {
	if len(streams) == 1 {
		return
	}
	var prefetcher cpucache.Prefetcher
	for _, p := range streams {
		cpucache.AddValue(&prefetcher, p)
	}
	prefetcher.Run()
	for _, p := range streams {
		cpucache.AddValue(&prefetcher, p.frames)
		cpucache.AddValue(&prefetcher, p.stream)
		cpucache.AddValue(&prefetcher, p.source)
		cpucache.AddValue(&prefetcher, p.reader)
	}
	prefetcher.Run()
	for _, p := range streams {
		p.reader.account.PrefetchAccount(&prefetcher)
		cpucache.AddValue(&prefetcher, p.stream.caller)
		if isReading {
			cpucache.AddValue(&prefetcher, p.reader.submitter)
			prefetcher.AddRegions(p.frames.ReadRegions[:])
		} else {
			prefetcher.AddRegions(p.frames.WriteRegions[:])
		}
	}
	if prefetcher.Run(); isReading {
		prefetchAuthorizations(streams)
	}
}

// prefetchAuthorizations follows prefetchStreams, and covers the checks of the token and of the tenant's name.
func prefetchAuthorizations(streams []*polledStream) {
	var prefetcher cpucache.Prefetcher
	for _, p := range streams {
		cpucache.AddValue(&prefetcher, p.stream.caller.Claims)
		cpucache.AddValue(&prefetcher, p.reader.submitter.soleTenant.Load())
	}
	prefetcher.Run()
	for _, p := range streams {
		cpucache.AddString(&prefetcher, p.stream.caller.TokenID)
		if tenant := p.reader.submitter.soleTenant.Load(); tenant != nil {
			cpucache.AddString(&prefetcher, tenant.name)
		}
	}
	prefetcher.Run()
}

func (p *streamPoller) startWorkers(s *Server) {
	p.results = socketpoll.NewQueue(sendPolledResults, s.workers.Go)
	var err error
	p.sockets, err = socketpoll.New(connectionBytes, func() socketpoll.Handler {
		return (&messageWorker{admitted: appendCollector{limiter: s.limiter}}).serveSockets
	})
	if err == nil {
		context.AfterFunc(s.stopped, p.sockets.Close)
	} else if !errors.Is(err, errors.ErrUnsupported) {
		s.options.Logger.Warn("append streams use more processor time without their poller", "error", err)
	}
}
