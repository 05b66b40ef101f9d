package checker

import (
	"context"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/checker/history"
)

const (
	// failoverTimeout outlasts an election.
	failoverTimeout = 5 * time.Second
	// requestSendDelay is the time in which requests reach the socket of a paused node.
	requestSendDelay = 50 * time.Millisecond
)

// readAtReplacedLeader isolates and pauses a tenant's leader, and writes through its successor. The node resumes with
// linearizable reads in its socket, before it can have learned of that successor. Only their barrier keeps them correct.
func (i *injector) readAtReplacedLeader(ctx context.Context) error {
	w := &worker{session: i.session, random: i.random}
	t := i.tenants[i.random.IntN(len(i.tenants)-1)] // The last one is throttled.
	send := func(via route, request history.Operation) *history.Operation {
		request.Tenant, request.Timeout = t.name, failoverTimeout
		return i.sendRequest(ctx, via, request)
	}
	leaderID := i.findUnimpairedLeader(ctx, t)
	if leaderID == 0 {
		return nil
	}
	i.impairedIDs = append(i.impairedIDs, leaderID)
	if err := i.impairNode(ctx, leaderID, &fairlogv1.SetFaultsRequest{Partition: true}); err != nil {
		return err
	}
	i.logFault("pause node %d, which leads tenant %s", leaderID, t.name)
	if err := i.cluster.Pause(leaderID); err != nil {
		return err
	}
	viaSuccessor, write := goSDK{i.admin}.newRoute(client.RetryPolicy{Timeout: failoverTimeout}), w.newAppend(t)
	reads := []history.Operation{
		{Kind: history.Read, Offset: send(viaSuccessor, write).FirstOffset, MaxBytes: 4096},
		{Kind: history.Lookup, Key: write.Key},
	}
	if i.hasStreams {
		get := history.Operation{Kind: history.GetConsumer, Consumer: 1}
		generation := send(viaSuccessor, get).Generation
		send(viaSuccessor, history.Operation{Kind: history.PutConsumer, Consumer: get.Consumer, ExpectedGeneration: generation, Payload: w.drawPayload()})
		reads = append(reads, get)
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, read := range reads {
		calls.Go(func() { send(newGRPCRoute(i.admin, leaderID, false), read) })
	}
	sleepFor(ctx, requestSendDelay)
	i.logFault("resume node %d", leaderID)
	return i.cluster.Resume(leaderID)
}

// findUnimpairedLeader returns the node that serves a read of t without forwarding it, or 0.
func (i *injector) findUnimpairedLeader(ctx context.Context, t *tenant) uint32 {
	for _, nodeID := range i.listUnimpairedNodes() {
		lookup := history.Operation{Kind: history.Lookup, Tenant: t.name, Key: 1, Timeout: time.Second}
		if i.sendRequest(ctx, newGRPCRoute(i.admin, nodeID, false), lookup).Outcome == history.Succeeded {
			return nodeID
		}
	}
	return 0
}
