package server

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/encoding/protowire"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/platform/memorylimit"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

func useLeastMemory(options *Options) { options.Memory = memorylimit.NewPlan(memorylimit.MinBytes) }

func encodeMessageHeader(sizeBytes int) []byte {
	return binary.BigEndian.AppendUint32([]byte{0}, uint32(sizeBytes))
}

func TestDataOfAStreamThatIsNoLongerReadIsReserved(t *testing.T) {
	f := startFixture(t)
	c, account := f.dialWithoutWindow(), f.getLeaderAccount("alpha")
	streamID := c.sendHeaders(fairlogv1.LogService_AppendStream_FullMethodName)
	for _, message := range [][]byte{must(repeatAppend(newAppend("alpha", "invalid"), 1).MarshalVT()), {0}} {
		must(0, c.WriteData(streamID, false, append(encodeMessageHeader(len(message)), message...)))
	}
	const sentBytes = 1 << 20
	c.sendData(streamID, sentBytes)
	f.waitUntil("the data is reserved", func() bool { return account.GetHolder(tenantlimit.UnreadBytes).GetUsed() == sentBytes-freeUnreadBytes })
	f.waitUntil("a client that never accepts the end of its call loses it", func() bool {
		f.leader.sweepConnections(time.Now().Add(2 * sendTimeout))
		return account.GetHolder(tenantlimit.Calls).GetUsed() == 0
	})
	f.waitUntilReleased()
}

// dialWithoutReading returns a client to which the leader cannot write.
func (f *fixture) dialWithoutReading() *windowlessClient {
	local, remote := net.Pipe() // It has no buffer, so the first frame blocks the node's writer.
	listener := &singleListener{sockets: make(chan net.Conn, 1), Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	listener.sockets <- pipeSocket{remote}
	go func() { _ = f.leader.ServeGRPC(listener) }()
	must(io.WriteString(local, http2.ClientPreface))
	c := &windowlessClient{http2.NewFramer(local, local), local, f.createToken("alpha", "read").Token, 1}
	must(c.ReadFrame())
	must(c.ReadFrame())
	must(0, c.WriteSettings())
	must(local.Read(make([]byte, 1))) // The write of the acknowledgment has begun, so it has no call's trailers.
	return c
}

func TestFailedCallsOnAnUnreadSocketStayReserved(t *testing.T) {
	f := startFixture(t)
	c := f.dialWithoutReading()
	const callCount, sentBytes = 3, 1 << 20
	for range callCount {
		c.sendData(c.sendHeaders(fairlogv1.LogService_Append_FullMethodName), sentBytes)
	}
	account := f.getLeaderAccount("alpha")
	f.waitUntil("the calls and their data are reserved", func() bool {
		return account.GetHolder(tenantlimit.Calls).GetUsed() > 0 && account.GetHolder(tenantlimit.UnreadBytes).GetUsed() >= sentBytes-freeUnreadBytes
	})
	must(0, c.socket.Close())
	f.waitUntilReleased()
}

// singleListener accepts the sockets of its channel first.
type singleListener struct {
	net.Listener
	sockets chan net.Conn
}

func (l *singleListener) Accept() (net.Conn, error) {
	select {
	case socket := <-l.sockets:
		return socket, nil
	default:
		return l.Listener.Accept()
	}
}

type pipeSocket struct{ net.Conn }

func (pipeSocket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }

func TestCanceledCallsReleaseTheirReservations(t *testing.T) {
	f := startFixture(t)
	c, account := f.dialWithoutWindow(), f.getLeaderAccount("alpha")
	go func() { _, _ = io.Copy(io.Discard, c.socket) }()
	for index := range 3000 { // The reset must meet the response on its way to gRPC's writer.
		c.startCall(fairlogv1.ClusterService_GetRoutes_FullMethodName, true)
		for deadline := time.Now().Add(time.Duration(index%300) * time.Microsecond); time.Now().Before(deadline); {
			continue
		}
		must(0, c.WriteRSTStream(c.nextStreamID-2, http2.ErrCodeCancel))
	}
	c.startCall(fairlogv1.LogService_AppendStream_FullMethodName, false)
	time.Sleep(2 * maxUnreservedWait)
	f.waitUntil("only the open call is counted", func() bool { return account.GetHolder(tenantlimit.Calls).GetUsed() == 1 })
}

func TestUnfinishedRequestReservesWhatHasArrivedUntilItsTimeout(t *testing.T) {
	f := startFixture(t)
	c, account := f.dialWithoutWindow(), f.getLeaderAccount("alpha")
	for _, method := range []string{fairlogv1.LogService_Read_FullMethodName, fairlogv1.LogService_Upload_FullMethodName} {
		streamID := c.sendHeaders(method)
		must(0, c.WriteData(streamID, false, encodeMessageHeader(fairlogv1.MaxChunkBytes)))
		c.sendData(streamID, pieceBytes)
	}
	f.waitUntil("each call has two pieces", func() bool { return account.GetHolder(tenantlimit.MessageBytes).GetUsed() == 4*pieceBytes })
	must(0, c.WriteData(c.sendHeaders(fairlogv1.LogService_AppendStream_FullMethodName), false, encodeMessageHeader(1<<20)))
	f.waitUntil("the stream has its message", func() bool { return account.GetHolder(tenantlimit.MessageBytes).GetUsed() > 2<<20 })
	f.leader.sweepConnections(time.Now().Add(receiveTimeout))
	f.waitUntilReleased()
}

func TestRevocationEndsAnUnfinishedRequest(t *testing.T) {
	f := startFixture(t)
	token := f.createToken("alpha", "append")
	socket := f.startHTTPAppend("alpha", token.Token, 1000, "{")
	f.waitUntil("the request is reserved", func() bool { return f.leader.getUsed(tenantlimit.MessageBytes) > 0 })
	f.revokeToken(token)
	f.leader.sweepConnections(time.Now())
	f.expectHTTPStatus(socket, http.StatusUnauthorized)
	f.waitUntilReleased()
}

// startHTTPAppend sends the start of a body of bodyBytes to the leader.
func (f *fixture) startHTTPAppend(tenant, token string, bodyBytes int, start string) net.Conn {
	socket := must(net.Dial("tcp", f.leader.httpAddress))
	f.Cleanup(func() { _ = socket.Close() })
	must(fmt.Fprintf(socket, "POST /v1/tenants/%s/records HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
		tenant, token, bodyBytes, start))
	return socket
}

func (f *fixture) expectHTTPStatus(socket net.Conn, expected int) {
	f.Helper()
	must(0, socket.SetReadDeadline(time.Now().Add(testTimeout/2)))
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	must(0, err)
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != expected {
		f.Errorf("response = %d %s, expected %d", response.StatusCode, must(io.ReadAll(response.Body)), expected)
	}
}

// getBufferedBytes returns what the requests that are arriving have in memory.
func (n *testNode) getBufferedBytes() (bufferedBytes int) {
	for _, source := range n.connections.listConnections() {
		for _, c := range source.listCalls() {
			if receiver := c.receiver.Load(); receiver != nil {
				receiver.mutex.Lock()
				bufferedBytes += receiver.bufferedBytes
				receiver.mutex.Unlock()
			}
		}
	}
	return bufferedBytes
}

func TestSlowImportYieldsItsMemoryToAnotherTenant(t *testing.T) {
	body := `{"idempotencyKey": "key", "records": ["` + base64.StdEncoding.EncodeToString(make([]byte, 6<<20)) + `"]}`
	// The slow import completes if both fit, and is refused if what it has sent leaves no room.
	for sentBytes, expected := range map[int]int{1 << 20: http.StatusOK, len(body) - 1: http.StatusTooManyRequests} {
		f := startFixture(t, useLeastMemory)
		slow := f.startHTTPAppend("alpha", f.createToken("alpha", "append").Token, len(body), body[:sentBytes])
		f.waitUntil("the start of the slow import has arrived", func() bool { return f.leader.getBufferedBytes() >= sentBytes })
		otherBody := strings.Replace(body, `"]}`, `", "`+strings.Repeat("A", 1<<20)+`"]}`, 1)
		results := make(chan httpResult, 1)
		go func() { results <- f.callHTTP(f.leader, f.adminToken, "POST /v1/tenants/beta/records", otherBody) }()
		f.waitUntil("the other import waits or has ended", func() bool {
			return f.getLeaderAccount("alpha").GetHolder(tenantlimit.BulkBytes).IsDelayingOthers() || len(results) > 0
		})
		f.leader.sweepConnections(time.Now().Add(evictionDelay))
		if result := <-results; result.statusCode != http.StatusOK {
			t.Fatalf("the other tenant's import = %d %s, expected 200", result.statusCode, result.text)
		}
		f.waitUntil("the other import is released", func() bool { return f.getLeaderAccount("beta").GetHolder(tenantlimit.BulkBytes).GetUsed() == 0 })
		_, _ = io.WriteString(slow, body[sentBytes:])
		f.expectHTTPStatus(slow, expected)
		f.waitUntilReleased()
	}
}

// startSlowImport reserves the memory of an append of bodyBytes, of which a quarter has arrived in age.
func (f *fixture) startSlowImport(tenant string, bodyBytes int, now time.Time, age time.Duration) *requestReceiver {
	memory := newAppendMemory(f.getLeaderAccount(tenant), bodyBytes)
	if failure := memory.growTo(memory.sizeBytes); failure != nil {
		f.Fatalf("reservation of %d bytes: %v", memory.sizeBytes, failure)
	}
	receiver := new(caller).startReceive(func(*fairlogv1.Failure) {})
	receiver.memory, receiver.bodyBytes, receiver.bufferedBytes = memory, bodyBytes, bodyBytes/4
	receiver.bodyStartTime, receiver.progressTime = now.Add(-age), now
	return receiver
}

func sweepReceivers(now time.Time, receivers ...*requestReceiver) {
	selectExemptReceivers(receivers, now)
	for _, receiver := range receivers {
		receiver.checkProgress(now, nil)
	}
}

func TestOldestSlowImportKeepsItsMemoryWhileItProgresses(t *testing.T) {
	f, now := startFixture(t), time.Now()
	bodyBytes := f.leader.getCapacity(tenantlimit.BulkBytes) / 9 * 2
	older, newer := f.startSlowImport("alpha", bodyBytes, now, 4*time.Second), f.startSlowImport("beta", bodyBytes, now, 3*time.Second)
	sweepReceivers(now, newer, older)
	if older.memory.reservedBytes != 2*bodyBytes || newer.memory.reservedBytes != bodyBytes/4 {
		t.Fatalf("reserved bytes = %d and %d, expected %d and %d", older.memory.reservedBytes, newer.memory.reservedBytes, 2*bodyBytes, bodyBytes/4)
	}
	newer.memory.release()
	newer = f.startSlowImport("beta", bodyBytes, now.Add(evictionDelay), 3*time.Second)
	sweepReceivers(now.Add(evictionDelay), older, newer)
	if older.memory.reservedBytes != bodyBytes/4 || newer.memory.reservedBytes != 2*bodyBytes {
		t.Errorf("reserved bytes after a stall = %d and %d, expected %d and %d",
			older.memory.reservedBytes, newer.memory.reservedBytes, bodyBytes/4, 2*bodyBytes)
	}
}

func TestImportAboveHalfOfThePoolIsExemptOnceAfterItsEviction(t *testing.T) {
	f, now := startFixture(t), time.Now()
	capacity := f.leader.getCapacity(tenantlimit.BulkBytes)
	bodyBytes := capacity / 3
	if failure := f.getLeaderAccount("beta").TryAcquire(tenantlimit.BulkBytes, capacity/4); failure != nil {
		t.Fatal(failure)
	}
	for attemptIndex, expected := range []int{bodyBytes / 4, 2 * bodyBytes, bodyBytes / 4} {
		receiver := f.startSlowImport("alpha", bodyBytes, now, 3*time.Second)
		sweepReceivers(now, receiver)
		sweepReceivers(now, receiver)
		if actual := receiver.memory.reservedBytes; actual != expected {
			t.Errorf("attempt %d has %d reserved bytes, expected %d", attemptIndex, actual, expected)
		}
		receiver.memory.release()
		_ = receiver.finish(newThrottled("the pool is full"))
	}
}

func TestEvictedImportThatProgressesEndsWithoutAnInterruption(t *testing.T) {
	f, now := startFixture(t), time.Now()
	capacity, interruptionCount := f.leader.getCapacity(tenantlimit.BulkBytes), 0
	receiver := f.startSlowImport("alpha", capacity/3, now, 2*evictionDelay)
	receiver.bufferedBytes, receiver.interrupt = capacity/3, func(*fairlogv1.Failure) { interruptionCount++ }
	receiver.memory.shrinkTo(receiver.bufferedBytes)
	if failure := f.getLeaderAccount("beta").TryAcquire(tenantlimit.BulkBytes, capacity/2); failure != nil {
		t.Fatal(failure)
	}
	sweepReceivers(now, receiver)
	if failure := receiver.reserveBuffer(receiver.bufferedBytes); failure.GetReason() != fairlogv1.Reason_THROTTLED || interruptionCount != 0 {
		t.Errorf("the next piece has failure %v after %d interruptions, expected THROTTLED after 0", failure, interruptionCount)
	}
	if sweepReceivers(now.Add(tokenCheckInterval), receiver); interruptionCount != 1 {
		t.Errorf("interruption count after the next sweep = %d, expected 1", interruptionCount)
	}
}

func TestOversizedAppendWithoutAReservationFailsAlone(t *testing.T) {
	f := startFixture(t)
	f.leader.limiter.GetAccount(0).TryAcquire(tenantlimit.MessageBytes, f.leader.getCapacity(tenantlimit.MessageBytes))
	stream, unknown := must(f.leader.log.AppendStream(f.admin)), new(fairlogv1.AppendBatch)
	unknown.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 100, protowire.BytesType), make([]byte, 300_000)))
	must(0, stream.Send(unknown))
	results := sendBatch(stream, newAppend("alpha", "first", "x"), newAppend("alpha", "one record", strings.Repeat("x", 200_000)),
		newAppend("alpha", "many records", strings.Split(strings.Repeat("abc,", 50_000), ",")...), newAppend("alpha", "last", "x"))
	for index, result := range results {
		if index == 1 || index == 2 {
			f.expectFailure("an oversized append", result.Failure, fairlogv1.Outcome_NOT_STORED, fairlogv1.Reason_TOO_LARGE)
		} else if result.Failure != nil {
			t.Errorf("append %d failed: %v", index, result.Failure)
		}
	}
}

func TestCallsOnAConnectionOfTwoTenantsWaitForTheirOwnTenant(t *testing.T) {
	f := startFixture(t)
	alpha, beta := f.withTenantToken("alpha"), f.withTenantToken("beta")
	cluster, request := fairlogv1.NewClusterServiceClient(f.connect(f.leader)), new(fairlogv1.GetRoutesRequest)
	must(cluster.GetRoutes(beta, request))
	must(cluster.GetRoutes(alpha, request))
	f.expectCharge("a call and its frames", tenantlimit.CallWork+tenantlimit.SocketReadWork, func() { must(cluster.GetRoutes(alpha, request)) })
	f.getLeaderAccount("alpha").ChargeWork(24 * time.Hour)
	results := make(chan error, 1)
	go func() { results <- getError(cluster.GetRoutes(alpha, request)) }()
	f.waitUntil("the call waits or has ended", func() bool { return f.leader.limiter.GetDelayedCount() > 0 || len(results) > 0 })
	if len(results) > 0 {
		t.Errorf("the call of a tenant in debt ended with error %v, expected it to wait", <-results)
	}
}

func TestFramesWithoutATokenDoNotDelayHealthChecks(t *testing.T) {
	f := startFixture(t)
	c := f.dialWithoutWindow()
	var frame bytes.Buffer
	must(0, http2.NewFramer(&frame, nil).WriteRawFrame(0x7f, 0, 0, nil))
	const frameCount = 20_000
	must(c.socket.Write(bytes.Repeat(frame.Bytes(), frameCount)))
	anonymous := f.leader.limiter.GetAnonymousAccount()
	f.waitUntil("the frames are charged", func() bool {
		return f.leader.limiter.GetFrameAccount().GetTotalWork()+anonymous.GetTotalWork() >= frameCount/2*tenantlimit.FrameWork
	})
	if actual := anonymous.GetTotalWork(); actual != 0 {
		t.Errorf("work of the account of health checks = %v, expected 0", actual)
	}
}

func TestShutdownEndsSilentSocketsAndCallsInDebt(t *testing.T) {
	f := startFixture(t)
	initialCount := f.leader.connections.getCount()
	silent := must(net.Dial("tcp", f.leader.grpcAddress))
	defer func() { _ = silent.Close() }()
	f.waitUntil("the socket is accepted", func() bool { return f.leader.connections.getCount() > initialCount })
	f.getLeaderAccount("alpha").ChargeWork(24 * time.Hour)
	waiting := make(chan struct{})
	go func() {
		awaitWork(context.WithValue(t.Context(), callerKey{}, &caller{server: f.leader.Server, account: f.getLeaderAccount("alpha")}), time.Second)
		close(waiting)
	}()
	startTime := time.Now()
	f.leader.stopNow()
	if actual := time.Since(startTime); actual > handshakeTimeout/2 || f.leader.connections.getCount() > 0 {
		t.Errorf("Shutdown took %v and left %d connections, expected no wait for a handshake", actual, f.leader.connections.getCount())
	}
	must(0, silent.SetReadDeadline(time.Now().Add(handshakeTimeout/2)))
	if _, err := silent.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the silent socket is still open")
	}
	select {
	case <-waiting:
	case <-time.After(testTimeout / 2):
		t.Error("a call still waits for its tenant's debt")
	}
}

// deadlineRecorder is an http.ResponseWriter that counts its write deadlines.
type deadlineRecorder struct {
	httptest.ResponseRecorder
	deadlineCount int
}

func (r *deadlineRecorder) SetWriteDeadline(time.Time) error {
	r.deadlineCount++
	return nil
}

func TestEachPieceOfAnHTTPPageHasItsOwnSendTimeout(t *testing.T) {
	f := startFixture(t)
	const recordBytes = 1 << 20
	must(f.leader.log.Append(f.admin, newAppend("alpha", "key", strings.Repeat("x", recordBytes))))
	ctx, failure := f.leader.admitCall(t.Context(), callHeader{
		authorization: "Bearer " + f.adminToken, source: f.leader.connections.listConnections()[0],
	})
	recorder := new(deadlineRecorder)
	if failure = cmp.Or(failure, f.leader.handleRead(recorder, httptest.NewRequestWithContext(ctx, http.MethodGet, "/?tenant=alpha", nil))); failure != nil {
		t.Fatal(failure)
	}
	if actual, expected := recorder.deadlineCount, recordBytes/(3*jsonPieceBytes); actual < expected {
		t.Errorf("count of write deadlines = %d, expected at least %d", actual, expected)
	}
}

func TestRequestThatMakesProgressOutlastsTheReceiveTimeout(t *testing.T) {
	receiver := new(caller).startReceive(func(*fairlogv1.Failure) {})
	receiver.startTime = receiver.startTime.Add(-2 * receiveTimeout)
	for _, expected := range []fairlogv1.Reason{0, fairlogv1.Reason_TIMEOUT} {
		if receiver.checkProgress(time.Now(), nil); receiver.failure.GetReason() != expected {
			t.Errorf("failure after %v = %v, expected the reason %v", time.Since(receiver.startTime), receiver.failure, expected)
		}
		receiver.startTime = receiver.startTime.Add(-maxReceiveTime)
	}
}

func TestHealthWatchesOfAnOperatorAreCounted(t *testing.T) {
	f := startFixture(t, func(options *Options) { options.MaxCalls = 16 })
	health, request := grpc_health_v1.NewHealthClient(f.leader.connection), new(grpc_health_v1.HealthCheckRequest)
	var err error
	for range f.leader.getCapacity(tenantlimit.Calls) {
		_, err = must(health.Watch(f.admin, request)).Recv()
	}
	f.expectRefusal("the last Watch", err, fairlogv1.Reason_THROTTLED)
	must(health.Check(f.admin, request))
}

func TestSmallImportOfUnknownLengthIsStoredWithoutRoomForTheLargest(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	freeBytes := 8 * maxPointRequestBytes
	f.createTenant(f.leader, "gamma")
	for _, tenant := range []string{"beta", "gamma"} {
		if failure := f.getLeaderAccount(tenant).TryAcquire(tenantlimit.BulkBytes, (f.leader.getCapacity(tenantlimit.BulkBytes)-freeBytes)/2); failure != nil {
			t.Fatal(failure)
		}
	}
	body := `{"idempotencyKey":"key","records":["` + strings.Repeat("eHh4", maxPointRequestBytes/2) + `"]}`
	result := f.streamHTTP(f.leader, f.createToken("alpha", "append").Token, "POST /v1/tenants/alpha/records", io.MultiReader(strings.NewReader(body)))
	if result.statusCode != http.StatusOK {
		t.Errorf("status = %d with %s, expected 200", result.statusCode, result.text)
	}
}
