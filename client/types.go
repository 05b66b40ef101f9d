package client

import "github.com/hollowmere/fairlog/internal/sdk"

// Config configures a Client. Only Endpoints is required. [sdk.Config] documents the fields.
type Config = sdk.Config

// RetryPolicy decides how often a call is sent. The zero value retries for 30 s (a bulk append for
// 10 minutes) and honors retry hints. [sdk.RetryPolicy] documents the fields.
type RetryPolicy = sdk.RetryPolicy

// WriterOptions configures a Writer. [sdk.WriterOptions] documents the fields.
type WriterOptions = sdk.WriterOptions

// AppendRequest is one atomic append. Only Tenant and Records are required. Records, Headers and the
// values behind pointers are not copied, and must not be modified until the call has finished.
// [sdk.AppendRequest] documents the fields.
type AppendRequest = sdk.AppendRequest

// AppendResult has the FirstOffset and RecordCount of a stored append, and whether it was a Duplicate.
// TenantID, Key, FirstSentTime and AttemptCount are also set with an error.
type AppendResult = sdk.AppendResult

// KeyRequest names an idempotency key by Tenant and Key. [sdk.KeyRequest] documents the other fields.
type KeyRequest = sdk.KeyRequest

// KeyResult has the State of a key, with the FirstOffset and RecordCount of one that is KeyStored, or
// the FenceToken of one that is KeyNotStored.
type KeyResult = sdk.KeyResult

// KeyState is the answer to a key query.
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
type Position = sdk.Position

// ReadRequest asks for the records of Tenant from Position on. [sdk.ReadRequest] documents the other fields.
type ReadRequest = sdk.ReadRequest

// ReadResult is a page of Records that ends on an append boundary, with the NextPosition to read and the
// log's StartOffset and EndOffset.
type ReadResult = sdk.ReadResult

// Record is one committed record. Data and Key share memory with the other records of their response.
// [sdk.Record] documents the fields.
type Record = sdk.Record

// TailRequest names the tenants to follow. [sdk.TailRequest] documents the fields.
type TailRequest = sdk.TailRequest

// TailBatch has whole appends of one Tenant in Records, or the Err that ends that tenant's part of the tail.
type TailBatch = sdk.TailBatch

// NoForwardHeader is the gRPC metadata key or HTTP header that, with the value "1", asks a node to
// answer NOT_LEADER instead of forwarding the call.
const NoForwardHeader = sdk.NoForwardHeader
