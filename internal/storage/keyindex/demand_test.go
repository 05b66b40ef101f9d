package keyindex

import "testing"

func TestDemandsOfManyLogsAreRecordedInSeveralEvents(t *testing.T) {
	const logCount, droppedLogID = 5 * maxEventSectionCount, 4 * maxEventSectionCount
	f := newFixture(t, Options{})
	for logID := range uint64(logCount) {
		f.putKeys(logID, 0, 2)
	}
	countDemands := func() (count int) {
		for log := range f.logs.IterateValues {
			if log.demand.weight > 0 {
				count++
			}
		}
		return count
	}
	firstEventCount := 0
	f.Flush(func([]byte, error) {
		firstEventCount = countDemands()
		f.Drop(droppedLogID)
	})
	f.manual.RunUntilIdle()
	if firstEventCount != maxEventSectionCount || countDemands() != logCount-1 {
		t.Errorf("demand count = %d after one event and %d at the end, expected %d and %d", firstEventCount, countDemands(), maxEventSectionCount, logCount-1)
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

func TestJobsSeeTheHorizonsAndDemandsOfTheirStart(t *testing.T) {
	f := newFixture(t, Options{})
	f.putKeys(1, 0, 2)
	beforeFlush := f.policies.TakeSnapshot()
	f.Flush(func([]byte, error) {})
	f.manual.RunUntilIdle()
	beforeHorizon := f.policies.TakeSnapshot()
	f.SetHorizon(1, 5)
	if weight, later := beforeFlush.Find(1).demand.weight, beforeHorizon.Find(1); weight != 0 || later.demand.weight == 0 || later.horizon == 5 {
		t.Errorf("the snapshots have the weight %v and the policy %+v, expected 0, and a weight without the horizon", weight, later)
	}
}
