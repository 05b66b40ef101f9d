package ioscheduler

import (
	"testing"
	"time"
)

// One large read between each two flushes gives those a time of 22 ms.
func TestCatchUpYieldsToFlushesThatTakeMostOfTheDisk(t *testing.T) {
	d := newModelDisk(100e6, 20_000, 88e6)
	d.keepBusy(CatchUp, GetSequentialCost(OperationBytes))
	rates, flushP99 := d.measure()
	if flushP99 > 20*time.Millisecond || rates[CatchUp].Bytes < 6e6 {
		t.Fatalf("flush p99 = %v and catch-up rate = %d, expected at most 20 ms and at least 6 MB/s", flushP99, rates[CatchUp].Bytes)
	}
}
