package client

import "github.com/hollowmere/fairlog/internal/serving/clientcore"

// Config configures a Client. Only Endpoints is required. [clientcore.Config] documents the fields.
type Config = clientcore.Config

// RetryPolicy decides how often a call is sent. The zero value retries for 30 s (a bulk append for
// 10 minutes) and honors retry hints. [clientcore.RetryPolicy] documents the fields.
type RetryPolicy = clientcore.RetryPolicy

// WriterOptions configures a Writer. [clientcore.WriterOptions] documents the fields.
type WriterOptions = clientcore.WriterOptions

// AppendRequest is one atomic append. Only Tenant and Records are required. Records, Headers and the
// values behind pointers are not copied, and must not be modified until the call has finished.
// [clientcore.AppendRequest] documents the fields.
type AppendRequest = clientcore.AppendRequest

// AppendResult has the FirstOffset and RecordCount of a stored append, and whether it was a Duplicate.
// TenantID, Key, FirstSentTime and AttemptCount are also set with an error.
type AppendResult = clientcore.AppendResult

// KeyRequest names an idempotency key by Tenant and Key. [clientcore.KeyRequest] documents the other fields.
type KeyRequest = clientcore.KeyRequest

// KeyResult has the State of a key, with the FirstOffset and RecordCount of one that is KeyStored, or
// the FenceToken of one that is KeyNotStored.
type KeyResult = clientcore.KeyResult

// KeyState is the answer to a key query.
type KeyState = clientcore.KeyState

// The states of a key.
const (
	KeyStored    = clientcore.KeyStored
	KeyNotStored = clientcore.KeyNotStored // ResolveKey only.
	KeyExpired   = clientcore.KeyExpired
	KeyNotFound  = clientcore.KeyNotFound // LookupKey only.
)

// Position is an offset together with the log that it belongs to. Save it, not the offset: a call with a Position
// fails if the tenant was deleted and created again, or if records before it were discarded. The zero value is
// offset 0 of the tenant's current log. It marshals to text and JSON as a short string.
type Position = clientcore.Position

// ReadRequest asks for the records of Tenant from Position on. [clientcore.ReadRequest] documents the other fields.
type ReadRequest = clientcore.ReadRequest

// ReadResult is a page of Records that ends on an append boundary, with the NextPosition to read and the
// log's StartOffset and EndOffset.
type ReadResult = clientcore.ReadResult

// Record is one committed record. Data and Key share memory with the other records of their response.
// [clientcore.Record] documents the fields.
type Record = clientcore.Record

// TailRequest names the tenants to follow. [clientcore.TailRequest] documents the fields.
type TailRequest = clientcore.TailRequest

// TailBatch has whole appends of one Tenant in Records, or the Err that ends that tenant's part of the tail.
type TailBatch = clientcore.TailBatch

// NoForwardHeader is the gRPC metadata key or HTTP header that, with the value "1", asks a node to
// answer NOT_LEADER instead of forwarding the call.
const NoForwardHeader = clientcore.NoForwardHeader
