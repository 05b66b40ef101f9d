package directgrpc

import (
	"encoding/binary"

	"golang.org/x/net/http2"

	"github.com/hollowmere/fairlog/internal/server/http2frame"
)

// SetReceiveWindow announces windowBytes as the receive window of each stream, also of the open ones. It must be above MaxRequestBytes,
// and below the library's. The library would not reopen such a window, so the caller must use ReturnWindow. Any goroutine may call it.
func (c *Connection) SetReceiveWindow(windowBytes int) {
	c.queueOrClose(func(framer *http2.Framer) error {
		return framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(windowBytes)})
	})
}

// ReturnWindow lets the client send byteCount more bytes on a stream of the library. Any goroutine may call it.
func (c *Connection) ReturnWindow(streamID uint32, byteCount int) {
	c.queueOrClose(func(framer *http2.Framer) error { return framer.WriteWindowUpdate(streamID, uint32(byteCount)) })
}

func (c *Connection) queueOrClose(write func(*http2.Framer) error) {
	if err := c.queueControlFrame(write); err != nil {
		c.config.Go(func() { c.closeSocket(err) })
	}
}

// isDroppedWindowUpdate applies Config.PassWindowUpdate to a frame of the library. The caller must not hold c.mutex.
func (c *Connection) isDroppedWindowUpdate(header *http2frame.Header, payload []byte) bool {
	return header.GetType() == http2.FrameWindowUpdate && header.GetStreamID() != 0 && c.config.PassWindowUpdate != nil &&
		!c.config.PassWindowUpdate(header.GetStreamID(), int(binary.BigEndian.Uint32(payload)))
}
