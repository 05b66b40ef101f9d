package server

import (
	"context"

	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// subscriptionSet has the subscriptions of one stream in this node's shards, and cancels them when the stream ends.
type subscriptionSet struct {
	ctx     context.Context
	limiter *tenantlimit.Limiter
	account *tenantlimit.Account
	// cancels has every inbox, and is not modified. Each of its maps is by tenant ID, and is used only on the inbox's loop.
	cancels map[*tenantlimit.Inbox]map[uint64]func()
}

func (s *Server) newSubscriptionSet(ctx context.Context, account *tenantlimit.Account) *subscriptionSet {
	set := &subscriptionSet{ctx: ctx, limiter: s.limiter, account: account, cancels: map[*tenantlimit.Inbox]map[uint64]func(){}}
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

// addSubscription replaces the tenant's earlier subscription, which must have ended. A shard may not know that yet.
func (s *subscriptionSet) addSubscription(request nodeapi.SubscribeRequest, added *subscription) {
	inbox := s.limiter.FindTenantInbox(request.TenantID)
	inbox.Post(s.account, func() {
		cancels := s.cancels[inbox]
		if cancel := cancels[request.TenantID]; cancel != nil {
			cancel()
		}
		if s.ctx.Err() == nil {
			cancels[request.TenantID] = inbox.Shard.Subscribe(request, added)
		}
	})
}
