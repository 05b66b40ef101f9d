package vfs

import (
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestReadsAndWritesShareOneTokenBucket(t *testing.T) {
	d := &NewFaulty(nil, DiskModel{OperationsPerSecond: 1000}).device
	file, start := d.openFile("file", 0), time.Unix(1, 0)
	actual := []time.Duration{
		d.scheduleRead(start, 100*maxOperationBytes).Sub(start), // The burst.
		d.scheduleRead(start, 1).Sub(start),
		d.scheduleWrite(start, file, 0, maxOperationBytes+1, true).Sub(start),
		d.scheduleRead(start.Add(time.Hour), 101*maxOperationBytes).Sub(start),
	}
	expected := []time.Duration{0, time.Millisecond, 3 * time.Millisecond, time.Hour + time.Millisecond}
	if !slices.Equal(actual, expected) {
		t.Errorf("deadlines = %v, expected %v", actual, expected)
	}
}

func TestSyncsDuringAFlushShareTheNextOne(t *testing.T) {
	for operationsPerSecond, expected := range map[uint32][]time.Duration{0: {10, 11, 12, 21}, 1000: {10, 20, 20, 30}} {
		d := &NewFaulty(nil, DiskModel{OperationsPerSecond: operationsPerSecond, FsyncLatency: 10}).device
		file, start := d.openFile("file", 0), time.Unix(1, 0)
		var actual []time.Duration
		for _, arrival := range []time.Duration{0, 1, 2, 11} {
			actual = append(actual, d.scheduleSync(start.Add(arrival), file).Sub(start))
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("deadlines at %d operations per second = %v, expected %v", operationsPerSecond, actual, expected)
		}
	}
}

func TestSyncCostsMoreForAllocatedBlocksThanForRecycledOnes(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	disk, path := NewFaulty(NewOS(), DiskModel{}), filepath.Join(t.TempDir(), "segment")
	file, err := disk.Open(path, Create)
	requireNoError(err)
	requireNoError(file.Allocate(2 * BlockBytes))
	requireNoError(file.Close())
	for _, expected := range []uint64{1 + journalOperationCount, 1} {
		requireNoError(disk.Rename(path, path+"-next"))
		path += "-next"
		file, err = disk.Open(path, 0)
		requireNoError(err)
		previousCount := disk.GetUsage().WriteOperationCount
		for _, offset := range []int64{0, BlockBytes} {
			_, err = file.WriteAt(make([]byte, BlockBytes), offset)
			requireNoError(err)
		}
		requireNoError(file.Sync())
		requireNoError(file.Close())
		if actual := disk.GetUsage().WriteOperationCount - previousCount; actual != expected {
			t.Errorf("write operations = %d, expected %d", actual, expected)
		}
	}
}

func TestRefillIntervalServesItsBudgetAtOnceAndThenStalls(t *testing.T) {
	d := &NewFaulty(nil, DiskModel{OperationsPerSecond: 1000, RefillInterval: 100 * time.Millisecond}).device
	for _, step := range []struct{ arrivalMs, operationCount, expectedMs int }{
		{10, 100, 10},     // The whole budget has no delay.
		{20, 1, 100},      // The next operation waits for the refill.
		{30, 200, 300},    // A large read takes several refills.
		{40, 1, 300},      // Later work does not pass it.
		{1090, 101, 1100}, // An idle device saves no budget.
	} {
		arrival := d.startTime.Add(time.Duration(step.arrivalMs) * time.Millisecond)
		actual := d.scheduleRead(arrival, step.operationCount*maxOperationBytes).Sub(d.startTime)
		if expected := time.Duration(step.expectedMs) * time.Millisecond; actual != expected {
			t.Errorf("end of %d operations at %d ms = %v, expected %v", step.operationCount, step.arrivalMs, actual, expected)
		}
	}
}

func TestRefillIntervalAppliesToBandwidthAndItsFault(t *testing.T) {
	disk := NewFaulty(nil, DiskModel{BandwidthBytes: 1000, RefillInterval: time.Hour})
	for _, bandwidthBytes := range []int{1000, 400} {
		disk.SetFaults(Faults{BandwidthBytes: uint64(bandwidthBytes)})
		if delay := time.Until(disk.reserveBandwidth(3600 * bandwidthBytes)); delay > 0 {
			t.Errorf("delay of one interval's bytes at %d bytes/s = %v, expected none", bandwidthBytes, delay)
		}
		if actual := disk.reserveBandwidth(1).Sub(disk.device.startTime); actual != time.Hour {
			t.Errorf("end of a further byte at %d bytes/s = %v, expected 1h", bandwidthBytes, actual)
		}
	}
}
