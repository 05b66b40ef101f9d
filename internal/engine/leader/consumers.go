package leader

import (
	"cmp"
	"time"

	"github.com/cespare/xxhash/v2"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage"
)

// consumerChange is the part of an operation that is particular to a put or a deletion of a consumer. It waits in its
// tenant's queue like a point append, and is checked against the proposed consumers when it is admitted.
type consumerChange struct {
	nodeapi.ConsumerChange
	op     *operation
	done   func(*fairlogv1.Consumer, *fairlogv1.Failure)
	result groupstate.Consumer // Its generation is 0 for a deletion.
}

// ChangeConsumer implements nodeapi.ConsumerStore.
func (s *Set) ChangeConsumer(request nodeapi.ConsumerChange, done func(*fairlogv1.Consumer, *fairlogv1.Failure)) {
	now, op := s.loop.Now(), s.allocateOperation()
	op.change = &consumerChange{ConsumerChange: request, op: op, done: done}
	op.arrivedAt, op.deadline = now, now+maxQueueTime
	op.item.Owner, op.item.Cost = op.change, fairlogv1.ComputeCost(len(request.Name), 0)
	s.routeRequest(request.TenantID, op.change.start)
}

func (c *consumerChange) start(t *tenant, failure *fairlogv1.Failure) {
	op := c.op
	if failure != nil {
		op.refuse(failure)
		return
	}
	op.joinTenant(t)
	if failure := cmp.Or(t.closed, metadata.CheckConsumerFormat(t.set.metadata.GetFormatVersion()), t.leadership.CheckWritable(), t.checkChangeLimits()); failure != nil {
		op.refuse(failure)
	} else if !op.refuseIfOverloaded() {
		op.markAccepted()
		op.enqueue()
	}
}

// checkChangeLimits refuses a change that the tenant's queue or limit_rate cannot take. Full disks only limit its rate,
// because a consumer that cannot store its position may never trim.
func (t *tenant) checkChangeLimits() *fairlogv1.Failure {
	now := t.set.loop.Now()
	if refusal := t.share.CheckPoint(now, t.acceptedBytes, t.set.queuedBytes); refusal.IsRefused() {
		return t.refuseAsThrottled(refusal.RetryAfter, refusal.Message)
	}
	if t.leadership.spaceLevel == storage.SpaceFull {
		if delay := t.fenceLimit.Take(now, 1, fullDiskFenceRate, fenceBurst); delay > 0 {
			return t.refuseAsThrottled(delay, "the disks are full, and the tenant is over its rate of consumer changes")
		}
	}
	return nil
}

func (c *consumerChange) getLeadership() *Leadership { return c.op.getLeadership() }

// addToBatch implements admittable.
func (c *consumerChange) addToBatch() bool {
	op, t := c.op, c.op.tenant
	now := t.set.rounds.startedAt
	if now >= op.deadline {
		op.refuseAsExpired(now)
		return false
	}
	consumers, putHash := cmp.Or(t.proposedConsumers, t.getApplied().Consumers), c.computePutHash()
	current := consumers.FindConsumer(c.Name)
	if putHash != 0 && putHash == current.PutHash {
		c.result = current
		op.endConfirmed(c.reportResult)
		return false
	}
	if failure := c.checkConditions(current.Generation, len(consumers.GetList())); failure != nil {
		op.refuseConfirmed(failure)
		return false
	}
	if current.Generation == 0 && !t.leadership.tryReserveConsumer(c.Name, len(consumers.GetList()) == 0) {
		op.refuseConfirmed(fairlogv1.NewRefusal(fairlogv1.Reason_QUOTA_EXCEEDED,
			"the consumers of group %d have used their %d bytes of memory: delete consumers, raise --memory-limit, or add nodes",
			t.leadership.groupID, t.leadership.consumerMemory.maxBytes))
		return false
	}
	t.leadership.requireFormatVersion()
	t.ensureLog()
	commitTime := t.assignCommitTime()
	if c.result.Name = c.Name; !c.IsDeletion {
		c.result.LogEpoch, c.result.Offset, c.result.PutHash = metadata.GetLogEpoch(t.record), c.Offset, putHash
		c.result.Generation = consumers.ComputeNextGeneration(c.Name)
		// A recovery or a restore can have lost later generations. Each of those took a commit, so the time exceeds them.
		if c.result.LogEpoch != cmp.Or(current.LogEpoch, metadata.FirstLogEpoch) {
			c.result.Generation = max(c.result.Generation, uint64(time.Duration(commitTime).Microseconds()))
			c.result.LogEpoch = c.selectStoredEpoch(current)
		}
	}
	t.proposedConsumers = consumers.ApplyChange(c.result, commitTime)
	draft := t.leadership.next.draft
	draft.Commands = draft.Commands.SetConsumer(t.logID, commitTime, c.result)
	op.markProposed()
	t.usage.pointRate.Add(now, op.item.Cost)
	if !op.item.IsOverShare() {
		t.leadership.pointRate.Add(now, op.item.Cost)
	}
	return true
}

// selectStoredEpoch follows a recovery or a restore. A takeover or a commit with an earlier epoch's position can have been
// in flight across it, so only a rewind or a position of the current epoch removes the discarded offset of current.
func (c *consumerChange) selectStoredEpoch(current groupstate.Consumer) uint64 {
	record := c.op.tenant.record
	switch {
	case current.Generation == 0 || c.Offset < current.Offset || c.LogEpoch == 0 || c.LogEpoch == metadata.GetClientLogEpoch(record):
		return metadata.GetLogEpoch(record)
	case c.LogEpoch == record.FirstEpochAlias:
		return metadata.FirstLogEpoch
	default:
		return c.LogEpoch
	}
}

// computePutHash returns groupstate.Consumer.PutHash.
func (c *consumerChange) computePutHash() uint64 {
	if c.IdempotencyKey == "" {
		return 0
	}
	return max(xxhash.Sum64(append(codec.AppendUvarints(nil, c.ExpectedGeneration, c.Offset), c.IdempotencyKey...)), 1)
}

// checkConditions takes the consumer's generation, which is 0 if it is missing, and the number of the tenant's consumers.
func (c *consumerChange) checkConditions(generation uint64, consumerCount int) *fairlogv1.Failure {
	t := c.op.tenant
	switch {
	case c.IsDeletion && generation == 0:
		return metadata.RefuseAsMissingConsumer(t.record.Name, c.Name)
	case c.ExpectedGeneration != generation && (!c.IsDeletion || c.ExpectedGeneration != 0):
		failure := fairlogv1.NewRefusal(fairlogv1.Reason_GENERATION_MISMATCH,
			"expected_generation is %d, but consumer %q of tenant %q has generation %d", c.ExpectedGeneration, c.Name, t.record.Name, generation)
		failure.CurrentGeneration = &generation
		return failure
	case generation == 0 && consumerCount >= fairlogv1.MaxConsumerCount:
		return fairlogv1.NewRefusal(fairlogv1.Reason_QUOTA_EXCEEDED,
			"tenant %q has %d consumers, which is the limit: delete one first", t.record.Name, consumerCount)
	}
	failure := t.checkPosition(c.LogEpoch, c.Offset)
	if log := t.getApplied(); failure == nil && c.Offset > log.EndOffset {
		return t.refuseOffset(c.Offset, log)
	}
	return failure
}

func (c *consumerChange) reportResult() {
	if c.op.answered = true; c.IsDeletion {
		c.done(nil, nil)
	} else {
		c.done(c.op.tenant.describeConsumer(c.result), nil)
	}
}

// ReadConsumers implements nodeapi.ConsumerStore.
func (s *Set) ReadConsumers(query nodeapi.ConsumerQuery, done func([]*fairlogv1.Consumer, *fairlogv1.Failure)) {
	runQuery(s, query.TenantID, done, func(t *tenant, done func([]*fairlogv1.Consumer, *fairlogv1.Failure)) {
		t.confirmReads(func(failure *fairlogv1.Failure) {
			if failure != nil {
				done(nil, failure)
				return
			}
			log := t.getApplied()
			selected := log.Consumers.GetList()
			if !query.IsList {
				missing := groupstate.Consumer{Name: query.Name, LogEpoch: metadata.GetLogEpoch(t.record), Offset: log.Start.Offset}
				selected = []groupstate.Consumer{cmp.Or(log.Consumers.FindConsumer(query.Name), missing)}
			}
			described := make([]*fairlogv1.Consumer, len(selected))
			for index, consumer := range selected {
				described[index] = t.describeConsumer(consumer)
			}
			done(described, nil)
		})
	})
}

// describeConsumer gives a position the log's current epoch, unless it has been discarded.
// Whatever loses records also loses the later puts, so a worker can have been past any position of an earlier epoch.
func (t *tenant) describeConsumer(consumer groupstate.Consumer) *fairlogv1.Consumer {
	log := t.getApplied()
	described := &fairlogv1.Consumer{
		Tenant: t.record.Name, Name: consumer.Name, Generation: consumer.Generation,
		TenantId: t.record.Id, LogEpoch: metadata.GetClientLogEpoch(t.record), Offset: consumer.Offset,
		StartOffset: log.Start.Offset, EndOffset: log.EndOffset,
	}
	validOffset := min(consumer.Offset, metadata.GetEpochEndOffset(t.record, consumer.LogEpoch))
	if consumer.LogEpoch != metadata.GetLogEpoch(t.record) {
		described.DiscardedOffset = &validOffset
	}
	if validOffset < consumer.Offset {
		described.LogEpoch = max(consumer.LogEpoch, t.record.FirstEpochAlias)
	}
	described.Lag = log.EndOffset - min(validOffset, log.EndOffset)
	return described
}
