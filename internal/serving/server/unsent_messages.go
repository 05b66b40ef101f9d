package server

import (
	"sync/atomic"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/hollowmere/fairlog/internal/serving/gate"
)

// markerData backs the empty buffer at the end of each countedMessage. It is never written.
var markerData = make([]byte, 0, minTrackedBytes)

// unsentMessages counts the messages of a call that gRPC has queued and not written. It is the mem.BufferPool of
// their markers.
//
// gRPC keeps a call whose handler has returned until the client's window admits these messages, and meanwhile
// buffers what the client sends on it.
type unsentMessages struct{ count atomic.Int32 }

// countedMessage is a response that serverCodec adds to unsent.
type countedMessage struct {
	message any
	unsent  *unsentMessages
}

func (u *unsentMessages) addMarker(encoded mem.BufferSlice) mem.BufferSlice {
	u.count.Add(1)
	return append(encoded, mem.NewBuffer(&markerData, u))
}

// Get implements mem.BufferPool.
func (u *unsentMessages) Get(sizeBytes int) *[]byte { return new(make([]byte, sizeBytes)) }

// Put implements mem.BufferPool.
func (u *unsentMessages) Put(*[]byte) { u.count.Add(-1) }

// reserveUntilSent holds amount of resource for a call that has ended, from maxUnreservedWait later until its messages
// are written. If the account has none left, it closes the connection, which alone makes gRPC drop the call.
func (u *unsentMessages) reserveUntilSent(c *caller, resource gate.Resource, amount int) {
	if u.count.Load() == 0 {
		return
	}
	account, receiver := c.account, c.connection
	time.AfterFunc(maxUnreservedWait, func() {
		if u.count.Load() == 0 {
			return
		}
		if account.TryAcquire(resource, amount) != nil {
			_ = receiver.Close()
			return
		}
		defer account.Release(resource, amount)
		for u.count.Load() > 0 {
			select {
			case <-time.After(maxUnreservedWait):
			case <-receiver.closed:
				return
			}
		}
	})
}
