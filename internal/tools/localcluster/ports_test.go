package localcluster

import "testing"

func TestPortsAvoidTheEphemeralRangeIfItLeavesEnough(t *testing.T) {
	const portCount = 36
	for ephemeral, mayOverlap := range map[portRange]bool{
		{32768, 60999}: false, {16384, 32767}: false, {1024, 5000}: false, {49152, maxPort}: false, {1024, 65000}: true,
	} {
		for range 100_000 {
			first := drawBasePort(portCount, ephemeral)
			last := first + portCount - 1
			overlaps := first <= ephemeral.last && last >= ephemeral.first
			if first < minFreePort || last > maxPort || overlaps && !mayOverlap {
				t.Fatalf("ports = %d to %d, expected valid ports outside %v", first, last, ephemeral)
			}
		}
	}
}

func TestFoundPortsAreNotFoundAgain(t *testing.T) {
	isFound := map[int]bool{}
	for range 500 {
		port, err := FindFreePorts(1, nil)
		if err != nil || isFound[port] {
			t.Fatalf("FindFreePorts = %d, %v, expected a new port", port, err)
		}
		isFound[port] = true
	}
}
