package server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/encoding/protowire"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/server/http2frame"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

func (f *fixture) getLeaderAccount(tenant string) *tenantlimit.Account {
	return f.leader.limiter.GetAccount(f.leader.metadata.GetTenantByName(tenant).Id)
}

func (f *fixture) expectCharge(description string, minWork time.Duration, act func()) {
	f.Helper()
	account := f.getLeaderAccount("alpha")
	initialWork := account.GetTotalWork()
	act()
	if actual := account.GetTotalWork() - initialWork; actual < minWork {
		f.Errorf("work charged for %s = %v, expected at least %v", description, actual, minWork)
	}
}

// windowlessClient is an HTTP/2 client of the tenant "alpha" that accepts no response data.
type windowlessClient struct {
	*http2.Framer
	socket       net.Conn
	token        string
	nextStreamID uint32
}

func (f *fixture) dialWithoutWindow() *windowlessClient {
	socket := must(net.Dial("tcp", f.leader.grpcAddress))
	f.Cleanup(func() { _ = socket.Close() })
	must(io.WriteString(socket, http2.ClientPreface))
	c := &windowlessClient{http2.NewFramer(socket, socket), socket, f.createToken("alpha", "append").Token, 1}
	must(0, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	return c
}

// startCall sends one empty request.
func (c *windowlessClient) startCall(method string, isUnary bool) {
	_ = c.WriteData(c.sendHeaders(method), isUnary, make([]byte, 5))
}

// sendData sends zeros, until the connection fails.
func (c *windowlessClient) sendData(streamID uint32, sizeBytes int) {
	for piece := range slices.Chunk(make([]byte, sizeBytes), pieceBytes) {
		_ = c.WriteData(streamID, false, piece)
	}
}

func (c *windowlessClient) waitForHeaders(streamID uint32) {
	for {
		if header := must(c.ReadFrame()).Header(); header.Type == http2.FrameHeaders && header.StreamID == streamID {
			return
		}
	}
}

func (c *windowlessClient) sendHeaders(method string) (streamID uint32) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "http"}, {":path", method}, {":authority", "localhost"},
		{"content-type", "application/grpc"}, {"authorization", "Bearer " + c.token},
	} {
		must(0, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}))
	}
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: c.nextStreamID, BlockFragment: block.Bytes(), EndHeaders: true})
	c.nextStreamID += 2
	return c.nextStreamID - 2
}

func TestEndedCallsAreCountedUntilTheirResponsesAreWritten(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	c, account := f.dialWithoutWindow(), f.getLeaderAccount("alpha")
	c.startCall(fairlogv1.ClusterService_GetRoutes_FullMethodName, true)
	c.startCall(fairlogv1.LogService_Upload_FullMethodName, false)
	c.waitForHeaders(3)
	c.sendData(3, freeUnreadBytes+pieceBytes)
	waitForReservations := func(count int) {
		f.waitUntil("the ended calls have the expected reservations", func() bool {
			return account.GetHolder(tenantlimit.UnreadBytes).GetUsed() == count*pieceBytes &&
				account.GetHolder(tenantlimit.Calls).GetUsed() == 2*count
		})
	}
	waitForReservations(1)
	must(0, c.WriteWindowUpdate(1, 1<<16))
	must(0, c.WriteWindowUpdate(3, 1<<16))
	waitForReservations(0)

	capacity := f.leader.getCapacity(tenantlimit.UnreadBytes)
	for range capacity / streamWindowBytes {
		c.startCall(fairlogv1.LogService_Upload_FullMethodName, false)
		c.sendData(c.nextStreamID-2, streamWindowBytes-pieceBytes)
		if actual := f.leader.getUsed(tenantlimit.UnreadBytes); actual > capacity/4+pieceBytes {
			t.Fatalf("unread_bytes = %d, expected at most a quarter of %d", actual, capacity)
		}
	}
	f.waitUntil("the connection is closed", func() bool { return account.GetHolder(tenantlimit.Connections).GetUsed() == 0 })
	f.waitUntilReleased()
}

func TestFramesThatReachNoHandlerAreCharged(t *testing.T) {
	f := startFixture(t)
	c, account := f.dialWithoutWindow(), f.getLeaderAccount("alpha")
	c.startCall(fairlogv1.LogService_AppendStream_FullMethodName, false)
	f.waitUntil("the call is admitted", func() bool { return account.GetHolder(tenantlimit.Calls).GetUsed() == 1 })
	const frameCount = 3000
	var frame bytes.Buffer
	must(0, http2.NewFramer(&frame, nil).WriteSettings())
	must(c.socket.Write(bytes.Repeat(frame.Bytes(), frameCount)))
	f.waitUntil("every frame is charged", func() bool { return account.GetTotalWork() >= frameCount*tenantlimit.FrameWork })
}

func TestReplacedConnectionStopsWaitingForProcessorTime(t *testing.T) {
	f := startFixture(t, func(options *Options) { options.MaxConnections = 40 })
	c := f.dialWithoutWindow()
	f.getLeaderAccount("alpha").ChargeWork(24 * time.Hour)
	c.startCall(fairlogv1.ClusterService_GetRoutes_FullMethodName, true)
	f.waitUntil("the call waits", func() bool { return f.leader.limiter.GetDelayedCount() == 1 })
	for range 40 + minSpareSockets {
		// The response shows that the handshake is over. Until then, the next socket would replace this one instead.
		anonymous := must(net.Dial("tcp", f.leader.httpAddress))
		defer func() { _ = anonymous.Close() }()
		must(anonymous.Write([]byte("GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")))
		must(anonymous.Read(make([]byte, 1)))
	}
	f.waitUntil("the call has stopped waiting", func() bool { return f.leader.limiter.GetDelayedCount() == 0 })
}

func TestFrameCountDoesNotDependOnReadSizes(t *testing.T) {
	encoded, payloadSizes := bytes.NewBufferString(http2.ClientPreface), []int{0, 1, 300, 0, 70000, 9}
	for _, sizeBytes := range payloadSizes {
		must(0, http2.NewFramer(encoded, nil).WriteData(1, false, makeRandomBytes(sizeBytes)))
	}
	for _, readBytes := range []int{1, 2, 7, 4096, encoded.Len()} {
		meter, actual := frameScanner{skippedBytes: len(http2.ClientPreface)}, 0
		for data := range slices.Chunk(encoded.Bytes(), readBytes) {
			actual += meter.countFrames(data)
		}
		if actual != len(payloadSizes) {
			t.Errorf("frame count with reads of %d bytes = %d, expected %d", readBytes, actual, len(payloadSizes))
		}
	}
}

func TestLargeRequestIsReservedUntilItsCallEnds(t *testing.T) {
	f := startFixture(t)
	const paddingBytes = 1 << 20
	request := &fairlogv1.TailRequest{Positions: []*fairlogv1.TailPosition{{Tenant: "alpha"}}}
	tag := protowire.AppendTag(nil, 100, protowire.BytesType)
	request.ProtoReflect().SetUnknown(protowire.AppendBytes(tag, make([]byte, paddingBytes)))
	ctx, cancel := context.WithCancel(f.withTenantToken("alpha"))
	must(must(f.leader.log.Tail(ctx, request)).Header())
	if actual := f.leader.getUsed(tenantlimit.MessageBytes); actual < paddingBytes {
		t.Errorf("message_bytes of an open tail = %d, expected at least %d", actual, paddingBytes)
	}
	cancel()
	f.waitUntilReleased()
}

func TestCanceledReadIsReservedAndChargedUntilTheEngineAnswers(t *testing.T) {
	f := startFixture(t)
	const recordBytes = 1 << 20
	must(f.leader.log.Append(f.admin, newAppend("alpha", "key", strings.Repeat("x", recordBytes))))
	answers := make(chan func(), 1)
	f.runOnLoop(func() { f.leader.mock.readAnswers = answers })
	ctx, cancel := context.WithCancel(f.withTenantToken("alpha"))
	go func() { _, _ = f.leader.log.Read(ctx, &fairlogv1.ReadRequest{Tenant: "alpha"}) }()
	answerRead := <-answers
	cancel()
	f.waitUntil("the call has ended", func() bool { return f.leader.getUsed(tenantlimit.Calls) == 0 })
	if actual := f.leader.getUsed(tenantlimit.Reads); actual != 1 {
		t.Errorf("reads after the cancellation = %d, expected 1", actual)
	}
	f.expectCharge("a canceled read", recordBytes*tenantlimit.ByteWork, func() { f.runOnLoop(answerRead) })
	f.waitUntilReleased()
}

func TestTextThatIsSlowToDecodeIsCharged(t *testing.T) {
	f := startFixture(t)
	token, text := f.createToken("alpha", "append", "read").Token, strings.Repeat("a&", 5000)
	for route, body := range map[string]string{
		"POST /v1/tenants/alpha/records":        `{"idempotencyKey": "` + text + `", "records": ["eA=="]}`,
		"POST /v1/tenants/alpha/keys:lookup":    `{"idempotencyKey": "` + text + `"}`,
		"GET /v1/tenants/alpha/records?" + text: "",
	} {
		f.expectCharge(route[:30], time.Duration(len(text))*tenantlimit.TextByteWork, func() { f.callHTTP(f.leader, token, route, body) })
	}
}

func TestDuplicatesAndConflictsOnAStreamAreCharged(t *testing.T) {
	f := startFixture(t)
	stream := must(f.leader.log.AppendStream(f.withTenantToken("alpha")))
	sendBatch(stream, newAppend("alpha", "key", "0"))
	var appends []*fairlogv1.AppendRequest
	for range 100 {
		appends = append(appends, newAppend("alpha", "key", "0"), newAppend("alpha", "key", "1"))
	}
	f.expectCharge("unstored appends", time.Duration(len(appends))*tenantlimit.UnstoredWork, func() { sendBatch(stream, appends...) })
}

func TestProtobufGroupsAreMalformed(t *testing.T) {
	group := protowire.AppendGroup(protowire.AppendTag(nil, 100, protowire.StartGroupType), 100, nil)
	_, isRequest := countFields(group)
	_, isAppend := scanAppend(group)
	if _, _, isBatch := splitBatch(nil, group); isRequest || isAppend || isBatch {
		t.Errorf("accepted as a request, an append and a batch = %v, %v and %v, expected none", isRequest, isAppend, isBatch)
	}
}

// writeSizes is an io.Writer that records the size of each write.
type writeSizes []int

func (w *writeSizes) Write(data []byte) (int, error) {
	*w = append(*w, len(data))
	return len(data), nil
}

func TestReadJSONIsWrittenInBoundedPieces(t *testing.T) {
	records := slices.Repeat([]*fairlogv1.Record{{IdempotencyKey: strings.Repeat("\x01", fairlogv1.MaxKeyBytes)}}, 1000)
	records = append(records, &fairlogv1.Record{Data: make([]byte, 1<<20)})
	var sizes writeSizes
	must(0, writeRecordsJSON(&sizes, records, formatReadMembers(new(fairlogv1.ReadResponse))))
	if actual, limit := slices.Max(sizes), 3*jsonPieceBytes; actual > limit {
		t.Errorf("the largest write has %d bytes, expected at most %d", actual, limit)
	}
}

func TestEachPartOfAStreamedAppendIsCharged(t *testing.T) {
	f := startFixture(t)
	stream := must(f.leader.log.AppendStream(f.withTenantToken("alpha")))
	withHeaders := newAppend("alpha", "")
	withHeaders.Headers = map[string]string{}
	for index := range fairlogv1.MaxHeaderCount {
		withHeaders.Headers[fmt.Sprint(index)] = ""
	}
	const appendCount = 1000
	refusal := sendBatch(stream, newAppend("beta", ""))[0].Failure
	for _, charged := range []struct {
		description string
		work        time.Duration
		newRequest  func(key string) *fairlogv1.AppendRequest
	}{
		{"the engine's work", tenantlimit.AppendWork + tenantlimit.EngineWork,
			func(key string) *fairlogv1.AppendRequest { return newAppend("alpha", key, "") }},
		{"refusals off the loop", tenantlimit.AppendWork + tenantlimit.RefusalWork + time.Duration(len(refusal.Message))*tenantlimit.RefusalByteWork,
			func(string) *fairlogv1.AppendRequest { return newAppend("beta", "") }},
		{"headers", fairlogv1.MaxHeaderCount * tenantlimit.HeaderWork,
			func(string) *fairlogv1.AppendRequest { return withHeaders.CloneVT() }},
	} {
		var appends []*fairlogv1.AppendRequest
		for index := range appendCount {
			appends = append(appends, charged.newRequest(fmt.Sprint(index)))
		}
		f.expectCharge(charged.description, appendCount*charged.work, func() { sendBatch(stream, appends...) })
	}
}

func TestSmallLocalReadCostsOneCall(t *testing.T) {
	const readCount = 100
	f := startFixture(t)
	account := f.getLeaderAccount("alpha")
	read := func() { must(f.leader.log.Read(f.admin, &fairlogv1.ReadRequest{Tenant: "alpha"})) }
	read() // It pays for the handshake.
	for _, c := range f.leader.connections.listConnections() {
		c.unattributed.addWork(-time.Hour) // The tenant then pays for no socket read or frame, whose number varies.
	}
	initialWork := account.GetTotalWork()
	for range readCount {
		read()
	}
	if actual := (account.GetTotalWork() - initialWork) / readCount; actual < tenantlimit.CallWork || actual >= 2*tenantlimit.CallWork {
		t.Errorf("work charged for a read = %v, expected at least %v and under twice that", actual, tenantlimit.CallWork)
	}
}

func TestCallsWithoutAValidTokenAreChargedToTheAnonymousAccount(t *testing.T) {
	f := startFixture(t)
	account := f.leader.limiter.GetAnonymousAccount()
	for description, call := range map[string]func(){
		"liveness": func() { f.callHTTP(f.leader, "", "GET /healthz", "") },
		"HTTP":     func() { f.callHTTP(f.leader, "invalid", "GET /v1/status", "") },
		"gRPC":     func() { _, _ = f.leader.log.Read(t.Context(), new(fairlogv1.ReadRequest)) },
	} {
		f.leader.log = fairlogv1.NewLogServiceClient(f.connect(f.leader))
		initialWork := account.GetTotalWork()
		if call(); account.GetTotalWork() < initialWork+tenantlimit.CallWork {
			t.Errorf("%s: work = %v, expected at least %v", description, account.GetTotalWork()-initialWork, tenantlimit.CallWork)
		}
	}
}

func TestDuplicatesOnASharedStreamDelayOnlyTheirTenant(t *testing.T) {
	f := startFixture(t)
	stream := must(f.leader.log.AppendStream(f.admin))
	f.expectCharge("a stored append", tenantlimit.EngineWork, func() { sendBatch(stream, newAppend("alpha", "key", "x")) })
	f.getLeaderAccount("alpha").ChargeWork(24 * time.Hour)
	f.expectCharge("a duplicate", tenantlimit.UnstoredWork, func() { sendBatch(stream, newAppend("alpha", "key", "x")) })
	delayed, other := newAppend("alpha", "key", "x"), newAppend("beta", "key", "x")
	delayed.RequestId, other.RequestId = 1, 2
	must(0, stream.Send(&fairlogv1.AppendBatch{Appends: []*fairlogv1.AppendRequest{delayed, other}}))
	if results := must(stream.Recv()).Results; len(results) != 1 || results[0].RequestId != other.RequestId {
		t.Errorf("results = %v, expected only that of the other tenant", results)
	}
}

// The race detector fails this test if a metadata change rewrites what the sender of results reads.
func TestDuplicatesOnASharedStreamAreChargedDuringMetadataChanges(t *testing.T) {
	const duplicateCount = 100
	f := startFixture(t)
	stream, state := must(f.leader.log.AppendStream(f.admin)), f.leader.metadata
	sendBatch(stream, newAppend("alpha", "key", "x"))
	initialWork := f.getLeaderAccount("alpha").GetTotalWork()
	for range duplicateCount {
		must(0, stream.Send(&fairlogv1.AppendBatch{Appends: []*fairlogv1.AppendRequest{newAppend("alpha", "key", "x")}}))
		cluster := state.Snapshot()
		cluster.Version++
		state.Restore(cluster)
	}
	for resultCount := 0; resultCount < duplicateCount; {
		resultCount += len(must(stream.Recv()).Results)
	}
	if actual := f.getLeaderAccount("alpha").GetTotalWork() - initialWork; actual < duplicateCount*tenantlimit.UnstoredWork {
		t.Errorf("work = %v, expected at least %v", actual, duplicateCount*tenantlimit.UnstoredWork)
	}
}

func TestFramesThatArriveWithTheFirstTokenAreCharged(t *testing.T) {
	const frameCount = 3000
	f := startFixture(t)
	account := f.leader.limiter.GetAccount(f.leader.metadata.GetTenantByName("alpha").Id)
	clientEnd, serverEnd := net.Pipe()
	defer func() { _ = clientEnd.Close() }()
	source := (&connectionTable{maxCount: 1}).addConnection(serverEnd, nil)
	meter := newFrameMeter(source, f.leader.limiter.GetFrameAccount())
	data := append([]byte(http2.ClientPreface), make([]byte, frameCount*http2frame.HeaderBytes)...)
	go func() { _, _ = clientEnd.Write(data) }()
	buffer := make([]byte, readBufferBytes)
	byteCount := must(meter.Read(buffer))
	source.payer.Store(account)
	must(io.ReadFull(meter, buffer[byteCount:len(data)]))
	if actual, expected := account.GetTotalWork(), frameCount*tenantlimit.FrameWork-2*handshakeWork; actual < expected {
		t.Errorf("charged work = %v, expected at least %v", actual, expected)
	}
}
