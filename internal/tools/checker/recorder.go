package checker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/checker/history"
)

// recorder sends requests and keeps them with their responses. It is safe for concurrent use.
type recorder struct {
	startTime time.Time
	progress  io.Writer

	mutex      sync.Mutex
	operations []*history.Operation
}

func (r *recorder) getElapsedTime() time.Duration { return time.Since(r.startTime) }

// addOperation ends operation now. It must not be modified afterwards.
func (r *recorder) addOperation(operation *history.Operation) {
	operation.End = r.getElapsedTime()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, operation)
}

// addEvent records and prints a history.Fault or history.Error.
func (r *recorder) addEvent(kind history.Kind, format string, arguments ...any) {
	operation := &history.Operation{Kind: kind, Start: r.getElapsedTime()}
	operation.Message = fmt.Sprintf(format, arguments...)
	r.addOperation(operation)
	r.printProgress("%s: %s", kind, operation.Message)
}

func (r *recorder) printProgress(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fmt.Fprintf(r.progress, "%7.2fs %s\n", r.getElapsedTime().Seconds(), fmt.Sprintf(format, arguments...))
}

// sendRequest performs the request that operation describes, within operation.Timeout, and records it.
func (r *recorder) sendRequest(ctx context.Context, via route, operation history.Operation) *history.Operation {
	o := &operation
	o.Route, o.NodeID, o.MayRetry, o.Start = via.name, via.nodeID, via.mayRetry, r.getElapsedTime()
	ctx, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	switch o.Kind {
	case history.Append:
		o.Response = describeAppend(via.service.Append(ctx, makeAppendRequest(o)))
	case history.Read:
		o.Response = describeRead(via.service.Read(ctx, &fairlogv1.ReadRequest{Tenant: o.Tenant, Offset: o.Offset, MaxBytes: o.MaxBytes}))
	case history.Trim:
		response, err := via.service.Trim(ctx, &fairlogv1.TrimRequest{Tenant: o.Tenant, Offset: o.Offset})
		o.Response = describeResponse(history.Response{StartOffset: response.GetStartOffset()}, err)
	default:
		request := &fairlogv1.KeyRequest{Tenant: o.Tenant, FirstSentTime: timestamppb.New(r.startTime)}
		request.IdempotencyKey, request.BinaryIdempotencyKey = encodeKey(o.Key)
		queryKey := via.service.LookupKey
		if o.Kind == history.Resolve {
			queryKey = via.service.ResolveKey
		}
		o.Response = describeKey(queryKey(ctx, request))
	}
	r.addOperation(o)
	return o
}

func describeAppend(response *fairlogv1.AppendResponse, err error) history.Response {
	return describeResponse(history.Response{
		FirstOffset: response.GetFirstOffset(), StoredCount: response.GetRecordCount(), IsDuplicate: response.GetDuplicate(),
	}, err)
}

func describeRead(response *fairlogv1.ReadResponse, err error) history.Response {
	return describeResponse(history.Response{
		Runs: summarizeRecords(response.GetRecords()), NextOffset: response.GetNextOffset(),
		StartOffset: response.GetStartOffset(), EndOffset: response.GetEndOffset(),
	}, err)
}

func describeKey(response *fairlogv1.KeyResponse, err error) history.Response {
	return describeResponse(history.Response{
		KeyState: response.GetState().String(), FirstOffset: response.GetFirstOffset(),
		StoredCount: response.GetRecordCount(), IssuedToken: response.GetFenceToken(),
	}, err)
}

// describeResponse returns success if err is nil, and otherwise what err means to an application.
func describeResponse(success history.Response, err error) history.Response {
	if err == nil {
		success.Outcome = history.Succeeded
		return success
	}
	failure := client.GetFailure(err)
	response := history.Response{
		Outcome: history.Unknown, Reason: failure.Reason.String(), Message: failure.Message, RetryAfter: failure.RetryAfter.AsDuration(),
		FirstOffset: failure.FirstOffset, StoredCount: failure.RecordCount, StartOffset: failure.StartOffset, EndOffset: failure.EndOffset,
	}
	if typed := client.NewError(failure); errors.Is(typed, client.ErrKeyConflict) {
		response.Outcome = history.Conflict
	} else if errors.Is(typed, client.ErrNotStored) {
		response.Outcome = history.Refused
	}
	return response
}
