package transport

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/dialer"
)

// sendUntilReceived repeats text, as the layers above the transport do.
func sendUntilReceived(t *testing.T, sender, receiver *testNode, class Class, text string) {
	t.Helper()
	receiver.waitUntil(t, "the frame "+text, func() bool {
		sender.loop.Post(func() { sender.Send(receiver.id, class, [][]byte{[]byte(text)}) })
		return slices.ContainsFunc(receiver.frames, func(frame []byte) bool { return string(frame) == text })
	})
}

// startProxy forwards connections to target. After a call of stall, the open ones discard what they read.
func startProxy(t *testing.T, target string) (address string, stall func()) {
	listener := listenOnLoopback(t, "127.0.0.1:0")
	var stallCount atomic.Int32
	forward := func(source, destination net.Conn, initialStallCount int32) {
		defer func() { _ = source.Close() }()
		for buffer := make([]byte, 4096); ; {
			size, err := source.Read(buffer)
			if err != nil {
				return
			}
			if stallCount.Load() == initialStallCount {
				_, _ = destination.Write(buffer[:size])
			}
		}
	}
	go func() {
		for front, err := listener.Accept(); err == nil; front, err = listener.Accept() {
			if back, err := new(net.Dialer).DialContext(t.Context(), "tcp", target); err == nil {
				go forward(front, back, stallCount.Load())
				go forward(back, front, stallCount.Load())
			}
		}
	}()
	return listener.Addr().String(), func() { stallCount.Add(1) }
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	first, second := startNode(t, 1), startNode(t, 2)
	address, stall := startProxy(t, second.address)
	first.SetAddress(second.id, address)
	sendUntilReceived(t, first, second, Live, "before")
	stall()
	sendUntilReceived(t, first, second, Live, "after")
	first.waitForLog(t, "has delivered nothing")
}

func TestKeepalivesPreserveUnusedConnection(t *testing.T) {
	t.Parallel()
	first, second := startPair(t, newTLSModifier(t))
	sendUntilReceived(t, first, second, Live, "before")
	time.Sleep((maxSilentPeriods + 3) * monitorPeriod)
	sendUntilReceived(t, first, second, Live, "after")
	second.runOnLoop(func() {
		if len(second.connects) != 1 {
			t.Errorf("connects = %v, expected one", second.connects)
		}
	})
}

func TestSlowNameLookupIsNeededOnce(t *testing.T) {
	t.Parallel()
	var lookupCount atomic.Int32
	first := startNode(t, 1, func(options *Options) {
		options.dialer = dialer.New(func(ctx context.Context, host string) ([]string, error) {
			if host == "node2.invalid" {
				lookupCount.Add(1)
				time.Sleep(2 * connectTimeout)
			}
			return []string{"127.0.0.1"}, ctx.Err()
		})
	})
	second := startNode(t, 2)
	first.SetAddress(second.id, strings.Replace(second.address, "127.0.0.1", "node2.invalid", 1))
	sendUntilReceived(t, first, second, Control, "control")
	sendUntilReceived(t, first, second, Live, "live")
	if actual := lookupCount.Load(); actual != 1 {
		t.Fatalf("lookup count = %d, expected 1", actual)
	}
}

func TestFrameIsNotDroppedForADialThatPrecedesTheLastConnection(t *testing.T) {
	t.Parallel()
	lookupStarted, lookupEnd := make(chan struct{}, 1), make(chan struct{})
	first := startNode(t, 1, func(options *Options) {
		options.dialer = dialer.New(func(context.Context, string) ([]string, error) {
			notifyChannel(lookupStarted)
			<-lookupEnd
			return nil, net.ErrClosed
		})
	})
	second := startNode(t, 2)
	first.SetAddress(second.id, "node2.invalid:1")
	first.sendText(second.id, Live, "before")
	<-lookupStarted
	second.SetAddress(first.id, first.address)
	second.sendText(first.id, Live, "dial")
	second.waitForFrames(t, 1)
	second.Close()
	first.waitUntil(t, "the close", func() bool { return first.getConnectionCount() == 0 })

	restarted := startNode(t, second.id)
	first.SetAddress(second.id, restarted.address)
	first.sendText(second.id, Live, "after")
	time.Sleep(minRedialDelay) // Lets the writer find the first dial still running.
	close(lookupEnd)
	restarted.waitForFrames(t, 1)
}

func TestNodeAtNewAddressIsReachedAndNamed(t *testing.T) {
	t.Parallel()
	withTLS := newTLSModifier(t)
	moved, other := startPair(t, withTLS)
	other.SetAddress(moved.id, startNode(t, 3, withTLS).address)
	sendUntilReceived(t, moved, other, Control, "status")
	sendUntilReceived(t, other, moved, Live, "append")
	moved.waitForLog(t, "does not answer at its peer_address")
	if actual := other.GetPeerState(moved.id); !actual.IsConnected || actual.IsAtAddress || actual.DialError == nil {
		t.Fatalf("peer state = %+v, expected a connection and a dial error", actual)
	}
	other.SetAddress(moved.id, moved.address)
	other.waitUntil(t, "the probe of the new address", func() bool { return other.GetPeerState(moved.id).IsAtAddress })
}

func TestSecondProcessWithNodeIDIsRefused(t *testing.T) {
	for name, isCloneFirst := range map[string]bool{"clone connects first": true, "original connects first": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			clone, observer := startPair(t)
			original := startNode(t, clone.id)
			if isCloneFirst {
				sendUntilReceived(t, clone, observer, Control, "early")
			}
			observer.SetAddress(original.id, original.address)
			sendUntilReceived(t, observer, original, Control, "before")
			clone.waitUntil(t, "OnDuplicate", func() bool {
				clone.loop.Post(func() { clone.Send(observer.id, Live, [][]byte{[]byte("late")}) })
				return strings.Contains(clone.log.String(), "OnDuplicate")
			})
			observer.waitForLog(t, "a second process has the ID of node 1")
			sendUntilReceived(t, observer, original, Live, "after")
			if slices.ContainsFunc(observer.waitForFrames(t, 0), func(frame []byte) bool { return string(frame) == "late" }) {
				t.Fatal("a frame of the second process was delivered")
			}
		})
	}
}

func TestRaisedFormatVersionExcludesAConnectedPeer(t *testing.T) {
	t.Parallel()
	first, second := startPair(t)
	sendUntilReceived(t, first, second, Control, "before")
	second.hasRaisedVersion.Store(true)
	first.sendText(second.id, Control, "after")
	second.waitUntil(t, "the close", func() bool { return !second.GetPeerState(first.id).IsConnected })
	if slices.ContainsFunc(second.waitForFrames(t, 0), func(frame []byte) bool { return string(frame) == "after" }) {
		t.Fatal("a frame that followed the raise was delivered")
	}
}

func TestGateRefusesChangedIntroduction(t *testing.T) {
	t.Parallel()
	first, second := startPair(t)
	sendUntilReceived(t, first, second, Control, "before")
	first.isForeign.Store(true)
	second.waitUntil(t, "the close", func() bool { return !second.GetPeerState(first.id).IsConnected })
	first.sendText(second.id, Live, "after")
	first.waitForLog(t, "node 2 refused this process: node 1 is foreign")
	if actual := second.GetPeerState(first.id); actual.IsConnected || actual.Refusal == nil {
		t.Fatalf("peer state = %+v, expected a refusal and no connection", actual)
	}
}
