package usagehistory

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/usage"
)

// observeLeader records that leaderNodeID leads group 1 from start to end after testStart. Each node has one term.
func (n *testNode) observeLeader(leaderNodeID uint32, start, end time.Duration) {
	observeGroup(n.AddPeriod, 1, leaderNodeID, start, end)
}

func observeGroup(addPeriod func(usage.Period), groupID, leaderNodeID uint32, start, end time.Duration) {
	recorder := usage.Recorder{OnPeriod: addPeriod}
	for sinceStart := start; sinceStart < end; sinceStart += time.Millisecond {
		unixNano := testStart.Add(sinceStart).UnixNano()
		recorder.Tick(unixNano, 20*time.Millisecond)
		recorder.RecordLeader(groupID, leaderNodeID, uint64(leaderNodeID), unixNano)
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
	crashed.RecordLeader(1, 2, 2, testStart.Add(21*time.Second).UnixNano())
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
	c.expectOutages(false, "14:00 4000 true; ")
}

// Node 1 leads group 2 throughout, and no file of it remains. Group 1 has no leader from 40 s to 45 s.
func TestLostFilesOfAnotherGroupsLeaderHideNoOutage(t *testing.T) {
	c := startCluster(t, 2, 0)
	observeGroup(c.nodes[2].AddPeriod, 2, 1, 0, time.Minute)
	c.nodes[2].leadGroup(0, 40*time.Second)
	c.nodes[2].leadGroup(45*time.Second, time.Minute)
	c.flushNodes()
	c.expectOutages(false, "14:00 5000 true; ")
}

// Node 1 leads from 10 s to 49.5 s, and no file of it remains. The only other witness is down from 20 s to 45 s.
func TestTermOfALostLeaderIsNoOutageWhileItsObserverIsDown(t *testing.T) {
	c := startCluster(t, 2, 0)
	c.nodes[2].leadGroup(0, 10*time.Second)
	c.nodes[2].observeLeader(1, 10*time.Second, 20*time.Second)
	c.nodes[2].observeLeader(1, 45*time.Second, 49500*time.Millisecond)
	c.nodes[2].leadGroup(50*time.Second, time.Minute)
	c.flushNodes()
	c.expectOutages(false, "14:00 0 false; ")
}

// All nodes are paused from 10 s to 55 s, and the term continues.
func TestPauseWithinOneTermIsAnOutage(t *testing.T) {
	c := startCluster(t, 1, 0)
	for _, running := range [][2]time.Duration{{0, 10 * time.Second}, {55 * time.Second, time.Minute}} {
		c.nodes[1].leadGroup(running[0], running[1])
		c.nodes[1].observeLeader(1, running[0], running[1])
	}
	c.flushNodes()
	c.expectOutages(false, "14:00 45000 true; ")
}

// Node 1 leads until the end of the second minute, and no node has a file of the first.
func TestFirstMinuteWithoutAnyFileMakesASummaryIncomplete(t *testing.T) {
	// A leader that starts in the second minute is that of a new group.
	for start, expected := range map[time.Duration]bool{0: true, 59 * time.Second: true, 61 * time.Second: false} {
		c := startCluster(t, 1, 0)
		c.nodes[1].leadGroup(time.Minute, 2*time.Minute)
		observeGroup(func(period usage.Period) {
			if period.StartUnixNano >= testStart.Add(time.Minute).UnixNano() {
				c.nodes[1].AddPeriod(period)
			}
		}, 1, 1, start, 2*time.Minute)
		c.flushNodes()
		query, err := NewQuery(&fairlogv1.GetUsageHistoryRequest{From: timestamppb.New(testStart), Summary: true}, 7, testStart.Add(2*time.Minute))
		c.requireNoError(err)
		page := query.CollectPage(t.Context(), []uint32{1}, c.readNodeRecords)
		if row := page.Rows[0]; row.Incomplete != expected || len(page.IncompleteIntervals) > 0 != expected || row.UnavailableMs != 0 {
			t.Errorf("start=%v: page = %v, expected incomplete=%t and no outage", start, page, expected)
		}
	}
}
