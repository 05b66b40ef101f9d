package main

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// startFaultyCluster starts three nodes with fault injection, and returns a runner whose commands use them.
func startFaultyCluster(t *testing.T, options localcluster.Options) (*localcluster.Cluster, *commandRunner) {
	options.EnableFaultInjection = true
	runner := newCommandRunner(t)
	cluster := runner.startNodes(options)
	runner.environment = append(runner.environment, "FAIRLOG_CLUSTER_FILE="+cluster.GetDirectory())
	return cluster, runner
}

func (r *commandRunner) setFaults(cluster *localcluster.Cluster, faults *fairlogv1.SetFaultsRequest, nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		r.requireNoError(cluster.SetFaults(r.newContext(), nodeID, faults))
	}
}

func TestUsageOutlivesAMoveARestartAndALostDisk(t *testing.T) {
	t.Parallel()
	cluster, runner := startFaultyCluster(t, localcluster.Options{GroupCount: 2})
	runner.checkCommand("tenant create payments --group 1", "", 0, "")
	runner.checkCommand("tenant create full --storage-quota 1 --group 2", "", 0, "")
	token := strings.TrimSpace(runner.checkCommand("token create --tenant payments --scopes append", "", 0, ""))

	runner.setFaults(cluster, &fairlogv1.SetFaultsRequest{FsyncDelay: durationpb.New(89 * time.Millisecond)}, 1, 2, 3)
	appendCount, refusalCount, status := uint64(1), 0, "" // One append follows the move.
	runner.runInOneTerm(cluster, 1, 1, func() {
		for range 3 {
			runner.checkCommand("append payments", "late\n", 0, "")
			appendCount++
		}
		status = runner.readCompleteStatus()
	})
	if expected := "miss the latency target for 1 tenant: payments"; !strings.Contains(status, expected) {
		t.Errorf("status = %q, expected %q", status, expected)
	}
	runner.setFaults(cluster, nil, 1, 2, 3)
	runner.runInOneTerm(cluster, 2, 2, func() {
		runner.checkCommand("append full", "refused\n", exitFailure, "QUOTA_EXCEEDED")
		refusalCount++
		status = runner.readCompleteStatus()
	})
	if expected := "[warning quota_exceeded]"; !strings.Contains(status, expected) {
		t.Errorf("status = %q, expected %q", status, expected)
	}
	runner.checkCommand("tenant move payments 2", "", 0, "")
	runner.checkCommand("append payments", "after the move\n", 0, "")
	for nodeID := uint32(1); nodeID <= 3; nodeID++ {
		runner.requireNoError(cluster.Terminate(nodeID))
		runner.requireNoError(cluster.Restart(nodeID))
		runner.requireNoError(cluster.WaitUntilReady(runner.newContext()))
	}

	var usage fairlogv1.GetUsageHistoryResponse
	output := runner.waitForOutput("tenant usage --summary --json --token "+token, `"missingNodeIds":[]`)
	runner.requireNoError(protojson.Unmarshal([]byte(output), &usage))
	if len(usage.Rows) != 1 {
		t.Fatalf("rows for the tenant's token = %v, expected 1", usage.Rows)
	}
	row := usage.Rows[0]
	if row.Tenant != "payments" || row.PointCount != appendCount || row.P99Ms < 89 || !row.WithinShare || !row.MissedTarget || row.GuaranteedRate == 0 {
		t.Errorf("row = %v, expected %d appends of payments within its share, with a p99 of at least 89 ms", row, appendCount)
	}
	runner.checkCommand("tenant usage full --token "+token, "", exitFailure, "PERMISSION_DENIED")
	runner.checkCommand("tenant usage --from 1m --to 1h", "", exitFailure, "later than")
	runner.waitForOutput("tenant usage", fmt.Sprint("QUOTA_EXCEEDED=", refusalCount))

	runner.requireNoError(cluster.Wipe(row.NodeIds[0]))
	url := "http://" + cluster.GetDescription().Nodes[row.NodeIds[0]%3].HTTPAddress + "/v1/tenants/payments/usage?summary=true&from=2020-01-01T00:00:00Z"
	request, err := http.NewRequestWithContext(runner.newContext(), http.MethodGet, url, nil)
	runner.requireNoError(err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	runner.requireNoError(err)
	defer func() { _ = response.Body.Close() }()
	if body, _ := io.ReadAll(response.Body); protojson.Unmarshal(body, &usage) != nil || len(usage.Rows) != 1 || usage.Rows[0].PointCount != appendCount {
		t.Errorf("usage without the first leader's disk = %s, expected %d appends", body, appendCount)
	}
}

func TestParseTimeAcceptsEachDocumentedForm(t *testing.T) {
	t.Parallel()
	now := time.Date(2027, 1, 8, 15, 32, 0, 0, time.FixedZone("", 3600))
	expected := time.Date(2027, 1, 8, 13, 2, 0, 0, time.UTC)
	for _, text := range []string{"2027-01-08T13:02:00Z", "2027-01-08T14:02+01:00", "2027-01-08T14:02", "14:02", "13:02Z", "90m"} {
		if actual, err := parseTime(text, now); err != nil || !actual.Equal(expected) {
			t.Errorf("parseTime(%q) = %v, %v, expected %v", text, actual, err, expected)
		}
	}
	if actual, err := parseTime("25:00", now); err == nil {
		t.Errorf(`parseTime("25:00") = %v, expected an error`, actual)
	}
}
