package memorylimit

import (
	"runtime/debug"
	"sync"
)

// runtimeLimit is shared by the Go runtime and the memory that the process maps itself.
var runtimeLimit struct {
	mutex       sync.Mutex
	limitBytes  int64 // 0 until LimitRuntime is called.
	mappedBytes int64
}

// LimitRuntime makes the garbage collector keep the process under TotalBytes. An eighth is left for
// the program's code, and for allocations during a collection. A lower GOMEMLIMIT stays.
func (p Plan) LimitRuntime() {
	runtimeLimit.mutex.Lock()
	defer runtimeLimit.mutex.Unlock()
	runtimeLimit.limitBytes = min(debug.SetMemoryLimit(-1), int64(p.TotalBytes/8*7))
	applyRuntimeLimit()
}

// AddMappedBytes counts resident memory outside the Go heap against the limit of LimitRuntime.
// deltaBytes is negative for memory that is unmapped.
func AddMappedBytes(deltaBytes int64) {
	runtimeLimit.mutex.Lock()
	defer runtimeLimit.mutex.Unlock()
	runtimeLimit.mappedBytes += deltaBytes
	applyRuntimeLimit()
}

// applyRuntimeLimit leaves the runtime at least half of the limit, so that it does not collect continuously.
func applyRuntimeLimit() {
	if limitBytes := runtimeLimit.limitBytes; limitBytes > 0 {
		debug.SetMemoryLimit(max(limitBytes-runtimeLimit.mappedBytes, limitBytes/2))
	}
}
