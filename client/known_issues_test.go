package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// As on a node, the page that the first client does not receive holds the memory that the read needs.
func TestReadOfAnotherClientFromATailHandlerIsNotBlockedByTheNextPage(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), newContext(t)
	for index := range 3 * mockPageRecords {
		cluster.storeRecord("a", fmt.Sprint(index), nil)
	}
	cluster.setUnaryHook(func(ctx context.Context, _ uint32, request any) error {
		if _, isRead := request.(*fairlogv1.ReadRequest); !isRead {
			return nil
		}
		return cluster.awaitState(ctx, func() bool { return cluster.eventCounts["open tails of node 1"] == 0 })
	})
	tailer, reader := cluster.newClient(client.Config{}), cluster.newClient(client.Config{})
	var readErr error
	err := tailer.Tail(ctx, client.TailRequest{Offsets: map[string]uint64{"a": 0}}, func(client.TailBatch) error {
		readContext, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		_, readErr = reader.Read(readContext, client.ReadRequest{Tenant: "a"})
		return errTailDone
	})
	requireEqual(t, "error of Tail", err, errTailDone)
	knownissue.ExpectFailure(t, "read-in-tail-handler", readErr != nil, "error of Read = %v, expected none", readErr)
}
