package leader

import (
	"cmp"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
)

const (
	// consumerOverheadBytes is the memory of a consumer without its name.
	consumerOverheadBytes = 64
	// consumerRecountInterval is the least time between two scans of a group's consumers.
	consumerRecountInterval = time.Second
)

// consumerMemory has the result of the last scan, plus the consumers that have been proposed since.
type consumerMemory struct {
	usedBytes, maxBytes int
	nextRecountAt       time.Duration
}

// tryReserveConsumer reports whether the group has memory for a new consumer. The first of a tenant always fits, because
// the limit of tenants covers it.
func (leadership *Leadership) tryReserveConsumer(name string, isFirst bool) bool {
	memory, sizeBytes := &leadership.consumerMemory, consumerOverheadBytes+len(name)
	if now := leadership.set.loop.Now(); !isFirst && now >= memory.nextRecountAt {
		*memory = consumerMemory{leadership.sumConsumerBytes(), leadership.group.GetMaxConsumerBytes(), now + consumerRecountInterval}
	}
	if !isFirst && memory.usedBytes+sizeBytes > memory.maxBytes {
		return false
	}
	memory.usedBytes += sizeBytes
	return true
}

// sumConsumerBytes includes the proposed changes.
func (leadership *Leadership) sumConsumerBytes() (sizeBytes int) {
	for logID, log := range leadership.state.Logs {
		if leadership.tenantsByLog[logID] == nil {
			sizeBytes += measureConsumers(log.Consumers)
		}
	}
	for _, t := range leadership.tenants {
		sizeBytes += measureConsumers(cmp.Or(t.proposedConsumers, t.getApplied().Consumers))
	}
	return sizeBytes
}

func measureConsumers(consumers *groupstate.Consumers) (sizeBytes int) {
	for _, consumer := range consumers.GetList() {
		sizeBytes += consumerOverheadBytes + len(consumer.Name)
	}
	return sizeBytes
}
