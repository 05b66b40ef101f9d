package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// The simulator interleaves whole batches of the loops, so it finds no data race. With -race, the nodes of this test
// have the race detector, which writes to their logs.
func TestShardsPassTheCheckUnderLoadWithoutADataRace(t *testing.T) {
	t.Parallel()
	// The first of five shards has no data groups.
	for _, setting := range []string{"shards=3", "shards=5"} {
		t.Run(setting, func(t *testing.T) {
			t.Parallel()
			checkShardsUnderLoad(t, setting)
		})
	}
}

func checkShardsUnderLoad(t *testing.T, setting string) {
	runner := newCommandRunner(t)
	runner.checkCommand("check --seed 1 --clients 12 --tenants 6 --think-time 2ms --recovery-timeout 60s --groups 5 --duration 8s "+
		"--archive-url file://"+t.TempDir()+" "+
		"--data-dir . --log-dir logs --node-argument=--"+setting+" --faults kill,fsync-delay,wipe,move-tenant,transfer-leader,recreate-tenant", "", 0, "PASS")
	paths, err := filepath.Glob(filepath.Join(runner.directory, "logs", "node-*.log"))
	if runner.requireNoError(err); len(paths) != 3 {
		t.Fatalf("log files = %q, expected 3", paths)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		runner.requireNoError(err)
		if _, report, hasRace := strings.Cut(string(content), "DATA RACE"); hasRace || !strings.Contains(string(content), setting) {
			t.Errorf("%s lacks %s, or reports a data race: %.5000s", path, setting, report)
		}
	}
}

func (c *processCluster) waitForCheckpoint(nodeID uint32) {
	readCheckpoint := func() string {
		content, err := os.ReadFile(filepath.Join(c.describeNode(nodeID).DataDirectory, "checkpoint"))
		c.requireNoError(err)
		return string(content)
	}
	previous := readCheckpoint()
	c.waitUntil(c.newContext(), "a checkpoint", func() bool { return readCheckpoint() != previous })
}

func TestNodeChangesItsShardCountUnderLoad(t *testing.T) {
	t.Parallel()
	wrapper := filepath.Join(t.TempDir(), "add-shards")
	setShardCount := func(count string) {
		if err := os.WriteFile(wrapper, []byte(`exec "$@" --shards=`+count), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	setShardCount("1")
	c := startProcessCluster(t, localcluster.Options{GroupCount: 2, NodeWrapper: "sh " + wrapper})
	c.checkCommand("tenant create payments --group 1", "", 0, "")
	stopAppends := c.startAppends("payments")
	for _, step := range []struct{ count, expectedLog string }{{"2", "group=1 shard=1"}, {"1", "group=1 shard=0"}} {
		// A replay assigns the groups that no checkpoint has, and so moves nothing. The first checkpoint may be running.
		c.waitForCheckpoint(1)
		c.waitForCheckpoint(1)
		setShardCount(step.count)
		c.applyToNodes(c.Kill, 1)
		c.applyToNodes(c.Restart, 1)
		c.waitForLog(1, step.expectedLog)
	}
	stopAppends()
}

func TestServeRefusesAnInvalidShardCount(t *testing.T) {
	t.Parallel()
	for _, count := range []string{"-1", "17"} {
		newCommandRunner(t).checkCommand("serve --node-id 1 --data-dir data --cluster-key-file key --shards "+count, "", exitUsage, "--shards is "+count)
	}
}
