package sdk

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/wire/grpccodec"
)

// chunkFieldNumber is that of UploadRequest.chunk.
const chunkFieldNumber = 2

// upload sends a bulk append. Its attempts run one at a time.
type upload struct {
	client    *Client
	call      *call
	digest    uint64
	bodyBytes int // 0 before the first attempt.
}

// runAttempt is a runFunc. Without its last chunk an upload cannot be stored, so until then it counts as unsent.
func (u *upload) runAttempt(ctx context.Context, connection *grpc.ClientConn, tenantID uint64) (isSent bool, err error) {
	request := &u.call.request
	if u.bodyBytes == 0 {
		u.digest, u.bodyBytes = record.DigestRecords(request.Records)
	}
	// The main connection decides whether the node is up, so this one may wait for its own reconnection.
	rpc, err := fairlogv1.NewLogServiceClient(connection).Upload(ctx, grpc.WaitForReady(true))
	if err != nil {
		return false, err
	}
	deadline, _ := ctx.Deadline()
	header := new(appendMessage).setRequest(request, tenantID, time.Until(deadline))
	header.Records, header.LogEpoch = nil, u.call.omitAmbiguousEpoch(header.LogEpoch)
	// After a failed send, Recv returns the result or the stream's status.
	sendError := rpc.Send(&fairlogv1.UploadRequest{Header: &fairlogv1.UploadHeader{
		Append: header, RecordCount: uint32(len(request.Records)), BodyBytes: uint32(u.bodyBytes), Digest: u.digest,
	}})
	chunker := record.NewChunker(request.Records, u.bodyBytes, fairlogv1.MaxChunkBytes)
	for {
		response, err := rpc.Recv()
		if err != nil {
			return chunker.GetProducedBytes() == u.bodyBytes, err
		}
		u.call.node.lanes[laneBulk].responseTime.Store(int64(time.Since(u.client.startTime)))
		if response.Result != nil {
			if failure := u.call.applyResult(response.Result); failure != nil {
				return true, NewError(failure)
			}
			return true, nil
		}
		for grantedBytes := int(response.GrantedBytes); sendError == nil && chunker.GetNextSize(grantedBytes) > 0; {
			chunk := encodeChunk(chunker, chunker.GetNextSize(grantedBytes))
			u.call.hasSentLastChunk.Store(chunker.GetProducedBytes() == u.bodyBytes)
			sendError = rpc.SendMsg(chunk)
			if request.OnProgress != nil && sendError == nil {
				request.OnProgress(chunker.GetProducedBytes(), u.bodyBytes)
			}
		}
	}
}

// encodeChunk returns an UploadRequest with the next chunkBytes of body, which it copies only once.
func encodeChunk(body *record.Chunker, chunkBytes int) grpccodec.Encoded {
	buffer := grpccodec.Pool.Get(protowire.SizeTag(chunkFieldNumber) + protowire.SizeBytes(chunkBytes))
	prefix := protowire.AppendTag((*buffer)[:0], chunkFieldNumber, protowire.BytesType)
	prefix = protowire.AppendVarint(prefix, uint64(chunkBytes))
	body.FillChunk((*buffer)[len(prefix):])
	return grpccodec.Encoded{mem.NewBuffer(buffer, grpccodec.Pool)}
}
