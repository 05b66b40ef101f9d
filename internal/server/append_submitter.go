package server

import (
	"bytes"
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

const (
	// maxCachedTenantCount limits a stream's tenant cache, which is emptied when it is full.
	maxCachedTenantCount = 1 << 16
	// A tenant leaves that cache after one or two idle periods of this length. The entries of every stream and
	// tenant would otherwise be most of what the garbage collector marks.
	tenantEvictionPeriod = time.Second
	// parkedOverheadBytes is the memory of a parked append beyond its encoding, including its refusal.
	parkedOverheadBytes = 512
)

// appendSubmitter authorizes, admits, decodes and submits the appends of one stream.
type appendSubmitter struct {
	ctx    context.Context
	server *Server
	stream *appendStream

	// mutex orders the submissions of submitAppends and retryParked.
	mutex         sync.Mutex
	tenants       map[string]*streamTenant
	soleTenant    atomic.Pointer[streamTenant] // Nil unless it is the only one of tenants. A prefetch reads it without the mutex.
	evictionTime  time.Duration                // Of the next evictIdleTenants.
	parked        []encodedAppend              // Appends of unknown tenants, in arrival order.
	parkedNames   map[string]bool
	isSyncing     atomic.Bool // retryParked is running.
	lastRefusedID uint64      // The highest request ID that the server refused, of any tenant.
	admitted      []*tenantlimit.Append
	refusals      []streamRefusal
	request       fairlogv1.AppendRequest // Reused for decoding, as is timestamp.
	timestamp     timestamppb.Timestamp

	waitPeriodEndTime, remainingWaitTime time.Duration // Of awaitKeyCheck.
}

// streamTenant is a tenant that the stream's token covers. The sender of results reads its account, which never changes.
type streamTenant struct {
	name            string
	id              uint64
	metadataVersion uint64 // At which id was looked up.
	ambiguousEpoch  uint64
	account         *tenantlimit.Account
	lastRefusedID   uint64 // At least the highest request ID of this tenant that the server refused.
	unansweredBytes atomic.Int32
	isUsed          bool // Since the last evictIdleTenants.
	pipeline        tenantlimit.StreamPipeline
}

// submission is the context of the appends that reach the event loop together.
type submission struct {
	message         *pinnedMessage   // Nil if each admitted append needs its own copy.
	collector       *appendCollector // Nil on the stream's own goroutines.
	referenceCount  int32            // Of message, by the admitted appends.
	metadataVersion uint64
	now             time.Duration
	isSynced        bool               // A metadata update started after the current append arrived.
	syncFailure     *fairlogv1.Failure // Of that update.
	tokenFailure    *fairlogv1.Failure // Refuses every append.
	attributedBytes int                // Of the appends that name a valid tenant.

	// payer pays for the socket reads and frames. It is the tenant of a random one of attributedBytes.
	payer *tenantlimit.Account
}

func newAppendSubmitter(ctx context.Context, stream *appendStream) *appendSubmitter {
	return &appendSubmitter{
		ctx: ctx, server: stream.server, stream: stream, tenants: map[string]*streamTenant{}, parkedNames: map[string]bool{},
	}
}

// submitAppends passes the valid appends to the engine, and answers the others. With a collector, it leaves them there and does not wait.
func (s *appendSubmitter) submitAppends(appends []encodedAppend, message *pinnedMessage, collector *appendCollector) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	batch := s.startSubmission(message)
	batch.collector = collector
	s.evictIdleTenants(batch.now)
	if len(appends) > 1 {
		s.prefetchTenants(appends)
	}
	for index := range appends {
		s.addAppend(&batch, &appends[index])
	}
	s.finishSubmission(&batch)
}

func (s *appendSubmitter) startSubmission(message *pinnedMessage) submission {
	return submission{
		message: message, metadataVersion: s.server.metadata.GetVersion(), now: tenantlimit.ReadClock(),
		tokenFailure: s.server.checkToken(s.stream.caller),
	}
}

func (s *appendSubmitter) finishSubmission(batch *submission) {
	s.request.Reset()
	if batch.attributedBytes > 0 {
		s.stream.caller.attributeWork(batch.payer, messageAllowance, batch.attributedBytes)
		batch.payer, batch.attributedBytes = nil, 0
	}
	if batch.message != nil {
		batch.message.referenceCount.Add(batch.referenceCount)
	}
	if len(s.admitted) > 0 {
		s.stream.caller.account.ChargeWork(tenantlimit.EstimateEngineWork(s.admitted))
	}
	if collector := batch.collector; collector != nil {
		if collector.requests = append(collector.requests, s.admitted...); s.isSyncing.Load() {
			collector.submitAppends() // Before those of retryParked.
		}
	} else if len(s.admitted) > 0 {
		s.server.limiter.SubmitAppends(s.admitted...)
	}
	s.stream.addRefusals(s.refusals)
	clear(s.admitted)
	clear(s.refusals)
	s.admitted, s.refusals = s.admitted[:0], s.refusals[:0]
}

// addAppend admits, parks or refuses an append.
func (s *appendSubmitter) addAppend(batch *submission, encoded *encodedAppend) {
	tenant, failure := s.findTenant(encoded, batch.metadataVersion)
	if c := s.stream.caller; failure == nil {
		batch.attributedBytes += len(encoded.data)
		if batch.payer != tenant.account && (batch.payer == nil || rand.IntN(batch.attributedBytes+1) < len(encoded.data)) {
			batch.payer = tenant.account
		}
	} else if c.account.IsShared() {
		c.connection.unattributed.addWork(tenantlimit.AppendWork + tenantlimit.RefusalWork + encoded.estimateWork())
	}
	// An append also waits behind its tenant's parked appends, to keep their order.
	followsParked := len(s.parked) > 0 && s.parkedNames[string(encoded.tenantName)]
	switch isMissing := isTenantMissing(failure); {
	case batch.tokenFailure != nil:
		failure = batch.tokenFailure
	case !batch.isSynced && (isMissing || followsParked):
		failure = s.parkAppend(encoded)
	case isMissing && batch.syncFailure != nil:
		failure = batch.syncFailure
	case failure == nil:
		failure = s.admitAppend(batch, encoded, tenant)
	}
	if failure != nil {
		s.refuseAppend(encoded, failure)
	}
}

// admitAppend asks the tenant's account before it copies, decodes or digests anything.
func (s *appendSubmitter) admitAppend(batch *submission, encoded *encodedAppend, tenant *streamTenant) *fairlogv1.Failure {
	pending, costBytes := streamAppendPool.Get(), fairlogv1.ComputeCost(len(encoded.data), encoded.recordCount)
	acquireKeyCheck := func() bool { return s.awaitKeyCheck(batch, tenant.account) }
	if failure := tenant.account.AdmitAppendOrWait(&pending.Append, costBytes, batch.now, acquireKeyCheck); failure != nil {
		pending.recycle()
		return failure
	}
	data, isKeyCheck := encoded.data, pending.Refusal != nil
	if batch.message == nil && !isKeyCheck {
		data = pending.copyRequest(data)
	} else {
		pending.freeCopy()
	}
	failure := s.decodeAppend(data, encoded.appendSummary, pending)
	if failure == nil && !isKeyCheck {
		failure = s.checkAfterRequestID(pending, tenant)
	}
	if failure != nil {
		pending.Finish(failure, batch.now)
		pending.recycle()
		return failure
	}
	if isKeyCheck {
		s.recordRefusal(encoded)
		pending.firstRecord[0], pending.Records = nil, pending.firstRecord[:0]
	} else {
		pending.AfterRequestID, pending.message = s.request.AfterRequestId, batch.message
		pending.SelectPipeline(&tenant.pipeline)
		batch.referenceCount++
	}
	pending.TenantID, pending.Sink, pending.stream, pending.tenant = tenant.id, pending, s.stream, tenant
	pending.costBytes, pending.streamBytes = int32(costBytes), tenant.unansweredBytes.Add(int32(costBytes))
	pending.LogEpoch = omitAmbiguousEpoch(encoded.tenantID, pending.LogEpoch, tenant.ambiguousEpoch)
	pending.isByName = s.stream.caller.isAddressedByName(encoded.tenantID)
	s.admitted = append(s.admitted, &pending.Append)
	return nil
}

// awaitKeyCheck reports whether it has acquired a key check of account. It does not stop a stream that other tenants share.
func (s *appendSubmitter) awaitKeyCheck(batch *submission, account *tenantlimit.Account) bool {
	if account != s.stream.caller.account || batch.collector != nil {
		return false
	}
	if batch.now >= s.waitPeriodEndTime {
		s.waitPeriodEndTime, s.remainingWaitTime = batch.now+time.Second, s.server.limiter.MaxStreamWaitTime
	}
	// The windows of many waiting streams must leave tenantlimit.UnreadBytes to the calls of other tenants.
	if s.remainingWaitTime <= 0 || !account.GetHolder(tenantlimit.UnreadBytes).HasHeadroom() {
		return false
	}
	release, failure := s.stream.caller.stream.reserveWindow(account, streamWindowBytes)
	if failure != nil {
		return false
	}
	defer release()
	s.finishSubmission(batch) // Its appends may hold the key checks.
	batch.referenceCount = 0
	ctx, cancel := context.WithTimeout(s.ctx, s.remainingWaitTime)
	defer cancel()
	startTime := tenantlimit.ReadClock()
	err := account.GetHolder(tenantlimit.KeyChecks).Acquire(ctx, 1)
	batch.now = tenantlimit.ReadClock()
	s.remainingWaitTime -= batch.now - startTime
	return err == nil
}

// decodeAppend validates data and fills pending, whose records then alias it.
func (s *appendSubmitter) decodeAppend(data []byte, summary appendSummary, pending *streamAppend) *fairlogv1.Failure {
	s.timestamp = timestamppb.Timestamp{}
	s.request = fairlogv1.AppendRequest{Records: pending.firstRecord[:0], FirstSentTime: &s.timestamp}
	if summary.recordCount > 1 && summary.recordCount <= fairlogv1.MaxRecordCount {
		s.request.Records = make([][]byte, 0, summary.recordCount)
	}
	if failure := decodeAppend(data, summary, &s.request); failure != nil {
		return failure
	}
	if s.stream.caller.NodeID != 0 {
		if failure := s.server.checkRevocation(s.request.ForwardedTokenId); failure != nil {
			return failure
		}
	}
	pending.Key, pending.AfterKey = pending.keyBuffer[:0], pending.afterKeyBuffer[:0]
	if s.request.Trace {
		pending.Trace = new(fairlogv1.AppendTrace)
	}
	isBulk, failure := convertAppend(&s.request, &pending.Append.Append)
	if isBulk {
		return newPointCostRefusal()
	}
	return failure
}

func newPointCostRefusal() *fairlogv1.Failure {
	return newTooLarge("AppendStream takes point appends, which cost at most %d: use Upload or Append", fairlogv1.MaxPointCost)
}

// refuseOversized answers an append of which only the summary was kept.
func (s *appendSubmitter) refuseOversized(encoded *encodedAppend) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refuseAppend(encoded, newPointCostRefusal())
	s.finishSubmission(new(submission))
}

// checkAfterRequestID refuses an append whose after_request_id is invalid, or may not have reached the engine.
func (s *appendSubmitter) checkAfterRequestID(pending *streamAppend, tenant *streamTenant) *fairlogv1.Failure {
	switch afterID := s.request.AfterRequestId; {
	case afterID == 0:
	case afterID >= pending.RequestID || pending.AfterKey == nil:
		return newInvalidArgument("after_request_id is %d: it requires after_key, and must be below request_id %d",
			afterID, pending.RequestID)
	case afterID <= tenant.lastRefusedID:
		return fairlogv1.NewRefusal(fairlogv1.Reason_PREDECESSOR_MISSING, "after_request_id or a later request was refused")
	}
	return nil
}

func (s *appendSubmitter) refuseAppend(encoded *encodedAppend, failure *fairlogv1.Failure) {
	s.recordRefusal(encoded)
	s.refusals = append(s.refusals, streamRefusal{encoded.requestID, failure})
}

// recordRefusal breaks the pipeline of the append's tenant, and of no other.
func (s *appendSubmitter) recordRefusal(encoded *encodedAppend) {
	s.lastRefusedID = max(s.lastRefusedID, encoded.requestID)
	if tenant := s.tenants[string(encoded.tenantName)]; tenant != nil {
		tenant.lastRefusedID = max(tenant.lastRefusedID, encoded.requestID)
	}
}

// findTenant is lookUpTenant with a cache that each metadata change invalidates.
func (s *appendSubmitter) findTenant(encoded *encodedAppend, metadataVersion uint64) (*streamTenant, *fairlogv1.Failure) {
	cached := s.findCachedTenant(encoded.tenantName)
	if cached != nil && cached.metadataVersion == metadataVersion && (encoded.tenantID == 0 || encoded.tenantID == cached.id) {
		cached.isUsed = true
		return cached, nil
	}
	tenant, failure := s.server.lookUpTenant(s.stream.caller, string(encoded.tenantName), encoded.tenantID)
	if failure != nil {
		return nil, failure
	}
	if account := s.server.limiter.GetAccount(tenant.Id); cached == nil || cached.account != account {
		if len(s.tenants) >= maxCachedTenantCount {
			clear(s.tenants)
		}
		// The copies of the names share cache lines.
		cached = &streamTenant{name: strings.Clone(tenant.Name), id: tenant.Id, account: account, lastRefusedID: s.lastRefusedID}
		cached.pipeline.HasOneClient = s.stream.caller.NodeID == 0
		s.tenants[cached.name] = cached
		if s.soleTenant.Store(nil); len(s.tenants) == 1 {
			s.soleTenant.Store(cached)
		}
	}
	cached.metadataVersion, cached.ambiguousEpoch = metadataVersion, metadata.GetAmbiguousLogEpoch(tenant)
	cached.isUsed = true
	return cached, nil
}

// findCachedTenant avoids the map's three dependent cache misses on the stream of one tenant.
func (s *appendSubmitter) findCachedTenant(name []byte) *streamTenant {
	if sole := s.soleTenant.Load(); sole != nil && sole.name == string(name) {
		return sole
	}
	return s.tenants[string(name)]
}

func (s *appendSubmitter) evictIdleTenants(now time.Duration) {
	if now < s.evictionTime {
		return
	}
	s.evictionTime = now + tenantEvictionPeriod
	for name, tenant := range s.tenants {
		if !tenant.isUsed && tenant.unansweredBytes.Load() == 0 {
			delete(s.tenants, name)
			s.soleTenant.Store(nil)
		}
		tenant.isUsed = false
	}
}

// parkAppend holds a copy of the append until a metadata update that starts later has ended.
func (s *appendSubmitter) parkAppend(encoded *encodedAppend) *fairlogv1.Failure {
	holder := s.stream.caller.account.GetHolder(tenantlimit.MessageBytes)
	if !holder.TryAcquire(len(encoded.data) + parkedOverheadBytes) {
		return newUnavailable("too many appends are waiting for the lookup of unknown tenants")
	}
	parked := encodedAppend{bytes.Clone(encoded.data), encoded.appendSummary}
	parked.tenantName = bytes.Clone(encoded.tenantName)
	s.parked = append(s.parked, parked)
	s.parkedNames[string(encoded.tenantName)] = true
	if !s.isSyncing.Swap(true) {
		go s.retryParked()
	}
	return nil
}

// retryParked updates the metadata and handles the parked appends again, until none is left.
func (s *appendSubmitter) retryParked() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.parked) > 0 {
		syncedCount := len(s.parked)
		s.mutex.Unlock()
		s.stream.caller.awaitMissingTenantWork(s.ctx, tenantlimit.MessageBytes, syncedCount, tenantlimit.MessageWork)
		syncFailure := s.server.syncMetadata(s.ctx)
		s.mutex.Lock()

		parked := s.parked
		s.parked = nil
		clear(s.parkedNames)
		batch := s.startSubmission(nil)
		batch.syncFailure = syncFailure
		for index := range parked {
			s.stream.caller.account.Release(tenantlimit.MessageBytes, len(parked[index].data)+parkedOverheadBytes)
			batch.isSynced = index < syncedCount
			s.addAppend(&batch, &parked[index])
		}
		s.finishSubmission(&batch)
	}
	s.admitted, s.refusals = nil, nil
	s.isSyncing.Store(false)
}
