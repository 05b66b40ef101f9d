package shard

import (
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// newScannedShard returns a shard with a group for each of logCounts, whose logs have 100 bytes.
func newScannedShard(logCounts ...int) *Shard {
	s := &Shard{metadata: metadata.NewState(), Indexes: &groupstate.Indexes{Logs: &logstore.Store{}}}
	for _, logCount := range logCounts {
		g := &Group{Shard: s, State: groupstate.New()}
		for logID := range uint64(logCount) {
			g.State.Logs[logID+1] = &groupstate.Log{EndByte: 100}
		}
		s.groups = append(s.groups, g)
	}
	s.countLogs()
	return s
}

func TestLargeLogThresholdComesFromTheLastScan(t *testing.T) {
	s := newScannedShard(1)
	for index, step := range []struct {
		isDue    bool
		expected uint64
	}{{true, 100}, {false, 100}, {true, 300}} {
		s.groups[0].scanLogs(step.isDue)
		s.visitDueLogs()
		if ShareLogSizes([]*Shard{s}); s.getLargeLogBytes() != step.expected {
			t.Errorf("threshold at step %d = %d, expected %d", index, s.getLargeLogBytes(), step.expected)
		}
		s.groups[0].State.Logs[1].EndByte += 100
	}
}

func TestScanVisitsEveryLogAndBoundsThoseOfATick(t *testing.T) {
	s := newScannedShard(1, 3000, 20_000)
	countVisits := func() (visitCount int) {
		for _, g := range s.groups {
			visitCount += int(g.scannedSizes.logCount)
		}
		return visitCount
	}
	for tick := 0; tick == 0 || slices.ContainsFunc(s.groups, func(g *Group) bool { return g.logScan.isRunning() }); tick++ {
		previousCount := countVisits()
		for _, g := range s.groups {
			g.scanLogs(tick == 0 || g.logScan.isRunning())
		}
		for eventCount := -1; eventCount != 0; {
			if eventCount = s.visitDueLogs(); eventCount > maxEventLogCount {
				t.Fatalf("an event of tick %d visited %d logs, expected at most %d", tick, eventCount, maxEventLogCount)
			}
		}
		delete(s.groups[2].State.Logs, 20_000)
		if actual, limit := countVisits()-previousCount, maxScannedLogCount+len(s.groups); actual > limit || tick > s.logCount/maxScannedLogCount {
			t.Fatalf("tick %d visited %d logs, expected at most %d, and an end by tick %d", tick, actual, limit, s.logCount/maxScannedLogCount)
		}
	}
	if actual, expected := s.sumLogSizes(), (logSizes{23_000 * 100, 100, 23_000}); actual != expected {
		t.Errorf("sizes = %+v, expected %+v", actual, expected)
	}
}
