package unary

import (
	"bufio"
	"bytes"
	"fmt"
	"math"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

// The defaults of RFC 9113.
const (
	defaultWindowBytes = 65535
	maxFrameBytes      = 16 << 10
	headerTableBytes   = 4096
)

// http2Connection multiplexes gRPC calls. One goroutine reads, and one writes the frames of all calls that are ready.
// Frames are encoded into a bytes.Buffer, which does not fail.
type http2Connection struct {
	socket        socket
	commonHeaders []hpack.HeaderField
	isRetired     atomic.Bool // No new call should use it.

	mutex         sync.Mutex
	outputReady   sync.Cond
	windowChanged sync.Cond
	output        *bytes.Buffer // The send windows bound it.
	framer        *http2.Framer
	headerBlock   bytes.Buffer
	encoder       *hpack.Encoder
	streams       map[uint32]*stream
	nextStreamID  uint32
	// windowBytes is the connection's send window. A stream's is streamWindowBytes plus its windowOffsetBytes.
	windowBytes, streamWindowBytes int
	unacknowledgedBytes            int // Received since the last WINDOW_UPDATE.
	err                            error
}

// stream is one call. http2Connection.mutex protects it until it has ended.
type stream struct {
	id                        uint32
	windowOffsetBytes         int
	response                  []byte
	statusCode, statusDetails string
	failure                   *fairlogv1.Failure // Set if it ended without a status.
	isSent                    bool               // The whole request has been queued.
	timer                     *time.Timer
	ended                     sync.WaitGroup
}

func newHTTP2Connection(socket socket, address string, config *Config) *http2Connection {
	scheme := "http"
	if config.TLS != nil {
		scheme = "https"
	}
	c := &http2Connection{
		socket: socket, output: bytes.NewBufferString(http2.ClientPreface), streams: map[uint32]*stream{}, nextStreamID: 1,
		windowBytes: defaultWindowBytes, streamWindowBytes: defaultWindowBytes,
		commonHeaders: []hpack.HeaderField{
			{Name: ":method", Value: "POST"},
			{Name: ":scheme", Value: scheme},
			{Name: ":authority", Value: address},
			{Name: "content-type", Value: "application/grpc"},
			{Name: "user-agent", Value: "fairlog-bench"},
			{Name: "te", Value: "trailers"},
			{Name: "authorization", Value: "Bearer " + config.Token},
			{Name: client.NoForwardHeader, Value: "1"},
		},
	}
	c.outputReady.L, c.windowChanged.L = &c.mutex, &c.mutex
	c.framer, c.encoder = http2.NewFramer(c.output, nil), hpack.NewEncoder(&c.headerBlock)
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: maxResponseBytes})
	_ = c.framer.WriteWindowUpdate(0, maxResponseBytes)
	go c.writeFrames()
	go func() { c.fail(c.readFrames()) }()
	return c
}

// exchange sends one request, and returns its stream when that has ended.
func (c *http2Connection) exchange(path string, body []byte, deadline time.Time) *stream {
	s := new(stream)
	s.ended.Add(1)
	defer s.ended.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s.id = c.nextStreamID
	if c.nextStreamID += 2; s.id > math.MaxInt32/2 {
		c.isRetired.Store(true)
	}
	if c.streams[s.id] = s; c.err != nil {
		c.endStreamLocked(s, newDialFailure(c.err))
		return s
	}
	timeout := time.Until(deadline)
	s.timer = time.AfterFunc(timeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.streams[s.id] != nil {
			c.endStreamLocked(s, fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "no response after %v", timeout))
		}
	})
	c.headerBlock.Reset()
	_ = c.encoder.WriteField(hpack.HeaderField{Name: ":path", Value: path})
	for _, field := range c.commonHeaders {
		_ = c.encoder.WriteField(field)
	}
	_ = c.encoder.WriteField(hpack.HeaderField{Name: "grpc-timeout", Value: strconv.FormatInt(max(1, timeout.Milliseconds()), 10) + "m"})
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: c.headerBlock.Bytes(), EndHeaders: true})
	for len(body) > 0 && c.streams[s.id] != nil {
		c.outputReady.Signal()
		sizeBytes := min(len(body), maxFrameBytes, c.windowBytes, c.streamWindowBytes+s.windowOffsetBytes)
		if sizeBytes <= 0 {
			c.windowChanged.Wait()
			continue
		}
		s.isSent = sizeBytes == len(body)
		_ = c.framer.WriteData(s.id, s.isSent, body[:sizeBytes])
		body, c.windowBytes, s.windowOffsetBytes = body[sizeBytes:], c.windowBytes-sizeBytes, s.windowOffsetBytes-sizeBytes
	}
	return s
}

// endStreamLocked releases the caller of exchange. failure is nil if the node has sent a status.
func (c *http2Connection) endStreamLocked(s *stream, failure *fairlogv1.Failure) {
	delete(c.streams, s.id)
	if s.timer != nil {
		s.timer.Stop()
	}
	if failure != nil || !s.isSent {
		_ = c.framer.WriteRSTStream(s.id, http2.ErrCodeCancel)
		c.outputReady.Signal()
		c.windowChanged.Broadcast()
	}
	s.failure = failure
	s.ended.Done()
}

func (c *http2Connection) fail(err error) {
	c.isRetired.Store(true)
	c.socket.close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.err = err
	for _, s := range c.streams {
		c.endStreamLocked(s, fairlogv1.NewUnknown(fairlogv1.Reason_CONNECTION_LOST, "%v", err))
	}
	c.outputReady.Signal()
}

func (c *http2Connection) writeFrames() {
	var frames bytes.Buffer
	for {
		c.mutex.Lock()
		for c.output.Len() == 0 && c.err == nil {
			c.outputReady.Wait()
		}
		frames, *c.output = *c.output, frames
		err := c.err
		c.mutex.Unlock()
		if err == nil {
			_, err = frames.WriteTo(c.socket)
		}
		if err != nil {
			c.fail(err)
			return
		}
	}
}

func (c *http2Connection) readFrames() error {
	framer := http2.NewFramer(nil, bufio.NewReader(c.socket))
	framer.SetReuseFrames()
	framer.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	for {
		frame, err := framer.ReadFrame()
		if err != nil {
			return fmt.Errorf("read an HTTP/2 frame: %w", err)
		}
		c.mutex.Lock()
		if c.handleFrameLocked(frame); c.output.Len() > 0 {
			c.outputReady.Signal()
		}
		c.mutex.Unlock()
	}
}

func (c *http2Connection) handleFrameLocked(frame http2.Frame) {
	s := c.streams[frame.Header().StreamID] // nil for the connection, and after a timeout.
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		if s == nil || !frame.StreamEnded() {
			return
		}
		for _, field := range frame.Fields {
			switch field.Name {
			case "grpc-status":
				s.statusCode = field.Value
			case "grpc-status-details-bin":
				s.statusDetails = field.Value
			}
		}
		c.endStreamLocked(s, nil)
	case *http2.DataFrame:
		if s != nil {
			s.response = append(s.response, frame.Data()...)
		}
		if c.unacknowledgedBytes += int(frame.Length); c.unacknowledgedBytes >= maxResponseBytes/4 {
			_ = c.framer.WriteWindowUpdate(0, uint32(c.unacknowledgedBytes))
			c.unacknowledgedBytes = 0
		}
	case *http2.RSTStreamFrame:
		if s != nil {
			c.endStreamLocked(s, fairlogv1.NewUnknown(fairlogv1.Reason_CONNECTION_LOST, "the node reset the stream with %v", frame.ErrCode))
		}
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			c.windowBytes += int(frame.Increment)
		} else if s != nil {
			s.windowOffsetBytes += int(frame.Increment)
		}
		c.windowChanged.Broadcast()
	case *http2.SettingsFrame:
		if windowBytes, ok := frame.Value(http2.SettingInitialWindowSize); ok {
			c.streamWindowBytes = int(windowBytes)
			c.windowChanged.Broadcast()
		}
		if !frame.IsAck() {
			_ = c.framer.WriteSettingsAck()
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			_ = c.framer.WritePing(true, frame.Data)
		}
	case *http2.GoAwayFrame:
		c.isRetired.Store(true)
	}
}
