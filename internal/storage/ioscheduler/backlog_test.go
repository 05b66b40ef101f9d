package ioscheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

func TestSortsOnACongestedDiskGetTheRateOfFloodsAndImports(t *testing.T) {
	const writeRate = 80e6
	for elasticRate, expected := range map[float64]float64{0: writeRate / 8, 50e6: 50e6, 2 * writeRate: writeRate} {
		d := newModelDisk(500e6, 100_000, writeRate)
		d.addedDelay = 10 * time.Millisecond
		d.ioScheduler.SetElasticRate(elasticRate)
		d.keepBusy(Sort, GetSequentialCost(stepBytes))
		rates, _ := d.measure()
		checkRate(t, fmt.Sprintf("rate of sorts with elasticRate=%.0f", elasticRate), rates[Sort].Bytes, expected)
		if !d.ioScheduler.IsCongested() {
			t.Errorf("IsCongested with elasticRate=%.0f = false, expected true", elasticRate)
		}
	}
}

// Each job takes 8 ms. Its operation is in the device's queue for all of that time, unless the flushes' handoffs are late too.
func TestJobsThatWaitForProcessorsDoNotFillTheWindow(t *testing.T) {
	const flushTime, flushBytes = 40 * time.Millisecond, 4 << 20
	for handoffTime, expected := range map[time.Duration]int{0: 1, 8 * time.Millisecond: maxJobCount} {
		loop := &slowJobLoop{Manual: eventloop.NewManual()}
		ioScheduler := New(loop)
		ioScheduler.RecordFlush(Flush{DeviceTime: baseline, Baseline: baseline})
		var submitJob func()
		submitJob = func() { ioScheduler.Go(CatchUp, stepBytes, func() {}, submitJob) }
		for range maxJobCount {
			submitJob()
		}
		for index := range 500 {
			if index == 450 {
				loop.peakCount = 0
			}
			loop.Advance(flushTime)
			ioScheduler.RecordFlush(Flush{SizeBytes: flushBytes, DeviceTime: flushTime, HandoffTime: handoffTime, Baseline: baseline})
		}
		if loop.peakCount != expected {
			t.Errorf("concurrent reads with handoffTime=%v = %d, expected %d", handoffTime, loop.peakCount, expected)
		}
	}
}
