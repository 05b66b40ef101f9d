package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

func (r *commandRunner) waitUntil(ctx context.Context, description string, isTrue func() bool) {
	r.t.Helper()
	for ; !isTrue(); time.Sleep(50 * time.Millisecond) {
		if ctx.Err() != nil {
			r.t.Fatalf("timeout while waiting for %s", description)
		}
	}
}

// flipBitInWAL damages each copy of record in the WAL of a node that is down.
func (r *commandRunner) flipBitInWAL(dataDirectory string, record []byte) {
	paths, err := filepath.Glob(filepath.Join(dataDirectory, "wal", "*.wal"))
	r.requireNoError(err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		r.requireNoError(err)
		if bytes.Contains(content, record) {
			damaged := append([]byte{record[0] ^ 1}, record[1:]...)
			r.requireNoError(os.WriteFile(path, bytes.ReplaceAll(content, record, damaged), 0o600))
		}
	}
}

func TestTwoNodesWithDamagedRecordsRepairEachOtherAndRebuildTheThird(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	ctx := runner.newContext()
	cluster, err := localcluster.Start(ctx, localcluster.Options{GroupCount: 1, ExtraArguments: []string{"--scrub-period=5s"}})
	runner.requireNoError(err)
	defer func() { runner.requireNoError(cluster.Stop()) }()
	runner.checkCommand("tenant create payments --cluster-file "+cluster.GetDirectory(), "", 0, "")
	connection, err := client.New(ctx, client.Config{Endpoints: cluster.GetEndpoints(), Token: cluster.GetAdminToken()})
	runner.requireNoError(err)
	defer func() { _ = connection.Close() }()
	var records [][]byte
	appendRecord := func() {
		records = append(records, fmt.Appendf(nil, "payment %06d", len(records)))
		_, err := connection.AppendRecord(ctx, "payments", records[len(records)-1])
		runner.requireNoError(err)
	}
	for range 10 {
		appendRecord()
	}
	// A node's second checkpoint from now was captured after those records, so a restart does not replay them.
	nodes, checkpointTimes := cluster.GetDescription().Nodes, [2]map[time.Time]bool{{}, {}}
	runner.waitUntil(ctx, "two checkpoints", func() bool {
		appendRecord()
		for index := range checkpointTimes {
			info, err := os.Stat(filepath.Join(nodes[index].DataDirectory, "checkpoint"))
			runner.requireNoError(err)
			checkpointTimes[index][info.ModTime()] = true
		}
		return len(checkpointTimes[0]) > 2 && len(checkpointTimes[1]) > 2
	})
	for _, node := range nodes {
		runner.requireNoError(cluster.Kill(node.ID))
	}
	runner.flipBitInWAL(nodes[0].DataDirectory, records[2])
	runner.flipBitInWAL(nodes[1].DataDirectory, records[5])
	runner.requireNoError(cluster.Wipe(3))
	for _, node := range nodes {
		runner.requireNoError(cluster.Restart(node.ID))
	}
	runner.requireNoError(cluster.WaitUntilReady(ctx))
	runner.waitUntil(ctx, "one repair on each damaged node", func() bool {
		status, err := cluster.GetStatus(ctx)
		return err == nil && status.Nodes[0].GetReport().GetDisk().GetRepairedAppendCount() == 1 && status.Nodes[1].GetReport().GetDisk().GetRepairedAppendCount() == 1
	})
	runner.checkStdout("read payments --cluster-file "+cluster.GetDirectory(), string(bytes.Join(records, []byte("\n")))+"\n")
}
