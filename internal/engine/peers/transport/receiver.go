package transport

import (
	"errors"
	"io"
	"sync"
	"syscall"

	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
)

// receiveQueueBytes is the undelivered backlog at which a connection is no longer read.
const receiveQueueBytes = 4 << 20

// readBufferBytes is about the size whose copy costs as much as another read.
const readBufferBytes = 32 << 10

// receiver passes one connection's frames to the loop, with at most one event in the loop's queue.
type receiver struct {
	connection *connection
	transport  *TCP
	nodeID     uint32
	delivered  chan struct{}        // Signals that the loop has emptied frames.
	delivering []*bufferpool.Buffer // Accessed on the loop only.

	mutex       sync.Mutex
	frames      []*bufferpool.Buffer
	queuedBytes int
}

func newReceiver(c *connection) *receiver {
	return &receiver{connection: c, transport: c.link.transport, nodeID: c.link.nodeID, delivered: make(chan struct{}, 1)}
}

// receiveFrames reads until the connection ends, and posts all of its events.
func (r *receiver) receiveFrames() {
	t, c := r.transport, r.connection
	r.postEvent(Handler.HandleConnect)
	c.closeWithCause(r.readUntilError())
	switch cause := c.closeCause; {
	case c.isRetiring.Load() || errors.Is(cause, errRetired) || t.ctx.Err() != nil:
	case isClosedByPeer(cause) || errors.Is(cause, errReplaced):
		r.postEvent(Handler.HandleDisconnect)
	default:
		t.failures.logFailure("a peer connection failed", t.getAddress(r.nodeID), cause)
	}
}

func isClosedByPeer(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) ||
		errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

func (r *receiver) postEvent(event func(Handler, uint32)) {
	r.transport.options.Loop.Post(func() {
		if r.transport.canDeliver(r.nodeID) {
			event(r.transport.handler, r.nodeID)
		}
	})
}

func (r *receiver) readUntilError() error {
	c := r.connection
	reader := frameReader{stream: c, buffer: make([]byte, readBufferBytes), isPooled: c.link.class == Live, handleSignal: r.handleSignal}
	deliverFrames := r.deliverFrames
	var frames []*bufferpool.Buffer
	for {
		var err error
		frames, err = reader.readFrames(frames[:0])
		for _, frame := range frames {
			r.transport.handler.PrepareFrame(frame)
		}
		if len(frames) > 0 {
			c.wasUsed.Store(true)
			if wasEmpty := r.queueFrames(frames); wasEmpty {
				r.transport.options.Loop.PostAndRun(deliverFrames)
			}
			clear(frames)
		}
		if err != nil {
			return err
		}
		for r.isFull() {
			select {
			case <-r.delivered:
			case <-c.closed:
				return c.closeCause
			}
		}
	}
}

func (r *receiver) queueFrames(frames []*bufferpool.Buffer) (wasEmpty bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	wasEmpty = len(r.frames) == 0
	r.frames = append(r.frames, frames...)
	for _, frame := range frames {
		r.queuedBytes += cap(frame.Data) + sliceOverheadBytes
	}
	return wasEmpty
}

func (r *receiver) isFull() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.queuedBytes >= receiveQueueBytes
}

// deliverFrames runs on the loop.
func (r *receiver) deliverFrames() {
	r.mutex.Lock()
	r.delivering, r.frames, r.queuedBytes = r.frames, r.delivering[:0], 0
	r.mutex.Unlock()
	notifyChannel(r.delivered)
	if r.transport.canDeliver(r.nodeID) && !r.transport.closeIfOutdated(r.connection) {
		for _, frame := range r.delivering {
			r.transport.handler.HandleFrame(r.nodeID, frame)
		}
	}
	bufferpool.ReleaseAll(r.delivering)
}
