package tenantlimit

import (
	"testing"
	"time"
)

func TestBurstOfRunnableGoroutinesIsNotSaturation(t *testing.T) {
	l, _, _ := newTestGate()
	for _, sample := range []struct {
		time      time.Duration
		busyCount int
		expected  bool
	}{
		{0, 1, false}, {time.Millisecond, 200, false}, {4 * time.Millisecond, 3, false}, {8 * time.Millisecond, 200, false},
		{9 * time.Millisecond, 4, true}, {10 * time.Millisecond, 3, false},
	} {
		l.countBusyGoroutines = func() int { return sample.busyCount }
		if actual := l.sampleSaturation(sample.time); actual != sample.expected {
			t.Errorf("saturation with %d busy goroutines at %v = %t, expected %t", sample.busyCount, sample.time, actual, sample.expected)
		}
	}
}
