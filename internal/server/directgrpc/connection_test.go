package directgrpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/grpc/test/bufconn"

	"github.com/hollowmere/fairlog/internal/server/http2frame"
)

const (
	directPath, libraryPath = "/test/Direct", "/test/Library"
	refusedField            = "refused" // The library's tap handler refuses a call with it.
	testMaxHeaderBytes      = 4 << 10
	// A request starts with the size of its response, or with blockedSize to wait for fixture.unblock.
	blockedSize = 1 << 30
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }

func (rawCodec) Marshal(value any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(value.([]byte))}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, value any) error {
	*value.(*[]byte) = data.Materialize()
	return nil
}

// fixture is a gRPC server behind a Connection, and a client that checks each frame against its own windows. Time is simulated.
type fixture struct {
	*testing.T
	freeBytes                  atomic.Int64 // For Config.ReserveBytes.
	server                     *grpc.Server
	connection                 atomic.Pointer[Connection]
	unblock                    chan struct{}
	directCount, canceledCount atomic.Int32

	socket   net.Conn
	framer   *http2.Framer
	block    bytes.Buffer
	encoder  *hpack.Encoder
	received bytes.Buffer // The frame that readFrames is reading.
	frames   chan func()  // Each applies a received frame.

	windowBytes, streamWindowBytes int
	pendingWindows                 []int
	streams                        map[uint32]*clientStream
	nextStreamID                   uint32
	returnedBytes, pingCount       int
	goAwayIDs                      []uint32
	isClosed                       bool
	lastBlockStart                 byte // The first byte of the last header block.
}

type clientStream struct {
	id                uint32
	windowOffsetBytes int
	response          []byte
	status            string // Or the code of a reset.
}

type wrappingListener struct {
	net.Listener
	config   Config
	accepted *atomic.Pointer[Connection]
}

func (l wrappingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.accepted.Store(NewConnection(socket, l.config))
	return l.accepted.Load(), nil
}

func newTestConfig(start func(*Call, Header)) Config {
	return Config{
		ReadBufferBytes: 2 << 10, MaxHeaderBytes: testMaxHeaderBytes, HoldTimeout: time.Millisecond, SendTimeout: time.Minute,
		IsDirect: func(header Header) bool { return header.GetValue(":path") == directPath }, StartCall: start,
		CheckCall: func(call *Call, _ Header, refusal error) bool {
			if refusal != nil {
				call.End(refusal, func() {})
			}
			return refusal == nil
		},
		ReportHeaderBlock: func(bool) {}, Go: func(task func()) { go task() },
		ReserveBytes: func(int) func() { return nil }, Refusal: status.Error(codes.ResourceExhausted, "full"),
	}
}

func makeResponse(sizeBytes int) []byte {
	return bytes.Repeat([]byte("abcdefg"), sizeBytes/7+1)[:sizeBytes]
}

func (f *fixture) answer(ctx context.Context, request []byte) ([]byte, error) {
	if sizeBytes := int(binary.BigEndian.Uint32(request)); sizeBytes != blockedSize {
		return makeResponse(sizeBytes), nil
	}
	select {
	case <-f.unblock:
		return nil, status.Error(codes.Aborted, "unblocked")
	case <-ctx.Done():
		f.canceledCount.Add(1)
		return nil, ctx.Err()
	}
}

func (f *fixture) startCall(call *Call, _ Header) {
	f.directCount.Add(1)
	ctx, cancel := context.WithCancel(context.Background())
	call.SetCancel(cancel)
	go func() {
		response, err := f.answer(ctx, call.Request[messagePrefixBytes:])
		if err == nil {
			err = call.SendMessage(ctx, mem.BufferSlice{mem.SliceBuffer(response)})
		}
		call.End(err, cancel)
	}()
}

func runFixture(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{
			T: t, unblock: make(chan struct{}), frames: make(chan func(), 1<<14), streams: map[uint32]*clientStream{}, nextStreamID: 1,
			windowBytes: defaultWindowBytes, streamWindowBytes: defaultWindowBytes,
		}
		f.server = grpc.NewServer(grpc.ForceServerCodecV2(rawCodec{}), grpc.ReadBufferSize(0), grpc.WriteBufferSize(5000),
			grpc.MaxHeaderListSize(testMaxHeaderBytes), grpc.StaticStreamWindowSize(1<<20), grpc.StaticConnWindowSize(1<<24),
			grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
			grpc.InTapHandle(func(ctx context.Context, call *tap.Info) (context.Context, error) {
				if call.Header[refusedField] != nil {
					return ctx, status.Error(codes.PermissionDenied, "refused")
				}
				return ctx, nil
			}),
			grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
				var request []byte
				if err := stream.RecvMsg(&request); err != nil {
					return err
				}
				response, err := f.answer(stream.Context(), request)
				if err != nil {
					return err
				}
				return stream.SendMsg(response)
			}))
		listener := bufconn.Listen(1 << 12)
		config := newTestConfig(f.startCall)
		config.ReserveBytes = f.reserveBytes
		go func() { _ = f.server.Serve(wrappingListener{listener, config, &f.connection}) }()
		f.socket = must(listener.Dial())
		defer time.Sleep(time.Minute)
		defer f.server.Stop()
		defer func() { _ = f.socket.Close() }()
		f.framer, f.encoder = http2.NewFramer(f.socket, io.TeeReader(f.socket, &f.received)), hpack.NewEncoder(&f.block)
		f.framer.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
		must(io.WriteString(f.socket, http2.ClientPreface))
		go f.readFrames()
		f.setStreamWindow(defaultWindowBytes)
		f.settle()
		f.returnedBytes = 0
		test(f)
	})
}

func (f *fixture) readFrames() {
	for {
		f.received.Reset()
		frame, err := f.framer.ReadFrame()
		if err != nil {
			f.frames <- func() { f.isClosed = true }
			return
		}
		var data []byte
		if frame, ok := frame.(*http2.DataFrame); ok {
			data = bytes.Clone(frame.Data())
		} else {
			data = bytes.Clone(f.received.Bytes()[http2frame.HeaderBytes:])
		}
		header := frame.Header() // The next ReadFrame changes it.
		f.frames <- func() { f.applyFrame(frame, header, data) }
	}
}

func (f *fixture) applyFrame(received http2.Frame, header http2.FrameHeader, data []byte) {
	s := f.streams[header.StreamID]
	switch frame := received.(type) {
	case *http2.DataFrame:
		s.response, s.windowOffsetBytes, f.windowBytes = append(s.response, data...), s.windowOffsetBytes-len(data), f.windowBytes-len(data)
		if streamBytes := f.streamWindowBytes + s.windowOffsetBytes; min(f.windowBytes, streamBytes) < 0 {
			f.Fatalf("stream %d: windows = %d and %d after %d bytes, expected at least 0", s.id, f.windowBytes, streamBytes, len(data))
		}
	case *http2.MetaHeadersFrame:
		s.status, f.lastBlockStart = Header(frame.Fields).GetValue("grpc-status"), data[0]
	case *http2.RSTStreamFrame:
		if s.status == "" {
			s.status = frame.ErrCode.String()
		}
	case *http2.SettingsFrame:
		if header.Flags.Has(http2.FlagSettingsAck) {
			f.streamWindowBytes, f.pendingWindows = f.pendingWindows[0], f.pendingWindows[1:]
		}
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			f.returnedBytes += int(frame.Increment)
		}
	case *http2.PingFrame:
		if f.pingCount++; !frame.IsAck() {
			must(0, f.framer.WritePing(true, frame.Data))
		}
	case *http2.GoAwayFrame:
		f.goAwayIDs = append(f.goAwayIDs, frame.LastStreamID)
	}
}

// settle applies the received frames until all goroutines are blocked.
func (f *fixture) settle() {
	for synctest.Wait(); len(f.frames) > 0; synctest.Wait() {
		for len(f.frames) > 0 {
			(<-f.frames)()
		}
	}
}

func (f *fixture) setStreamWindow(windowBytes int, others ...http2.Setting) {
	f.pendingWindows = append(f.pendingWindows, windowBytes)
	must(0, f.framer.WriteSettings(append(others, http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(windowBytes)})...))
}

func (f *fixture) growWindow(streamID uint32, byteCount int) {
	if must(0, f.framer.WriteWindowUpdate(streamID, uint32(byteCount))); streamID == 0 {
		f.windowBytes += byteCount
	} else {
		f.streams[streamID].windowOffsetBytes += byteCount
	}
}

// sendHeaders takes further fields as names and values.
func (f *fixture) sendHeaders(path string, fields ...string) *clientStream {
	s := &clientStream{id: f.nextStreamID}
	f.streams[s.id], f.nextStreamID = s, s.id+2
	f.block.Reset()
	fields = append([]string{":method", "POST", ":scheme", "http", ":path", path, ":authority", "a", "content-type", "application/grpc"}, fields...)
	for pair := range slices.Chunk(fields, 2) {
		must(0, f.encoder.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1]}))
	}
	must(0, f.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: f.block.Next(3)}))
	must(0, f.framer.WriteContinuation(s.id, true, f.block.Bytes()))
	return s
}

func (f *fixture) sendRequest(s *clientStream, responseBytes, paddingBytes int) *clientStream {
	request := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{0}, uint32(4+paddingBytes)), uint32(responseBytes))
	for piece := range slices.Chunk(append(request, make([]byte, paddingBytes)...), 7000) {
		must(0, f.framer.WriteData(s.id, false, piece))
	}
	must(0, f.framer.WriteData(s.id, true, nil))
	return s
}

func (f *fixture) call(path string, responseBytes int, fields ...string) *clientStream {
	defer f.settle()
	return f.sendRequest(f.sendHeaders(path, fields...), responseBytes, 0)
}

func (f *fixture) expectResponse(s *clientStream, sizeBytes int) {
	f.Helper()
	if expected := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(sizeBytes)), makeResponse(sizeBytes)...); s.status != "0" || !bytes.Equal(s.response, expected) {
		f.Fatalf("stream %d has status %q and %d bytes, expected status 0 and the %d bytes of its response", s.id, s.status, len(s.response), len(expected))
	}
}

func expectEqual[T comparable](f *fixture, description string, actual, expected T) {
	f.Helper()
	if actual != expected {
		f.Errorf("%s = %v, expected %v", description, actual, expected)
	}
}

func TestMixedCallsKeepBothWindowsAndTheHeaderTables(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			runFixture(t, func(f *fixture) { runMixedCalls(f, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func runMixedCalls(f *fixture, random *rand.Rand) {
	sizes, sentBytes := map[*clientStream]int{}, 0
	var started []*clientStream
	for step := 0; step < 400 || len(started) > 0; step++ {
		switch action := random.IntN(10); {
		case action < 3 && step < 400:
			path := []string{directPath, directPath, directPath, libraryPath}[random.IntN(4)]
			started = append(started, f.sendHeaders(path, "x-value", strings.Repeat("v", random.IntN(5)*200)))
		case action < 7 && len(started) > 0:
			index, paddingBytes := random.IntN(len(started)), []int{0, 9000, 15000, 20000}[random.IntN(4)]
			s := started[index]
			sizes[s], started = random.IntN(1<<random.IntN(18)), slices.Delete(started, index, index+1)
			f.sendRequest(s, sizes[s], paddingBytes)
			sentBytes += 9 + paddingBytes
		case action == 7:
			f.setStreamWindow(random.IntN(3) * 40000)
		case action == 8 && len(f.streams) > 0:
			f.growWindow(f.nextStreamID-2, 1+random.IntN(50000))
		default:
			time.Sleep(time.Duration(random.IntN(4)) * time.Millisecond / 2)
			if f.settle(); f.windowBytes <= defaultWindowBytes/2 {
				f.growWindow(0, defaultWindowBytes-f.windowBytes)
			}
		}
	}
	f.setStreamWindow(1 << 20)
	for f.settle(); f.windowBytes <= defaultWindowBytes/2; f.settle() {
		f.growWindow(0, defaultWindowBytes-f.windowBytes)
	}
	for s, sizeBytes := range sizes {
		f.expectResponse(s, sizeBytes)
	}
	if directCount := int(f.directCount.Load()); directCount == 0 || directCount == len(sizes) || f.returnedBytes > sentBytes {
		f.Errorf("%d of %d calls were direct, and %d of %d bytes were returned", directCount, len(sizes), f.returnedBytes, sentBytes)
	}
}

func TestLibraryGetsNoWindowThatDirectResponsesHaveUsed(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.setStreamWindow(1 << 20)
		f.settle()
		f.growWindow(0, len(f.call(directPath, 30000).response))
		expectEqual(f, "bytes of the library's response", len(f.call(libraryPath, 1<<19).response), defaultWindowBytes)
	})
}

func TestDirectRequestsAreReturnedToTheReceiveWindow(t *testing.T) {
	runFixture(t, func(f *fixture) {
		for range 100 {
			f.sendRequest(f.sendHeaders(directPath), 0, 10000-9)
		}
		if f.settle(); f.returnedBytes > 1e6 || f.returnedBytes < 1e6-windowUpdateBytes {
			t.Errorf("returned bytes = %d, expected up to %d fewer than 1000000", f.returnedBytes, windowUpdateBytes)
		}
	})
}

func TestUnusualCallsAreNotDirect(t *testing.T) {
	runFixture(t, func(f *fixture) {
		expectEqual(f, "status with compression", f.call(directPath, 1, "grpc-encoding", "unknown").status, "12")
		expectEqual(f, "status with a malformed timeout", f.call(directPath, 1, "grpc-timeout", "1x").status, "13")
		expectEqual(f, "status with large headers", f.call(directPath, 1, "x", strings.Repeat("v", testMaxHeaderBytes)).status, "13")
		f.expectResponse(f.call(directPath, 1, "grpc-timeout", "99999999H"), 1)
		late := f.sendHeaders(directPath)
		time.Sleep(time.Second)
		f.sendRequest(late, 2, 0)
		f.settle()
		f.expectResponse(late, 2)
		expectEqual(f, "direct calls", f.directCount.Load(), 0)
	})
}

func TestResetAndDisconnectionCancelDirectCalls(t *testing.T) {
	runFixture(t, func(f *fixture) {
		reset := f.call(directPath, blockedSize)
		f.call(directPath, blockedSize)
		must(0, f.framer.WriteRSTStream(reset.id, http2.ErrCodeCancel))
		f.settle()
		expectEqual(f, "canceled calls after a reset", f.canceledCount.Load(), 1)
		expectEqual(f, "status of the reset stream", reset.status, "")
		must(0, f.socket.Close())
		f.settle()
		expectEqual(f, "canceled calls after the disconnection", f.canceledCount.Load(), 2)
	})
}

func TestGracefulStopAnswersDirectCalls(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.call(libraryPath, 1)
		running := f.call(directPath, blockedSize)
		go f.server.GracefulStop()
		f.settle()
		time.Sleep(30 * time.Second)
		f.settle()
		expectEqual(f, "last stream ID of the second GOAWAY", f.goAwayIDs[1], running.id)
		expectEqual(f, "closed before the response", f.isClosed, false)
		close(f.unblock)
		f.settle()
		expectEqual(f, "status", running.status, strconv.Itoa(int(codes.Aborted)))
		expectEqual(f, "closed after the response", f.isClosed, true)
	})
}

func TestPingsBetweenDirectCallsAreAnswered(t *testing.T) {
	runFixture(t, func(f *fixture) {
		for range 10 {
			f.expectResponse(f.call(directPath, 1), 1)
			must(0, f.framer.WritePing(false, [8]byte{1}))
		}
		f.settle()
		expectEqual(f, "acknowledgements", f.pingCount, 10)
		expectEqual(f, "GOAWAY frames", len(f.goAwayIDs), 0)
	})
}

func TestClientThatOpensNoWindowIsDisconnected(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.call(directPath, 1<<20)
		time.Sleep(time.Minute - time.Second)
		f.settle()
		expectEqual(f, "closed before the send timeout", f.isClosed, false)
		time.Sleep(2 * time.Second)
		f.settle()
		expectEqual(f, "closed after it", f.isClosed, true)
	})
}

func TestRepeatedStreamIDClosesTheConnection(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.nextStreamID = f.call(directPath, 1).id
		f.sendHeaders(libraryPath)
		f.settle()
		expectEqual(f, "closed", f.isClosed, true)
	})
}

// recordedSocket delivers fixed input, and discards its output.
type recordedSocket struct {
	net.Conn
	input io.Reader
}

func (s recordedSocket) Read(buffer []byte) (int, error) { return s.input.Read(buffer) }
func (recordedSocket) Write(data []byte) (int, error)    { return len(data), nil }
func (recordedSocket) SetReadDeadline(time.Time) error   { return nil }

type decodedCall struct {
	header Header
	data   []byte
}

// decodeCalls adds the calls in frames to calls, up to the first error.
func decodeCalls(frames []byte, calls map[uint32]*decodedCall) error {
	framer := http2.NewFramer(nil, bytes.NewReader(frames))
	framer.ReadMetaHeaders, framer.MaxHeaderListSize = hpack.NewDecoder(headerTableBytes, nil), testMaxHeaderBytes
	for {
		received, err := framer.ReadFrame()
		switch frame := received.(type) {
		case *http2.MetaHeadersFrame:
			if err != nil || frame.Truncated || calls[frame.StreamID] != nil {
				return errors.New("invalid, truncated or repeated headers")
			}
			calls[frame.StreamID] = &decodedCall{header: frame.Fields}
		case *http2.DataFrame:
			if call := calls[frame.StreamID]; call != nil {
				call.data = append(call.data, frame.Data()...)
			}
		}
		if err != nil {
			return err
		}
	}
}

func FuzzEachCallKeepsItsHeadersAndData(f *testing.F) {
	var seed bytes.Buffer
	client := &fixture{streams: map[uint32]*clientStream{}, nextStreamID: 1, framer: http2.NewFramer(&seed, nil)}
	client.encoder = hpack.NewEncoder(&client.block)
	client.setStreamWindow(5)
	for _, path := range []string{directPath, libraryPath, directPath} {
		first, second := client.sendHeaders(directPath, "grpc-timeout", "1S"), client.sendHeaders(path)
		client.growWindow(first.id, 5)
		client.sendRequest(second, 1, 2)
		client.sendRequest(first, 3, 4)
		must(0, errors.Join(client.framer.WritePing(false, [8]byte{}), client.framer.WriteRSTStream(first.id, http2.ErrCodeCancel)))
		f.Add(bytes.Clone(seed.Bytes()))
	}
	f.Fuzz(func(t *testing.T, frames []byte) {
		actual, expected := map[uint32]*decodedCall{}, map[uint32]*decodedCall{}
		socket := recordedSocket{input: io.MultiReader(strings.NewReader(http2.ClientPreface), bytes.NewReader(frames))}
		passed, _ := io.ReadAll(NewConnection(socket, newTestConfig(func(call *Call, header Header) {
			actual[call.streamID] = &decodedCall{slices.Clone(header), call.Request}
			call.End(nil, func() {})
		})))
		if !errors.Is(decodeCalls(frames, expected), io.EOF) {
			return
		}
		if err := decodeCalls(passed[len(http2.ClientPreface):], actual); !errors.Is(err, io.EOF) {
			t.Fatalf("error in the library's frames = %v, expected EOF", err)
		}
		for streamID, call := range actual {
			if sent := expected[streamID]; sent == nil || !slices.Equal(call.header, sent.header) || !bytes.HasPrefix(sent.data, call.data) {
				t.Fatalf("stream %d = %v, expected %v", streamID, call, sent)
			}
		}
	})
}

func TestParseTimeout(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"7n": 7, "7u": 7e3, "7m": 7e6, "99999999S": 99999999e9, "2M": 120e9, "1H": time.Hour, "S": 0, "+1S": 0, "1s": 0, "100000000n": 0, "99999999H": math.MaxInt64,
	} {
		if actual, isValid := parseTimeout(text); actual != expected || isValid != (expected > 0) {
			t.Errorf("parseTimeout(%q) = %v, expected %v", text, actual, expected)
		}
	}
}

// A client may keep its window below one frame, and return none of it until more is used.
func TestLibraryUsesAWindowThatIsSmallerThanItsFrame(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.setStreamWindow(1 << 20)
		f.expectResponse(f.call(directPath, 60000), 60000)
		s := f.call(libraryPath, 100000)
		for f.windowBytes == 0 {
			f.growWindow(0, 7000)
			f.settle()
		}
		f.expectResponse(s, 100000)
	})
}

func TestDirectResponseAnnouncesASmallerHeaderTable(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.expectResponse(f.call(libraryPath, 1), 1)
		running := f.call(directPath, blockedSize)
		for _, tableBytes := range []uint32{100, 0, headerTableBytes} {
			f.setStreamWindow(defaultWindowBytes, http2.Setting{ID: http2.SettingHeaderTableSize, Val: tableBytes})
		}
		f.settle()
		close(f.unblock)
		f.settle()
		expectEqual(f, "status", running.status, strconv.Itoa(int(codes.Aborted)))
		expectEqual(f, "first byte of the header block", f.lastBlockStart, 0x20) // A table size update to 0.
		for _, path := range []string{libraryPath, directPath, libraryPath} {
			f.expectResponse(f.call(path, 1), 1)
		}
		expectEqual(f, "direct calls", f.directCount.Load(), 2)
	})
}

func TestTableSizeUpdateEqualsThatOfTheHPACKEncoder(t *testing.T) {
	for _, tableBytes := range []uint32{0, 30, 31, 100, 158, 159, headerTableBytes - 1} {
		var expected bytes.Buffer
		encoder := hpack.NewEncoder(&expected)
		encoder.SetMaxDynamicTableSize(tableBytes)
		must(0, encoder.WriteField(hpack.HeaderField{Name: "grpc-status", Value: "0", Sensitive: true}))
		c := &Connection{clientSettings: clientSettings{tableBytes: tableBytes}}
		c.queueHeaderBlock(1, successTrailers, true)
		if actual := c.output.Bytes()[http2frame.HeaderBytes:]; !bytes.Equal(actual, expected.Bytes()) {
			t.Errorf("header block for a table of %d bytes = %x, expected %x", tableBytes, actual, expected.Bytes())
		}
	}
}

// Until it has a SETTINGS frame, the library has neither its keepalive nor the connection's graceful stop.
func TestConnectionMustStartWithSettings(t *testing.T) {
	frames := bytes.NewBufferString(http2.ClientPreface)
	client := &fixture{streams: map[uint32]*clientStream{}, nextStreamID: 1, framer: http2.NewFramer(frames, nil)}
	client.encoder = hpack.NewEncoder(&client.block)
	client.sendRequest(client.sendHeaders(directPath), 1, 0)
	config := newTestConfig(func(*Call, Header) { t.Error("a call before SETTINGS was served") })
	if _, err := io.ReadAll(NewConnection(recordedSocket{input: frames}, config)); !strings.Contains(err.Error(), "expected SETTINGS") {
		t.Errorf("error = %v, expected one that names SETTINGS", err)
	}
}

// The decodeURI of grpc-js leaves the escapes of ",/;?#" in the text.
func TestStatusMessageEscapesOnlyWhatTheProtocolRequires(t *testing.T) {
	fields := must(hpack.NewDecoder(0, nil).DecodeFull(encodeStatus(status.Error(codes.Aborted, "a, b/c; d? #100% é\n"))))
	if actual, expected := Header(fields).GetValue("grpc-message"), "a, b/c; d? #100%25 %C3%A9%0A"; actual != expected {
		t.Errorf("grpc-message = %q, expected %q", actual, expected)
	}
}

func TestStreamWithoutAWindowIsResetAlone(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.growWindow(0, 1<<20)
		stalled := f.call(directPath, 1<<20)
		time.Sleep(time.Minute + time.Second)
		f.settle()
		expectEqual(f, "status", stalled.status, http2.ErrCodeCancel.String())
		f.expectResponse(f.call(directPath, 1), 1)
	})
}

func TestResetStreamEndsOnlyThatCall(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.growWindow(0, 1<<20)
		unread, running, other := f.call(libraryPath, 1<<20), f.call(libraryPath, blockedSize), f.call(libraryPath, blockedSize)
		for _, s := range []*clientStream{unread, running} {
			f.connection.Load().ResetStream(s.id)
			f.settle()
			expectEqual(f, "status", s.status, http2.ErrCodeInternal.String())
		}
		expectEqual(f, "canceled calls", f.canceledCount.Load(), 1)
		expectEqual(f, "status of the other call", other.status, "")
		f.expectResponse(f.call(libraryPath, 1), 1)
		f.expectResponse(f.call(directPath, 1), 1)
	})
}

func TestSettingsPassOnOneWindowSize(t *testing.T) {
	frames := bytes.NewBufferString(http2.ClientPreface)
	must(0, http2.NewFramer(frames, nil).WriteSettings(slices.Repeat([]http2.Setting{{ID: http2.SettingInitialWindowSize}, {ID: http2.SettingInitialWindowSize, Val: 7}}, 1000)...))
	passed, _ := io.ReadAll(NewConnection(recordedSocket{input: frames}, newTestConfig(nil)))
	frame := must(http2.NewFramer(nil, bytes.NewReader(passed[len(http2.ClientPreface):])).ReadFrame()).(*http2.SettingsFrame)
	if frame.NumSettings() != 1 || frame.Setting(0).Val != 7 {
		t.Errorf("the library got %d settings, of which the first is %v, expected only the window size 7", frame.NumSettings(), frame.Setting(0))
	}
}
