package memorylimit

import (
	"math"
	"runtime"
	"runtime/debug"
	"testing"
)

func TestHeadroomCountsReachableAndMappedMemoryButNoGarbage(t *testing.T) {
	const sizeBytes, toleranceBytes = 64 << 20, 16 << 20
	plan := NewPlan(1 << 30)
	runtime.GC()
	initialBytes := plan.ReadHeadroomBytes()
	expectUsedBytes := func(expected int) {
		t.Helper()
		runtime.GC()
		if actual := initialBytes - plan.ReadHeadroomBytes(); actual < expected-toleranceBytes || actual > expected+toleranceBytes {
			t.Errorf("the headroom has fallen by %d bytes, expected about %d", actual, expected)
		}
	}
	data := make([]byte, sizeBytes)
	expectUsedBytes(sizeBytes)
	runtime.KeepAlive(data)
	expectUsedBytes(0)
	AddMappedBytes(sizeBytes)
	expectUsedBytes(sizeBytes)
	AddMappedBytes(-sizeBytes)
}

func TestSocketBuffersLowerTheRuntimeLimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	defer func() { runtimeLimit.limitBytes = 0 }()
	plan := NewPlan(8 << 30)
	plan.LimitRuntime()
	for _, socketBytes := range []int{1 << 30, 0} {
		plan.SetSocketBytes(socketBytes)
		if actual, expected := debug.SetMemoryLimit(-1), int64(7<<30-socketBytes); actual != expected {
			t.Errorf("the runtime's limit beside %d bytes of sockets = %d, expected %d", socketBytes, actual, expected)
		}
	}
}
