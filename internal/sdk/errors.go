package sdk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// The outcomes of a failed append. Its error matches exactly one of them with errors.Is.
var (
	// ErrNotStored means that no attempt of the call was stored, or ever will be.
	ErrNotStored = errors.New("not stored")
	// ErrOutcomeUnknown means that the append may be stored. Repeat it with the same key, or call ResolveKey.
	ErrOutcomeUnknown = errors.New("outcome unknown")
	// ErrKeyConflict means that the key is stored with different records. See KeyConflictError.
	ErrKeyConflict = errors.New("idempotency key is stored with different records")
)

// Causes that an error can match in addition to its outcome. GetFailure returns the others.
var (
	ErrClosed           = errors.New("client or writer is closed")
	ErrTenantNotFound   = errors.New("tenant not found")
	ErrConsumerNotFound = errors.New("consumer not found")
	ErrKeyFenced        = errors.New("idempotency key is fenced")
	ErrKeyExpired       = errors.New("idempotency key has expired")
)

// Error is a failed call. Every error of a call is an *Error or wraps one.
type Error struct {
	// Failure has the outcome of the whole call, and the reason of its last attempt. It must not be modified.
	Failure *fairlogv1.Failure

	cause      error // A context's error, ErrClosed, ErrConsumerNotFound or nil.
	isReadOnly bool
}

// MayHaveEffect reports whether err leaves it unknown whether a call has changed something. A read has not.
func MayHaveEffect(err error) bool {
	plain, ok := errors.AsType[*Error](err)
	return ok && plain.Is(ErrOutcomeUnknown) && !plain.isReadOnly
}

func (e *Error) Error() string {
	if e.Failure.Outcome == fairlogv1.Outcome_UNKNOWN {
		return fmt.Sprintf("%v (outcome unknown): %s", e.Failure.Reason, e.Failure.Message)
	}
	return fmt.Sprintf("%v: %s", e.Failure.Reason, e.Failure.Message)
}

// Unwrap returns the context's error or ErrClosed, if one of them ended the call.
func (e *Error) Unwrap() error { return e.cause }

// Is matches the sentinel errors of this package.
func (e *Error) Is(target error) bool {
	reason := e.Failure.Reason
	isRefusal := e.Failure.Outcome == fairlogv1.Outcome_NOT_STORED
	switch target {
	case ErrNotStored:
		return isRefusal && reason != fairlogv1.Reason_KEY_CONFLICT
	case ErrOutcomeUnknown:
		return !isRefusal && reason != fairlogv1.Reason_KEY_CONFLICT
	case ErrKeyConflict:
		return reason == fairlogv1.Reason_KEY_CONFLICT
	case ErrTenantNotFound:
		return reason == fairlogv1.Reason_TENANT_NOT_FOUND
	case ErrKeyFenced:
		return reason == fairlogv1.Reason_KEY_FENCED
	case ErrKeyExpired:
		return reason == fairlogv1.Reason_KEY_EXPIRED
	}
	return false
}

// wrappedError gives a typed error the message of an *Error, and unwraps to it.
type wrappedError struct{ base Error }

func (e *wrappedError) Error() string { return e.base.Error() }
func (e *wrappedError) Unwrap() error { return &e.base }

// ThrottledError means that the tenant is over its share. It matches ErrNotStored.
type ThrottledError struct {
	wrappedError
	RetryAfter time.Duration
}

// KeyConflictError describes the append that is stored under the key. It matches ErrKeyConflict.
type KeyConflictError struct {
	wrappedError
	FirstOffset uint64
	RecordCount uint32
}

// OffsetMismatchError means that ExpectedOffset differs from EndOffset. It matches ErrNotStored.
type OffsetMismatchError struct {
	wrappedError
	EndOffset uint64
	LogEpoch  uint64 // Of EndOffset.
}

// VersionMismatchError means that a stream's version differs from that in ExpectedVersions. It matches ErrNotStored.
type VersionMismatchError struct {
	wrappedError
	CurrentVersions map[string]uint64 // Of each stream in ExpectedVersions.
}

// GenerationMismatchError means that a consumer's generation differs from ExpectedGeneration. It matches ErrOutcomeUnknown
// if an earlier attempt of the call may have been stored before another writer's change, and otherwise ErrNotStored.
type GenerationMismatchError struct {
	wrappedError
	CurrentGeneration uint64 // 0 if the consumer does not exist.
}

// OffsetTrimmedError means that a read began below StartOffset.
type OffsetTrimmedError struct {
	wrappedError
	StartOffset uint64
	LogEpoch    uint64 // Of StartOffset.
}

// PositionDiscardedError means that a recovery or a restore discarded records before a Position.
// Of the records that were read, those below EndOffset are still in the log.
type PositionDiscardedError struct {
	wrappedError
	EndOffset uint64
	LogEpoch  uint64 // The log's current epoch.
}

// NewError returns the typed error for failure.
func NewError(failure *fairlogv1.Failure) error { return newError(failure, nil) }

func newError(failure *fairlogv1.Failure, cause error) error {
	wrapped := wrappedError{Error{Failure: failure, cause: cause}}
	isRefusal := failure.Outcome == fairlogv1.Outcome_NOT_STORED
	switch reason := failure.Reason; {
	case reason == fairlogv1.Reason_KEY_CONFLICT:
		return &KeyConflictError{wrapped, failure.FirstOffset, failure.RecordCount}
	case reason == fairlogv1.Reason_THROTTLED && isRefusal:
		return &ThrottledError{wrapped, failure.RetryAfter.AsDuration()}
	case reason == fairlogv1.Reason_OFFSET_MISMATCH && isRefusal:
		return &OffsetMismatchError{wrapped, failure.EndOffset, failure.LogEpoch}
	case reason == fairlogv1.Reason_VERSION_MISMATCH && isRefusal:
		return &VersionMismatchError{wrapped, maps.Clone(failure.CurrentVersions)}
	case reason == fairlogv1.Reason_GENERATION_MISMATCH:
		return &GenerationMismatchError{wrapped, failure.GetCurrentGeneration()}
	case reason == fairlogv1.Reason_OFFSET_TRIMMED:
		return &OffsetTrimmedError{wrapped, failure.StartOffset, failure.LogEpoch}
	case reason == fairlogv1.Reason_POSITION_DISCARDED:
		return &PositionDiscardedError{wrapped, failure.EndOffset, failure.LogEpoch}
	}
	return &Error{Failure: failure, cause: cause}
}

// GetFailure returns the Failure of an error of this package or of a gRPC call, and nil for nil.
// Any other error has the outcome UNKNOWN. The result must not be modified.
func GetFailure(err error) *fairlogv1.Failure {
	if err == nil {
		return nil
	}
	if failure := findFailure(err); failure != nil {
		return failure
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "%v", err)
	}
	if errors.Is(err, io.EOF) {
		return fairlogv1.NewUnknown(fairlogv1.Reason_CONNECTION_LOST, "the node ended the stream")
	}
	rpcStatus := status.Convert(err)
	reason, ok := reasonsByCode[rpcStatus.Code()]
	if !ok {
		reason = fairlogv1.Reason_INTERNAL
	}
	if isMissingMethod(err) {
		return fairlogv1.NewUnknown(reason, "%s: the node may run an earlier release", rpcStatus.Message())
	} else if rpcStatus.Code() == codes.Unimplemented {
		return fairlogv1.NewUnknown(fairlogv1.Reason_CONNECTION_LOST, "%s: %s", otherServicePrefix, rpcStatus.Message())
	}
	return fairlogv1.NewUnknown(reason, "%s", rpcStatus.Message())
}

// otherServicePrefix starts the message of the failure that replaces the answer of a server without fairlog's services.
const otherServicePrefix = "the server is not a fairlog node"

// isMissingMethod reports whether err is a node's answer to a method that its release lacks.
func isMissingMethod(err error) bool {
	return status.Code(err) == codes.Unimplemented && strings.Contains(status.Convert(err).Message(), "unknown method")
}

// findFailure returns the Failure that err carries, or nil.
func findFailure(err error) *fairlogv1.Failure {
	if typed, ok := errors.AsType[*Error](err); ok {
		return typed.Failure
	}
	for _, detail := range status.Convert(err).Details() {
		if failure, ok := detail.(*fairlogv1.Failure); ok {
			return failure
		}
	}
	return nil
}

// withOutcome returns a copy of failure that has the given outcome.
func withOutcome(failure *fairlogv1.Failure, outcome fairlogv1.Outcome) *fairlogv1.Failure {
	failure = failure.CloneVT()
	failure.Outcome = outcome
	return failure
}

// IsTransient reports whether a later attempt can succeed without a change by the caller.
func IsTransient(reason fairlogv1.Reason) bool {
	switch reason {
	case fairlogv1.Reason_THROTTLED, fairlogv1.Reason_NOT_LEADER, fairlogv1.Reason_UNAVAILABLE,
		fairlogv1.Reason_TENANT_MOVING, fairlogv1.Reason_TIMEOUT, fairlogv1.Reason_LEADERSHIP_LOST,
		fairlogv1.Reason_CONNECTION_LOST, fairlogv1.Reason_INTERNAL:
		return true
	default:
		return false
	}
}

// isCredentialFailure reports whether the token was refused.
func isCredentialFailure(failure *fairlogv1.Failure) bool {
	return failure.Reason == fairlogv1.Reason_UNAUTHENTICATED || failure.Reason == fairlogv1.Reason_PERMISSION_DENIED
}

// reasonsByCode translates a gRPC status that has no Failure detail.
var reasonsByCode = map[codes.Code]fairlogv1.Reason{
	codes.Canceled:          fairlogv1.Reason_TIMEOUT,
	codes.DeadlineExceeded:  fairlogv1.Reason_TIMEOUT,
	codes.Unavailable:       fairlogv1.Reason_CONNECTION_LOST,
	codes.Unauthenticated:   fairlogv1.Reason_UNAUTHENTICATED,
	codes.PermissionDenied:  fairlogv1.Reason_PERMISSION_DENIED,
	codes.InvalidArgument:   fairlogv1.Reason_INVALID_ARGUMENT,
	codes.Unimplemented:     fairlogv1.Reason_INVALID_ARGUMENT,
	codes.ResourceExhausted: fairlogv1.Reason_TOO_LARGE,
}
