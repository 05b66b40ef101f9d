package server

import (
	"strings"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/sdk"
)

func TestTokenAboveTheHeaderLimitIsRefusedWithItsCause(t *testing.T) {
	f := startFixture(t)
	config := sdk.Config{Endpoints: []string{f.leader.grpcAddress}, Token: strings.Repeat("x", 2*maxHeaderBytes)}
	connection := must(sdk.New(t.Context(), config))
	defer func() { _ = connection.Close() }()
	_, err := connection.Append(t.Context(), sdk.AppendRequest{Tenant: "alpha", Key: "key", Records: [][]byte{nil}})
	if failure := sdk.GetFailure(err); failure.GetReason() != fairlogv1.Reason_UNAUTHENTICATED || !strings.Contains(failure.Message, "above the limit") {
		t.Errorf("error = %v, expected UNAUTHENTICATED with the limit of a token's size", err)
	}
}
