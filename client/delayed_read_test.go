package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/serving/clientcore"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// readFromTailHandler returns the error of read. As on a node, the page that the tail does not receive holds the memory that read needs.
func readFromTailHandler(t *testing.T, cluster *mockCluster, read func(context.Context) error) error {
	ctx := newContext(t)
	for index := range 3 * mockPageRecords {
		cluster.storeRecord("a", fmt.Sprint(index), nil)
	}
	cluster.setUnaryHook(func(ctx context.Context, _ uint32, request any) error {
		if _, isRead := request.(*fairlogv1.ReadRequest); !isRead {
			return nil
		}
		return cluster.awaitState(ctx, func() bool { return cluster.eventCounts["open tails of node 1"] == 0 })
	})
	tailer := cluster.newClient(client.Config{})
	var readErr error
	err := tailer.Tail(ctx, client.TailRequest{Offsets: map[string]uint64{"a": 0}}, func(client.TailBatch) error {
		readContext, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		readErr = read(readContext)
		return errTailDone
	})
	requireEqual(t, "error of Tail", err, errTailDone)
	return readErr
}

func TestReadOfAnotherClientFromATailHandlerIsNotBlockedByTheNextPage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	reader := cluster.newClient(client.Config{})
	requireNoError(t, readFromTailHandler(t, cluster, func(ctx context.Context) error {
		_, err := reader.Read(ctx, client.ReadRequest{Tenant: "a"})
		return err
	}))
}

// To the SDK, a plain gRPC call is as invisible as that of another process.
func TestReadOfAnotherProcessFromATailHandlerIsNotBlockedByTheNextPage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	connection, err := grpc.NewClient("passthrough:"+cluster.nodes[1].address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	requireNoError(t, err)
	defer func() { _ = connection.Close() }()
	err = readFromTailHandler(t, cluster, func(ctx context.Context) error {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+mockToken, clientcore.NoForwardHeader, "1")
		_, err := fairlogv1.NewLogServiceClient(connection).Read(ctx, &fairlogv1.ReadRequest{Tenant: "a"})
		return err
	})
	knownissue.ExpectFailure(t, "read-in-tail-handler", err != nil, "error of Read = %v, expected none", err)
}
