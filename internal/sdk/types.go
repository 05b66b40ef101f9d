package sdk

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// AppendRequest is one atomic append. Its slices, maps and the values behind pointers are not
// copied, and must not be modified until the call has finished.
type AppendRequest struct {
	Tenant string
	// Key is the idempotency key: 1 to 255 bytes of any content. The default is NewKey().
	Key string
	// Records has 1 to 65,536 records, of at most 16 MiB in total.
	Records [][]byte
	// Headers has at most 16 entries, of at most 4 KiB in total.
	Headers map[string]string
	// Streams is empty, or has the stream of each record: 1 to 255 bytes of UTF-8. Records then has at most 1,000.
	Streams []string
	// ExpectedVersions has the version that each of these streams must have, or 0 for one that has never had a record.
	// Otherwise the append fails with a *VersionMismatchError. With Streams, it has at most 100 distinct names.
	ExpectedVersions map[string]uint64
	// ExpectedOffset, if set, must equal the log's end offset.
	ExpectedOffset *uint64
	// AfterKey, if set, is the key of an append that must precede this one. A Writer sets it itself.
	AfterKey string
	// After, if set, is the NextPosition of an earlier append. If a recovery or a restore has discarded a record
	// before it, this append fails with a *PositionDiscardedError. A Writer checks it in addition to its own position.
	After Position
	// FenceToken is the token from ResolveKey, if that fenced Key.
	FenceToken uint64
	// FirstSentTime is when Key was first sent. The default is the time in a Key that is a UUIDv7, and otherwise now.
	// Set it when repeating an old append.
	FirstSentTime time.Time
	// Bulk asks for the bulk class whatever the size.
	Bulk bool
	// TenantID, if not 0, must be the ID of Tenant.
	TenantID uint64
	// LogEpoch is that of the Position or error from which ExpectedOffset was taken. 0 counts as the first epoch.
	LogEpoch uint64
	// Retry, if set, replaces the client's policy.
	Retry *RetryPolicy
	// OnProgress, if set, is called after each chunk of a bulk append. sentBytes restarts with each attempt.
	OnProgress func(sentBytes, totalBytes int)
	// Trace, if set, is filled before a point append succeeds. It costs a few allocations, so set it in a sample of appends.
	Trace *AppendTrace
}

// AppendTrace describes the last attempt of an append. The rest of its latency was spent in the client, or in earlier attempts.
type AppendTrace struct {
	// RoundTrip runs from the encoding of the attempt to the receipt of its result.
	RoundTrip time.Duration
	// Leader has the part of RoundTrip that was spent at the leader. It is nil for a duplicate, and from an earlier release.
	Leader *fairlogv1.AppendTrace
}

// AppendResult describes a stored append. The fields from TenantID on are also set with an error.
type AppendResult struct {
	FirstOffset uint64
	RecordCount uint32
	// Duplicate reports that an earlier attempt or call stored the append.
	Duplicate bool
	LogEpoch  uint64 // Of FirstOffset.

	TenantID      uint64 // 0 if the append was never sent.
	Key           string
	FirstSentTime time.Time
	AttemptCount  int
}

// NextPosition returns the position after a stored append, or the zero value if its LogEpoch is unknown.
func (r AppendResult) NextPosition() Position {
	if r.LogEpoch == 0 {
		return Position{}
	}
	return Position{TenantID: r.TenantID, LogEpoch: r.LogEpoch, Offset: r.FirstOffset + uint64(r.RecordCount)}
}

// KeyRequest names an idempotency key.
type KeyRequest struct {
	Tenant string
	Key    string
	// TenantID, if not 0, must be the ID of Tenant. Take it from the append's result.
	TenantID uint64
	// FirstSentTime is when Key was first sent. The default is the time in a Key that is a UUIDv7. Without
	// either, a missing key is KeyExpired once the tenant has forgotten any key.
	FirstSentTime time.Time
	// Retry, if set, replaces the client's policy.
	Retry *RetryPolicy
}

// KeyState is the answer to a key query.
type KeyState = fairlogv1.KeyResponse_State

// The states of a key.
const (
	KeyStored    = fairlogv1.KeyResponse_STORED
	KeyNotStored = fairlogv1.KeyResponse_NOT_STORED // ResolveKey only.
	KeyExpired   = fairlogv1.KeyResponse_EXPIRED
	KeyNotFound  = fairlogv1.KeyResponse_NOT_FOUND // LookupKey only.
)

// KeyResult has the offsets of a key that is KeyStored, or the fence token of one that is KeyNotStored.
type KeyResult struct {
	State       KeyState
	FirstOffset uint64
	RecordCount uint32
	FenceToken  uint64
	TenantID    uint64 // Of the tenant that answered.
}

// ReadRequest asks for the records from Position on.
type ReadRequest struct {
	Tenant string
	// Position is the zero value, or the NextPosition of an earlier result.
	Position Position
	// Offset replaces Position for random access to the log that has the name now. It is refused above the offset
	// from which a recovery or a restore discarded records.
	Offset uint64
	// Since replaces both by the first retained record that was committed at this time or later.
	Since time.Time
	// MaxBytes is exceeded only by a single append. The default is 1 MiB, and the maximum 16 MiB.
	MaxBytes int
	// Retry, if set, replaces the client's policy.
	Retry *RetryPolicy
}

// ReadResult is a page of a log that ends on an append boundary.
type ReadResult struct {
	Records      []Record
	NextPosition Position
	NextOffset   uint64
	StartOffset  uint64
	EndOffset    uint64
}

// ReadStreamRequest asks for the records of one stream.
type ReadStreamRequest struct {
	Tenant string
	Stream string
	// FromVersion is that of the first record. The default is the oldest retained one, or the newest with Backward.
	// A forward read from a trimmed version fails with an *OffsetTrimmedError.
	FromVersion uint64
	Backward    bool
	// MaxBytes is as in ReadRequest. It counts the whole appends that have the records.
	MaxBytes int
	// TenantID, if not 0, must be the ID of Tenant.
	TenantID uint64
	// Retry, if set, replaces the client's policy.
	Retry *RetryPolicy
}

// ReadStreamResult is a page of a stream.
type ReadStreamResult struct {
	Records []Record
	// Version is the stream's current one, also if its records are trimmed. It is 0 if the stream has never had a record.
	Version uint64
	// NextVersion is FromVersion of the next page. The read is complete if it is above Version, or 0 with Backward.
	NextVersion uint64
	// EndPosition is the end of the log at which the stream had Version. It is a value for AppendRequest.After.
	EndPosition Position
}

// Record is one committed record. Data, Key and Stream share memory with the other records of their response.
type Record struct {
	Offset     uint64
	Data       []byte
	CommitTime time.Time
	// Stream is empty and StreamVersion 0 for a record without a stream.
	Stream        string
	StreamVersion uint64

	// The append that the record belongs to.
	Key               string
	Headers           map[string]string
	AppendFirstOffset uint64
	AppendRecordCount uint32
}

// TailRequest names the tenants to follow.
type TailRequest struct {
	// Positions has the position of the first record to deliver, by tenant.
	Positions map[string]Position
	// Offsets replaces Positions for random access to the logs that have the names now.
	Offsets map[string]uint64
	// MaxBytes limits a batch, as in ReadRequest.
	MaxBytes int
	// Consumer gives the position of each selected tenant, and of each with the zero Position. A tenant without it
	// starts at its oldest retained record. Tail does not change the consumer; Consume does.
	Consumer string
	// TenantPrefix also selects the token's tenants whose names start with it, including new ones. AllTenants selects
	// every one. A part needs one of the two.
	TenantPrefix string
	AllTenants   bool
	// PartIndex, from 0, selects one of PartCount parts of those tenants. A tenant's part depends only on its name and PartCount.
	PartIndex, PartCount uint32
	// StreamPrefix, if set, omits the records whose stream does not start with it. A batch can then have only a NextPosition.
	StreamPrefix string
	// HeartbeatInterval, if set, is 100 ms to 10 min. An idle tenant then has a batch without records at the start and in each interval.
	HeartbeatInterval time.Duration
	// ReuseRecords makes a batch's Records and their Data valid only until the handler returns. Keys, streams and headers stay valid.
	// The tail then makes almost no garbage. Set it if the handler decodes or copies the data. See journal/polled-streams.md.
	ReuseRecords bool
}

// TailBatch has whole appends of one tenant, or the error that ends that tenant's part of the tail.
type TailBatch struct {
	Tenant       string
	Records      []Record
	NextPosition Position
	NextOffset   uint64
	// EndOffset is the log's end when the node took the records from it.
	EndOffset uint64
	Err       error
}

// WriterOptions configures a Writer.
type WriterOptions struct {
	// MaxPendingAppends limits the unfinished appends. At the limit, appends block. The default is 1,024.
	MaxPendingAppends int
	// Retry, if set, replaces the client's policy. Its TotalTimeout starts when an append's predecessor is stored.
	Retry *RetryPolicy
}
