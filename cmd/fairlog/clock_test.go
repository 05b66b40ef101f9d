package main

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

func startClusterWithClockOffset(t *testing.T, offset time.Duration) (runner *commandRunner, setOffset func(time.Duration)) {
	t.Setenv("FAIRLOG_TEST_RUN_MAIN", "1")
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{
		Directory: t.TempDir(), Temporary: true, GroupCount: 1, EnableFaultInjection: true,
		ExtraArguments: []string{"--inject-clock-offset=" + offset.String()},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cluster.Stop() })
	runner = newClusterRunner(t, cluster)
	return runner, func(offset time.Duration) {
		for _, node := range cluster.GetDescription().Nodes {
			request := &fairlogv1.SetFaultsRequest{ClockOffset: durationpb.New(offset)}
			runner.requireNoError(cluster.SetFaults(runner.newContext(), node.ID, request))
		}
	}
}

func newClusterRunner(t *testing.T, cluster *localcluster.Cluster) *commandRunner {
	return newCommandRunner(t, "FAIRLOG_ENDPOINTS="+cluster.GetEndpoints()[0], "FAIRLOG_TOKEN="+cluster.GetAdminToken())
}

// waitForRetention waits until every record of tenant has expired.
func (r *commandRunner) waitForRetention(tenant string) {
	for ctx := r.newContext(); r.checkCommand("read "+tenant, "", 0, "") != ""; time.Sleep(100 * time.Millisecond) {
		r.requireNoError(ctx.Err())
	}
}

func TestWrongClocksOnAllNodesExpireNothingEarlyOrLate(t *testing.T) {
	for _, startOffset := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		runner, setOffset := startClusterWithClockOffset(t, startOffset)
		runner.checkCommand("tenant create retained --retention-age 1h", "", 0, "")
		runner.checkCommand("tenant create expiring --retention-age 1s", "", 0, "")
		runner.checkCommand("append retained", "payment\n", 0, "appended")
		runner.checkCommand("append expiring --key payment", "payment\n", 0, "appended")
		for _, offset := range []time.Duration{0, 3650 * dayDuration} {
			setOffset(offset)
			runner.checkCommand("append expiring", "event\n", 0, "appended")
			runner.waitForRetention("expiring")
			runner.checkStdout("read retained", "payment\n")
			runner.checkCommand("append expiring --key payment", "payment\n", 0, "duplicate")
		}
		runner.checkCommand("status", "", 0, "The clock of node 3 is")
	}
}
