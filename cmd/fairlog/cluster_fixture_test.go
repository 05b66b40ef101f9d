package main

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// processCluster is a local cluster of real processes, with a runner and an SDK client that are connected to it.
type processCluster struct {
	*commandRunner
	*localcluster.Cluster
	sdk *client.Client
}

func startProcessCluster(t *testing.T, options localcluster.Options) *processCluster {
	c := &processCluster{commandRunner: newCommandRunner(t)}
	c.Cluster = c.startNodes(options)
	c.environment = append(c.environment, "FAIRLOG_CLUSTER_FILE="+c.GetDirectory())
	c.connectSDK()
	return c
}

// startNodes starts a cluster that ends with the test, which then gets its logs if it has failed.
func (r *commandRunner) startNodes(options localcluster.Options) *localcluster.Cluster {
	cluster, err := localcluster.Start(r.newContext(), options)
	r.requireNoError(err)
	r.t.Cleanup(func() {
		checkLogsForDataRaces(r.t, cluster)
		printLogsAfterFailure(r.t, cluster)
		r.requireNoError(cluster.Stop())
	})
	return cluster
}

func (c *processCluster) connectSDK() {
	c.sdk = c.newAdminClient(c.Cluster)
}

func (r *commandRunner) newAdminClient(cluster *localcluster.Cluster) *client.Client {
	sdk, err := client.New(r.newContext(), client.Config{
		Endpoints: cluster.GetEndpoints(), Token: cluster.GetAdminToken(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(repeatInterruptedChange)},
	})
	r.requireNoError(err)
	r.t.Cleanup(func() { _ = sdk.Close() })
	return sdk
}

// repeatInterruptedChange does for an SDK's change of the metadata what checkCommand does for a command.
func repeatInterruptedChange(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	err := invoke(ctx, method, request, response, connection, options...)
	for strings.Contains(fmt.Sprint(err), metadataElectionText) {
		err = invoke(ctx, method, request, response, connection, options...)
		if reason := client.GetFailure(err).GetReason(); reason == fairlogv1.Reason_ALREADY_EXISTS || reason == fairlogv1.Reason_TENANT_NOT_FOUND {
			if creation, isCreation := request.(*fairlogv1.CreateTenantRequest); isCreation {
				return invoke(ctx, fairlogv1.ClusterService_GetTenant_FullMethodName, &fairlogv1.GetTenantRequest{Name: creation.Name}, response, connection, options...)
			}
			return nil
		}
	}
	return err
}

func (c *processCluster) describeNode(nodeID uint32) localcluster.NodeDescription {
	return c.GetDescription().Nodes[nodeID-1]
}

func (c *processCluster) applyToNodes(action func(nodeID uint32) error, nodeIDs ...uint32) {
	c.t.Helper()
	for _, nodeID := range nodeIDs {
		c.requireNoError(action(nodeID))
	}
}

func (c *processCluster) readNodeLog(nodeID uint32) string {
	content, err := os.ReadFile(c.describeNode(nodeID).LogFile)
	c.requireNoError(err)
	return string(content)
}

// checkLogsForDataRaces fails the test if the race detector of a node, which writes to the node's log, has reported a race.
func checkLogsForDataRaces(t *testing.T, c *localcluster.Cluster) {
	for _, node := range c.GetDescription().Nodes {
		content, _ := os.ReadFile(node.LogFile) // A test may have deleted it.
		if _, report, hasRace := strings.Cut(string(content), "WARNING: DATA RACE"); hasRace {
			t.Errorf("node %d reports a data race: %.8000s", node.ID, report)
		}
	}
}

func printLogsAfterFailure(t *testing.T, c *localcluster.Cluster) {
	const maxLogBytes = 8 << 10
	if !t.Failed() {
		return
	}
	for _, node := range c.GetDescription().Nodes {
		content, _ := os.ReadFile(node.LogFile) // A test may have deleted it.
		t.Logf("the log of node %d, with PID %d, ends with:\n%s", node.ID, node.PID, content[max(len(content)-maxLogBytes, 0):])
	}
}

func (c *processCluster) waitForLog(nodeID uint32, text string) {
	c.t.Helper()
	c.waitForProcessLog(c.Cluster, nodeID, text)
}

// waitForProcessLog ignores what the node's earlier processes have logged.
func (r *commandRunner) waitForProcessLog(cluster *localcluster.Cluster, nodeID uint32, text string) {
	r.t.Helper()
	r.waitUntil(r.newContext(), fmt.Sprintf("%q in the log of node %d", text, nodeID), func() bool {
		log, err := cluster.ReadProcessLog(nodeID)
		r.requireNoError(err)
		return strings.Contains(log, text)
	})
}

// readCompleteStatus returns the first output of 'fairlog status' that has the report of every node.
func (r *commandRunner) readCompleteStatus() (status string) {
	r.t.Helper()
	r.waitUntil(r.newContext(), "a status with every node's report", func() bool {
		status = r.checkNodeCommand("status", 0, "")
		return !missingReportPattern.MatchString(status)
	})
	return status
}

var missingReportPattern = regexp.MustCompile(`(?m)^\d+ +\S+ +down `)

// findLeader returns the node that leads a group and its term, or zeros.
func (r *commandRunner) findLeader(cluster *localcluster.Cluster, groupID uint32) (nodeID uint32, term uint64) {
	status, _ := cluster.GetStatus(r.newContext())
	for _, node := range status.GetNodes() {
		for _, replica := range node.Report.GetReplicas() {
			if replica.GroupId == groupID && replica.Role == "leader" && replica.Term > term {
				nodeID, term = node.Id, replica.Term
			}
		}
	}
	return nodeID, term
}

// runInOneTerm repeats step until nodeID has led the group throughout it. The caller then checks the last step's results.
func (r *commandRunner) runInOneTerm(cluster *localcluster.Cluster, groupID, nodeID uint32, step func()) {
	r.t.Helper()
	r.waitUntil(r.newContext(), fmt.Sprintf("a step within one term of node %d", nodeID), func() bool {
		r.checkNodeCommand(fmt.Sprintf("group transfer-leader %d %d", groupID, nodeID), 0, "")
		r.transferOtherGroups(cluster, groupID, nodeID)
		leaderID, term := r.findLeader(cluster, groupID)
		if leaderID != nodeID {
			return false
		}
		step()
		_, laterTerm := r.findLeader(cluster, groupID)
		return laterTerm == term
	})
}

// transferOtherGroups leaves nodeID the leader of groupID only. With two groups, its balancer would give one away within 2 s.
func (r *commandRunner) transferOtherGroups(cluster *localcluster.Cluster, groupID, nodeID uint32) {
	r.t.Helper()
	status, _ := cluster.GetStatus(r.newContext())
	for _, node := range status.GetNodes() {
		for _, replica := range node.Report.GetReplicas() {
			if node.Id == nodeID && replica.GroupId != groupID && replica.Role == "leader" {
				r.checkNodeCommand(fmt.Sprint("group transfer-leader ", replica.GroupId), 0, "")
			}
		}
	}
}

// waitForOutput repeats commandLine until it prints text.
func (c *processCluster) waitForOutput(commandLine, text string) {
	c.t.Helper()
	var output []byte
	defer func() { c.t.Logf("fairlog %s:\n%s", commandLine, output) }()
	c.waitUntil(c.newContext(), fmt.Sprintf("%q from fairlog %s", text, commandLine), func() bool {
		output, _ = c.newProcess(commandLine).CombinedOutput()
		return strings.Contains(string(output), text)
	})
}

// startAppends appends to tenant in a loop. stop ends the loop, and checks that the log ends with exactly those records.
func (c *processCluster) startAppends(tenant string) (stop func()) {
	running, cancel := context.WithCancel(c.t.Context())
	var appender sync.WaitGroup
	c.t.Cleanup(appender.Wait)
	var expected strings.Builder
	var err error
	appender.Go(func() {
		for index := 0; err == nil && (running.Err() == nil || index == 0); index++ {
			record := fmt.Appendf(nil, "payment %d", index)
			_, err = c.sdk.AppendRecord(c.t.Context(), tenant, record)
			fmt.Fprintf(&expected, "%s\n", record)
		}
	})
	return func() {
		c.t.Helper()
		cancel()
		appender.Wait()
		c.requireNoError(err)
		if actual := c.checkCommand("read "+tenant, "", 0, ""); !strings.HasSuffix(actual, expected.String()) {
			c.t.Errorf("the log has %d bytes, and does not end with the %d that were acknowledged", len(actual), expected.Len())
		}
	}
}
