package sim

import (
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// subscription is a Subscribe call, which may stay open. It checks each append that it receives.
type subscription struct {
	process *process
	tenant  *tenant
	request nodeapi.SubscribeRequest
	offset  uint64 // After the accepted appends.
	// remainingCount is the number of deliveries that it accepts, like a queue that becomes full.
	remainingCount int
	onEnd          func() // Runs outside of the loop.
	shard          nodeapi.Shard
	cancel         func()
	isEnded        bool // Ended or canceled.
}

// startSubscription must run on a loop of p.
func (p *process) startSubscription(t *tenant, request nodeapi.SubscribeRequest, acceptedCount int, onEnd func()) *subscription {
	request.TenantID = t.id
	started := &subscription{process: p, tenant: t, request: request, offset: request.Offset, remainingCount: acceptedCount, onEnd: onEnd}
	p.subscriptions = append(p.subscriptions, started)
	started.shard = p.getShard().findShard(t.id)
	p.runOnShard(started.shard, func(s nodeapi.Shard) { started.cancel = s.Subscribe(request, started) })
	return started
}

// AcceptAppends implements nodeapi.Subscriber.
func (u *subscription) AcceptAppends(stored []byte, _ groupstate.TimeCuts) bool {
	p, s, t := u.process, u.process.simulation, u.tenant
	u.checkOpen()
	appends, err := record.SplitVerified(stored)
	switch {
	case err != nil || len(appends) == 0 || appends[0].FirstOffset != u.offset:
		s.fail(checkRead, "node %d delivered %d appends of tenant %d that do not start at offset %d: %v", p.machine.id, len(appends), t.id, u.offset, err)
	case t.isGone:
		s.fail(checkRead, "node %d delivered the log of the deleted tenant %d", p.machine.id, t.id)
	case u.request.LogEpoch != p.getLogEpoch(t):
		s.fail(checkRead, "node %d delivered log_epoch %d to %+v", p.machine.id, p.getLogEpoch(t), u.request)
	case u.remainingCount > 0:
		s.checkAppends(checkRead, t, u.offset, appends)
		s.counts["subscription: delivered"]++
		u.offset, u.remainingCount = appends[len(appends)-1].GetEndOffset(), u.remainingCount-1
		return true
	}
	return false
}

// EndSubscription implements nodeapi.Subscriber.
func (u *subscription) EndSubscription() {
	s := u.process.simulation
	u.checkOpen()
	u.isEnded = true
	s.counts["subscription: ended"]++
	s.after(s.drawNetworkDelay(), u.onEnd)
}

func (u *subscription) checkOpen() {
	if u.isEnded {
		u.process.simulation.fail(checkCallback, "node %d called the ended subscription %+v", u.process.machine.id, u.request)
	}
}

func (u *subscription) cancelSubscription() {
	u.process.runOnShard(u.shard, func(nodeapi.Shard) {
		u.cancel()
		u.isEnded = true
	})
}
