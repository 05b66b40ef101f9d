package checker

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/checker/history"
)

// formatStream returns the name of the stream with a number. Some names need escapes in a URL, some have the
// maximum length, and some equal an idempotency key.
func formatStream(stream uint64) string {
	if stream%16 == 1 {
		return fmt.Sprint("a/../é ?%", stream)
	}
	return formatKey(stream)
}

// parseStream inverts formatStream. It returns 0 for any other text.
func parseStream(text string) uint64 {
	stream, err := strconv.ParseUint(text[len(strings.TrimRight(text, "0123456789")):], 10, 64)
	if err != nil || formatStream(stream) != text {
		return 0
	}
	return stream
}

// addStreams adds the streams that operation describes to request, which has its records.
func addStreams(request *fairlogv1.AppendRequest, operation *history.Operation) {
	for index := uint32(0); operation.HasStreams && index < operation.RecordCount; index++ {
		request.Streams = append(request.Streams, formatStream(history.GetStream(operation.Key, index)))
	}
	request.ExpectedVersions = convertKeys(operation.ExpectedVersions, formatStream)
}

func convertKeys[From, To comparable](versions map[From]uint64, convert func(From) To) (converted map[To]uint64) {
	for stream, version := range versions {
		if converted == nil {
			converted = map[To]uint64{}
		}
		converted[convert(stream)] = version
	}
	return converted
}

func describeStreamRead(response *fairlogv1.ReadStreamResponse, err error) history.Response {
	described := history.Response{Version: response.GetVersion(), NextVersion: response.GetNextVersion(), EndOffset: response.GetEndOffset()}
	for _, record := range response.GetRecords() {
		described.StreamRecords = append(described.StreamRecords,
			history.StreamRecord{Offset: record.Offset, Stream: parseStream(record.Stream), Version: record.StreamVersion, Payload: identifyPayload(record)})
	}
	return describeResponse(described, err)
}

func (s sdkService) ReadStream(ctx context.Context, request *fairlogv1.ReadStreamRequest, _ ...grpc.CallOption) (*fairlogv1.ReadStreamResponse, error) {
	result, err := s.sdk.ReadStream(ctx, client.ReadStreamRequest{
		Tenant: request.Tenant, Stream: request.Stream, FromVersion: request.FromVersion, Backward: request.Backward,
		MaxBytes: int(request.MaxBytes), Retry: s.policy,
	})
	return &fairlogv1.ReadStreamResponse{
		Records: convertRecords(result.Records), Version: result.Version, NextVersion: result.NextVersion, EndOffset: result.EndPosition.Offset,
	}, err
}

func (s httpService) ReadStream(ctx context.Context, request *fairlogv1.ReadStreamRequest, _ ...grpc.CallOption) (*fairlogv1.ReadStreamResponse, error) {
	response := new(fairlogv1.ReadStreamResponse)
	path := fmt.Sprintf("%s/streams/%s?fromVersion=%d&backward=%t&maxBytes=%d",
		request.Tenant, url.PathEscape(request.Stream), request.FromVersion, request.Backward, request.MaxBytes)
	return response, s.sendRequest(ctx, http.MethodGet, path, nil, response)
}

// appendWithVersions reads the version of a stream, and races two appends that expect it and that of another stream.
func (w *worker) appendWithVersions(ctx context.Context, t *tenant) {
	if !w.hasStreams {
		return
	}
	request, rival := w.newAppend(t), w.newAppend(t)
	stream := history.GetStream(request.Key, 0)
	page := w.callOnce(ctx, t, history.Operation{Kind: history.ReadStream, Stream: stream, IsBackward: true, MaxBytes: 1})
	request.ExpectedVersions = map[uint64]uint64{1 + w.random.Uint64N(history.StreamCount+5): 0}
	request.ExpectedVersions[stream] = page.Version
	if current := w.callOnce(ctx, t, request).CurrentVersions; current != nil {
		request.ExpectedVersions = current
	}
	rival.ExpectedVersions = request.ExpectedVersions
	w.callConcurrently(ctx, t, request, rival)
}

// readStream reads a page from either end, and then one from any version.
func (w *worker) readStream(ctx context.Context, t *tenant) {
	request := history.Operation{Kind: history.ReadStream, Stream: history.GetStream(w.random.Uint64(), 0)}
	for count := 0; w.hasStreams && count < 2; count++ {
		request.IsBackward, request.MaxBytes = w.random.IntN(2) == 0, 1<<w.random.IntN(14)
		request.FromVersion = w.random.Uint64N(w.callOnce(ctx, t, request).Version + 3)
	}
}

// readAllStreams reads every retained record of each stream from one node.
func (s *session) readAllStreams(ctx context.Context, t *tenant, via route, onFailure func(context.Context) error) error {
	var streams []uint64
	for stream := uint64(1); s.hasStreams && stream <= history.StreamCount; stream++ {
		streams = append(streams, stream)
	}
	return queryKeys(ctx, streams, func(ctx context.Context, stream uint64) error {
		for request := (history.Operation{Kind: history.ReadStream, Tenant: t.name, Stream: stream, IsFinal: true}); ; {
			o, err := s.requireSuccess(ctx, via, request, onFailure)
			if err != nil || o.NextVersion <= request.FromVersion || o.NextVersion > o.Version {
				return err
			}
			request.FromVersion = o.NextVersion
		}
	})
}
