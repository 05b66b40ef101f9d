package sdk

import (
	"net"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/wire/framed"
)

func TestCallerWritesAnAppendThatIsAloneOnItsStream(t *testing.T) {
	c, node := startFramedNode(t).newClient(t, servedToken, time.Minute)
	if _, err := c.Append(t.Context(), smallAppend); err != nil {
		t.Fatal(err)
	}
	results := make(chan error, 1)
	for expectedID := uint64(2); expectedID < 100; expectedID++ {
		var stream *appendStream
		waitUntil(c, func() bool {
			stream = node.stream
			return stream.isIdle && len(stream.wake) == 0 && stream.sendMutex.TryLock()
		})
		stream.sendMutex.Unlock()
		c.AppendAsync(t.Context(), smallAppend, func(_ AppendResult, err error) { results <- err })
		// Only the first append wakes the sender, which can still be starting its wait.
		if actual := stream.encodedID.Load(); actual != expectedID && expectedID > 10 {
			t.Fatalf("encodedID when AppendAsync returns = %d, expected %d", actual, expectedID)
		}
		if err := <-results; err != nil {
			t.Fatal(err)
		}
	}
}

func TestAppendAsyncDoesNotBlockOnAFullSocket(t *testing.T) {
	c, node := startFramedNode(t).newClient(t, stalledToken, time.Minute)
	if _, err := c.Append(t.Context(), smallAppend); err != nil {
		t.Fatal(err)
	}
	c.lock()
	stream := node.stream
	c.mutex.Unlock()
	if err := stream.framed.socket.SetWriteBuffer(1); err != nil {
		t.Fatal(err)
	}
	request := AppendRequest{Tenant: "a", Records: [][]byte{make([]byte, 3000)}, Retry: &RetryPolicy{Timeout: time.Millisecond, Attempts: 1}}
	for range 300 { // Each times out, so the next is alone on the stream.
		if _, err := c.Append(t.Context(), request); err == nil {
			t.Fatal("error = nil, expected a timeout")
		}
	}
}

func TestOnlyAPingThatIsNoEchoShowsAnAppendInTransit(t *testing.T) {
	for _, unechoedCount := range []int32{0, 1} {
		local, remote := net.Pipe()
		go func() {
			_ = framed.NewConnection(remote).WriteFrame(framed.Ping, nil)
			_ = remote.Close()
		}()
		stream := &appendStream{client: &Client{config: Config{SilenceTimeout: time.Hour}}, framed: &framedStream{Connection: framed.NewConnection(local)}}
		stream.framed.unechoedCount.Store(unechoedCount)
		_, _ = stream.framed.readFrame(framed.Message)
		if actual, expected := stream.isInTransit(&call{requestID: 1}), unechoedCount == 0; actual != expected {
			t.Errorf("isInTransit after a Ping with unechoedCount=%d = %t, expected %t", unechoedCount, actual, expected)
		}
	}
}
