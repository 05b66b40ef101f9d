package main

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

func TestRescheduledPodReturnsByCommands(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 3, GroupCount: 1})
	c.checkCommand("tenant create payments", "", 0, "")
	c.checkCommand("append payments", "before\n", 0, "")
	node := c.describeNode(2)
	c.checkCommand("runtime-dir empty "+node.RuntimeDirectory, "", exitFailure, "another process runs as this node")
	c.applyToNodes(c.Kill, 3, 2)

	// The locked mark stands for one on another host, which the node cannot delete.
	marks, err := filepath.Glob(filepath.Join(node.RuntimeDirectory, "mark-*"))
	c.requireNoError(err)
	mark, err := os.Open(marks[0])
	c.requireNoError(err)
	c.requireNoError(syscall.Flock(int(mark.Fd()), syscall.LOCK_EX))
	runtimeDirectory := filepath.Join(c.directory, "run", "fairlog")
	c.checkCommand("runtime-dir create "+runtimeDirectory+" --owner "+strconv.Itoa(os.Getuid()), "", 0, "")
	pod := c.newProcess("")
	pod.Args = slices.Concat(node.Command, []string{"--runtime-dir", runtimeDirectory})
	c.requireNoError(pod.Start())
	defer func() { _, _ = pod.Process.Kill(), pod.Wait() }()
	c.waitForOutput("status", "run 'fairlog node confirm-disk 2 --no-earlier-mark'")
	c.checkNodeCommand("node confirm-disk 2", exitFailure, "may have moved from another machine")
	c.requireNoError(mark.Close())

	c.checkCommand("runtime-dir empty "+node.RuntimeDirectory, "", 0, "deleted 1 mark")
	c.checkNodeCommand("node confirm-disk 2 --no-earlier-mark", 0, "confirmed the disk of node 2")
	c.checkCommand("append payments", "after\n", 0, "")
	c.checkStdout("read payments", "before\nafter\n")
}
