package client_test

import (
	"encoding/base64"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// startDriverBehindProxy sets https_proxy to a proxy that opens tunnels if isAnswering, and otherwise answers nothing.
// The result receives its first request.
func (s *scenario) startDriverBehindProxy(isAnswering bool) <-chan *http.Request {
	requests := make(chan *http.Request, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		connection, buffer, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			return
		}
		defer func() { _ = connection.Close() }()
		select {
		case requests <- request:
		default:
		}
		if !isAnswering {
			_, _ = io.Copy(io.Discard, buffer)
		} else if node, err := net.Dial("tcp", request.Host); err == nil {
			defer func() { _ = node.Close() }()
			_, _ = io.WriteString(connection, "HTTP/1.1 200 OK\r\n\r\n")
			go func() { _, _ = io.Copy(connection, node) }()
			_, _ = io.Copy(node, buffer)
		}
	}))
	s.t.Cleanup(proxy.Close)
	variables := []string{"https_proxy=http://user:password@" + proxy.Listener.Addr().String(), "no_proxy="}
	s.driver = startDriverWithEnvironment(s.t, variables, s.nodes[3].address)
	return requests
}

func requireProxyRequest(t *testing.T, requests <-chan *http.Request) {
	t.Helper()
	if driverCommand == "" { // Go uses no proxy for a loopback address.
		return
	}
	select {
	case request := <-requests:
		requireEqual(t, "Proxy-Authorization", request.Header.Get("Proxy-Authorization"), "Basic "+base64.StdEncoding.EncodeToString([]byte("user:password")))
	case <-time.After(driverTimeout):
		t.Fatalf("the proxy has received no request in %v", driverTimeout)
	}
}
