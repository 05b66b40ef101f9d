package mocknode

import (
	"context"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/wire/importkey"
)

// keyEntry is a stored append, or a fence if fenceToken is not 0.
type keyEntry struct {
	firstOffset, digest, fenceToken uint64
	recordCount                     uint32
}

func (n *Node) handleAppend(request *fairlogv1.AppendRequest) *fairlogv1.AppendResult {
	store := func() *fairlogv1.AppendResult { return n.storeAppend(request) }
	if n.options.HandleAppend != nil {
		return n.options.HandleAppend(request, store)
	}
	return store()
}

func (n *Node) storeAppend(request *fairlogv1.AppendRequest) *fairlogv1.AppendResult {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	refuse := func(reason fairlogv1.Reason) *fairlogv1.AppendResult {
		return &fairlogv1.AppendResult{Failure: fairlogv1.NewRefusal(reason, "key %q was refused", request.IdempotencyKey)}
	}
	digest, _ := record.DigestRecords(request.Records)
	entry, endOffset := n.keys[request.IdempotencyKey], uint64(len(n.records))
	logEpoch := uint64(len(n.epochEndOffsets) + 1)
	switch {
	case request.AfterLogEpoch > logEpoch && request.AfterOffset > 0:
		result := refuse(fairlogv1.Reason_POSITION_DISCARDED)
		result.Failure.LogEpoch = logEpoch
		return result
	case request.AfterLogEpoch != 0 && request.AfterLogEpoch < logEpoch && request.AfterOffset > n.epochEndOffsets[request.AfterLogEpoch-1]:
		result := refuse(fairlogv1.Reason_POSITION_DISCARDED)
		result.Failure.EndOffset, result.Failure.LogEpoch = n.epochEndOffsets[request.AfterLogEpoch-1], logEpoch
		return result
	case entry.recordCount > 0 && entry.digest == digest:
		return &fairlogv1.AppendResult{FirstOffset: entry.firstOffset, RecordCount: entry.recordCount, Duplicate: true, LogEpoch: logEpoch}
	case entry.recordCount > 0:
		return refuse(fairlogv1.Reason_KEY_CONFLICT)
	case entry.fenceToken != 0 && entry.fenceToken != request.FenceToken:
		return refuse(fairlogv1.Reason_KEY_FENCED)
	case request.AfterKey != "" && n.keys[request.AfterKey].recordCount == 0:
		return refuse(fairlogv1.Reason_PREDECESSOR_MISSING)
	case request.ExpectedOffset != nil && *request.ExpectedOffset != endOffset:
		result := refuse(fairlogv1.Reason_OFFSET_MISMATCH)
		result.Failure.EndOffset = endOffset
		return result
	}
	recordCount := uint32(len(request.Records))
	for _, data := range request.Records {
		n.records = append(n.records, &fairlogv1.Record{
			Offset: uint64(len(n.records)), Data: data, IdempotencyKey: request.IdempotencyKey, Headers: request.Headers,
			AppendFirstOffset: endOffset, AppendRecordCount: recordCount,
		})
	}
	n.keys[request.IdempotencyKey] = keyEntry{firstOffset: endOffset, digest: digest, recordCount: recordCount}
	if marker := importkey.DeriveAppendMarker([]byte(request.IdempotencyKey)); marker != nil && n.options.RenewsAppendMarkers {
		n.keys[string(marker)] = keyEntry{fenceToken: 1}
	}
	close(n.appended)
	n.appended = make(chan struct{})
	return &fairlogv1.AppendResult{FirstOffset: endOffset, RecordCount: recordCount, LogEpoch: logEpoch}
}

// DiscardRecords drops the appends from offset on and starts a new epoch, as a recovery does.
func (n *Node) DiscardRecords(offset uint64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, discarded := range n.records[offset:] {
		delete(n.keys, discarded.IdempotencyKey)
	}
	n.records, n.epochEndOffsets = n.records[:offset], append(n.epochEndOffsets, offset)
}

// AppendStream answers each batch in order.
func (n *Node) AppendStream(stream fairlogv1.LogService_AppendStreamServer) error {
	// The client sends nothing before the header shows that its token was accepted.
	if err := stream.SendHeader(nil); err != nil {
		return err
	}
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		response := &fairlogv1.AppendResultBatch{}
		for _, request := range batch.Appends {
			result := n.handleAppend(request)
			result.RequestId = request.RequestId
			response.Results = append(response.Results, result)
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

// Upload grants the whole body at once.
func (n *Node) Upload(stream fairlogv1.LogService_UploadServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	header := first.Header
	if err := stream.Send(&fairlogv1.UploadResponse{GrantedBytes: header.BodyBytes}); err != nil {
		return err
	}
	body := make([]byte, 0, header.BodyBytes)
	for len(body) < int(header.BodyBytes) {
		next, err := stream.Recv()
		if err != nil {
			return err
		}
		body = append(body, next.Chunk...)
	}
	for len(body) > 0 {
		data, encodedBytes := protowire.ConsumeBytes(body)
		header.Append.Records, body = append(header.Append.Records, data), body[encodedBytes:]
	}
	return stream.Send(&fairlogv1.UploadResponse{Result: n.handleAppend(header.Append)})
}

// Read returns the rest of one append, so that a test pages through a small log.
func (n *Node) Read(ctx context.Context, request *fairlogv1.ReadRequest) (*fairlogv1.ReadResponse, error) {
	if n.options.CheckRead != nil {
		needsReadScope := len(metadata.ValueFromIncomingContext(ctx, "fairlog-import-id-bin")) == 0
		if failure := n.options.CheckRead(request); failure != nil && (needsReadScope || failure.Reason != fairlogv1.Reason_PERMISSION_DENIED) {
			return nil, NewError(failure)
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if request.Offset < n.startOffset {
		failure := fairlogv1.NewRefusal(fairlogv1.Reason_OFFSET_TRIMMED, "the start offset is %d", n.startOffset)
		failure.StartOffset = n.startOffset
		return nil, NewError(failure)
	}
	response := &fairlogv1.ReadResponse{StartOffset: n.startOffset, NextOffset: request.Offset, EndOffset: uint64(len(n.records))}
	if request.Offset < response.EndOffset {
		first := n.records[request.Offset]
		response.NextOffset = first.AppendFirstOffset + uint64(first.AppendRecordCount)
		response.Records = n.records[request.Offset:response.NextOffset]
	}
	return response, nil
}

// Tail follows the request's first position.
func (n *Node) Tail(request *fairlogv1.TailRequest, stream fairlogv1.LogService_TailServer) error {
	if n.options.OnTail != nil {
		n.options.OnTail()
	}
	for offset := request.Positions[0].Offset; ; {
		if err := n.WaitForRecords(stream.Context(), int(offset)+1); err != nil {
			return err
		}
		page, err := n.Read(stream.Context(), &fairlogv1.ReadRequest{Offset: offset})
		if err != nil {
			return err
		}
		offset = page.NextOffset
		if err := stream.Send(&fairlogv1.TailResponse{Tenant: TenantName, Records: page.Records, NextOffset: offset}); err != nil {
			return err
		}
	}
}

// Trim requires the offset of an existing record.
func (n *Node) Trim(_ context.Context, request *fairlogv1.TrimRequest) (*fairlogv1.TrimResponse, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.startOffset = n.records[request.Offset].AppendFirstOffset
	return &fairlogv1.TrimResponse{StartOffset: n.startOffset}, nil
}

// LookupKey implements fairlogv1.LogServiceServer.
func (n *Node) LookupKey(_ context.Context, request *fairlogv1.KeyRequest) (*fairlogv1.KeyResponse, error) {
	if n.options.CheckLookup != nil {
		if failure := n.options.CheckLookup(request); failure != nil {
			return nil, NewError(failure)
		}
	}
	response := n.queryKey(request.IdempotencyKey, false)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	isOld := request.FirstSentTime != nil && request.FirstSentTime.AsTime().Before(n.keyHorizon)
	if isOld && response.State == fairlogv1.KeyResponse_NOT_FOUND {
		response.State = fairlogv1.KeyResponse_EXPIRED
	}
	return response, nil
}

// ExpireKey forgets key. LookupKey then reports EXPIRED for a missing key that was first sent before horizon.
func (n *Node) ExpireKey(key string, horizon time.Time) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.keys, key)
	n.keyHorizon = horizon
}

// IsFenced reports whether key has a fence.
func (n *Node) IsFenced(key string) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.keys[key].fenceToken != 0
}

// ResolveKey implements fairlogv1.LogServiceServer.
func (n *Node) ResolveKey(_ context.Context, request *fairlogv1.KeyRequest) (*fairlogv1.KeyResponse, error) {
	if n.options.CheckResolve != nil {
		if failure := n.options.CheckResolve(); failure != nil {
			return nil, NewError(failure)
		}
	}
	return n.queryKey(request.IdempotencyKey, true), nil
}

func (n *Node) queryKey(key string, fence bool) *fairlogv1.KeyResponse {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	entry := n.keys[key]
	if entry.recordCount > 0 {
		return &fairlogv1.KeyResponse{State: fairlogv1.KeyResponse_STORED, FirstOffset: entry.firstOffset, RecordCount: entry.recordCount}
	}
	if !fence {
		return &fairlogv1.KeyResponse{State: fairlogv1.KeyResponse_NOT_FOUND}
	}
	entry.fenceToken++
	n.keys[key] = entry
	return &fairlogv1.KeyResponse{State: fairlogv1.KeyResponse_NOT_STORED, FenceToken: entry.fenceToken}
}
