package transport

import (
	"errors"
	"io"
	"math/bits"
	"sync"
	"syscall"

	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

// receiveQueueBytes is the undelivered backlog at which a connection is no longer read.
const receiveQueueBytes = 4 << 20

// readBufferBytes is about the size whose copy costs as much as another read.
const readBufferBytes = 32 << 10

// receiver passes one connection's frames to the loops.
type receiver struct {
	connection *connection
	transport  *TCP
	nodeID     uint32
	delivered  chan struct{} // Signals that a loop has emptied its queue.

	mutex       sync.Mutex
	queues      []frameQueue // By loop index.
	queuedBytes int
}

// frameQueue has the frames for one loop, and at most one event in that loop's queue.
type frameQueue struct {
	frames     []*bufferpool.Buffer
	sizeBytes  int
	delivering []*bufferpool.Buffer // Accessed on the loop only.
	deliver    func()
}

func newReceiver(c *connection) *receiver {
	r := &receiver{connection: c, transport: c.link.transport, nodeID: c.link.nodeID, delivered: make(chan struct{}, 1)}
	for loopIndex := range r.transport.options.Loops {
		r.queues = append(r.queues, frameQueue{deliver: func() { r.deliverFrames(loopIndex) }})
	}
	return r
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
	r.transport.options.Loops[0].Post(func() {
		if r.transport.canDeliver(r.nodeID) {
			event(r.transport.handler, r.nodeID)
		}
	})
}

func (r *receiver) readUntilError() error {
	c := r.connection
	reader := frameReader{stream: c, buffer: make([]byte, readBufferBytes), isPooled: c.link.class == Live, handleSignal: r.handleSignal}
	var loopMasks []uint64
	var frames []*bufferpool.Buffer
	for {
		var err error
		frames, err = reader.readFrames(frames[:0])
		loopMasks = loopMasks[:0]
		for _, frame := range frames {
			loopMasks = append(loopMasks, r.transport.handler.PrepareFrame(frame))
		}
		if len(frames) > 0 {
			c.wasUsed.Store(true)
			r.postDeliveries(r.queueFrames(frames, loopMasks))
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

// queueFrames takes the caller's references, and returns the mask of the loops whose queues were empty.
func (r *receiver) queueFrames(frames []*bufferpool.Buffer, loopMasks []uint64) (emptyMask uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, frame := range frames {
		sizeBytes := (cap(frame.Data) + sliceOverheadBytes) / bits.OnesCount64(loopMasks[index])
		for mask := loopMasks[index]; mask != 0; mask &= mask - 1 {
			loopIndex := bits.TrailingZeros64(mask)
			queue := &r.queues[loopIndex]
			if len(queue.frames) == 0 {
				emptyMask |= 1 << loopIndex
			}
			if mask != loopMasks[index] {
				frame.Retain()
			}
			queue.frames, queue.sizeBytes, r.queuedBytes = append(queue.frames, frame), queue.sizeBytes+sizeBytes, r.queuedBytes+sizeBytes
		}
	}
	return emptyMask
}

func (r *receiver) postDeliveries(loopMask uint64) {
	dispatch := eventloop.NewDispatch()
	for ; loopMask != 0; loopMask &= loopMask - 1 {
		loopIndex := bits.TrailingZeros64(loopMask)
		dispatch.Post(r.transport.options.Loops[loopIndex], r.queues[loopIndex].deliver)
	}
	dispatch.Run()
}

func (r *receiver) isFull() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.queuedBytes >= receiveQueueBytes
}

// deliverFrames runs on the loop with loopIndex.
func (r *receiver) deliverFrames(loopIndex int) {
	queue := &r.queues[loopIndex]
	r.mutex.Lock()
	r.queuedBytes -= queue.sizeBytes
	queue.delivering, queue.frames, queue.sizeBytes = queue.frames, queue.delivering[:0], 0
	r.mutex.Unlock()
	notifyChannel(r.delivered)
	if r.transport.canDeliver(r.nodeID) && !r.transport.closeIfOutdated(r.connection) {
		for _, frame := range queue.delivering {
			r.transport.handler.HandleFrame(loopIndex, r.nodeID, frame)
		}
	}
	bufferpool.ReleaseAll(queue.delivering)
}
