package main

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

var previousBinary = flag.String("previous-binary", "", "fairlog of the previous release; scripts/test-upgrade builds it")

// The previous release's 'fairlog check' is the load, so its SDK and its HTTP requests meet old, mixed and new nodes.
func TestRollingUpgradeUnderLoad(t *testing.T) {
	if *previousBinary == "" {
		t.Skip("needs -previous-binary: run scripts/test-upgrade")
	}
	const stepTime = 3 * time.Second
	c := startProcessCluster(t, localcluster.Options{Binary: *previousBinary, NodeCount: 6, GroupCount: 4})
	c.checkCommand("tenant create payments", "", 0, "")
	stopAppends := c.startAppends("payments")
	var output bytes.Buffer
	check := exec.CommandContext(t.Context(), *previousBinary, "check", "--duration", "40s",
		"--endpoints", strings.Join(c.GetEndpoints(), ","), "--token", c.GetAdminToken())
	check.Dir, check.Stdout, check.Stderr = c.directory, &output, &output
	c.requireNoError(check.Start())

	executable, err := os.Executable()
	c.requireNoError(err)
	for _, node := range c.GetDescription().Nodes {
		time.Sleep(stepTime)
		if node.ID > 1 {
			commandLine := fmt.Sprintf("status --endpoints %s --token %s", c.describeNode(1).GRPCAddress, c.GetAdminToken())
			c.checkCommand(commandLine, "", 0, "format version 1,")
		}
		c.waitForOutput(fmt.Sprint("node safe-to-stop ", node.ID), "is safe to stop")
		c.requireNoError(errors.Join(c.Terminate(node.ID), c.SetBinary(node.ID, executable), c.Restart(node.ID)))
		c.requireNoError(c.WaitUntilReady(c.newContext()))
	}
	c.waitForOutput("status", "format version 2,")
	c.checkCommand("cluster update --latency-target 25ms", "", 0, "")
	err = check.Wait()
	t.Logf("fairlog check of the previous release:\n%s", &output)
	c.requireNoError(err)
	stopAppends()

	// A machine with the previous release replaces the disk of node 6.
	c.requireNoError(errors.Join(c.Wipe(6), c.SetBinary(6, *previousBinary), c.Restart(6)))
	c.waitForOutput("status", "node 6 supports only format version 1")
}
