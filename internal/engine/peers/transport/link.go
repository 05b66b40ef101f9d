package transport

import (
	"slices"
	"sync"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/platform/precisetimer"
)

// sliceOverheadBytes is charged against queue limits for each frame and part, so that empty ones count.
const sliceOverheadBytes = 48

// sendQueueBytes is the backlog from which a link drops new frames. It includes the frames being written.
var sendQueueBytes = [ClassCount]int{Control: 16 << 20, Live: 64 << 20, Bulk: 32 << 20}

type queuedFrame struct {
	size        int
	partCount   int
	bufferCount int
	dueTime     time.Time // Zero without a modelled delay.
}

func (f queuedFrame) getCharge() int { return f.size + (f.partCount+1)*sliceOverheadBytes }

// link is the send queue of one peer and class, with the goroutine that dials and writes.
type link struct {
	transport  *TCP
	nodeID     uint32
	class      Class
	wakeup     chan struct{} // Signals that there is something to write.
	wakeWriter func()        // Signals wakeup.
	attached   chan struct{} // Signals a new connection, which ends the wait for a dial or a redial.
	dialDone   chan struct{} // Closed when the last dial has ended. Only the writer accesses it.

	mutex       sync.Mutex
	connection  *connection // Dialed by either end; nil if there is none.
	frames      []queuedFrame
	parts       [][]byte             // The parts of frames, in order.
	buffers     []*bufferpool.Buffer // Likewise, their references.
	queuedBytes int                  // The charge of the frames that are queued or being written.
}

// attachConnection makes c the link's connection if it has none. If both ends dialed at once,
// each may send on a different connection.
func (l *link) attachConnection(c *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection == nil {
		l.connection = c
		notifyChannel(l.attached)
	}
}

func (l *link) detachConnection(c *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection == c {
		l.connection = nil
	}
}

func (l *link) getConnection() *connection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.connection
}

func (l *link) getMaxQueueBytes() int {
	return min(sendQueueBytes[l.class], l.transport.options.MaxQueueBytes)
}

// queueFrame leaves even small frames to the writer, because a write would hold the loop for about
// 30 µs. See journal/transport.md. The caller must wake the writer for the first frame of the queue.
func (l *link) queueFrame(parts [][]byte, buffers []*bufferpool.Buffer, size int, delay time.Duration) (isFirst bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queuedBytes >= l.getMaxQueueBytes() {
		return false
	}
	if c := l.connection; c != nil {
		c.wasUsed.Store(true)
	}
	frame := queuedFrame{size: size, partCount: len(parts), bufferCount: len(buffers)}
	for _, buffer := range buffers {
		l.buffers = append(l.buffers, buffer.Retain())
	}
	if delay > 0 {
		frame.dueTime = time.Now().Add(delay)
	}
	l.frames, l.parts = append(l.frames, frame), append(l.parts, parts...)
	l.queuedBytes += frame.getCharge()
	return len(l.frames) == 1
}

// notifyChannel leaves a value in a channel of capacity 1.
func notifyChannel(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// writeBatch holds the frames of one write, in buffers that are reused.
type writeBatch struct {
	frames  []queuedFrame
	parts   [][]byte
	buffers []*bufferpool.Buffer
	headers []byte
	vector  [][]byte
}

// encode returns each frame's header and parts, without copying any payload.
func (b *writeBatch) encode() [][]byte {
	b.headers, b.vector = slices.Grow(b.headers[:0], len(b.frames)*frameHeaderBytes), b.vector[:0]
	bufferpool.FillAll(b.buffers)
	parts, buffers := b.parts, b.buffers
	for _, frame := range b.frames {
		b.headers = appendHeaderFields(b.headers, uint32(frame.size), computeChecksum(parts[:frame.partCount], buffers[:frame.bufferCount]))
		b.vector = append(append(b.vector, b.headers[len(b.headers)-frameHeaderBytes:]), parts[:frame.partCount]...)
		parts, buffers = parts[frame.partCount:], buffers[frame.bufferCount:]
	}
	return b.vector
}

// computeChecksum uses the known checksums of buffers, as far as they are parts and in their order.
func computeChecksum(parts [][]byte, buffers []*bufferpool.Buffer) (checksum uint32) {
	for _, part := range parts {
		var source *bufferpool.Buffer
		for len(buffers) > 0 && buffers[0] == nil {
			buffers = buffers[1:]
		}
		if len(buffers) > 0 && buffers[0].IsData(part) {
			source, buffers = buffers[0], buffers[1:]
		}
		checksum = source.UpdateChecksum(checksum, part)
	}
	return checksum
}

// takeDueFrames moves the frames whose delay has passed into batch. It returns the due time of
// the first remaining frame, or zero.
func (l *link) takeDueFrames(batch *writeBatch) (nextDueTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	frameCount, partCount, bufferCount := 0, 0, 0
	for _, frame := range l.frames {
		if frame.dueTime.After(now) {
			nextDueTime = frame.dueTime
			break
		}
		frameCount++
		partCount += frame.partCount
		bufferCount += frame.bufferCount
	}
	batch.frames = append(batch.frames[:0], l.frames[:frameCount]...)
	batch.parts = append(batch.parts[:0], l.parts[:partCount]...)
	batch.buffers = append(batch.buffers[:0], l.buffers[:bufferCount]...)
	l.buffers = slices.Delete(l.buffers, 0, bufferCount)
	l.frames, l.parts = slices.Delete(l.frames, 0, frameCount), slices.Delete(l.parts, 0, partCount)
	return nextDueTime
}

// releaseBatch ends the accounting of frames that were written or dropped.
func (l *link) releaseBatch(batch *writeBatch) {
	clear(batch.parts)
	clear(batch.vector)
	bufferpool.ReleaseAll(batch.buffers)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, frame := range batch.frames {
		l.queuedBytes -= frame.getCharge()
	}
}

// waitForConnection dials if the link has no connection, and returns nil if that fails. A connection
// that the peer dials ends the wait too, because a name lookup can take many seconds.
// A dial that is left over from such a wait says nothing about the peer now, so another follows it.
func (l *link) waitForConnection() *connection {
	for hasDialed := false; ; {
		isDialing := l.dialDone != nil && !isClosed(l.dialDone)
		if c := l.getConnection(); c != nil || hasDialed && !isDialing {
			return c
		}
		if t := l.transport; !isDialing {
			done := make(chan struct{})
			l.dialDone, hasDialed = done, true
			t.goroutines.Go(func() {
				defer close(done)
				if target := t.chooseTarget(l.nodeID, l.class); target.address != "" {
					_, _ = t.dialConnection(target)
				}
			})
		}
		select {
		case <-l.dialDone:
		case <-l.attached:
		}
	}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func (l *link) runWriter() {
	t := l.transport
	timer := precisetimer.New()
	defer timer.Close()
	var batch writeBatch
	var redialDelay time.Duration
	for {
		select {
		case <-l.wakeup:
		case <-timer.C:
		case <-t.ctx.Done():
			return
		}
		c := l.waitForConnection()
		nextDueTime := l.takeDueFrames(&batch)
		if !nextDueTime.IsZero() {
			timer.Reset(time.Until(nextDueTime))
		}
		if c != nil {
			c.writeBuffers(batch.encode())
			redialDelay = 0
		}
		l.releaseBatch(&batch)
		if c == nil {
			redialDelay = min(max(2*redialDelay, minRedialDelay), maxRedialDelay)
			select {
			case <-time.After(redialDelay):
			case <-l.attached:
			case <-t.ctx.Done():
			}
		}
	}
}
