package gctuner

import (
	"testing"
	"time"
)

func TestBudgetFollowsAllocationRate(t *testing.T) {
	for bytesPerSecond, expectedBytes := range map[float64]uint64{1e3: 100e6, 200e6 / targetInterval.Seconds(): 200e6, 5e9: 400e6} {
		now := time.Now()
		current := budget{minBytes: 100e6, maxBytes: 400e6}.computeNext(now, 0)
		for range 40 {
			now = now.Add(time.Duration(float64(current.sizeBytes) / bytesPerSecond * float64(time.Second)))
			current = current.computeNext(now, 0)
		}
		if current.sizeBytes < expectedBytes*99/100 || current.sizeBytes > expectedBytes {
			t.Errorf("bytesPerSecond=%g: the budget is %d bytes, expected %d", bytesPerSecond, current.sizeBytes, expectedBytes)
		}
	}
}

func TestLargeScanRaisesTheBudget(t *testing.T) {
	for scannedBytes, expected := range map[uint64]int{1e6: 50, 100e6: 50 * scanFactor} {
		if actual := (budget{sizeBytes: 100e6}).computePercent(200e6, scannedBytes); actual != expected {
			t.Errorf("percentage with %d scanned bytes = %d, expected %d", scannedBytes, actual, expected)
		}
	}
}

func TestBudgetIsLargerOnlyWhileTheCoresAreBusy(t *testing.T) {
	now, cpuTime := time.Now(), time.Duration(0)
	current := budget{minBytes: 100e6, maxBytes: 100e6, busyBytes: 800e6, coreCount: 8}.computeNext(now, cpuTime)
	for _, step := range []struct {
		usedCoreCount, bytesPerSecond float64
		expectedBytes                 uint64
	}{{4, 100e6, 100e6}, {6, 100e6, 800e6}, {8, 150e6, 800e6}, {4, 100e6, 100e6}, {8, 2e9, 100e6}} {
		period := float64(current.sizeBytes) / step.bytesPerSecond * float64(time.Second)
		now, cpuTime = now.Add(time.Duration(period)), cpuTime+time.Duration(step.usedCoreCount*period)
		if current = current.computeNext(now, cpuTime); current.sizeBytes != step.expectedBytes {
			t.Fatalf("%+v on 8 cores: the budget is %d bytes", step, current.sizeBytes)
		}
	}
}

// Other processes of the machine can use the cores that this one leaves.
func TestBudgetIsLargerAboveBusyCoreCountOnAnyMachine(t *testing.T) {
	now := time.Now()
	first := budget{minBytes: 100e6, maxBytes: 100e6, busyBytes: 800e6, coreCount: 32}.computeNext(now, 0)
	for usedCoreCount, expectedBytes := range map[int]uint64{busyCoreCount - 1: 100e6, busyCoreCount + 1: 800e6} {
		if actual := first.computeNext(now.Add(time.Second), time.Duration(usedCoreCount)*time.Second).sizeBytes; actual != expectedBytes {
			t.Errorf("with %d of 32 cores in use, the budget is %d bytes, expected %d", usedCoreCount, actual, expectedBytes)
		}
	}
}
