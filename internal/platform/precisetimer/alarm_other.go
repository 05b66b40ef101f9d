//go:build !linux

package precisetimer

import "time"

// pollerAlarm is not needed with kqueue, whose timeout is in nanoseconds.
type pollerAlarm struct{}

func (pollerAlarm) setDelay(time.Duration) {}

func (pollerAlarm) closeFile() {}
