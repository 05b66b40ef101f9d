package transport

import (
	"fmt"
	"syscall"
	"testing"
	"time"
)

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runExchanges keeps window frames in flight, each answered by a 64-byte frame. With an interval,
// each frame is sent that long after the previous answer, so that all threads go to sleep.
func runExchanges(b *testing.B, frameBytes, window int, interval time.Duration, modifier func(*Options)) {
	sender, receiver := startPair(b, modifier)
	sender.sendText(receiver.id, Live, "connect")
	receiver.waitForFrames(b, 1)
	request, response := [][]byte{make([]byte, frameBytes)}, [][]byte{make([]byte, 64)}
	receiver.runOnLoop(func() {
		receiver.onFrame = func(nodeID uint32, _ []byte) { receiver.Send(nodeID, Live, response) }
	})
	var sentCount, answeredCount int
	var sendTime, totalLatency time.Duration
	sendRequest := func() {
		if sentCount < b.N {
			sentCount++
			startTime := sender.loop.Now()
			sender.Send(receiver.id, Live, request)
			sendTime += sender.loop.Now() - startTime
			totalLatency -= startTime
		}
	}
	done := make(chan struct{})
	b.SetBytes(int64(frameBytes))
	b.ReportAllocs()
	b.ResetTimer()
	startCPUTime := getProcessCPUTime()
	sender.runOnLoop(func() {
		sender.onFrame = func(uint32, []byte) {
			totalLatency += sender.loop.Now()
			switch answeredCount++; {
			case answeredCount == b.N:
				close(done)
			case interval > 0:
				sender.loop.After(interval, sendRequest)
			default:
				sendRequest()
			}
		}
		for range window {
			sendRequest()
		}
	})
	<-done
	for unit, total := range map[string]time.Duration{"cpu-us/op": getProcessCPUTime() - startCPUTime, "send-us/op": sendTime, "rtt-us": totalLatency} {
		b.ReportMetric(float64(total.Microseconds())/float64(b.N), unit)
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	for _, frameBytes := range []int{1 << 10, 16 << 10, 64 << 10} {
		b.Run(fmt.Sprint(frameBytes), func(b *testing.B) { runExchanges(b, frameBytes, 1, 200*time.Microsecond, keepOptions) })
	}
	b.Run("delay500us", func(b *testing.B) { runExchanges(b, 1<<10, 1, 0, withDelay(500*time.Microsecond)) })
}

func BenchmarkThroughput(b *testing.B) {
	b.Run("plain1KiB", func(b *testing.B) { runExchanges(b, 1<<10, 64, 0, keepOptions) })
	b.Run("plain64KiB", func(b *testing.B) { runExchanges(b, 64<<10, 64, 0, keepOptions) })
	b.Run("tls64KiB", func(b *testing.B) { runExchanges(b, 64<<10, 64, 0, newTLSModifier(b)) })
	b.Run("delayed64KiB", func(b *testing.B) { runExchanges(b, 64<<10, 64, 0, withDelay(500*time.Microsecond)) })
}
