package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

func TestNodeAtNewAddressesIsNamedAndUpdated(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{GroupCount: 1})
	c.checkCommand("tenant create payments", "", 0, "")
	stopAppends := c.startAppends("payments")
	addressFlags := fmt.Sprintf(" --grpc-address %s --http-address %s --peer-address %s", c.findFreeAddresses(3)...)
	c.applyToNodes(c.Terminate, 3)
	moved := c.newProcess(strings.Join(c.describeNode(3).Command[1:], " ") + addressFlags)
	c.requireNoError(moved.Start())
	t.Cleanup(func() { _ = moved.Wait() })

	c.waitForOutput("status", "Node 3 does not answer at its peer_address "+c.describeNode(3).PeerAddress)
	c.waitForOutput("status", "Node 3 is running, but does not answer at its grpc_address "+c.describeNode(3).GRPCAddress)
	c.checkCommand("node update 3 --peer-address 0.0.0.0:7402", "", exitFailure, "unicast IP address")
	c.checkCommand("node update 3"+addressFlags, "", 0, "updated node 3")
	c.waitForOutput("node safe-to-stop 1", "node 1 is safe to stop")
	c.waitForOutput("group transfer-leader 1 3", "transferred")
	stopAppends()

	c.checkCommand("cluster update --point-capacity 100MB --latency-target 35ms", "", 0, "")
	c.waitForOutput("status", fmt.Sprintf("format version %d, point capacity 100 MB/s, latency target 35 ms", metadata.MaxFormatVersion))
}

func TestStatusReportsAKilledNodeAsDown(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{GroupCount: 1})
	c.waitForOutput("status", " 0 problems")
	c.applyToNodes(c.Kill, 3)
	c.checkNodeCommand("status", 0, "[warning node_down] Node 3") // The first status, while the peers still list node 3 as running.
}
