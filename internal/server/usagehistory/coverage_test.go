package usagehistory

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/usage"
)

// leadGroup covers group 1 from start to end after testStart, with one append of tenant 7 in each period.
func (n *testNode) leadGroup(start, end time.Duration) {
	recorder := usage.Recorder{OnPeriod: n.AddPeriod}
	meter := recorder.NewMeter(7)
	meter.GroupID = 1
	for sinceStart := start.Truncate(usage.PeriodDuration); sinceStart < end; sinceStart += usage.PeriodDuration {
		recorder.Tick(testStart.Add(sinceStart).UnixNano(), 20*time.Millisecond)
		recorder.CoverGroup(1, testStart.Add(start).UnixNano(), end-start)
		meter.CountPoint(600, time.Millisecond, true)
	}
	recorder.EndPeriod()
}

// recordTerm calls record, which is Recorder.EndTerm or Recorder.ReplaceTerm, for group 1 at sinceStart after testStart.
func (n *testNode) recordTerm(record func(*usage.Recorder, uint32, uint64, int64), term uint64, sinceStart time.Duration) {
	recorder, unixNano := usage.Recorder{OnPeriod: n.AddPeriod}, testStart.Add(sinceStart).UnixNano()
	recorder.Tick(unixNano, 20*time.Millisecond)
	record(&recorder, 1, term, unixNano)
	recorder.EndPeriod()
}

// leadEmptyGroup is leadGroup for a group without appends.
func (n *testNode) leadEmptyGroup(groupID uint32, start, end time.Duration) {
	recorder := usage.Recorder{OnPeriod: n.AddPeriod}
	for sinceStart := start; sinceStart < end; sinceStart += usage.PeriodDuration {
		recorder.Tick(testStart.Add(sinceStart).UnixNano(), 20*time.Millisecond)
		recorder.CoverGroup(groupID, testStart.Add(start).UnixNano(), end-start)
	}
	recorder.EndPeriod()
}

// recordMove records a move from group 1 to group 2 at sinceStart after testStart.
func (n *testNode) recordMove(tenantID uint64, sinceStart time.Duration) {
	recorder, unixNano := usage.Recorder{OnPeriod: n.AddPeriod}, testStart.Add(sinceStart).UnixNano()
	recorder.Tick(unixNano, 20*time.Millisecond)
	recorder.RecordMove(tenantID, 1, 2, unixNano)
	recorder.EndPeriod()
}

func (c *testCluster) readNodeRecords(ctx context.Context, nodeID uint32, request *fairlogv1.GetNodeUsageRequest) (*fairlogv1.GetNodeUsageResponse, error) {
	return c.nodes[nodeID].ReadRecords(ctx, request)
}

func (c *testCluster) expectOutages(isSummary bool, expected string) {
	c.Helper()
	rows, _ := c.queryAllPages(7, isSummary)
	actual := ""
	for _, row := range rows {
		actual += fmt.Sprintf("%s %d %t; ", row.StartTime.AsTime().Format("15:04"), row.UnavailableMs, row.MissedTarget)
	}
	if actual != expected {
		c.Errorf("summary=%t: rows = %q, expected %q", isSummary, actual, expected)
	}
}

func TestGapsBetweenLeadersAreOutages(t *testing.T) {
	c := startCluster(t, 3, 0)
	c.nodes[1].leadGroup(0, 25*time.Second)
	c.nodes[2].leadGroup(24*time.Second, 110*time.Second)
	c.nodes[3].leadGroup(185*time.Second, 5*time.Minute)
	c.flushNodes()
	for _, downNodeID := range []uint32{1, 2, 3} {
		c.nodes[downNodeID].isDown = true
		c.expectOutages(false, "14:00 0 false; 14:01 10000 true; 14:03 5000 true; 14:04 0 false; ")
		c.expectOutages(true, "14:00 75000 true; ")
		c.nodes[downNodeID].isDown = false
	}
}

// The group is new at 14:01. Its first leader crashes before 14:02:10, and so loses all of that minute.
func TestMinutesWhoseCountsCanBeLostAreIncomplete(t *testing.T) {
	c := startCluster(t, 2, 0)
	c.nodes[1].leadGroup(time.Minute, 2*time.Minute)
	c.nodes[2].leadGroup(185*time.Second, 5*time.Minute)
	c.flushNodes()
	for _, test := range []struct {
		firstMinute, lastMinute int
		isSummary               bool
		expected                string
	}{
		{0, 9, false, "14:01 false; 14:03 true; 14:04 false; 14:02-14:04; "},
		{0, 1, true, "14:00 false; "},
		{0, 2, true, "14:00 true; 14:02-14:03; "},
		{2, 2, false, "14:02-14:03; "},
		{4, 9, true, "14:04 false; "},
	} {
		query, err := NewQuery(&fairlogv1.GetUsageHistoryRequest{
			From: timestamppb.New(testStart.Add(time.Duration(test.firstMinute) * time.Minute)), To: timestamppb.New(testStart.Add(time.Duration(test.lastMinute) * time.Minute)),
			Summary: test.isSummary,
		}, 7, testStart.Add(305*time.Second))
		c.requireNoError(err)
		page, actual := query.CollectPage(t.Context(), []uint32{1, 2}, c.readNodeRecords), ""
		for _, row := range page.Rows {
			actual += fmt.Sprintf("%s %t; ", row.StartTime.AsTime().Format("15:04"), row.Incomplete)
		}
		for _, i := range page.IncompleteIntervals {
			actual += fmt.Sprintf("%s-%s; ", i.StartTime.AsTime().Format("15:04"), i.EndTime.AsTime().Format("15:04"))
		}
		if actual != test.expected {
			t.Errorf("minutes %d to %d, summary=%t: page = %q, expected %q", test.firstMinute, test.lastMinute, test.isSummary, actual, test.expected)
		}
	}
}

// The first leader crashes at 20.2 s, with the counts of 0.2 s. The second starts at 20.9 s, on a clock that is 1 s behind.
func TestCrashMarksItsMinuteIfTheSuccessorsClockIsBehind(t *testing.T) {
	c := startCluster(t, 2, 0)
	c.nodes[1].leadGroup(0, 20*time.Second)
	c.nodes[2].recordTerm((*usage.Recorder).ReplaceTerm, 1, 19900*time.Millisecond)
	c.nodes[2].leadGroup(19900*time.Millisecond, time.Minute)
	c.flushNodes()
	rows, _ := c.queryAllPages(7, false)
	if !rows[0].Incomplete {
		t.Errorf("row = %v, expected incomplete", rows[0])
	}
}

// The first leader transfers the group at 20 s and stops. The second crashes with its counts, and the third starts at 20.2 s.
func TestCrashMarksItsMinuteIfThePredecessorHasStopped(t *testing.T) {
	c := startCluster(t, 2, 0)
	c.nodes[1].leadGroup(0, 20*time.Second+usage.MaxInterruption)
	c.nodes[1].recordTerm((*usage.Recorder).EndTerm, 1, 20*time.Second)
	c.nodes[2].recordTerm((*usage.Recorder).ReplaceTerm, 2, 20200*time.Millisecond)
	c.nodes[2].leadGroup(20200*time.Millisecond, time.Minute)
	c.flushNodes()
	rows, _ := c.queryAllPages(7, false)
	if !rows[0].Incomplete {
		t.Errorf("row = %v, expected incomplete", rows[0])
	}
}

// Each event of the change of leader lies in another minute than the selected one, or at its bound.
func TestChangeOfLeaderAtTheBoundOfAQueryIsIncompleteOnlyAfterACrash(t *testing.T) {
	for _, offset := range []time.Duration{-100 * time.Millisecond, 100 * time.Millisecond} {
		for replacedTerm, isExpectedIncomplete := range map[uint64]bool{1: false, 2: true} {
			c := startCluster(t, 3, 0)
			c.nodes[1].leadGroup(0, 2*time.Minute)
			c.nodes[2].recordTerm((*usage.Recorder).EndTerm, 1, time.Minute-offset)
			c.nodes[3].recordTerm((*usage.Recorder).ReplaceTerm, replacedTerm, time.Minute+offset)
			c.flushNodes()
			for minute := range 2 {
				instant := timestamppb.New(testStart.Add(time.Duration(minute) * time.Minute))
				query, err := NewQuery(&fairlogv1.GetUsageHistoryRequest{From: instant, To: instant}, 7, testStart.Add(time.Hour))
				c.requireNoError(err)
				page := query.CollectPage(t.Context(), []uint32{1, 2, 3}, c.readNodeRecords)
				if page.Rows[0].Incomplete != isExpectedIncomplete || len(page.IncompleteIntervals) > 0 != isExpectedIncomplete {
					t.Errorf("offset %v, replacedTerm %d: page = %v, expected incomplete %t", offset, replacedTerm, page, isExpectedIncomplete)
				}
			}
		}
	}
}

// Tenant 7 moves to group 2 at 50 s, whose leader crashes with the counts of that period.
func TestCrashInTheTargetGroupMarksTheRowOfAMovedTenant(t *testing.T) {
	c := startCluster(t, 2, 0)
	c.nodes[1].leadGroup(0, time.Minute)
	recorder := usage.Recorder{OnPeriod: c.nodes[2].AddPeriod}
	recorder.Tick(testStart.Add(40*time.Second).UnixNano(), 20*time.Millisecond)
	recorder.CoverGroup(2, testStart.UnixNano(), 50*time.Second)
	recorder.EndPeriod()
	c.nodes[1].recordMove(7, 50*time.Second)
	c.flushNodes()
	for _, isSummary := range []bool{false, true} {
		if rows, _ := c.queryAllPages(7, isSummary); !rows[0].Incomplete {
			t.Errorf("summary=%t: row = %v, expected incomplete", isSummary, rows[0])
		}
	}
}

// Group 2 has a gap from 50 s to 70 s. Tenant 7 moves there in the third minute, and another tenant in the first.
func TestGapInTheTargetGroupMarksNoRowBeforeTheMove(t *testing.T) {
	c := startCluster(t, 2, 0)
	c.nodes[1].leadGroup(0, 3*time.Minute)
	c.nodes[2].leadEmptyGroup(2, 0, 50*time.Second)
	c.nodes[2].leadEmptyGroup(2, 70*time.Second, 3*time.Minute)
	c.nodes[2].recordMove(7, 170*time.Second)
	c.nodes[1].recordMove(8, 40*time.Second)
	c.flushNodes()
	rows, _ := c.queryAllPages(7, false)
	if len(rows) != 3 || slices.ContainsFunc(rows, (*fairlogv1.UsageRow).GetIncomplete) {
		t.Errorf("rows = %v, expected 3 complete ones", rows)
	}
}

func TestUnavailableTimeIsWhatNoRandomLeaderHasCovered(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 20 {
		c, isCovered := startCluster(t, 2, 0), map[int]bool{}
		for range 1 + random.IntN(8) {
			start := random.IntN(60)
			end := min(start+1+random.IntN(20), 60)
			c.nodes[1+random.Uint32N(2)].leadGroup(time.Duration(start)*time.Second, time.Duration(end)*time.Second)
			for second := start; second < end; second++ {
				isCovered[second] = true
			}
		}
		c.flushNodes()
		c.expectOutages(false, fmt.Sprintf("14:00 %d %t; ", 1000*(60-len(isCovered)), len(isCovered) < 60))
	}
}

func TestDamageNeverHidesAnOutage(t *testing.T) {
	c := startCluster(t, 1, 0)
	node := c.nodes[1]
	node.leadGroup(0, 50*time.Second)
	c.flushNodes()
	path := node.directory.getPath((*node.directory.names.Load())[0])
	valid, err := os.ReadFile(path)
	c.requireNoError(err)
	for index := range valid {
		flipped := slices.Clone(valid)
		flipped[index] ^= 1
		for _, damaged := range [][]byte{flipped, valid[:index]} {
			c.requireNoError(os.WriteFile(path, damaged, 0o600))
			if rows, missingNodeIDs := c.queryAllPages(7, false); len(missingNodeIDs) == 0 && rows[0].UnavailableMs != 60_000 {
				t.Errorf("rows after damage at byte %d = %v, expected a missing node or no coverage", index, rows)
			}
		}
	}
}

func TestReportedRowSurvivesACrash(t *testing.T) {
	c := startCluster(t, 1, 0)
	node := c.nodes[1]
	node.addAppends(0, time.Millisecond, 7)
	node.mergePeriod(<-node.periods, node)
	before, _ := c.queryAllPages(7, false)
	node.restartHistory()
	if after, _ := c.queryAllPages(7, false); len(before) != 1 || len(after) != 1 {
		t.Errorf("rows = %v before the crash and %v after it, expected one each", before, after)
	}
}

func TestCoverageIsSavedAfterTheOtherBlocksOfItsMinute(t *testing.T) {
	node := startCluster(t, 1, 0).nodes[1]
	var tenantIDs []uint64
	for tenantID := range uint64(maxRecordCount + 1) {
		tenantIDs = append(tenantIDs, tenantID+1)
	}
	node.addAppends(0, time.Millisecond, tenantIDs...)
	node.mergePeriod(<-node.periods, node)
	if pending := node.unsaved.listPending(); len(pending) != 2 || pending[1].block.BlockId != node.openBlocks[0].blockID {
		t.Errorf("%d blocks are pending, expected 2 of which the last has the coverage", len(pending))
	}
}
