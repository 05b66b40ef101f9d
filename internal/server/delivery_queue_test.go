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

func TestOnlyABusyDeliveryQueueDelaysItsNextBatch(t *testing.T) {
	account := tenantlimit.New(tenantlimit.Options{CoreCount: 4, RequestBytes: 1 << 30}).GetAnonymousAccount()
	synctest.Test(t, func(t *testing.T) {
		queue := newDeliveryQueue(account)
		defer queue.close()
		subscribed := &subscription{queue: queue, onEnd: func() {}}
		for index, step := range []struct {
			arrivalTime   time.Duration // After the previous batch, as is expectedTime.
			deliveryCount int
			sizeBytes     int
			expectedTime  time.Duration
		}{
			{0, minBusyDeliveryCount - 1, 100, 0},
			{0, minBusyDeliveryCount, 100, 0},
			{busyBatchInterval / 2, minBusyDeliveryCount, 100, busyBatchInterval},
			{busyBatchInterval / 2, minBusyDeliveryCount, chunkBytes / 3, busyBatchInterval / 2}, // A chunk is full.
			{3 * busyBatchInterval, minBusyDeliveryCount, 100, 3 * busyBatchInterval},
			{0, 1, 100, busyBatchInterval},
			{0, 1, 100, 0},
		} {
			startTime, accepted := time.Now(), make(chan struct{})
			time.AfterFunc(step.arrivalTime, func() {
				defer close(accepted)
				for range step.deliveryCount {
					subscribed.AcceptAppends(make([]byte, step.sizeBytes), nil)
				}
			})
			queue.awaitBatch(nil)
			if actual := time.Since(startTime); actual != step.expectedTime {
				t.Errorf("batch %d is due after %v, expected %v", index, actual, step.expectedTime)
			}
			<-accepted
			queue.takeBatch()
			queue.releaseBatch()
			if queue.finishBatch(); subscribed.unsentCount != 0 {
				t.Fatalf("unsentCount = %d after batch %d, expected 0", subscribed.unsentCount, index)
			}
		}
	})
}
