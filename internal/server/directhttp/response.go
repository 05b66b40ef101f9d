package directhttp

import (
	"bufio"
	"cmp"
	"io"
	"net/http"
	"net/http/httputil"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
)

// writeBufferBytes is the largest TLS record.
const writeBufferBytes = 16 << 10

var writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}

// response is the http.ResponseWriter of each request of a connection. Without a Content-Length, it sends chunks.
type response struct {
	connection *connection
	header     http.Header
	writer     *bufio.Writer  // Nil until the header is written. It keeps its first error.
	chunker    io.WriteCloser // Nil with a Content-Length.
}

func (r *response) Header() http.Header { return r.header }

func (r *response) WriteHeader(statusCode int) {
	if r.writer != nil {
		return
	}
	r.writer = writerPool.Get().(*bufio.Writer)
	r.writer.Reset(r.connection)
	head := strconv.AppendInt(append(r.writer.AvailableBuffer(), "HTTP/1.1 "...), int64(statusCode), 10)
	head = append(append(append(head, ' '), http.StatusText(statusCode)...), "\r\n"...)
	head = appendField(head, "Date", formatDate(time.Now()))
	for name, values := range r.header {
		for _, value := range values {
			if httpguts.ValidHeaderFieldValue(value) {
				head = appendField(head, name, value)
			}
		}
	}
	if r.header["Content-Length"] == nil {
		head, r.chunker = appendField(head, "Transfer-Encoding", "chunked"), httputil.NewChunkedWriter(r.writer)
	}
	if r.connection.server.isClosed.Load() {
		head = appendField(head, "Connection", "close")
	}
	_, _ = r.writer.Write(append(head, "\r\n"...))
}

func appendField(head []byte, name, value string) []byte {
	return append(append(append(append(head, name...), ": "...), value...), "\r\n"...)
}

type formattedDate struct {
	unixSeconds int64
	text        string
}

var lastDate atomic.Pointer[formattedDate]

func formatDate(now time.Time) string {
	date := lastDate.Load()
	if date == nil || date.unixSeconds != now.Unix() {
		date = &formattedDate{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(date)
	}
	return date.text
}

func (r *response) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	return cmp.Or[io.Writer](r.chunker, r.writer).Write(data)
}

// SetReadDeadline has no effect, because the request has arrived.
func (*response) SetReadDeadline(time.Time) error { return nil }

// SetWriteDeadline has no effect, because Config.SendTimeout applies.
func (*response) SetWriteDeadline(time.Time) error { return nil }

// finish sends the rest of the response, and prepares r for the next.
func (r *response) finish() error {
	if r.WriteHeader(http.StatusOK); r.chunker != nil {
		_ = r.chunker.Close()
		_, _ = r.writer.WriteString("\r\n")
	}
	err := r.writer.Flush()
	r.writer.Reset(nil)
	writerPool.Put(r.writer)
	r.writer, r.chunker = nil, nil
	clear(r.header)
	return err
}
