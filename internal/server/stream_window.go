package server

import "time"

// A connection of several tenants may not stop for a call that has no room in tenantlimit.UnreadBytes. So at the first such call,
// the window of each of its streams falls to freeUnreadBytes, and flow control stops only that call. See journal/bugs/pooled-connection-resets-heavy-calls.md.
const (
	// maxPooledStopTime is how long in total such a connection stops for the data that was sent with the large windows.
	maxPooledStopTime = time.Second
	// minReturnedBytes leaves a small window room for the pieceBytes that a handler waits for.
	minReturnedBytes = pieceBytes / 2
)

// reduceWindows has an effect only once.
func (t *streamTable) reduceWindows() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hasSmallWindows {
		return
	}
	t.hasSmallWindows = true
	t.direct.SetReceiveWindow(freeUnreadBytes)
	for _, s := range t.streams {
		s.returnWindow()
	}
}

// passWindowUpdate implements directgrpc.Config.PassWindowUpdate.
func (t *streamTable) passWindowUpdate(streamID uint32, byteCount int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if s := t.streams[streamID]; s != nil && !t.hasSmallWindows {
		s.unreturnedBytes -= byteCount
	}
	return !t.hasSmallWindows
}

// returnWindow reopens a small window by what the handler has read. It requires table.mutex.
func (s *trackedStream) returnWindow() {
	if readBytes := s.unreturnedBytes - s.unreadBytes; s.table.hasSmallWindows && readBytes >= minReturnedBytes && !s.isClosed {
		s.unreturnedBytes -= readBytes
		s.table.direct.ReturnWindow(s.id, readBytes)
	}
}
