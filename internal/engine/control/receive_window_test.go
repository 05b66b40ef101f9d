package control

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/shard"
)

// A byte is durable after two flushes of 150 ms.
func TestReceiveWindowFollowsTheRateWithinItsLimits(t *testing.T) {
	const delayTickCount, maxBytes = 6, 768 << 20
	window, position := receiveWindow{maxBytes: maxBytes}, uint64(1<<40)
	for _, step := range []struct{ offeredRate, diskRate, expectedRate, expectedBytes uint64 }{
		{10e6, 2e9, 10e6, minReceiveWindowBytes},
		{700e6, 2e9, 700e6, 700e6},
		{1500e6, 2e9, 1500e6, maxBytes},
		{1500e6, 20e6, 20e6, minReceiveWindowBytes},
	} {
		var tickBytes, windowBytes uint64
		for range 5 * shard.TicksPerSecond {
			windowBytes = window.recordTick(position)
			tickBytes = min(min(step.offeredRate, step.diskRate)/uint64(shard.TicksPerSecond), windowBytes/delayTickCount)
			position += tickBytes
		}
		if rate := tickBytes * uint64(shard.TicksPerSecond); rate != step.expectedRate || windowBytes != step.expectedBytes {
			t.Errorf("%+v: rate = %d and window = %d bytes", step, rate, windowBytes)
		}
	}
}
