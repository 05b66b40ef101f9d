package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// mockPageRecords is the number of records after which a response ends at the next append boundary.
const mockPageRecords = 3

var errStreamReset = status.Error(codes.Unavailable, "injected reset")

// admitAppend checks leadership and chooses the append's fault. It requires the mutex.
func (n *mockNode) admitAppend(request *fairlogv1.AppendRequest) fault {
	if _, failure := n.findTenant(request.Tenant, request.TenantId); failure != nil {
		return fault{failure: failure, skipStore: true}
	}
	n.cluster.requests = append(n.cluster.requests, request)
	if n.cluster.intercept == nil {
		return fault{}
	}
	return n.cluster.intercept(request)
}

// completeAppend requires the mutex.
func (n *mockNode) completeAppend(request *fairlogv1.AppendRequest, injected fault) *fairlogv1.AppendResult {
	result := &fairlogv1.AppendResult{}
	if !injected.skipStore {
		result = n.cluster.tenants[request.Tenant].storeAppend(request)
	}
	if injected.failure != nil {
		result = &fairlogv1.AppendResult{Failure: injected.failure}
	}
	result.RequestId, result.WindowBytes = request.RequestId, injected.windowBytes
	return result
}

func (t *mockTenant) storeAppend(request *fairlogv1.AppendRequest) *fairlogv1.AppendResult {
	key, afterKey := request.IdempotencyKey+string(request.BinaryIdempotencyKey), request.AfterKey+string(request.BinaryAfterKey)
	endOffset, recordCount := uint64(len(t.records)), uint32(len(request.Records))
	failure := fairlogv1.NewRefusal(fairlogv1.Reason_REASON_UNSPECIFIED, "refused by the mock")
	epochEndOffset, isEarlierEpoch := t.epochEndOffsets[request.AfterLogEpoch]
	switch original := t.appends[key]; {
	case (isEarlierEpoch || t.logEpoch != 0 && request.AfterLogEpoch > t.logEpoch) && request.AfterOffset > epochEndOffset:
		failure.Reason, failure.EndOffset, failure.LogEpoch = fairlogv1.Reason_POSITION_DISCARDED, epochEndOffset, t.logEpoch
	case original != nil && slices.EqualFunc(original.records, request.Records, bytes.Equal):
		return &fairlogv1.AppendResult{FirstOffset: original.firstOffset, RecordCount: recordCount, Duplicate: true, LogEpoch: t.logEpoch}
	case original != nil:
		failure.Reason, failure.FirstOffset, failure.RecordCount = fairlogv1.Reason_KEY_CONFLICT, original.firstOffset, uint32(len(original.records))
	case t.fences[key] != request.FenceToken:
		failure.Reason = fairlogv1.Reason_KEY_FENCED
	case afterKey != "" && t.appends[afterKey] == nil:
		failure.Reason = fairlogv1.Reason_PREDECESSOR_MISSING
	case request.ExpectedOffset != nil && *request.ExpectedOffset != endOffset:
		failure.Reason, failure.EndOffset = fairlogv1.Reason_OFFSET_MISMATCH, endOffset
	default:
		t.appends[key] = &mockAppend{firstOffset: endOffset, records: request.Records}
		for _, data := range request.Records {
			t.records = append(t.records, &fairlogv1.Record{
				Offset: uint64(len(t.records)), Data: data, CommitTime: timestamppb.New(time.Unix(1000, 0)), Headers: request.Headers,
				IdempotencyKey: request.IdempotencyKey, BinaryIdempotencyKey: request.BinaryIdempotencyKey,
				AppendFirstOffset: endOffset, AppendRecordCount: recordCount,
			})
		}
		return &fairlogv1.AppendResult{FirstOffset: endOffset, RecordCount: recordCount, LogEpoch: t.logEpoch}
	}
	return &fairlogv1.AppendResult{Failure: failure}
}

func (n *mockNode) AppendStream(stream fairlogv1.LogService_AppendStreamServer) error {
	m := n.cluster
	var refusal *fairlogv1.Failure
	m.update(func() { refusal = m.streamFailure; m.eventCounts["AppendStream"]++ })
	if refusal != nil {
		return newStatusError(refusal)
	}
	defer m.update(func() { m.eventCounts["end of AppendStream"]++ })
	storingIDs := map[uint64]bool{0: true}
	err := stream.SendHeader(nil)
	for err == nil {
		var batch *fairlogv1.AppendBatch
		if batch, err = stream.Recv(); err != nil {
			break
		}
		if err = n.awaitResume(stream.Context()); err != nil {
			break
		}
		results := &fairlogv1.AppendResultBatch{}
		m.update(func() {
			m.eventCounts["AppendBatch"]++
			if size := batch.SizeVT(); size > 1<<20 {
				m.t.Errorf("AppendBatch has %d bytes, expected at most 1 MiB", size)
			}
			for _, request := range batch.Appends {
				injected := n.admitAppend(request)
				if !injected.skipStore && !storingIDs[request.AfterRequestId] && m.tenants[request.Tenant].appends[request.IdempotencyKey] == nil {
					injected = refuseWith(fairlogv1.Reason_PREDECESSOR_MISSING, 0)
				}
				result := n.completeAppend(request, injected)
				storingIDs[request.RequestId] = result.RecordCount > 0 && !result.Duplicate
				if !injected.dropResult {
					results.Results = append(results.Results, result)
				}
				if injected.resetStream {
					err = errStreamReset
				} else if injected.streamStatus != nil {
					err = injected.streamStatus
				}
			}
		})
		if err == nil && len(results.Results) > 0 {
			err = stream.Send(results)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// Upload grants one chunk at a time, and reports a chunk beyond the grant or a wrong digest.
func (n *mockNode) Upload(stream fairlogv1.LogService_UploadServer) error {
	m, ctx := n.cluster, stream.Context()
	first, err := stream.Recv()
	if err == nil {
		err = n.awaitResume(ctx)
	}
	if err != nil {
		return err
	}
	header, request := first.Header, first.Header.Append
	var injected fault
	m.update(func() {
		m.eventCounts["Upload"]++
		m.eventCounts["open uploads"]++
		injected = n.admitAppend(request)
	})
	defer m.update(func() { m.eventCounts["open uploads"]-- })
	var body []byte
	for !injected.skipStore && len(body) < int(header.BodyBytes) {
		grantedBytes := min(uint32(len(body)+fairlogv1.MaxChunkBytes), header.BodyBytes)
		if injected.withholdLast && grantedBytes == header.BodyBytes {
			grantedBytes = uint32(len(body))
		}
		if err := stream.Send(&fairlogv1.UploadResponse{GrantedBytes: grantedBytes}); err != nil {
			return err
		}
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		if body = append(body, message.Chunk...); len(body) > int(grantedBytes) {
			m.t.Errorf("upload sent %d bytes, expected at most the grant of %d", len(body), grantedBytes)
		}
	}
	if actual := xxhash.Sum64(body); !injected.skipStore && actual != header.Digest {
		m.t.Errorf("body digest = %x, expected %x", actual, header.Digest)
	}
	for _, data := range (&record.Append{Body: body}).IterateRecords() {
		request.Records = append(request.Records, data)
	}
	var result *fairlogv1.AppendResult
	m.update(func() { result = n.completeAppend(request, injected) })
	switch {
	case injected.resetStream:
		return errStreamReset
	case injected.dropResult:
		<-ctx.Done()
		return ctx.Err()
	}
	return stream.Send(&fairlogv1.UploadResponse{Result: result})
}

func (n *mockNode) checkNoForward(ctx context.Context) {
	if actual := metadata.ValueFromIncomingContext(ctx, client.NoForwardHeader); !slices.Equal(actual, []string{"1"}) {
		n.cluster.t.Errorf("metadata %s = %q, expected 1", client.NoForwardHeader, actual)
	}
}

// serveTenant runs serve under the mutex if the node leads the tenant.
func (n *mockNode) serveTenant(ctx context.Context, name string, tenantID uint64, serve func(*mockTenant) *fairlogv1.Failure) error {
	n.checkNoForward(ctx)
	var failure *fairlogv1.Failure
	n.cluster.update(func() {
		var tenant *mockTenant
		if tenant, failure = n.findTenant(name, tenantID); failure == nil {
			failure = serve(tenant)
		}
	})
	return newStatusError(failure)
}

func (t *mockTenant) readPage(offset uint64) ([]*fairlogv1.Record, *fairlogv1.Failure) {
	if offset < t.startOffset {
		failure := fairlogv1.NewRefusal(fairlogv1.Reason_OFFSET_TRIMMED, "trimmed")
		failure.StartOffset = t.startOffset
		return nil, failure
	}
	end := min(offset+mockPageRecords, uint64(len(t.records)))
	for end < uint64(len(t.records)) && t.records[end].AppendFirstOffset != end {
		end++
	}
	return t.records[offset:end], nil
}

func (n *mockNode) Read(ctx context.Context, request *fairlogv1.ReadRequest) (*fairlogv1.ReadResponse, error) {
	response := &fairlogv1.ReadResponse{}
	return response, n.serveTenant(ctx, request.Tenant, request.TenantId, func(tenant *mockTenant) (failure *fairlogv1.Failure) {
		response.Records, failure = tenant.readPage(request.Offset)
		response.NextOffset, response.EndOffset = request.Offset+uint64(len(response.Records)), uint64(len(tenant.records))
		return failure
	})
}

func (n *mockNode) Trim(ctx context.Context, request *fairlogv1.TrimRequest) (*fairlogv1.TrimResponse, error) {
	return &fairlogv1.TrimResponse{PreviousStartOffset: new(uint64), StartOffset: request.Offset}, n.serveTenant(ctx, request.Tenant, request.TenantId, func(tenant *mockTenant) *fairlogv1.Failure {
		tenant.startOffset = request.Offset
		return nil
	})
}

func (n *mockNode) LookupKey(ctx context.Context, request *fairlogv1.KeyRequest) (*fairlogv1.KeyResponse, error) {
	return n.queryKey(ctx, request, false)
}

func (n *mockNode) ResolveKey(ctx context.Context, request *fairlogv1.KeyRequest) (*fairlogv1.KeyResponse, error) {
	return n.queryKey(ctx, request, true)
}

func (n *mockNode) queryKey(ctx context.Context, request *fairlogv1.KeyRequest, mustFence bool) (*fairlogv1.KeyResponse, error) {
	key, response := request.IdempotencyKey+string(request.BinaryIdempotencyKey), &fairlogv1.KeyResponse{State: client.KeyNotFound}
	return response, n.serveTenant(ctx, request.Tenant, request.TenantId, func(tenant *mockTenant) *fairlogv1.Failure {
		if stored := tenant.appends[key]; stored != nil {
			response.State, response.FirstOffset, response.RecordCount = client.KeyStored, stored.firstOffset, uint32(len(stored.records))
		} else if mustFence {
			tenant.fences[key]++
			response.State, response.FenceToken = client.KeyNotStored, tenant.fences[key]
		}
		return nil
	})
}

func (n *mockNode) Tail(request *fairlogv1.TailRequest, stream fairlogv1.LogService_TailServer) error {
	m, positions := n.cluster, request.Positions
	n.checkNoForward(stream.Context())
	var hook func(*fairlogv1.TailRequest, fairlogv1.LogService_TailServer) error
	if m.update(func() { hook = m.tailHook }); hook != nil {
		if err := hook(request, stream); err != nil {
			return err
		}
	}
	counter := fmt.Sprintf("open tails of node %d", n.id)
	if len(positions) > fairlogv1.MaxTailPositions {
		return newStatusError(fairlogv1.NewRefusal(fairlogv1.Reason_INVALID_ARGUMENT, "positions has %d elements", len(positions)))
	}
	if slices.Contains(metadata.ValueFromIncomingContext(stream.Context(), "fairlog-resumed-tail"), "1") {
		m.update(func() { m.eventCounts["resumed tails"]++ })
	}
	m.update(func() { m.eventCounts[counter]++; m.eventCounts["tailed tenants"] += len(request.Positions) })
	defer m.update(func() { m.eventCounts[counter]--; m.eventCounts["tailed tenants"] -= len(request.Positions) })
	for len(positions) > 0 {
		var response *fairlogv1.TailResponse
		err := m.awaitState(stream.Context(), func() bool {
			for index, position := range positions {
				response = &fairlogv1.TailResponse{Tenant: position.Tenant}
				tenant, failure := n.findTenant(position.Tenant, position.TenantId)
				if failure == nil {
					response.Records, failure = tenant.readPage(position.Offset)
				}
				if n.isPaused || (failure == nil && len(response.Records) == 0) {
					continue
				}
				position.Offset += uint64(len(response.Records))
				if response.NextOffset, response.Failure = position.Offset, failure; failure != nil {
					positions = slices.Delete(positions, index, index+1)
				}
				return true
			}
			return false
		})
		if err == nil {
			err = stream.Send(response)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
