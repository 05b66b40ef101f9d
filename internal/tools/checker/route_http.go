package checker

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

// httpStatusByReason has the statuses of refusals that the API fixes.
var httpStatusByReason = map[fairlogv1.Reason]int{
	fairlogv1.Reason_THROTTLED:           http.StatusTooManyRequests,
	fairlogv1.Reason_NOT_LEADER:          http.StatusServiceUnavailable,
	fairlogv1.Reason_UNAVAILABLE:         http.StatusServiceUnavailable,
	fairlogv1.Reason_DISK_FULL:           http.StatusInsufficientStorage,
	fairlogv1.Reason_KEY_CONFLICT:        http.StatusConflict,
	fairlogv1.Reason_VERSION_MISMATCH:    http.StatusConflict,
	fairlogv1.Reason_GENERATION_MISMATCH: http.StatusConflict,
}

// httpService implements logService with the HTTP/JSON API of one node.
type httpService struct {
	client   *http.Client
	baseURL  string
	getToken func() string
}

func (s httpService) Append(ctx context.Context, request *fairlogv1.AppendRequest, _ ...grpc.CallOption) (*fairlogv1.AppendResponse, error) {
	response := new(fairlogv1.AppendResponse)
	return response, s.sendRequest(ctx, http.MethodPost, request.Tenant+"/records", request, response)
}

func (s httpService) Read(ctx context.Context, request *fairlogv1.ReadRequest, _ ...grpc.CallOption) (*fairlogv1.ReadResponse, error) {
	response := new(fairlogv1.ReadResponse)
	path := fmt.Sprintf("%s/records?logEpoch=%d&offset=%d&maxBytes=%d",
		request.Tenant, request.LogEpoch, request.Offset, request.MaxBytes)
	return response, s.sendRequest(ctx, http.MethodGet, path, nil, response)
}

func (s httpService) Trim(ctx context.Context, request *fairlogv1.TrimRequest, _ ...grpc.CallOption) (*fairlogv1.TrimResponse, error) {
	response := new(fairlogv1.TrimResponse)
	return response, s.sendRequest(ctx, http.MethodPost, request.Tenant+"/records:trim", request, response)
}

func (s httpService) ResolveKey(ctx context.Context, request *fairlogv1.KeyRequest, _ ...grpc.CallOption) (*fairlogv1.KeyResponse, error) {
	response := new(fairlogv1.KeyResponse)
	return response, s.sendRequest(ctx, http.MethodPost, request.Tenant+"/keys:resolve", request, response)
}

func (s httpService) LookupKey(ctx context.Context, request *fairlogv1.KeyRequest, _ ...grpc.CallOption) (*fairlogv1.KeyResponse, error) {
	response := new(fairlogv1.KeyResponse)
	return response, s.sendRequest(ctx, http.MethodPost, request.Tenant+"/keys:lookup", request, response)
}

// sendRequest returns a malformed response as the reason INTERNAL, which the history check reports.
func (s httpService) sendRequest(ctx context.Context, method, tenantPath string, request, response proto.Message) error {
	var body []byte
	if request != nil {
		var err error
		if body, err = protojson.Marshal(request); err != nil {
			return err
		}
	}
	httpRequest, err := http.NewRequestWithContext(ctx, method, s.baseURL+"/v1/tenants/"+tenantPath, bytes.NewReader(body))
	if err != nil {
		return err
	}
	httpRequest.Header.Set("Authorization", "Bearer "+s.getToken())
	httpResponse, err := s.client.Do(httpRequest)
	if err == nil {
		body, err = io.ReadAll(io.LimitReader(httpResponse.Body, maxResponseBytes))
		_ = httpResponse.Body.Close()
	}
	if err != nil {
		return client.NewError(fairlogv1.NewUnknown(fairlogv1.Reason_CONNECTION_LOST, "%v", err))
	}
	if httpResponse.StatusCode == http.StatusOK {
		return protojson.Unmarshal(body, response)
	}
	failure := new(fairlogv1.Failure)
	if err := protojson.Unmarshal(body, failure); err != nil {
		return fmt.Errorf("HTTP status %d has the body %.200q: %w", httpResponse.StatusCode, body, err)
	}
	expectedStatus, isFixed := httpStatusByReason[failure.Reason]
	if failure.Outcome == fairlogv1.Outcome_UNKNOWN {
		expectedStatus, isFixed = http.StatusGatewayTimeout, true
	}
	if retryAfter := httpResponse.Header.Get("Retry-After"); isFixed && httpResponse.StatusCode != expectedStatus ||
		failure.RetryAfter.AsDuration() > 0 && retryAfter == "" {
		return fmt.Errorf("HTTP status %d and Retry-After %q contradict the body %.200q", httpResponse.StatusCode, retryAfter, body)
	}
	return client.NewError(failure)
}
