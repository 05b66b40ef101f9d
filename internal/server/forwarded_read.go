package server

import (
	"context"
	"math"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/sdk"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// A forwarding node cannot know the size of a page before it has it. So it states the memory that it has reserved,
// and the leader answers with a page that fits, or with the memory that the page needs.
const (
	// freeForwardedBytes is the memory of a forwarded read without a reservation. The slots of forwarded reads bound their count.
	freeForwardedBytes = 256 << 10
	// usualForwardedFactor times max_bytes is the memory of a full page whose records are not tiny.
	usualForwardedFactor = 3
	// The memory of a decoded Record without its fields, and the most that a map of headers has beyond their text.
	decodedRecordBytes  = 256
	decodedHeadersBytes = 1400
)

// estimateForwardedMemory returns the memory in which another node receives and decodes the records of appends.
// It has the encoding twice: in gRPC's frames, and in one piece.
func estimateForwardedMemory(appends []record.Append) (memoryBytes int) {
	for index := range appends {
		stored := &appends[index]
		memoryBytes += 2*(int(stored.BodyBytes)+len(stored.Key)+len(stored.Headers)) + int(stored.RecordCount)*decodedRecordBytes
		headers, streams := record.SplitHeaders(stored.Headers)
		headerCopyCount := min(len(headers), 1)
		if streams != nil { // Each record then has all of its fields.
			memoryBytes += 2 * (estimateEncodedBytes(stored) - int(stored.BodyBytes))
			headerCopyCount *= int(stored.RecordCount)
		}
		memoryBytes += headerCopyCount * decodedHeadersBytes
	}
	return memoryBytes
}

func (s *Server) selectReadPeers(account *tenantlimit.Account) *peerClient {
	if account.HasReadLargePage() {
		return s.largePagePeers
	}
	return s.peers
}

// maxTailReadsPerLeader leaves some of tenantlimit.ForwardedReads to the other leaders while two are silent.
const maxTailReadsPerLeader = 12

// leaderSlots limits the forwarded reads of tails to maxTailReadsPerLeader for each leading node.
type leaderSlots struct {
	byNodeID sync.Map // Of a chan struct{} with an element for each running read.
}

func (l *leaderSlots) acquireSlot(ctx context.Context, nodeID uint32) (release func(), _ *fairlogv1.Failure) {
	stored, exists := l.byNodeID.Load(nodeID)
	if !exists {
		stored, _ = l.byNodeID.LoadOrStore(nodeID, make(chan struct{}, maxTailReadsPerLeader))
	}
	slots := stored.(chan struct{})
	select {
	case slots <- struct{}{}:
		return func() { <-slots }, nil
	case <-ctx.Done():
		return nil, newThrottled("the forwarded reads of tails to the tenant's leader are at their limit")
	}
}

// minForwardedHoldTime is how long a forwarded read keeps a reservation that others wait for. It doubles with each repetition.
const minForwardedHoldTime = time.Second

// readFromLeaderOrYield is readFromLeader, but releases the reservation and reports hasYielded if other reads wait for it after holdTime.
// The leader's read can be among them: the leader may be forwarding to this node, or this node may have become the leader.
func (s *Server) readFromLeaderOrYield(
	ctx context.Context, request *fairlogv1.ReadRequest, mode readMode, target *page, holdTime time.Duration,
) (sizeBytes int, failure *fairlogv1.Failure, hasYielded bool) {
	if target.reservedBytes == 0 && !target.account.HasReadLargePage() { // It will have no reservation.
		sizeBytes, failure = s.readFromLeader(ctx, request, mode, target)
		return sizeBytes, failure, false
	}
	attempt, cancel := context.WithCancel(ctx)
	defer cancel()
	defer watchCondition(holdTime, target.account.GetHolder(tenantlimit.ResponseBytes).IsDelayingOthers, cancel)()
	sizeBytes, failure = s.readFromLeader(attempt, request, mode, target)
	if hasYielded = failure != nil && attempt.Err() != nil && ctx.Err() == nil; hasYielded {
		target.release()
	}
	return sizeBytes, failure, hasYielded
}

// readFromLeader is readLocally for a tenant that another node leads.
func (s *Server) readFromLeader(ctx context.Context, request *fairlogv1.ReadRequest, mode readMode, target *page) (int, *fairlogv1.Failure) {
	peers := s.selectReadPeers(target.account)
	if mode.isSingleAttempt && !mode.isArchived && target.account.IsShared() { // Only that account reads from several leaders.
		release, failure := s.peers.tailReadSlots.acquireSlot(ctx, peers.getCachedLeader(request.Tenant))
		if failure != nil {
			return 0, failure
		}
		defer release()
	}
	slot := mode.selectSlot(tenantlimit.ForwardedReads, tenantlimit.ForwardedArchivedReads)
	if failure := startRead(ctx, target.account, slot); failure != nil {
		return 0, failure
	}
	defer target.account.Release(slot, 1)
	if peers == s.largePagePeers {
		usualBytes := usualForwardedFactor * int(request.MaxBytes)
		if target.reservedBytes == 0 && usualBytes > freeForwardedBytes && target.account.GetHolder(tenantlimit.ResponseBytes).HasHeadroom() {
			target.tryReserve(usualBytes) // It saves the leader a second read.
		}
	}
	request = request.CloneVT()
	request.ReservedBytes = uint32(min(max(target.reservedBytes, freeForwardedBytes), math.MaxUint32))
	request.SkipsArchive = mode.skipsArchive
	if mode.isSingleAttempt {
		ctx = sdk.WithoutLeaderSearch(ctx)
	}
	response, failure := forwardThrough(ctx, s, peers, (*sdk.Client).ForwardRead, request, mode.isSingleAttempt)
	if failure != nil {
		return 0, failure
	}
	if response.GetArchiveSkipped() {
		return 0, nodeapi.ArchiveSkipped
	}
	if response.RequiredBytes != nil {
		target.account.RecordLargePage()
		target.release()
		return int(*response.RequiredBytes), nil
	}
	restoreRepeatedFields(response.Records)
	sizeBytes := response.SizeVT()
	if sizeBytes > smallResponseBytes {
		target.account.RecordLargePage()
	}
	target.account.ChargeWork(time.Duration(sizeBytes) * tenantlimit.ByteWork)
	memoryBytes := min(sizeBytes, estimateRecordsMemory(response.Records))
	if target.tryReserve(memoryBytes) {
		if target.ReadResponse = response; memoryBytes < sizeBytes {
			compactRecords(response.Records)
		}
		target.shrinkReservation(memoryBytes)
	}
	return memoryBytes, nil
}

// restoreRepeatedFields is the inverse of encodePage's omitsRepeats.
func restoreRepeatedFields(records []*fairlogv1.Record) {
	for index := 1; index < len(records); index++ {
		if current, previous := records[index], records[index-1]; current.AppendRecordCount == 0 {
			current.CommitTime, current.Headers = previous.CommitTime, previous.Headers
			current.IdempotencyKey, current.BinaryIdempotencyKey = previous.IdempotencyKey, previous.BinaryIdempotencyKey
			current.AppendFirstOffset, current.AppendRecordCount = previous.AppendFirstOffset, previous.AppendRecordCount
		}
	}
}
