// Package directgrpc serves small unary calls of an HTTP/2 connection without the gRPC library, which keeps the
// connection and all other calls. A direct call needs no stream, queue or writing goroutine of the library.
//
// A [Connection] is the socket that the library sees. The state that both sides need is shared as follows:
//
//   - HPACK. Connection decodes each header block of the client, and encodes those that it passes on again.
//     Its own responses use no dynamic table, and only repeat the size of one that the client has reduced.
//   - Refusals. The library gets only valid headers, because it would quote the others in a queue that nothing bounds in bytes.
//   - Stream IDs. The library requires ascending ones, so a call is held only until its request is complete or
//     another frame goes to the library. A GOAWAY of the library is raised to the last direct call.
//   - The receive window. Each side returns the bytes that it has received. The owner can take over those of the library's streams.
//   - The send window. Connection counts the DATA of both sides, and withholds its own bytes from the client's
//     WINDOW_UPDATE frames. A frame of the library waits if direct responses have taken its part of the window.
//   - PING. The library permits frequent ones only after its own responses, so Connection answers after a direct call.
//   - The library's queue of control frames. Connection bounds it with SETTINGS frames of its own: see pacePassedFrames.
//
// See journal/direct-path.md.
package directgrpc

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// The defaults of RFC 9113. The library announces no other frame size or table size.
const (
	defaultWindowBytes = 65535
	maxFrameBytes      = 16 << 10
	headerTableBytes   = 4096
)

// Config configures a Connection. Its functions run on the goroutine that reads, unless stated.
type Config struct {
	ReadBufferBytes int
	MaxHeaderBytes  int // The library's limit of a header list.
	// HoldTimeout is how long a call waits for its next frame before the library gets it.
	HoldTimeout time.Duration
	// SendTimeout resets a direct call whose stream has no send window for that long. If the connection accepts nothing, it closes that.
	SendTimeout time.Duration
	// Refusal is the status of the calls that arrive while the library has too many unsent frames.
	Refusal error

	// IsDirect reports whether a call may be direct.
	IsDirect func(Header) bool
	// StartCall takes a call whose request is complete. It must lead to one call of Call.End, and must not retain the Header.
	StartCall func(*Call, Header)
	// CheckCall gets every other call, and must not retain the Header. If it returns true, the library gets the call.
	// Otherwise it must lead to one call of Call.End. It must do so if refusal is not nil.
	CheckCall func(call *Call, header Header, refusal error) (isPassed bool)
	// ReportHeaderBlock is called with true before a header block is read, and with false afterwards.
	ReportHeaderBlock func(isUnfinished bool)
	// PassWindowUpdate reports whether the client gets the library's WINDOW_UPDATE for a stream. It runs on the goroutine that writes.
	// If it is nil, the client gets each.
	PassWindowUpdate func(streamID uint32, byteCount int) bool
	// ReserveBytes returns nil if the connection's client may not have byteCount more bytes of memory. Neither function may block,
	// and any goroutine may call release.
	ReserveBytes func(byteCount int) (release func())
	// Go runs a task on another goroutine. Any goroutine may call it.
	Go func(task func())
}

// Connection is a socket without its direct calls. Read and Write may each have one caller at a time.
type Connection struct {
	net.Conn
	config Config
	input
	unframed  *frameBuffer // The incomplete end of the library's last Write, or nil.
	flushTask func()       // flush.

	mutex         sync.Mutex
	err           error // Set once the connection has failed.
	calls         map[uint32]*Call
	lastCallID    uint32
	isDisabled    bool // No further call is direct.
	isDraining    bool // The library has sent a GOAWAY without an error.
	output        *frameBuffer
	isFlushing    bool
	isFlushPosted bool // Config.Go has flushTask.
	waiters       []*waiter

	resetIDs        []uint32    // Of ResetStream, until the library gets them.
	hasResets       atomic.Bool // resetIDs is not empty.
	isAwaitingFrame bool        // The goroutine that reads is between two frames, so its read may be interrupted.

	markerCount        int  // The markers in pendingSettings.
	isWritingData      bool // The library's Write is at a DATA frame that needs the send window.
	isLibraryWriteDone bool // The library has called Close.

	markerReleases []func()    // Of reserveMarker.
	markerTimer    *time.Timer // Runs while there are any.

	windowBytes     int              // The send window, after output.
	withheldBytes   int              // What the library's view of that window exceeds it by.
	clientSettings                   // The acknowledged ones.
	pendingSettings []clientSettings // Those after each SETTINGS frame that is not acknowledged yet.
}

type clientSettings struct {
	streamWindowBytes int
	tableBytes        uint32 // The lowest SETTINGS_HEADER_TABLE_SIZE so far, because the library's encoder never enlarges its table.
	isMarker          bool   // The frame is from pacePassedFrames, not from the client.
}

// NewConnection wraps a socket from which http2.ClientPreface is read next.
func NewConnection(socket net.Conn, config Config) *Connection {
	c := &Connection{
		Conn: socket, config: config, calls: map[uint32]*Call{}, windowBytes: defaultWindowBytes,
		clientSettings: clientSettings{streamWindowBytes: defaultWindowBytes, tableBytes: headerTableBytes},
	}
	c.flushTask = c.flush
	c.reader, c.passedBytes = bufio.NewReaderSize(socket, config.ReadBufferBytes), len(http2.ClientPreface)
	c.framer = http2.NewFramer(nil, c.reader)
	c.framer.SetMaxReadFrameSize(maxFrameBytes)
	c.framer.SetReuseFrames()
	c.decoder, c.encoder = hpack.NewDecoder(headerTableBytes, c.addField), hpack.NewEncoder(&c.block)
	c.decoder.SetMaxStringLength(config.MaxHeaderBytes)
	return c
}

// Close cancels the direct calls. After a graceful GOAWAY it first waits for their responses, or for the socket to fail.
func (c *Connection) Close() error {
	c.mutex.Lock()
	if c.isLibraryWriteDone = true; c.isDraining {
		_ = c.await(context.Background(), 0, func() bool { return len(c.calls) == 0 && c.output == nil && !c.isFlushing })
	}
	c.unlock()
	c.fail(net.ErrClosed)
	return c.Conn.Close()
}

// fail cancels the direct calls, and ends each wait.
func (c *Connection) fail(err error) {
	c.mutex.Lock()
	defer c.unlock()
	if c.err == nil {
		c.err = err
		for _, call := range c.calls {
			call.reset()
		}
		for len(c.markerReleases) > 0 {
			c.releaseMarker()
		}
	}
}

// frameBuffer has encoded frames. Connections hold one only while it is not empty. Its framer cannot fail for valid arguments.
type frameBuffer struct {
	bytes.Buffer
	framer  *http2.Framer
	payload []byte // For the DATA frame that is being encoded.
}

var frameBufferPool = sync.Pool{New: func() any {
	buffer := new(frameBuffer)
	buffer.framer = http2.NewFramer(&buffer.Buffer, nil)
	return buffer
}}

// ensureBuffer sets *field if it is nil, and returns it.
func ensureBuffer(field **frameBuffer) *frameBuffer {
	if *field == nil {
		*field = frameBufferPool.Get().(*frameBuffer)
	}
	return *field
}

// releaseBuffer sets *field to nil.
func releaseBuffer(field **frameBuffer) {
	if buffer := *field; buffer != nil {
		buffer.Reset()
		frameBufferPool.Put(buffer)
		*field = nil
	}
}

func (b *frameBuffer) writeHeaderBlock(streamID uint32, block []byte, endsStream bool) {
	sizeBytes := min(len(block), maxFrameBytes)
	_ = b.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: streamID, BlockFragment: block[:sizeBytes], EndStream: endsStream, EndHeaders: sizeBytes == len(block),
	})
	for block = block[sizeBytes:]; len(block) > 0; block = block[sizeBytes:] {
		sizeBytes = min(len(block), maxFrameBytes)
		_ = b.framer.WriteContinuation(streamID, sizeBytes == len(block), block[:sizeBytes])
	}
}
