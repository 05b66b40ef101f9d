package sdk

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/wire/framed"
)

// The tokens of a framedNode.
const (
	servedToken     = "served"
	unansweredToken = "unanswered" // Its stream is accepted, and then not read.
	stalledToken    = "stalled"    // Its stream is not read after the first message.
	unacceptedToken = "unaccepted" // Its stream is never accepted.
)

// framedNode serves only framed streams.
type framedNode struct {
	address         string
	connectionCount atomic.Int32
}

func startFramedNode(t *testing.T) *framedNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	n := &framedNode{address: listener.Addr().String()}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			n.connectionCount.Add(1)
			go func() {
				serveFramedSocket(socket)
				<-t.Context().Done()
				_ = socket.Close()
			}()
		}
	}()
	return n
}

func serveFramedSocket(socket net.Conn) {
	_, _ = io.ReadFull(socket, make([]byte, len(framed.Preface)))
	stream := &framedStream{Connection: framed.NewConnection(socket)}
	authorization, err := stream.readFrame(framed.Open)
	if err != nil || string(authorization) == "Bearer "+unacceptedToken {
		return
	}
	if stream.WriteFrame(framed.Open, nil) != nil || string(authorization) == "Bearer "+unansweredToken {
		return
	}
	isStalled := string(authorization) == "Bearer "+stalledToken
	for payload, err := stream.readFrame(framed.Message); err == nil; payload, err = stream.readFrame(framed.Message) {
		var batch fairlogv1.AppendBatch
		_ = batch.UnmarshalVT(payload)
		results := new(fairlogv1.AppendResultBatch)
		for _, request := range batch.Appends {
			results.Results = append(results.Results, &fairlogv1.AppendResult{RequestId: request.RequestId, RecordCount: 1})
		}
		encoded, _ := results.MarshalVT()
		if stream.WriteFrame(framed.Message, encoded) != nil || isStalled {
			return
		}
	}
}

// newClient returns a client that has n cached as the leader of the tenant "a".
func (n *framedNode) newClient(t *testing.T, token string, silenceTimeout time.Duration) (*Client, *node) {
	c, err := New(t.Context(), Config{Endpoints: []string{n.address}, Token: token, SilenceTimeout: silenceTimeout})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	c.lock()
	defer c.mutex.Unlock()
	c.tenants.getTenant("a").group = &group{leader: c.preferredNode}
	return c, c.preferredNode
}

// waitUntil returns once condition holds under c.mutex.
func waitUntil(c *Client, condition func() bool) {
	for c.lock(); !condition(); c.lock() {
		c.mutex.Unlock()
		time.Sleep(time.Millisecond)
	}
	c.mutex.Unlock()
}

var smallAppend = AppendRequest{Tenant: "a", Records: [][]byte{{1}}}

func TestSlowHandshakeCausesNoOtherConnection(t *testing.T) {
	mock := startFramedNode(t)
	c, node := mock.newClient(t, unacceptedToken, time.Second)
	c.AppendAsync(t.Context(), smallAppend, func(AppendResult, error) {})
	waitUntil(c, func() bool { return node.isDown })
	if actual := mock.connectionCount.Load(); actual != 1 {
		t.Errorf("connections until the node is marked down = %d, expected 1", actual)
	}
}

func TestNodeThatAnswersAnotherClientOfTheProcessIsNotMarkedDown(t *testing.T) {
	for _, hasOtherClient := range []bool{true, false} {
		mock := startFramedNode(t)
		c, node := mock.newClient(t, unansweredToken, 4*time.Second)
		other, _ := mock.newClient(t, servedToken, time.Minute)
		waitUntil(c, func() bool { return c.openStream(node).framed != nil })
		c.lock()
		c.probeNode(node)
		c.mutex.Unlock()
		if hasOtherClient {
			if _, err := other.Append(t.Context(), smallAppend); err != nil {
				t.Fatal(err)
			}
		}
		isDown := false
		waitUntil(c, func() bool {
			isDown = node.isDown
			return !node.isProbing
		})
		if isDown == hasOtherClient {
			t.Errorf("with hasOtherClient=%t, isDown = %t after a probe without an answer, expected %t", hasOtherClient, isDown, !isDown)
		}
	}
}

func TestProbeWaitsLongerBehindAnIncompleteMessage(t *testing.T) {
	const silenceTimeout = 200 * time.Millisecond
	c, node := startFramedNode(t).newClient(t, unansweredToken, silenceTimeout)
	waitUntil(c, func() bool { return c.openStream(node).framed != nil })
	c.lock()
	node.stream.inFlight.addCall(&call{})
	node.stream.framed.arrivalTime.Store(int64(time.Since(processStartTime)))
	startTime, stream := time.Now(), node.stream
	c.probeNode(node)
	stream.inFlight = inFlightTable{}
	c.mutex.Unlock()
	waitUntil(c, func() bool { return !node.isProbing })
	if actual, expected := time.Since(startTime), reconnectFactor*silenceTimeout; actual < expected {
		t.Errorf("the probe ended after %v, expected at least %v", actual, expected)
	}
}
