package server

import (
	"context"
	"testing"

	"github.com/cespare/xxhash/v2"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// metadataOnlyShard has no tenant. Each request for one panics.
type metadataOnlyShard struct {
	nodeapi.Shard
	loop eventloop.Loop
}

func (s metadataOnlyShard) GetLoop() eventloop.Loop { return s.loop }

// twoShardEngine has every data group in its second shard.
type twoShardEngine struct{ nodeapi.Engine }

func (twoShardEngine) GetShardIndex(groupID uint32) int { return int(min(groupID, 1)) }

func TestRequestsOfATenantReachTheShardOfItsGroup(t *testing.T) {
	f := startFixture(t, func(options *Options) {
		options.Engine = twoShardEngine{options.Engine}
		options.Shards = []nodeapi.Shard{metadataOnlyShard{loop: options.Shards[0].GetLoop()}, options.Shards[0]}
	})
	ctx, cancel := context.WithCancel(f.admin)
	defer cancel()
	log := f.leader.log
	tail := openTail(ctx, log, "alpha")
	must(log.Append(ctx, newAppend("alpha", "unary", "a")))
	if response := must(tail.Recv()); response.NextOffset != 1 {
		t.Errorf("tail = %v, expected offset 0", response)
	}
	sendBatch(must(log.AppendStream(ctx)), newAppend("alpha", "streamed", "b"))
	upload, body := must(log.Upload(ctx)), record.EncodeBody(nil, [][]byte{{1}})
	header := &fairlogv1.UploadHeader{Append: newAppend("alpha", "bulk"), RecordCount: 1, BodyBytes: uint32(len(body)), Digest: xxhash.Sum64(body)}
	must(0, upload.Send(&fairlogv1.UploadRequest{Header: header}))
	must(upload.Recv()) // The grant.
	must(0, upload.Send(&fairlogv1.UploadRequest{Chunk: body}))
	must(upload.Recv())
	if response := must(log.Read(ctx, &fairlogv1.ReadRequest{Tenant: "alpha"})); len(response.Records) != 3 {
		t.Errorf("read = %v, expected 3 records", response)
	}
	must(log.Trim(ctx, &fairlogv1.TrimRequest{Tenant: "alpha"}))
	cancel()
	f.waitUntil("every watch is canceled", func() (isEmpty bool) {
		f.runOnLoop(func() { isEmpty = len(f.cluster.subscriptions) == 0 })
		return isEmpty
	})
}
