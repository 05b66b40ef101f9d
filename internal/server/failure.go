package server

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

type statusCodes struct {
	grpc codes.Code
	http int
}

// refusalCodes applies to the outcome NOT_STORED.
var refusalCodes = map[fairlogv1.Reason]statusCodes{
	fairlogv1.Reason_THROTTLED:           {codes.ResourceExhausted, http.StatusTooManyRequests},
	fairlogv1.Reason_NOT_LEADER:          {codes.Unavailable, http.StatusServiceUnavailable},
	fairlogv1.Reason_UNAVAILABLE:         {codes.Unavailable, http.StatusServiceUnavailable},
	fairlogv1.Reason_TENANT_MOVING:       {codes.Unavailable, http.StatusServiceUnavailable},
	fairlogv1.Reason_LEADERSHIP_LOST:     {codes.Unavailable, http.StatusServiceUnavailable},
	fairlogv1.Reason_CONNECTION_LOST:     {codes.Unavailable, http.StatusServiceUnavailable},
	fairlogv1.Reason_DISK_FULL:           {codes.ResourceExhausted, http.StatusInsufficientStorage},
	fairlogv1.Reason_QUOTA_EXCEEDED:      {codes.ResourceExhausted, http.StatusForbidden},
	fairlogv1.Reason_KEY_CONFLICT:        {codes.AlreadyExists, http.StatusConflict},
	fairlogv1.Reason_ALREADY_EXISTS:      {codes.AlreadyExists, http.StatusConflict},
	fairlogv1.Reason_KEY_FENCED:          {codes.FailedPrecondition, http.StatusConflict},
	fairlogv1.Reason_OFFSET_MISMATCH:     {codes.FailedPrecondition, http.StatusConflict},
	fairlogv1.Reason_VERSION_MISMATCH:    {codes.FailedPrecondition, http.StatusConflict},
	fairlogv1.Reason_GENERATION_MISMATCH: {codes.FailedPrecondition, http.StatusConflict},
	fairlogv1.Reason_PREDECESSOR_MISSING: {codes.FailedPrecondition, http.StatusConflict},
	fairlogv1.Reason_FAILED_PRECONDITION: {codes.FailedPrecondition, http.StatusConflict},
	fairlogv1.Reason_KEY_EXPIRED:         {codes.FailedPrecondition, http.StatusGone},
	fairlogv1.Reason_POSITION_DISCARDED:  {codes.FailedPrecondition, http.StatusGone},
	fairlogv1.Reason_OFFSET_TRIMMED:      {codes.OutOfRange, http.StatusGone},
	fairlogv1.Reason_OFFSET_OUT_OF_RANGE: {codes.OutOfRange, http.StatusRequestedRangeNotSatisfiable},
	fairlogv1.Reason_TENANT_NOT_FOUND:    {codes.NotFound, http.StatusNotFound},
	fairlogv1.Reason_NOT_EXISTS:          {codes.NotFound, http.StatusNotFound},
	fairlogv1.Reason_INVALID_ARGUMENT:    {codes.InvalidArgument, http.StatusBadRequest},
	fairlogv1.Reason_TOO_LARGE:           {codes.InvalidArgument, http.StatusRequestEntityTooLarge},
	fairlogv1.Reason_UNAUTHENTICATED:     {codes.Unauthenticated, http.StatusUnauthorized},
	fairlogv1.Reason_PERMISSION_DENIED:   {codes.PermissionDenied, http.StatusForbidden},
	fairlogv1.Reason_TIMEOUT:             {codes.DeadlineExceeded, http.StatusRequestTimeout},
}

func getStatusCodes(failure *fairlogv1.Failure) statusCodes {
	isUnknown := failure.Outcome == fairlogv1.Outcome_UNKNOWN
	switch {
	case isUnknown && failure.Reason == fairlogv1.Reason_TIMEOUT:
		return statusCodes{codes.DeadlineExceeded, http.StatusGatewayTimeout}
	case isUnknown && failure.Reason != fairlogv1.Reason_KEY_CONFLICT:
		return statusCodes{codes.Unknown, http.StatusGatewayTimeout}
	}
	if mapped, ok := refusalCodes[failure.Reason]; ok {
		return mapped
	}
	return statusCodes{codes.Internal, http.StatusInternalServerError}
}

// These keep a gRPC status within the 4 KiB that nginx accepts by default. Stock clients accept 8 KiB.
const (
	maxStatusMessageBytes   = 512
	maxFailureMessageBytes  = 1536
	maxCurrentVersionsBytes = 2560
)

// limitCurrentVersions returns failure with those of its current_versions that fit a gRPC status: first the ones that differ from expected.
func limitCurrentVersions(failure *fairlogv1.Failure, expected map[string]uint64) *fairlogv1.Failure {
	if len(failure.CurrentVersions) == 0 {
		return failure
	}
	var differing, matching []string
	for _, name := range slices.Sorted(maps.Keys(failure.CurrentVersions)) {
		if failure.CurrentVersions[name] != expected[name] {
			differing = append(differing, name)
		} else {
			matching = append(matching, name)
		}
	}
	limited, sizeBytes := failure.CloneVT(), 0
	for _, name := range append(differing, matching...) {
		entryBytes := protowire.SizeTag(entryKeyField) + protowire.SizeBytes(len(name)) + protowire.SizeTag(entryValueField) + protowire.SizeVarint(failure.CurrentVersions[name])
		if sizeBytes += 1 + protowire.SizeBytes(entryBytes); sizeBytes > maxCurrentVersionsBytes {
			delete(limited.CurrentVersions, name)
		}
	}
	if count := len(limited.CurrentVersions); count < len(failure.CurrentVersions) {
		limited.Message = fmt.Sprintf("%d of %d streams differ from expected_versions; current_versions has only %d, those that differ first",
			len(differing), len(failure.CurrentVersions), count)
	}
	return limited
}

// newStatusError returns the gRPC error that carries failure, or nil if failure is nil.
func newStatusError(failure *fairlogv1.Failure) error {
	if failure == nil {
		return nil
	}
	if len(failure.Message) > maxFailureMessageBytes {
		failure = failure.CloneVT()
		failure.Message = truncateText(failure.Message, maxFailureMessageBytes)
	}
	plain := status.New(getStatusCodes(failure).grpc, truncateText(failure.Reason.String()+": "+failure.Message, maxStatusMessageBytes))
	detailed, err := plain.WithDetails(failure)
	if err != nil {
		return plain.Err()
	}
	return detailed.Err()
}

// formatError returns a short UTF-8 form of an error that may quote a client's bytes.
func formatError(err error) string {
	return truncateText(err.Error(), 256)
}

// truncateText returns valid UTF-8.
func truncateText(text string, maxBytes int) string {
	return strings.ToValidUTF8(text[:min(len(text), maxBytes)], "?")
}

// isMisrouted reports whether another node may be able to serve the request.
func isMisrouted(failure *fairlogv1.Failure) bool {
	switch failure.GetReason() {
	case fairlogv1.Reason_NOT_LEADER, fairlogv1.Reason_UNAVAILABLE, fairlogv1.Reason_TENANT_MOVING,
		fairlogv1.Reason_LEADERSHIP_LOST, fairlogv1.Reason_CONNECTION_LOST:
		return true
	default:
		return false
	}
}

func newInvalidArgument(format string, arguments ...any) *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_INVALID_ARGUMENT, format, arguments...)
}

func newTooLarge(format string, arguments ...any) *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_TOO_LARGE, format, arguments...)
}

func newThrottled(format string, arguments ...any) *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_THROTTLED, format, arguments...).WithRetryAfter(throttledRetryDelay)
}

func newUnavailable(format string, arguments ...any) *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, format, arguments...).WithRetryAfter(unavailableRetryDelay)
}

func newTimeoutRefusal() *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_TIMEOUT, "the deadline passed before the request was submitted")
}

func newTimeoutUnknown() *fairlogv1.Failure {
	return fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "the deadline passed after the request was submitted")
}
