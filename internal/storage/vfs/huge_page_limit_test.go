package vfs

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/memorylimit"
)

func TestHugePageLowersTheRuntimeLimitUntilItIsUnmapped(t *testing.T) {
	const runtimeBytes = 7 << 30
	memorylimit.NewPlan(8 << 30).LimitRuntime()
	waitForLimit := func(expected int64) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); debug.SetMemoryLimit(-1) != expected; runtime.GC() {
			if time.Now().After(deadline) {
				t.Fatalf("the runtime's memory limit = %d, expected %d", debug.SetMemoryLimit(-1), expected)
			}
		}
	}
	waitForLimit(runtimeBytes)
	page := AllocateHugePage()
	waitForLimit(runtimeBytes - hugePageBytes)
	runtime.KeepAlive(page)
	waitForLimit(runtimeBytes)

	page = AllocateHugePage()
	if page.Free(); debug.SetMemoryLimit(-1) != runtimeBytes {
		t.Fatalf("the runtime's memory limit after Free = %d, expected %d", debug.SetMemoryLimit(-1), runtimeBytes)
	}
}
