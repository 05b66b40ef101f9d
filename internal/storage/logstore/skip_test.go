package logstore

import "testing"

// A recovery continues a log at this boundary, and a restore needs byte positions that rise with the offsets.
func TestSkipKeepsItsBoundaryAcrossARestart(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 1, 0)
	const logID = 5
	expected := Boundary{Offset: 10, Byte: 500, PreviousCommitTime: 7}
	h.store.SkipTo(logID, expected)
	h.runCheckpoint()
	h.crashAndRestart()
	var actual Boundary
	h.store.FindBoundary(logID, BoundaryLimit{Offset: expected.Offset}, func(found Boundary, _ error) { actual = found })
	if h.waitUntil(func() bool { return actual.Offset != 0 }); actual != expected {
		t.Errorf("boundary = %+v, expected %+v", actual, expected)
	}
}
