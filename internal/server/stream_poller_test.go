package server

import (
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/wire/framed"
)

// startTLSDialer starts another server on the leader's engine, and returns a function that connects to it.
func (f *fixture) startTLSDialer(wrap func(net.Conn) net.Conn) func() net.Conn {
	source := httptest.NewTLSServer(nil)
	source.Close()
	options := f.leader.options
	options.ServerTLS = &tls.Config{Certificates: source.TLS.Certificates}
	node, listener := &testNode{Server: must(New(options))}, must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = node.ServeGRPC(listener) }()
	f.Cleanup(node.stopNow)
	return func() net.Conn {
		return tls.Client(wrap(must(net.Dial("tcp", listener.Addr().String()))), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
	}
}

// splittingConnection sends some writes in two parts, which arrive separately.
type splittingConnection struct {
	net.Conn
	writeCount int
}

func (c *splittingConnection) Write(data []byte) (int, error) {
	firstBytes := 0
	if c.writeCount++; c.writeCount%5 == 0 {
		firstBytes = must(c.Conn.Write(data[:c.writeCount%len(data)]))
		time.Sleep(time.Millisecond)
	}
	byteCount, err := c.Conn.Write(data[firstBytes:])
	return firstBytes + byteCount, err
}

func (f *fixture) openFramed(connection net.Conn, token string) *framed.Connection {
	socket := f.sendOpenFrame(connection, token)
	f.readFrame(socket, framed.Open)
	return socket
}

func (f *fixture) readResults(socket *framed.Connection) []*fairlogv1.AppendResult {
	batch := new(fairlogv1.AppendResultBatch)
	must(0, batch.UnmarshalVT(f.readFrame(socket, framed.Message)))
	return batch.Results
}

func sendAppend(socket *framed.Connection, requestID int, key string, sizeBytes int) error {
	request := newAppend("alpha", key, strings.Repeat("x", sizeBytes))
	request.RequestId = uint64(requestID)
	return socket.WriteFrame(framed.Message, must(repeatAppend(request, 1).MarshalVT()))
}

// Large messages, pings and split frames move each stream between the workers and its own goroutines.
func TestPolledStreamsKeepTheOrderOfTheirAppends(t *testing.T) {
	const streamCount, appendCount = 40, 50
	f := startFixture(t)
	var polledCount atomic.Int32
	f.setIntercept(func(_ uint32, request *nodeapi.Append) bool {
		if request.Sink.(*streamAppend).message == nil {
			polledCount.Add(1)
		}
		return false
	})
	wrap := func(socket net.Conn) net.Conn { return &splittingConnection{Conn: socket} }
	dialers := []func() net.Conn{f.startTLSDialer(wrap), func() net.Conn { return wrap(must(net.Dial("tcp", f.leader.grpcAddress))) }}
	tokens := []string{f.adminToken, f.adminToken, f.createToken("alpha", "append").Token}
	var group sync.WaitGroup
	for streamIndex := range streamCount {
		socket, random := f.openFramed(dialers[streamIndex%2](), tokens[streamIndex%3]), rand.New(rand.NewPCG(uint64(streamIndex), 0))
		group.Go(func() {
			for index := range appendCount {
				must(0, sendAppend(socket, index, fmt.Sprint(streamIndex, "-", index), []int{1, 1000, 1000, 3000, 2 * maxPolledBytes}[random.IntN(5)]))
				if action := random.IntN(8); action == 0 {
					must(0, socket.WriteFrame(framed.Ping, nil))
				} else if action < 5 {
					time.Sleep(time.Millisecond)
				}
			}
			must(0, socket.WriteFrame(framed.End, nil))
		})
		group.Go(func() {
			offsets := map[uint64]uint64{}
			for len(offsets) < appendCount {
				for _, result := range f.readResults(socket) {
					if offsets[result.RequestId] = result.FirstOffset; result.Failure != nil || result.Duplicate {
						t.Errorf("stream %d: result = {%v}, expected a new record", streamIndex, result)
					}
				}
			}
			for index := uint64(1); index < appendCount; index++ {
				if offsets[index] <= offsets[index-1] {
					t.Errorf("stream %d: append %d has offset %d, expected one above %d", streamIndex, index, offsets[index], offsets[index-1])
				}
			}
			f.readFrame(socket, framed.End)
		})
	}
	group.Wait()
	f.waitUntilReleased()
	if actual := polledCount.Load(); runtime.GOOS == "linux" && (actual == 0 || actual == streamCount*appendCount) {
		t.Errorf("the workers submitted %d of %d appends, expected some", actual, streamCount*appendCount)
	}
}

func TestPolledStreamThatReadsNoResultsDelaysNoOther(t *testing.T) {
	f := startFixture(t)
	stalled := f.openFramed(must(net.Dial("tcp", f.leader.grpcAddress)), f.adminToken)
	var source atomic.Pointer[connection]
	f.setIntercept(func(_ uint32, request *nodeapi.Append) bool {
		if string(request.Key) != "stalled" {
			return false
		}
		source.Store(request.Sink.(*streamAppend).stream.caller.connection)
		failAppend(request, newInvalidArgument("%s", strings.Repeat("x", 8000)))
		return true
	})
	sentCount := 0
	for ; source.Load() == nil || source.Load().polled.Load() != nil && !source.Load().polled.Load().HasBacklog(); sentCount++ {
		must(0, sendAppend(stalled, sentCount, "stalled", 1))
		time.Sleep(50 * time.Microsecond)
	}
	for lastCount := sentCount + 100; sentCount < lastCount; sentCount++ {
		must(0, sendAppend(stalled, sentCount, "stalled", 1))
	}
	other := f.openFramed(must(net.Dial("tcp", f.leader.grpcAddress)), f.adminToken)
	must(0, sendAppend(other, 0, "other", 1))
	if failure := f.readResults(other)[0].Failure; failure != nil {
		t.Errorf("failure of the other stream's append = {%v}, expected none", failure)
	}
	for resultCount := 0; resultCount < sentCount; {
		resultCount += len(f.readResults(stalled))
	}
}

func TestPolledStreamOfATenantInDebtWaits(t *testing.T) {
	f := startFixture(t)
	socket := f.openFramed(must(net.Dial("tcp", f.leader.grpcAddress)), f.createToken("alpha", "append").Token)
	must(0, sendAppend(socket, 0, "first", 1))
	f.readResults(socket)
	f.leader.limiter.GetAccount(f.leader.metadata.GetTenantByName("alpha").Id).ChargeWork(time.Hour)
	must(0, sendAppend(socket, 1, "second", 1))
	f.waitUntil("the stream waits for processor time", func() bool { return f.leader.limiter.GetDelayedCount() == 1 })
	must(0, socket.SetReadDeadline(time.Now().Add(20*time.Millisecond)))
	if byteCount, _ := io.Copy(io.Discard, socket); byteCount > 0 {
		t.Errorf("received %d bytes, expected no result", byteCount)
	}
}

func TestWorkerLeavesResultsThatCanExceedTheBacklogToTheSender(t *testing.T) {
	for messageBytes, expected := range map[int]bool{100: true, connectionBytes / 4: false} {
		stream := &appendStream{sendWakeup: make(chan struct{}, 1)}
		for range 8 {
			(&streamAppend{stream: stream}).CompleteAppend(nil, nodeapi.AppendResult{Failure: newInvalidArgument("%s", strings.Repeat("x", messageBytes))})
		}
		if actual := stream.takeResults(true); actual != expected {
			t.Errorf("a worker takes failures of %d bytes = %t, expected %t", messageBytes, actual, expected)
		}
		stream.takeResults(false)
		if (&streamAppend{stream: stream}).CompleteAppend(nil, nodeapi.AppendResult{}); !stream.takeResults(true) {
			t.Errorf("a worker does not take the result after failures of %d bytes", messageBytes)
		}
	}
}
