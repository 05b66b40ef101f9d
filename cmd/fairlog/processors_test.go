package main

import "testing"

func TestProcessorCountRisesOnlyOnFewCoresWithoutAQuota(t *testing.T) {
	for counts, expected := range map[[2]int]int{{2, 2}: minProcessorCount, {2, 32}: 2, {8, 8}: 8} {
		if actual := computeProcessorCount(counts[0], counts[1]); actual != expected {
			t.Errorf("computeProcessorCount(%d, %d) = %d, expected %d", counts[0], counts[1], actual, expected)
		}
	}
}
