package client

import "github.com/hollowmere/fairlog/internal/sdk"

// Config configures a Client. Only Endpoints is required.
//
//	type Config struct {
//		// Endpoints are the gRPC addresses (host:port) of one or more nodes. The client discovers the others.
//		Endpoints []string
//		// Token is sent as a bearer token.
//		Token string
//		// GetToken, if set, replaces Token. It is called for each RPC and every 5 s for each stream, concurrently, and must not block.
//		GetToken func() string
//		// TLS enables TLS. The default is plaintext.
//		TLS *tls.Config
//		// Retry is the policy of calls that do not have their own.
//		Retry RetryPolicy
//
//		// MaxBufferedBytes limits the cost of unfinished point appends. One tenant may use a quarter of it, and
//		// n tenants 1/(n+3) each. At its limit, a tenant's appends block. The default is 256 MiB.
//		MaxBufferedBytes int
//		// MaxUploadBytes is the same limit for bulk appends, each of which counts as at least 1 MiB.
//		// The default is 1 GiB.
//		MaxUploadBytes int
//		// BatchInterval limits how long appends wait for the next results of a node that has many in flight,
//		// so that they share a message. It never delays a lightly loaded client. The default is 125 µs for
//		// each node that the client appends to, from 1 ms to 4 ms. A negative value disables the wait.
//		BatchInterval time.Duration
//		// SilenceTimeout is the time after which a node that answers neither requests nor a probe is
//		// avoided. It is extended for a distant node, up to a round-trip time of 1 s. The default is 500 ms.
//		SilenceTimeout time.Duration
//
//		// DialOptions are applied after the client's own. With any, point appends use gRPC too, which costs more processor time.
//		DialOptions []grpc.DialOption
//	}
type Config = sdk.Config

// RetryPolicy decides how often a call is sent. The zero value retries for 30 s (a bulk append for
// 10 minutes) and honors retry hints.
//
//	type RetryPolicy struct {
//		// Timeout limits one attempt. The default is 5 s, and 2 minutes for a bulk append.
//		Timeout time.Duration
//		// Attempts limits the number of attempts. With 0, only TotalTimeout does.
//		Attempts int
//		// TotalTimeout limits the call. If Attempts is 0, the default is 30 s, and 10 minutes for a bulk
//		// append; otherwise there is no default limit.
//		TotalTimeout time.Duration
//		// IgnoreRetryAfter resends a throttled call at once, and exempts it from its tenant's hold-back.
//		// It is off by default because it only adds refusals. It is for load tests and for forwarding.
//		IgnoreRetryAfter bool
//	}
type RetryPolicy = sdk.RetryPolicy

// WriterOptions configures a Writer.
//
//	type WriterOptions struct {
//		// MaxPendingAppends limits the unfinished appends. At the limit, appends block. The default is 1,024.
//		MaxPendingAppends int
//		// Retry, if set, replaces the client's policy. Its TotalTimeout starts when an append's predecessor is stored.
//		Retry *RetryPolicy
//	}
type WriterOptions = sdk.WriterOptions

// AppendRequest is one atomic append. Only Tenant and Records are required. Records, Headers and the
// values behind pointers are not copied, and must not be modified until the call has finished.
//
//	type AppendRequest struct {
//		Tenant string
//		// Key is the idempotency key: 1 to 255 bytes of any content. The default is NewKey().
//		Key string
//		// Records has 1 to 65,536 records, of at most 16 MiB in total.
//		Records [][]byte
//		// Headers has at most 16 entries, of at most 4 KiB in total.
//		Headers map[string]string
//		// Streams is empty, or has the stream of each record: 1 to 255 bytes of UTF-8. Records then has at most 1,000.
//		Streams []string
//		// ExpectedVersions has the version that each of these streams must have, or 0 for one that has never had a record.
//		// Otherwise the append fails with a *VersionMismatchError. With Streams, it has at most 100 distinct names.
//		ExpectedVersions map[string]uint64
//		// ExpectedOffset, if set, must equal the log's end offset.
//		ExpectedOffset *uint64
//		// AfterKey, if set, is the key of an append that must precede this one. A Writer sets it itself.
//		AfterKey string
//		// After, if set, is the NextPosition of an earlier append. If a recovery or a restore has discarded a record
//		// before it, this append fails with a *PositionDiscardedError. A Writer checks it in addition to its own position.
//		After Position
//		// FenceToken is the token from ResolveKey, if that fenced Key.
//		FenceToken uint64
//		// FirstSentTime is when Key was first sent. The default is the time in a Key that is a UUIDv7, and otherwise now.
//		// Set it when repeating an old append.
//		FirstSentTime time.Time
//		// Bulk asks for the bulk class whatever the size.
//		Bulk bool
//		// TenantID, if not 0, must be the ID of Tenant.
//		TenantID uint64
//		// LogEpoch is that of the Position or error from which ExpectedOffset was taken. 0 counts as the first epoch.
//		LogEpoch uint64
//		// Retry, if set, replaces the client's policy.
//		Retry *RetryPolicy
//		// OnProgress, if set, is called after each chunk of a bulk append. sentBytes restarts with each attempt.
//		OnProgress func(sentBytes, totalBytes int)
//		// Trace, if set, is filled before a point append succeeds. It costs a few allocations, so set it in a sample of appends.
//		Trace *AppendTrace
//	}
type AppendRequest = sdk.AppendRequest

// AppendTrace divides the latency of an append whose request has a Trace.
//
//	type AppendTrace struct {
//		// RoundTrip runs from the encoding of the attempt to the receipt of its result.
//		RoundTrip time.Duration
//		// Leader has the part of RoundTrip that was spent at the leader. It is nil for a duplicate, and from an earlier release.
//		Leader *fairlogv1.AppendTrace
//	}
type AppendTrace = sdk.AppendTrace

// AppendResult has the FirstOffset and RecordCount of a stored append, and whether it was a Duplicate.
// TenantID, Key, FirstSentTime and AttemptCount are also set with an error.
//
//	type AppendResult struct {
//		FirstOffset uint64
//		RecordCount uint32
//		// Duplicate reports that an earlier attempt or call stored the append.
//		Duplicate bool
//		LogEpoch  uint64 // Of FirstOffset.
//
//		TenantID      uint64 // 0 if the append was never sent.
//		Key           string
//		FirstSentTime time.Time
//		AttemptCount  int
//	}
//
//	// NextPosition returns the position after a stored append, or the zero value if its LogEpoch is unknown.
//	func (r AppendResult) NextPosition() Position
type AppendResult = sdk.AppendResult

// KeyRequest names an idempotency key by Tenant and Key.
//
//	type KeyRequest struct {
//		Tenant string
//		Key    string
//		// TenantID, if not 0, must be the ID of Tenant. Take it from the append's result.
//		TenantID uint64
//		// FirstSentTime is when Key was first sent. The default is the time in a Key that is a UUIDv7. Without
//		// either, a missing key is KeyExpired once the tenant has forgotten any key.
//		FirstSentTime time.Time
//		// Retry, if set, replaces the client's policy.
//		Retry *RetryPolicy
//	}
type KeyRequest = sdk.KeyRequest

// KeyResult has the State of a key, with the FirstOffset and RecordCount of one that is KeyStored, or
// the FenceToken of one that is KeyNotStored.
//
//	type KeyResult struct {
//		State       KeyState
//		FirstOffset uint64
//		RecordCount uint32
//		FenceToken  uint64
//		TenantID    uint64 // Of the tenant that answered.
//	}
type KeyResult = sdk.KeyResult

// KeyState is the answer to a key query.
//
//	type KeyState = fairlogv1.KeyResponse_State
type KeyState = sdk.KeyState

// The states of a key.
const (
	KeyStored    = sdk.KeyStored
	KeyNotStored = sdk.KeyNotStored // ResolveKey only.
	KeyExpired   = sdk.KeyExpired
	KeyNotFound  = sdk.KeyNotFound // LookupKey only.
)

// Position is an offset together with the log that it belongs to. Save it, not the offset: a call with a Position
// fails if the tenant was deleted and created again, or if records before it were discarded. The zero value is
// offset 0 of the tenant's current log. It marshals to text and JSON as a short string.
//
//	type Position struct {
//		TenantID uint64
//		LogEpoch uint64
//		Offset   uint64
//	}
//
//	// WithOffset returns the position of offset in the same log.
//	func (p Position) WithOffset(offset uint64) Position
//
//	func (p Position) String() string
//
//	// MarshalText implements encoding.TextMarshaler.
//	func (p Position) MarshalText() ([]byte, error)
//
//	// UnmarshalText implements encoding.TextUnmarshaler.
//	func (p *Position) UnmarshalText(text []byte) error
type Position = sdk.Position

// ReadStreamRequest asks for the records of one stream.
//
//	type ReadStreamRequest struct {
//		Tenant string
//		Stream string
//		// FromVersion is that of the first record. The default is the oldest retained one, or the newest with Backward.
//		// A forward read from a trimmed version fails with an *OffsetTrimmedError.
//		FromVersion uint64
//		Backward    bool
//		// MaxBytes is as in ReadRequest. It counts the whole appends that have the records.
//		MaxBytes int
//		// TenantID, if not 0, must be the ID of Tenant.
//		TenantID uint64
//		// Retry, if set, replaces the client's policy.
//		Retry *RetryPolicy
//	}
type ReadStreamRequest = sdk.ReadStreamRequest

// ReadStreamResult is a page of a stream, with the stream's current Version.
//
//	type ReadStreamResult struct {
//		Records []Record
//		// Version is the stream's current one, also if its records are trimmed. It is 0 if the stream has never had a record.
//		Version uint64
//		// NextVersion is FromVersion of the next page. The read is complete if it is above Version, or 0 with Backward.
//		NextVersion uint64
//		// EndPosition is the end of the log at which the stream had Version. It is a value for AppendRequest.After.
//		EndPosition Position
//	}
type ReadStreamResult = sdk.ReadStreamResult

// ReadRequest asks for the records of Tenant from Position on.
//
//	type ReadRequest struct {
//		Tenant string
//		// Position is the zero value, or the NextPosition of an earlier result.
//		Position Position
//		// Offset replaces Position for random access to the log that has the name now. It is refused above the offset
//		// from which a recovery or a restore discarded records.
//		Offset uint64
//		// Since replaces both by the first retained record that was committed at this time or later.
//		Since time.Time
//		// MaxBytes is exceeded only by a single append. The default is 1 MiB, and the maximum 16 MiB.
//		MaxBytes int
//		// Retry, if set, replaces the client's policy.
//		Retry *RetryPolicy
//	}
type ReadRequest = sdk.ReadRequest

// ReadResult is a page of Records that ends on an append boundary, with the NextPosition to read and the
// log's StartOffset and EndOffset.
//
//	type ReadResult struct {
//		Records      []Record
//		NextPosition Position
//		NextOffset   uint64
//		StartOffset  uint64
//		EndOffset    uint64
//	}
type ReadResult = sdk.ReadResult

// Record is one committed record. Data and Key share memory with the other records of their response.
//
//	type Record struct {
//		Offset     uint64
//		Data       []byte
//		CommitTime time.Time
//		// Stream is empty and StreamVersion 0 for a record without a stream.
//		Stream        string
//		StreamVersion uint64
//
//		// The append that the record belongs to.
//		Key               string
//		Headers           map[string]string
//		AppendFirstOffset uint64
//		AppendRecordCount uint32
//	}
type Record = sdk.Record

// TailRequest names the tenants to follow.
//
//	type TailRequest struct {
//		// Positions has the position of the first record to deliver, by tenant.
//		Positions map[string]Position
//		// Offsets replaces Positions for random access to the logs that have the names now.
//		Offsets map[string]uint64
//		// MaxBytes limits a batch, as in ReadRequest.
//		MaxBytes int
//		// Consumer gives the position of each selected tenant, and of each with the zero Position. A tenant without it
//		// starts at its oldest retained record. Tail does not change the consumer; Consume does.
//		Consumer string
//		// TenantPrefix also selects the token's tenants whose names start with it, including new ones. AllTenants selects
//		// every one. A part needs one of the two.
//		TenantPrefix string
//		AllTenants   bool
//		// PartIndex, from 0, selects one of PartCount parts of those tenants. A tenant's part depends only on its name and PartCount.
//		PartIndex, PartCount uint32
//		// StreamPrefix, if set, omits the records whose stream does not start with it. A batch can then have only a NextPosition.
//		StreamPrefix string
//		// HeartbeatInterval, if set, is 100 ms to 10 min. An idle tenant then has a batch without records at the start and in each interval.
//		HeartbeatInterval time.Duration
//		// ReuseRecords makes a batch's Records and their Data valid only until the handler returns. Keys, streams and headers stay valid.
//		// The tail then makes almost no garbage. Set it if the handler decodes or copies the data. See journal/polled-streams.md.
//		ReuseRecords bool
//	}
type TailRequest = sdk.TailRequest

// TailBatch has whole appends of one Tenant in Records, or the Err that ends that tenant's part of the tail.
//
//	type TailBatch struct {
//		Tenant       string
//		Records      []Record
//		NextPosition Position
//		NextOffset   uint64
//		// EndOffset is the log's end when the node took the records from it.
//		EndOffset uint64
//		Err       error
//	}
type TailBatch = sdk.TailBatch

// NoForwardHeader is the gRPC metadata key or HTTP header that, with the value "1", asks a node to
// answer NOT_LEADER instead of forwarding the call.
const NoForwardHeader = sdk.NoForwardHeader

// Consumer is a named position in one tenant's log.
//
//	type Consumer struct {
//		Tenant string
//		Name   string
//		// Position is that of the next record to process.
//		Position Position
//		// Generation rises with each put, and never repeats for a name, even after a deletion.
//		Generation uint64
//		// Lag is the number of records from Position to EndOffset.
//		Lag                    uint64
//		StartOffset, EndOffset uint64 // Of the log.
//		// DiscardedOffset is set from a recovery or a restore until the next put: records that a worker has handled from that
//		// offset on can have been discarded. Consume and Tail then get a *PositionDiscardedError, and Lag counts from that offset.
//		DiscardedOffset *uint64
//	}
type Consumer = sdk.Consumer

// PutConsumerRequest stores the position of a consumer.
//
//	type PutConsumerRequest struct {
//		Tenant string
//		// Name has 1 to 128 letters, digits, '.', '_' and '-', and starts with a letter or digit. A tenant has at most 100 consumers.
//		Name string
//		// Position is the zero value, or the NextPosition of a result.
//		Position Position
//		// ExpectedGeneration is the consumer's generation, or 0 to create it. Otherwise the put fails with a *GenerationMismatchError.
//		ExpectedGeneration uint64
//		// Key identifies the put in its retries. The default is random. Set it to repeat a call whose outcome is unknown.
//		Key string
//		// Retry, if set, replaces the client's policy.
//		Retry *RetryPolicy
//	}
type PutConsumerRequest = sdk.PutConsumerRequest

// DeleteConsumerRequest deletes a consumer.
//
//	type DeleteConsumerRequest struct {
//		Tenant string
//		Name   string
//		// ExpectedGeneration, if not 0, must be the consumer's generation.
//		ExpectedGeneration uint64
//		// TenantID, if not 0, must be the ID of Tenant.
//		TenantID uint64
//		// Retry, if set, replaces the client's policy.
//		Retry *RetryPolicy
//	}
type DeleteConsumerRequest = sdk.DeleteConsumerRequest

// ConsumerLagRequest selects a consumer in those tenants of the token that match every field that is set.
//
//	type ConsumerLagRequest struct {
//		Name string
//		// Tenants, if set, replaces TenantPrefix and the part.
//		Tenants      []string
//		TenantPrefix string
//		// PartIndex, from 0, selects one of PartCount parts of the tenants. A tenant's part depends only on its name and PartCount.
//		PartIndex, PartCount uint32
//		// IncludeMissing also selects the tenants without the consumer, with generation 0 and the position of their oldest retained record.
//		// It needs the scope read.
//		IncludeMissing bool
//	}
type ConsumerLagRequest = sdk.ConsumerLagRequest

// ConsumerLagResult has a consumer in many tenants.
//
//	type ConsumerLagResult struct {
//		// Consumers is sorted by tenant.
//		Consumers []Consumer
//		// Errors has, by name, the selected tenants that could not be read, such as those of a group without a leader.
//		Errors map[string]error
//	}
type ConsumerLagResult = sdk.ConsumerLagResult

// ConsumeRequest selects what Consume processes. By default that is every tenant of the token, including new ones.
//
//	type ConsumeRequest struct {
//		// Consumer is the name under which the positions are stored. A tenant without it starts at its oldest retained record.
//		Consumer string
//		// Tenants excludes the other selections.
//		Tenants []string
//		// TenantPrefix selects the token's tenants whose names start with it, including new ones. AllTenants selects every one.
//		TenantPrefix string
//		AllTenants   bool
//		// PartIndex, from 0, selects one of PartCount parts of the tenants, so that PartCount workers share them.
//		PartIndex, PartCount uint32
//		// StreamPrefix, if set, selects the records whose stream starts with it.
//		StreamPrefix string
//		// MaxBytes limits a batch, as in ReadRequest.
//		MaxBytes int
//		// CommitInterval is the shortest time between two commits of one tenant. The default is 1 s.
//		CommitInterval time.Duration
//		// OnTenantError receives an error that ends one tenant: a *GenerationMismatchError if another worker has taken it over,
//		// an *OffsetTrimmedError, a *PositionDiscardedError or ErrTenantNotFound. If it returns nil, the other tenants continue.
//		// By default Consume returns the error, except that of a deleted tenant which Tenants does not name.
//		OnTenantError func(tenant string, err error) error
//	}
type ConsumeRequest = sdk.ConsumeRequest
