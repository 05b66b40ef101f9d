package sim

import (
	"math/rand/v2"

	"github.com/hollowmere/fairlog/internal/engine/placement"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage"
)

// maxShardCount includes the layout whose first shard has no data groups.
const maxShardCount = placement.MinDedicatedControlShardCount

// shardCountStream separates the draws of shard counts from the others of a seed.
const shardCountStream = 4

// drawShardCounts returns the shard counts that the machines take in turn. A third of the seeds have one shard on every
// node, a third several, and the others differ between nodes and boots. It uses its own source, so that a seed with one shard
// keeps its fingerprint.
func drawShardCounts(seed uint64) []int {
	random := rand.New(rand.NewPCG(seed, shardCountStream))
	switch random.IntN(3) {
	case 0:
		return nil
	case 1:
		return []int{2 + random.IntN(maxShardCount-1)}
	}
	counts := random.Perm(maxShardCount)
	for index := range counts {
		counts[index]++
	}
	return counts
}

// getShardCount returns the count of the machine's last boot. Each boot takes the next of the shard counts.
func (m *machine) getShardCount() int {
	if counts := m.simulation.settings.shardCounts; len(counts) > 0 {
		return counts[(int(m.id)+m.bootCount)%len(counts)]
	}
	return 1
}

// addShardLoops returns the loops of a new process, and how many of them only its directory needs.
func (p *process) addShardLoops() (loops []eventloop.Loop, surplusCount int) {
	s, m := p.simulation, p.machine
	m.bootCount++
	loopCount := m.getShardCount()
	if loopCount < s.maxShardCount { // The clone has no faults, but changes the disk's random source.
		loopCount = max(loopCount, storage.CountShards(m.disk.memory.Clone(), dataDirectory))
	}
	s.maxShardCount = max(s.maxShardCount, loopCount)
	for loops = []eventloop.Loop{p.loop}; len(loops) < loopCount; {
		loops = append(loops, p.addLoop())
	}
	return loops, loopCount - m.getShardCount()
}
