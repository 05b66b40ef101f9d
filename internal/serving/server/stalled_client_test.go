package server

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/serving/clientcore"
)

func TestClientThatHasNotReadAResultDoesNotSuspectTheNode(t *testing.T) {
	const silenceTimeout = 500 * time.Millisecond
	f := startFixture(t)
	sdk := must(clientcore.New(t.Context(), clientcore.Config{
		Endpoints: []string{f.leader.grpcAddress}, Token: f.adminToken, SilenceTimeout: silenceTimeout,
	}))
	defer func() { _ = sdk.Close() }()
	request, stalled := clientcore.AppendRequest{Tenant: "alpha", Records: [][]byte{{1}}}, make(chan struct{})
	sdk.AppendAsync(t.Context(), request, func(clientcore.AppendResult, error) {
		close(stalled)
		time.Sleep(2 * silenceTimeout) // On the stream's receiver.
	})
	<-stalled
	if result, err := sdk.Append(t.Context(), request); err != nil || result.AttemptCount != 1 {
		t.Fatalf("result = %+v with error %v, expected one successful attempt", result, err)
	}
}
