package leader

import (
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

// maxDeliveryCount bounds the copies of one append on the event loop. It ends the further subscriptions of its tenant,
// whose reads are then scheduled in the tenant's share.
const maxDeliveryCount = 8

type subscription struct {
	subscriber nodeapi.Subscriber
	logEpoch   uint64
}

// Subscribe implements nodeapi.Shard.
func (s *Set) Subscribe(request nodeapi.SubscribeRequest, subscriber nodeapi.Subscriber) (cancel func()) {
	var (
		subscribed *tenant
		isCanceled bool
	)
	s.routeRequest(request.TenantID, func(t *tenant, failure *fairlogv1.Failure) {
		switch {
		case isCanceled:
		case failure == nil && (request.Offset == t.getApplied().EndOffset || t.deliverBacklog(request, subscriber)):
			subscribed, t.subscriptions = t, append(t.subscriptions, subscription{subscriber, request.LogEpoch})
		default:
			subscriber.EndSubscription()
		}
	})
	return func() {
		if isCanceled = true; subscribed != nil {
			subscribed.subscriptions = slices.DeleteFunc(subscribed.subscriptions, func(other subscription) bool { return other.subscriber == subscriber })
		}
	}
}

// mayDeliver reports whether a tailing Read would be routed to t, and would need no read barrier.
func (t *tenant) mayDeliver(now time.Duration) bool {
	return t.leadership.confirmedAt > now-maxUnconfirmedTailTime && t.set.findRoutedTenant(t.record.Id) == t
}

// deliverBacklog reports whether subscriber has accepted the appends from request.Offset to the end of the log.
func (t *tenant) deliverBacklog(request nodeapi.SubscribeRequest, subscriber nodeapi.Subscriber) bool {
	log := t.getApplied()
	if request.MaxBacklogBytes == 0 || len(t.subscriptions) >= maxDeliveryCount || request.Offset < log.GetLocalStart().Offset ||
		request.LogEpoch != metadata.GetClientLogEpoch(t.record) || !t.mayDeliver(t.set.loop.Now()) {
		return false
	}
	stored := t.set.logs.ReadCached(t.logID, request.Offset, log.EndOffset, request.MaxBacklogBytes)
	return stored != nil && subscriber.AcceptAppends(stored, log.Timeline.Cuts)
}

// publishAppend passes op's append, which has just been applied from payload, to each subscriber, or ends its subscription.
func (op *operation) publishAppend(now time.Duration, payload []byte) {
	t := op.tenant
	if len(t.subscriptions) == 0 {
		return
	}
	if op.upload != nil || !t.mayDeliver(now) { // The body of a bulk append is in earlier entries.
		t.endSubscriptions()
		return
	}
	stored, logEpoch, timeCuts := payload[op.storedStart:op.storedEnd], metadata.GetClientLogEpoch(t.record), t.getApplied().Timeline.Cuts
	kept := t.subscriptions[:0]
	for _, current := range t.subscriptions {
		if len(kept) < maxDeliveryCount && current.logEpoch == logEpoch && current.subscriber.AcceptAppends(stored, timeCuts) {
			kept = append(kept, current)
		} else {
			current.subscriber.EndSubscription()
		}
	}
	clear(t.subscriptions[len(kept):])
	t.subscriptions = kept
}

func (t *tenant) endSubscriptions() {
	for _, ended := range t.subscriptions {
		ended.subscriber.EndSubscription()
	}
	t.subscriptions = nil
}
