package server

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	grpcmetadata "google.golang.org/grpc/metadata"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/sdk"
	"github.com/hollowmere/fairlog/internal/server/auth"
)

// serveReadOrImportScan serves the method Read. See sdk.ImportIDHeader.
func (s *Server) serveReadOrImportScan(call grpc.ServerStream) error {
	importIDs := grpcmetadata.ValueFromIncomingContext(call.Context(), sdk.ImportIDHeader)
	if len(importIDs) == 0 {
		return s.serveRead(call)
	}
	request := new(fairlogv1.ReadRequest)
	if err := call.RecvMsg(request); err != nil {
		return err
	}
	response, failure := s.scanForImport(call.Context(), request, importIDs[0])
	if failure != nil {
		return newStatusError(failure)
	}
	return call.SendMsg(response)
}

// scanForImport reads one page. It returns the offset of the page's first and last record, and the offset and key
// of the last record of importID. next_offset is the log's end once the search is complete. It ignores since and max_bytes. The page's end still reveals the sizes of appends.
func (s *Server) scanForImport(ctx context.Context, request *fairlogv1.ReadRequest, importID string) (*fairlogv1.ReadResponse, *fairlogv1.Failure) {
	ctx, cancel := withDefaultTimeout(ctx, defaultTimeout)
	defer cancel()
	tenant, failure := s.authorizeTenant(ctx, auth.ScopeAppend|auth.ScopeRead, request.Tenant, request.TenantId)
	if failure != nil {
		return nil, failure
	}
	read := &fairlogv1.ReadRequest{
		Tenant: request.Tenant, TenantId: tenant.Id, Offset: request.Offset, MaxBytes: defaultReadBytes,
		LogEpoch: omitAmbiguousEpoch(request.TenantId, request.LogEpoch, metadata.GetAmbiguousLogEpoch(tenant)),
	}
	result, failure := s.readPage(ctx, read, readMode{})
	if failure != nil {
		return nil, s.convertLocalFailure(ctx, request.Tenant, failure)
	}
	response := redactPage(result, importID)
	result.release()
	if len(response.Records) == 0 || response.NextOffset == response.EndOffset {
		return response, nil
	}
	lastTime := result.Records[len(result.Records)-1].CommitTime.AsTime()
	if read.Offset != response.StartOffset {
		read.LogEpoch, read.Offset, read.MaxBytes = response.LogEpoch, response.StartOffset, 1
		if result, failure = s.fetchPage(ctx, read, readMode{}); failure.GetReason() == fairlogv1.Reason_OFFSET_TRIMMED {
			return response, nil // The next page has the new start.
		} else if failure != nil {
			return nil, s.convertLocalFailure(ctx, request.Tenant, failure)
		}
		defer result.release()
	}
	if len(result.Records) > 0 && lastTime.Sub(result.Records[0].CommitTime.AsTime()) > sdk.MaxUnmarkedTime {
		response.NextOffset = response.EndOffset
	}
	return response, nil
}

// redactPage returns the response of scanForImport, which does not retain the memory of result.
func redactPage(result *page, importID string) *fairlogv1.ReadResponse {
	response := &fairlogv1.ReadResponse{
		TenantId: result.TenantId, LogEpoch: result.LogEpoch,
		NextOffset: result.NextOffset, StartOffset: result.StartOffset, EndOffset: result.EndOffset,
	}
	matchIndex := findLastImportRecord(result.Records, importID)
	for index, record := range result.Records {
		if index == matchIndex || index == 0 || index == len(result.Records)-1 {
			redacted := &fairlogv1.Record{Offset: record.Offset}
			if index == matchIndex {
				redacted.IdempotencyKey, redacted.BinaryIdempotencyKey = record.IdempotencyKey, record.BinaryIdempotencyKey
			}
			response.Records = append(response.Records, redacted)
		}
	}
	return response.CloneVT()
}

// findLastImportRecord returns the index of the last record with a key of importID, or -1.
func findLastImportRecord(records []*fairlogv1.Record, importID string) int {
	for index, record := range slices.Backward(records) {
		if index+1 < len(records) && records[index+1].AppendFirstOffset == record.AppendFirstOffset {
			continue // The records of one append share a key.
		}
		if sdk.IsImportKey(record.IdempotencyKey, importID) || sdk.IsImportKey(string(record.BinaryIdempotencyKey), importID) {
			return index
		}
	}
	return -1
}
