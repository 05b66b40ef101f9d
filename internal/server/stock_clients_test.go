package server

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// stockCall is a gRPC call, or with a Method an HTTP request.
type stockCall struct {
	Method  string `json:"method"`
	Path    string `json:"path"`
	Request []byte `json:"request"`

	response   proto.Message
	isExpected func() bool // For response.
}

// stockResult has a status code, and a response or the details of a failure.
type stockResult struct {
	Code int
	Body []byte
}

// planStockCalls mixes small calls with large ones and with failures. Each round has 6 small gRPC calls, or else HTTP requests.
func planStockCalls(tenant string, isHTTP bool, roundCount int) (calls []stockCall) {
	addCall := func(grpcPath, httpRoute string, request, response proto.Message, isExpected func() bool) {
		call := stockCall{Path: grpcPath, Request: must(proto.Marshal(request)), response: response, isExpected: isExpected}
		if isHTTP {
			call.Method, call.Path, _ = strings.Cut(fmt.Sprintf(httpRoute, tenant), " ")
			if call.Request = must(protojson.Marshal(request)); call.Method == http.MethodGet {
				call.Request = []byte{}
			}
		}
		calls = append(calls, call)
	}
	const appendPath, appendRoute = fairlogv1.LogService_Append_FullMethodName, "POST /v1/tenants/%s/records"
	for offset := range uint64(2 * roundCount) {
		key, data := fmt.Sprint("key-", offset), makeRandomBytes([]int{1000, 300_000}[offset%2])
		appended, page, state, conflict := new(fairlogv1.AppendResponse), new(fairlogv1.ReadResponse), new(fairlogv1.KeyResponse), new(fairlogv1.Failure)
		addCall(appendPath, appendRoute, newAppend(tenant, key, string(data)), appended, func() bool { return appended.FirstOffset == offset && appended.RecordCount == 1 })
		addCall(fairlogv1.LogService_Read_FullMethodName, "GET /v1/tenants/%s/records?offset="+fmt.Sprint(offset), &fairlogv1.ReadRequest{Tenant: tenant, Offset: offset},
			page, func() bool { return len(page.Records) == 1 && bytes.Equal(page.Records[0].Data, data) })
		addCall(fairlogv1.LogService_LookupKey_FullMethodName, "POST /v1/tenants/%s/keys:lookup", &fairlogv1.KeyRequest{Tenant: tenant, IdempotencyKey: key},
			state, func() bool { return state.State != 0 })
		if offset%2 == 0 {
			addCall(appendPath, appendRoute, newAppend(tenant, key), conflict, func() bool { return conflict.Reason == fairlogv1.Reason_INVALID_ARGUMENT })
			described := new(fairlogv1.Tenant)
			addCall(fairlogv1.ClusterService_GetTenant_FullMethodName, "GET /v1/tenants/%s", &fairlogv1.GetTenantRequest{Name: tenant},
				described, func() bool { return described.Name == tenant })
		}
	}
	return calls
}

func (f *fixture) checkStockResults(calls []stockCall, results []stockResult) {
	if len(results) != len(calls) {
		f.Fatalf("result count = %d, expected %d", len(results), len(calls))
	}
	for index, call := range calls {
		result, expectedCode := results[index], 0
		_, isFailure := call.response.(*fairlogv1.Failure)
		var err error
		switch {
		case call.Method != "":
			if expectedCode, err = http.StatusOK, protojson.Unmarshal(result.Body, call.response); isFailure {
				expectedCode = http.StatusBadRequest
			}
		case isFailure:
			var status statuspb.Status
			must(0, proto.Unmarshal(result.Body, &status))
			expectedCode, err = int(codes.InvalidArgument), status.Details[0].UnmarshalTo(call.response)
		default:
			err = proto.Unmarshal(result.Body, call.response)
		}
		if err != nil || result.Code != expectedCode || !call.isExpected() {
			f.Errorf("call %d of %s: code %d, error %v and the response %.200q, expected code %d and its result", index, call.Path, result.Code, err, result.Body, expectedCode)
		}
	}
}

// findStockClient skips the test without a program, unless $FAIRLOG_TEST_NAME has its path.
func findStockClient(t *testing.T, name string, probeArguments ...string) string {
	path := os.Getenv("FAIRLOG_TEST_" + strings.ToUpper(name))
	if path == "" && exec.CommandContext(t.Context(), name, probeArguments...).Run() != nil {
		t.Skipf("%s %q failed; scripts/test-clients installs it", name, probeArguments)
	}
	return cmp.Or(path, name)
}

const stockRoundCount = 10

func TestStockClientsMixDirectAndOtherCalls(t *testing.T) {
	for name, arguments := range map[string][]string{"python3": {"-c", "import grpc", "stock_client.py"}, "node": {"-e", "fetch", "stock_client.mjs"}} {
		t.Run(name, func(t *testing.T) {
			command := exec.CommandContext(t.Context(), findStockClient(t, name, arguments[:2]...), filepath.Join("testdata", arguments[2]))
			f := startFixture(t)
			calls := slices.Concat(planStockCalls("alpha", false, stockRoundCount), planStockCalls("beta", true, stockRoundCount))
			command.Stderr, command.Stdin = t.Output(), bytes.NewReader(must(json.Marshal(map[string]any{
				"grpcAddress": f.leader.grpcAddress, "httpAddress": f.leader.httpAddress, "authorization": "Bearer " + f.adminToken, "calls": calls,
			})))
			var results []stockResult
			must(0, json.Unmarshal(must(command.Output()), &results))
			f.checkStockResults(calls, results)
			f.expectDirectCalls(f.leader.counters.directGRPCCalls)
			f.expectDirectCalls(f.leader.counters.directHTTPCalls)
			f.waitUntilReleased()
		})
	}
}

func TestCurlMixesDirectAndOtherRequests(t *testing.T) {
	program, f, directory := findStockClient(t, "curl", "--version"), startFixture(t), t.TempDir()
	calls := planStockCalls("alpha", true, stockRoundCount)
	var arguments []string
	for index, call := range calls {
		path := filepath.Join(directory, strconv.Itoa(index))
		must(0, os.WriteFile(path, call.Request, 0o600))
		arguments = append(arguments, "--next", "--silent", "--noproxy", "*", "--header", "Authorization: Bearer "+f.adminToken,
			"--output", path+".out", "--write-out", "%{http_code} ", "http://"+f.leader.httpAddress+call.Path)
		if call.Method == http.MethodPost {
			arguments = append(arguments, "--data-binary", "@"+path)
		}
	}
	var results []stockResult
	for index, code := range strings.Fields(string(must(exec.CommandContext(t.Context(), program, arguments[1:]...).Output()))) {
		results = append(results, stockResult{must(strconv.Atoi(code)), must(os.ReadFile(filepath.Join(directory, strconv.Itoa(index)+".out")))})
	}
	f.checkStockResults(calls, results)
	f.expectDirectCalls(f.leader.counters.directHTTPCalls)
}
