package main

import (
	"testing"

	"github.com/prometheus/procfs"

	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

func TestPauseReturnsOnceNoThreadOfTheNodeRuns(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 1, GroupCount: 1})
	for range 50 {
		c.applyToNodes(c.Pause, 1)
		threads, err := procfs.AllThreads(c.describeNode(1).PID)
		if err != nil {
			t.Skipf("needs /proc: %v", err)
		}
		for _, thread := range threads {
			// A thread that leaves an uninterruptible wait runs in the kernel until it stops, so only the state S is conclusive.
			if stat, err := thread.Stat(); err == nil && stat.State == "S" {
				t.Fatalf("state of thread %d after Pause = S, expected a stopped thread", thread.PID)
			}
		}
		c.applyToNodes(c.Resume, 1)
	}
}
