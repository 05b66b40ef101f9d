package transport

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
	"io"
	"math/big"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"testing"
	"time"
)

// newTLSModifier enables mutual TLS with a new self-signed certificate.
func newTLSModifier(t testing.TB) func(*Options) {
	t.Helper()
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{{127, 0, 0, 1}}}
	encoded, err := x509.CreateCertificate(nil, template, template, publicKey, privateKey)
	if err != nil {
		t.Fatal(err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		t.Fatal(err)
	}
	pool := x509.NewCertPool()
	pool.AddCert(certificate)
	config := &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: privateKey}},
		RootCAs:      pool, ClientCAs: pool, ClientAuth: tls.RequireAndVerifyClientCert, MinVersion: tls.VersionTLS13,
	}
	return func(options *Options) { options.ServerTLS, options.ClientTLS = config.Clone(), config.Clone() }
}

func keepOptions(*Options) {}

func withDelay(delay time.Duration) func(*Options) {
	return func(options *Options) { options.GetDelay = func(uint32) time.Duration { return delay } }
}

func TestFramesAreEchoedIntactAndInOrder(t *testing.T) {
	modifiers := map[string]func(*Options){"plain": keepOptions, "tls": newTLSModifier(t), "delayed": withDelay(time.Millisecond)}
	for name, modifier := range modifiers {
		t.Run(name, func(t *testing.T) {
			sender, echo := startPair(t, modifier)
			echo.runOnLoop(func() {
				echo.onFrame = func(nodeID uint32, frame []byte) { echo.Send(nodeID, Live, [][]byte{frame}) }
			})
			source := rand.NewChaCha8([32]byte{})
			random := rand.New(source)
			expected := [][]byte{{}, make([]byte, MaxFrameBytes)}
			for range 500 {
				frame := make([]byte, random.IntN(1<<random.IntN(20)))
				_, _ = source.Read(frame)
				expected = append(expected, frame)
			}
			for _, frame := range expected {
				split := random.IntN(len(frame) + 1)
				sender.runOnLoop(func() { sender.Send(echo.id, Live, [][]byte{frame[:split], nil, frame[split:]}) })
			}
			if actual := sender.waitForFrames(t, len(expected)); !slices.EqualFunc(actual, expected, bytes.Equal) {
				t.Fatal("the echoed frames differ from the sent frames")
			}
			if actual := sender.getConnectionCount(); actual != 1 {
				t.Fatalf("connection count = %d, expected 1 for both directions", actual)
			}
		})
	}
}

func TestNodeDialsAdvertisedAddress(t *testing.T) {
	first, second := startPair(t, func(options *Options) {
		options.Listener = listenOnLoopback(t, "127.0.0.1:0")
		_, port, _ := net.SplitHostPort(options.Listener.Addr().String())
		options.AdvertiseAddress = ":" + port
	})
	first.sendText(second.id, Control, "request")
	second.waitForFrames(t, 1)
	second.sendText(first.id, Bulk, "response")
	if actual := first.waitForFrames(t, 1); string(actual[0]) != "response" {
		t.Fatalf("frame = %q, expected response", actual[0])
	}
}

func TestClosedPeerIsReportedAndRedialed(t *testing.T) {
	first, second := startPair(t)
	first.sendText(second.id, Control, "before")
	second.waitForFrames(t, 1)
	second.Close()
	first.waitUntil(t, "HandleDisconnect", func() bool { return slices.Contains(first.disconnects, second.id) })
	restarted := startNode(t, second.id, func(options *Options) { options.Listener = listenOnLoopback(t, second.address) })
	first.sendText(second.id, Control, "after")
	if actual := restarted.waitForFrames(t, 1); string(actual[0]) != "after" {
		t.Fatalf("frame = %q, expected after", actual[0])
	}
}

func TestIdleConnectionClosesWithoutDisconnect(t *testing.T) {
	first := startNode(t, 1, func(options *Options) { options.idleTimeout = 100 * time.Millisecond })
	second := startNode(t, 2)
	first.SetAddress(second.id, second.address)
	for round := 1; round <= 2; round++ {
		first.sendText(second.id, Live, "frame")
		second.waitForFrames(t, round)
		first.waitUntil(t, "the idle close", func() bool { return first.getConnectionCount()+second.getConnectionCount() == 0 })
	}
	for _, node := range []*testNode{first, second} {
		node.runOnLoop(func() {
			if len(node.disconnects) != 0 || len(node.connects) != 2 {
				t.Errorf("node %d: connects = %v, disconnects = %v, expected two and none", node.id, node.connects, node.disconnects)
			}
		})
	}
}

func TestPartitionDropsFramesInBothDirections(t *testing.T) {
	first, second := startPair(t)
	first.sendText(second.id, Live, "before")
	second.waitForFrames(t, 1)
	first.SetPartition(false, []uint32{second.id})
	first.sendText(second.id, Live, "dropped")
	second.sendText(first.id, Live, "dropped")
	second.Close()
	first.waitUntil(t, "the close", func() bool { return first.getConnectionCount() == 0 })
	first.runOnLoop(func() {
		if len(first.frames) != 0 || len(first.disconnects) != 0 {
			t.Errorf("frames = %q, disconnects = %v, expected none", first.frames, first.disconnects)
		}
	})
	restarted := startNode(t, second.id, func(options *Options) { options.Listener = listenOnLoopback(t, second.address) })
	first.SetPartition(false, nil)
	first.sendText(second.id, Live, "after")
	if actual := slices.Concat(second.waitForFrames(t, 1), restarted.waitForFrames(t, 1)); len(actual) != 2 || string(actual[1]) != "after" {
		t.Fatalf("frames = %q, expected before and after", actual)
	}
}

func TestDelayIsALowerBound(t *testing.T) {
	const delay = 50 * time.Millisecond
	first, second := startPair(t, withDelay(delay))
	startTime := time.Now()
	first.sendText(second.id, Live, "frame")
	second.waitForFrames(t, 1)
	if actual := time.Since(startTime); actual < delay {
		t.Fatalf("latency = %v, expected at least %v", actual, delay)
	}
}

func TestBlockedLoopBoundsQueues(t *testing.T) {
	sender, receiver := startPair(t)
	sender.sendText(receiver.id, Control, "first")
	receiver.waitForFrames(t, 1)
	release := make(chan struct{})
	receiver.loop.Post(func() { <-release })
	const frameCount = 20_000
	frame := bytes.Repeat([]byte("0123456789"), 1000)
	sender.runOnLoop(func() {
		for range frameCount {
			sender.Send(receiver.id, Control, [][]byte{frame})
		}
		if s := sender.GetSender(0); !s.HasBacklog(receiver.id, Control) || s.HasBacklog(receiver.id, Bulk) {
			t.Error("HasBacklog is false for Control or true for Bulk, expected a backlog only of Control")
		}
	})
	close(release)
	var frames [][]byte
	receiver.waitUntil(t, "the last frame", func() bool {
		sender.sendText(receiver.id, Control, "last")
		frames = receiver.frames
		return string(frames[len(frames)-1]) == "last"
	})
	frames = slices.DeleteFunc(slices.Clone(frames), func(actual []byte) bool { return !bytes.Equal(actual, frame) })
	if len(frames) == 0 || len(frames) > frameCount/2 {
		t.Fatalf("received %d of %d frames, expected a bounded, nonzero number", len(frames), frameCount)
	}
}

func TestSeedsAreDialedAFewAtATime(t *testing.T) {
	var seeds []string
	for id := range uint32(10) {
		seeds = append(seeds, startNode(t, id+2).address)
	}
	joining := startNode(t, 1, func(options *Options) { options.Seeds = seeds })
	joining.waitUntil(t, "HandleConnect", func() bool { return len(joining.connects) > 0 })
	time.Sleep(3 * maxRedialDelay)
	if actual := joining.getConnectionCount(); actual > seedsPerRound {
		t.Fatalf("connection count = %d, expected at most %d", actual, seedsPerRound)
	}
}

func TestSeedsAreDialedWhileAPeerDoesNotAnswerAtItsAddress(t *testing.T) {
	var seeds []string
	for id := range uint32(2 * seedsPerRound) {
		seeds = append(seeds, startNode(t, id+2).address)
	}
	moved := startNode(t, 1, func(options *Options) { options.Seeds = seeds })
	closed := listenOnLoopback(t, "127.0.0.1:0")
	_ = closed.Close()
	for id := range uint32(len(seeds)) {
		moved.SetAddress(id+2, closed.Addr().String())
	}
	for id := range uint32(len(seeds)) {
		moved.sendText(id+2, Control, "status")
	}
	for id := range uint32(len(seeds)) {
		moved.waitUntil(t, "a connection to a seed", func() bool { return slices.Contains(moved.connects, id+2) })
	}
}

func TestSeedsOfOneConnectedPeerAreNotDialedAgain(t *testing.T) {
	running := startNode(t, 2)
	firstAlias, _ := startProxy(t, running.address)
	secondAlias, _ := startProxy(t, running.address)
	node := startNode(t, 1)
	closed := listenOnLoopback(t, "127.0.0.1:0")
	_ = closed.Close()
	node.SetAddress(3, closed.Addr().String())
	node.sendText(3, Control, "status")
	seeds := []string{firstAlias, secondAlias, closed.Addr().String()}
	node.dialSeed(firstAlias)
	node.dialSeed(secondAlias)
	var chosen []string
	node.waitUntil(t, "a failed dial of node 3", func() bool { chosen = node.chooseSeeds(seeds); return chosen != nil })
	if !slices.Equal(chosen, seeds[2:]) {
		t.Fatalf("chooseSeeds(%q) = %q, expected only the last", seeds, chosen)
	}
}

func TestHandshakeFailureNamesItsCause(t *testing.T) {
	withTLS := newTLSModifier(t)
	withOwnVerification := func(o *Options) {
		withTLS(o)
		o.ClientTLS.InsecureSkipVerify = true
		o.ClientTLS.VerifyConnection = func(state tls.ConnectionState) error { return fmt.Errorf("dialed host is %s", state.ServerName) }
	}
	for name, test := range map[string]struct {
		dialer, acceptor       func(*Options)
		dialerLog, acceptorLog string
	}{
		"cluster":              {keepOptions, func(o *Options) { o.ClusterID[0]++ }, "another cluster", "another cluster"},
		"secret":               {keepOptions, func(o *Options) { o.Keys = clusterkey.NewFixedStore(clusterkey.New()) }, "invalid proof", "did not send its proof"},
		"node":                 {keepOptions, func(o *Options) { o.NodeID = 3 }, "is node 3, expected node 2", "did not send its proof"},
		"dialer without TLS":   {keepOptions, withTLS, "hello", "does not look like a TLS handshake"},
		"acceptor without TLS": {withTLS, keepOptions, "TLS handshake", "the peer uses TLS"},
		"authority":            {withTLS, newTLSModifier(t), "unknown authority", "TLS handshake"},
		"IP address":           {withOwnVerification, withTLS, "dialed host is 127.0.0.1", "TLS handshake"},
		"client certificate": {
			withTLS, func(o *Options) { withTLS(o); o.ServerTLS.ClientAuth = tls.NoClientCert }, "connecting to a peer failed", "no TLS certificate",
		},
	} {
		t.Run(name, func(t *testing.T) {
			dialer, acceptor := startNode(t, 1, test.dialer), startNode(t, 2, test.acceptor)
			dialer.SetAddress(acceptor.id, acceptor.address)
			dialer.sendText(acceptor.id, Control, "frame")
			dialer.waitForLog(t, test.dialerLog)
			acceptor.waitForLog(t, test.acceptorLog)
			if actual := dialer.getConnectionCount() + acceptor.getConnectionCount(); actual != 0 {
				t.Fatalf("connection count = %d, expected 0", actual)
			}
		})
	}
}

func dialNode(t *testing.T, node *testNode) net.Conn {
	t.Helper()
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", node.address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(testTimeout))
	return socket
}

func TestAcceptorRejectsInvalidProof(t *testing.T) {
	node := startNode(t, 1)
	greeting := hello{clusterID: node.options.ClusterID, nodeID: 2}
	if _, err := dialNode(t, node).Write(append(greeting.encode(), make([]byte, 32)...)); err != nil {
		t.Fatal(err)
	}
	node.waitForLog(t, "node 2 sent an invalid proof")
}

func TestSilentConnectionsDoNotExcludePeers(t *testing.T) {
	first, second := startPair(t)
	oldest := dialNode(t, second)
	for range maxHandshakeCount {
		dialNode(t, second)
	}
	if _, err := io.ReadAll(oldest); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the oldest unauthenticated connection is still open")
	}
	first.sendText(second.id, Control, "frame")
	second.waitForFrames(t, 1)
	second.TCP.mutex.Lock()
	defer second.TCP.mutex.Unlock()
	if actual := len(second.handshakes); actual > maxHandshakeCount {
		t.Fatalf("handshake count = %d, expected at most %d", actual, maxHandshakeCount)
	}
}
