package precisetimer

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// pollerAlarm wakes the runtime's poller. Nothing reads the timerfd: the poller is edge-triggered,
// and each timerfd_settime clears the previous expiration.
type pollerAlarm struct {
	file       *os.File
	descriptor int
}

// setDelay ignores errors, such as the descriptor limit, because they only cost precision.
func (a *pollerAlarm) setDelay(delay time.Duration) {
	if a.file == nil {
		descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return
		}
		a.file, a.descriptor = os.NewFile(uintptr(descriptor), "timerfd"), descriptor
	}
	_ = unix.TimerfdSettime(a.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil)
}

func (a *pollerAlarm) closeFile() {
	if a.file != nil {
		_ = a.file.Close()
		a.file = nil
	}
}
