package socketpoll

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

// ErrWouldBlock is the result of a non-blocking Read without data. It is a timeout, so a tls.Conn stays usable.
var ErrWouldBlock = os.ErrDeadlineExceeded

var errBacklogFull = errors.New("the peer does not read the socket")

// The bits of Socket.state.
const (
	stateReadable = 1 << iota // An event has followed the last read that emptied the socket.
	stateHungUp               // No event may follow, so each read makes its system call.
	stateParked               // Neither the reader nor a worker owns the socket.
)

// Socket is a TCP socket of a Poller. One goroutine, its reader, calls Read and Park, and a Handler takes its place while it is parked.
// The other methods are safe for concurrent use.
type Socket struct {
	Owner any
	// IsNonblocking makes Read return ErrWouldBlock instead of waiting. It is set for a Handler.
	IsNonblocking bool

	needsReader bool
	state       atomic.Uint32
	descriptor  int        // -1 once it is closed. Changed under both mutexes.
	readMutex   sync.Mutex // Keeps the descriptor open.

	writeMutex sync.Mutex
	backlog    []byte // What Write has accepted and the kernel has not.
	writeError error
	sent       sync.Cond

	readable, resumed chan struct{}
	poller            *Poller
}

func newSocket(descriptor int, owner any) *Socket {
	s := &Socket{Owner: owner, descriptor: descriptor, readable: make(chan struct{}, 1), resumed: make(chan struct{}, 1)}
	s.sent.L = &s.writeMutex
	s.state.Store(stateReadable)
	return s
}

func prefetchSockets(sockets []*Socket) {
	var prefetcher cpucache.Prefetcher
	for _, s := range sockets {
		cpucache.AddValue(&prefetcher, s)
	}
	prefetcher.Run()
}

// Read implements io.Reader. It makes no system call while the socket is known to be empty.
func (s *Socket) Read(buffer []byte) (int, error) {
	for len(buffer) > 0 {
		state := s.state.Swap(0)
		if state == 0 {
			if s.IsNonblocking {
				return 0, ErrWouldBlock
			}
			<-s.readable
			continue
		}
		byteCount, err := s.receiveBytes(buffer)
		if errors.Is(err, syscall.EAGAIN) {
			continue
		}
		if err != nil || state&stateHungUp != 0 {
			s.state.Or(stateHungUp)
		} else if byteCount == len(buffer) {
			s.state.Or(stateReadable)
		}
		return byteCount, err
	}
	return 0, nil
}

func (s *Socket) receiveBytes(buffer []byte) (int, error) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if s.descriptor < 0 {
		return 0, net.ErrClosed
	}
	byteCount, err := receiveBytes(s.descriptor, buffer)
	if byteCount == 0 && err == nil {
		err = io.EOF
	}
	return byteCount, err
}

// HasUnreadBytes reports whether the kernel holds received data. It neither blocks nor takes any.
func (s *Socket) HasUnreadBytes() bool {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	return s.descriptor >= 0 && hasUnreadBytes(s.descriptor)
}

// Control calls use with the descriptor, unless the socket is closed. use must not block.
func (s *Socket) Control(use func(descriptor int)) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if s.descriptor >= 0 {
		use(s.descriptor)
	}
}

// Park leaves the socket to the Poller's handlers until one calls RequestReader, or it is closed. The last Read
// must have returned ErrWouldBlock. Park also returns if data has arrived since then, or arrives while a handler runs.
func (s *Socket) Park() {
	if s.IsNonblocking, s.needsReader = true, false; s.tryPark() {
		<-s.resumed
	}
	s.IsNonblocking = false
}

// RequestReader makes Park return after the running Handler.
func (s *Socket) RequestReader() { s.needsReader = true }

func (s *Socket) tryPark() bool { return s.state.CompareAndSwap(0, stateParked) }

func (s *Socket) resumeReader() { s.resumed <- struct{}{} }

// markReadable reports whether the socket was parked. The caller then owns it.
func (s *Socket) markReadable(isHungUp bool) (isOwned bool) {
	added := uint32(stateReadable)
	if isHungUp {
		added |= stateHungUp
	}
	previous := s.state.Load()
	for !s.state.CompareAndSwap(previous, previous&^stateParked|added) {
		previous = s.state.Load()
	}
	if previous&stateParked != 0 {
		return true
	}
	select {
	case s.readable <- struct{}{}:
	default:
	}
	return false
}

// Write implements io.Writer. It never blocks: the Poller sends what the kernel does not take at once.
func (s *Socket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	switch {
	case s.writeError != nil:
	case len(s.backlog) >= s.poller.maxBacklogBytes:
		s.failWrites(errBacklogFull)
	case len(s.backlog) > 0:
		s.backlog = append(s.backlog, data...)
	default:
		s.backlog = append(s.backlog, s.sendBytes(data)...)
	}
	if s.writeError != nil {
		return 0, s.writeError
	}
	return len(data), nil
}

// sendBytes returns what the kernel has no room for, or nil after an error. It requires writeMutex.
func (s *Socket) sendBytes(data []byte) (rest []byte) {
	for len(data) > 0 {
		byteCount, err := sendBytes(s.descriptor, data)
		if errors.Is(err, syscall.EAGAIN) { // Only this result makes the kernel report room.
			return data
		} else if err != nil {
			s.failWrites(err)
			break
		}
		data = data[byteCount:]
	}
	return nil
}

// failWrites requires writeMutex.
func (s *Socket) failWrites(err error) {
	s.backlog, s.writeError = nil, err
	s.sent.Broadcast()
}

func (s *Socket) sendBacklog() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if len(s.backlog) > 0 {
		if s.backlog = s.sendBytes(s.backlog); s.backlog == nil {
			s.sent.Broadcast()
		}
	}
}

// HasBacklog reports whether AwaitSent would wait.
func (s *Socket) HasBacklog() bool {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return len(s.backlog) > 0
}

// AwaitSent returns nil once the kernel has everything that Write has accepted.
func (s *Socket) AwaitSent() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	for len(s.backlog) > 0 {
		s.sent.Wait()
	}
	return s.writeError
}

// Close discards the backlog, and ends Read, Park and AwaitSent. It may be called more than once.
func (s *Socket) Close() {
	s.readMutex.Lock()
	s.writeMutex.Lock()
	descriptor := s.descriptor
	s.descriptor = -1
	s.failWrites(net.ErrClosed)
	s.writeMutex.Unlock()
	s.readMutex.Unlock()
	if descriptor < 0 {
		return
	}
	s.poller.removeSocket(descriptor)
	closeDescriptor(descriptor)
	if s.markReadable(true) {
		s.resumeReader()
	}
}
