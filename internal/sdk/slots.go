package sdk

import (
	"runtime"
	"sync"
	"time"
)

// A process can have thousands of clients, as in a gateway with one for each token. After a node has failed, each needs
// TLS handshakes. Started at once, those would share the processors until all had timed out, and then start again.

// handshakeSlotTime permits 400 handshakes a second for each processor at any round trip time. A slot is held for
// longer while goroutines wait for processors, so the handshakes then start only as fast as they end.
const handshakeSlotTime = 5 * time.Millisecond

// The slots of the searches, and of the append streams that are being opened.
var searchSlots, handshakeSlots = newSlotPool(), newSlotPool()

// slotPool limits the clients of one process that start some work at once.
type slotPool chan struct{}

func newSlotPool() slotPool { return make(slotPool, 2*runtime.GOMAXPROCS(0)) }

// acquireSlot waits for a slot. Work that outlasts maxHoldTime waits for the cluster, not for a processor, so its slot
// is then released early.
func (p slotPool) acquireSlot(maxHoldTime time.Duration) (release func()) {
	p <- struct{}{}
	release = sync.OnceFunc(func() { <-p })
	time.AfterFunc(maxHoldTime, release)
	return release
}
