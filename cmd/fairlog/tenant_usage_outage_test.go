package main

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/engine/clock"
	"github.com/hollowmere/fairlog/internal/engine/usage"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// waitForUsage returns the summary of the only tenant, once isExpected accepts it.
func (r *commandRunner) waitForUsage(isExpected func(*fairlogv1.UsageRow) bool) *fairlogv1.UsageRow {
	var history fairlogv1.GetUsageHistoryResponse
	for ctx := r.newContext(); ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
		r.requireNoError(protojson.Unmarshal([]byte(r.checkCommand("tenant usage --summary --json", "", 0, "")), &history))
		if len(history.Rows) == 1 && isExpected(history.Rows[0]) {
			return history.Rows[0]
		}
	}
	r.requireNoError(fmt.Errorf("timeout with the rows %v", history.Rows))
	return nil
}

func TestUsageReportsAnOutageWithoutARefusal(t *testing.T) {
	t.Parallel()
	cluster, runner := startFaultyCluster(t, localcluster.Options{GroupCount: 1})
	runner.checkCommand("tenant create payments", "", 0, "")
	runner.checkCommand("append payments", "before\n", 0, "")
	for nodeID := uint32(1); nodeID <= 3; nodeID++ {
		runner.requireNoError(cluster.Terminate(nodeID))
	}
	time.Sleep(2 * time.Second)
	for nodeID := uint32(1); nodeID <= 3; nodeID++ {
		runner.requireNoError(cluster.Restart(nodeID))
	}
	runner.requireNoError(cluster.WaitUntilReady(runner.newContext()))
	runner.checkCommand("append payments", "after\n", 0, "")
	if row := runner.waitForUsage(func(row *fairlogv1.UsageRow) bool { return row.UnavailableMs >= 1400 }); !row.MissedTarget {
		t.Errorf("row = %v, expected missed_target", row)
	}
}

func TestUsageIsExactUntilItsLeaderCrashes(t *testing.T) {
	t.Parallel()
	cluster, runner := startFaultyCluster(t, localcluster.Options{GroupCount: 1})
	leaderID, firstTerm := runner.findLeader(cluster, 1)
	runner.checkCommand("tenant create payments", "", 0, "")
	runner.checkCommand("append payments", "counted\n", 0, "")
	const transferCount = 2
	for index := range uint32(transferCount) {
		runner.checkNodeCommand(fmt.Sprint("group transfer-leader 1 ", (leaderID+index)%3+1), 0, "")
	}
	time.Sleep(usage.PeriodDuration + 2*clock.Tolerance) // A query judges the transfers only after this time.
	before := runner.waitForUsage(func(*fairlogv1.UsageRow) bool { return true })
	_, term := runner.findLeader(cluster, 1)
	// A starved process can interrupt the leader. If another then replaces it, its counts can be late.
	if hasOutage := before.UnavailableMs > 0; before.Incomplete != hasOutage && (hasOutage || term == firstTerm+transferCount) {
		t.Errorf("row = %v, expected incomplete only with an outage", before)
	}
	runner.runInOneTerm(cluster, 1, 2, func() { runner.checkCommand("append payments", "uncounted\n", 0, "") })
	runner.requireNoError(cluster.Kill(2))
	runner.requireNoError(cluster.Restart(2))
	runner.waitForUsage(func(row *fairlogv1.UsageRow) bool { return row.Incomplete })
	runner.checkCommand("tenant usage payments --summary", "", 0, "+ ")
}

func TestUsageIsIncompleteIfALeaderCrashesJustAfterItsTransfer(t *testing.T) {
	t.Parallel()
	cluster, runner := startFaultyCluster(t, localcluster.Options{GroupCount: 1})
	runner.checkCommand("tenant create payments", "", 0, "")
	runner.checkNodeCommand("group transfer-leader 1 1", 0, "")
	runner.checkCommand("append payments", "counted\n", 0, "")
	runner.waitForUsage(func(*fairlogv1.UsageRow) bool { return true })
	runner.runInOneTerm(cluster, 1, 2, func() { runner.checkCommand("append payments", "uncounted\n", 0, "") })
	runner.requireNoError(cluster.Kill(2))
	runner.requireNoError(cluster.Restart(2))
	runner.waitForUsage(func(row *fairlogv1.UsageRow) bool { return row.Incomplete })
}

func TestUsageCountsAnAppendThatIsStoredAfterLeadershipLost(t *testing.T) {
	t.Parallel()
	cluster, runner := startFaultyCluster(t, localcluster.Options{GroupCount: 1})
	runner.checkCommand("tenant create payments", "", 0, "")
	runner.checkNodeCommand("group transfer-leader 1 1", 0, "")
	runner.transferOtherGroups(cluster, 1, 1)
	connection, err := client.New(t.Context(), client.Config{Endpoints: cluster.GetEndpoints(), Token: cluster.GetAdminToken()})
	runner.requireNoError(err)
	defer func() { _ = connection.Close() }()
	appendRecord := func(key string) error {
		_, err := connection.Append(runner.newContext(), client.AppendRequest{Tenant: "payments", Key: key, Records: [][]byte{nil}})
		return err
	}
	runner.requireNoError(appendRecord("first"))
	runner.requireNoError(cluster.Pause(2))
	runner.requireNoError(cluster.Pause(3))
	result := make(chan error)
	go func() { result <- appendRecord("second") }()
	time.Sleep(3 * time.Second)
	runner.requireNoError(cluster.Resume(2)) // It cannot elect a leader that lacks the append.
	runner.requireNoError(<-result)
	runner.requireNoError(cluster.Resume(3))

	row := runner.waitForUsage(func(row *fairlogv1.UsageRow) bool { return row.PointCount >= 2 })
	if row.PointCount != 2 || !row.MissedTarget {
		t.Errorf("row = %v, expected 2 appends and missed_target", row)
	}
}

func TestIncompleteIntervalsOfPagesAreMerged(t *testing.T) {
	t.Parallel()
	var intervals []*fairlogv1.UsageInterval
	for _, bounds := range [][2]int64{{3, 4}, {6, 7}, {3, 4}, {0, 1}, {7, 9}, {2, 3}, {11, 12}} {
		added := &fairlogv1.UsageInterval{StartTime: timestamppb.New(time.Unix(bounds[0], 0)), EndTime: timestamppb.New(time.Unix(bounds[1], 0))}
		intervals = addUsageInterval(intervals, added)
	}
	actual := ""
	for _, interval := range intervals {
		actual += fmt.Sprintf("%d-%d ", interval.StartTime.Seconds, interval.EndTime.Seconds)
	}
	if expected := "0-1 2-4 6-9 11-12 "; actual != expected {
		t.Errorf("intervals = %q, expected %q", actual, expected)
	}
}
