package server

import (
	"context"

	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// subscriptionSet has the subscriptions of one stream in this node's shards, and cancels them when the stream ends.
type subscriptionSet struct {
	ctx context.Context
	// cancels has every inbox, and is not modified. Each of its maps is by subscription ID, and is used only on the inbox's loop.
	cancels map[*tenantlimit.Inbox]map[uint64]func()
}

func (s *Server) newSubscriptionSet(ctx context.Context, account *tenantlimit.Account) *subscriptionSet {
	set := &subscriptionSet{ctx: ctx, cancels: map[*tenantlimit.Inbox]map[uint64]func(){}}
	for _, inbox := range s.limiter.ListInboxes() {
		cancels := map[uint64]func(){}
		set.cancels[inbox] = cancels
		context.AfterFunc(ctx, func() {
			inbox.Post(account, func() {
				for _, cancel := range cancels {
					cancel()
				}
			})
		})
	}
	return set
}

// addSubscription subscribes in the turn of account. It replaces the earlier subscription with id, which must have ended,
// although its shard may not know that yet.
func (s *subscriptionSet) addSubscription(inbox *tenantlimit.Inbox, account *tenantlimit.Account, id uint64, request nodeapi.SubscribeRequest, added *subscription) {
	inbox.Post(account, func() {
		if s.cancelSubscription(inbox, id); s.ctx.Err() == nil {
			s.cancels[inbox][id] = inbox.Shard.Subscribe(request, added)
		}
	})
}

// removeSubscription takes the arguments of addSubscription.
func (s *subscriptionSet) removeSubscription(inbox *tenantlimit.Inbox, account *tenantlimit.Account, id uint64) {
	inbox.Post(account, func() { s.cancelSubscription(inbox, id) })
}

func (s *subscriptionSet) cancelSubscription(inbox *tenantlimit.Inbox, id uint64) {
	if cancel := s.cancels[inbox][id]; cancel != nil {
		cancel()
		delete(s.cancels[inbox], id)
	}
}
