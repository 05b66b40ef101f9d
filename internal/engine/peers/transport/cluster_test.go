package transport

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

const testTimeout = 20 * time.Second

// testNode is a transport with its own loop, and records what it receives.
type testNode struct {
	*TCP
	loop    *eventloop.Runner
	id      uint32
	address string
	onFrame func(nodeID uint32, frame []byte) // Replaces the recording of frames. Set on the loop.
	// isForeign makes every other test node refuse this one.
	isForeign, hasRaisedVersion atomic.Bool
	// usesLoopMasks makes the first byte of a frame its loop mask, and records that byte with the loop index.
	usesLoopMasks atomic.Bool

	mutex       sync.Mutex
	frames      [][]byte
	connects    []uint32
	disconnects []uint32
	log         bytes.Buffer
}

func listenOnLoopback(t testing.TB, address string) net.Listener {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

var testKey = clusterkey.New()

func startNode(t testing.TB, id uint32, modifiers ...func(*Options)) *testNode {
	t.Helper()
	n := &testNode{id: id, loop: eventloop.NewRunner()}
	options := Options{Loops: []eventloop.Loop{n.loop}, NodeID: id, ClusterID: [16]byte{1}, Keys: clusterkey.NewFixedStore(testKey), Logger: slog.New(slog.NewTextHandler(n, nil))}
	options.OnDuplicate = func(err error) { options.Logger.Error("OnDuplicate", "error", err) }
	for _, modify := range modifiers {
		modify(&options)
	}
	if options.Listener == nil {
		options.Listener = listenOnLoopback(t, "127.0.0.1:0")
	}
	n.TCP, n.address = NewTCP(options), options.Listener.Addr().String()
	n.SetGate(n)
	n.SetHandler(n)
	ctx, cancel := context.WithCancel(context.Background())
	go n.loop.Run(ctx)
	t.Cleanup(func() {
		n.Close()
		cancel()
	})
	return n
}

// startPair returns two nodes, of which only the first has the other's address.
func startPair(t testing.TB, modifiers ...func(*Options)) (first, second *testNode) {
	t.Helper()
	first, second = startNode(t, 1, modifiers...), startNode(t, 2, modifiers...)
	first.SetAddress(second.id, second.address)
	return first, second
}

func (n *testNode) Write(data []byte) (int, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.log.Write(data)
}

func (n *testNode) GetIntroduction() []byte { return strconv.AppendBool(nil, n.isForeign.Load()) }

func (n *testNode) CheckPeer(nodeID uint32, introduction []byte) error {
	if string(introduction) == "true" {
		return fmt.Errorf("node %d is foreign", nodeID)
	}
	return n.CheckFormatVersion(nodeID, introduction)
}

func (n *testNode) CheckFormatVersion(nodeID uint32, _ []byte) error {
	if n.hasRaisedVersion.Load() {
		return fmt.Errorf("node %d is outdated", nodeID)
	}
	return nil
}

func (n *testNode) HandleFrame(loopIndex int, nodeID uint32, buffer *bufferpool.Buffer) {
	frame := buffer.Retain().Data
	if n.usesLoopMasks.Load() {
		frame = []byte{frame[0], byte(loopIndex)}
	}
	if n.onFrame != nil {
		n.onFrame(nodeID, frame)
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.frames = append(n.frames, frame)
}

func (n *testNode) HandleConnect(nodeID uint32) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.connects = append(n.connects, nodeID)
}

func (n *testNode) HandleDisconnect(nodeID uint32) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.disconnects = append(n.disconnects, nodeID)
}

func (n *testNode) runOnLoop(function func()) {
	done := make(chan struct{})
	n.loop.Post(func() {
		function()
		close(done)
	})
	<-done
}

func (n *testNode) sendText(nodeID uint32, class Class, text string) {
	n.runOnLoop(func() { n.Send(nodeID, class, [][]byte{[]byte(text)}) })
}

// waitUntil polls condition while it holds n.mutex.
func (n *testNode) waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(time.Millisecond) {
		n.mutex.Lock()
		isMet, log := condition(), n.log.String()
		n.mutex.Unlock()
		if isMet {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("node %d: timeout waiting for %s; log:\n%s", n.id, description, log)
		}
	}
}

func (n *testNode) waitForFrames(t testing.TB, count int) (frames [][]byte) {
	t.Helper()
	n.waitUntil(t, "frames", func() bool {
		frames = n.frames
		return len(frames) >= count
	})
	return frames
}

func (n *testNode) waitForLog(t testing.TB, text string) {
	t.Helper()
	n.waitUntil(t, "the log message "+text, func() bool { return strings.Contains(n.log.String(), text) })
}

func (n *testNode) getConnectionCount() int {
	n.TCP.mutex.Lock()
	defer n.TCP.mutex.Unlock()
	return len(n.connections)
}

func (n *testNode) PrepareFrame(frame *bufferpool.Buffer) uint64 {
	if n.usesLoopMasks.Load() {
		return uint64(frame.Data[0])
	}
	return 1
}

func (n *testNode) Send(nodeID uint32, class Class, parts [][]byte) {
	n.GetSender(0).Send(nodeID, class, parts)
}
