package server

import (
	"cmp"
	"context"
	"crypto/subtle"
	"slices"
	"strconv"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

const (
	// maxEnvelopeBytes and maxStoredAppendBytes exceed those sizes of any valid append.
	maxEnvelopeBytes     = 2 * (fairlogv1.MaxHeaderBytes + fairlogv1.MaxAppendStreamCount*fairlogv1.MaxStreamNameBytes)
	maxStoredAppendBytes = maxEnvelopeBytes + fairlogv1.MaxPayloadBytes + fairlogv1.MaxRecordCount*maxLengthPrefixBytes
	// restoreBatchBytes is the size at which a batch waits for the running step.
	restoreBatchBytes = 2 << 20
	// maxClusterStateBytes exceeds the size of any valid RestoreClusterState.
	maxClusterStateBytes = 128 * metadata.MaxRestoredEntryCount
	// maxRestoredPosition bounds the offsets, byte positions and commit times of a restored log, so that none overflows later.
	maxRestoredPosition = 1 << 62
)

func (s clusterService) ListDeletions(
	ctx context.Context, request *fairlogv1.ListDeletionsRequest,
) (*fairlogv1.ListDeletionsResponse, error) {
	if failure := requireAdmin(ctx, "list_deletions", ""); failure != nil {
		return nil, newStatusError(failure)
	}
	version, err := strconv.ParseUint("0"+request.PageToken, 10, 64)
	if err != nil {
		return nil, newStatusError(newInvalidArgument("page_token is %.32q, expected a next_page_token", request.PageToken))
	}
	if failure := s.syncMetadata(ctx); failure != nil {
		return nil, newStatusError(failure)
	}
	response := new(fairlogv1.ListDeletionsResponse)
	if response.Deletions, version = s.metadata.ListDeletions(request.Name, version, maxPageSize); version != 0 {
		response.NextPageToken = strconv.FormatUint(version, 10)
	}
	findObstacle := sync.OnceValue(func() string { return s.findArchiveObstacle(ctx) })
	for _, deletion := range response.Deletions {
		if deletion.ArchivePending {
			deletion.ArchiveObstacle = findObstacle()
		}
	}
	return response, nil
}

// findArchiveObstacle returns Deletion.ArchiveObstacle, which is empty unless the metadata leader reports one.
func (s clusterService) findArchiveObstacle(ctx context.Context) string {
	view, failure := s.collectView(ctx)
	if failure != nil {
		return ""
	}
	report := view.reports[view.leaders[metadata.GroupID].nodeID].GetArchive()
	return cmp.Or(report.GetError(), report.GetErasureObstacle())
}

func (s clusterService) RestoreTenant(ctx context.Context, request *fairlogv1.RestoreTenantRequest) (*fairlogv1.Tenant, error) {
	if failure := requireAdmin(ctx, "start_restore", ""); failure != nil {
		return nil, newStatusError(failure)
	}
	if failure := s.syncMetadata(ctx); failure != nil {
		return nil, newStatusError(failure)
	}
	if len(request.ClusterState) > 0 {
		if failure := s.restoreClusterState(ctx, request.ClusterState); failure != nil {
			return nil, newStatusError(failure)
		}
		return new(fairlogv1.Tenant), nil
	}
	start := &metadatapb.StartRestore{Tenant: new(metadatapb.Tenant), NextId: request.NextId}
	if len(request.Tenant) > maxJSONBytes || start.Tenant.UnmarshalVT(request.Tenant) != nil {
		return nil, newStatusError(newInvalidArgument("tenant has %d bytes that are not an entry of a catalog",
			len(request.Tenant)))
	}
	return s.changeTenant(ctx, start.Tenant.Name,
		&metadatapb.Command{Operation: &metadatapb.Command_StartRestore{StartRestore: start}})
}

func (s *Server) restoreClusterState(ctx context.Context, encoded []byte) *fairlogv1.Failure {
	state := new(metadatapb.RestoreClusterState)
	if len(encoded) > maxClusterStateBytes || state.UnmarshalVT(encoded) != nil {
		return newInvalidArgument("cluster_state has %d bytes that are not a part of a catalog", len(encoded))
	}
	if failure := s.checkArchivedRetirements(state.RetiredKeyIds); failure != nil {
		return failure
	}
	ownSecret := s.options.Keys.GetRing().GetActiveKey().GetHashSecret()
	hasSameKey := subtle.ConstantTimeCompare(state.HashSecret, ownSecret[:]) == 1
	if !hasSameKey || !s.metadata.HasFormatVersion(metadata.FormatVersion5) {
		state.RetiredKeyIds = nil
	}
	if state.HashSecret, state.TokenSuspension = nil, nil; hasSameKey { // The archived cluster's tokens are valid here.
		state.TokenSuspension = s.newTokenSuspension(ctx)
	}
	return s.proposeCommand(ctx, &metadatapb.Command{Operation: &metadatapb.Command_RestoreClusterState{RestoreClusterState: state}})
}

// restoreStream is one RestoreLog call.
type restoreStream struct {
	server   *Server
	ctx      context.Context
	tenantID uint64
	result   nodeapi.RestoreResult // Of the last runStep.

	// batch has the appends that arrive while runningStep, if it is not nil, commits the previous ones.
	batch       []record.Append
	batchBytes  int
	runningStep chan *fairlogv1.Failure

	partialAppend []byte
	reservedBytes int // Of tenantlimit.BulkBytes.
}

func (s clusterService) RestoreLog(call fairlogv1.ClusterService_RestoreLogServer) error {
	if failure := requireAdmin(call.Context(), "restore_log", ""); failure != nil {
		return newStatusError(failure)
	}
	r := &restoreStream{server: s.Server, ctx: call.Context()}
	defer r.reserveMemory(0)
	for isFirst := true; !r.result.IsFilled; isFirst = false {
		request, err := call.Recv()
		if err != nil {
			return err
		}
		handle := r.handleRequest
		if isFirst {
			handle = r.openLog
		}
		failure := handle(request)
		if failure == nil && r.result.IsFilled {
			failure = r.finishRestore()
		}
		if failure != nil {
			return newStatusError(failure)
		}
		if isFirst || r.result.IsFilled {
			if err := call.Send(&fairlogv1.RestoreLogResponse{EndOffset: r.result.EndOffset,
				Complete: r.result.IsFilled, FormatVersion: s.metadata.GetFormatVersion()}); err != nil {
				return err
			}
		}
	}
	return nil
}

// reserveMemory replaces the stream's reservation.
func (r *restoreStream) reserveMemory(sizeBytes int) (failure *fairlogv1.Failure) {
	account := getCaller(r.ctx).account
	if r.reservedBytes != sizeBytes && r.reservedBytes > 0 {
		account.Release(tenantlimit.BulkBytes, r.reservedBytes)
		r.reservedBytes = 0
	}
	if r.reservedBytes != sizeBytes {
		if failure = account.Acquire(r.ctx, tenantlimit.BulkBytes, sizeBytes); failure == nil {
			r.reservedBytes = sizeBytes
		}
	}
	return failure
}

func (r *restoreStream) openLog(request *fairlogv1.RestoreLogRequest) *fairlogv1.Failure {
	if failure := r.server.syncMetadata(r.ctx); failure != nil {
		return failure
	}
	r.tenantID = request.TenantId
	switch tenant := r.server.metadata.GetTenant(r.tenantID); {
	case tenant.GetOrigin() == nil:
		return fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_NOT_FOUND, "tenant_id %d is not that of a restored tenant", r.tenantID)
	case !metadata.IsRestoring(tenant):
		r.result = nodeapi.RestoreResult{EndOffset: metadata.GetRestoredLog(tenant).GetEndOffset(), IsFilled: true}
		return nil
	}
	return r.runStep(nodeapi.RestoreStep{})
}

func (r *restoreStream) commitStep(step nodeapi.RestoreStep) (nodeapi.RestoreResult, *fairlogv1.Failure) {
	if failure := r.server.checkStream(getCaller(r.ctx)); failure != nil {
		return nodeapi.RestoreResult{}, failure
	}
	step.TenantID = r.tenantID
	return callTenantShard(r.ctx, r.server, r.tenantID, func(shard nodeapi.Shard, done func(nodeapi.RestoreResult, *fairlogv1.Failure)) {
		shard.RestoreLog(step, done)
	})
}

// startBatch waits for runningStep, and then makes batch the running one, unless it is empty.
func (r *restoreStream) startBatch() (failure *fairlogv1.Failure) {
	if r.runningStep != nil {
		failure, r.runningStep = <-r.runningStep, nil
	}
	if failure == nil && len(r.batch) > 0 {
		step, finished := nodeapi.RestoreStep{Appends: r.batch}, make(chan *fairlogv1.Failure, 1)
		r.batch, r.batchBytes, r.runningStep = make([]record.Append, 0, len(r.batch)), 0, finished
		go func() {
			_, failure := r.commitStep(step)
			finished <- failure
		}()
	}
	return failure
}

// runStep commits step after all earlier appends.
func (r *restoreStream) runStep(step nodeapi.RestoreStep) (failure *fairlogv1.Failure) {
	for failure == nil && (r.runningStep != nil || len(r.batch) > 0) {
		failure = r.startBatch()
	}
	if failure == nil {
		r.result, failure = r.commitStep(step)
	}
	return failure
}

func (r *restoreStream) handleRequest(request *fairlogv1.RestoreLogRequest) *fairlogv1.Failure {
	switch {
	case len(request.Appends) > 0:
		return r.addAppends(request.Appends)
	case len(r.partialAppend) > 0:
		return newInvalidArgument("appends ended %d bytes into an append", len(r.partialAppend))
	case len(request.KeyPage) > 0:
		if len(request.KeyPage) > fairlogv1.MaxChunkBytes || keyindex.ValidatePage(request.KeyPage) != nil {
			return newInvalidArgument("key_page has %d bytes that are not a page of keys", len(request.KeyPage))
		}
		if keyindex.IsStreamsPage(request.KeyPage) {
			if failure := metadata.CheckStreamFormat(r.server.metadata.GetFormatVersion()); failure != nil {
				return failure
			}
		}
		return r.runStep(nodeapi.RestoreStep{KeyPage: request.KeyPage})
	}
	log, err := groupstate.DecodeLog(request.Log, request.Ages)
	if err != nil {
		return newInvalidArgument("log or ages is malformed: %v", err)
	}
	if failure := cmp.Or(checkRestoredPosition("the log's start", log.Start.Offset, log.Start.Byte, log.Start.PreviousCommitTime),
		checkRestoredPosition("the log's end", log.EndOffset, log.EndByte, log.FirstTime, log.LastTime, log.KeyHorizon)); failure != nil {
		return failure
	}
	if err := log.Consumers.Validate(maxRestoredPosition); err != nil {
		return newInvalidArgument("the log has malformed consumers: %v", err)
	}
	if failure := metadata.CheckRestoredLogFormat(r.server.metadata.GetFormatVersion()); failure != nil && log.NeedsFormatVersion5() {
		return failure
	}
	return r.runStep(nodeapi.RestoreStep{Log: log})
}

func checkRestoredPosition(subject string, offset, bytePosition uint64, commitTimes ...int64) *fairlogv1.Failure {
	if max(offset, bytePosition) > maxRestoredPosition || slices.Min(commitTimes) < 0 || slices.Max(commitTimes) > maxRestoredPosition {
		return newInvalidArgument("%s has offset %d, byte position %d and the commit times %v, expected each from 0 to %d",
			subject, offset, bytePosition, commitTimes, uint64(maxRestoredPosition))
	}
	return nil
}

// addAppends starts to store the appends that data completes. A later request can get their failure.
func (r *restoreStream) addAppends(data []byte) *fairlogv1.Failure {
	if len(r.partialAppend) > 0 {
		data = append(r.partialAppend, data...)
	}
	neededBytes := maxRequestBytes
	for len(data) > 0 {
		stored, envelopeBytes, err := record.DecodeEnvelope(data)
		if err != nil && len(data) < maxEnvelopeBytes {
			break
		}
		sizeBytes := envelopeBytes + int(stored.BodyBytes)
		isWellFormed := err == nil && sizeBytes == stored.GetStoredSize() && stored.BodyBytes > 0 && stored.CommitTime > 0
		isWithinLimits := sizeBytes <= maxStoredAppendBytes && envelopeBytes <= maxEnvelopeBytes &&
			stored.RecordCount <= fairlogv1.MaxRecordCount
		if !isWellFormed || !isWithinLimits || len(r.batch) > 0 && stored.FirstOffset < r.batch[len(r.batch)-1].GetEndOffset() {
			return newInvalidArgument("the append with offset %d is malformed or not consecutive", stored.FirstOffset)
		}
		if neededBytes = max(neededBytes, sizeBytes); sizeBytes > len(data) {
			break
		}
		stored.Body, data = data[envelopeBytes:sizeBytes], data[sizeBytes:]
		if failure := newBodyVerifier(stored.RecordCount, stored.BodyBytes, stored.Digest).addChunk(stored.Body); failure != nil {
			return failure
		}
		if failure := r.addAppend(&stored); failure != nil {
			return failure
		}
	}
	r.partialAppend = data
	if failure := r.reserveMemory(neededBytes + 2*restoreBatchBytes); failure != nil {
		return failure
	}
	if isCommitting := r.runningStep != nil && len(r.runningStep) == 0; isCommitting && r.batchBytes < restoreBatchBytes {
		return nil
	}
	hasLargeAppend := neededBytes > maxRequestBytes
	if failure := r.startBatch(); failure != nil || !hasLargeAppend {
		return failure
	}
	return r.startBatch() // The reservation covers only one large append, so the next waits for its commit.
}

// addAppend adds stored to the batch. The appends of a step are consecutive, so a gap of trimmed ones ends the batch.
func (r *restoreStream) addAppend(stored *record.Append) *fairlogv1.Failure {
	failure := checkRestoredPosition("an append", stored.FirstOffset, stored.FirstByte, stored.CommitTime)
	if stored.HasStreams() {
		failure = cmp.Or(failure, metadata.CheckStreamFormat(r.server.metadata.GetFormatVersion()), checkRestoredStreams(stored))
	}
	if stored.HasDigestedStreams() {
		failure = cmp.Or(failure, metadata.CheckRestoredLogFormat(r.server.metadata.GetFormatVersion()))
	}
	if failure == nil && len(r.batch) > 0 && !isConsecutive(stored, &r.batch[len(r.batch)-1]) {
		failure = r.startBatch()
	}
	if failure == nil {
		r.batch, r.batchBytes = append(r.batch, *stored), r.batchBytes+stored.GetStoredSize()
	}
	return failure
}

func checkRestoredStreams(stored *record.Append) *fairlogv1.Failure {
	ranges, _, err := stored.DecodeStreams(nil)
	isValid := err == nil && stored.RecordCount <= fairlogv1.MaxStreamRecordCount
	for _, r := range ranges {
		isValid = isValid && fairlogv1.ValidateStreamName(string(r.Name)) == nil && r.FirstVersion <= maxRestoredPosition
	}
	if !isValid {
		return newInvalidArgument("the append with offset %d has malformed streams", stored.FirstOffset)
	}
	return nil
}

// isConsecutive reports whether stored starts at the end of previous.
func isConsecutive(stored, previous *record.Append) bool {
	return stored.FirstOffset == previous.GetEndOffset() && stored.FirstByte == previous.FirstByte+uint64(previous.GetStoredSize())
}

func (r *restoreStream) finishRestore() *fairlogv1.Failure {
	if !metadata.IsRestoring(r.server.metadata.GetTenant(r.tenantID)) {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.ctx, time.Minute)
	defer cancel()
	finish := &metadatapb.FinishRestore{
		TenantId: r.tenantID, StartOffset: r.result.StartOffset, EndOffset: r.result.EndOffset, LastTime: r.result.LastTime,
	}
	return r.server.proposeCommand(ctx, &metadatapb.Command{Operation: &metadatapb.Command_FinishRestore{FinishRestore: finish}})
}
