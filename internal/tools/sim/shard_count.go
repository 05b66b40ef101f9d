package sim

import (
	"math/rand/v2"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

const maxShardCount = 4

// drawShardCounts returns the shard counts that the machines take in turn. A third of the seeds have one shard on every
// node, a third several, and the others differ between the nodes. It uses its own source, so that a seed with one shard
// keeps its fingerprint.
func drawShardCounts(seed uint64) []int {
	random := rand.New(rand.NewPCG(seed, maxShardCount))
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

func (m *machine) getShardCount() int {
	if counts := m.simulation.settings.shardCounts; len(counts) > 0 {
		return counts[int(m.id)%len(counts)]
	}
	return 1
}

// addShardLoops returns a loop for each shard of a new process.
func (p *process) addShardLoops() []eventloop.Loop {
	loops := []eventloop.Loop{p.loop}
	for len(loops) < p.machine.getShardCount() {
		loops = append(loops, p.addLoop())
	}
	return loops
}
