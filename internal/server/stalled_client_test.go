package server

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/sdk"
)

func TestClientThatHasNotReadAResultDoesNotSuspectTheNode(t *testing.T) {
	const silenceTimeout = 500 * time.Millisecond
	f := startFixture(t)
	sdkClient := must(sdk.New(t.Context(), sdk.Config{
		Endpoints: []string{f.leader.grpcAddress}, Token: f.adminToken, SilenceTimeout: silenceTimeout,
	}))
	defer func() { _ = sdkClient.Close() }()
	request, stalled := sdk.AppendRequest{Tenant: "alpha", Records: [][]byte{{1}}}, make(chan struct{})
	sdkClient.AppendAsync(t.Context(), request, func(sdk.AppendResult, error) {
		close(stalled)
		time.Sleep(2 * silenceTimeout) // On the stream's receiver.
	})
	<-stalled
	if result, err := sdkClient.Append(t.Context(), request); err != nil || result.AttemptCount != 1 {
		t.Fatalf("result = %+v with error %v, expected one successful attempt", result, err)
	}
}
