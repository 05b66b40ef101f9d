package directhttp

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"
)

const (
	getRequest  = "GET /a?b=c HTTP/1.1\r\nHost: h\r\n\r\n"
	postRequest = "POST /a%2Fb HTTP/1.1\r\nhost: h:1\r\nconnection: keep-alive\r\nX-Name:  a b \r\nContent-Length: 3\r\n\r\nabc"
	idleTimeout = time.Minute
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// fixture is a server and one connection, in simulated time.
type fixture struct {
	server                     *http.Server
	socket                     net.Conn
	reader                     *bufio.Reader
	unblock                    chan struct{}
	directCount, canceledCount atomic.Int32
}

// ServeHTTP describes the request in its response.
func (f *fixture) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	if SetCancel(writer, cancel) {
		f.directCount.Add(1)
	}
	body, err := io.ReadAll(request.Body)
	text := fmt.Sprintf("%s %q %q %q %q %q %v", request.Method, request.RequestURI, request.URL, request.Host, request.Header, body, err != nil)
	switch request.URL.Path {
	case "/block":
		select {
		case <-f.unblock:
		case <-ctx.Done():
			f.canceledCount.Add(1)
		}
	case "/chunks":
		_, _ = io.WriteString(writer, strings.Repeat(text, 2000))
		return
	case "/panic":
		panic(http.ErrAbortHandler)
	}
	writer.Header().Set("Content-Length", strconv.Itoa(len(text)))
	_, _ = io.WriteString(writer, text)
}

func runFixture(t *testing.T, isDirect bool, test func(*fixture)) {
	synctest.Test(t, func(*testing.T) {
		f, listener, errorLog := &fixture{unblock: make(chan struct{})}, bufconn.Listen(1<<20), log.New(io.Discard, "", 0)
		direct := NewServer(Config{
			Handler: f, IsDirect: func(request *http.Request) bool { return isDirect && request.URL.Path != "/library" },
			HoldTimeout: time.Millisecond, IdleTimeout: idleTimeout, SendTimeout: time.Minute, ErrorLog: errorLog,
		})
		f.server = &http.Server{Handler: direct, ReadTimeout: 10 * time.Second, IdleTimeout: idleTimeout, ErrorLog: errorLog}
		go func() { _ = f.server.Serve(listener) }()
		go func() { _ = f.server.Serve(direct) }()
		f.socket = must(listener.Dial())
		f.reader = bufio.NewReader(f.socket)
		defer time.Sleep(time.Hour)
		defer direct.Wait()
		defer func() { _, _ = f.socket.Close(), f.server.Close() }()
		f.send(getRequest)
		f.readResponse()
		test(f)
	})
}

func (f *fixture) send(text string) {
	_, _ = io.WriteString(f.socket, text)
	synctest.Wait()
}

// readResponse returns "" once the connection has ended.
func (f *fixture) readResponse() string {
	response, err := http.ReadResponse(f.reader, nil)
	if err != nil {
		return ""
	}
	body, _ := io.ReadAll(response.Body)
	_ = response.Body.Close()
	return fmt.Sprintf("%s close=%t %s", response.Status, response.Close, body)
}

// recordResponses sends input in pieces of pieceBytes, with delay between them.
func recordResponses(t *testing.T, isDirect bool, input string, pieceBytes int, delay time.Duration) (responses []string, directCount int) {
	runFixture(t, isDirect, func(f *fixture) {
		for piece := range slices.Chunk([]byte(input), pieceBytes) {
			f.send(string(piece))
			time.Sleep(delay)
		}
		for response := f.readResponse(); response != ""; response = f.readResponse() {
			responses = append(responses, response)
		}
		directCount = int(f.directCount.Load())
	})
	return responses, directCount
}

var otherRequests = []string{
	"GET /library HTTP/1.1\r\nHost: h\r\n\r\n",
	"GET /chunks HTTP/1.1\r\nHost: h\r\n\r\n",
	"POST /a HTTP/1.1\r\nHost: h\r\nContent-Length: 9\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n",
	"POST /a HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\nContent-Length: 1\r\n\r\na",
	"POST /a HTTP/1.1\r\nHost: h\r\nContent-Length: 9000\r\n\r\n" + strings.Repeat("a", 9000),
	"POST /a HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\na",
	"GET /a HTTP/1.1\r\nHost: h\r\nX: " + strings.Repeat("a", maxHeadBytes) + "\r\n\r\n",
	"GET /a HTTP/1.1\r\nHost: h\r\nX: a\r\n b\r\nPragma: no-cache\r\n\r\n",
	"GET /a HTTP/1.1\nHost: h\n\n",
	"GET http://other/a HTTP/1.1\r\nHost: h\r\n\r\n",
}

func TestPipelinedRequestsChangeServersWithoutLosingAByte(t *testing.T) {
	input := postRequest + strings.Join(otherRequests, getRequest+postRequest) + getRequest + postRequest
	expected, _ := recordResponses(t, false, input, len(input), 0)
	for _, pieceBytes := range []int{len(input), 1000, 7} {
		for _, delay := range []time.Duration{0, time.Millisecond / 3} {
			actual, directCount := recordResponses(t, true, input, pieceBytes, delay)
			if !slices.Equal(actual, expected) || delay == 0 && directCount <= len(otherRequests) {
				t.Errorf("pieces of %d bytes after %v: %d direct requests and the responses %.200q, expected %.200q", pieceBytes, delay, directCount, actual, expected)
			}
		}
	}
}

func FuzzParserAgreesWithServer(f *testing.F) {
	for _, request := range append([]string{
		getRequest, postRequest, "GET /a HTTP/1.1\r\n\r\n", "GET /a HTTP/1.0\r\nHost: h\r\n\r\n", "GET /a HTTP/1.1\r\nHost: h\r\nHost: i\r\n\r\n",
		"GET /a HTTP/1.1\r\nHost: h\r\nConnection: x, close\r\n\r\n", "GET /a HTTP/1.1\r\nHost: h\r\nContent-Length : 1\r\n\r\na",
		"GET /a HTTP/1.1\r\nHost: h\r\nContent-Length: +1\r\n\r\na", "GET /a HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nab",
		"GET /a HTTP/1.1\r\nHost: h\r\nX: a\nContent-Length: 1\r\n\r\na", postRequest + "\r\n", "GET /panic HTTP/1.1\r\nHost: h\r\n\r\n",
	}, otherRequests...) {
		f.Add(request + getRequest)
	}
	f.Fuzz(func(t *testing.T, input string) {
		if strings.Contains(input, "lock") || len(input) > 1<<15 {
			return
		}
		expected, _ := recordResponses(t, false, input, len(input)+1, 0)
		actual, _ := recordResponses(t, true, input, len(input)+1, 0)
		// A request that stops within its first four bytes gets status 400 only if it is the first of an http.Server's connection.
		if len(actual) == len(expected)+1 && strings.HasPrefix(actual[len(expected)], "400 ") {
			actual = actual[:len(expected)]
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("responses = %.300q, expected %.300q", actual, expected)
		}
	})
}

const blockedRequest = "GET /block HTTP/1.1\r\nHost: h\r\n\r\n"

func TestDisconnectionCancelsADirectRequest(t *testing.T) {
	runFixture(t, true, func(f *fixture) {
		f.send(blockedRequest)
		time.Sleep(2 * idleTimeout)
		if actual := f.canceledCount.Load(); actual != 0 {
			t.Errorf("canceled requests before the disconnection = %d, expected 0", actual)
		}
		must(0, f.socket.Close())
		if synctest.Wait(); f.canceledCount.Load() != 1 || f.directCount.Load() != 1 {
			t.Errorf("%d canceled and %d direct requests, expected 1 of each", f.canceledCount.Load(), f.directCount.Load())
		}
	})
}

func TestRequestThatFollowsASlowOneIsComplete(t *testing.T) {
	runFixture(t, true, func(f *fixture) {
		f.send(blockedRequest)
		time.Sleep(time.Second)
		f.send(postRequest)
		close(f.unblock)
		if _, actual := f.readResponse(), f.readResponse(); !strings.HasPrefix(actual, "200 OK close=false POST") {
			t.Errorf("second response = %q, expected that of the POST", actual)
		}
	})
}

func TestIdleTimeoutStartsAtEachRequest(t *testing.T) {
	runFixture(t, true, func(f *fixture) {
		for range 3 {
			time.Sleep(idleTimeout * 9 / 10)
			if f.send(getRequest); f.readResponse() == "" {
				t.Error("the connection has ended before the idle timeout")
			}
		}
		if startTime := time.Now(); f.readResponse() != "" || time.Since(startTime) != idleTimeout {
			t.Errorf("the connection ended after %v, expected %v", time.Since(startTime), idleTimeout)
		}
	})
}

func TestShutdownAnswersARunningRequestAndClosesAnIdleConnection(t *testing.T) {
	for request, expected := range map[string]string{blockedRequest: "200 OK close=true", "": ""} {
		runFixture(t, true, func(f *fixture) {
			f.send(request)
			must(0, f.server.Shutdown(context.Background()))
			close(f.unblock)
			startTime := time.Now()
			if actual := f.readResponse(); !strings.HasPrefix(actual, expected) || f.readResponse() != "" || time.Since(startTime) > 0 {
				t.Errorf("response = %q and the end after %v, expected %q and the end at once", actual, time.Since(startTime), expected)
			}
		})
	}
}
