package server

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
)

func TestOnlyABodyWithAValidTokenOutlastsTheHandshakeTimeout(t *testing.T) {
	t.Parallel()
	const body = `{"name": "gamma"}`
	f := startFixture(t)
	sendHeaders := func(route, token string) net.Conn {
		socket := must((&net.Dialer{}).DialContext(t.Context(), "tcp", f.leader.httpAddress))
		t.Cleanup(func() { _ = socket.Close() })
		must(0, socket.SetDeadline(time.Now().Add(testTimeout)))
		must(fmt.Fprintf(socket, "%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", route, token, len(body)))
		return socket
	}
	expectStatus := func(socket net.Conn, expected int) {
		response, err := http.ReadResponse(bufio.NewReader(socket), nil)
		if err != nil {
			t.Fatalf("error = %v, expected status %d", err, expected)
		}
		if _ = response.Body.Close(); response.StatusCode != expected {
			t.Errorf("status = %d, expected %d", response.StatusCode, expected)
		}
	}
	valid, invalid, anonymous := sendHeaders("POST /v1/tenants", f.adminToken), sendHeaders("POST /v1/tenants", "x"), sendHeaders("GET /healthz", "x")
	expectStatus(sendHeaders("POST /v1/tenants?timeout=x", f.adminToken), http.StatusBadRequest)
	expectStatus(invalid, http.StatusUnauthorized)
	expectStatus(anonymous, http.StatusOK)
	must(fmt.Fprint(valid, body))
	expectStatus(valid, http.StatusOK)
}

func TestHTTPHeadersAreLimitedToMaxHeaderBytes(t *testing.T) {
	const prefix, suffix = "GET /healthz HTTP/1.0\r\nX: ", "\r\n\r\n"
	f := startFixture(t)
	for sizeBytes, expected := range map[int]string{maxHeaderBytes: " 200 ", maxHeaderBytes + 1: " 431 "} {
		socket := must((&net.Dialer{}).DialContext(t.Context(), "tcp", f.leader.httpAddress))
		t.Cleanup(func() { _ = socket.Close() })
		must(fmt.Fprint(socket, prefix+strings.Repeat("a", sizeBytes-len(prefix+suffix))+suffix))
		if line := must(bufio.NewReader(socket).ReadString('\n')); !strings.Contains(line, expected) {
			t.Errorf("status line = %q for %d bytes, expected %q", line, sizeBytes, expected)
		}
	}
}

func TestUnfinishedGRPCHeadersEndAtTheHandshakeTimeout(t *testing.T) {
	f := startFixture(t)
	for _, frame := range []string{"\x00\x00\x01\x01\x00\x00\x00\x00\x01\x83", "\x00\x00\x02\x01\x04\x00\x00\x00\x01\x83"} {
		socket := must((&net.Dialer{}).DialContext(t.Context(), "tcp", f.leader.grpcAddress))
		t.Cleanup(func() { _ = socket.Close() })
		must(fmt.Fprint(socket, http2.ClientPreface))
		must(0, http2.NewFramer(socket, nil).WriteSettings())
		must(fmt.Fprint(socket, frame))
		readErrors := make(chan error, 1)
		go func() { readErrors <- getError(io.Copy(io.Discard, socket)) }()
		f.waitUntil("the connection is closed", func() bool {
			f.leader.sweepConnections(time.Now().Add(handshakeTimeout))
			return len(readErrors) > 0
		})
	}
}
