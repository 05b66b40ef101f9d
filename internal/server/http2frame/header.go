// Package http2frame reads the headers of HTTP/2 frames in place, for code that passes their payloads on unread.
package http2frame

import (
	"encoding/binary"
	"math"

	"golang.org/x/net/http2"
)

// HeaderBytes is the size of a Header.
const HeaderBytes = 9

// Header is the header of a frame.
type Header [HeaderBytes]byte

// GetLength returns the size of the payload.
func (h *Header) GetLength() int { return int(h[0])<<16 | int(h[1])<<8 | int(h[2]) }

// GetType returns the frame's type.
func (h *Header) GetType() http2.FrameType { return http2.FrameType(h[3]) }

// HasFlag reports whether flag is set. Its meaning depends on the type.
func (h *Header) HasFlag(flag http2.Flags) bool { return http2.Flags(h[4]).Has(flag) }

// GetStreamID returns 0 for a frame of the connection.
func (h *Header) GetStreamID() uint32 { return binary.BigEndian.Uint32(h[5:]) & math.MaxInt32 }
