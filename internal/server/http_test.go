package server

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// expectJSON compares the fields that expectedJSON has.
func (f *fixture) expectJSON(description string, result httpResult, statusCode int, expectedJSON string) {
	f.Helper()
	var expected map[string]any
	must(0, json.Unmarshal([]byte(expectedJSON), &expected))
	isEqual := result.statusCode == statusCode
	for name, value := range expected {
		actual, ok := result.fields[name]
		isEqual = isEqual && ok && reflect.DeepEqual(actual, value)
	}
	if !isEqual {
		f.Errorf("%s = %d %.400s, expected %d %s", description, result.statusCode, result.text, statusCode, expectedJSON)
	}
}

func TestHTTPRoutesThroughFollower(t *testing.T) {
	f := startFixture(t)
	const records, invalid = "POST /v1/tenants/gamma/records", `{"outcome": "NOT_STORED", "reason": "INVALID_ARGUMENT"}`
	for _, step := range []struct {
		route, body string
		statusCode  int
		expected    string
	}{
		{records, `{"idempotencyKey": "k", "records": ["eA=="]}`, 404, `{"outcome": "NOT_STORED", "reason": "TENANT_NOT_FOUND"}`},
		{"POST /v1/tenants", `{"name": "gamma", "weight": 2}`, 200, `{"name": "gamma", "weight": 2, "groupId": 1, "limitRate": "0"}`},
		{"POST /v1/tenants", `{"name": "gamma"}`, 409, `{"reason": "ALREADY_EXISTS"}`},
		{records, `{"idempotencyKey": "k", "records": ["eA=="], "expectedOffset": "0"}`, 200, `{"firstOffset": "0", "recordCount": 1, "duplicate": false}`},
		{records, `{"idempotencyKey": "k", "records": ["eA=="]}`, 200, `{"firstOffset": "0", "duplicate": true}`},
		{records, `{"idempotencyKey": "k", "records": ["eQ=="]}`, 409, `{"reason": "KEY_CONFLICT", "firstOffset": "0"}`},
		{records, `{"idempotencyKey": "n", "records": ["eA=="], "expectedOfset": 1}`, 400, invalid},
		{records, `{"idempotencyKey": "n", "records": ["!"]}`, 400, invalid},
		{records, "\xff{", 400, invalid},
		{records, `{"idempotencyKey": "n", "records": [` + strings.Repeat(`"",`, 100_000) + `""]}`, 413, `{"reason": "TOO_LARGE"}`},
		{"GET /v1/tenants/gamma/records?offset=0&maxBytes=1048576", "", 200, `{"nextOffset": "1", "endOffset": "1"}`},
		{"GET /v1/tenants/gamma/records?offset=1", "", 200, `{"records": []}`},
		{"GET /v1/tenants/gamma/records?offset=2", "", 416, `{"reason": "OFFSET_OUT_OF_RANGE"}`},
		{"GET /v1/tenants/gamma/records?offset=-1", "", 400, invalid},
		{"GET /v1/tenants/gamma/records?ofset=1", "", 400, invalid},
		{"GET /v1/tenants/%ff%3Cb%3E/records", "", 404, `{"reason": "TENANT_NOT_FOUND"}`},
		{"POST /v1/tenants/gamma/keys:resolve", `{"idempotencyKey": "k"}`, 200, `{"state": "STORED", "firstOffset": "0", "fenceToken": "0"}`},
		{"POST /v1/tenants/gamma/keys:resolve", `{"idempotencyKey": "n"}`, 200, `{"state": "NOT_STORED", "fenceToken": "7"}`},
		{"POST /v1/tenants/gamma/keys:lookup", `{"idempotencyKey": "n"}`, 200, `{"state": "NOT_FOUND"}`},
		{"POST /v1/tenants/gamma/records:trim", `{"offset": "1"}`, 200, `{"startOffset": "1"}`},
		{"PATCH /v1/tenants/gamma", `{"weight": 3}`, 200, `{"weight": 3}`},
		{"GET /v1/tenants?pageSize=2", "", 200, `{"nextPageToken": "beta"}`},
		{"GET /v1/nodes/3/safe-to-stop", "", 200, `{"safe": true}`},
		{"GET /v1/status", "", 200, `{"problems": []}`},
		{"PUT /v1/faults", `{"fsyncStall": true}`, 409, `{"reason": "FAILED_PRECONDITION"}`},
		{"GET /v1/other", "", 404, `{"reason": "NOT_EXISTS"}`},
	} {
		f.expectJSON(step.route, f.callHTTP(f.follower, f.adminToken, step.route, step.body), step.statusCode, step.expected)
	}
	f.waitUntilReleased()
}

func TestHTTPStatusCodesOfFailedAppends(t *testing.T) {
	f := startFixture(t)
	const route, body = "POST /v1/tenants/alpha/records", `{"idempotencyKey": "k", "records": ["eA=="]}`
	failWith := func(failure *fairlogv1.Failure) {
		f.setIntercept(func(nodeID uint32, request *nodeapi.Append) bool {
			if nodeID == 1 {
				failAppend(request, failure)
			}
			return nodeID == 1
		})
	}
	for _, node := range []*testNode{f.leader, f.follower} {
		failWith(fairlogv1.NewRefusal(fairlogv1.Reason_THROTTLED, "over").WithRetryAfter(1500 * time.Millisecond))
		result := f.callHTTP(node, f.adminToken, route, body)
		f.expectJSON("throttled", result, 429, `{"outcome": "NOT_STORED", "reason": "THROTTLED", "retryAfter": "1.500s"}`)
		if actual := result.header.Get("Retry-After"); actual != "2" {
			t.Errorf("Retry-After = %q, expected 2", actual)
		}
		failWith(fairlogv1.NewRefusal(fairlogv1.Reason_DISK_FULL, "full"))
		f.expectJSON("disk full", f.callHTTP(node, f.adminToken, route, body), 507, `{"outcome": "NOT_STORED"}`)
		failWith(fairlogv1.NewRefusal(fairlogv1.Reason_NOT_LEADER, "no leader"))
		f.expectJSON("no leader", f.callHTTP(node, f.adminToken, route+"?timeout=1s", body), 503, `{"outcome": "NOT_STORED"}`)
		f.setIntercept(func(nodeID uint32, _ *nodeapi.Append) bool { return nodeID == 1 })
		f.expectJSON("deadline", f.callHTTP(node, f.adminToken, route+"?timeout=500ms", body), 504, `{"outcome": "UNKNOWN"}`)
	}
}

func TestHTTPAppendWithoutContentLength(t *testing.T) {
	f := startFixture(t)
	for offset, data := range [][]byte{{1}, makeRandomBytes(1 << 20)} {
		encoded := base64.StdEncoding.EncodeToString(data)
		body := io.MultiReader(strings.NewReader(`{"idempotencyKey": "` + encoded[:4] + `", "records": ["` + encoded + `"]}`))
		f.expectJSON("append", f.streamHTTP(f.leader, f.adminToken, "POST /v1/tenants/alpha/records", body), 200, `{"recordCount": 1}`)
		result := f.callHTTP(f.leader, f.adminToken, "GET /v1/tenants/alpha/records?offset="+formatID(uint32(offset)), "")
		if actual := result.fields["records"].([]any)[0].(map[string]any)["data"]; actual != encoded {
			t.Errorf("record %d differs from what was appended", offset)
		}
	}
	f.waitUntilReleased()
}

func TestMetricsAndProfiles(t *testing.T) {
	f := startFixture(t)
	f.runOnLoop(func() { f.leader.mock.isSlow = true })
	monitor := f.createToken("", "read").Token
	text := f.callHTTP(f.leader, monitor, "GET /metrics", "").text
	for _, expected := range []string{"fairlog_disk_slow 1", `fairlog_replicas{role="leader"} 2`, `fairlog_lagging_replicas{peer="2"} 0`, "go_goroutines"} {
		if !strings.Contains(text, expected) {
			t.Errorf("/metrics lacks %q", expected)
		}
	}
	for token, expected := range map[string]int{monitor: 403, f.adminToken: 200} {
		if actual := f.callHTTP(f.leader, token, "GET /debug/pprof/goroutine", "").statusCode; actual != expected {
			t.Errorf("profile status = %d, expected %d", actual, expected)
		}
	}
}

func FuzzDecodeRequest(f *testing.F) {
	f.Add("fenceToken=1&records=x", []byte(`{"tenant": "other", "records": ["eA=="]}`))
	f.Add("tenant=other&timeoutMs=4294967295", []byte(nil))
	f.Fuzz(func(t *testing.T, query string, body []byte) {
		ctx := context.WithValue(t.Context(), callerKey{}, &caller{account: new(tenantlimit.Account)})
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil)
		request.URL.RawQuery = query
		request.SetPathValue("tenant", "alpha")
		message := new(fairlogv1.AppendRequest)
		if failure := decodeRequest(request, body, message); failure != nil && encodeJSON(failure) == nil {
			t.Fatalf("failure %q has no JSON encoding", failure.Message)
		} else if failure == nil && message.Tenant != "alpha" {
			t.Fatalf("tenant = %q, expected the path's", message.Tenant)
		}
	})
}
