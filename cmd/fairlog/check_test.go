package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

const smallCheck = "check --seed 1 --clients 6 --tenants 3 --recovery-timeout 45s "

func TestCheckPassesUnderFaults(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	runner.checkCommand(smallCheck+"--groups 2 --duration 6s --data-dir . --faults kill,pause,isolate,wipe,move-tenant,transfer-leader", "", 0, "PASS")
	runner.checkCommand("check file history.jsonl", "", 0, "PASS")

	content, err := os.ReadFile(filepath.Join(runner.directory, "history.jsonl"))
	runner.requireNoError(err)
	if !strings.Contains(string(content), `"message":"heal"`) {
		t.Error("the history has no fault")
	}
	runner.writeFile("altered.jsonl", strings.ReplaceAll(string(content), `"key_state":"STORED"`, `"key_state":"NOT_FOUND"`))
	runner.checkCommand("check file altered.jsonl", "", exitFailure, "VIOLATION key-linearizability")
	runner.checkCommand("check --faults unknown", "", exitUsage, `fault is "unknown"`)
}

// startLocalCluster starts three nodes that run this test's executable.
func startLocalCluster(t *testing.T) *localcluster.Cluster {
	return newCommandRunner(t).startNodes(localcluster.Options{Directory: t.TempDir(), Temporary: true, GroupCount: 2, EnableFaultInjection: true})
}

func TestCheckUsesRunningCluster(t *testing.T) {
	t.Parallel()
	cluster := startLocalCluster(t)
	runner := newCommandRunner(t, "FAIRLOG_TOKEN="+cluster.GetAdminToken())
	runner.checkCommand(smallCheck+"--duration 1s --endpoints "+cluster.GetEndpoints()[0], "", 0, "PASS")
}

func TestKillingAllNodesLosesNothingAcknowledged(t *testing.T) {
	t.Parallel()
	const writerCount, appendsPerRound = 16, 500
	cluster, runner := startLocalCluster(t), newCommandRunner(t)
	ctx := runner.newContext()
	sdk, err := client.New(ctx, client.Config{Endpoints: cluster.GetEndpoints(), Token: cluster.GetAdminToken()})
	runner.requireNoError(err)
	defer func() { _ = sdk.Close() }()
	_, err = sdk.Cluster().CreateTenant(ctx, &fairlogv1.CreateTenantRequest{Name: "payments"})
	runner.requireNoError(err)

	keysByOffset := map[uint64]string{}
	// In each round another node stays down, so every pair of nodes must resume alone.
	for _, downNodeID := range []uint32{1, 2, 3} {
		loadContext, stopLoad := context.WithCancel(ctx)
		results := make(chan client.AppendResult, writerCount)
		var writers sync.WaitGroup
		for range writerCount {
			writers.Go(func() {
				for loadContext.Err() == nil {
					key := client.NewKey()
					if result, err := sdk.Append(loadContext, client.AppendRequest{Tenant: "payments", Key: key, Records: [][]byte{[]byte(key)}}); err == nil {
						results <- result
					}
				}
			})
		}
		go func() { writers.Wait(); close(results) }()
		resultCount := 0
		for result := range results {
			if previousKey, exists := keysByOffset[result.FirstOffset]; exists {
				t.Errorf("offset %d was acknowledged for the keys %s and %s", result.FirstOffset, previousKey, result.Key)
			}
			keysByOffset[result.FirstOffset] = result.Key
			if resultCount++; resultCount == appendsPerRound {
				var kills sync.WaitGroup
				for nodeID := uint32(1); nodeID <= 3; nodeID++ {
					kills.Go(func() { _ = cluster.Kill(nodeID) })
				}
				kills.Wait()
				stopLoad()
			}
		}
		stopLoad()
		runner.requireNoError(cluster.Restart(downNodeID%3 + 1))
		runner.requireNoError(cluster.Restart((downNodeID+1)%3 + 1))
		runner.requireNoError(verifyAcknowledgedKeys(ctx, sdk, keysByOffset))
		runner.requireNoError(cluster.Restart(downNodeID))
	}
}

// verifyAcknowledgedKeys checks that the record at each offset of keysByOffset has that key, also as its data.
func verifyAcknowledgedKeys(ctx context.Context, sdk *client.Client, keysByOffset map[uint64]string) error {
	var records []client.Record
	for endOffset := uint64(1); uint64(len(records)) < endOffset; {
		page, err := sdk.Read(ctx, client.ReadRequest{Tenant: "payments", Offset: uint64(len(records))})
		if err != nil {
			return err
		}
		records, endOffset = append(records, page.Records...), page.EndOffset
	}
	for offset, key := range keysByOffset {
		if offset >= uint64(len(records)) || records[offset].Key != key || string(records[offset].Data) != key {
			return fmt.Errorf("the log of %d records lacks the acknowledged key %s at offset %d", len(records), key, offset)
		}
	}
	return nil
}

// With an SDK client for each of 72 clients, the process has more streams than the SDK serves without its poller.
func TestCheckPassesWithPolledSDKStreams(t *testing.T) {
	t.Parallel()
	newCommandRunner(t).checkCommand("check --seed 1 --clients 104 --think-time 300ms --tenants 3 --recovery-timeout 45s --tls "+
		"--groups 2 --duration 5s --data-dir . --faults kill,pause,transfer-leader", "", 0, "PASS")
}
