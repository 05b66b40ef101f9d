package memorylimit

import (
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// minGarbageDivisor gives the least allocation between two collections as a part of the limit.
const minGarbageDivisor = 32

// runtimeLimit is shared by the Go runtime, the memory that the process maps itself, and its sockets.
var runtimeLimit struct {
	mutex       sync.Mutex
	limitBytes  int64 // 0 until LimitRuntime is called.
	mappedBytes int64
	socketBytes int64
}

// LimitRuntime makes the garbage collector keep the process under TotalBytes. An eighth is left for
// the program's code, and for allocations during a collection. A lower GOMEMLIMIT stays.
func (p Plan) LimitRuntime() {
	runtimeLimit.mutex.Lock()
	defer runtimeLimit.mutex.Unlock()
	runtimeLimit.limitBytes = min(debug.SetMemoryLimit(-1), p.getRuntimeBytes())
	applyRuntimeLimit()
}

func (p Plan) getRuntimeBytes() int64 { return int64(p.TotalBytes / 8 * 7) }

// ReadHeadroomBytes returns how much the process can still keep reachable, or hold in sockets, before the garbage collector
// would have to run continuously. It is as of the last collection, and can be negative.
func (p Plan) ReadHeadroomBytes() int {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	getBytes := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	neededBytes := getBytes(0) - getBytes(1) - getBytes(2) - getBytes(3) + getBytes(4)
	runtimeLimit.mutex.Lock()
	defer runtimeLimit.mutex.Unlock()
	return int(p.getRuntimeBytes()-runtimeLimit.mappedBytes-neededBytes) - p.TotalBytes/minGarbageDivisor
}

// SetSocketBytes counts the kernel's socket buffers against the limit of LimitRuntime.
func (Plan) SetSocketBytes(sizeBytes int) {
	runtimeLimit.mutex.Lock()
	defer runtimeLimit.mutex.Unlock()
	runtimeLimit.socketBytes = int64(sizeBytes)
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
		debug.SetMemoryLimit(max(limitBytes-runtimeLimit.mappedBytes-runtimeLimit.socketBytes, limitBytes/2))
	}
}
