package server

import (
	"cmp"
	"context"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/server/relaypb"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// relayService serves the relayClients of other nodes.
type relayService struct {
	relaypb.UnimplementedRelayServiceServer
	server *Server
}

// relayStream is one Relay call. Each of its subscriptions holds one of tenantlimit.TailPositions.
type relayStream struct {
	server         *Server
	caller         *caller
	deliveries     *deliveryQueue
	subscriptions  *subscriptionSet
	checkedVersion uint64 // The metadata version of the last listRevokedIDs.

	mutex    sync.Mutex
	byID     map[uint64]*relayedSubscription // Nil once the call has ended.
	endedIDs []uint64                        // Still in byID, until the sender reports them.
}

type relayedSubscription struct {
	subscription
	id      uint64
	tokenID string
	payer   *tenantlimit.Account
	inbox   *tenantlimit.Inbox
}

// Relay implements relaypb.RelayServiceServer.
func (service relayService) Relay(call relaypb.RelayService_RelayServer) error {
	if failure := requireNode(call.Context()); failure != nil {
		return newStatusError(failure)
	}
	ctx, cancel := context.WithCancelCause(call.Context())
	s, c := service.server, getCaller(ctx)
	r := &relayStream{
		server: s, caller: c, deliveries: newDeliveryQueue(c.account), subscriptions: s.newSubscriptionSet(ctx, c.account),
		byID: map[uint64]*relayedSubscription{},
	}
	defer r.close()
	defer context.AfterFunc(s.stopping, func() { cancel(newStatusError(s.checkStream(c))) })()
	go func() { cancel(r.receiveRequests(ctx)) }()
	for r.deliveries.awaitBatch(ctx.Done()) {
		if err := r.sendResponse(call); err != nil {
			cancel(err)
		}
		r.deliveries.finishBatch()
	}
	return context.Cause(ctx)
}

func (r *relayStream) close() {
	r.deliveries.close()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for range r.byID {
		r.caller.account.Release(tenantlimit.TailPositions, 1)
	}
	r.byID = nil
}

// receiveRequests reads without pause, so that the stream needs no reservation for its window.
func (r *relayStream) receiveRequests(ctx context.Context) error {
	for messages := newMessageReader(ctx); ; {
		sizeBytes, err := messages.readSize(maxRequestBytes)
		if err != nil {
			return err
		}
		data, err := messages.appendBytes(nil, sizeBytes)
		request := new(relaypb.RelayRequest)
		if err = cmp.Or(err, request.UnmarshalVT(data)); err != nil {
			return err
		}
		if failure := r.handleRequest(ctx, request); failure != nil {
			return newStatusError(failure)
		}
	}
}

func (r *relayStream) handleRequest(ctx context.Context, request *relaypb.RelayRequest) *fairlogv1.Failure {
	for _, requested := range request.Subscriptions {
		if failure := r.addSubscription(requested); failure != nil {
			return failure
		}
	}
	r.endSubscriptions(request.CanceledIds)
	if !request.IsProbe {
		return nil
	}
	for _, inbox := range r.server.limiter.ListInboxes() {
		if failure := r.server.runShard(ctx, inbox, func(_ nodeapi.Shard, done func(*fairlogv1.Failure)) { done(nil) }); failure != nil {
			return failure
		}
	}
	if version := r.server.metadata.GetVersion(); version != r.checkedVersion {
		r.checkedVersion = version
		r.endSubscriptions(r.listRevokedIDs())
	}
	signalWakeup(r.deliveries.wakeup)
	return nil
}

func (r *relayStream) addSubscription(requested *relaypb.RelayRequest_Subscription) *fairlogv1.Failure {
	added := &relayedSubscription{
		id: requested.Id, tokenID: requested.TokenId,
		payer: r.server.limiter.GetAccount(requested.TenantId), inbox: r.server.limiter.FindTenantInbox(requested.TenantId),
	}
	added.subscription = subscription{queue: r.deliveries, owner: added, onEnd: func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.endedIDs = append(r.endedIDs, added.id)
		signalWakeup(r.deliveries.wakeup)
	}}
	if failure := r.registerSubscription(added); failure != nil {
		return failure
	}
	added.payer.ChargeWork(tenantlimit.MessageWork)
	if r.server.checkRevocation(added.tokenID) != nil {
		added.EndSubscription()
		return nil
	}
	r.subscriptions.addSubscription(added.inbox, added.payer, added.id, nodeapi.SubscribeRequest{
		TenantID: requested.TenantId, LogEpoch: requested.LogEpoch, Offset: requested.Offset, MaxBacklogBytes: int(requested.MaxBacklogBytes),
	}, &added.subscription)
	return nil
}

func (r *relayStream) registerSubscription(added *relayedSubscription) *fairlogv1.Failure {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byID == nil || r.byID[added.id] != nil {
		return newInvalidArgument("subscription %d exists, or the stream has ended", added.id)
	}
	if positions := r.caller.account.GetHolder(tenantlimit.TailPositions); !positions.HasHeadroom() || !positions.TryAcquire(1) {
		return newThrottled("half of the node's tail_positions are in use")
	}
	r.byID[added.id] = added
	return nil
}

func (r *relayStream) endSubscriptions(ids []uint64) {
	for _, id := range ids {
		r.mutex.Lock()
		ended := r.byID[id]
		r.mutex.Unlock()
		if ended != nil {
			ended.EndSubscription()
		}
	}
}

// listRevokedIDs finds the subscriptions whose next forwarded read would tell their node of a revocation.
func (r *relayStream) listRevokedIDs() (ids []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id, open := range r.byID {
		if r.server.checkRevocation(open.tokenID) != nil {
			ids = append(ids, id)
		}
	}
	return ids
}

func (r *relayStream) takeEndedIDs() []uint64 {
	r.mutex.Lock()
	ids, ended := r.endedIDs, make([]*relayedSubscription, len(r.endedIDs))
	for index, id := range ids {
		ended[index] = r.byID[id]
		delete(r.byID, id)
	}
	r.endedIDs = nil
	r.mutex.Unlock()
	for _, removed := range ended {
		r.subscriptions.removeSubscription(removed.inbox, removed.payer, removed.id)
		r.caller.account.Release(tenantlimit.TailPositions, 1)
	}
	return ids
}

func (r *relayStream) sendResponse(call relaypb.RelayService_RelayServer) error {
	response := &relaypb.RelayResponse{EndedIds: r.takeEndedIDs()}
	defer r.deliveries.releaseBatch()
	for _, chunk := range r.deliveries.takeBatch() {
		messages := make([]relaypb.RelayResponse_Delivery, len(chunk.deliveries))
		for index, delivered := range chunk.deliveries {
			source := delivered.subscription.owner.(*relayedSubscription)
			// The appends can have committed after the revocation.
			if r.server.checkRevocation(source.tokenID) != nil {
				source.EndSubscription()
				continue
			}
			messages[index].Id, messages[index].Appends = source.id, replaceTimesByDates(delivered)
			response.Deliveries = append(response.Deliveries, &messages[index])
			source.chargeWork(source.payer, tenantlimit.AppendWork+time.Duration(len(delivered.stored))*tenantlimit.ByteWork)
		}
	}
	if failure := r.server.checkStream(r.caller); failure != nil {
		return newStatusError(failure)
	}
	return call.Send(response)
}

// replaceTimesByDates returns the appends of delivered, so that they need no time cuts.
func replaceTimesByDates(delivered delivery) (encoded []byte) {
	if len(delivered.timeCuts) == 0 {
		return delivered.stored
	}
	appends, _ := record.SplitVerified(delivered.stored) // The receiver ends a subscription that delivers nothing.
	for _, converted := range appends {
		converted.CommitTime = delivered.timeCuts.FindDate(converted.CommitTime)
		encoded = append(converted.EncodeEnvelope(encoded), converted.Body...)
	}
	return encoded
}
