package main

import (
	"math"
	"testing"
)

func TestProcessorCountRisesOnlyOnFewCoresWithoutAQuota(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		defaultCount, coreCount int
		quotaCoreCount          float64
		expected                int
	}{{2, 2, math.Inf(1), minProcessorCount}, {2, 32, 2, 2}, {8, 8, math.Inf(1), 8}, {2, 2, 0.5, 2}} {
		if actual := computeProcessorCount(test.defaultCount, test.coreCount, test.quotaCoreCount); actual != test.expected {
			t.Errorf("computeProcessorCount of %+v = %d", test, actual)
		}
	}
}
