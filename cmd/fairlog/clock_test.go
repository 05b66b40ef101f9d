package main

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

func (c *processCluster) setClockOffset(offset time.Duration, nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		c.requireNoError(c.SetFaults(c.newContext(), nodeID, &fairlogv1.SetFaultsRequest{ClockOffset: durationpb.New(offset)}))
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

func TestWrongClocksExpireNothingEarlyOrLateUnderLoad(t *testing.T) {
	t.Parallel()
	for _, startOffset := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		t.Run(startOffset.String(), func(t *testing.T) {
			c := startProcessCluster(t, localcluster.Options{
				GroupCount: 2, EnableFaultInjection: true, ExtraArguments: []string{"--inject-clock-offset=" + startOffset.String()},
			})
			c.checkCommand("tenant create retained --retention-age 1h --group 1", "", 0, "")
			c.checkCommand("tenant create expiring --retention-age 1s --group 1", "", 0, "")
			stopAppends := c.startAppends("retained")
			c.checkCommand("append expiring --key payment", "payment\n", 0, "appended")
			checkExpiry := func() {
				c.checkCommand("append expiring", "event\n", 0, "appended")
				c.waitForRetention("expiring")
				c.checkCommand("append expiring --key payment", "payment\n", 0, "duplicate")
			}
			c.setClockOffset(3650*dayDuration, 2, 3)
			checkExpiry()
			c.waitForOutput("status", "The clock of node 3 is")
			c.setClockOffset(3650*dayDuration, 1)
			checkExpiry()
			c.setClockOffset(0, 1, 2, 3)
			c.checkCommand("tenant move expiring 2", "", 0, "")
			checkExpiry()
			stopAppends()
		})
	}
}
