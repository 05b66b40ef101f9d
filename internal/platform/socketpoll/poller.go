// Package socketpoll serves the small messages of many TCP sockets in batches, on few goroutines.
//
// With a goroutine for each socket, each message costs a wake-up, a read that finds nothing, and cache misses on that goroutine's
// stack, and no later step can batch. Here a socket's reader parks it between two messages. The workers of a [Poller] then read it
// without blocking, and resume the reader for whatever needs a wait. See journal/polled-streams.md.
package socketpoll

import (
	"fmt"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// BatchSize is the most sockets that a worker takes at once. A further worker starts only when a batch is full,
// so the batches grow with the load, and no timer delays a message.
const BatchSize = 32

// Poller is an epoll instance and its workers. It is safe for concurrent use.
type Poller struct {
	events          eventSet
	newHandler      func() Handler
	maxBacklogBytes int
	maxWorkerCount  int32
	workerCount     atomic.Int32
	workerGroup     sync.WaitGroup
	workerPool      sync.Pool // Of *worker.

	mutex    sync.RWMutex
	sockets  []*Socket // By descriptor.
	isClosed bool
}

// Handler serves parked sockets that may have data. It must not block. For each one, it reads until ErrWouldBlock or calls
// Socket.RequestReader. It owns them until it returns, and has one caller at a time.
// The worker then releases the sockets, and runs the tasks in the result.
type Handler func(sockets []*Socket) []Task

// Task is work that should not block, but may. After taskTimeout, another goroutine continues as its worker.
type Task interface{ Run() }

const taskTimeout = 2 * time.Millisecond

// event is a change of a socket's state.
type event struct {
	descriptor           int
	isReadable, isHungUp bool
}

type worker struct {
	handle  Handler
	events  eventBuffer
	changed []*Socket
	owned   []*Socket
	tasks   []Task
	// taskTimer runs takeOver. Each goroutine of the worker has its own.
	taskTimer *time.Timer
	// isFirst is set in the one worker that waits for events. Any other ends after a batch that is not full.
	isFirst, isFull bool
}

// New starts a Poller. It returns errors.ErrUnsupported on a system without epoll. A Socket's Write fails at a backlog
// of maxBacklogBytes, which bounds a writer that does not call AwaitSent, such as that of TLS key updates.
func New(maxBacklogBytes int, newHandler func() Handler) (*Poller, error) {
	events, err := openEventSet()
	if err != nil {
		return nil, fmt.Errorf("create a poller: %w", err)
	}
	p := &Poller{events: events, newHandler: newHandler, maxBacklogBytes: maxBacklogBytes, maxWorkerCount: GetMaxWorkerCount()}
	p.workerCount.Store(1)
	p.startWorker(true)
	return p, nil
}

// GetMaxWorkerCount returns how many workers may read, or write, at once. They leave processors to other goroutines.
func GetMaxWorkerCount() int32 { return int32(max(runtime.GOMAXPROCS(0)/2, 1)) }

// Close waits for the workers. The caller must close each Socket.
func (p *Poller) Close() {
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	p.events.interruptWaits()
	p.workerGroup.Wait()
	p.events.close()
}

// Adopt returns a Socket that continues connection, which must be idle. The caller then closes connection, so that Go's poller
// gets no event for it. owner becomes Socket.Owner.
func (p *Poller) Adopt(connection *net.TCPConn, owner any) (*Socket, error) {
	descriptor, err := duplicateSocket(connection)
	if err != nil {
		return nil, fmt.Errorf("duplicate a socket: %w", err)
	}
	s := newSocket(descriptor, owner)
	s.poller = p
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err = net.ErrClosed; !p.isClosed {
		err = p.events.addSocket(descriptor)
	}
	if err != nil {
		closeDescriptor(descriptor)
		return nil, fmt.Errorf("add a socket to the poller: %w", err)
	}
	if missingCount := descriptor + 1 - len(p.sockets); missingCount > 0 {
		p.sockets = append(p.sockets, make([]*Socket, missingCount)...)
	}
	p.sockets[descriptor] = s
	return s, nil
}

func (p *Poller) removeSocket(descriptor int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sockets[descriptor] = nil; !p.isClosed {
		p.events.removeSocket(descriptor) // A child process can have a duplicate until its exec.
	}
}

func (p *Poller) startWorker(isFirst bool) {
	w, ok := p.workerPool.Get().(*worker)
	if !ok {
		w = &worker{handle: p.newHandler()}
	}
	w.isFirst, w.isFull = isFirst, true
	p.workerGroup.Add(1)
	go p.runWorker(w)
}

func (p *Poller) runWorker(w *worker) {
	for {
		if isReplaced := p.runTasks(w); isReplaced {
			return
		}
		if !w.isFirst && !w.isFull || !p.serveBatch(w) {
			break
		}
	}
	p.workerPool.Put(w)
	p.workerCount.Add(-1)
	p.workerGroup.Done()
}

// runTasks reports whether another goroutine has taken w over.
func (p *Poller) runTasks(w *worker) (isReplaced bool) {
	for len(w.tasks) > 0 {
		if w.taskTimer == nil {
			w.taskTimer = time.AfterFunc(time.Hour, func() { p.takeOver(w) })
		}
		task, timer := w.tasks[0], w.taskTimer
		w.tasks[0], w.tasks = nil, w.tasks[1:]
		timer.Reset(taskTimeout)
		if task.Run(); !timer.Stop() {
			return true
		}
	}
	return false
}

func (p *Poller) takeOver(w *worker) {
	w.taskTimer = nil
	p.runWorker(w)
}

// serveBatch returns false once the Poller is closed.
func (p *Poller) serveBatch(w *worker) bool {
	events := p.events.collectEvents(&w.events, w.isFirst)
	if isClosed := p.findSockets(w, events); isClosed {
		return false
	}
	if w.isFull = len(events) == BatchSize; w.isFull {
		p.addWorker()
	}
	w.applyEvents(events)
	w.serveSockets()
	return true
}

func (p *Poller) addWorker() {
	if count := p.workerCount.Load(); count < p.maxWorkerCount && p.workerCount.CompareAndSwap(count, count+1) {
		p.startWorker(false)
	}
}

// findSockets sets w.changed. An event of a closed socket can reach the next one with its descriptor, which then only reads once more.
func (p *Poller) findSockets(w *worker, events []event) (isClosed bool) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.isClosed {
		return true
	}
	for _, changed := range events {
		w.changed = append(w.changed, p.sockets[changed.descriptor])
	}
	return false
}

func (w *worker) applyEvents(events []event) {
	prefetchSockets(w.changed)
	for index, s := range w.changed {
		if s == nil {
			continue
		}
		s.sendBacklog()
		if events[index].isReadable && s.markReadable(events[index].isHungUp) {
			w.owned = append(w.owned, s)
		}
	}
	clear(w.changed)
	w.changed = w.changed[:0]
}

// serveSockets leaves a socket that has received more data meanwhile to its reader, so that busy sockets cannot enlarge the batches.
func (w *worker) serveSockets() {
	if len(w.owned) == 0 {
		return
	}
	w.tasks = w.handle(w.owned)
	for _, s := range w.owned {
		if s.needsReader || !s.tryPark() {
			s.resumeReader()
		}
	}
	clear(w.owned)
	w.owned = w.owned[:0]
}
