package directhttp

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A direct request has at most maxHeadBytes before its body, and maxBodyBytes in it.
	maxHeadBytes = 4 << 10
	maxBodyBytes = 8 << 10
	// watchDelay is how long a request runs before the end of its connection cancels it.
	watchDelay = 100 * time.Millisecond
	// deadlineSlackDivisor gives the part of a timeout by which a deadline may be early, so that most requests set none.
	deadlineSlackDivisor = 64
)

var headEnd = []byte("\r\n\r\n")

// connection is used by one goroutine, unless stated.
type connection struct {
	server   *Server
	socket   *rewoundSocket
	reader   *bufio.Reader
	parser   *parser
	body     bufferedBody
	response response

	readDeadline, writeDeadline time.Time // Zero if the socket may have another.

	watchTimer *time.Timer // Runs watchClient.
	watchEnded chan struct{}
	isAnswered atomic.Bool // watchClient must end.

	mutex    sync.Mutex
	cancel   context.CancelFunc // Of the last request.
	hasEnded bool               // watchClient has seen the end of the connection.
}

type bufferedBody struct{ bytes.Buffer }

func (*bufferedBody) Close() error { return nil }

func newConnection(server *Server, socket *rewoundSocket) *connection {
	c := &connection{server: server, socket: socket, reader: bufio.NewReaderSize(socket, maxHeadBytes+maxBodyBytes), watchEnded: make(chan struct{}, 1)}
	c.parser = newParser(context.WithValue(context.Background(), http.LocalAddrContextKey, socket.LocalAddr()))
	c.response = response{connection: c, header: http.Header{}}
	c.watchTimer = time.AfterFunc(time.Hour, c.watchClient)
	c.watchTimer.Stop()
	return c
}

// serveRequests returns true at a request that is not direct, and false when the connection must be closed.
func (c *connection) serveRequests(lastMethod string) (isReturned bool) {
	defer func() {
		if cause := recover(); cause != nil {
			c.server.config.ErrorLog.Printf("panic serving %v: %v\n%s", c.socket.RemoteAddr(), cause, debug.Stack())
		}
	}()
	for c.awaitRequest(lastMethod) {
		request := c.readRequest()
		if request == nil {
			return true
		}
		lastMethod = request.Method
		c.watchTimer.Reset(watchDelay)
		c.server.config.Handler.ServeHTTP(&c.response, request)
		c.stopWatch()
		if c.response.finish() != nil {
			break
		}
	}
	return false
}

// awaitRequest reports whether a request has started to arrive. Like the http.Server, it skips the line
// breaks that some clients send after the body of a POST.
func (c *connection) awaitRequest(lastMethod string) bool {
	renewDeadline(&c.readDeadline, c.server.config.IdleTimeout, c.socket.SetReadDeadline)
	if c.server.isClosed.Load() { // Otherwise Close interrupts the read.
		return false
	}
	for skippedBytes := 0; ; skippedBytes++ {
		next, err := c.reader.Peek(1)
		if err != nil || lastMethod != http.MethodPost || skippedBytes == len(headEnd) || next[0] != '\r' && next[0] != '\n' {
			return err == nil
		}
		_, _ = c.reader.Discard(1)
	}
}

// renewDeadline ignores an error of set, which the socket's next use reports too.
func renewDeadline(deadline *time.Time, timeout time.Duration, set func(time.Time) error) {
	if time.Until(*deadline) < timeout-timeout/deadlineSlackDivisor {
		*deadline = time.Now().Add(timeout)
		_ = set(*deadline)
	}
}

// readRequest consumes a direct request. For any other it consumes nothing, and returns nil.
func (c *connection) readRequest() *http.Request {
	hasDeadline := false
	peek := func(sizeBytes int) []byte {
		if c.reader.Buffered() < sizeBytes && !hasDeadline {
			hasDeadline, c.readDeadline = true, time.Time{}
			_ = c.socket.SetReadDeadline(time.Now().Add(c.server.config.HoldTimeout))
		}
		if _, err := c.reader.Peek(sizeBytes); err != nil {
			return nil
		}
		data, _ := c.reader.Peek(c.reader.Buffered())
		return data
	}
	data := peek(1)
	endIndex := bytes.Index(data, headEnd)
	for ; endIndex < 0 && data != nil && len(data) < maxHeadBytes; endIndex = bytes.Index(data, headEnd) {
		data = peek(len(data) + 1)
	}
	headBytes := endIndex + len(headEnd)
	if endIndex < 0 || headBytes > maxHeadBytes {
		return nil
	}
	request := c.parser.parseHead(string(data[:headBytes]))
	if request == nil || !c.server.isDirect(request) {
		return nil
	}
	sizeBytes := headBytes + int(request.ContentLength)
	if data = peek(sizeBytes); data == nil {
		return nil
	}
	c.body.Buffer = *bytes.NewBuffer(data[headBytes:sizeBytes:sizeBytes]) // It stays valid until the next Peek.
	request.Body = &c.body
	_, _ = c.reader.Discard(sizeBytes)
	return request
}

// watchClient runs on its own goroutine, and cancels the request if its connection ends. It does not use c.reader.
func (c *connection) watchClient() {
	defer func() { c.watchEnded <- struct{}{} }()
	if _ = c.socket.SetReadDeadline(time.Time{}); c.isAnswered.Load() { // Otherwise stopWatch interrupts the read.
		return
	}
	var next [1]byte
	if _, err := io.ReadFull(c.socket.Conn, next[:]); err == nil {
		c.socket.unread = append(c.socket.unread, next[0])
	} else if !os.IsTimeout(err) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.hasEnded = true; c.cancel != nil {
			c.cancel()
		}
	}
}

// SetCancel registers what the end of a direct request's connection calls, even if that has happened already.
// The context of such a request is never canceled. For the writer of any other request, it only returns false.
func SetCancel(writer http.ResponseWriter, cancel context.CancelFunc) (isDirect bool) {
	direct, isDirect := writer.(*response)
	if isDirect {
		c := direct.connection
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.cancel = cancel; c.hasEnded {
			cancel()
		}
	}
	return isDirect
}

func (c *connection) stopWatch() {
	if !c.watchTimer.Stop() {
		c.isAnswered.Store(true)
		c.interruptRead()
		<-c.watchEnded
		c.isAnswered.Store(false)
		c.readDeadline = time.Time{}
	}
}

// interruptRead is safe for concurrent use.
func (c *connection) interruptRead() { _ = c.socket.SetReadDeadline(time.Unix(1, 0)) }

// detachSocket returns the socket with the bytes that no request has consumed.
func (c *connection) detachSocket() net.Conn {
	_ = c.socket.SetDeadline(time.Time{})
	buffered, _ := c.reader.Peek(c.reader.Buffered())
	return rewindSocket(c.socket, buffered)
}

// Write sends a part of a response.
func (c *connection) Write(data []byte) (int, error) {
	renewDeadline(&c.writeDeadline, c.server.config.SendTimeout, c.socket.SetWriteDeadline)
	return c.socket.Write(data)
}
