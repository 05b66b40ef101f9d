package server

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

func TestLargeFailureFitsTheTrailersOfStockClients(t *testing.T) {
	const streamCount, maxTrailerBytes = 100, 4 << 10
	f := startFixture(t)
	mismatch := fairlogv1.NewRefusal(fairlogv1.Reason_VERSION_MISMATCH, "a version differs")
	mismatch.CurrentVersions = map[string]uint64{}
	request, differing := newAppend("alpha", "key", "x"), ""
	request.ExpectedVersions = map[string]uint64{}
	for index := range streamCount {
		differing = fmt.Sprintf("%0*d", fairlogv1.MaxStreamNameBytes, index)
		mismatch.CurrentVersions[differing], request.ExpectedVersions[differing] = 1, 1
	}
	mismatch.CurrentVersions[differing]++
	for _, failure := range []*fairlogv1.Failure{mismatch, newInvalidArgument("%s", strings.Repeat("x", 20_000))} {
		f.setIntercept(func(_ uint32, request *nodeapi.Append) bool {
			request.Sink.CompleteAppend(request, nodeapi.AppendResult{Failure: failure})
			return true
		})
		for _, node := range []*testNode{f.leader, f.follower} {
			log := fairlogv1.NewLogServiceClient(f.connect(node, grpc.WithMaxHeaderListSize(maxTrailerBytes)))
			actual := client.GetFailure(getError(log.Append(f.admin, request)))
			if actual.GetReason() != failure.Reason || actual.CurrentVersions[differing] != failure.CurrentVersions[differing] {
				t.Errorf("failure = %.200v, expected %v with the version that differs", actual, failure.Reason)
			}
		}
		forwarded := f.callHTTP(f.follower, f.adminToken, "POST /v1/tenants/alpha/records", string(must(jsonEncoder.Marshal(request))))
		if actual, _ := forwarded.fields["currentVersions"].(map[string]any); len(actual) != len(failure.CurrentVersions) {
			t.Errorf("a forwarded HTTP append got %d versions, expected %d", len(actual), len(failure.CurrentVersions))
		}
	}
}
