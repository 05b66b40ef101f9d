package bench

import (
	"context"
	"fmt"
	"strings"
	"time"
)

// printProgress prints a line after each second of the load. Its p99 covers the operations that
// were scheduled in that second and have already ended.
func (r *run) printProgress(ctx context.Context) {
	failedCounts := make([]uint64, len(r.populations))
	for second := 1; time.Duration(second)*time.Second <= r.workload.Duration; second++ {
		if !r.clock.sleepUntil(ctx, time.Duration(second)*time.Second) {
			return
		}
		var parts []string
		for index, p := range r.populations {
			measured := &p.measurement.Seconds[second-1]
			goodput := measured.Goodput.Load()
			p99Text := "-" // No operation of that second has ended.
			if p99 := measured.Latency.GetPercentile(99); p99 != 0 {
				p99Text = fmt.Sprint(p99)
			}
			part := fmt.Sprintf("%s %6d/s %6.1f MB/s p99 %6s ms", p.Name, goodput.Count, float64(goodput.Bytes)/1e6, p99Text)
			if failedCount := p.failedCount.Load(); failedCount > failedCounts[index] {
				part += fmt.Sprintf(", %d failed", failedCount-failedCounts[index])
				failedCounts[index] = failedCount
			}
			parts = append(parts, part)
		}
		r.printf("%5.1fs  %s", float64(second), strings.Join(parts, " | "))
	}
}
