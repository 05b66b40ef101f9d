package client

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/sdk"
)

// The outcomes of a failed append. Its error matches exactly one of them with errors.Is.
var (
	// ErrNotStored means that no attempt of the call was stored, or ever will be.
	ErrNotStored = sdk.ErrNotStored
	// ErrOutcomeUnknown means that the append may be stored. Repeat it with the same key, or call ResolveKey.
	ErrOutcomeUnknown = sdk.ErrOutcomeUnknown
	// ErrKeyConflict means that the key is stored with different records. See KeyConflictError.
	ErrKeyConflict = sdk.ErrKeyConflict
)

// Causes that an error can match in addition to its outcome. GetFailure returns the others.
var (
	ErrClosed           = sdk.ErrClosed
	ErrTenantNotFound   = sdk.ErrTenantNotFound
	ErrConsumerNotFound = sdk.ErrConsumerNotFound
	ErrKeyFenced        = sdk.ErrKeyFenced
	ErrKeyExpired       = sdk.ErrKeyExpired
)

// ErrNotCommitted means that Consume has ended without its last commit of a tenant. The next worker repeats those records.
var ErrNotCommitted = sdk.ErrNotCommitted

// PartialBatchError ends Consume like Err, but first commits the position after the first HandledCount records of the batch.
//
//	type PartialBatchError struct {
//		HandledCount int
//		Err          error
//	}
//
//	func (e *PartialBatchError) Error() string
//
//	func (e *PartialBatchError) Unwrap() error
type PartialBatchError = sdk.PartialBatchError

// Error is a failed call. Every error of a call is an *Error or wraps one. Its Failure has the outcome
// of the whole call and the reason of the last attempt, and must not be modified.
//
//	type Error struct {
//		// Failure has the outcome of the whole call, and the reason of its last attempt. It must not be modified.
//		Failure *fairlogv1.Failure
//	}
//
//	func (e *Error) Error() string
//
//	// Unwrap returns the context's error or ErrClosed, if one of them ended the call.
//	func (e *Error) Unwrap() error
//
//	// Is matches the sentinel errors of this package.
//	func (e *Error) Is(target error) bool
type Error = sdk.Error

// ThrottledError means that the tenant is over its share until RetryAfter has passed. It matches ErrNotStored.
//
//	type ThrottledError struct {
//		RetryAfter time.Duration
//	}
type ThrottledError = sdk.ThrottledError

// KeyConflictError has the FirstOffset and RecordCount of the append that is stored under the key.
// It matches ErrKeyConflict.
//
//	type KeyConflictError struct {
//		FirstOffset uint64
//		RecordCount uint32
//	}
type KeyConflictError = sdk.KeyConflictError

// OffsetMismatchError means that ExpectedOffset differs from its EndOffset. It matches ErrNotStored.
//
//	type OffsetMismatchError struct {
//		EndOffset uint64
//		LogEpoch  uint64 // Of EndOffset.
//	}
type OffsetMismatchError = sdk.OffsetMismatchError

// VersionMismatchError means that a stream's version differs from that in ExpectedVersions. It matches ErrNotStored.
//
//	type VersionMismatchError struct {
//		CurrentVersions map[string]uint64 // Of each stream in ExpectedVersions.
//	}
type VersionMismatchError = sdk.VersionMismatchError

// GenerationMismatchError means that a consumer's generation differs from ExpectedGeneration. It matches ErrOutcomeUnknown
// if an earlier attempt of the call may have been stored before another writer's change, and otherwise ErrNotStored.
//
//	type GenerationMismatchError struct {
//		CurrentGeneration uint64 // 0 if the consumer does not exist.
//	}
type GenerationMismatchError = sdk.GenerationMismatchError

// OffsetTrimmedError means that a read began below its StartOffset.
//
//	type OffsetTrimmedError struct {
//		StartOffset uint64
//		LogEpoch    uint64 // Of StartOffset.
//	}
type OffsetTrimmedError = sdk.OffsetTrimmedError

// PositionDiscardedError means that a recovery or a restore discarded records before a Position.
// Of the records that were read, those below its EndOffset are still in the log.
//
//	type PositionDiscardedError struct {
//		EndOffset uint64
//		LogEpoch  uint64 // The log's current epoch.
//	}
type PositionDiscardedError = sdk.PositionDiscardedError

// NewError returns the typed error for failure.
func NewError(failure *fairlogv1.Failure) error { return sdk.NewError(failure) }

// GetFailure returns the Failure of an error of this package or of a gRPC call, and nil for nil.
// Any other error has the outcome UNKNOWN. The result must not be modified.
func GetFailure(err error) *fairlogv1.Failure { return sdk.GetFailure(err) }
