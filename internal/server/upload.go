package server

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// maxUploadMessageBytes has room for a chunk and a header.
const maxUploadMessageBytes = fairlogv1.MaxChunkBytes + 16<<10

// grantRepeatInterval is the period of the responses to an upload whose chunks keep arriving. The SDK's probe is queued
// behind them, and by default replaces a connection that delivers nothing for 2 s.
const grantRepeatInterval = time.Second

func (s *Server) serveUpload(call grpc.ServerStream) error {
	ctx := call.Context()
	messages := newMessageReader(ctx)
	upload := s.newAttempt()
	isByName, failure := s.receiveUploadHeader(ctx, messages, upload.getRequest())
	result := nodeapi.AppendResult{Failure: failure}
	if failure == nil {
		var err error
		if result, err = s.runUpload(call, messages, upload); err != nil {
			return err
		}
		if isByName {
			result.Failure = convertStaleNameFailure(result.Failure)
		}
	}
	response := &fairlogv1.UploadResponse{Result: new(fairlogv1.AppendResult)}
	fillResult(response.Result, upload.RequestID, result)
	return call.SendMsg(response)
}

// readUploadSize returns the size of the next UploadRequest.
func readUploadSize(messages *messageReader) (int, *fairlogv1.Failure) {
	sizeBytes, err := messages.readSize(maxUploadMessageBytes)
	if errors.Is(err, io.EOF) {
		return 0, newInvalidArgument("the upload ended before its body was complete")
	} else if err != nil {
		return 0, convertReceiveError(err)
	}
	return sizeBytes, nil
}

// receiveUploadMessage fills message, which is empty, and returns the buffer that it aliases. The engine's grant
// covers that buffer.
func receiveUploadMessage(
	messages *messageReader, upload *attempt, receivedBytes int, message *fairlogv1.UploadRequest,
) (*bufferpool.Buffer, *fairlogv1.Failure) {
	sizeBytes, failure := readUploadSize(messages)
	if failure != nil {
		return nil, failure
	}
	if grantedBytes := int(upload.grantedBytes.Load()); receivedBytes+sizeBytes > grantedBytes+smallRequestBytes {
		return nil, newInvalidArgument("the client sent a message of %d bytes after %d bytes of the body, above granted_bytes %d",
			sizeBytes, receivedBytes, grantedBytes)
	}
	buffer := bufferpool.Allocate(sizeBytes)
	if _, err := messages.Read(buffer.Data); err != nil {
		return nil, convertReceiveError(err)
	}
	if err := message.UnmarshalVTUnsafe(buffer.Data); err != nil {
		return nil, newInvalidArgument("malformed UploadRequest: %s", formatError(err))
	}
	return buffer, nil
}

// receiveUploadHeader reads, authorizes and validates the first message, and fills converted.
func (s *Server) receiveUploadHeader(ctx context.Context, messages *messageReader, converted *nodeapi.Append) (isByName bool, _ *fairlogv1.Failure) {
	c := getCaller(ctx)
	receiver := c.startGRPCReceive()
	sizeBytes, failure := readUploadSize(messages)
	memory := newMessageMemory(c.account, sizeBytes)
	defer memory.release()
	var data []byte
	if failure == nil {
		data, failure = receiver.receiveBytes(messages, sizeBytes, memory)
	}
	var message fairlogv1.UploadRequest
	if failure = receiver.finish(failure); failure == nil {
		failure = decodeMessage(data, memory, c.account, &message)
	}
	if failure != nil {
		return false, failure
	}
	header, request := message.Header, message.Header.GetAppend()
	if request == nil || len(request.Records) > 0 || len(message.Chunk) > 0 {
		return false, newInvalidArgument("the first UploadRequest must have header.append, without records and without a chunk")
	}
	converted.RequestID = request.RequestId
	tenant, failure := s.authorizeTenant(ctx, auth.ScopeAppend, request.Tenant, request.TenantId)
	if failure != nil {
		return false, failure
	}
	if failure := validateCounts(int(header.RecordCount), len(request.Headers)); failure != nil {
		return false, failure
	}
	if header.BodyBytes < header.RecordCount {
		return false, newInvalidArgument("body_bytes is %d, too few for record_count %d", header.BodyBytes, header.RecordCount)
	}
	if header.BodyBytes > fairlogv1.MaxPayloadBytes+maxLengthPrefixBytes*header.RecordCount {
		return false, newTooLarge("body_bytes is %d, above the limit of %d bytes of records per append", header.BodyBytes, fairlogv1.MaxPayloadBytes)
	}
	request.LogEpoch = omitAmbiguousEpoch(request.TenantId, request.LogEpoch, metadata.GetAmbiguousLogEpoch(tenant))
	converted.TenantID, converted.RecordCount, converted.BodyBytes, converted.Digest = tenant.Id, header.RecordCount, header.BodyBytes, header.Digest
	_, failure = convertEnvelope(request, converted)
	return c.isAddressedByName(request.TenantId), failure
}

// runUpload submits upload, and sends its grants until it completes.
func (s *Server) runUpload(call grpc.ServerStream, messages *messageReader, upload *attempt) (nodeapi.AppendResult, error) {
	ctx := call.Context()
	upload.submit(ctx)
	// The receiver reports nil once it has passed the last chunk.
	received := make(chan *fairlogv1.Failure, 1)
	go func() { received <- s.receiveChunks(getCaller(ctx), messages, upload) }()

	var cause *fairlogv1.Failure // Why the upload was canceled.
	for stopping, tokenEnded := s.stopping.Done(), getCaller(ctx).tokenEnded; ; {
		select {
		case <-upload.grantWakeup:
			if err := call.SendMsg(&fairlogv1.UploadResponse{GrantedBytes: upload.grantedBytes.Load()}); err != nil {
				upload.cancel()
				return nodeapi.AppendResult{}, err
			}
		case failure := <-received:
			if failure != nil {
				cause = failure
				upload.cancel()
			}
		case <-stopping:
			stopping, cause = nil, s.checkStream(getCaller(ctx))
			upload.cancel()
		case <-tokenEnded:
			tokenEnded, cause = nil, s.checkToken(getCaller(ctx))
			upload.cancel()
		case result := <-upload.completion:
			return replaceRefusal(result, cause), nil
		case <-ctx.Done():
			upload.cancel()
			return nodeapi.AppendResult{}, newStatusError(newTimeoutUnknown())
		}
	}
}

// receiveChunks passes the body to the engine in full chunks, whatever the client's chunk size.
// The last chunk is passed only if the whole body is valid.
func (s *Server) receiveChunks(c *caller, messages *messageReader, upload *attempt) *fairlogv1.Failure {
	verifier := newBodyVerifier(upload.RecordCount, upload.BodyBytes, upload.Digest)
	joiner := chunkJoiner{remainingBytes: int(upload.BodyBytes)}
	progressTime := tenantlimit.ReadClock()
	for receivedBytes, bodyBytes := 0, int(upload.BodyBytes); receivedBytes < bodyBytes; {
		var message fairlogv1.UploadRequest
		buffer, failure := receiveUploadMessage(messages, upload, receivedBytes, &message)
		if failure != nil {
			return failure
		}
		c.account.ChargeWork(tenantlimit.MessageWork)
		chunk := message.Chunk
		if message.Header != nil || len(chunk) == 0 || len(chunk) > fairlogv1.MaxChunkBytes {
			return newInvalidArgument("each UploadRequest after the first must have only a chunk of 1 to %d bytes", fairlogv1.MaxChunkBytes)
		}
		c.attributeWork(c.account, messageAllowance, len(chunk))
		receivedBytes += len(chunk)
		if grantedBytes := min(int(upload.grantedBytes.Load()), bodyBytes); receivedBytes > grantedBytes {
			return newInvalidArgument("the client sent %d bytes of the body, above granted_bytes %d", receivedBytes, grantedBytes)
		}
		if failure := s.checkToken(c); failure != nil {
			return failure
		}
		if failure := verifier.addChunk(chunk); failure != nil {
			return failure
		}
		joiner.addBytes(chunk, upload.addChunk)
		buffer.Release()
		if now := tenantlimit.ReadClock(); now-progressTime >= grantRepeatInterval && receivedBytes < int(upload.grantedBytes.Load()) {
			progressTime = now
			signalWakeup(upload.grantWakeup) // Repeats the current grant.
		}
	}
	return nil
}

// chunkJoiner copies a body into pooled chunks of MaxChunkBytes, so that imports cause no garbage collection.
type chunkJoiner struct {
	remainingBytes int // Of the body, after chunk.
	chunk          *bufferpool.Buffer
	unfilled       []byte // The end of chunk.
}

// addBytes passes each chunk that data completes to addChunk. data must not extend past the body.
func (j *chunkJoiner) addBytes(data []byte, addChunk func(*bufferpool.Buffer)) {
	for len(data) > 0 {
		if len(j.unfilled) == 0 {
			j.chunk = bufferpool.Allocate(min(j.remainingBytes, fairlogv1.MaxChunkBytes))
			j.unfilled = j.chunk.Data
			j.remainingBytes -= len(j.unfilled)
		}
		copiedBytes := copy(j.unfilled, data)
		data, j.unfilled = data[copiedBytes:], j.unfilled[copiedBytes:]
		if len(j.unfilled) == 0 {
			addChunk(j.chunk)
		}
	}
}
