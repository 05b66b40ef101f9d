package main

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	grpcmetadata "google.golang.org/grpc/metadata"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// startHTTPRequest takes a method and a path, separated by a space. The caller closes the body.
func (c *processCluster) startHTTPRequest(nodeID uint32, token, route, body string) *http.Response {
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequestWithContext(c.newContext(), method, "http://"+c.describeNode(nodeID).HTTPAddress+path, strings.NewReader(body))
	c.requireNoError(err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	c.requireNoError(err)
	return response
}

// checkHTTPResponse expects a status, and expectedText in the response without its spaces.
func (c *processCluster) checkHTTPResponse(nodeID uint32, token, route, body string, expectedStatus int, expectedText string) {
	c.t.Helper()
	response := c.startHTTPRequest(nodeID, token, route, body)
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(response.Body)
	c.requireNoError(err)
	if response.StatusCode != expectedStatus || !strings.Contains(strings.ReplaceAll(string(text), " ", ""), expectedText) {
		c.t.Errorf("%s %s at node %d = %d %s, expected %d with %s", route, body, nodeID, response.StatusCode, text, expectedStatus, expectedText)
	}
}

func (c *processCluster) checkConsumer(tenant, name string, expectedOffset, expectedGeneration, expectedLag uint64) {
	c.t.Helper()
	actual, err := c.sdk.GetConsumer(c.newContext(), tenant, name)
	if err != nil || actual.Position.Offset != expectedOffset || actual.Generation != expectedGeneration || actual.Lag != expectedLag || actual.DiscardedOffset != nil {
		c.t.Errorf("consumer = %+v, error = %v, expected offset %d, generation %d and lag %d", actual, err, expectedOffset, expectedGeneration, expectedLag)
	}
}

func TestConsumersThroughHTTPAtEveryNode(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 3, GroupCount: 2})
	c.checkCommand("tenant create shop", "", 0, "")
	c.checkCommand("tenant create other", "", 0, "")
	c.checkCommand("append shop", "1\n2\n3\n", 0, "")
	createToken := func(arguments string) string {
		return strings.TrimSpace(c.checkCommand("token create --tenant "+arguments, "", 0, ""))
	}
	worker, reader, producer := createToken("shop --scopes consume"), createToken("shop --scopes read"), createToken("shop --scopes append,trim")
	stranger := createToken("other --scopes admin")
	for nodeID := uint32(1); nodeID <= 3; nodeID++ {
		const path = " /v1/tenants/shop/consumers/projector"
		generation := 2*nodeID - 1
		advance := fmt.Sprintf(`{"offset":2,"expectedGeneration":%d,"idempotencyKey":"k"}`, generation)
		batch := fmt.Sprintf(`{"puts":[{"tenant":"shop","name":"n%d"},{"tenant":"other","name":"n"}]}`, nodeID)
		for _, step := range []struct {
			token, route, body string
			status             int
			text               string
		}{
			{reader, "GET" + path, "", 404, "NOT_EXISTS"},
			{reader, "PUT" + path, `{}`, 403, "consume"},
			{producer, "PUT" + path, `{}`, 403, "consume"},
			{stranger, "PUT" + path, `{}`, 403, "PERMISSION_DENIED"},
			{worker, "PUT" + path + "%2Fx", `{}`, 400, "name"},
			{worker, "PUT" + path, `{"offset":4}`, 416, `"endOffset":"3"`},
			{worker, "PUT" + path, `{"offset":1,"logEpoch":999}`, 410, "POSITION_DISCARDED"},
			{worker, "PUT" + path, `{"offset":1,"tenantId":999}`, 404, "TENANT_NOT_FOUND"},
			{worker, "PUT" + path, `{"expectedGeneration":2}`, 409, `"currentGeneration":"0"`},
			{worker, "PUT" + path, `{"offset":1}`, 200, fmt.Sprintf(`"offset":"1","generation":"%d","lag":"2"`, generation)},
			{worker, "PUT" + path, `{"offset":1}`, 409, fmt.Sprintf(`"currentGeneration":"%d"`, generation)},
			{worker, "PUT" + path, advance, 200, fmt.Sprintf(`"generation":"%d"`, generation+1)},
			{worker, "PUT" + path, advance, 200, fmt.Sprintf(`"generation":"%d"`, generation+1)},
			{reader, "GET" + path, "", 200, `"lag":"1"`},
			{producer, "GET" + path, "", 403, "PERMISSION_DENIED"},
			{reader, "GET /v1/tenants/shop/consumers", "", 200, `"name":"projector"`},
			{reader, "GET /v1/consumers/projector", "", 200, `"lag":"1"`},
			{stranger, "GET /v1/consumers/projector", "", 200, `"consumers":[],"failures":[]`},
			{c.GetAdminToken(), "GET /v1/consumers/projector?pageSize=1", "", 200, `"consumers":[],"failures":[],"nextPageToken":"other"`},
			{c.GetAdminToken(), "GET /v1/consumers/projector?pageToken=other&tenantPrefix=shop", "", 200, `"lag":"1"`},
			{reader, "POST /v1/consumers:put", batch, 403, "consume"},
			{worker, "POST /v1/consumers:put", batch, 200, fmt.Sprintf(`{"results":[{"consumer":{"tenant":"shop","name":"n%d"`, nodeID)},
			{worker, "POST /v1/consumers:put", batch, 200, `"reason":"GENERATION_MISMATCH"`},
			{worker, "POST /v1/consumers:put", batch, 200, `"reason":"PERMISSION_DENIED"`},
			{reader, "DELETE" + path, "", 403, "consume"},
			{worker, "DELETE" + path + "?expectedGeneration=99", "", 409, "GENERATION_MISMATCH"},
			{worker, "DELETE" + path, "", 200, "{}"},
			{worker, "DELETE" + path, "", 404, "NOT_EXISTS"},
		} {
			c.checkHTTPResponse(nodeID, step.token, step.route, step.body, step.status, step.text)
		}
	}
}

// The Python and TypeScript SDKs send NoForwardHeader with every call.
func TestAnyNodeServesABatchOfPuts(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 5, GroupCount: 3}) // Some nodes know no leader of a group.
	c.createTenants("a", "b", "c")
	ctx := grpcmetadata.AppendToOutgoingContext(c.newContext(), client.NoForwardHeader, "1")
	for nodeID := uint32(1); nodeID <= 5; nodeID++ {
		connection, err := c.sdk.ConnectNode(ctx, nodeID)
		c.requireNoError(err)
		request := new(fairlogv1.PutConsumersRequest)
		for _, tenant := range []string{"a", "b", "c"} {
			request.Puts = append(request.Puts, &fairlogv1.PutConsumerRequest{Tenant: tenant, Name: fmt.Sprint(nodeID), IdempotencyKey: "k"})
		}
		c.waitUntil(ctx, "a batch without a failure", func() bool { // A leader can change.
			response, err := fairlogv1.NewLogServiceClient(connection).PutConsumers(ctx, request)
			c.requireNoError(err)
			return slices.EqualFunc(response.Results, request.Puts, func(result *fairlogv1.PutConsumersResponse_Result, put *fairlogv1.PutConsumerRequest) bool {
				return result.Consumer.GetTenant() == put.Tenant && result.Consumer.Generation == 1
			})
		})
	}
}

func TestConsumersThroughTheCommandLine(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 3, GroupCount: 2})
	c.checkCommand("tenant create shop-a --group 1", "", 0, "")
	c.checkCommand("tenant create shop-b", "", 0, "")
	for range 3 {
		c.checkCommand("append shop-a", "record\n", 0, "")
	}
	c.checkCommand("consumer put shop-a projector end --json", "", 0, `"offset":"3","generation":"1","lag":"0"`)
	c.checkCommand("consumer put shop-a projector 1", "", 1, "--force")
	c.checkCommand("consumer put shop-a projector 1 --expected-generation 2", "", 1, "GENERATION_MISMATCH")
	c.checkCommand("consumer put shop-a projector 1 --force", "", 0, "")
	c.checkCommand("consumer put shop-a projector later", "", exitUsage, "start or end")
	c.checkCommand("tenant move shop-a 2", "", 0, "")
	c.checkConsumer("shop-a", "projector", 1, 2, 2)
	c.checkCommand("trim shop-a 2 --yes", "", 0, "")
	c.checkCommand("consumer list shop-a", "", 0, "trimmed up to offset 2")
	c.checkCommand("consumer lag projector --tenant-prefix shop- --include-missing", "", 0, "missing")
	c.checkCommand("consumer lag projector --part 2/2", "", exitUsage, "I/N")
	c.checkCommand("consumer delete shop-a projector", "", 0, "deleted")
	c.checkCommand("consumer get shop-a projector", "", 1, "has no consumer")
	c.checkCommand("consumer put shop-a projector start --json", "", 0, `"offset":"2","generation":"3"`)
}

func TestConsumersOfAnIdleTenantAreRestoredAndErased(t *testing.T) {
	t.Parallel()
	archiveURL := "file://" + t.TempDir()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 3, GroupCount: 1, ArchiveURL: archiveURL, ExtraArguments: []string{"--archive-interval=20ms"}})
	c.checkCommand("tenant create shop", "", 0, "")
	c.checkCommand("tenant create empty", "", 0, "")
	c.checkCommand("append shop", "1\n2\n3\n", 0, "")
	c.waitForUploads()
	formatName := func(index int) string { return fmt.Sprintf("secret-consumer-%0112d", index) }
	for index := range fairlogv1.MaxConsumerCount {
		_, err := c.sdk.PutConsumer(c.newContext(), client.PutConsumerRequest{Tenant: "shop", Name: formatName(index), Position: client.Position{Offset: 2}})
		c.requireNoError(err)
	}
	c.checkCommand("consumer put shop another 0", "", 1, "QUOTA_EXCEEDED")
	c.checkCommand("consumer put empty projector 0", "", 0, "")
	c.waitForUploads()

	restored := startProcessCluster(t, localcluster.Options{NodeCount: 1})
	restored.checkCommand("restore --archive-url "+archiveURL, "", 0, "")
	// A worker can have handled records that the archive lacks, so it starts only after a put.
	restored.checkCommand("consumer get shop "+formatName(99)+" --json", "", 0, `"offset":"2","generation":"1","lag":"1","startOffset":"0","endOffset":"3","discardedOffset":"2"`)
	restored.checkCommand("consumer get empty projector --json", "", 0, `"offset":"0","generation":"1","lag":"0","startOffset":"0","endOffset":"0","discardedOffset":"0"`)
	for _, flags := range []string{"", " --commit"} {
		restored.checkCommand("tail empty --consumer projector"+flags, "", 1, "can have discarded records")
	}
	connection, err := restored.sdk.ConnectNode(c.newContext(), 1)
	c.requireNoError(err)
	stream, err := fairlogv1.NewLogServiceClient(connection).Tail(c.newContext(),
		&fairlogv1.TailRequest{Consumer: "projector", Positions: []*fairlogv1.TailPosition{{Tenant: "empty"}}})
	c.requireNoError(err)
	if response, err := stream.Recv(); response.GetFailure().GetReason() != fairlogv1.Reason_POSITION_DISCARDED {
		t.Errorf("Tail from the restored consumer = %v, error = %v, expected POSITION_DISCARDED", response, err)
	}
	// The archived cluster can have issued generation 2.
	if consumer, err := restored.sdk.PutConsumer(c.newContext(), client.PutConsumerRequest{Tenant: "shop", Name: formatName(0), ExpectedGeneration: 1}); consumer.Generation < 1e12 {
		t.Errorf("generation after the restore = %d, error = %v, expected one above all that can be lost", consumer.Generation, err)
	}

	containsNames := func() (isFound bool) {
		for _, directory := range []string{c.describeNode(1).DataDirectory, strings.TrimPrefix(archiveURL, "file://")} {
			_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error { // A file can be deleted meanwhile.
				content, _ := os.ReadFile(path)
				isFound = isFound || bytes.Contains(content, []byte("secret-consumer-"))
				return nil
			})
		}
		return isFound
	}
	if !containsNames() {
		t.Fatal("no file has the names before the deletion")
	}
	c.checkCommand("tenant delete shop --yes", "", 0, "")
	c.waitUntil(c.newContext(), "the erasure of the names", func() bool { return !containsNames() })
}

func TestConsumersAreRefusedUntilTheUpgradeIsComplete(t *testing.T) {
	t.Parallel()
	c := startRelease(t, metadata.FormatVersion4, 3)
	c.checkCommand("tenant create shop", "", 0, "")
	for nodeID := uint32(1); nodeID <= 3; nodeID++ {
		if nodeID > 1 {
			c.checkHTTPResponse(1, c.GetAdminToken(), "PUT /v1/tenants/shop/consumers/projector", "{}", http.StatusConflict, "upgradeeverynode")
			c.checkCommand(c.addressNode(1, "token create --tenant shop --scopes consume"), "", 1, "upgrade every node")
		}
		c.checkCommand("consumer put shop projector 0", "", 1, "upgrade every node")
		c.applyToNodes(c.Terminate, nodeID)
		c.startNodesWithRelease(metadata.MaxFormatVersion, nodeID)
		c.requireNoError(c.WaitUntilReady(c.newContext()))
	}
	c.waitForUpgrade()
	c.checkCommand("consumer put shop projector 0", "", 0, "")
}

func TestRestoreOfConsumersNeedsAnUpgrade(t *testing.T) {
	t.Parallel()
	earlier, archiveURL := startRelease(t, metadata.FormatVersion4, 1), "file://"+t.TempDir()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 1, ArchiveURL: archiveURL, ExtraArguments: []string{"--archive-interval=20ms"}})
	c.checkCommand("tenant create shop", "", 0, "")
	c.checkCommand("consumer put shop projector 0", "", 0, "")
	c.waitForUploads()
	earlier.checkCommand("restore --archive-url "+archiveURL, "", 1, "consumers or streams need format version 5")
	if output, err := earlier.runReleasedCLI(metadata.FormatVersion4, "restore --archive-url "+archiveURL); err == nil || !strings.Contains(output, "has format version 3") {
		t.Errorf("the restore of 2c5a5ba7: error = %v, output = %q, expected a refusal of the version", err, output)
	}
}
