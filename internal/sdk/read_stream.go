package sdk

import (
	"context"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// streamPage is a ReadStreamResponse whose records are decoded without a message for each.
type streamPage struct {
	fairlogv1.ReadStreamResponse
	records []Record
}

// UnmarshalVTUnsafe is called by the codec.
func (p *streamPage) UnmarshalVTUnsafe(data []byte) (err error) {
	p.records, err = new(pageDecoder).decodePage(data, readRecordsField, p.ReadStreamResponse.UnmarshalVTUnsafe)
	return err
}

// ReadStream returns committed records of one stream. It includes every append that was acknowledged before it began.
func (c *Client) ReadStream(ctx context.Context, request ReadStreamRequest) (ReadStreamResult, error) {
	if failure := fairlogv1.ValidateStreamName(request.Stream); failure != nil {
		return ReadStreamResult{}, NewError(failure)
	}
	message := &fairlogv1.ReadStreamRequest{
		Tenant: request.Tenant, TenantId: request.TenantID, Stream: request.Stream, FromVersion: request.FromVersion,
		Backward: request.Backward, MaxBytes: clampMaxBytes(request.MaxBytes),
	}
	response, err := invokeLeader[streamPage](ctx, c, fairlogv1.LogService_ReadStream_FullMethodName, message.Tenant, message, &message.TenantId, new(uint64), request.Retry)
	if err != nil {
		return ReadStreamResult{}, err
	}
	return ReadStreamResult{
		Records: response.records, Version: response.Version, NextVersion: response.NextVersion,
		EndPosition: Position{TenantID: response.TenantId, LogEpoch: response.LogEpoch, Offset: response.EndOffset},
	}, nil
}
