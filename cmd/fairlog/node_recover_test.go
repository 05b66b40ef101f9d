package main

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// Nodes 1, 3 and 5 hold the metadata group and group 1.
func TestRecoverRebuildsGroupsAfterTwoLostDisks(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 6, GroupCount: 2, EnableFaultInjection: true})
	c.checkCommand("tenant create payments --group 1", "", 0, "")
	c.checkCommand("tenant create unaffected --group 2", "", 0, "")
	stopUnaffectedAppends := c.startAppends("unaffected")
	c.checkNodeCommand("node recover 5 --accept-data-loss", 0, "Node 5 has no group to recover")
	c.applyToNodes(c.Kill, 3)
	c.checkCommand("append payments", "kept\n", 0, "")
	c.applyToNodes(c.Restart, 3)
	c.requireNoError(c.WaitUntilReady(c.newContext()))
	c.applyToNodes(c.Kill, 5)
	c.checkCommand("append payments", "lost\n", 0, "")
	c.applyToNodes(c.Kill, 1)
	c.applyToNodes(c.Wipe, 3)
	c.applyToNodes(c.Restart, 3, 5)

	c.waitForOutput("status", "The quorum of groups [0 1] is lost: node 1 is down, node 3 runs without its data directory. "+
		"Bring back a node with its disk or, if the disks are lost for good, run 'fairlog node recover 5'")
	c.checkNodeCommand("node recover 3", exitFailure, "node 3 does not run on a registered data directory")
	c.checkNodeCommand("node recover 2 --accept-data-loss", 0, "Group 1 has no quorum, and needs 'fairlog node recover 5'")
	c.checkNodeCommand("node recover 5", 0, "Would rebuild groups [0 1] on node 5, and give up the disks of nodes [1 3]")
	// The stall keeps node 3 from becoming the second voter before the status is read.
	c.requireNoError(c.SetFaults(c.newContext(), 3, &fairlogv1.SetFaultsRequest{FsyncStall: true}))
	c.checkNodeCommand("node recover 5 --accept-data-loss --allow-single-voter", 0, "payments  1      1\n")
	c.checkNodeCommand("node recover 5", 0, "payments  1      1\n")
	c.waitForOutput("status", "Writes commit on one disk only in groups [0 1]")
	c.requireNoError(c.SetFaults(c.newContext(), 3, nil))
	c.checkCommand("tenant create later", "", 0, "")
	c.checkCommand("append payments", "second\nthird\n", 0, "")
	tenant, err := c.sdk.Cluster().GetTenant(c.newContext(), &fairlogv1.GetTenantRequest{Name: "payments"})
	c.requireNoError(err)
	c.checkCommand(fmt.Sprintf("read payments --position %d:1:2", tenant.TenantId), "", exitFailure, "POSITION_DISCARDED")
	c.checkStdout(fmt.Sprintf("read payments --position %d:1:1", tenant.TenantId), "second\nthird\n")

	stopAppends := c.startAppends("payments")
	c.applyToNodes(c.Restart, 1)
	c.waitForLog(1, "'fairlog node recover' has given this one up")
	c.requireNoError(c.WaitUntilReady(c.newContext()))
	c.waitForOutput("node safe-to-stop 5", "node 5 is safe to stop")
	c.applyToNodes(c.Terminate, 5)
	stopAppends()
	stopUnaffectedAppends()
}

// Nodes 2, 4 and 6 hold group 2. Nodes 5 and 6 are one zone.
func TestMetadataRecoveryNeedsTheNodesOfOtherGroupsOrTheirDeclaredLoss(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 6, GroupCount: 2})
	c.checkCommand("tenant create payments --group 2", "", 0, "")
	c.checkCommand("append payments", "lost\n", 0, "")
	c.applyToNodes(c.Kill, 1, 2, 3, 4)
	c.waitForOutput("node recover 5 --lost-zones a,b", "Would rebuild groups [0 1] on node 5, and give up the disks of nodes [1 2 3 4]")
	c.checkNodeCommand("node recover 5 --accept-data-loss", exitFailure, "nodes [2 4] are down")
	c.checkNodeCommand("node recover 5 --lost-nodes 6", exitFailure, "node 6 is not lost")
	c.applyToNodes(c.Kill, 6)
	c.checkNodeCommand("node recover 5 --accept-data-loss", exitFailure, "nodes [2 4 6] are down")
	c.waitForOutput("node recover 5 --lost-nodes 2,4,6", "Would rebuild groups [0 1 2] on node 5, and give up the disks of nodes [1 2 3 4 6]")
	c.checkNodeCommand("node recover 5 --lost-nodes 2,4,6 --accept-data-loss", 0, "payments  2      0\n")
	c.waitForOutput("status", "Only reads are served in groups [1 2]")
	c.checkCommand("append payments --timeout 2s", "first\n", exitFailure, "fairlog node recover 5 --allow-single-voter")
	c.checkNodeCommand("node recover 5 --allow-single-voter", 0, "may acknowledge writes on one disk")
	c.checkCommand("append payments", "first\n", 0, "")
	c.applyToNodes(c.Restart, 6)
	c.waitForOutput("status", "quarantined/ of node 6")
}

func TestRecoverRevivesNoTokenWhoseRevocationItLoses(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 3, GroupCount: 1})
	c.checkCommand("tenant create payments", "", 0, "")
	createToken := func() *fairlogv1.CreateTokenResponse {
		token, err := c.sdk.Cluster().CreateToken(c.newContext(), &fairlogv1.CreateTokenRequest{Tenant: "payments", Scopes: []string{"read"}})
		c.requireNoError(err)
		return token
	}
	checkRead := func(token *fairlogv1.CreateTokenResponse, expectedCode int, expectedText string) {
		t.Helper()
		c.checkCommand("read payments --timeout 2s --token "+token.Token, "", expectedCode, expectedText)
	}
	revoked, valid := createToken(), createToken()
	c.checkCommand("append payments", "record\n", 0, "")
	c.applyToNodes(c.Terminate, 3)
	c.checkCommand("token revoke "+revoked.TokenId, "", exitOutcomeUnknown, "not confirmed by node 3")
	c.applyToNodes(c.Kill, 1, 2)
	time.Sleep(time.Second) // The resolution of a token's issue time.
	c.applyToNodes(c.Restart, 3)
	c.waitForOutput("status", "run 'fairlog node recover 3'")
	c.checkNodeCommand("node recover 3 --accept-data-loss", 0, "fairlog token accept-earlier")

	c.waitForOutput("status", "No record or key has expired since")
	checkRead(revoked, exitFailure, "is suspended")
	c.waitForOutput("status", "Clients are refused whose tokens are older")
	checkRead(createToken(), 0, "")
	c.checkCommand("token revoke "+revoked.TokenId, "", 0, "")
	c.checkCommand("token accept-earlier", "", 0, "")
	checkRead(valid, 0, "")
	checkRead(revoked, exitFailure, "is revoked")
}

func TestRecoverFailsUnlessItsReportIsComplete(t *testing.T) {
	t.Parallel()
	request := &fairlogv1.RecoverNodeRequest{AcceptDataLoss: true}
	for _, response := range []*fairlogv1.RecoverNodeResponse{{Unfinished: true}, {RemainingGroups: []*fairlogv1.RecoverNodeResponse_Group{{Id: 1}}}} {
		if checkRecoveryResult(request, response) == nil {
			t.Errorf("checkRecoveryResult(%v) = nil, expected an error", response)
		}
	}
}

func TestConfirmDiskFailsWhileItsRecoveryIsUnfinished(t *testing.T) {
	t.Parallel()
	for _, isUnfinished := range []bool{false, true} {
		command := newNodeConfirmDiskCommand()
		command.SetOut(io.Discard)
		err := printRecoveries(command, &fairlogv1.ConfirmDiskRequest{}, &fairlogv1.ConfirmDiskResponse{Recoveries: []*fairlogv1.RecoverNodeResponse{
			{Groups: []*fairlogv1.RecoverNodeResponse_Group{{Id: 1, SourceNodeId: 2}}, Unfinished: isUnfinished},
		}})
		if (err != nil) != isUnfinished || isUnfinished && !strings.Contains(err.Error(), "fairlog node recover 2") {
			t.Errorf("error with unfinished = %t is %v", isUnfinished, err)
		}
	}
}

func TestRecoverDoesNotAskToStartARunningNode(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 3, GroupCount: 1})
	c.checkCommand(fmt.Sprintf("node update 3 --grpc-address %s", c.findFreeAddresses(1)...), "", 0, "")
	command := fmt.Sprintf("node recover 3 --timeout 3s --endpoints %s --token %s", c.GetEndpoints()[0], c.GetAdminToken())
	c.checkNodeCommand(command, exitFailure, "node 3 is running, but does not answer node")
}
