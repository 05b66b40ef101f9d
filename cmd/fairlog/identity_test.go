package main

import (
	"os"
	"strings"
	"testing"

	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

func TestDirectoryOfEarlierClusterIsRefusedByName(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{GroupCount: 2})
	c.checkCommand("tenant create earlier", "", 0, "")
	c.checkCommand("append earlier", "one\ntwo\n", 0, "")
	c.applyToNodes(c.Terminate, 3)
	c.applyToNodes(c.Reinitialize, 1, 2)
	c.applyToNodes(c.Restart, 1, 2)
	c.waitForOutput("tenant create payments", "already exists")
	c.connectSDK()
	stopAppends := c.startAppends("payments")

	c.applyToNodes(c.Restart, 3)
	c.waitForLog(3, "the data directory of node 3 belongs to another cluster than nodes [1 2]")
	c.waitForLog(1, "the data directory of node 3 belongs to another cluster")
	c.applyToNodes(c.Wipe, 3)
	c.applyToNodes(c.Restart, 3)
	c.requireNoError(c.WaitUntilReady(c.newContext()))
	stopAppends()
	if logs := c.readNodeLog(1) + c.readNodeLog(2) + c.readNodeLog(3); strings.Contains(logs, "quarantine") {
		t.Errorf("a node was quarantined:\n%s", logs)
	}
}

func TestSecondProcessWithNodeIDExits(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{GroupCount: 2})
	c.checkCommand("tenant create payments", "", 0, "")
	c.applyToNodes(c.Terminate, 2)
	clone := t.TempDir()
	c.requireNoError(os.CopyFS(clone, os.DirFS(c.describeNode(2).DataDirectory)))
	c.applyToNodes(c.Restart, 2)
	c.requireNoError(c.WaitUntilReady(c.newContext()))
	stopAppends := c.startAppends("payments")
	for _, directory := range []string{clone, t.TempDir()} {
		actual := c.RunSecondProcess(c.newContext(), 2, directory)
		if !strings.Contains(actual, "a second process has the ID of node 2") || !strings.HasSuffix(actual, "exit status 1") {
			t.Errorf("output of the second process = %q, expected a refusal by name and its exit", actual)
		}
	}
	stopAppends()
	c.requireNoError(c.WaitUntilReady(c.newContext()))
	if log := c.readNodeLog(2); strings.Contains(log, "quarantine") {
		t.Errorf("node 2 was quarantined:\n%s", log)
	}
}
