package admission

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// Each leader serves one tenant in whole chunks, at a mean rate that is proportional to its factor.
// The fewer chunks a leader sends, the noisier is its rate, and the more often it appears to be the lowest.
func TestLeadersWithNoisyBulkRatesDoNotAllGiveWay(t *testing.T) {
	const period, tickCount, chunksPerSecond = 50 * time.Millisecond, 2000, 20
	for _, speeds := range [][]float64{{1, 1, 1}, {1, 4, 4}} {
		random := rand.New(rand.NewPCG(1, 2))
		schedulers, chunkCounts := make([]*Scheduler, len(speeds)), make([]float64, len(speeds))
		for index := range schedulers {
			schedulers[index] = &Scheduler{groups: []*Group{{}}, bulkRate: bulkRateMeter{factor: 1}}
			schedulers[index].groups[0].queues[chunkQueue] = make(tenantQueue, 1)
		}
		for range tickCount {
			for index, s := range schedulers {
				for range 100 {
					if random.Float64() < speeds[index]*s.bulkRate.factor*chunksPerSecond*period.Seconds()/100 {
						s.bulkRate.service += 64 << 10
						chunkCounts[index]++
					}
				}
				s.SetNeighborBulkRate(math.Min(schedulers[(index+1)%3].GetBulkRate(), schedulers[(index+2)%3].GetBulkRate()))
				s.measureBulkRate(period)
			}
		}
		fullCount := tickCount * period.Seconds() * chunksPerSecond
		if lowest, highest := slices.Min(chunkCounts), slices.Max(chunkCounts); lowest < fullCount/2 || highest > 1.5*lowest {
			t.Errorf("speeds %v: chunk counts = %v, expected at least half of %.0f, and within a factor of 1.5", speeds, chunkCounts, fullCount)
		}
	}
}
