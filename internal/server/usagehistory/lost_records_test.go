package usagehistory

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/usage"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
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

// Node 1 leads for two minutes. Only the second has a file, because the first one's copy was on a node that is also lost.
func TestLostFirstMinuteOfALeaderMakesASummaryIncomplete(t *testing.T) {
	c := startCluster(t, 2, 0)
	c.nodes[2].observeLeader(1, 0, 2*time.Minute)
	c.nodes[1].leadGroup(time.Minute, 2*time.Minute)
	c.nodes[1].observeLeader(1, time.Minute, 2*time.Minute)
	c.flushNodes()
	for _, isSummary := range []bool{false, true} {
		request := &fairlogv1.GetUsageHistoryRequest{From: timestamppb.New(testStart), Summary: isSummary}
		query, err := NewQuery(request, 7, testStart.Add(2*time.Minute))
		c.requireNoError(err)
		rows := query.CollectPage(t.Context(), []uint32{1, 2}, c.readNodeRecords).Rows
		if len(rows) != 1 || rows[0].Incomplete != isSummary || rows[0].UnavailableMs != 0 {
			t.Errorf("summary=%t: rows = %v, expected one without an outage, which is incomplete only as a summary", isSummary, rows)
		}
	}
}

// Node 1 starts at 21 s, leads from 22 s on, and crashes before the end of that period. Node 2 leads again from 28 s on.
func TestCrashOfALeaderInItsNodesFirstPeriodIsAnOutage(t *testing.T) {
	c := startCluster(t, 2, 0)
	crashed := usage.Recorder{OnPeriod: c.nodes[1].AddPeriod}
	crashed.Tick(testStart.Add(21*time.Second).UnixNano(), 20*time.Millisecond)
	crashed.RecordLeader(2)
	c.nodes[2].leadGroup(0, 22*time.Second)
	c.nodes[2].observeLeader(1, 22*time.Second, 24*time.Second)
	c.nodes[2].leadGroup(28*time.Second, time.Minute)
	c.flushNodes()
	c.expectOutages(false, "14:00 6000 true; ")
}

// As above, but node 1 crashes before its first period has reached a disk.
func TestCrashOfALeaderBeforeItsFirstFileIsAnOutage(t *testing.T) {
	c := startCluster(t, 2, 0)
	c.nodes[2].leadGroup(0, 22*time.Second)
	c.nodes[2].observeLeader(1, 22*time.Second, 24*time.Second)
	c.nodes[2].leadGroup(28*time.Second, time.Minute)
	c.flushNodes()
	rows, _ := c.queryAllPages(7, false)
	if len(rows) != 1 || !rows[0].Incomplete {
		t.Fatalf("rows = %v, expected one that is incomplete", rows)
	}
	knownissue.ExpectFailure(t, "crash-in-first-period-hides-outage", rows[0].UnavailableMs == 0, "unavailable_ms = 0, expected at least 4000")
}

// Node 1 leads for two minutes, and no node has a file of the first.
func TestFirstMinuteWithoutAnyFileMakesASummaryIncomplete(t *testing.T) {
	c := startCluster(t, 1, 0)
	c.nodes[1].leadGroup(time.Minute, 2*time.Minute)
	c.nodes[1].observeLeader(1, time.Minute, 2*time.Minute)
	c.flushNodes()
	query, err := NewQuery(&fairlogv1.GetUsageHistoryRequest{From: timestamppb.New(testStart), Summary: true}, 7, testStart.Add(2*time.Minute))
	c.requireNoError(err)
	row := query.CollectPage(t.Context(), []uint32{1}, c.readNodeRecords).Rows[0]
	knownissue.ExpectFailure(t, "lost-first-minutes-leave-summary-complete", !row.Incomplete, "incomplete = false, expected true")
}
