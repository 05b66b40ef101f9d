package server

import (
	"net"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func TestLeaderWithoutCurrentMetadataRefusesARevokedToken(t *testing.T) {
	f := startFixture(t)
	token := f.createToken("alpha", "append")
	f.freezeMetadata(f.follower)
	f.revokeToken(token)
	f.runOnLoop(func() { f.cluster.leaderNodeID = 2 })
	err := getError(f.follower.log.Append(f.withToken(token.Token), newAppend("alpha", "key", "x")))
	if err != nil {
		f.expectRefusal("Append", err, unauthenticated)
	}
	knownissue.ExpectFailure(t, "known-18-revoked-token-at-isolated-node", err == nil, "error of an append with the revoked token = %v, expected a refusal", err)
}

func TestHandshakeOutlastsAFloodFromItsAddress(t *testing.T) {
	s := &Server{connections: &connectionTable{maxCount: 100}, limiter: tenantlimit.New(tenantlimit.Options{CoreCount: 8}), stopped: t.Context()}
	listener := s.newPacedListener(must(net.Listen("tcp", "127.0.0.1:0")))
	defer func() { _ = listener.Close() }()
	port := 0
	enqueueSocket := func() {
		socket, _ := net.Pipe()
		listener.enqueueSocket(addressedSocket{socket, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port}})
		port++
	}
	enqueueSocket()
	isStarted := false
	for range 1000 { // The flood arrives twice as fast as handshakes start.
		enqueueSocket()
		enqueueSocket()
		started := listener.dequeueConnection()
		isStarted = isStarted || started.RemoteAddr().(*net.TCPAddr).Port == 0
		_ = started.Close()
	}
	knownissue.ExpectFailure(t, "handshakes-behind-one-address", !isStarted, "the first socket is among 1,000 handshakes = %t, expected true", isStarted)
}

func TestFloodAboveTwoPartsDoesNotStopAPooledConnection(t *testing.T) {
	f := startFixture(t)
	flooder := f.getLeaderAccount("alpha")
	flooder.ChargeWork(24 * time.Hour)
	flooder.ChargeMultiplexed(24 * time.Hour)
	hasRead := make(chan struct{})
	go func() {
		flooder.AwaitMultiplexed(t.Context().Done(), tenantlimit.SocketReadWork)
		close(hasRead)
	}()
	isStopped := false
	f.waitUntil("the socket is read or waits", func() bool {
		select {
		case <-hasRead:
			return true
		default:
			isStopped = f.leader.limiter.GetDelayedCount() > 0
			return isStopped
		}
	})
	knownissue.ExpectFailure(t, "pooled-flood-above-two-parts", isStopped, "the connection waits = %t, expected false", isStopped)
}

func TestFramesOfShortConnectionsOfATokenForAllTenantsAreCharged(t *testing.T) {
	const connectionCount = 100
	payer := tenantlimit.New(tenantlimit.Options{CoreCount: 1000}).GetUnattributedAccount()
	for range connectionCount {
		var meter unattributedMeter
		meter.payer.Store(payer)
		meter.addWork(maxFreeWork)
		meter.awaitExcess(t.Context().Done())
	}
	actual := payer.GetTotalWork()
	knownissue.ExpectFailure(t, "all-tenant-streams-not-paced", actual == 0, "charged work = %v, expected most of %v", actual, connectionCount*maxFreeWork)
}
