package server

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// A read of a stream is a ReadRequest with the field stream, so it shares the memory limits and the forwarding of reads.

func (s *Server) serveReadStream(call grpc.ServerStream) error {
	request := new(fairlogv1.ReadStreamRequest)
	if err := call.RecvMsg(request); err != nil {
		return err
	}
	result, failure := s.readStream(call.Context(), request)
	if failure != nil {
		return newStatusError(failure)
	}
	return sendPage(&lockedStream{ServerStream: call}, result, readRecordsField, &fairlogv1.ReadStreamResponse{
		Version: result.GetStreamVersion(), NextVersion: result.GetNextStreamVersion(),
		TenantId: result.TenantId, LogEpoch: result.LogEpoch, EndOffset: result.EndOffset,
	})
}

func (s *Server) handleReadStream(writer http.ResponseWriter, request *http.Request) *fairlogv1.Failure {
	message := new(fairlogv1.ReadStreamRequest)
	if failure := decodeRequest(request, nil, message); failure != nil {
		return failure
	}
	result, failure := s.readStream(request.Context(), message)
	if failure == nil {
		writePage(writer, request, result, fmt.Sprintf(`"version":"%d","nextVersion":"%d","tenantId":"%d","logEpoch":"%d","endOffset":"%d"`,
			result.GetStreamVersion(), result.GetNextStreamVersion(), result.TenantId, result.LogEpoch, result.EndOffset))
	}
	return failure
}

// readStream serves ReadStream. The caller releases the page.
func (s *Server) readStream(ctx context.Context, request *fairlogv1.ReadStreamRequest) (*page, *fairlogv1.Failure) {
	if !s.metadata.HasFormatVersion(metadata.FormatVersion4) { // An earlier leader would read the log instead.
		if failure := cmp.Or(s.syncMetadata(ctx), metadata.CheckStreamFormat(s.metadata.GetFormatVersion())); failure != nil {
			return nil, failure
		}
	}
	return s.readRecords(ctx, &fairlogv1.ReadRequest{
		Tenant: request.Tenant, TenantId: request.TenantId, MaxBytes: request.MaxBytes, Stream: request,
	})
}

// selectStreamRecords reduces response, which has the whole appends of result, to the records that selection names.
func selectStreamRecords(response *fairlogv1.ReadResponse, selection *nodeapi.StreamRead, result nodeapi.ReadResult) {
	records := slices.DeleteFunc(response.Records, func(r *fairlogv1.Record) bool {
		isBeforeStart := r.StreamVersion != result.FromVersion && r.StreamVersion < result.FromVersion != selection.IsBackward
		return r.Stream != string(selection.Name) || isBeforeStart
	})
	nextVersion := result.FromVersion + uint64(len(records))
	if selection.IsBackward {
		slices.SortFunc(records, func(a, b *fairlogv1.Record) int { return int(b.StreamVersion - a.StreamVersion) })
		if nextVersion = 0; len(records) > 0 {
			nextVersion = result.FromVersion - uint64(len(records))
		}
	}
	response.Records, response.StreamVersion, response.NextStreamVersion = records, &result.StreamVersion, &nextVersion
}

// hasFurtherVersions reports whether the stream continues after the last append of result, in the direction of selection.
func hasFurtherVersions(selection *nodeapi.StreamRead, result nodeapi.ReadResult) bool {
	if len(result.Appends) == 0 {
		return false
	}
	lastVersion := result.StreamVersion
	if selection.IsBackward {
		lastVersion = 1
	}
	return !slices.Contains(result.Appends[len(result.Appends)-1].ListStreamPositions(), record.StreamPosition{Name: string(selection.Name), Version: lastVersion})
}
