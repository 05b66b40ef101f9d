package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// keyRotation has the copies of the key file that a rotation of a processCluster produces.
type keyRotation struct {
	*processCluster
	oldKey       clusterkey.Key
	oldID, newID string
	oldPath      string // The file before 'key add'.
	bothPath     string // The file after it.
}

// addKey adds a key to a copy of the cluster's file.
func (c *processCluster) addKey() *keyRotation {
	r := &keyRotation{processCluster: c, oldPath: filepath.Join(c.directory, "old.key"), bothPath: filepath.Join(c.directory, "both.key")}
	r.copyKeyFile(c.GetKeyPath(), r.oldPath)
	r.copyKeyFile(c.GetKeyPath(), r.bothPath)
	var err error
	r.oldKey, err = clusterkey.Load(r.oldPath)
	c.requireNoError(err)
	r.oldID, r.newID = r.oldKey.GetID().String(), strings.TrimSpace(c.checkCommand("key add "+r.bothPath, "", 0, ""))
	return r
}

func (r *keyRotation) copyKeyFile(sourcePath, targetPath string) {
	content, err := os.ReadFile(sourcePath)
	r.requireNoError(err)
	r.requireNoError(os.WriteFile(targetPath+".new", content, 0o600))
	r.requireNoError(os.Rename(targetPath+".new", targetPath))
}

// installKey gives nodeIDs, which share the cluster's file, the added key, and makes the commands use a token of it.
func (r *keyRotation) installKey(nodeIDs string) {
	r.copyKeyFile(r.bothPath, r.GetKeyPath())
	r.waitForOutput("key list", r.newID+"  added   "+nodeIDs+" ")
	r.requireNoError(r.RenewAdminToken())
}

func (r *keyRotation) formatRetirement(flags string) string {
	return fmt.Sprintf("key retire %s --cluster-key-file %s %s", r.oldID, r.GetKeyPath(), flags)
}

func (r *keyRotation) mintOldToken() string {
	return strings.TrimSpace(r.checkCommand("token create --all-tenants --scopes admin --cluster-key-file "+r.oldPath, "", 0, ""))
}

func (r *keyRotation) restartWithKeyFile(nodeID uint32, path string) {
	r.requireNoError(r.Kill(nodeID))
	r.requireNoError(r.SetKeyPath(nodeID, path))
	r.requireNoError(r.Restart(nodeID))
}

// checkTokenIsRefused tries token with gRPC, an append stream and HTTP at one node.
func (r *keyRotation) checkTokenIsRefused(nodeID uint32, token string) {
	r.t.Helper()
	node := r.describeNode(nodeID)
	connection, err := localcluster.NewConnection(node.GRPCAddress, token, nil)
	r.requireNoError(err)
	defer func() { _ = connection.Close() }()
	logs := fairlogv1.NewLogServiceClient(connection)
	_, readErr := logs.Read(r.newContext(), &fairlogv1.ReadRequest{Tenant: "payments"})
	stream, streamErr := logs.AppendStream(r.newContext())
	if streamErr == nil {
		_, streamErr = stream.Recv()
	}
	for _, err := range []error{readErr, streamErr} {
		if client.GetFailure(err).GetReason() != fairlogv1.Reason_UNAUTHENTICATED {
			r.t.Errorf("gRPC call at node %d = %v, expected UNAUTHENTICATED", nodeID, err)
		}
	}
	for _, path := range []string{"/v1/status", "/metrics", "/debug/pprof/", "/v1/tenants/payments"} {
		request, err := http.NewRequestWithContext(r.newContext(), http.MethodGet, "http://"+node.HTTPAddress+path, nil)
		r.requireNoError(err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		r.requireNoError(err)
		if r.requireNoError(response.Body.Close()); response.StatusCode != http.StatusUnauthorized {
			r.t.Errorf("GET %s at node %d = %d, expected 401", path, nodeID, response.StatusCode)
		}
	}
}

func TestKeyRotationUnderLoadEndsOnlyTheOldKey(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 3, GroupCount: 1})
	c.checkCommand("tenant create payments", "", 0, "")
	c.checkCommand("append payments --key first", "first\n", 0, "")
	oldToken, oldSDK := c.GetAdminToken(), c.sdk
	tailErrors := make(chan error, 3)
	for nodeID := uint32(1); nodeID <= 3; nodeID++ { // Two of them are forwarded.
		connection, err := localcluster.NewConnection(c.describeNode(nodeID).GRPCAddress, oldToken, nil)
		c.requireNoError(err)
		defer func() { _ = connection.Close() }()
		tail, err := fairlogv1.NewLogServiceClient(connection).Tail(c.newContext(), &fairlogv1.TailRequest{Positions: []*fairlogv1.TailPosition{{Tenant: "payments"}}})
		c.requireNoError(err)
		go func() {
			for err == nil {
				_, err = tail.Recv()
			}
			tailErrors <- err
		}()
	}
	var err error
	c.sdk, err = client.New(c.newContext(), client.Config{Endpoints: c.GetEndpoints(), GetToken: c.GetAdminToken})
	c.requireNoError(err)
	defer func() { _ = c.sdk.Close() }()
	stopAppends, stopForwardedAppends := c.startAppends("payments"), c.startAppendsAtEachNode()

	r := c.addKey()
	c.checkCommand("key activate "+r.newID, "", exitFailure, "is missing on nodes [1 2 3]")
	r.installKey("1,2,3")
	c.checkCommand(r.formatRetirement(""), "", exitFailure, "is active")
	c.checkCommand("key activate "+r.newID+" --token "+oldToken, "", exitFailure, "needs a token of that key")
	c.checkCommand("key activate "+r.newID, "", 0, "")
	c.checkCommand("key activate "+r.oldID+" --token "+oldToken, "", exitFailure, "is older than the active key")
	c.checkCommand("token create --all-tenants --token "+oldToken, "", exitFailure, "superseded key")
	newToken := strings.TrimSpace(c.checkCommand("token create --tenant payments", "", 0, ""))
	c.waitForOutput("status", "is superseded, but valid")
	_, err = oldSDK.Cluster().GetStatus(c.newContext(), new(fairlogv1.GetStatusRequest))
	c.requireNoError(err)
	c.checkCommand(r.formatRetirement("--force --token "+oldToken), "", exitFailure, "needs one of the active key")
	c.checkCommand(r.formatRetirement(""), "", exitFailure, "give its client a new token")
	c.checkCommand("key retire 0123456789abcdef --cluster-key-file "+r.bothPath, "", exitFailure, "no node has key")
	c.checkCommand("key retire "+r.oldID+" --force --cluster-key-file "+r.oldPath, "", exitFailure, "lacks the cluster's active key")
	if len(tailErrors) > 0 {
		t.Fatalf("a tail ended before the retirement: %v", <-tailErrors)
	}

	// The nodes' file keeps the old key, as after a crash of the command.
	c.checkCommand("key retire "+r.oldID+" --force --cluster-key-file "+r.bothPath, "", 0, "")
	nodeToken, err := auth.MintNodeToken(r.oldKey, 1)
	c.requireNoError(err)
	checkOldTokens := func() {
		for nodeID := uint32(1); nodeID <= 3; nodeID++ {
			for _, token := range []string{oldToken, r.mintOldToken(), nodeToken} {
				r.checkTokenIsRefused(nodeID, token)
			}
		}
	}
	checkOldTokens()
	for range cap(tailErrors) {
		if err := <-tailErrors; !strings.Contains(err.Error(), "is revoked") {
			t.Errorf("end of a tail with the old token = %v, expected its revocation", err)
		}
	}
	c.waitForOutput("status", "is still in the key files of nodes [1 2 3]")
	c.checkCommand(r.formatRetirement(""), "", 0, "")
	c.waitForOutput("key list", "TOKEN\n"+r.newID+"  active  1,2,3 ")
	checkOldTokens()
	c.checkCommand("key activate "+r.oldID, "", exitFailure, "is retired")
	stopAppends()
	stopForwardedAppends()
	for nodeID := uint32(1); nodeID <= 3; nodeID++ {
		if log := c.readNodeLog(nodeID); strings.Contains(log, "has proven no key") {
			t.Errorf("node %d closed a peer connection:\n%s", nodeID, log)
		}
	}

	c.applyToNodes(c.Kill, 1, 2, 3)
	c.applyToNodes(c.Restart, 1, 2, 3)
	c.requireNoError(c.WaitUntilReady(c.newContext()))
	c.checkCommand("append payments --key first --json --token "+newToken, "first\n", 0, `"duplicate":true`)
	c.requireNoError(c.Kill(3))
	c.requireNoError(c.SetKeyPath(3, r.oldPath))
	output := c.RunSecondProcess(c.newContext(), 3, c.describeNode(3).DataDirectory)
	if expected := "lacks the cluster's active key " + r.newID; !strings.Contains(output, expected) {
		t.Errorf("output of a node with its old key file = %s, expected %q", output, expected)
	}
}

func TestOpenStreamsLeaveASupersededKeyBeforeItsRetirement(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 1, GroupCount: 1})
	c.checkCommand("tenant create payments", "", 0, "")
	var err error
	c.sdk, err = client.New(c.newContext(), client.Config{Endpoints: c.GetEndpoints(), GetToken: c.GetAdminToken, Retry: client.RetryPolicy{Attempts: 1}})
	c.requireNoError(err)
	defer func() { _ = c.sdk.Close() }()
	stopAppends := c.startAppends("payments")
	var nextOffset atomic.Uint64
	go func() {
		_ = c.sdk.Tail(t.Context(), client.TailRequest{Positions: map[string]client.Position{"payments": {}}}, func(batch client.TailBatch) error {
			nextOffset.Add(uint64(len(batch.Records)))
			return batch.Err
		})
	}()
	c.waitUntil(c.newContext(), "an open tail", func() bool { return nextOffset.Load() > 0 })

	r := c.addKey()
	r.installKey("1")
	c.checkCommand("key activate "+r.newID, "", 0, "")
	c.waitUntil(c.newContext(), "2 s without a use of the old key", func() bool {
		response, err := c.sdk.Cluster().ListClusterKeys(c.newContext(), new(fairlogv1.ListClusterKeysRequest))
		c.requireNoError(err)
		return response.Keys[1].LastUseTime.GetSeconds()-response.Keys[0].LastUseTime.GetSeconds() > 2
	})
	stopAppends()
	last, err := c.sdk.AppendRecord(c.newContext(), "payments", []byte("last"))
	c.requireNoError(err)
	c.waitUntil(c.newContext(), "each record once in the tail", func() bool { return nextOffset.Load() == last.FirstOffset+1 })
}

// startAppendsAtEachNode makes two nodes forward appends. stop checks that none has failed.
func (c *processCluster) startAppendsAtEachNode() (stop func()) {
	c.checkCommand("tenant create forwarded", "", 0, "")
	var isStopped atomic.Bool
	results := make(chan error, 3)
	for nodeID := uint32(1); nodeID <= 3; nodeID++ {
		service, err := c.GetLogService(nodeID)
		c.requireNoError(err)
		go func() {
			for index := 0; err == nil && !isStopped.Load(); index++ {
				request := &fairlogv1.AppendRequest{Tenant: "forwarded", IdempotencyKey: fmt.Sprint(nodeID, "-", index), Records: [][]byte{{1}}}
				_, err = service.Append(c.t.Context(), request)
			}
			results <- err
		}()
	}
	c.t.Cleanup(func() { isStopped.Store(true) })
	return func() {
		isStopped.Store(true)
		for range cap(results) {
			c.requireNoError(<-results)
		}
	}
}

func TestNodeThatWasDownDuringAKeyRotationReturnsWithTheCurrentFile(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 3, GroupCount: 1})
	c.checkCommand("tenant create payments", "", 0, "")
	c.requireNoError(c.Terminate(3))
	r := c.addKey()
	r.installKey("1,2")
	c.checkCommand("key activate "+r.newID, "", exitFailure, "nodes [3] do not answer")
	c.checkCommand("key activate "+r.newID+" --down-nodes 3", "", 0, "")
	c.checkCommand(r.formatRetirement("--force"), "", exitFailure, "nodes [3] do not answer")
	c.checkCommand(r.formatRetirement("--force --down-nodes 3"), "", 0, "")
	c.checkCommand("append payments", "record\n", 0, "")

	ownPath := filepath.Join(c.directory, "node-3.key")
	r.copyKeyFile(r.oldPath, ownPath)
	r.restartWithKeyFile(3, ownPath)
	c.waitForLog(3, "install the current cluster key file")
	service, err := c.GetLogService(3)
	c.requireNoError(err)
	c.waitUntil(c.newContext(), "a refusal that lets the client use another node", func() bool {
		_, err := service.Read(c.newContext(), &fairlogv1.ReadRequest{Tenant: "payments"})
		failure := client.GetFailure(err)
		return failure.GetReason() == fairlogv1.Reason_UNAVAILABLE && strings.Contains(failure.Message, "not in the node's cluster key file")
	})
	c.waitForOutput("status", "Node 3 in zone c is down")

	r.copyKeyFile(r.bothPath, ownPath) // The metadata supplies the retirement.
	c.requireNoError(c.WaitUntilReady(c.newContext()))
	c.waitForOutput("status", "is still in the key files of nodes [3]")
	r.checkTokenIsRefused(3, r.mintOldToken())

	c.requireNoError(c.Wipe(3))
	r.restartWithKeyFile(3, c.GetKeyPath())
	c.requireNoError(c.WaitUntilReady(c.newContext()))
	c.checkCommand("read payments", "", 0, "record")
}

func TestRecoveryWithTheCurrentKeyFileKeepsARetirement(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 3, GroupCount: 1})
	c.requireNoError(c.Terminate(3))
	r := c.addKey()
	r.installKey("1,2")
	c.checkCommand("key activate "+r.newID+" --down-nodes 3", "", 0, "")
	c.checkCommand(r.formatRetirement("--force --down-nodes 3"), "", 0, "")
	c.applyToNodes(c.Kill, 1, 2)
	r.restartWithKeyFile(3, c.GetKeyPath())
	c.waitForOutput("status", "run 'fairlog node recover 3'")
	c.checkNodeCommand("node recover 3 --accept-data-loss", 0, "")
	c.checkCommand("token accept-earlier", "", 0, "")
	for _, nodeID := range []uint32{1, 2} {
		c.requireNoError(c.Wipe(nodeID))
		r.restartWithKeyFile(nodeID, r.bothPath)
	}
	c.requireNoError(c.WaitUntilReady(c.newContext()))
	r.checkTokenIsRefused(1, r.mintOldToken())
}

func TestRecoveryThatLosesARetirementSuspendsTheKey(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 3, GroupCount: 1})
	c.checkCommand("tenant create payments", "", 0, "")
	c.requireNoError(c.Terminate(3))
	r := c.addKey()
	r.installKey("1,2")
	c.checkCommand("key activate "+r.newID+" --down-nodes 3", "", 0, "")
	c.checkCommand(r.formatRetirement("--force --down-nodes 3"), "", 0, "")
	c.applyToNodes(c.Kill, 1, 2)
	r.restartWithKeyFile(3, r.bothPath)
	c.waitForOutput("status", "run 'fairlog node recover 3'")
	c.checkNodeCommand("node recover 3 --accept-data-loss --token "+r.mintOldToken(), exitFailure, "only key "+r.newID+" stays valid")
	c.checkNodeCommand("node recover 3 --accept-data-loss", 0, "")

	c.waitForOutput("status", "may have lost the retirement of key "+r.oldID)
	c.checkCommand("read payments --timeout 1s --token "+r.mintOldToken(), "", exitFailure, "key "+r.oldID+" is suspended")
	newToken := strings.TrimSpace(c.checkCommand("token create --tenant payments", "", 0, ""))
	nodeToken, err := auth.MintNodeToken(r.oldKey, 1)
	c.requireNoError(err)
	r.checkTokenIsRefused(3, nodeToken)
	c.requireNoError(c.Wipe(1))
	r.restartWithKeyFile(1, r.oldPath)
	c.waitForLog(1, "install the current cluster key file")
	c.requireNoError(c.Kill(1))

	c.checkCommand("key activate "+r.newID+" --down-nodes 1,2", "", 0, "")
	c.checkCommand(r.formatRetirement("--down-nodes 1,2"), "", 0, "")
	c.checkCommand("token accept-earlier", "", 0, "")
	c.checkCommand("read payments --token "+newToken, "", 0, "")
	r.checkTokenIsRefused(3, r.mintOldToken())
}

func TestRecoveryRefusesToCutOffASurvivorWithoutTheNewestKey(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 5, GroupCount: 1})
	r := c.addKey()
	c.requireNoError(c.Kill(4))
	r.installKey("1,2,3,5")
	r.restartWithKeyFile(4, r.oldPath)
	c.applyToNodes(c.Kill, 1, 3) // The members of both groups are 1, 3 and 5.
	recovery := "node recover 5 --accept-data-loss"
	c.waitForOutput("status", "run 'fairlog node recover 5'")
	c.checkNodeCommand(recovery, exitFailure, "nodes [4] lack it")
	r.copyKeyFile(r.bothPath, r.oldPath)
	c.waitForOutput("key list", r.newID+"  added   2,4,5 ")
	c.checkNodeCommand(recovery, 0, "")
	c.waitForOutput("key list", r.newID+"  active     2,4,5 ")
	c.checkCommand("tenant create payments", "", 0, "")
}

func TestRestoreAcrossAKeyRotation(t *testing.T) {
	t.Parallel()
	address := "file://" + t.TempDir()
	source := startArchivingCluster(t, 1, address, packInterval)
	source.checkCommand("tenant create payments", "", 0, "")
	source.checkCommand("append payments --key before", "before\n", 0, "")
	source.waitForUploads()
	r := source.addKey()
	r.installKey("1")
	source.checkCommand("key activate "+r.newID, "", 0, "")
	source.checkCommand(r.formatRetirement("--force"), "", 0, "")
	source.checkCommand("append payments --key after", "after\n", 0, "")
	source.sdk, _ = client.New(source.newContext(), client.Config{Endpoints: source.GetEndpoints(), Token: source.GetAdminToken()})
	defer func() { _ = source.sdk.Close() }()
	source.waitForUploads()

	startTarget := func(keyPath string) *processCluster {
		runtimeDirectory := []string{"--runtime-dir", t.TempDir()} // The default is that of the source.
		return startProcessCluster(t, localcluster.Options{NodeCount: 1, GroupCount: 1, KeyPath: keyPath, ExtraArguments: runtimeDirectory})
	}
	startTarget(r.bothPath).checkCommand("restore --archive-url "+address, "", exitFailure, "which the archived cluster has retired")
	sameKeyTarget := startTarget(source.GetKeyPath())
	for _, target := range []*processCluster{sameKeyTarget, startTarget("")} {
		target.checkCommand("restore --archive-url "+address, "", 0, "")
		for _, key := range []string{"before", "after"} {
			target.checkCommand("append payments --json --key "+key, key+"\n", 0, `"duplicate":true`)
		}
		target.checkStdout("read payments", "before\nafter\n")
		target.checkCommand("status --token "+r.mintOldToken(), "", exitFailure, "UNAUTHENTICATED")
	}
	r.copyKeyFile(r.bothPath, sameKeyTarget.GetKeyPath())
	sameKeyTarget.waitForOutput("key list", r.oldID+"  retired")
}
