package sim

import (
	"fmt"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

// forcesConsumers gives the workload of every simulation consumers. Only a flag of the tests sets it.
var forcesConsumers bool

func (s *simulation) drawConsumerName() string {
	return fmt.Sprint("consumer-", s.random.IntN(drawElement(s.random, 1, 4)))
}

// runConsumerChange usually expects the generation of the model, which concurrent changes make stale. It repeats an
// attempt whose outcome is unknown, and sometimes sends a delayed copy.
func (s *simulation) runConsumerChange(t *tenant, done func()) {
	name := s.drawConsumerName()
	generation := drawElement(s.random, t.consumers.listStates(t.consumers.minIndex)...).FindConsumer(name).Generation
	change := nodeapi.ConsumerChange{
		Name: name, IsDeletion: s.drawChance(0.1),
		ExpectedGeneration: drawElement(s.random, generation, generation, generation, generation, generation+1, max(generation, 1)-1, 0),
	}
	if !change.IsDeletion {
		change.IdempotencyKey = drawElement(s.random, "", fmt.Sprint(s.random.Uint64()), fmt.Sprint(s.random.Uint64()))
		change.Offset = drawElement(s.random, t.endOffset, t.endOffset, t.endOffset+1, s.random.Uint64N(t.endOffset+1))
	}
	if s.workload.isErratic && s.drawChance(0.1) {
		delayed := s.drawRoute(t)
		delayed.delay = s.drawDuration(0, maxRetryDelay)
		s.sendConsumerChange(delayed, t, change, func(*fairlogv1.Failure) {})
	}
	s.repeatConsumerChange(t, change, 3, done)
}

func (s *simulation) repeatConsumerChange(t *tenant, change nodeapi.ConsumerChange, attemptCount int, done func()) {
	r := s.drawRoute(t)
	s.sendConsumerChange(r, t, change, func(failure *fairlogv1.Failure) {
		delay := s.updateRoute(t, r, failure)
		if isFinal := failure.GetOutcome() != fairlogv1.Outcome_UNKNOWN && failure.GetReason() != fairlogv1.Reason_NOT_LEADER; isFinal || attemptCount == 1 || t.isDeleted {
			done()
		} else {
			s.after(delay, func() { s.repeatConsumerChange(t, change, attemptCount-1, done) })
		}
	})
}

func (s *simulation) sendConsumerChange(r route, t *tenant, change nodeapi.ConsumerChange, done func(*fairlogv1.Failure)) {
	s.callEngine(r, call{name: "consumer change", maxLatency: 2 * maxPointLatency}, func(p *process, finish func(*fairlogv1.Failure)) {
		change.TenantID, change.LogEpoch = t.id, p.getLogEpoch(t)
		attempt := &consumerAttempt{ConsumerChange: change, minIndex: t.consumers.minIndex, minEndOffset: t.endOffset}
		t.consumers.attempts = append(t.consumers.attempts, attempt)
		p.getShard().ChangeConsumer(change, func(consumer *fairlogv1.Consumer, failure *fairlogv1.Failure) {
			s.checkConsumerChange(t, attempt, consumer, failure)
			finish(failure)
		})
	}, done)
}

func (s *simulation) runConsumerRead(t *tenant, done func()) {
	r := s.drawRoute(t)
	if s.drawChance(0.3) {
		r.machine = drawElement(s.random, s.machines...)
	}
	query := nodeapi.ConsumerQuery{Name: s.drawConsumerName(), IsList: s.drawChance(0.3)}
	s.sendConsumerQuery(r, t, query, func([]*fairlogv1.Consumer, *fairlogv1.Failure) { done() })
}

func (s *simulation) sendConsumerQuery(r route, t *tenant, query nodeapi.ConsumerQuery, done func([]*fairlogv1.Consumer, *fairlogv1.Failure)) {
	var answer []*fairlogv1.Consumer
	s.callEngine(r, call{name: "consumer read"}, func(p *process, finish func(*fairlogv1.Failure)) {
		query.TenantID = t.id
		minIndex, floor := t.consumers.minIndex, t.getBounds()
		p.getShard().ReadConsumers(query, func(consumers []*fairlogv1.Consumer, failure *fairlogv1.Failure) {
			if answer = consumers; failure == nil {
				s.checkConsumerRead(t, query, minIndex, floor, consumers)
			}
			finish(failure)
		})
	}, func(failure *fairlogv1.Failure) { done(answer, failure) })
}

func (r shardRouter) ChangeConsumer(change nodeapi.ConsumerChange, done func(*fairlogv1.Consumer, *fairlogv1.Failure)) {
	r.process.runOnShard(r.findShard(change.TenantID), func(shard nodeapi.Shard) { shard.ChangeConsumer(change, done) })
}

func (r shardRouter) ReadConsumers(query nodeapi.ConsumerQuery, done func([]*fairlogv1.Consumer, *fairlogv1.Failure)) {
	r.process.runOnShard(r.findShard(query.TenantID), func(shard nodeapi.Shard) { shard.ReadConsumers(query, done) })
}
