package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

func TestOffsetAboveARecoveredLogNeedsItsEpoch(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 3, GroupCount: 1})
	c.checkCommand("tenant create payments", "", 0, "")
	c.checkCommand("append payments", "a\n", 0, "")
	c.applyToNodes(c.Terminate, 1)
	c.checkCommand("resolve payments barrier", "", 0, "") // Its commit needs node 3.
	c.applyToNodes(c.Kill, 2)
	c.waitForOutput("node recover 3 --accept-data-loss", "payments")
	c.applyToNodes(c.Wipe, 1, 2)
	c.applyToNodes(c.Restart, 1, 2)
	c.requireNoError(c.WaitUntilReady(c.newContext()))

	c.checkCommand("append payments --expected-offset 1", "b\n", 0, "")
	inputPath := filepath.Join(t.TempDir(), "input")
	c.requireNoError(os.WriteFile(inputPath, []byte("c\n"), 0o600))
	c.checkCommand("append payments --file "+inputPath, "", 0, "")
	var page client.ReadResult
	for _, expected := range []string{"a", "b", "c"} {
		var err error
		page, err = c.sdk.Read(c.newContext(), client.ReadRequest{Tenant: "payments", Position: page.NextPosition, MaxBytes: 1})
		if err != nil || len(page.Records) != 1 || string(page.Records[0].Data) != expected {
			t.Fatalf("page = %+v, error = %v, expected the record %q", page, err, expected)
		}
	}
	logEpoch := page.NextPosition.LogEpoch
	c.checkStdout("tail payments --offset 1 -n 2", "b\nc\n")
	c.checkStdout("read payments --since "+page.Records[0].CommitTime.Format(time.RFC3339Nano), "c\n")

	for _, commandLine := range []string{
		"read payments --offset 2", "tail payments --offset 2 -n 1", "append payments --expected-offset 3",
		"trim payments 2 --yes",
	} {
		c.checkCommand(commandLine, "d\n", exitFailure, fmt.Sprintf("send log_epoch %d ", logEpoch))
		c.checkCommand(fmt.Sprint(commandLine, " --log-epoch ", logEpoch), "d\n", 0, "")
	}
	// The start offset is now above the end of the first epoch.
	c.checkStdout("read payments", "c\nd\n")
	c.checkStdout("tail payments --from-start -n 2", "c\nd\n")

	writer := c.sdk.NewWriter("payments", client.WriterOptions{})
	for index, isBulk := range []bool{false, true} {
		writer.AppendAsync(c.newContext(), client.AppendRequest{
			Records: [][]byte{nil}, Bulk: isBulk, LogEpoch: logEpoch, ExpectedOffset: new(uint64(4 + index)),
		}, nil)
	}
	c.requireNoError(writer.Close(c.newContext()))

	for index, node := range c.GetDescription().Nodes { // Two of them forward.
		url := "http://" + node.HTTPAddress + "/v1/tenants/payments/records"
		for sentEpoch, expectedReason := range map[uint64]string{0: "POSITION_DISCARDED", logEpoch: ""} {
			c.checkHTTPReason(http.MethodGet, fmt.Sprint(url, "?offset=3&logEpoch=", sentEpoch), "", expectedReason)
			c.checkHTTPReason(http.MethodPost, url+":trim", fmt.Sprintf(`{"offset": 2, "logEpoch": %d}`, sentEpoch), expectedReason)
			c.checkHTTPReason(http.MethodPost, url, fmt.Sprintf(
				`{"idempotencyKey": "%d-%d", "records": [""], "expectedOffset": %[1]d, "logEpoch": %[2]d}`, 6+index, sentEpoch,
			), expectedReason)
		}
	}
}

// checkHTTPReason sends a request with the admin token. An empty expectedReason means success.
func (c *processCluster) checkHTTPReason(method, url, body, expectedReason string) {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.newContext(), method, url, strings.NewReader(body))
	c.requireNoError(err)
	request.Header.Set("Authorization", "Bearer "+c.GetAdminToken())
	response, err := http.DefaultClient.Do(request)
	c.requireNoError(err)
	defer func() { _ = response.Body.Close() }()
	var failure struct{ Reason, Message string }
	c.requireNoError(json.NewDecoder(response.Body).Decode(&failure))
	if failure.Reason != expectedReason {
		c.t.Errorf("%s %s %s: failure = %+v, expected reason %q", method, url, body, failure, expectedReason)
	}
}
