package socketpoll

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// receiver collects what the reader and the handlers of a socket read.
type receiver struct {
	data         []byte
	random       *rand.Rand
	handledBytes int
}

// readAvailable returns ErrWouldBlock, or another error, or nil at random before the socket is empty.
func (r *receiver) readAvailable(s *Socket) error {
	for r.random.IntN(8) > 0 {
		buffer := make([]byte, 1+r.random.IntN(3000))
		byteCount, err := s.Read(buffer)
		if r.data = append(r.data, buffer[:byteCount]...); err != nil {
			return err
		}
	}
	return nil
}

func handleSockets(sockets []*Socket) []Task {
	for _, s := range sockets {
		r := s.Owner.(*receiver)
		previousBytes := len(r.data)
		if err := r.readAvailable(s); !errors.Is(err, ErrWouldBlock) {
			s.RequestReader()
		}
		r.handledBytes += len(r.data) - previousBytes
	}
	return nil
}

// runReader returns the error that ends the input.
func (r *receiver) runReader(s *Socket) error {
	for {
		s.IsNonblocking = r.random.IntN(4) > 0
		if err := r.readAvailable(s); errors.Is(err, ErrWouldBlock) {
			s.Park()
		} else if err != nil {
			return err
		}
	}
}

func startPoller(t *testing.T) *Poller {
	p := must(New(64<<10, func() Handler { return handleSockets }))
	t.Cleanup(p.Close)
	return p
}

func connectSocket(t *testing.T, p *Poller, seed uint64) (*Socket, *receiver, *net.TCPConn) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = listener.Close() }()
	client, accepted := must(net.Dial("tcp", listener.Addr().String())), must(listener.Accept()).(*net.TCPConn)
	must(0, accepted.SetWriteBuffer(32<<10))
	r := &receiver{random: rand.New(rand.NewPCG(seed, 0))}
	s := must(p.Adopt(accepted, r))
	must(0, accepted.Close())
	t.Cleanup(func() {
		s.Close()
		_ = client.Close()
	})
	return s, r, client.(*net.TCPConn)
}

func makeData(seed uint64, sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	must(rand.NewChaCha8([32]byte{byte(seed)}).Read(data))
	return data
}

// The last data and the end of the input often share an event.
func TestReadersAndHandlersGetEveryByteInOrderAndTheEnd(t *testing.T) {
	p := startPoller(t)
	var group sync.WaitGroup
	var handledBytes atomic.Int64
	for seed := range uint64(4 * BatchSize) {
		s, r, client := connectSocket(t, p, seed)
		expected := makeData(seed, 50_000)
		group.Go(func() {
			for piece := range slices.Chunk(expected, 300+int(seed)*20) {
				time.Sleep(time.Duration(piece[0]%3) * time.Millisecond / 2)
				must(client.Write(piece))
			}
			must(0, client.CloseWrite())
		})
		group.Go(func() {
			if err := r.runReader(s); !errors.Is(err, io.EOF) || !bytes.Equal(r.data, expected) {
				t.Errorf("seed %d: read %d bytes and %v, expected the %d sent bytes and EOF", seed, len(r.data), err, len(expected))
			}
			handledBytes.Add(int64(r.handledBytes))
		})
	}
	if group.Wait(); handledBytes.Load() == 0 {
		t.Error("the handlers read 0 bytes, expected some")
	}
}

// fillSocket writes until the kernel has no room, and returns what it has written.
func fillSocket(s *Socket) (written []byte) {
	for seed := uint64(0); !s.HasBacklog(); seed++ {
		piece := makeData(seed, 10_000)
		must(s.Write(piece))
		written = append(written, piece...)
	}
	return written
}

func TestBacklogIsSentInOrderOnceThePeerReads(t *testing.T) {
	s, _, client := connectSocket(t, startPoller(t), 0)
	expected := append(fillSocket(s), "last"...)
	must(s.Write([]byte("last")))
	actual := make([]byte, len(expected))
	if must(io.ReadFull(client, actual)); !bytes.Equal(actual, expected) {
		t.Errorf("the %d received bytes differ from the written ones", len(actual))
	}
	if err := s.AwaitSent(); err != nil {
		t.Errorf("AwaitSent = %v, expected nil", err)
	}
}

func TestBacklogIsBounded(t *testing.T) {
	s, _, _ := connectSocket(t, startPoller(t), 0)
	for range 1000 {
		if _, err := s.Write(make([]byte, 10_000)); errors.Is(err, errBacklogFull) {
			return
		}
	}
	t.Errorf("10 MB were accepted for a peer that does not read, expected %v", errBacklogFull)
}

func TestCloseEndsEveryWait(t *testing.T) {
	p := startPoller(t)
	for seed := range uint64(20) {
		s, r, client := connectSocket(t, p, seed)
		var group sync.WaitGroup
		group.Go(func() {
			if err := r.runReader(s); !errors.Is(err, net.ErrClosed) {
				t.Errorf("seed %d: read error = %v, expected %v", seed, err, net.ErrClosed)
			}
		})
		group.Go(func() {
			var err error
			for err == nil {
				_, _ = s.Write(make([]byte, 10_000))
				err = s.AwaitSent()
			}
			if !errors.Is(err, net.ErrClosed) {
				t.Errorf("seed %d: AwaitSent = %v, expected %v", seed, err, net.ErrClosed)
			}
		})
		time.Sleep(time.Duration(seed) * 100 * time.Microsecond)
		s.Close()
		group.Wait()
		must(io.Copy(io.Discard, client))
	}
}

func TestQueueHandlesEachItemOnceOnFewWorkers(t *testing.T) {
	const producerCount, itemCount = 4, 20_000
	var handleCounts [itemCount]atomic.Int32
	var workers, producers sync.WaitGroup
	var runningCount atomic.Int32
	q := NewQueue(func(items []int) {
		if count := runningCount.Add(1); count > GetMaxWorkerCount() {
			t.Errorf("%d workers are running, expected at most %d", count, GetMaxWorkerCount())
		}
		defer runningCount.Add(-1)
		for _, item := range items {
			handleCounts[item].Add(1)
		}
	}, workers.Go)
	for producerIndex := range producerCount {
		producers.Go(func() {
			for item := producerIndex; item < itemCount; item += producerCount {
				q.Add(item)
			}
		})
	}
	producers.Wait()
	workers.Wait()
	for item := range handleCounts {
		if actual := handleCounts[item].Load(); actual != 1 {
			t.Fatalf("item %d was handled %d times, expected once", item, actual)
		}
	}
}

type taskFunc func()

func (f taskFunc) Run() { f() }

func TestBlockedTaskDelaysNeitherTheNextTaskNorTheNextBatch(t *testing.T) {
	finished, released := make(chan struct{}), make(chan struct{})
	defer close(released)
	p := must(New(64<<10, func() Handler {
		return func(sockets []*Socket) []Task {
			if byteCount, _ := sockets[0].Read(make([]byte, 10)); byteCount == 0 {
				return nil
			}
			return []Task{taskFunc(func() { <-released }), taskFunc(func() { finished <- struct{}{} })}
		}
	}))
	defer p.Close()
	s, _, client := connectSocket(t, p, 0)
	go func() {
		for s.IsNonblocking = true; errors.Is(getError(s.Read(make([]byte, 1))), ErrWouldBlock); s.IsNonblocking = true {
			s.Park()
		}
	}()
	for s.state.Load() != stateParked {
		time.Sleep(time.Millisecond)
	}
	for range 3 {
		must(client.Write([]byte{1}))
		<-finished
	}
}

func getError(_ int, err error) error { return err }
