package usagehistory

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

const (
	// Above maxOutboxBytes, the oldest blocks are dropped. Each counts blockOverheadBytes besides its data.
	maxOutboxBytes     = 16 << 20
	blockOverheadBytes = 4096
	// meanDeliveryInterval is randomized, so that the replicas of a group do not all write at the same moment.
	meanDeliveryInterval = time.Second
)

// delivery is the latest content of a block.
type delivery struct {
	block      *fairlogv1.UsageBlock
	copyNodeID uint32 // The node that keeps the block's copy, or 0.
}

// outbox holds blocks until the disk, or another node, has taken them. It is safe for concurrent use.
type outbox struct {
	deliver        func(context.Context, *delivery) error
	failureMessage string
	logger         *slog.Logger

	deliveryMutex sync.Mutex // Held by deliverPending.

	mutex   sync.Mutex
	pending []*delivery // Oldest first.
}

// addDelivery replaces any earlier content of the same block.
func (o *outbox) addDelivery(added *delivery) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	name := getBlockName(added.block)
	o.pending = append(slices.DeleteFunc(o.pending, func(d *delivery) bool { return isSameBlock(getBlockName(d.block), name) }), added)
	totalBytes := 0
	for index, d := range slices.Backward(o.pending) {
		if totalBytes += len(d.block.Data) + blockOverheadBytes; totalBytes > maxOutboxBytes {
			o.pending = slices.Delete(o.pending, 0, index+1)
			return
		}
	}
}

func (o *outbox) listPending() []*delivery {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.Clone(o.pending)
}

// deliverPending returns the last error. It skips the further blocks for a destination that has failed.
func (o *outbox) deliverPending(ctx context.Context) (lastErr error) {
	o.deliveryMutex.Lock()
	defer o.deliveryMutex.Unlock()
	hasFailed := map[uint32]bool{}
	for _, next := range o.listPending() {
		if hasFailed[next.copyNodeID] {
			continue
		}
		if err := o.deliver(ctx, next); err != nil {
			hasFailed[next.copyNodeID], lastErr = true, err
			continue
		}
		o.mutex.Lock()
		o.pending = slices.DeleteFunc(o.pending, func(d *delivery) bool { return d == next })
		o.mutex.Unlock()
	}
	return lastErr
}

// runDeliveries delivers periodically until ctx ends, and then once more.
func (o *outbox) runDeliveries(ctx context.Context) {
	for wasFailing, isLast := false, false; !isLast; {
		select {
		case <-time.After(meanDeliveryInterval/2 + rand.N(meanDeliveryInterval)):
		case <-ctx.Done():
			isLast = true
		}
		err := o.deliverPending(context.WithoutCancel(ctx))
		if err != nil && !wasFailing {
			o.logger.Warn(o.failureMessage, "error", err)
		}
		wasFailing = err != nil
	}
}
