package server

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"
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
