package server

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// maxRefusalBytes is far below the inputs of these tests, so a refusal that repeats one exceeds it.
const maxRefusalBytes = 1 << 10

// sumChargedWork returns the work of all accounts of the leader that can pay for the tenant "alpha", or for no token.
func (f *fixture) sumChargedWork() (work time.Duration) {
	limiter := f.leader.limiter
	for _, account := range []*tenantlimit.Account{f.getLeaderAccount("alpha"), limiter.GetAnonymousAccount(), limiter.GetFrameAccount()} {
		work += account.GetTotalWork()
	}
	return work
}

// sendFields starts a call without data, and returns the size of its header list. It takes names and values.
func (c *windowlessClient) sendFields(fields ...string) (streamID uint32, sizeBytes int) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for pair := range slices.Chunk(fields, 2) {
		field := hpack.HeaderField{Name: pair[0], Value: pair[1], Sensitive: true}
		must(0, encoder.WriteField(field))
		sizeBytes += int(field.Size())
	}
	streamID, c.nextStreamID = c.nextStreamID, c.nextStreamID+2
	must(0, c.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true}))
	return streamID, sizeBytes
}

// readUntilEnd returns the size of the frames of a stream, up to its trailers or its reset.
func (c *windowlessClient) readUntilEnd(streamID uint32) (sizeBytes int) {
	for {
		if header := must(c.ReadFrame()).Header(); header.StreamID == streamID {
			if sizeBytes += int(header.Length); header.Type == http2.FrameRSTStream || header.Flags.Has(http2.FlagHeadersEndStream) {
				return sizeBytes
			}
		}
	}
}

func TestEachHeaderFaultIsChargedBySizeAndIsNotRepeated(t *testing.T) {
	f := startFixture(t)
	large := strings.Repeat("\x80", 3900)
	var manyFields []string
	for index := range 400 {
		manyFields = append(manyFields, fmt.Sprint(index), "")
	}
	for _, token := range []string{"invalid", f.createToken("alpha", "read").Token} {
		valid := []string{
			":method", "POST", ":scheme", "http", ":path", fairlogv1.ClusterService_GetRoutes_FullMethodName, ":authority", "localhost",
			"content-type", "application/grpc", "grpc-timeout", "1M", "grpc-encoding", "identity", "te", "trailers", "host", "localhost",
			"trace-bin", "AAAA", "fairlog-cluster-id", f.leader.clusterID, "authorization", "Bearer " + token,
		}
		cases := map[string][]string{
			"many fields":       slices.Concat(valid, manyFields),
			"too many fields":   slices.Concat(valid, manyFields, manyFields),
			"connection":        append(slices.Clone(valid), "connection", "close"),
			"upper-case name":   append(slices.Clone(valid), "Name", ""),
			"control character": append(slices.Clone(valid), "name", "\n"),
			"large subtype":     append(slices.Clone(valid), "content-type", "application/grpc+"+large),
			"unknown pseudo":    append([]string{":status", "200"}, valid...),
			"no authority":      slices.Concat(valid[:6], valid[8:16], valid[18:]),
		}
		for index := 0; index < len(valid); index += 2 {
			name := valid[index]
			cases["large "+name] = slices.Concat(valid[:index+1], []string{large}, valid[index+2:])
			cases["repeated "+name] = slices.Concat(valid[:index+2], []string{name, large}, valid[index+2:])
			cases["missing "+name] = slices.Concat(valid[:index], valid[index+2:])
		}
		for description, fields := range cases {
			c, initialWork := f.dialWithoutWindow(), f.sumChargedWork()
			streamID, headerBytes := c.sendFields(fields...)
			if actual := c.readUntilEnd(streamID); actual > maxRefusalBytes {
				t.Errorf("%s with the token %.7s: the refusal has %d bytes, expected at most %d", description, token, actual, maxRefusalBytes)
			}
			expected := tenantlimit.CallWork + time.Duration(max(min(headerBytes, maxHeaderBytes)-usualHeaderBytes, 0))*tenantlimit.TextByteWork
			if actual := f.sumChargedWork() - initialWork; actual < expected {
				t.Errorf("%s with the token %.7s: work = %v, expected at least %v", description, token, actual, expected)
			}
			must(0, c.socket.Close())
		}
	}
}

func TestEachFrameTypeIsChargedByItsSize(t *testing.T) {
	const frameCount, maxPayloadBytes, unknownType = 100, 16 << 10, http2.FrameContinuation + 1
	f := startFixture(t)
	payloads := map[http2.FrameType][]byte{
		http2.FramePriority: make([]byte, 5), http2.FrameRSTStream: make([]byte, 4), http2.FramePing: make([]byte, 8),
		http2.FrameWindowUpdate: {0, 0, 0, 1}, http2.FrameSettings: bytes.Repeat([]byte{0, 4, 0, 0, 0, 1}, maxPayloadBytes/6),
	}
	for _, token := range []string{"invalid", f.createToken("alpha", "read").Token} {
		for frameType := range unknownType + 1 {
			if frameType == http2.FrameHeaders || frameType == http2.FrameContinuation { // See the test of header faults.
				continue
			}
			c := f.dialWithoutWindow()
			c.token = token
			streamID, flags, payload := c.sendHeaders(fairlogv1.LogService_AppendStream_FullMethodName), http2.Flags(0), payloads[frameType]
			c.readUntilEnd(streamID)
			if payload == nil {
				payload = make([]byte, maxPayloadBytes)
			}
			switch frameType {
			case http2.FramePing:
				streamID, flags = 0, http2.FlagPingAck
			case http2.FrameSettings, http2.FrameGoAway:
				streamID = 0
			default:
			}
			go func() { _, _ = io.Copy(io.Discard, c.socket) }()
			initialWork := f.sumChargedWork()
			for range frameCount {
				must(0, c.WriteRawFrame(frameType, flags, streamID, payload))
			}
			expected := frameCount * max(tenantlimit.FrameWork, time.Duration(len(payload))*tenantlimit.ByteWork)
			if token == "invalid" { // The first frames are free.
				for range 10 * frameCount * len(payloads[frameType]) / len(payload) {
					_ = c.WriteRawFrame(frameType, flags, streamID, payload)
				}
			}
			f.waitUntil(fmt.Sprintf("the %v frames with the token %.7s are charged", frameType, token), func() bool { return f.sumChargedWork()-initialWork >= expected })
			must(0, c.socket.Close())
		}
	}
}

func TestNewWindowSizeIsChargedForEachStream(t *testing.T) {
	const streamCount, frameCount = 500, 200
	f := startFixture(t)
	c, account := f.dialWithoutWindow(), f.getLeaderAccount("alpha")
	go func() { _, _ = io.Copy(io.Discard, c.socket) }()
	for range streamCount {
		c.sendHeaders(fairlogv1.LogService_AppendStream_FullMethodName)
	}
	f.waitUntil("the streams are open", func() bool { return account.GetHolder(tenantlimit.Calls).GetUsed() == streamCount })
	var frames bytes.Buffer
	for index := range uint32(frameCount) {
		must(0, http2.NewFramer(&frames, nil).WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: index + 1}))
	}
	expected := account.GetTotalWork() + frameCount*streamCount*tenantlimit.FieldWork
	must(c.socket.Write(frames.Bytes()))
	f.waitUntil("the visits of the streams are charged", func() bool { return account.GetTotalWork() >= expected })
}

var wildcardPattern = regexp.MustCompile(`\{\w+(\.\.\.)?\}`)

// sendRawHTTP sends a request line as it is, which an http.Client would check.
func (f *fixture) sendRawHTTP(method, target, token, fields, body string) (statusCode, bodyBytes int) {
	socket := must(net.Dial("tcp", f.leader.httpAddress))
	defer func() { _ = socket.Close() }()
	must(fmt.Fprintf(socket, "%s %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n%sContent-Length: %d\r\n\r\n%s", method, target, token, fields, len(body), body))
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	must(0, err)
	defer func() { _ = response.Body.Close() }()
	return response.StatusCode, len(must(io.ReadAll(response.Body)))
}

func TestEachHTTPRequestIsChargedBySizeAndIsNotRepeated(t *testing.T) {
	const fieldCount = 1000
	f := startFixture(t)
	large, fields := strings.Repeat("x", 4000), strings.Repeat("A:\r\n", fieldCount)
	requests := [][2]string{{"OPTIONS", "*"}, {"CONNECT", "node:1"}, {"POST", "/healthz"}, {"GET", "http://node"}}
	for pattern := range f.leader.listHTTPRoutes() {
		method, path, _ := strings.Cut(pattern, "/")
		method, path = cmp.Or(strings.TrimSpace(method), "GET"), "/"+wildcardPattern.ReplaceAllString(path, large[:len(large)/2])
		for _, target := range []string{path, path + "?" + large, path + "/", path[:max(strings.LastIndex(path, "/"), 1)], "/" + path, path + "/.."} {
			requests = append(requests, [2]string{method, target})
		}
	}
	for _, token := range []string{"invalid", f.createToken("alpha", "read").Token} {
		for _, request := range requests {
			initialWork := f.sumChargedWork()
			statusCode, bodyBytes := f.sendRawHTTP(request[0], request[1], token, fields, `{"`+large+`": 1}`)
			if statusCode < http.StatusBadRequest || bodyBytes > maxRefusalBytes {
				t.Errorf("%.60s with the token %.7s: status %d with %d bytes, expected a refusal of at most %d", request, token, statusCode, bodyBytes, maxRefusalBytes)
			}
			if actual, expected := f.sumChargedWork()-initialWork, tenantlimit.CallWork+2*fieldCount*tenantlimit.FieldWork; actual < expected {
				t.Errorf("%.60s with the token %.7s: work = %v, expected at least %v", request, token, actual, expected)
			}
		}
	}
}

func TestStreamNameWithAnEmptyOrDotSegmentIsNotRedirected(t *testing.T) {
	f := startFixture(t)
	for _, name := range []string{"accounts//alice", "/alice", "accounts/../alice", "accounts/."} {
		if actual := f.callHTTP(f.leader, f.adminToken, "GET /v1/tenants/alpha/streams/"+name, "").statusCode; actual != http.StatusBadRequest {
			t.Errorf("status for the stream %q = %d, expected %d", name, actual, http.StatusBadRequest)
		}
	}
}

func TestBodyWithoutATokenIsCharged(t *testing.T) {
	const bodyBytes = 200 << 10
	f := startFixture(t)
	for range 10 { // Each connection has handshakeWork free.
		f.sendRawHTTP("POST", "/v1/tenants", "invalid", "", strings.Repeat("x", bodyBytes))
	}
	f.waitUntil("the bodies are charged", func() bool {
		return f.leader.limiter.GetFrameAccount().GetTotalWork() >= bodyBytes*tenantlimit.RefusalByteWork
	})
}
