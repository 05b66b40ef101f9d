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
	// No fault loses records, so an offset is valid in every epoch. The history check verifies that.
	for logEpoch := uint64(0); ; {
		failure := client.GetFailure(r.callService(ctx, via, o, logEpoch))
		isRefused := failure.GetReason() == fairlogv1.Reason_POSITION_DISCARDED && o.Outcome == history.Refused
		if !isRefused || failure.LogEpoch == logEpoch {
			break
		}
		logEpoch = failure.LogEpoch
	}
	r.addOperation(o)
	return o
}

// callService sends the request of o with logEpoch, and sets o.Response.
func (r *recorder) callService(ctx context.Context, via route, o *history.Operation, logEpoch uint64) error {
	switch o.Kind {
	case history.Append:
		request := makeAppendRequest(o)
		request.LogEpoch = logEpoch
		response, err := via.service.Append(ctx, request)
		o.Response = describeAppend(response, err)
		return err
	case history.Read:
		response, err := via.service.Read(ctx,
			&fairlogv1.ReadRequest{Tenant: o.Tenant, LogEpoch: logEpoch, Offset: o.Offset, MaxBytes: o.MaxBytes})
		o.Response = describeRead(response, err)
		return err
	case history.ReadStream:
		response, err := via.service.ReadStream(ctx, &fairlogv1.ReadStreamRequest{
			Tenant: o.Tenant, Stream: formatStream(o.Stream), FromVersion: o.FromVersion, Backward: o.IsBackward, MaxBytes: o.MaxBytes,
		})
		o.Response = describeStreamRead(response, err)
		return err
	case history.PutConsumer, history.GetConsumer, history.DeleteConsumer:
		return callConsumerService(ctx, via, o, logEpoch)
	case history.Trim:
		response, err := via.service.Trim(ctx, &fairlogv1.TrimRequest{Tenant: o.Tenant, LogEpoch: logEpoch, Offset: o.Offset})
		o.Response = describeResponse(history.Response{StartOffset: response.GetStartOffset()}, err)
		return err
	default:
		request := &fairlogv1.KeyRequest{Tenant: o.Tenant, FirstSentTime: timestamppb.New(r.startTime)}
		request.IdempotencyKey, request.BinaryIdempotencyKey = encodeKey(o.Key)
		queryKey := via.service.LookupKey
		if o.Kind == history.Resolve {
			queryKey = via.service.ResolveKey
		}
		response, err := queryKey(ctx, request)
		o.Response = describeKey(response, err)
		return err
	}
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
		CurrentVersions: convertKeys(failure.CurrentVersions, parseStream), Generation: failure.GetCurrentGeneration(),
	}
	if typed := client.NewError(failure); errors.Is(typed, client.ErrKeyConflict) {
		response.Outcome = history.Conflict
	} else if errors.Is(typed, client.ErrNotStored) {
		response.Outcome = history.Refused
	}
	return response
}
