package ioscheduler

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func TestPaymentsStayFastDuringTheFirstCalibrationOfABucket(t *testing.T) {
	const latencyTarget = 20 * time.Millisecond
	m := newModel(volume{byteRate: 125e6, operationRate: 3000, refillInterval: 100 * time.Millisecond, syncTime: 500 * time.Microsecond, paymentRate: 10e6}, Limits{})
	m.enableCalibration()
	actual := m.measure(0, 2*time.Second).paymentP99
	m.measure(time.Second, 5*time.Second).checkP99(t, latencyTarget) // The expected failure must not hide a lasting miss.
	knownissue.ExpectFailure(t, "undeclared-disk-limits-miss-latency", actual > latencyTarget,
		"p99 of the first 2 s = %v, expected at most %v", actual, latencyTarget)
}
