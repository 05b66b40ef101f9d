package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

func TestDeliveryQueueIsDiscardedWhileItsSenderStalls(t *testing.T) {
	f := startFixture(t)
	account := f.getLeaderAccount("alpha")
	synctest.Test(t, func(t *testing.T) {
		queue, endCount := newDeliveryQueue(account), 0
		defer queue.close()
		newSubscription := func() *subscription { return &subscription{queue: queue, onEnd: func() { endCount++ }} }
		first := newSubscription()
		for range 100 {
			first.AcceptAppends(make([]byte, 1000), nil)
		}
		queue.awaitBatch(nil)
		if time.Sleep(stallTimeout - 1); f.leader.getUsed(tenantlimit.DeliveryBytes) != 3*chunkBytes {
			t.Errorf("reserved bytes = %d, expected %d", f.leader.getUsed(tenantlimit.DeliveryBytes), 3*chunkBytes)
		}
		time.Sleep(time.Nanosecond)
		synctest.Wait()
		if usedBytes := f.leader.getUsed(tenantlimit.DeliveryBytes); usedBytes != 0 || endCount != 1 || newSubscription().AcceptAppends([]byte{0}, nil) {
			t.Errorf("reserved bytes = %d and endCount = %d during the stall, expected 0 and 1, and a refusal", usedBytes, endCount)
		}
		if queue.finishBatch(); first.AcceptAppends([]byte{0}, nil) || !newSubscription().AcceptAppends([]byte{0}, nil) {
			t.Error("AcceptAppends after the stall is wrong, expected only a new subscription to accept")
		}
	})
}

func TestOnlyALargeDebtEndsASubscription(t *testing.T) {
	payer := tenantlimit.New(tenantlimit.Options{CoreCount: 4}).GetAnonymousAccount() // It may use one core.
	queue := newDeliveryQueue(payer)
	defer queue.close()
	subscribed := &subscription{queue: queue, onEnd: func() {}}
	for _, work := range []time.Duration{maxSubscribedDelay, time.Minute} {
		subscribed.chargeWork(payer, work)
		if actual, expected := subscribed.isAbandoned(), work > maxSubscribedDelay; actual != expected {
			t.Errorf("after work of %v, isAbandoned = %t, expected %t", work, actual, expected)
		}
	}
}
