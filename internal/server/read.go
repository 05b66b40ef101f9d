package server

import (
	"cmp"
	"context"
	"math"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

const (
	defaultReadBytes = 1 << 20
	maxReadBytes     = 16 << 20
	maxResponseBytes = 100 << 20 // Of the largest append.
	// smallResponseBytes is the size up to which a response needs no reservation, so that clients
	// that do not read never stop the others. The limit on calls bounds these responses.
	smallResponseBytes = 32 << 10
	// recordOverheadBytes is the largest encoding of a Record without its data, key and headers.
	recordOverheadBytes = 64
	// streamOverheadBytes is what a stream adds to that, without its name.
	streamOverheadBytes = 16
	// maxRepeatedHeaderBytes limits the copies of an append's headers in its records. Above it, only
	// the first record in the response has them.
	maxRepeatedHeaderBytes = 16 << 20
	// evictionDelay is how long a client may hold a reservation that others need.
	evictionDelay = 5 * time.Second
)

// page is a ReadResponse with the reservation of its memory.
type page struct {
	*fairlogv1.ReadResponse
	request       *fairlogv1.ReadRequest
	account       *tenantlimit.Account
	reservedBytes int
	isForwarded   bool
	isArchived    bool
	omitsRepeats  bool // It is for a node that forwards the read.
	// shortenedCount is the node's shortenedPageCount from before the page's reservation, plus 1 if the page is shortened.
	shortenedCount uint64
	streamPrefix   string // A pageReader omits the records whose stream does not start with it.
}

// readMode has the options of a Tail's reads. See nodeapi.ReadRequest.
type readMode struct {
	isTailing, skipsArchive bool
	isArchived              bool // An earlier read has shown that it needs the archive.
	isSingleAttempt         bool // A forwarded read is not repeated until the deadline, and can fail with sdk.LeaderUnknown.
	isLocalOnly             bool // The read is not forwarded.
	queueTime               time.Duration
}

// selectSlot returns archived if the read can wait for the bucket.
func (m readMode) selectSlot(local, archived tenantlimit.Resource) tenantlimit.Resource {
	if m.skipsArchive {
		return local
	}
	return archived
}

func (p *page) release() {
	if p.reservedBytes > 0 {
		p.account.Release(tenantlimit.ResponseBytes, p.reservedBytes)
		p.reservedBytes = 0
	}
}

// tryReserve reports whether the page may hold a response of sizeBytes. If not, it has no reservation.
func (p *page) tryReserve(sizeBytes int) bool {
	if sizeBytes <= max(smallResponseBytes, p.reservedBytes) {
		return true
	}
	p.release()
	if p.account.GetHolder(tenantlimit.ResponseBytes).TryAcquire(sizeBytes) {
		p.reservedBytes = sizeBytes
	}
	return p.reservedBytes > 0
}

// shrinkReservation releases what a response of sizeBytes does not need.
func (p *page) shrinkReservation(sizeBytes int) {
	if sizeBytes <= smallResponseBytes {
		p.release()
	} else if sizeBytes < p.reservedBytes {
		p.account.GetHolder(tenantlimit.ResponseBytes).Shrink(p.reservedBytes, sizeBytes)
		p.reservedBytes = sizeBytes
	}
}

func (s *Server) serveRead(call grpc.ServerStream) error {
	request := new(fairlogv1.ReadRequest)
	if err := call.RecvMsg(request); err != nil {
		return err
	}
	result, failure := s.readRecords(call.Context(), request)
	if failure != nil {
		return newStatusError(failure)
	}
	return sendPage(&lockedStream{ServerStream: call}, result, readRecordsField, result.ReadResponse)
}

// readRecords serves a unary or HTTP read. The caller releases the page.
func (s *Server) readRecords(ctx context.Context, request *fairlogv1.ReadRequest) (*page, *fairlogv1.Failure) {
	ctx, cancel := withDefaultTimeout(ctx, defaultTimeout)
	defer cancel()
	tenant, failure := s.authorizeTenant(ctx, auth.ScopeRead, request.Tenant, request.TenantId)
	if failure != nil {
		return nil, failure
	}
	if request.Since != nil && (request.Offset != 0 || !request.Since.IsValid()) {
		return nil, newInvalidArgument("since is %v and offset is %d: expected a valid time and no offset", request.Since, request.Offset)
	}
	if request.Stream != nil {
		if failure := fairlogv1.ValidateStreamName(request.Stream.Stream); failure != nil {
			return nil, failure
		}
	}
	request.LogEpoch = omitAmbiguousEpoch(request.TenantId, request.LogEpoch, metadata.GetAmbiguousLogEpoch(tenant))
	request.TenantId = tenant.Id
	request.MaxBytes = limitReadBytes(request.MaxBytes)
	result, failure := s.readPage(ctx, request, readMode{skipsArchive: request.SkipsArchive && getCaller(ctx).NodeID != 0})
	if failure == nodeapi.ArchiveSkipped {
		return &page{ReadResponse: &fairlogv1.ReadResponse{ArchiveSkipped: new(true)}}, nil
	}
	if failure == nil {
		getCaller(ctx).attributePageWork(result.account, estimatePageWork(result.Records))
		if !result.isForwarded && !result.isArchived { // The price of the call covers one local read.
			result.account.ChargeWork(-tenantlimit.CallWork)
		}
	}
	return result, s.convertLocalFailure(ctx, request.Tenant, failure)
}

func limitReadBytes(maxBytes uint32) uint32 {
	return min(cmp.Or(maxBytes, defaultReadBytes), maxReadBytes)
}

// readPage is fetchPage for a request of a client.
func (s *Server) readPage(ctx context.Context, request *fairlogv1.ReadRequest, mode readMode) (*page, *fairlogv1.Failure) {
	if failure := s.checkBareOffset(ctx, request.TenantId, request.LogEpoch, request.Offset); failure != nil {
		return nil, failure
	}
	fullPageBytes := min(request.MaxBytes, defaultReadBytes)
	result, failure := s.fetchPage(ctx, request, mode)
	if failure.GetReason() == fairlogv1.Reason_OFFSET_TRIMMED && request.Stream == nil {
		s.recordPage(ctx, request.TenantId, pageBounds{nextOffset: failure.StartOffset})
	}
	if failure != nil {
		return nil, failure
	}
	if request.MaxBytes < fullPageBytes && result.NextOffset < result.EndOffset {
		s.connections.shortenedPageCount.Add(1)
		result.shortenedCount++
	}
	if request.Stream == nil {
		s.recordPage(ctx, request.TenantId, pageBounds{request.Offset, result.NextOffset})
	}
	return result, nil
}

// fetchPage reads with the caller's part of the node's reads and response memory. The size of a
// response is known only after the read, so one that does not fit is dropped, and read again with a
// lower request.MaxBytes, or once its memory is reserved.
func (s *Server) fetchPage(ctx context.Context, request *fairlogv1.ReadRequest, mode readMode) (*page, *fairlogv1.Failure) {
	result := &page{request: request, account: getCaller(ctx).account, omitsRepeats: getCaller(ctx).NodeID != 0 && request.ReservedBytes > 0}
	result.shortenedCount = s.connections.shortenedPageCount.Load()
	holder := result.account.GetHolder(tenantlimit.ResponseBytes)
	request.MaxBytes = uint32(min(int(request.MaxBytes), computePageLimit(holder.Pool)))
	// A read that needs the archive can wait for the bucket, so the first attempt only finds that out.
	mayReadArchive := !mode.skipsArchive
	mode.skipsArchive = !mode.isArchived
	for previousBytes, holdTime := math.MaxInt, minForwardedHoldTime; ; {
		readContext, cancel := limitArchiveWait(ctx, mode)
		sizeBytes, failure := s.readLocally(readContext, request, mode, result)
		hasYielded := false
		if result.isForwarded = !mode.isLocalOnly && shouldForward(readContext, failure); result.isForwarded {
			sizeBytes, failure, hasYielded = s.readFromLeaderOrYield(readContext, request, mode, result, holdTime)
		}
		if failure.GetReason() == fairlogv1.Reason_TIMEOUT && readContext.Err() != nil && ctx.Err() == nil {
			failure = fairlogv1.NewRefusal(fairlogv1.Reason_THROTTLED, "the read needs the archive, which has not answered in time").WithRetryAfter(time.Second)
		}
		if cancel(); hasYielded {
			holdTime *= 2
			continue
		}
		if failure == nodeapi.ArchiveSkipped && mayReadArchive && mode.skipsArchive {
			mode.skipsArchive = false
			continue
		}
		// The page can have records that were appended after the token had ended.
		if failure = cmp.Or(s.checkCallToken(ctx), failure); failure != nil {
			result.release()
			return nil, failure
		}
		if result.ReadResponse != nil {
			return result, nil
		}
		// The log can grow during the wait, so the reservation covers max_bytes.
		requiredBytes := max(sizeBytes+recordOverheadBytes, int(request.MaxBytes))
		if result.isForwarded {
			requiredBytes = max(requiredBytes, usualForwardedFactor*int(request.MaxBytes))
		}
		if result.tryReserve(requiredBytes) {
			continue
		}
		if maxBytes := reduceReadBytes(holder, request.MaxBytes, sizeBytes); maxBytes > 0 && sizeBytes < previousBytes {
			request.MaxBytes, previousBytes = maxBytes, sizeBytes
			continue
		}
		if failure := result.account.Acquire(ctx, tenantlimit.ResponseBytes, requiredBytes); failure != nil {
			return nil, failure
		}
		result.reservedBytes = requiredBytes
	}
}

// limitArchiveWait ends a read of the archive before the deadline of ctx, so that its refusal still reaches the client.
func limitArchiveWait(ctx context.Context, mode readMode) (context.Context, context.CancelFunc) {
	deadline, hasDeadline := ctx.Deadline()
	if mode.skipsArchive || !hasDeadline {
		return ctx, func() {}
	}
	return context.WithDeadline(ctx, deadline.Add(-time.Until(deadline)/10))
}

// readLocally returns the memory of the engine's response, and puts it in target if it fits.
func (s *Server) readLocally(ctx context.Context, request *fairlogv1.ReadRequest, mode readMode, target *page) (int, *fairlogv1.Failure) {
	query := nodeapi.ReadRequest{
		TenantID: request.TenantId, LogEpoch: request.LogEpoch, Offset: request.Offset,
		MaxBytes: int(request.MaxBytes), Tailing: mode.isTailing, QueueTime: mode.queueTime, SkipsArchive: mode.skipsArchive, ReadAccount: target.account,
	}
	if request.Since != nil {
		query.SinceTime = max(int64(request.Since.AsTime().Sub(time.Unix(0, 0))), 1) // Sub saturates.
	}
	if stream := request.Stream; stream != nil {
		query.Offset, query.Stream = 0, &nodeapi.StreamRead{Name: []byte(stream.Stream), FromVersion: stream.FromVersion, IsBackward: stream.Backward}
		// The engine collects the page from many reads of storage, whose reservations do not cover it.
		query.MaxBytes = min(query.MaxBytes, max(smallResponseBytes, target.reservedBytes))
	}
	slot := mode.selectSlot(tenantlimit.Reads, tenantlimit.ArchivedReads)
	if failure := startRead(ctx, target.account, slot); failure != nil {
		return 0, failure
	}
	result, failure := s.readFromEngine(ctx, target.account, slot, query)
	if failure != nil {
		return 0, failure
	}
	paidBytes, readBytes := sumBodyBytes(result.Appends), sumStoredBytes(result.Appends)
	sizeBytes := limitResponse(&result, int(request.MaxBytes))
	target.account.ChargeWork(time.Duration(max(min(sizeBytes, maxResponseBytes)-paidBytes, 0)) * tenantlimit.ByteWork)
	if query.MaxBytes < int(request.MaxBytes) && paidBytes == sumBodyBytes(result.Appends) && hasFurtherVersions(query.Stream, result) {
		return int(request.MaxBytes), nil
	}
	if requiredBytes := estimateForwardedMemory(result.Appends); target.omitsRepeats && requiredBytes > int(request.ReservedBytes) {
		target.release()
		target.ReadResponse = &fairlogv1.ReadResponse{RequiredBytes: new(uint32(requiredBytes))}
		return 0, nil
	}
	if sizeBytes = min(sizeBytes, estimateAppendsMemory(result.Appends)); target.tryReserve(sizeBytes) {
		detachAppends(&result, readBytes)
		target.shrinkReservation(sizeBytes)
		target.ReadResponse = buildReadResponse(result, max(query.Offset, result.Offset))
		target.TenantId, target.LogEpoch, target.isArchived = query.TenantID, result.LogEpoch, result.IsArchived
		if query.Stream != nil {
			selectStreamRecords(target.ReadResponse, query.Stream, result)
		}
	}
	return sizeBytes, nil
}

// readFromEngine takes over a reservation of slot. The engine cannot cancel a read, so it is the engine's answer,
// even after ctx has ended, that releases the reservation and charges for what was read.
func (s *Server) readFromEngine(
	ctx context.Context, account *tenantlimit.Account, slot tenantlimit.Resource, query nodeapi.ReadRequest,
) (nodeapi.ReadResult, *fairlogv1.Failure) {
	var isClaimed atomic.Bool // By the side that releases the reservation.
	result, failure := callTenantShard(ctx, s, query.TenantID, func(shard nodeapi.Shard, done func(nodeapi.ReadResult, *fairlogv1.Failure)) {
		if isClaimed.Swap(true) {
			return
		}
		shard.Read(query, func(result nodeapi.ReadResult, failure *fairlogv1.Failure) {
			byteCount := sumBodyBytes(result.Appends)
			account.ChargeWork(time.Duration(len(result.Appends))*tenantlimit.ReadAppendWork + time.Duration(byteCount)*tenantlimit.ByteWork +
				time.Duration(result.LookupCount)*tenantlimit.LookupWork)
			account.Release(slot, 1)
			done(result, failure)
		})
	})
	if !isClaimed.Swap(true) {
		account.Release(slot, 1)
	}
	return result, failure
}

// AwaitDownload implements archiver.Options.AwaitDownload with the tenant's processor time.
func (s *Server) AwaitDownload(tenantID uint64, decodedBytes int) {
	s.limiter.GetAccount(tenantID).AwaitWork(s.stopping.Done(), tenantlimit.CallWork+time.Duration(decodedBytes)*tenantlimit.ByteWork)
}

func sumBodyBytes(appends []record.Append) (bodyBytes int) {
	for index := range appends {
		bodyBytes += int(appends[index].BodyBytes)
	}
	return bodyBytes
}

// startRead acquires one of resource, and then waits until the account has paid for its earlier reads.
func startRead(ctx context.Context, account *tenantlimit.Account, resource tenantlimit.Resource) *fairlogv1.Failure {
	failure := account.Acquire(ctx, resource, 1)
	if failure == nil {
		account.AwaitWork(ctx.Done(), tenantlimit.CallWork)
	}
	return failure
}

// estimateEncodedBytes returns an upper bound of the encoding of an append's records.
func estimateEncodedBytes(stored *record.Append) int {
	// A header's encoding has at most 3 times its stored size.
	headers, streams := record.SplitHeaders(stored.Headers)
	fieldBytes := recordOverheadBytes + len(stored.Key) + 3*len(headers)
	if streams != nil {
		fieldBytes += streamOverheadBytes + min(len(streams), fairlogv1.MaxStreamNameBytes)
	}
	return int(stored.BodyBytes) + int(stored.RecordCount)*fieldBytes
}

// limitResponse ends result before the append that would take the encoded response above maxBytes,
// unless that append is the first. It returns an upper bound of the response's size.
func limitResponse(result *nodeapi.ReadResult, maxBytes int) int {
	sizeBytes := recordOverheadBytes
	for index := range result.Appends {
		appendBytes := estimateEncodedBytes(&result.Appends[index])
		if sizeBytes+appendBytes > maxBytes && index > 0 {
			result.Appends = result.Appends[:index]
			break
		}
		sizeBytes += appendBytes
	}
	return sizeBytes
}

// appendFields has what the records of one append share.
type appendFields struct {
	stored     *record.Append
	commitTime *timestamppb.Timestamp
	textKey    string
	binaryKey  []byte
	headers    map[string]string
	positions  []record.StreamPosition // Of each record, or nil.
}

// decodeAppendFields overwrites commitTime, to which its result refers.
func decodeAppendFields(stored *record.Append, timeCuts groupstate.TimeCuts, commitTime *timestamppb.Timestamp) appendFields {
	date := timeCuts.FindDate(stored.CommitTime)
	commitTime.Seconds, commitTime.Nanos = date/int64(time.Second), int32(date%int64(time.Second))
	fields := appendFields{stored: stored, commitTime: commitTime, binaryKey: stored.Key, headers: record.DecodeHeaders(stored.Headers)}
	if len(stored.Headers) > 0 {
		fields.positions = stored.ListStreamPositions()
	}
	if utf8.Valid(stored.Key) {
		fields.textKey, fields.binaryKey = string(stored.Key), nil
	}
	return fields
}

func (f *appendFields) fillRecord(target *fairlogv1.Record, offset uint64, data []byte) {
	target.Offset, target.Data, target.CommitTime, target.Headers = offset, data, f.commitTime, f.headers
	target.IdempotencyKey, target.BinaryIdempotencyKey = f.textKey, f.binaryKey
	target.AppendFirstOffset, target.AppendRecordCount = f.stored.FirstOffset, f.stored.RecordCount
	if target.Stream, target.StreamVersion = "", 0; f.positions != nil {
		position := f.positions[offset-f.stored.FirstOffset]
		target.Stream, target.StreamVersion = position.Name, position.Version
	}
}

// buildReadResponse converts the records from offset on.
func buildReadResponse(result nodeapi.ReadResult, offset uint64) *fairlogv1.ReadResponse {
	appends, recordCount := result.Appends, 0
	for index := range appends {
		recordCount += int(appends[index].RecordCount)
	}
	response := &fairlogv1.ReadResponse{
		Records:    make([]*fairlogv1.Record, 0, recordCount),
		NextOffset: offset, StartOffset: result.StartOffset, EndOffset: result.EndOffset,
	}
	records := make([]fairlogv1.Record, recordCount)
	commitTimes := make([]timestamppb.Timestamp, len(appends))
	for index := range appends {
		stored := &appends[index]
		fields := decodeAppendFields(stored, result.TimeCuts, &commitTimes[index])
		for recordOffset, data := range stored.IterateRecords() {
			if recordOffset < offset {
				continue
			}
			converted := &records[len(response.Records)]
			fields.fillRecord(converted, recordOffset, data)
			response.Records, response.NextOffset = append(response.Records, converted), recordOffset+1
			if fields.positions == nil && int(stored.RecordCount)*len(stored.Headers) > maxRepeatedHeaderBytes {
				fields.headers = nil
			}
		}
	}
	return response
}
