package directgrpc

import (
	"context"
	"errors"
	"time"
)

const (
	framesPerMarker = 32
	// The library queues about 500 bytes for a refused call. It has at most framesPerMarker frames for each unacknowledged marker.
	markerBytes    = framesPerMarker * 512
	maxMarkerCount = 2
	// While the library waits for a WINDOW_UPDATE, the reads continue, because a client can have sent any number of calls before it.
	// That follows direct responses, so it requires a valid token. Each marker above freeMarkerCount asks for Config.ReserveBytes.
	// If that is refused, so are further calls. Other frames close the connection above maxUnreservedMarkerCount.
	freeMarkerCount          = 24
	maxUnreservedMarkerCount = 32
	// Calls are also refused from maxCallMarkerCount on. The library stops reading at 10,000 unsent refusals, and then never gets its WINDOW_UPDATE.
	maxCallMarkerCount = 8192 / framesPerMarker
	// markerTimeout closes a connection with reserved markers that neither adds nor acknowledges one, starts no call and opens no window.
	markerTimeout = 5 * time.Second
)

var errWithheldWindow = errors.New("the client sends further frames and no WINDOW_UPDATE for its exhausted window")

// addPassedFrame counts a frame or header block for the library, and returns the buffer for it.
func (c *Connection) addPassedFrame() *frameBuffer {
	c.unmarkedCount++
	return ensureBuffer(&c.queued)
}

// pacePassedFrames stops the reads until the library has answered the earlier frames. The library itself would queue 10,000
// refusals and acknowledgements for a client that does not read. A marker is an empty SETTINGS frame, which the library
// acknowledges in order with those. The client does not get that acknowledgement.
func (c *Connection) pacePassedFrames() error {
	c.mutex.Lock()
	defer c.unlock()
	if err := c.awaitLibrary(); err != nil {
		return err
	}
	if c.unmarkedCount -= framesPerMarker; c.isLibraryWriteDone { // passHeldCalls can add the frames of several markers at once.
		return nil
	}
	c.markerCount++
	lacksMemory := c.markerCount > freeMarkerCount && !c.reserveMarker()
	if c.markerCount-len(c.markerReleases) > maxUnreservedMarkerCount {
		return errWithheldWindow
	}
	c.isLibraryFull = lacksMemory || c.markerCount >= maxCallMarkerCount
	c.pendingSettings = append(c.pendingSettings, clientSettings{isMarker: true})
	return ensureBuffer(&c.queued).framer.WriteSettings()
}

// awaitLibrary returns once the library has answered the earlier frames, or cannot do so before a further read. It requires c.mutex.
func (c *Connection) awaitLibrary() error {
	return c.await(context.Background(), c.config.SendTimeout, func() bool {
		return c.markerCount < maxMarkerCount || c.isWritingData && c.windowBytes <= 0 || c.isLibraryWriteDone
	})
}

// RecordAdmittedCall excludes the library's latest call from the frames that are paced, because the caller bounds such calls.
// It runs on the goroutine that reads.
func (c *Connection) RecordAdmittedCall() { c.unmarkedCount = max(c.unmarkedCount-1, 0) }

// checkLibraryFull reports whether the library can queue no further refusal, so that a call must get Config.Refusal. A refusal needs no
// send window, so only a client that does not read its socket stops the reads. The library discards the call's DATA.
func (c *Connection) checkLibraryFull() bool {
	c.mutex.Lock()
	defer c.unlock()
	if c.isLibraryFull {
		c.isLibraryFull = c.awaitLibrary() != nil || c.markerCount >= maxMarkerCount
	}
	c.restartMarkerTimer() // Direct, admitted and refused calls add no marker.
	return c.isLibraryFull
}

// reserveMarker requires c.mutex.
func (c *Connection) reserveMarker() (isReserved bool) {
	release := c.config.ReserveBytes(markerBytes)
	if release == nil {
		return false
	}
	if c.markerReleases = append(c.markerReleases, release); len(c.markerReleases) == 1 {
		c.markerTimer = time.AfterFunc(markerTimeout, func() { c.closeSocket(errWithheldWindow) })
	} else {
		c.markerTimer.Reset(markerTimeout)
	}
	return true
}

// restartMarkerTimer requires c.mutex.
func (c *Connection) restartMarkerTimer() {
	if len(c.markerReleases) > 0 {
		c.markerTimer.Reset(markerTimeout)
	}
}

// releaseMarker ends one reservation of reserveMarker, if there is any. It requires c.mutex.
func (c *Connection) releaseMarker() {
	lastIndex := len(c.markerReleases) - 1
	if lastIndex < 0 {
		return
	}
	c.markerReleases[lastIndex]()
	if c.markerReleases = c.markerReleases[:lastIndex]; lastIndex > 0 {
		c.markerTimer.Reset(markerTimeout)
	} else {
		c.markerTimer.Stop()
		c.markerReleases = nil
	}
}
