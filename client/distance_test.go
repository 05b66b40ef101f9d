package client_test

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func TestAppendsSucceedAtARoundTripAboveOneSecond(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for many round trips of over a second")
	}
	t.Parallel()
	for name, test := range map[string]struct {
		recordBytes    int
		silenceTimeout time.Duration
	}{
		"point": {1, 0}, "bulk": {2 * fairlogv1.MaxChunkBytes, 0}, "bulk with SilenceTimeout": {2 * fairlogv1.MaxChunkBytes, 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			leader, listener := cluster.nodes[1], listenLocally(t, "127.0.0.1:0")
			leader.address = listener.Addr().String()
			leader.startServer(slowListener{Listener: listener, ctx: t.Context(), latency: 1200 * time.Millisecond})
			c := cluster.newClient(client.Config{SilenceTimeout: test.silenceTimeout, Retry: client.RetryPolicy{TotalTimeout: time.Minute}})
			_, err := c.Append(t.Context(), client.AppendRequest{Tenant: "a", Records: [][]byte{make([]byte, test.recordBytes)}})
			requireNoError(t, err)
		})
	}
}
