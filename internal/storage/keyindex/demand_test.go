package keyindex

import "testing"

func TestDemandsOfManyLogsAreRecordedInSeveralEvents(t *testing.T) {
	const logCount, droppedLogID = 5 * maxEventSectionCount, 4 * maxEventSectionCount
	f := newFixture(t, Options{})
	for logID := range uint64(logCount) {
		f.putKeys(logID, 0, 2)
	}
	firstEventCount := 0
	f.Flush(func([]byte, error) {
		firstEventCount = len(f.demands)
		f.Drop(droppedLogID)
	})
	f.manual.RunUntilIdle()
	if firstEventCount != maxEventSectionCount || len(f.demands) != logCount-1 {
		t.Errorf("demand count = %d after one event and %d at the end, expected %d and %d", firstEventCount, len(f.demands), maxEventSectionCount, logCount-1)
	}
}

func TestFlushOfManyLogsKeepsItsFilters(t *testing.T) {
	f := newFixture(t, Options{})
	for logID := range uint64(5 * maxEventSectionCount) {
		f.putKeys(logID, 0, 8)
	}
	expected := 0
	f.Flush(func([]byte, error) { expected = f.getFilterBytes() })
	if f.manual.RunUntilIdle(); f.getFilterBytes() != expected || expected == 0 {
		t.Errorf("the filters have %d bytes after the plan, expected the %d of the flush", f.getFilterBytes(), expected)
	}
}
