package knob

import (
	"fmt"
	"os"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// Series accumulates durations for a trace line.
type Series struct{ sum, count, maximum, slow atomic.Int64 }

// The traced series.
var Flush, Batch, Commit, Queue, Total, Over, Wake, Chunk Series

var isTracing = os.Getenv("K_TRACE") != ""

// Add records one duration.
func (s *Series) Add(value time.Duration) {
	if !isTracing {
		return
	}
	s.sum.Add(int64(value))
	s.count.Add(1)
	if int64(value) > s.maximum.Load() {
		s.maximum.Store(int64(value))
	}
	if value > 14*time.Millisecond {
		s.slow.Add(1)
	}
}

// StartTrace writes a line for each 100 ms.
func StartTrace(nodeID uint32) {
	if !isTracing {
		return
	}
	file, _ := os.Create(fmt.Sprintf("%s/%d", os.Getenv("K_TRACE"), nodeID))
	flushes, _ := os.Create(fmt.Sprintf("%s/f%d", os.Getenv("K_TRACE"), nodeID))
	go func() {
		for {
			now := time.Now()
			time.Sleep(now.Truncate(100 * time.Millisecond).Add(100 * time.Millisecond).Sub(now))
			samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
			metrics.Read(samples)
			line := fmt.Sprint(now.UnixMilli()/100, " ", samples[0].Value.Uint64())
			for _, s := range []*Series{&Flush, &Batch, &Commit, &Queue, &Total, &Over, &Wake, &Chunk} {
				line += fmt.Sprint(" ", s.count.Swap(0), s.sum.Swap(0)/1000, s.maximum.Swap(0)/1000, s.slow.Swap(0))
			}
			_, _ = fmt.Fprintln(file, line)
			var text []byte
			for len(events) > 0 {
				e := <-events
				text = fmt.Appendln(text, e[0], e[1], e[2], e[3], e[4])
			}
			_, _ = flushes.Write(text)
		}
	}()
}

var events = make(chan [5]int64, 1<<16)

// LogFlush records one flush.
func LogFlush(start, written, end time.Time, sizeBytes uint64, delay time.Duration) {
	if isTracing {
		events <- [5]int64{start.UnixMicro(), written.Sub(start).Microseconds(), end.Sub(written).Microseconds(), int64(sizeBytes), delay.Microseconds()}
	}
}
