package usagehistory

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/usage"
)

// observeLeader records that leaderNodeID leads from start to end after testStart.
func (n *testNode) observeLeader(leaderNodeID uint32, start, end time.Duration) {
	recorder := usage.Recorder{OnPeriod: n.AddPeriod}
	for sinceStart := start.Truncate(usage.PeriodDuration); sinceStart < end; sinceStart += usage.PeriodDuration {
		recorder.Tick(testStart.Add(sinceStart).UnixNano(), 20*time.Millisecond)
		recorder.RecordLeader(leaderNodeID)
	}
	recorder.EndPeriod()
}

// Node 1 leads until 19 s, and no file of it remains. The group has no leader from 40 s to 45 s.
func TestLostFilesOfALeaderAreNoOutage(t *testing.T) {
	c := startCluster(t, 3, 0)
	c.nodes[2].observeLeader(1, 0, 19*time.Second)
	c.nodes[2].leadGroup(19*time.Second, 40*time.Second)
	c.nodes[2].observeLeader(2, 19*time.Second, 40*time.Second)
	c.nodes[3].leadGroup(45*time.Second, time.Minute)
	c.flushNodes()
	for _, isSummary := range []bool{false, true} {
		c.expectOutages(isSummary, "14:00 5000 true; ")
	}
}

// Node 1 crashes at 69.5 s, before it has stored anything of that minute. Node 2 follows it until 70.5 s, and leads from 75 s on.
func TestCrashOfAnObservedLeaderIsAnOutage(t *testing.T) {
	c := startCluster(t, 2, 0)
	c.nodes[1].leadGroup(0, time.Minute)
	c.nodes[1].observeLeader(1, 0, time.Minute)
	c.nodes[2].observeLeader(1, 0, 70500*time.Millisecond)
	c.nodes[2].leadGroup(75*time.Second, 2*time.Minute)
	c.flushNodes()
	c.expectOutages(false, "14:00 0 false; 14:01 15000 true; ")
}
