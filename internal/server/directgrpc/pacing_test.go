package directgrpc

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
)

func TestClientThatReadsNoAcknowledgementIsNotRead(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const frameCount, bufferedCount = 8000, 2000 // bufferedCount exceeds what the buffers of both directions hold.
		for len(f.frames) < cap(f.frames) {          // readFrames then blocks.
			f.frames <- func() {}
		}
		sent := make(chan struct{}, frameCount)
		f.pendingWindows = make([]int, frameCount)
		// The server handles each frame before the next, so that the library's writer is the goroutine that blocks on the socket.
		// If a flush task did, the library would also fill the output buffer.
		endTime := time.Now().Add(time.Millisecond)
		go func() {
			for range frameCount {
				must(0, f.framer.WriteSettings())
				if sent <- struct{}{}; time.Now().Before(endTime) {
					time.Sleep(time.Nanosecond)
				}
			}
		}()
		if time.Sleep(time.Until(endTime)); len(sent) > bufferedCount {
			f.Errorf("sent %d SETTINGS frames without reading, expected at most %d", len(sent), bufferedCount)
		}
		f.settle()
		expectEqual(f, "sent frames after reading", len(sent), frameCount)
		expectEqual(f, "unacknowledged frames", len(f.pendingWindows), 0)
	})
}

func TestReadsContinueWhileTheLibraryWaitsForTheWindow(t *testing.T) {
	for frameCount, expectedIsClosed := range map[int]bool{500: false, 2000: true} {
		runFixture(t, func(f *fixture) {
			f.setStreamWindow(1 << 20)
			f.expectResponse(f.call(directPath, 60000), 60000)
			blocked := f.call(libraryPath, 20000)
			for range frameCount {
				_ = f.framer.WriteRSTStream(1, http2.ErrCodeCancel)
			}
			if f.settle(); !f.isClosed {
				f.growWindow(0, 1<<20)
				f.settle()
				f.expectResponse(blocked, 20000)
			}
			expectEqual(f, "isClosed", f.isClosed, expectedIsClosed)
		})
	}
}

func (f *fixture) reserveBytes(byteCount int) (release func()) {
	release = func() { f.freeBytes.Add(int64(byteCount)) }
	if f.freeBytes.Add(-int64(byteCount)) < 0 {
		release()
		return nil
	}
	return release
}

// A stock client writes a burst of calls before it sees the responses that exhaust its window.
func TestFramesBeforeAWindowUpdateUseReservedMemory(t *testing.T) {
	const freeBytes = 2 << 20
	for name, test := range map[string]struct {
		frameCount       int
		updateDelay      time.Duration
		expectedIsClosed bool
	}{
		"within the memory":   {4000, 0, false},
		"above the memory":    {6000, 0, true},
		"after markerTimeout": {4000, markerTimeout, true},
	} {
		runFixture(t, func(f *fixture) {
			f.freeBytes.Store(freeBytes)
			f.setStreamWindow(1 << 20)
			f.expectResponse(f.call(directPath, 60000), 60000)
			blocked := f.call(libraryPath, 20000)
			for range test.frameCount {
				_ = f.framer.WriteRSTStream(1, http2.ErrCodeCancel)
			}
			f.settle()
			time.Sleep(test.updateDelay)
			if f.settle(); !f.isClosed {
				f.growWindow(0, 1<<20)
				time.Sleep(2 * time.Minute)
				f.settle()
				f.expectResponse(blocked, 20000)
			}
			expectEqual(f, name+": isClosed", f.isClosed, test.expectedIsClosed)
			expectEqual(f, name+": free bytes", f.freeBytes.Load(), freeBytes)
		})
	}
}

// A stock client sends the headers of a burst before its data, so the calls exceed maxHeldBytes.
func TestManyRefusalsBeforeAWindowUpdateKeepTheConnection(t *testing.T) {
	for freeBytes, callCount := range map[int64]int{32 << 20: 12000, 0: 2000} {
		runFixture(t, func(f *fixture) {
			f.freeBytes.Store(freeBytes)
			f.setStreamWindow(1 << 20)
			f.expectResponse(f.call(directPath, 60000), 60000)
			blocked := f.call(libraryPath, 20000)
			refused := make([]*clientStream, callCount)
			for index := range refused {
				refused[index] = f.sendHeaders(directPath, refusedField, "1")
			}
			for _, s := range refused {
				must(0, f.framer.WriteData(s.id, true, nil))
			}
			f.settle()
			expectEqual(f, "status of the last call", refused[callCount-1].status, strconv.Itoa(int(codes.ResourceExhausted)))
			f.growWindow(0, 1<<20)
			f.settle()
			f.expectResponse(blocked, 20000)
			expectEqual(f, "index of the first call without a status", slices.IndexFunc(refused, func(s *clientStream) bool { return s.status == "" }), -1)
			f.expectResponse(f.call(libraryPath, 10), 10)
			f.expectResponse(f.call(directPath, 10), 10)
			expectEqual(f, "free bytes", f.freeBytes.Load(), freeBytes)
		})
	}
}

// A tenant's processor time can spread a burst over more than markerTimeout, and a small window its responses.
func TestCallsAndSmallWindowUpdatesKeepTheConnection(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.freeBytes.Store(2 << 20)
		f.setStreamWindow(1 << 20)
		f.expectResponse(f.call(directPath, 60000), 60000)
		blocked := f.call(libraryPath, 20000)
		for range 2000 {
			must(0, f.framer.WriteRSTStream(1, http2.ErrCodeCancel))
		}
		for range 3 {
			f.call(directPath, 10)
			time.Sleep(markerTimeout / 2)
		}
		for range 3 {
			f.growWindow(0, 1)
			time.Sleep(markerTimeout / 2)
		}
		f.growWindow(0, 1<<20)
		f.settle()
		f.expectResponse(blocked, 20000)
	})
}
