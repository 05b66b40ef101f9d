package server

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/sdk"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// A call for the consumers of many tenants is divided into batches of one group, which share a commit or a read barrier.
const (
	// consumerBatchSize bounds the requests of one event of a loop.
	consumerBatchSize = 64
	// maxConsumerBatchCount bounds the concurrent batches of a call.
	maxConsumerBatchCount = 64
	// consumerBatchTimeout limits the wait for one leader, which can be silent.
	consumerBatchTimeout = time.Second
)

// runBatches calls run for the batches of each group's entries, at most maxCount at a time, and waits for them.
func runBatches[Entry any](entriesByGroup map[uint32][]Entry, maxCount int, run func(groupID uint32, batch []Entry)) {
	var batches errgroup.Group
	batches.SetLimit(maxCount)
	for groupID, entries := range entriesByGroup {
		for batch := range slices.Chunk(entries, consumerBatchSize) {
			batches.Go(func() error {
				run(groupID, batch)
				return nil
			})
		}
	}
	_ = batches.Wait()
}

type consumerResult = fairlogv1.PutConsumersResponse_Result

// runLocalBatch starts count requests in one event of a group's shard, and returns their results and that shard's leader hint.
// start can still run after the return, if ctx has ended.
func (s *Server) runLocalBatch(
	ctx context.Context, groupID uint32, count int, start func(shard nodeapi.Shard, index int, done func(*fairlogv1.Consumer, *fairlogv1.Failure)),
) (results []*consumerResult, leaderNodeID uint32) {
	type answer struct {
		results      []*consumerResult
		leaderNodeID uint32
	}
	answered, failure := callShard(ctx, s, s.limiter.FindGroupInbox(groupID), func(shard nodeapi.Shard, done func(answer, *fairlogv1.Failure)) {
		collected, remainingCount := answer{make([]*consumerResult, count), shard.GetLeader(groupID)}, count
		for index := range count {
			start(shard, index, func(consumer *fairlogv1.Consumer, failure *fairlogv1.Failure) {
				collected.results[index] = &consumerResult{Consumer: consumer, Failure: failure}
				if remainingCount--; remainingCount == 0 {
					done(collected, nil)
				}
			})
		}
	})
	if failure != nil {
		return slices.Repeat([]*consumerResult{{Failure: failure}}, count), 0
	}
	return answered.results, answered.leaderNodeID
}

// batchedPut is one put of a PutConsumers call.
type batchedPut struct {
	request *fairlogv1.PutConsumerRequest
	result  **consumerResult
}

// putConsumers makes one attempt for each put, so that a group without a leader does not delay the response.
func (s *Server) putConsumers(ctx context.Context, request *fairlogv1.PutConsumersRequest) (*fairlogv1.PutConsumersResponse, *fairlogv1.Failure) {
	c := getCaller(ctx)
	if failure := c.requireScope(auth.ScopeConsume); failure != nil {
		return nil, failure
	}
	if len(request.Puts) > fairlogv1.MaxBatchedPutCount {
		return nil, newTooLarge("puts has %d elements: expected at most %d", len(request.Puts), fairlogv1.MaxBatchedPutCount)
	}
	awaitWork(ctx, time.Duration(len(request.Puts))*tenantlimit.RefusalWork)
	failure := s.checkConsumerFormat(ctx)
	if failure == nil && slices.ContainsFunc(request.Puts, func(put *fairlogv1.PutConsumerRequest) bool {
		_, failure := s.lookUpTenant(c, put.Tenant, put.TenantId)
		return isTenantMissing(failure)
	}) {
		failure = s.syncMetadata(ctx)
	}
	if failure != nil {
		return nil, failure
	}
	response, putsByGroup := &fairlogv1.PutConsumersResponse{Results: make([]*consumerResult, len(request.Puts))}, map[uint32][]batchedPut{}
	for index, put := range request.Puts {
		tenant, failure := s.lookUpTenant(c, put.Tenant, put.TenantId)
		if failure = cmp.Or(failure, fairlogv1.ValidateConsumerName(put.Name)); failure == nil {
			failure = s.preparePut(ctx, tenant, put)
		}
		if response.Results[index] = (&consumerResult{Failure: failure}); failure == nil {
			groupID := metadata.GetServingGroupID(tenant)
			putsByGroup[groupID] = append(putsByGroup[groupID], batchedPut{put, &response.Results[index]})
			if c.account.IsShared() {
				s.limiter.GetAccount(tenant.Id).ChargeWork(tenantlimit.UnstoredWork)
			}
		}
	}
	maxCount := maxConsumerBatchCount
	if !c.account.IsShared() { // All batches would reach one leader at once, and delay its other tenants.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, 2*consumerBatchTimeout)
		defer cancel()
		maxCount = 1
	}
	runBatches(putsByGroup, maxCount, func(groupID uint32, batch []batchedPut) { s.runPutBatch(ctx, groupID, batch) })
	return response, nil
}

func (s *Server) runPutBatch(ctx context.Context, groupID uint32, batch []batchedPut) {
	awaitWork(ctx, time.Duration(len(batch))*tenantlimit.UnstoredWork)
	ctx, cancel := context.WithTimeout(ctx, 2*consumerBatchTimeout)
	defer cancel()
	results, leaderHint := s.runLocalBatch(ctx, groupID, len(batch), func(shard nodeapi.Shard, index int, done func(*fairlogv1.Consumer, *fairlogv1.Failure)) {
		shard.ChangeConsumer(convertPut(batch[index].request), done)
	})
	var misrouted []batchedPut
	forwarded := new(fairlogv1.PutConsumersRequest)
	for index, put := range batch {
		failure := results[index].Failure
		if *put.result = results[index]; isMisrouted(failure) && getCaller(ctx).NodeID == 0 && failure.Outcome == fairlogv1.Outcome_NOT_STORED {
			misrouted, forwarded.Puts = append(misrouted, put), append(forwarded.Puts, put.request)
		}
	}
	if len(misrouted) == 0 {
		return
	}
	var response *fairlogv1.PutConsumersResponse
	var unknown *fairlogv1.Failure // No other node may then get the puts, because a creation could take effect twice.
	failure := s.callLeader(ctx, groupID, leaderHint, func(_ uint32, connection grpc.ClientConnInterface) (err error) {
		response, err = fairlogv1.NewLogServiceClient(connection).PutConsumers(ctx, forwarded)
		if failure := sdk.GetFailure(err); failure.GetOutcome() == fairlogv1.Outcome_UNKNOWN {
			unknown, err = failure, nil
		} else if err == nil && !slices.ContainsFunc(response.Results, isFromLeader) {
			return sdk.NewError(response.Results[0].Failure)
		}
		return err
	})
	for index, put := range misrouted {
		if failure := cmp.Or(unknown, failure); failure != nil {
			*put.result = &consumerResult{Failure: failure}
		} else {
			*put.result = response.Results[index]
		}
	}
}

func isFromLeader(result *consumerResult) bool {
	return result.Failure.GetReason() != fairlogv1.Reason_NOT_LEADER || result.Failure.Outcome != fairlogv1.Outcome_NOT_STORED
}
