package eventloop

import (
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/hollowmere/fairlog/internal/knob"
)

const (
	// Each batchesPerHold batches hold a scheduler slot for up to holdSleepCount sleeps. That is without pause
	// above about 1,500 batches a second, and rarely on an idle node.
	batchesPerHold = 128
	holdSleepCount = 16
	holdSleepTime  = 10 * time.Millisecond
	// minSlotCount leaves enough slots for the jobs in system calls, whose slots a slow monitor takes back late.
	minSlotCount = 8
)

var isHolding = knob.GetRotating("K_HOLD", 1)

// wakeupTuner lowers the cost of the Go runtime's own sleeps beside a busy loop. See journal/batching.md.
type wakeupTuner struct {
	batchCount      int
	remainingSleeps atomic.Int32
}

// recordBatch runs on the loop, which in time visits every thread.
func (t *wakeupTuner) recordBatch() {
	if t.batchCount++; t.batchCount%batchesPerHold != 0 || isHolding() == 0 {
		return
	}
	if runtime.GOMAXPROCS(0) >= minSlotCount && t.remainingSleeps.Swap(holdSleepCount) == 0 {
		go t.holdSlot()
	}
}

// holdSlot sleeps without releasing its scheduler slot (its P). Whenever all slots have been idle, the runtime's
// monitor thread returns to a period of 20 µs, which causes a fifth of a node's context switches. Otherwise it backs off to 10 ms.
func (t *wakeupTuner) holdSlot() {
	for isHeld := true; isHeld; isHeld = t.remainingSleeps.Add(-1) > 0 {
		sleepInSlot()
	}
}

// sleepInSlot ends early at the runtime's preemption signal. Its entry is the preemption point.
//
//go:noinline
func sleepInSlot() {
	interval := unix.NsecToTimespec(holdSleepTime.Nanoseconds())
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&interval)), 0, 0)
}
