package directgrpc

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"golang.org/x/net/http2"

	"github.com/hollowmere/fairlog/internal/server/http2frame"
)

const (
	// A frame waits while maxOutputBytes are queued. One of at most smallFrameBytes waits only at twice as much,
	// so that large responses do not delay it.
	maxOutputBytes  = 24 << 10
	smallFrameBytes = 2 << 10
)

var (
	errSendTimeout   = errors.New("the client has not accepted a response within the send timeout")
	errUnreadControl = errors.New("the client sends frames and does not read their acknowledgements")
)

// waiter is a goroutine in Connection.await.
type waiter struct {
	isReady func() bool
	wakeup  chan struct{}
}

// unlock releases c.mutex, and wakes the first waiter that can continue, whose own unlock wakes the next.
func (c *Connection) unlock() {
	for _, waiting := range c.waiters {
		if c.err != nil || waiting.isReady() {
			select {
			case waiting.wakeup <- struct{}{}:
			default:
			}
			break
		}
	}
	c.mutex.Unlock()
}

// await requires c.mutex, and releases it until isReady is true. After timeout, unless that is 0, it closes the socket.
func (c *Connection) await(ctx context.Context, timeout time.Duration, isReady func() bool) error {
	if c.err != nil || isReady() {
		return c.err
	}
	if timeout > 0 {
		defer time.AfterFunc(timeout, func() { c.closeSocket(errSendTimeout) }).Stop()
	}
	waiting := &waiter{isReady: isReady, wakeup: make(chan struct{}, 1)}
	c.waiters = append(c.waiters, waiting)
	defer func() { c.waiters = slices.DeleteFunc(c.waiters, func(other *waiter) bool { return other == waiting }) }()
	for c.err == nil && !isReady() {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		c.startFlush()
		c.unlock()
		select {
		case <-waiting.wakeup:
		case <-ctx.Done():
		}
		c.mutex.Lock()
	}
	return c.err
}

func (c *Connection) closeSocket(err error) {
	c.fail(err)
	_ = c.Conn.Close()
}

// hasRoom reports whether a frame of sizeBytes may be queued. It requires c.mutex.
func (c *Connection) hasRoom(sizeBytes int) bool {
	return c.output == nil || c.output.Len() < maxOutputBytes || sizeBytes <= smallFrameBytes && c.output.Len() < 2*maxOutputBytes
}

// startFlush makes another goroutine write the queued frames. It requires c.mutex.
func (c *Connection) startFlush() {
	if c.output != nil && !c.isFlushing && !c.isFlushPosted {
		c.isFlushPosted = true
		c.config.Go(c.flushTask)
	}
}

// flush writes the queued frames, unless another goroutine is writing and will pass them on.
func (c *Connection) flush() {
	c.mutex.Lock()
	if c.isFlushPosted = false; c.output == nil || c.isFlushing {
		c.mutex.Unlock()
		return
	}
	frames := c.output
	c.output, c.isFlushing = nil, true
	c.unlock()
	if _, err := c.Conn.Write(frames.Bytes()); err != nil {
		c.closeSocket(err)
	}
	releaseBuffer(&frames)
	c.mutex.Lock()
	c.isFlushing = false
	c.startFlush()
	c.unlock()
}

// queueControlFrame does not wait, because its caller reads the frames that end the other waits.
func (c *Connection) queueControlFrame(write func(*http2.Framer) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	output := ensureBuffer(&c.output)
	if output.Len() > 4*maxOutputBytes {
		return errUnreadControl
	}
	defer c.startFlush()
	return write(output.framer)
}

// queueHeaderBlock requires c.mutex. The first block after a reduction of the client's table must announce it, and any other may.
func (c *Connection) queueHeaderBlock(streamID uint32, block []byte, endsStream bool) {
	if c.tableBytes < headerTableBytes {
		const sizeUpdateFlag, maxPrefixValue = 0x20, 0x1f // RFC 7541, sections 5.1 and 6.3.
		update := []byte{sizeUpdateFlag | byte(min(c.tableBytes, maxPrefixValue))}
		if c.tableBytes >= maxPrefixValue {
			update = binary.AppendUvarint(update, uint64(c.tableBytes-maxPrefixValue))
		}
		block = append(update, block...)
	}
	ensureBuffer(&c.output).writeHeaderBlock(streamID, block, endsStream)
}

// Write takes frames of the library. It queues only complete frames and header blocks, so that a response can follow each.
func (c *Connection) Write(data []byte) (int, error) {
	rest := data
	if c.unframed != nil {
		_, _ = c.unframed.Write(data)
		rest = c.unframed.Bytes()
	}
	for sizeBytes := measureFrames(rest); sizeBytes > 0; sizeBytes = measureFrames(rest) {
		if err := c.queueLibraryFrames(rest[:sizeBytes]); err != nil {
			return 0, err
		}
		rest = rest[sizeBytes:]
	}
	previous := c.unframed
	if c.unframed = nil; len(rest) > 0 {
		_, _ = ensureBuffer(&c.unframed).Write(rest)
	}
	releaseBuffer(&previous)
	c.flush()
	return len(data), nil
}

// measureFrames returns the size of the frame or header block at the start of data, or 0 if that is incomplete.
func measureFrames(data []byte) int {
	for sizeBytes := 0; sizeBytes+http2frame.HeaderBytes <= len(data); {
		header := (*http2frame.Header)(data[sizeBytes:])
		sizeBytes += http2frame.HeaderBytes + header.GetLength()
		isInBlock := header.GetType() == http2.FrameHeaders || header.GetType() == http2.FrameContinuation
		if sizeBytes <= len(data) && (!isInBlock || header.HasFlag(http2.FlagHeadersEndHeaders)) {
			return sizeBytes
		}
	}
	return 0
}

// queueLibraryFrames takes one frame or header block.
func (c *Connection) queueLibraryFrames(frames []byte) error {
	header := (*http2frame.Header)(frames)
	if c.isDroppedWindowUpdate(header, frames[http2frame.HeaderBytes:]) {
		return nil
	}
	c.mutex.Lock()
	defer c.unlock()
	if header.GetType() == http2.FrameData {
		return c.queueLibraryData(header, frames[http2frame.HeaderBytes:])
	}
	isSettingsAck := header.GetType() == http2.FrameSettings && header.HasFlag(http2.FlagSettingsAck) && len(c.pendingSettings) > 0
	if isSettingsAck && c.pendingSettings[0].isMarker {
		c.markerCount, c.pendingSettings = c.markerCount-1, c.pendingSettings[1:]
		c.releaseMarker()
		return nil
	}
	if err := c.await(context.Background(), 0, func() bool { return c.hasRoom(len(frames)) }); err != nil {
		return err
	}
	output := ensureBuffer(&c.output)
	_, _ = output.Write(frames)
	switch {
	case isSettingsAck:
		c.clientSettings, c.pendingSettings = c.pendingSettings[0], c.pendingSettings[1:]
	case header.GetType() == http2.FrameRSTStream: // Only passResets causes PROTOCOL_ERROR, after which a client may avoid the connection.
		if payload := output.Bytes()[output.Len()-header.GetLength():]; http2.ErrCode(binary.BigEndian.Uint32(payload)) == http2.ErrCodeProtocol {
			binary.BigEndian.PutUint32(payload, uint32(http2.ErrCodeInternal))
		}
	case header.GetType() == http2.FrameGoAway: // A client repeats each call above the last stream ID as unprocessed.
		payload := output.Bytes()[output.Len()-header.GetLength():]
		binary.BigEndian.PutUint32(payload, max(binary.BigEndian.Uint32(payload), c.lastCallID))
		c.isDisabled, c.isDraining = true, http2.ErrCode(binary.BigEndian.Uint32(payload[4:])) == http2.ErrCodeNo
	}
	return nil
}

// queueLibraryData requires c.mutex. It splits a frame that exceeds the send window, because a client need not
// enlarge a window that is partly unused. The library pads no frame.
func (c *Connection) queueLibraryData(header *http2frame.Header, data []byte) error {
	c.isWritingData = len(data) > 0
	defer func() { c.isWritingData = false }()
	isReady := func() bool { return c.hasRoom(len(data)) && (c.windowBytes > 0 || len(data) == 0) }
	for isLast := false; !isLast; {
		if err := c.await(context.Background(), 0, isReady); err != nil {
			return err
		}
		sizeBytes := min(len(data), c.windowBytes)
		isLast = sizeBytes == len(data)
		_ = ensureBuffer(&c.output).framer.WriteData(header.GetStreamID(), isLast && header.HasFlag(http2.FlagDataEndStream), data[:sizeBytes])
		c.windowBytes, data = c.windowBytes-sizeBytes, data[sizeBytes:]
	}
	return nil
}
