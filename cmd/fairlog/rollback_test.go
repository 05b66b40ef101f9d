package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// The roles of the nodes in a rollbackTest.
const (
	currentNodeID  = 1
	restoredNodeID = 2
	isolatedNodeID = 3
)

// rollbackTest is three nodes with the tenant "payments" in group 1, and the tenant "load" in group 2.
type rollbackTest struct {
	*commandRunner
	ctx     context.Context
	cluster *localcluster.Cluster
	sdk     *client.Client
}

func startRollbackTest(t *testing.T) *rollbackTest {
	cluster := startLocalCluster(t)
	runner := newCommandRunner(t, "FAIRLOG_TOKEN="+cluster.GetAdminToken(), "FAIRLOG_ENDPOINTS="+cluster.GetEndpoints()[isolatedNodeID-1])
	r := &rollbackTest{commandRunner: runner, ctx: runner.newContext(), cluster: cluster}
	r.sdk = r.newAdminClient(cluster)
	for index, name := range []string{"payments", "load"} {
		_, err := r.sdk.Cluster().CreateTenant(r.ctx, &fairlogv1.CreateTenantRequest{Name: name, GroupId: uint32(index + 1)})
		r.requireNoError(err)
	}
	return r
}

// appendPayments returns the records that it has stored, as 'fairlog read' prints them.
func (r *rollbackTest) appendPayments(prefix string, recordCount int) (output string) {
	for index := range recordCount {
		_, err := r.sdk.AppendRecord(r.ctx, "payments", fmt.Append(nil, prefix, index))
		r.requireNoError(err)
		output += fmt.Sprint(prefix, index, "\n")
	}
	return output
}

// startLoad appends to the tenant "load" until verify, which checks that each acknowledged record is stored.
func (r *rollbackTest) startLoad() (verify func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var writers sync.WaitGroup
	acknowledged := make([][]string, 8)
	for index := range acknowledged {
		writers.Go(func() {
			for sequence := 0; ctx.Err() == nil; sequence++ {
				record := fmt.Sprint(index, "-", sequence)
				if _, err := r.sdk.AppendRecord(ctx, "load", []byte(record)); err == nil {
					acknowledged[index] = append(acknowledged[index], record)
				}
			}
		})
	}
	return func() {
		cancel()
		writers.Wait()
		stored := slices.Sorted(strings.FieldsSeq(r.checkCommand("read load", "", 0, "0-0")))
		for _, record := range slices.Concat(acknowledged...) {
			if _, isStored := slices.BinarySearch(stored, record); !isStored {
				r.t.Fatalf("the acknowledged record %q is missing", record)
			}
		}
	}
}

// losePayments leaves 100 acknowledged payments on the current node only, which is down, and returns them.
// It does the same to lostTenantCount new tenants.
func (r *rollbackTest) losePayments(isReboot bool, lostTenantCount int) string {
	r.requireNoError(r.cluster.SetFaults(r.ctx, isolatedNodeID, &fairlogv1.SetFaultsRequest{Partition: true}))
	r.requireNoError(r.cluster.Kill(restoredNodeID))
	oldCopy, err := r.cluster.CopyDataDirectory(restoredNodeID)
	r.requireNoError(err)
	r.requireNoError(r.cluster.Restart(restoredNodeID))
	r.waitUntil(r.ctx, "the isolated node's loss of the leadership, with which it would keep a payment", func() bool {
		nodeID, _ := r.findLeader(r.cluster, 1)
		return nodeID != 0 && nodeID != isolatedNodeID
	})
	payments := r.appendPayments("second-", 100)
	for index := range lostTenantCount {
		r.checkCommand(fmt.Sprint("tenant create lost-", index, " --endpoints ", r.cluster.GetEndpoints()[currentNodeID-1]), "", 0, "")
	}
	r.requireNoError(r.cluster.Kill(currentNodeID))
	r.requireNoError(r.cluster.RestoreDataDirectory(restoredNodeID, oldCopy))
	if isReboot {
		r.requireNoError(r.cluster.Reboot(restoredNodeID))
	}
	r.requireNoError(r.cluster.Restart(restoredNodeID))
	r.requireNoError(r.cluster.SetFaults(r.ctx, isolatedNodeID, nil))
	return payments
}

// waitForProblem waits until the log of a node has text, and checks that /readyz and 'fairlog status' have it too.
func (r *rollbackTest) waitForProblem(nodeID int, text string) {
	r.t.Helper()
	node := r.cluster.GetDescription().Nodes[nodeID-1]
	r.waitForProcessLog(r.cluster, node.ID, text)
	response, err := http.Get("http://" + node.HTTPAddress + "/readyz")
	r.requireNoError(err)
	defer func() { _ = response.Body.Close() }()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusServiceUnavailable || !strings.Contains(string(body), text) {
		r.t.Errorf("/readyz = %d with %q, expected 503 with %q", response.StatusCode, body, text)
	}
	r.waitForOutput("status", text)
}

func TestRestoredSnapshotLosesNothingAcknowledged(t *testing.T) {
	t.Parallel()
	for _, isReboot := range []bool{false, true} {
		t.Run(fmt.Sprint("reboot=", isReboot), func(t *testing.T) {
			r := startRollbackTest(t)
			verifyLoad := r.startLoad()
			expected := r.appendPayments("first-", 3) + r.losePayments(isReboot, 1)
			ctx, cancel := context.WithTimeout(r.ctx, 4*time.Second)
			defer cancel()
			if page, err := r.sdk.Read(ctx, client.ReadRequest{Tenant: "payments"}); err == nil {
				t.Fatalf("a read without the only current disk returned %d records, expected an error", len(page.Records))
			}
			r.waitForProblem(restoredNodeID, "run 'fairlog node confirm-disk 2")
			if !isReboot {
				r.checkNodeCommand("node confirm-disk 2", exitFailure, "is an old copy")
			}
			r.requireNoError(r.cluster.Restart(currentNodeID))
			r.requireNoError(r.cluster.WaitUntilReady(r.ctx))
			r.requireNoError(r.cluster.Kill(currentNodeID))
			r.checkStdout("read payments", expected+r.appendPayments("third-", 3))
			verifyLoad()
		})
	}
}

func TestTwoZonesResumeAfterRebootsOnceTheirDisksAreConfirmed(t *testing.T) {
	t.Parallel()
	r := startRollbackTest(t)
	verifyLoad, expected := r.startLoad(), r.appendPayments("first-", 100)
	r.checkNodeCommand("node confirm-disk 2", 0, "node 2 is not waiting")
	for nodeID := range uint32(3) {
		r.requireNoError(r.cluster.Reboot(nodeID + 1))
	}
	r.requireNoError(r.cluster.Restart(2))
	r.requireNoError(r.cluster.Restart(3))
	r.waitForProblem(3, "waits for an answer from node 1.")
	r.checkNodeCommand("node confirm-disk 1", exitFailure, "node 1 does not answer")
	r.checkNodeCommand("node confirm-disk 9", exitFailure, "node 9 does not exist")
	r.checkNodeCommand("node confirm-disk 2", 0, "confirmed the disk of node 2")
	r.checkNodeCommand("node confirm-disk 3", 0, "confirmed the disk of node 3")
	r.checkStdout("read payments", expected+r.appendPayments("second-", 3))
	verifyLoad()
}

func TestFalseConfirmationStopsOnlyTheDivergedReplica(t *testing.T) {
	t.Parallel()
	r := startRollbackTest(t)
	expected := r.appendPayments("first-", 3)
	r.losePayments(true, 8)
	r.waitForProblem(restoredNodeID, "run 'fairlog node confirm-disk 2'")
	r.checkNodeCommand("node confirm-disk 2", 0, "")
	expected += r.appendPayments("third-", 3)
	r.checkCommand("tenant create later", "", 0, "")
	r.requireNoError(r.cluster.Restart(currentNodeID))
	r.waitForProblem(currentNodeID, "Node 1 does not vote in group 1: it has committed entry")
	r.checkCommand("tenant list", "", 0, "later") // The minority's metadata has a higher version.
	r.waitForOutput("status", "The metadata of node 1 is from a history that the cluster has lost")
	connection, err := localcluster.NewConnection(r.cluster.GetEndpoints()[currentNodeID-1], r.cluster.GetAdminToken(), nil)
	r.requireNoError(err)
	defer func() { _ = connection.Close() }()
	service := fairlogv1.NewClusterServiceClient(connection)
	_, listErr := service.ListTenants(r.ctx, &fairlogv1.ListTenantsRequest{})
	_, getErr := service.GetTenant(r.ctx, &fairlogv1.GetTenantRequest{Name: "lost-0"})
	_, routeErr := service.GetRoutes(r.ctx, &fairlogv1.GetRoutesRequest{Tenants: []string{"lost-0", "later"}})
	for _, actual := range []error{listErr, getErr, routeErr} {
		if client.GetFailure(actual).GetReason() != fairlogv1.Reason_UNAVAILABLE {
			t.Errorf("error at the diverged node = %v, expected UNAVAILABLE", actual)
		}
	}
	r.checkStdout("read payments", expected+r.appendPayments("fourth-", 3))
	for _, node := range r.cluster.GetDescription().Nodes {
		if paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "quarantine*")); len(paths) > 0 || node.PID == 0 {
			t.Errorf("node %d has PID %d and the files %q, expected a running node without a quarantine", node.ID, node.PID, paths)
		}
	}
	r.requireNoError(r.cluster.Wipe(currentNodeID))
	r.requireNoError(r.cluster.Restart(currentNodeID))
	r.requireNoError(r.cluster.WaitUntilReady(r.ctx))
}

func TestAcceptedDataLossStartsNewEpochsAndTenantIDs(t *testing.T) {
	t.Parallel()
	for _, isReboot := range []bool{false, true} {
		t.Run(fmt.Sprint("reboot=", isReboot), func(t *testing.T) {
			r := startRollbackTest(t)
			expected := r.appendPayments("first-", 3)
			page, err := r.sdk.Read(r.ctx, client.ReadRequest{Tenant: "payments"})
			r.requireNoError(err)
			r.losePayments(isReboot, 8)
			r.waitForProblem(restoredNodeID, "run 'fairlog node confirm-disk 2")
			r.checkNodeCommand("node confirm-disk 2 --accept-data-loss --timeout 1m", 0, "gave up the disks of nodes [1]")
			expected += r.appendPayments("third-", 5)
			r.checkStdout("read payments", expected)
			r.checkCommand(fmt.Sprintf("read payments --offset 5 --log-epoch %d", page.NextPosition.LogEpoch), "", exitFailure, "POSITION_DISCARDED")
			later, err := r.sdk.Cluster().CreateTenant(r.ctx, &fairlogv1.CreateTenantRequest{Name: "later"})
			if r.requireNoError(err); later.TenantId < page.NextPosition.TenantID+1_000_000 {
				t.Errorf("the next tenant ID is %d, which the lost history can have allocated after %d", later.TenantId, page.NextPosition.TenantID)
			}
			r.requireNoError(r.cluster.Restart(currentNodeID))
			r.requireNoError(r.cluster.WaitUntilReady(r.ctx))
			r.checkStdout("read payments", expected)
		})
	}
}

func TestAcceptedDataLossNamesTheWaitingMetadataGroup(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	ctx := runner.newContext()
	cluster, err := localcluster.Start(ctx, localcluster.Options{NodeCount: 6, GroupCount: 2})
	runner.requireNoError(err)
	defer func() { runner.requireNoError(cluster.Stop()) }()
	var status *fairlogv1.GetStatusResponse
	runner.waitUntil(ctx, "an election that every replica has applied", func() bool {
		status, err = cluster.GetStatus(ctx)
		return err == nil && !slices.ContainsFunc(status.Nodes, func(node *fairlogv1.NodeStatus) bool {
			return node.Report == nil || slices.ContainsFunc(node.Report.Replicas, func(replica *fairlogv1.ReplicaReport) bool { return replica.AppliedIndex < 2 })
		})
	})
	var runningIDs []uint32
	var nodeID uint32 // Has no replica of the metadata group.
	for _, node := range status.Nodes {
		if runner.requireNoError(cluster.Reboot(node.Id)); node.Zone == "c" {
			continue
		}
		runningIDs = append(runningIDs, node.Id)
		if !slices.ContainsFunc(node.Report.Replicas, func(replica *fairlogv1.ReplicaReport) bool { return replica.GroupId == 0 }) {
			nodeID = node.Id
		}
	}
	for _, runningID := range runningIDs {
		runner.requireNoError(cluster.Restart(runningID))
	}
	runner.waitUntil(ctx, "a report of each running node", func() bool {
		status, err := cluster.GetStatus(ctx)
		return err == nil && len(slices.DeleteFunc(status.Nodes, func(node *fairlogv1.NodeStatus) bool { return node.Report == nil })) == len(runningIDs)
	})
	command := fmt.Sprintf("node confirm-disk %d --accept-data-loss --endpoints %s --token %s",
		nodeID, cluster.GetEndpoints()[nodeID-1], cluster.GetAdminToken())
	runner.checkNodeCommand(command, exitFailure, "the metadata group has no leader")
}
