// Package directhttp serves the small requests of an HTTP/1.1 connection without the per-request goroutine, timers
// and buffers of an http.Server, and with the same http.Handler.
//
// A [Server] hijacks a connection after the http.Server has answered a request that could have been direct. At the first
// request that is large, slow or unusual, it returns the connection with all bytes of that request. So only the
// http.Server performs handshakes, decodes chunks and refuses malformed requests. See journal/direct-path.md.
package directhttp

import (
	"io"
	"log"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// Config configures a Server.
type Config struct {
	// Handler must answer a direct request with a status that has a body, and must not retain or modify the request.
	Handler http.Handler
	// IsDirect reports whether a request may be direct.
	IsDirect func(*http.Request) bool
	// HoldTimeout is how long a request that has started may take to arrive, before the http.Server gets it.
	HoldTimeout time.Duration
	// IdleTimeout limits the wait for a request, and SendTimeout each write. They replace the deadlines of Handler.
	IdleTimeout, SendTimeout time.Duration
	ErrorLog                 *log.Logger
}

// Server is the Handler of an http.Server, and a net.Listener that the same http.Server must serve.
type Server struct {
	config   Config
	returned chan net.Conn
	closed   chan struct{}
	isClosed atomic.Bool
	running  sync.WaitGroup

	mutex       sync.Mutex
	connections map[*connection]struct{}
}

// NewServer returns a Server without connections.
func NewServer(config Config) *Server {
	return &Server{config: config, returned: make(chan net.Conn), closed: make(chan struct{}), connections: map[*connection]struct{}{}}
}

// ServeHTTP serves a request of the http.Server, and then takes its connection if the next request can follow directly.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if !s.isDirect(request) {
		s.config.Handler.ServeHTTP(writer, request)
		return
	}
	copied, body := *request, &io.LimitedReader{R: request.Body, N: request.ContentLength}
	copied.Body = countedBody{body, request.Body}
	s.config.Handler.ServeHTTP(writer, &copied)
	controller := http.NewResponseController(writer)
	if body.N > 0 || writer.Header().Get("Content-Length") == "" || controller.Flush() != nil {
		return
	}
	socket, buffers, err := controller.Hijack()
	if err != nil {
		return
	}
	pipelined, _ := buffers.Peek(buffers.Reader.Buffered())
	s.startConnection(rewindSocket(socket, pipelined), request.Method)
}

// countedBody is a request's body that counts its unread bytes.
type countedBody struct {
	io.Reader
	io.Closer
}

func (s *Server) isDirect(request *http.Request) bool {
	return request.ProtoMajor == 1 && request.ProtoMinor == 1 && !request.Close && request.Header["Expect"] == nil &&
		(request.Method == http.MethodGet || request.Method == http.MethodPost) &&
		request.ContentLength >= 0 && request.ContentLength <= maxBodyBytes && s.config.IsDirect(request)
}

func (s *Server) startConnection(socket *rewoundSocket, lastMethod string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed.Load() {
		go func() { _ = socket.Close() }() // The closure of TLS can block.
		return
	}
	c := newConnection(s, socket)
	s.connections[c] = struct{}{}
	s.running.Go(func() {
		isReturned := c.serveRequests(lastMethod)
		s.mutex.Lock()
		delete(s.connections, c)
		s.mutex.Unlock()
		if isReturned {
			s.returnSocket(c.detachSocket())
		} else {
			_ = socket.Close()
		}
	})
}

func (s *Server) returnSocket(socket net.Conn) {
	select {
	case s.returned <- socket:
	case <-s.closed:
		_ = socket.Close()
	}
}

// Accept returns the next connection whose request is not direct.
func (s *Server) Accept() (net.Conn, error) {
	select {
	case socket := <-s.returned:
		return socket, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

// Addr implements net.Listener.
func (s *Server) Addr() net.Addr { return new(net.TCPAddr) }

// Close closes each connection once its request is answered. It does not wait.
func (s *Server) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed.Swap(true) {
		close(s.closed)
		for c := range s.connections {
			c.interruptRead()
		}
	}
	return nil
}

// Wait returns when all connections have ended. It must follow Close.
func (s *Server) Wait() { s.running.Wait() }

// rewoundSocket returns bytes that were already read once more.
type rewoundSocket struct {
	net.Conn
	unread []byte
}

// rewindSocket copies unread. It does not nest, however often a connection changes its server.
func rewindSocket(socket net.Conn, unread []byte) *rewoundSocket {
	rewound := &rewoundSocket{Conn: socket, unread: append([]byte(nil), unread...)}
	if inner, ok := socket.(*rewoundSocket); ok {
		rewound.Conn, rewound.unread = inner.Conn, append(rewound.unread, inner.unread...)
	}
	return rewound
}

func (s *rewoundSocket) Read(buffer []byte) (int, error) {
	if len(s.unread) == 0 {
		s.unread = nil
		return s.Conn.Read(buffer)
	}
	byteCount := copy(buffer, s.unread)
	s.unread = s.unread[byteCount:]
	return byteCount, nil
}

// CloseWrite lets the http.Server end a response before it closes a connection with unread data.
func (s *rewoundSocket) CloseWrite() error {
	if closer, ok := s.Conn.(interface{ CloseWrite() error }); ok {
		return closer.CloseWrite()
	}
	return nil
}
