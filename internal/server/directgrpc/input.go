package directgrpc

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/hollowmere/fairlog/internal/server/http2frame"
)

const (
	// MaxRequestBytes limits the DATA of a direct call. The first frame of a larger request usually exceeds it.
	MaxRequestBytes = maxFrameBytes - 1
	// maxHeldBytes limits the headers and data that arrive while a call is held.
	maxHeldBytes = 32 << 10
	// maxKeptFieldCount and maxKeptBlockBytes limit the buffers that a connection keeps between calls.
	maxKeptFieldCount = 64
	maxKeptBlockBytes = 1 << 10
	// windowUpdateBytes is the data of direct calls that one WINDOW_UPDATE returns. The library's receive window must be far larger.
	windowUpdateBytes = 256 << 10
)

// input is the state of the goroutine that reads.
type input struct {
	reader  *bufio.Reader
	framer  *http2.Framer
	decoder *hpack.Decoder
	encoder *hpack.Encoder // For the library.
	block   bytes.Buffer   // Of encoder.

	// The library reads queued, and then passedBytes from reader.
	queued      *frameBuffer
	passedBytes int
	// unmarkedCount is the frames and header blocks that the library has got since the last marker, other than DATA.
	unmarkedCount int
	isLibraryFull bool // See checkLibraryFull.

	hasSettings  bool // The client has sent a SETTINGS frame, which ends the library's handshake.
	lastStreamID uint32
	fields       Header // Of the held calls, and of the block that is being read.
	fieldBytes   int    // Of that block.
	held         []*Call
	heldBytes    int

	unreturnedBytes int  // Of the receive window.
	answersPings    bool // A call has been direct.
}

// Read returns the client's frames that are for the library, and serves the others meanwhile.
func (c *Connection) Read(buffer []byte) (byteCount int, err error) {
	for c.queued == nil && c.passedBytes == 0 && err == nil {
		switch {
		case c.hasResets.Load():
			c.passResets()
		case c.unmarkedCount >= framesPerMarker:
			err = c.pacePassedFrames()
		case c.reader.Buffered() < http2frame.HeaderBytes:
			err = c.awaitFrame()
		default:
			err = c.handleFrame()
		}
	}
	switch {
	case err != nil:
	case c.queued != nil:
		if byteCount, err = c.queued.Read(buffer); c.queued.Len() == 0 {
			releaseBuffer(&c.queued)
		}
	default:
		byteCount, err = c.reader.Read(buffer[:min(len(buffer), c.passedBytes)])
		c.passedBytes -= byteCount
	}
	if err != nil {
		c.fail(err)
		err = fmt.Errorf("read a frame: %v", err) //nolint:errorlint // The library would continue after an http2.StreamError.
	}
	return byteCount, err
}

// awaitFrame returns once a frame's header is buffered, the held calls have timed out, or ResetStream has been called.
func (c *Connection) awaitFrame() (err error) {
	if len(c.held) > 0 {
		_ = c.SetReadDeadline(time.Now().Add(c.config.HoldTimeout)) // A closed socket fails the read too.
	}
	if !c.setAwaitingFrame(true) {
		_, err = c.reader.Peek(http2frame.HeaderBytes)
	}
	if hasResets := c.setAwaitingFrame(false); hasResets || len(c.held) > 0 {
		if _ = c.SetReadDeadline(time.Time{}); os.IsTimeout(err) {
			c.passHeldCalls()
			return nil
		}
	}
	return err
}

func (c *Connection) setAwaitingFrame(isAwaiting bool) (hasResets bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isAwaitingFrame = isAwaiting
	return c.hasResets.Load()
}

// handleFrame requires a buffered header.
func (c *Connection) handleFrame() error {
	peeked, _ := c.reader.Peek(http2frame.HeaderBytes)
	header := http2frame.Header(peeked)
	if c.hasSettings = c.hasSettings || header.GetType() == http2.FrameSettings; !c.hasSettings {
		return fmt.Errorf("the first frame is %v, expected SETTINGS", header.GetType())
	}
	heldIndex := slices.IndexFunc(c.held, func(call *Call) bool { return call.streamID == header.GetStreamID() })
	if c.isForLibrary(&header, heldIndex) {
		c.passHeldCalls()
		if c.passedBytes = http2frame.HeaderBytes + header.GetLength(); header.GetType() != http2.FrameData {
			c.unmarkedCount++
		}
		return nil
	}
	if header.GetType() == http2.FrameHeaders {
		return c.readHeaderBlock()
	}
	received, err := c.framer.ReadFrame()
	switch frame := received.(type) {
	case *http2.DataFrame:
		c.handleData(frame, heldIndex)
	case *http2.WindowUpdateFrame:
		c.handleWindowUpdate(frame, heldIndex)
	case *http2.RSTStreamFrame:
		c.handleReset(frame)
	case *http2.SettingsFrame:
		c.handleSettings(frame)
	case *http2.PingFrame:
		return c.queueControlFrame(func(framer *http2.Framer) error { return framer.WritePing(true, frame.Data) })
	}
	if err == nil && c.unreturnedBytes >= windowUpdateBytes {
		err = c.queueControlFrame(func(framer *http2.Framer) error { return framer.WriteWindowUpdate(0, uint32(c.unreturnedBytes)) })
		c.unreturnedBytes = 0
	}
	return err
}

// isForLibrary reports whether a frame is passed on unread. heldIndex is that of its call, or -1.
func (c *Connection) isForLibrary(header *http2frame.Header, heldIndex int) bool {
	switch header.GetType() {
	case http2.FrameData:
		sizeBytes := header.GetLength()
		return heldIndex < 0 || len(c.held[heldIndex].Request)+sizeBytes > MaxRequestBytes || c.heldBytes+sizeBytes > maxHeldBytes
	case http2.FramePing:
		return !c.answersPings || header.HasFlag(http2.FlagPingAck)
	case http2.FrameSettings:
		return header.HasFlag(http2.FlagSettingsAck)
	case http2.FrameHeaders, http2.FrameWindowUpdate, http2.FrameRSTStream:
		return false
	default:
		return true
	}
}

// addField keeps the first field above Config.MaxHeaderBytes, so that the call is refused.
func (c *Connection) addField(field hpack.HeaderField) {
	c.fields, c.fieldBytes = append(c.fields, field), c.fieldBytes+int(field.Size())
	c.decoder.SetEmitEnabled(c.fieldBytes <= c.config.MaxHeaderBytes)
}

func (c *Connection) readHeaderBlock() error {
	if len(c.held) == 0 {
		c.fields, c.heldBytes = c.fields[:0], 0
	}
	firstIndex := len(c.fields)
	first, blockBytes, err := c.decodeFields()
	if err != nil {
		return err
	}
	if first.StreamID%2 == 0 || first.StreamID <= c.lastStreamID {
		return fmt.Errorf("HEADERS has the stream ID %d, expected an odd one above %d", first.StreamID, c.lastStreamID)
	}
	call := &Call{connection: c, streamID: first.StreamID, header: c.fields[firstIndex:], hasEnded: first.Flags.Has(http2.FlagHeadersEndStream)}
	c.lastStreamID, call.HeaderBytes = call.streamID, max(c.fieldBytes, blockBytes)
	var refusal error
	if c.fieldBytes > c.config.MaxHeaderBytes {
		refusal = errLargeHeader
	} else if c.checkLibraryFull() {
		refusal = c.config.Refusal
	}
	if refusal != nil {
		c.config.CheckCall(call, call.takeHeader(), refusal)
		c.fields = c.fields[:firstIndex]
		return nil
	}
	c.held, c.heldBytes = append(c.held, call), c.heldBytes+c.fieldBytes
	if call.hasEnded || c.heldBytes > maxHeldBytes || !call.parseHeader() || !c.config.IsDirect(call.header) {
		c.passHeldCalls()
	}
	return nil
}

// decodeFields adds the fields of a HEADERS frame and of its CONTINUATION frames to c.fields.
func (c *Connection) decodeFields() (first http2.FrameHeader, blockBytes int, err error) {
	c.config.ReportHeaderBlock(true)
	defer c.config.ReportHeaderBlock(false)
	c.fieldBytes = 0
	c.decoder.SetEmitEnabled(true)
	for blockBytes <= 2*c.config.MaxHeaderBytes {
		frame, err := c.framer.ReadFrame() // It checks the order of the frames.
		if err != nil {
			return first, 0, err
		}
		if blockBytes == 0 {
			first = frame.Header()
		}
		fragment := frame.(interface{ HeaderBlockFragment() []byte }).HeaderBlockFragment()
		if _, err := c.decoder.Write(fragment); err != nil {
			return first, 0, err
		}
		if blockBytes += http2frame.HeaderBytes + len(fragment); frame.Header().Flags.Has(http2.FlagHeadersEndHeaders) {
			return first, blockBytes, c.decoder.Close()
		}
	}
	return first, 0, fmt.Errorf("the header block of stream %d has more than %d bytes", first.StreamID, 2*c.config.MaxHeaderBytes)
}

// passHeldCalls queues what has arrived of each held call for the library, unless the call is refused.
func (c *Connection) passHeldCalls() {
	for _, call := range c.held {
		header := call.takeHeader()
		if !c.config.CheckCall(call, header, header.validate()) {
			continue
		}
		for _, field := range header {
			_ = c.encoder.WriteField(field)
		}
		queued := c.addPassedFrame()
		queued.writeHeaderBlock(call.streamID, c.block.Bytes(), call.hasEnded && len(call.Request) == 0)
		if c.block.Reset(); c.block.Cap() > maxKeptBlockBytes {
			c.block = bytes.Buffer{}
		}
		if call.windowOffsetBytes > 0 {
			_ = queued.framer.WriteWindowUpdate(call.streamID, uint32(call.windowOffsetBytes))
		}
		if len(call.Request) > 0 {
			_ = queued.framer.WriteData(call.streamID, call.hasEnded, call.Request)
			c.unreturnedBytes -= len(call.Request)
		}
	}
	c.removeHeldCalls(0, len(c.held))
}

func (c *Connection) removeHeldCalls(startIndex, endIndex int) {
	if c.held = slices.Delete(c.held, startIndex, endIndex); len(c.held) == 0 && cap(c.fields) > maxKeptFieldCount {
		c.fields = nil
	}
}

func (c *Connection) handleData(frame *http2.DataFrame, heldIndex int) {
	call := c.held[heldIndex]
	call.Request, call.hasEnded = append(call.Request, frame.Data()...), frame.StreamEnded()
	c.unreturnedBytes += int(frame.Length)
	c.heldBytes += int(frame.Length)
	if !call.hasEnded {
		return
	}
	c.mutex.Lock()
	isDirect := !c.isDisabled && c.err == nil
	if isDirect {
		c.calls[call.streamID], c.lastCallID = call, max(c.lastCallID, call.streamID)
	}
	c.mutex.Unlock()
	if !isDirect {
		c.passHeldCalls()
		return
	}
	c.answersPings = true
	c.removeHeldCalls(heldIndex, heldIndex+1)
	c.config.StartCall(call, call.takeHeader())
}

func (c *Connection) handleWindowUpdate(frame *http2.WindowUpdateFrame, heldIndex int) {
	c.mutex.Lock()
	defer c.unlock()
	call, passedBytes := c.calls[frame.StreamID], int(frame.Increment)
	if heldIndex >= 0 {
		call = c.held[heldIndex]
	}
	if call != nil {
		call.windowOffsetBytes += passedBytes
		return
	}
	if frame.StreamID == 0 {
		c.restartMarkerTimer() // Direct responses that have waited for longer get the window first.
		repaidBytes := min(passedBytes, c.withheldBytes)
		c.windowBytes += passedBytes
		c.withheldBytes, passedBytes = c.withheldBytes-repaidBytes, passedBytes-repaidBytes
	}
	if passedBytes > 0 {
		_ = c.addPassedFrame().framer.WriteWindowUpdate(frame.StreamID, uint32(passedBytes))
	}
}

func (c *Connection) handleReset(frame *http2.RSTStreamFrame) {
	c.mutex.Lock()
	call := c.calls[frame.StreamID]
	if call != nil {
		call.reset()
	}
	if c.unlock(); call == nil {
		c.passHeldCalls()
		_ = c.addPassedFrame().framer.WriteRSTStream(frame.StreamID, frame.ErrCode)
	}
}

// handleSettings passes on only the last SETTINGS_INITIAL_WINDOW_SIZE, because the library visits every stream for each.
func (c *Connection) handleSettings(frame *http2.SettingsFrame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var settings []http2.Setting
	previous := c.getLatestSettings()
	next := previous
	for index := range frame.NumSettings() {
		switch setting := frame.Setting(index); setting.ID {
		case http2.SettingInitialWindowSize:
			next.streamWindowBytes = int(setting.Val)
		case http2.SettingHeaderTableSize:
			next.tableBytes = min(next.tableBytes, setting.Val)
		default:
			settings = append(settings, setting)
		}
	}
	if next.streamWindowBytes != previous.streamWindowBytes {
		settings = append(settings, http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(next.streamWindowBytes)})
	}
	if next.tableBytes != previous.tableBytes {
		settings = append(settings, http2.Setting{ID: http2.SettingHeaderTableSize, Val: next.tableBytes})
	}
	c.pendingSettings = append(c.pendingSettings, next)
	_ = c.addPassedFrame().framer.WriteSettings(settings...)
}

// getLatestSettings returns the client's settings once all its frames are acknowledged. It requires c.mutex.
func (c *Connection) getLatestSettings() clientSettings {
	for _, pending := range slices.Backward(c.pendingSettings) {
		if !pending.isMarker {
			return pending
		}
	}
	return c.clientSettings
}
