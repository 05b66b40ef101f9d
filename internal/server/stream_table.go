package server

import (
	"bufio"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/server/directgrpc"
	"github.com/hollowmere/fairlog/internal/server/http2frame"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

const (
	// freeUnreadBytes is what gRPC buffers for a call without a reservation. It has room for one more frame of 16 KiB
	// while a handler waits for pieceBytes, so a handler that reads always gets its data.
	freeUnreadBytes = 2 * pieceBytes
	// unreadTimeout is how long a connection may be stopped by a frame that has no room, or by the RST_STREAM of a reset.
	unreadTimeout       = 5 * time.Second
	unreadRetryInterval = 20 * time.Millisecond
)

var errUnreadBytes = errors.New("a call has more unread data than its part of unread_bytes")

// streamTable is the socket of a gRPC connection. It follows each call from its first frame to its last, because gRPC
// keeps a call, and buffers a window of data for it, until its trailers are written: even if the handler has returned.
//
// A read returns at most one frame, so that gRPC has handled each earlier one.
type streamTable struct {
	net.Conn
	direct *directgrpc.Connection // The same as Conn.
	source *connection
	wakeup chan struct{}

	// Of the goroutine that reads.
	reader         *bufio.Reader
	remainingBytes int           // Of the current frame.
	lastHeadersID  uint32        // The stream of the last HEADERS frame.
	pooledStopTime time.Duration // See maxPooledStopTime.

	headersStartTime atomic.Pointer[time.Time] // Set while headers are unfinished that precede a valid token.

	written frameScanner

	mutex           sync.Mutex
	streams         map[uint32]*trackedStream // Those that gRPC still has.
	hasSmallWindows bool                      // See reduceWindows.
}

// trackedStream is a gRPC call. It holds the call's reservations until both gRPC and the handler have ended it.
// table.mutex protects its fields.
type trackedStream struct {
	table   *streamTable
	id      uint32
	caller  *caller
	account *tenantlimit.Account // Of the token.

	isClosed       bool // gRPC has dropped it.
	hasHandler     bool
	isReleased     bool
	handlerEndTime time.Time
	resetTime      time.Time // Zero unless the node has reset it.

	unreadBytes   int
	reservedBytes int // Of tenantlimit.UnreadBytes, for the unreadBytes above freeUnreadBytes and windowBytes.
	windowBytes   int // Reserved by reserveWindow.

	unreturnedBytes int // What its DATA frames have taken of its receive window.
}

func newStreamTable(source *connection) *streamTable {
	table := &streamTable{
		source: source, wakeup: make(chan struct{}, 1), streams: map[uint32]*trackedStream{}, remainingBytes: len(http2.ClientPreface),
	}
	source.streams.Store(table)
	return table
}

func (t *streamTable) setSocket(socket *directgrpc.Connection) {
	t.Conn, t.direct, t.reader = socket, socket, bufio.NewReaderSize(socket, http2frame.HeaderBytes+1)
}

// recordHeaderBlock implements directgrpc.Config.ReportHeaderBlock.
func (t *streamTable) recordHeaderBlock(isUnfinished bool) {
	if t.source.payer.Load() == nil && isUnfinished { // A payer's debt can stop the reads for longer than handshakeTimeout.
		t.headersStartTime.Store(new(time.Now()))
	} else if t.headersStartTime.Load() != nil {
		t.headersStartTime.Store(nil)
	}
}

func (t *streamTable) Read(buffer []byte) (int, error) {
	if t.remainingBytes == 0 {
		if err := t.startFrame(); err != nil {
			return 0, err
		}
	}
	byteCount, err := t.reader.Read(buffer[:min(len(buffer), t.remainingBytes)])
	t.remainingBytes -= byteCount
	return byteCount, err
}

func (t *streamTable) startFrame() error {
	select {
	case <-t.source.closed: // Nothing would pace the frames that are still buffered.
		return net.ErrClosed
	default:
	}
	peeked, err := t.reader.Peek(http2frame.HeaderBytes)
	if err != nil {
		return err
	}
	header := http2frame.Header(peeked)
	dataBytes := header.GetLength()
	t.remainingBytes = http2frame.HeaderBytes + dataBytes
	switch header.GetType() {
	case http2.FrameHeaders:
		t.lastHeadersID = header.GetStreamID()
	case http2.FrameRSTStream:
		t.closeStream(header.GetStreamID())
	case http2.FrameSettings:
		if payer := t.source.payer.Load(); payer != nil && dataBytes > 0 { // gRPC visits every stream for a new window size.
			t.source.awaitWork(payer, t.source.closed, time.Duration(t.countStreams())*tenantlimit.FieldWork)
		}
	case http2.FrameData:
		if header.HasFlag(http2.FlagDataPadded) && dataBytes > 0 {
			if peeked, err = t.reader.Peek(http2frame.HeaderBytes + 1); err != nil {
				return err
			}
			dataBytes -= 1 + int(peeked[http2frame.HeaderBytes])
		}
		t.selectPayer(header.GetStreamID())
		return t.awaitRoom(header.GetStreamID(), max(dataBytes, 0), header.GetLength())
	default:
	}
	return nil
}

// selectPayer makes a stream's account pay for the reads that follow its data, instead of that of the connection's last call.
func (t *streamTable) selectPayer(streamID uint32) {
	if !t.source.hasSeveralPayers.Load() {
		return
	}
	t.mutex.Lock()
	s := t.streams[streamID]
	t.mutex.Unlock()
	if s != nil && s.account != t.source.payer.Load() {
		t.source.setPayer(s.account, s.caller.Claims)
	}
}

// awaitRoom stops the connection until the dataBytes of a frame are counted for a stream. frameBytes includes the padding.
// If other tenants use the connection too, it reduces the windows, and after maxPooledStopTime it resets the stream instead.
func (t *streamTable) awaitRoom(streamID uint32, dataBytes, frameBytes int) error {
	var deadline time.Time
	for blocked := t.addData(streamID, dataBytes, frameBytes); blocked != nil; blocked = t.addData(streamID, dataBytes, frameBytes) {
		now, isPooled := time.Now(), t.source.hasSeveralPayers.Load()
		switch {
		case isPooled && t.pooledStopTime >= maxPooledStopTime:
			t.resetCall(blocked.caller)
			return nil
		case isPooled:
			t.reduceWindows()
		case deadline.IsZero() || blocked.account.GetDelay() > 0: // A handler that waits for processor time will read again.
			deadline = now.Add(unreadTimeout)
		case now.After(deadline):
			return errUnreadBytes
		}
		select {
		case <-t.wakeup:
		case <-time.After(unreadRetryInterval):
		case <-t.source.closed:
			return net.ErrClosed
		}
		if isPooled {
			t.pooledStopTime += time.Since(now)
		}
	}
	return nil
}

// addData returns the stream if it has no room for dataBytes, and otherwise nil.
func (t *streamTable) addData(streamID uint32, dataBytes, frameBytes int) (blocked *trackedStream) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s := t.streams[streamID]
	if s == nil || !s.resetTime.IsZero() { // gRPC discards the frame.
		return nil
	}
	if missingBytes := s.unreadBytes + dataBytes - s.getCoveredBytes() - s.reservedBytes; missingBytes > 0 {
		if !s.account.GetHolder(tenantlimit.UnreadBytes).TryAcquire(missingBytes) {
			return s
		}
		s.reservedBytes += missingBytes
	}
	s.unreadBytes, s.unreturnedBytes = s.unreadBytes+dataBytes, s.unreturnedBytes+frameBytes
	s.returnWindow() // For the padding.
	return nil
}

// Write ends a stream before its client can see that, so that the client's next call finds the reservations free.
func (t *streamTable) Write(data []byte) (int, error) {
	t.written.scanFrames(data, func(header *http2frame.Header) {
		isTrailer := header.GetType() == http2.FrameHeaders && header.HasFlag(http2.FlagHeadersEndStream)
		if isTrailer || header.GetType() == http2.FrameRSTStream {
			t.closeStream(header.GetStreamID())
		}
	})
	return t.Conn.Write(data)
}

func (t *streamTable) Close() error {
	err := t.Conn.Close()
	t.mutex.Lock()
	streams := t.streams
	t.streams = nil
	t.mutex.Unlock()
	for _, s := range streams {
		s.changeState(func() { s.isClosed = true })
	}
	return err
}

// addStream tracks the call of the last HEADERS frame. It runs on the goroutine that reads.
func (t *streamTable) addStream(c *caller) {
	t.direct.RecordAdmittedCall()
	s := &trackedStream{table: t, id: t.lastHeadersID, caller: c, account: c.account}
	s.changeState(func() {
		c.stream = s
		if s.isClosed = t.streams == nil; !s.isClosed {
			t.streams[t.lastHeadersID] = s
		}
	})
}

func (t *streamTable) countStreams() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.streams)
}

func (t *streamTable) closeStream(streamID uint32) {
	t.mutex.Lock()
	s := t.streams[streamID]
	delete(t.streams, streamID)
	t.mutex.Unlock()
	if s != nil {
		s.changeState(func() { s.isClosed = true })
	}
}

func (t *streamTable) hasExpiredHeaders(now time.Time) bool {
	startTime := t.headersStartTime.Load()
	return startTime != nil && now.Sub(*startTime) >= handshakeTimeout
}

// resetCall makes gRPC drop the call of c with its buffers, and cancel its context.
func (t *streamTable) resetCall(c *caller) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c.stream != nil {
		c.stream.reset()
	}
}

// resetStalledStreams resets each call whose client has not accepted its end within sendTimeout.
// isSocketStalled is true if the client does not even accept the reset of a stream.
func (t *streamTable) resetStalledStreams(now time.Time) (isSocketStalled bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, s := range t.streams {
		if !s.resetTime.IsZero() {
			isSocketStalled = isSocketStalled || now.Sub(s.resetTime) > unreadTimeout
		} else if !s.handlerEndTime.IsZero() && now.Sub(s.handlerEndTime) > sendTimeout {
			s.reset()
		}
	}
	return isSocketStalled
}

// reset requires table.mutex.
func (s *trackedStream) reset() {
	if !s.isClosed && s.resetTime.IsZero() {
		s.resetTime = time.Now()
		s.table.direct.ResetStream(s.id)
	}
}

func (s *trackedStream) getCoveredBytes() int { return freeUnreadBytes + s.windowBytes }

// changeState runs change under table.mutex, and then releases what the stream no longer needs.
func (s *trackedStream) changeState(change func()) {
	s.table.mutex.Lock()
	change()
	isEnding := s.isClosed && !s.hasHandler && !s.isReleased
	if s.isReleased = s.isReleased || isEnding; s.isReleased {
		s.unreadBytes = 0
	}
	if excessBytes := s.reservedBytes - max(s.unreadBytes-s.getCoveredBytes(), 0); excessBytes > 0 {
		s.account.Release(tenantlimit.UnreadBytes, excessBytes)
		s.reservedBytes -= excessBytes
	}
	s.table.mutex.Unlock()
	signalWakeup(s.table.wakeup)
	if isEnding {
		s.caller.finish()
	}
}

// startHandler reports whether the call is still open. If so, the caller must call endHandler.
func (s *trackedStream) startHandler() (isOpen bool) {
	s.changeState(func() { s.hasHandler, isOpen = !s.isReleased, !s.isReleased })
	return isOpen
}

func (s *trackedStream) endHandler() {
	s.changeState(func() { s.hasHandler, s.handlerEndTime = false, time.Now() })
}

// recordRead follows each read of the handler.
func (s *trackedStream) recordRead(byteCount int) {
	s.changeState(func() {
		s.unreadBytes -= byteCount
		s.returnWindow()
	})
}

// reserveWindow lets the handler wait while windowBytes arrive, without stopping the connection's other calls.
// s is nil for a call that the gRPC library does not serve.
func (s *trackedStream) reserveWindow(account *tenantlimit.Account, windowBytes int) (release func(), failure *fairlogv1.Failure) {
	if s == nil {
		return func() { account.Release(tenantlimit.UnreadBytes, windowBytes) }, account.TryAcquire(tenantlimit.UnreadBytes, windowBytes)
	}
	s.changeState(func() {
		ownBytes := 0
		if account == s.account {
			ownBytes = s.reservedBytes
		}
		if failure = account.TryGrow(tenantlimit.UnreadBytes, ownBytes, ownBytes+windowBytes); failure == nil {
			s.windowBytes += windowBytes
		}
	})
	return func() {
		s.changeState(func() {
			if s.windowBytes -= windowBytes; account == s.account {
				s.reservedBytes += windowBytes // What has arrived meanwhile keeps its part.
			} else {
				account.Release(tenantlimit.UnreadBytes, windowBytes)
			}
		})
	}, failure
}
