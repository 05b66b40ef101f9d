package main

import (
	"fmt"
	"strings"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

func TestLeakedConnectionsLeaveANodeItsFileDescriptors(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{
		NodeCount: 1, GroupCount: 1, NodeWrapper: `sh -c 'ulimit -n 256 && exec "$0" "$@"'`,
	})
	_, err := c.sdk.Cluster().CreateTenant(c.newContext(), &fairlogv1.CreateTenantRequest{Name: "payments"})
	c.requireNoError(err)
	_, err = c.sdk.AppendRecord(c.newContext(), "payments", []byte("opens the stream"))
	c.requireNoError(err)
	stopAppends := c.startAppends("payments")
	var closeConnections []func() error
	for range 400 {
		leaked, err := localcluster.NewConnection(c.GetEndpoints()[0], c.GetAdminToken(), nil)
		c.requireNoError(err)
		closeConnections = append(closeConnections, leaked.Close)
		_, err = fairlogv1.NewClusterServiceClient(leaked).GetRoutes(c.newContext(), &fairlogv1.GetRoutesRequest{})
		c.requireNoError(err)
	}
	c.waitForOutput("status", "limit of connections")
	for _, closeConnection := range closeConnections {
		c.requireNoError(closeConnection())
	}
	stopAppends()
	if exits := c.GetUnexpectedExits(); len(exits) > 0 {
		t.Errorf("the node exited: %v", exits[0])
	}
}

func TestShardsFitTheFileDescriptorLimit(t *testing.T) {
	t.Parallel()
	const wrapper = `sh -c 'ulimit -n 256 && exec env -u FAIRLOG_SHARDS GOMAXPROCS=16 "$0" "$@"'`
	startProcessCluster(t, localcluster.Options{NodeCount: 1, GroupCount: 1, NodeWrapper: wrapper}).waitForLog(1, " shards=2 ")

	options := localcluster.Options{NodeCount: 1, GroupCount: 1, NodeWrapper: wrapper, ExtraArguments: []string{"--shards=3"}}
	cluster, err := localcluster.Start(newCommandRunner(t).newContext(), options)
	if err == nil {
		_ = cluster.Stop()
	}
	if expected := "the file descriptor limit is 256"; !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("error of a start with 3 shards = %v, expected %q", err, expected)
	}
}
