package placement

import "math"

// MinDedicatedControlShardCount is the number of shards from which the first has no data groups. Every WAL flush starts
// and ends on its loop, and would wait for their batches. With fewer shards, the others could not take its load.
// See journal/shards.md.
const MinDedicatedControlShardCount = 5

const (
	// minCoreCountForShards is the number of cores that one loop, with its connections and jobs, cannot keep busy.
	minCoreCountForShards = 4
	// maxDefaultDataShardCount is the number of loops that one WAL can keep busy.
	maxDefaultDataShardCount = 8
	// memoryBytesPerShard covers the minimums that each shard has, such as one page of a copy.
	memoryBytesPerShard = 256 << 20
)

// ComputeShardCount returns the default number of a node's shards. The loops take about a third of a node's processor time, so
// one for every two cores leaves them headroom. See journal/shards.md.
func ComputeShardCount(coreCount int, memoryLimitBytes uint64) int {
	if coreCount < minCoreCountForShards {
		return 1
	}
	count := min((coreCount+1)/2, maxDefaultDataShardCount)
	if count+1 >= MinDedicatedControlShardCount {
		count++
	}
	return int(min(uint64(count), max(memoryLimitBytes/memoryBytesPerShard, 1)))
}

// DescriptorsPerShard is the part of the file descriptor limit that a shard needs. Half of it is for clients, and the rest
// for the runs of its key index and the files of its reads and compactions.
const DescriptorsPerShard = 128

// ComputeMaxShardCount returns the most shards that a process with descriptorLimit can run.
func ComputeMaxShardCount(descriptorLimit uint64) int {
	return int(min(max(descriptorLimit/DescriptorsPerShard, 1), math.MaxInt32))
}
