// Package nodeapi is the interface between a node's engine and the code that receives requests.
package nodeapi

import (
	"context"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/usage"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// Shard serves the requests of the groups that it holds and that its node leads, and answers NOT_LEADER for the others.
//
// Every method must be called on the shard's event loop, unless it says otherwise. Callbacks run there too, exactly once and
// within a bounded time, possibly before the method returns. They must not block, or call a Shard or the
// Engine. The caller has authorized and validated each request. A Failure may be shared between
// requests, and must not be modified.
type Shard interface {
	// GetLoop returns the shard's event loop. It is safe for concurrent use.
	GetLoop() eventloop.Loop

	Restorer
	ConsumerStore

	// PrepareAppends does the work for appends that needs no state of the loop. It is safe for concurrent
	// use. Calling it before SubmitAppends is optional, and changes no result.
	PrepareAppends(requests ...*Append)
	// SubmitAppends starts appends in order. The engine owns each request until it calls CompleteAppend.
	SubmitAppends(requests ...*Append)
	// AddChunk passes the next 1 to MaxChunkBytes bytes of a bulk append's body, within its grant.
	// The caller verifies the body's digest and record count before it passes the last chunk.
	// The engine takes the caller's reference to chunk, and ignores the call if the append has completed.
	AddChunk(request *Append, chunk *bufferpool.Buffer)
	// CancelAppend refuses a bulk append that has not been published, and otherwise has no effect.
	CancelAppend(request *Append)
	// CountThrottled adds appends that the caller has itself refused with THROTTLED to a tenant's usage.
	CountThrottled(tenantID, appendCount uint64)
	// GetAnnouncedShareRate returns the share in cost per second that the tenant's current or previous leader last
	// announced, or 0. It is safe for concurrent use.
	GetAnnouncedShareRate(tenantID uint64) uint64

	// QueryKey serves LookupKey and ResolveKey.
	QueryKey(query KeyQuery, done func(*fairlogv1.KeyResponse, *fairlogv1.Failure))
	// Read returns committed appends.
	Read(request ReadRequest, done func(ReadResult, *fairlogv1.Failure))
	// Subscribe passes subscriber the appends from request.Offset on as they commit, until one needs a Read, a Read would
	// fail, or cancel is called. It can wait indefinitely.
	Subscribe(request SubscribeRequest, subscriber Subscriber) (cancel func())
	// Trim drops the whole appends below request.Offset.
	Trim(request TrimRequest, done func(startOffset uint64, failure *fairlogv1.Failure))
	// CheckDeletion counts the records that the limits of request select.
	CheckDeletion(tenantID uint64, request *fairlogv1.CheckDeletionRequest,
		done func(*fairlogv1.CheckDeletionResponse, *fairlogv1.Failure))
	// SetUsageSink sets the function that receives each period of usage, on the event loop. It must not block.
	SetUsageSink(sink func(usage.Period))
	// FlushUsage passes the unfinished period to that function.
	FlushUsage()
	// GetTenantUsage returns the leader's measurements of a tenant.
	GetTenantUsage(tenantID uint64) (*fairlogv1.TenantUsage, *fairlogv1.Failure)
	// RankTenants renews the Tenants and TenantCounts of later reports. It visits a few tenants in each round of
	// the loop, so that commits continue meanwhile. Concurrent calls share one scan.
	RankTenants(done func())

	// GetLeader returns the node that leads a group, or 0 if this shard does not know.
	GetLeader(groupID uint32) uint32
	// TransferLeader hands a group that this node leads to nodeID, or to its best follower if nodeID is 0.
	TransferLeader(groupID, nodeID uint32, done func(*fairlogv1.Failure))
}

// Engine serves the requests that concern the whole node or the cluster. The rules of Shard apply to it, on the control
// loop, which is that of the metadata group's shard.
type Engine interface {
	// GetShardIndex returns the index of the shard that holds a group's replica, or 0 if the node has none.
	// It is safe for concurrent use.
	GetShardIndex(groupID uint32) int

	// ProposeMetadata commits command from any node. On success this node's metadata includes it.
	ProposeMetadata(command *metadatapb.Command, done func(*fairlogv1.Failure))
	// SyncMetadata brings this node's metadata up to date, or fails within a second.
	// Concurrent calls share their messages.
	SyncMetadata(done func(*fairlogv1.Failure))

	// SalvageMetadata returns the metadata that a recovery of the metadata group on this node starts from. It changes nothing.
	SalvageMetadata(request *metadatapb.RecoverGroups) *metadata.State
	// ListOmittedChanges returns the changes that recoveries have reverted in state, and the trims of its tenants that
	// the recoveries on this node have omitted.
	ListOmittedChanges(state *metadata.State) []*fairlogv1.OmittedChange
	// RecoverGroups starts a recovery on this node. On success this node's metadata includes it.
	// It proposes nothing once ctx has ended.
	RecoverGroups(ctx context.Context, request *metadatapb.RecoverGroups, done func(*fairlogv1.Failure))
	// AllowSingleVoter durably lets the groups of this node's recoveries so far acknowledge writes without a second voter.
	AllowSingleVoter(done func(*fairlogv1.Failure))
	// ConfirmDisk records the operator's statement that this node's disk is not an old copy. If the disk is known
	// to be one, it fails. With acceptsDataLoss, its waiting replicas count as rolled back instead, which a recovery replaces.
	// It returns the groups in which the node was waiting for that.
	ConfirmDisk(acceptsDataLoss bool) ([]uint32, *fairlogv1.Failure)
	// GetReport returns every field of the report but Process.
	GetReport() *fairlogv1.NodeReport
	// Shutdown hands off every leadership, declines new ones, and calls done when the node may exit.
	Shutdown(done func())
}

// Append is one attempt of an append.
type Append struct {
	TenantID  uint64
	RequestID uint64
	Key       []byte
	AfterKey  []byte
	Headers   []byte         // The result of record.EncodeHeaders.
	Streams   *AppendStreams // Nil if the append neither writes nor checks a stream.

	// Records holds a point append. It is nil for a bulk append, whose body arrives through AddChunk.
	Records     [][]byte
	RecordCount uint32
	BodyBytes   uint32
	Digest      uint64

	HasExpectedOffset bool
	ExpectedOffset    uint64
	LogEpoch          uint64 // Of ExpectedOffset; 0 counts as the first.
	FenceToken        uint64
	FirstSentTime     int64         // Unix nanoseconds; 0 if unknown.
	Timeout           time.Duration // The append is not proposed later than this; 0 for the default.

	// The position after an earlier append. The append is refused if records before it were discarded.
	AfterLogEpoch, AfterOffset uint64

	// AfterRequestID, if not 0, is the earlier append of Pipeline that must itself store AfterKey.
	AfterRequestID uint64
	Pipeline       *Pipeline // Required with AfterRequestID.

	// InboxTime is how long the append has already waited for the event loop. It counts toward Timeout.
	InboxTime time.Duration
	// Refusal, if set, is the result unless Key is stored. Such a point append needs no records in Records.
	Refusal *fairlogv1.Failure

	Sink AppendSink
	// Trace, if set, has DecodeUs. The engine adds the phases up to ApplyUs if it stores the append.
	Trace *fairlogv1.AppendTrace

	// PreparedKey is set by PrepareAppends.
	PreparedKey keyindex.Key
	// ShareRate and IsOverShare are set by the engine before the result of a point append, unless it does not know the
	// tenant's share. IsOverShare describes the tenant, not this append.
	ShareRate   uint64
	IsOverShare bool
}

// Pipeline is shared by the appends of one tenant on one stream, which are submitted in the order of their RequestID.
// Only the engine accesses it. A zero value can replace it at any time.
type Pipeline struct {
	// LastIneffectiveID is the highest RequestID that may have failed or been a duplicate.
	LastIneffectiveID uint64
	LogID             uint64 // That the last append was routed to.
	EndOffset         uint64 // Of the last proposed append.
	// HasOneClient is set, before the first append, unless the stream carries appends that a node forwards.
	HasOneClient bool
}

// MarkIneffective raises LastIneffectiveID to requestID.
func (p *Pipeline) MarkIneffective(requestID uint64) {
	p.LastIneffectiveID = max(p.LastIneffectiveID, requestID)
}

// AppendSink receives the progress of appends.
type AppendSink interface {
	// GrantBytes permits a bulk append's body up to the cumulative size grantedBytes, which is a
	// multiple of MaxChunkBytes or the whole body.
	GrantBytes(request *Append, grantedBytes uint32)
	// CompleteAppend reports the outcome. A point append and its bytes are reused after it.
	CompleteAppend(request *Append, result AppendResult)
}

// AppendResult is stored if Failure is nil.
type AppendResult struct {
	FirstOffset uint64
	RecordCount uint32
	Duplicate   bool
	LogEpoch    uint64 // Of FirstOffset.
	// QueueTime is the time from a point append's arrival to its proposal, including InboxTime, less the
	// wait for a round that any append can have. The client's window follows from it.
	QueueTime time.Duration
	Failure   *fairlogv1.Failure
}

// KeyQuery asks for the state of an idempotency key.
type KeyQuery struct {
	TenantID      uint64
	Key           []byte
	FirstSentTime int64 // Unix nanoseconds; 0 if unknown.
	Resolve       bool  // Fence the key if it is not stored.
}

// ReadRequest asks for the appends from the one that contains Offset.
type ReadRequest struct {
	TenantID  uint64
	LogEpoch  uint64 // Of Offset; 0 counts as the first.
	Offset    uint64
	SinceTime int64 // If not 0, it replaces Offset by the first append with at least this commit time.
	MaxBytes  int   // Of stored appends. Only the first append can exceed it.
	// Tailing may skip the read barrier where the result has records. They are committed, but may not be the newest.
	Tailing bool
	// QueueTime is how long the read has waited at this node before the call. A proposal or a barrier that has started and
	// been confirmed since then replaces its own barrier. It requires a read by Offset.
	QueueTime time.Duration
	// SkipsArchive makes a read that needs the archive fail at once with ArchiveSkipped.
	SkipsArchive bool
	ReadAccount  ReadAccount // May be nil.
	// Stream, if set, replaces the position. The result then has only the appends with that stream's records, in the
	// read's direction, and MaxBytes counts their bodies.
	Stream *StreamRead
}

// ArchiveSkipped is the refusal for ReadRequest.SkipsArchive. It is compared by identity, and never modified.
var ArchiveSkipped = fairlogv1.NewRefusal(fairlogv1.Reason_THROTTLED, "the offset is only in the archive")

// ReadAccount is charged for a read by the callback, because only the result shows its size.
type ReadAccount interface {
	// GetDelay returns how long the tenant's queued reads must then wait.
	GetDelay() time.Duration
}

// ReadResult has consecutive whole appends. The first can start below the requested offset.
type ReadResult struct {
	Appends     []record.Append
	Offset      uint64 // The result of ReadRequest.SinceTime.
	StartOffset uint64
	EndOffset   uint64
	LogEpoch    uint64
	TimeCuts    groupstate.TimeCuts // Gives the dates of Appends.
	IsArchived  bool                // Appends come from the archive.

	// With ReadRequest.Stream: the stream's version, that of the page's first record, and the lookups of the index.
	StreamVersion, FromVersion uint64
	LookupCount                int
}

// SubscribeRequest asks for the appends after the end of a log.
type SubscribeRequest struct {
	TenantID uint64
	// LogEpoch is that of an earlier ReadResult. With any but the current one, such as 0, the first append ends the subscription.
	LogEpoch uint64
	Offset   uint64
	// MaxBacklogBytes is how far Offset may be behind the log's end, if those appends are in memory. Without it, a
	// log that grows during each round trip from a Read to Subscribe could never be subscribed to.
	MaxBacklogBytes int
}

// Subscriber receives the calls of one subscription, as callbacks of its Shard. Its type must be comparable.
type Subscriber interface {
	// AcceptAppends takes the next committed appends in the format of package record, and must copy stored.
	// timeCuts gives their dates. If it returns false, EndSubscription follows.
	AcceptAppends(stored []byte, timeCuts groupstate.TimeCuts) bool
	// EndSubscription is the last call. A Read after the accepted appends returns more or fails.
	EndSubscription()
}

// TrimRequest asks to drop the whole appends below Offset.
type TrimRequest struct {
	TenantID uint64
	LogEpoch uint64 // Of Offset; 0 counts as the first.
	Offset   uint64
}

// MaxRunningPeerAge is how long NodeReport.RunningPeerIds can list a peer after its last status.
// A peer that shares no group sends one status per second.
const MaxRunningPeerAge = 1250 * time.Millisecond
