package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The simulator interleaves whole batches of the loops, so it finds no data race. With -race, the nodes of this test
// have the race detector, which writes to their logs.
func TestShardsPassTheCheckUnderLoadWithoutADataRace(t *testing.T) {
	runner := newCommandRunner(t)
	runner.checkCommand("check --seed 1 --clients 12 --tenants 6 --think-time 2ms --recovery-timeout 60s --groups 5 --duration 8s "+
		"--data-dir . --log-dir logs --node-argument=--shards=3 --faults kill,fsync-delay,wipe,move-tenant,transfer-leader,recreate-tenant", "", 0, "PASS")
	paths, err := filepath.Glob(filepath.Join(runner.directory, "logs", "node-*.log"))
	if runner.requireNoError(err); len(paths) != 3 {
		t.Fatalf("log files = %q, expected 3", paths)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		runner.requireNoError(err)
		if _, report, hasRace := strings.Cut(string(content), "DATA RACE"); hasRace || !strings.Contains(string(content), "shards=3") {
			t.Errorf("%s lacks shards=3, or reports a data race: %.5000s", path, report)
		}
	}
}

func TestServeRefusesAnInvalidShardCount(t *testing.T) {
	for _, count := range []string{"-1", "17"} {
		newCommandRunner(t).checkCommand("serve --node-id 1 --data-dir data --cluster-key-file key --shards "+count, "", exitUsage, "--shards is "+count)
	}
}
