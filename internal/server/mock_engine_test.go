package server

import (
	"bytes"
	"context"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/usage"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// mockCluster is the state of all mock engines, which share one event loop.
type mockCluster struct {
	deletedEndOffset uint64 // Of each deleted tenant.

	leaderNodeID uint32
	// lateSuccessorID, unless 0, leads after a transfer that times out.
	lateSuccessorID uint32
	engines         []*mockEngine
	commands        []*metadatapb.Command
	logs            map[uint64][]record.Append
	subscriptions   map[nodeapi.Subscriber]nodeapi.SubscribeRequest
	// intercept may take over an append that a node receives.
	intercept func(nodeID uint32, request *nodeapi.Append) bool
}

// mockEngine is an in-memory nodeapi.Engine and its one nodeapi.Shard. Its metadata changes only when it proposes or syncs.
type mockEngine struct {
	nodeapi.ConsumerStore // Nil. The tests of consumers use real engines.

	nodeapi.Restorer
	*mockCluster
	loop              eventloop.Loop
	nodeID            uint32
	metadata          *metadata.State
	appliedCount      int
	uploads           map[*nodeapi.Append][]byte
	syncFailure       *fairlogv1.Failure
	isSyncStalled     bool // SyncMetadata never answers.
	chunkSizes        []int
	throttledCount    int
	isSlow            bool
	keyFailure        *fairlogv1.Failure // Answers every key query, if set.
	interceptTrim     func(done func(uint64, *fairlogv1.Failure))
	interceptTransfer func()      // Runs instead of a transfer, which is never answered.
	startOffset       uint64      // Of every log.
	readAnswers       chan func() // Receives the answer of each read instead of its caller, if set.
}

func (e *mockEngine) GetLoop() eventloop.Loop { return e.loop }

func (e *mockEngine) GetShardIndex(uint32) int { return 0 }

func (e *mockEngine) checkLeader() *fairlogv1.Failure {
	if e.nodeID == e.leaderNodeID {
		return nil
	}
	failure := fairlogv1.NewRefusal(fairlogv1.Reason_NOT_LEADER, "node %d is a follower", e.nodeID)
	failure.GroupId, failure.LeaderNodeId = 1, e.leaderNodeID
	return failure
}

func (c *mockCluster) getEndOffset(tenantID uint64) uint64 {
	if log := c.logs[tenantID]; len(log) > 0 {
		return log[len(log)-1].GetEndOffset()
	}
	return 0
}

func (c *mockCluster) findKey(tenantID uint64, key []byte) *record.Append {
	for index, stored := range c.logs[tenantID] {
		if bytes.Equal(stored.Key, key) {
			return &c.logs[tenantID][index]
		}
	}
	return nil
}

func failAppend(request *nodeapi.Append, failure *fairlogv1.Failure) {
	request.Sink.CompleteAppend(request, nodeapi.AppendResult{Failure: failure})
}

func (e *mockEngine) SubmitAppends(requests ...*nodeapi.Append) {
	for _, request := range requests {
		e.submitAppend(request)
	}
}

func (e *mockEngine) submitAppend(request *nodeapi.Append) {
	if e.intercept != nil && e.intercept(e.nodeID, request) {
		return
	}
	switch stored := e.findKey(request.TenantID, request.Key); {
	case e.checkLeader() != nil:
		failAppend(request, e.checkLeader())
	case stored != nil && stored.Digest != request.Digest:
		failAppend(request, fairlogv1.NewRefusal(fairlogv1.Reason_KEY_CONFLICT, "different records"))
	case stored != nil:
		request.Sink.CompleteAppend(request, nodeapi.AppendResult{FirstOffset: stored.FirstOffset, RecordCount: stored.RecordCount, Duplicate: true})
	case request.Refusal != nil:
		e.throttledCount++
		failAppend(request, request.Refusal)
	case request.Records != nil:
		e.storeAppend(request, record.EncodeBody(nil, request.Records))
	default:
		e.uploads[request] = []byte{}
		request.Sink.GrantBytes(request, min(request.BodyBytes, fairlogv1.MaxChunkBytes))
	}
}

func (c *mockCluster) storeAppend(request *nodeapi.Append, body []byte) {
	stored := record.Append{
		CommitTime: time.Now().UnixNano(), Digest: request.Digest, FirstOffset: c.getEndOffset(request.TenantID),
		RecordCount: request.RecordCount, BodyBytes: request.BodyBytes, Key: bytes.Clone(request.Key), Headers: request.Headers, Body: body,
	}
	if _, _, err := record.Decode(append(stored.EncodeEnvelope(nil), body...)); err != nil {
		panic(err)
	}
	c.logs[request.TenantID] = append(c.logs[request.TenantID], stored)
	defer c.publishAppend(request.TenantID, stored, request.Records == nil)
	request.Sink.CompleteAppend(request, nodeapi.AppendResult{FirstOffset: stored.FirstOffset, RecordCount: stored.RecordCount})
}

// mockLogEpoch is that of every log.
const mockLogEpoch = metadata.FirstLogEpoch

func (c *mockCluster) publishAppend(tenantID uint64, stored record.Append, isBulk bool) {
	encoded := append(stored.EncodeEnvelope(nil), stored.Body...)
	c.endSubscriptions(func(subscriber nodeapi.Subscriber, request nodeapi.SubscribeRequest) bool {
		return request.TenantID == tenantID && (isBulk || request.LogEpoch != mockLogEpoch || !subscriber.AcceptAppends(encoded, nil))
	})
}

func (c *mockCluster) endSubscriptions(isEnded func(nodeapi.Subscriber, nodeapi.SubscribeRequest) bool) {
	for subscriber, request := range c.subscriptions {
		if isEnded(subscriber, request) {
			delete(c.subscriptions, subscriber)
			subscriber.EndSubscription()
		}
	}
}

func (e *mockEngine) AddChunk(request *nodeapi.Append, buffer *bufferpool.Buffer) {
	defer buffer.Release()
	chunk := buffer.Data
	body, ok := e.uploads[request]
	if !ok {
		return
	}
	e.chunkSizes = append(e.chunkSizes, len(chunk))
	if body = append(body, chunk...); len(body) < int(request.BodyBytes) {
		e.uploads[request] = body
		request.Sink.GrantBytes(request, min(request.BodyBytes, uint32(len(body))+fairlogv1.MaxChunkBytes))
		return
	}
	delete(e.uploads, request)
	e.storeAppend(request, body)
}

func (e *mockEngine) CancelAppend(request *nodeapi.Append) {
	if _, ok := e.uploads[request]; ok {
		delete(e.uploads, request)
		failAppend(request, fairlogv1.NewRefusal(fairlogv1.Reason_TIMEOUT, "canceled"))
	}
}

func (e *mockEngine) CountThrottled(_, appendCount uint64) { e.throttledCount += int(appendCount) }

func (e *mockEngine) QueryKey(query nodeapi.KeyQuery, done func(*fairlogv1.KeyResponse, *fairlogv1.Failure)) {
	switch stored := e.findKey(query.TenantID, query.Key); {
	case e.keyFailure != nil:
		done(nil, e.keyFailure)
	case e.checkLeader() != nil:
		done(nil, e.checkLeader())
	case stored != nil:
		done(&fairlogv1.KeyResponse{State: fairlogv1.KeyResponse_STORED, FirstOffset: stored.FirstOffset, RecordCount: stored.RecordCount}, nil)
	case query.Resolve:
		done(&fairlogv1.KeyResponse{State: fairlogv1.KeyResponse_NOT_STORED, FenceToken: 7}, nil)
	default:
		done(&fairlogv1.KeyResponse{State: fairlogv1.KeyResponse_NOT_FOUND}, nil)
	}
}

func (e *mockEngine) Read(request nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) {
	result, failure := nodeapi.ReadResult{EndOffset: e.getEndOffset(request.TenantID), LogEpoch: mockLogEpoch}, e.checkLeader()
	if failure == nil && request.Offset > result.EndOffset {
		failure = fairlogv1.NewRefusal(fairlogv1.Reason_OFFSET_OUT_OF_RANGE, "above the end")
	}
	sizeBytes := 0
	for _, stored := range e.logs[request.TenantID] {
		if stored.GetEndOffset() > request.Offset {
			if sizeBytes += len(stored.Body); sizeBytes > request.MaxBytes && len(result.Appends) > 0 {
				break
			}
			result.Appends = append(result.Appends, stored)
		}
	}
	if e.readAnswers != nil {
		e.readAnswers <- func() { done(result, failure) }
		return
	}
	done(result, failure)
}

func (e *mockEngine) Subscribe(request nodeapi.SubscribeRequest, subscriber nodeapi.Subscriber) func() {
	if e.checkLeader() != nil || request.Offset != e.getEndOffset(request.TenantID) {
		subscriber.EndSubscription()
	} else {
		e.subscriptions[subscriber] = request
	}
	return func() { delete(e.subscriptions, subscriber) }
}

func (e *mockEngine) Trim(request nodeapi.TrimRequest, done func(uint64, *fairlogv1.Failure)) {
	if e.interceptTrim != nil {
		e.interceptTrim(done)
		return
	}
	offset := request.Offset
	done(offset, e.checkLeader())
}

func (e *mockEngine) CheckDeletion(
	tenantID uint64, request *fairlogv1.CheckDeletionRequest, done func(*fairlogv1.CheckDeletionResponse, *fairlogv1.Failure),
) {
	done(&fairlogv1.CheckDeletionResponse{
		StartOffset: e.startOffset, EndOffset: e.getEndOffset(tenantID), DeletedRecordCount: max(request.TrimOffset, e.startOffset) - e.startOffset,
	}, e.checkLeader())
}

func (e *mockEngine) GetAnnouncedShareRate(uint64) uint64 { return 0 }

func (e *mockEngine) SetUsageSink(func(usage.Period)) {}

func (e *mockEngine) FlushUsage() {}

func (e *mockEngine) GetTenantUsage(tenantID uint64) (*fairlogv1.TenantUsage, *fairlogv1.Failure) {
	if failure := e.checkLeader(); failure != nil {
		return nil, failure
	}
	return &fairlogv1.TenantUsage{EndOffset: e.getEndOffset(tenantID)}, nil
}

func (e *mockEngine) applyCommands() (failure *fairlogv1.Failure) {
	for ; e.appliedCount < len(e.commands); e.appliedCount++ {
		failure = e.metadata.Apply(e.metadata.GetVersion()+1, e.commands[e.appliedCount])
	}
	return failure
}

func (e *mockEngine) ProposeMetadata(command *metadatapb.Command, done func(*fairlogv1.Failure)) {
	e.commands = append(e.commands, command)
	failure := e.applyCommands()
	if tombstone := e.metadata.GetTombstone(command.GetDeleteTenant().GetName()); tombstone != nil {
		completion := &metadatapb.CompleteDeletions{TenantIds: []uint64{tombstone.TenantId}, EndOffsets: []uint64{e.deletedEndOffset}}
		e.ProposeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_CompleteDeletions{CompleteDeletions: completion}}, done)
		return
	}
	done(failure)
}

func (e *mockEngine) SyncMetadata(done func(*fairlogv1.Failure)) {
	if e.isSyncStalled {
		return
	}
	if e.syncFailure == nil {
		e.applyCommands()
	}
	done(e.syncFailure)
}

func (e *mockEngine) GetLeader(uint32) uint32 { return e.leaderNodeID }

func (e *mockEngine) TransferLeader(_, nodeID uint32, done func(*fairlogv1.Failure)) {
	if e.interceptTransfer != nil {
		e.interceptTransfer()
		return
	}
	failure := e.checkLeader()
	if failure == nil && e.lateSuccessorID != 0 {
		nodeID, failure = e.lateSuccessorID, fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "the transfer has not ended")
	}
	if failure.GetOutcome() != fairlogv1.Outcome_NOT_STORED {
		e.leaderNodeID = nodeID
		e.endSubscriptions(func(nodeapi.Subscriber, nodeapi.SubscribeRequest) bool { return true })
	}
	done(failure)
}

func (e *mockEngine) RankTenants(done func()) { done() }

func (e *mockEngine) GetReport() *fairlogv1.NodeReport {
	report := &fairlogv1.NodeReport{NodeId: e.nodeID, DiskId: e.metadata.GetNode(e.nodeID).GetDiskId(), Ready: true, Disk: &fairlogv1.DiskReport{Slow: e.isSlow}}
	report.MaxFormatVersion = metadata.MaxFormatVersion
	for _, group := range e.metadata.GetGroups() {
		replica := &fairlogv1.ReplicaReport{GroupId: group.Id, Role: "follower", LeaderNodeId: e.leaderNodeID, Term: 1}
		for _, replicaID := range group.MemberReplicas {
			if metadata.GetNodeID(replicaID) == e.nodeID {
				replica.ReplicaId = replicaID
			}
		}
		if e.nodeID == e.leaderNodeID {
			replica.Role = "leader"
			for _, engine := range e.engines {
				replica.Progress = append(replica.Progress, &fairlogv1.ProgressReport{NodeId: engine.nodeID, Voter: true, Reachable: true})
			}
		}
		report.Replicas = append(report.Replicas, replica)
	}
	return report
}

func (e *mockEngine) Shutdown(done func()) { done() }

func (e *mockEngine) ConfirmDisk(bool) ([]uint32, *fairlogv1.Failure) { return nil, nil }

func (e *mockEngine) RecoverGroups(_ context.Context, _ *metadatapb.RecoverGroups, done func(*fairlogv1.Failure)) {
	done(nil)
}

func (e *mockEngine) AllowSingleVoter(done func(*fairlogv1.Failure)) { done(nil) }

func (e *mockEngine) PrepareAppends(...*nodeapi.Append) {}

func (e *mockEngine) ListOmittedChanges(*metadata.State) []*fairlogv1.OmittedChange { return nil }

func (e *mockEngine) SalvageMetadata(*metadatapb.RecoverGroups) *metadata.State { return e.metadata }
