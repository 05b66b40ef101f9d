package clientcore

import (
	"context"
	"encoding/binary"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/serving/grpccodec"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// chunkFieldNumber is that of UploadRequest.chunk.
const chunkFieldNumber = 2

// upload sends a bulk append. Its attempts run one at a time.
type upload struct {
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
	header.Records = nil
	// After a failed send, Recv returns the result or the stream's status.
	sendError := rpc.Send(&fairlogv1.UploadRequest{Header: &fairlogv1.UploadHeader{
		Append: header, RecordCount: uint32(len(request.Records)), BodyBytes: uint32(u.bodyBytes), Digest: u.digest,
	}})
	body, sentBytes := bodyReader{records: request.Records}, 0
	for {
		response, err := rpc.Recv()
		if err != nil {
			return sentBytes == u.bodyBytes, err
		}
		if response.Result != nil {
			if failure := u.call.applyResult(response.Result); failure != nil {
				return true, NewError(failure)
			}
			return true, nil
		}
		for grantedBytes := min(int(response.GrantedBytes), u.bodyBytes); sendError == nil && sentBytes < grantedBytes; {
			chunkBytes := min(grantedBytes-sentBytes, fairlogv1.MaxChunkBytes)
			sendError = rpc.SendMsg(encodeChunk(&body, chunkBytes))
			sentBytes += chunkBytes
			if request.OnProgress != nil && sendError == nil {
				request.OnProgress(sentBytes, u.bodyBytes)
			}
		}
	}
}

// encodeChunk returns an UploadRequest with the next chunkBytes of body, which it copies only once.
func encodeChunk(body *bodyReader, chunkBytes int) grpccodec.Encoded {
	buffer := grpccodec.Pool.Get(protowire.SizeTag(chunkFieldNumber) + protowire.SizeBytes(chunkBytes))
	prefix := protowire.AppendTag((*buffer)[:0], chunkFieldNumber, protowire.BytesType)
	prefix = protowire.AppendVarint(prefix, uint64(chunkBytes))
	body.readFull((*buffer)[len(prefix):])
	return grpccodec.Encoded{mem.NewBuffer(buffer, grpccodec.Pool)}
}

// bodyReader produces the body of an upload: for each record, its length as a varint and its bytes.
type bodyReader struct {
	records      [][]byte // Not yet started.
	prefix, data []byte   // The rest of the current record.
	prefixBuffer [binary.MaxVarintLen64]byte
}

// readFull fills destination, which must not be longer than the rest of the body.
func (r *bodyReader) readFull(destination []byte) {
	for len(destination) > 0 {
		if len(r.prefix) == 0 && len(r.data) == 0 {
			r.data, r.records = r.records[0], r.records[1:]
			r.prefix = binary.AppendUvarint(r.prefixBuffer[:0], uint64(len(r.data)))
		}
		prefixBytes := copy(destination, r.prefix)
		dataBytes := copy(destination[prefixBytes:], r.data)
		r.prefix, r.data, destination = r.prefix[prefixBytes:], r.data[dataBytes:], destination[prefixBytes+dataBytes:]
	}
}
