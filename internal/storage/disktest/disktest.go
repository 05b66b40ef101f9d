// Package disktest helps to test storage code with slow, reordered and interrupted I/O.
package disktest

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// ErrCrashed is the error of the operations that FailAfter fails.
var ErrCrashed = errors.New("simulated crash")

// Loop is an eventloop.Manual whose jobs take virtual time, and so end in any order.
type Loop struct {
	*eventloop.Manual
	// SyncTime is added to a job for each file or directory sync that it performs.
	SyncTime time.Duration
	// JobDelay postpones the work of each job that starts while it is set, as a stalled write does.
	JobDelay time.Duration
	// IsOutOfSpace makes each write and file sync fail with ENOSPC, as on a full copy-on-write filesystem.
	IsOutOfSpace bool

	random         *rand.Rand
	remainingCount int // Operations until the crash; negative for none.
	syncCount      int
}

// NewLoop returns a Loop, and replaces the hook of disk.
func NewLoop(random *rand.Rand, disk *vfs.Memory) *Loop {
	loop := &Loop{Manual: eventloop.NewManual(), random: random, remainingCount: -1}
	disk.SetHook(func(operation vfs.Operation, _ string) error {
		if loop.remainingCount == 0 {
			return ErrCrashed
		}
		loop.remainingCount--
		if loop.IsOutOfSpace && (operation == vfs.OperationWrite || operation == vfs.OperationSync) {
			return syscall.ENOSPC
		}
		if operation == vfs.OperationSync || operation == vfs.OperationSyncDirectory {
			loop.syncCount++
		}
		return nil
	})
	return loop
}

// FailAfter makes all disk operations after the next operationCount fail with ErrCrashed.
func (l *Loop) FailAfter(operationCount int) { l.remainingCount = operationCount }

// HasCrashed reports whether the operations allowed by FailAfter are used up.
func (l *Loop) HasCrashed() bool { return l.remainingCount == 0 }

// Go runs work within 500 microseconds after JobDelay, and done within 500 microseconds after its syncs end.
func (l *Loop) Go(work, done func()) {
	l.After(l.JobDelay+l.drawDelay(), func() {
		l.syncCount = 0
		work()
		l.After(l.drawDelay()+time.Duration(l.syncCount)*l.SyncTime, done)
	})
}

func (l *Loop) drawDelay() time.Duration {
	return time.Duration(l.random.Int64N(int64(500 * time.Microsecond)))
}

// Must returns value, and panics if err is not nil.
func Must[T any](value T, err error) T {
	Check(err)
	return value
}

// Check panics if err is not nil.
func Check(err error) {
	if err != nil {
		panic(err)
	}
}
