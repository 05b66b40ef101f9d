package leader

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/admission"
)

const (
	// maxAdmittedPerRound bounds the items that one round adds to entries.
	maxAdmittedPerRound = 2048
)

// admittable is the Owner of an admission.Item.
type admittable interface {
	getLeadership() *Leadership
	// addToBatch reports whether it added commands to its Leadership's next entry.
	addToBatch() bool
}

func (op *operation) getLeadership() *Leadership    { return op.tenant.leadership }
func (c *chunk) getLeadership() *Leadership         { return c.op.getLeadership() }
func (step *importStep) getLeadership() *Leadership { return step.target.leadership }

func (s *Set) proposeAdmitted(now time.Duration) {
	if s.scheduler.HasQueuedItems() {
		if !s.hasSpentBudget && !s.rounds.awaitRound(now) {
			return
		}
		s.rounds.startedAt = now
		for _, leadership := range s.leaderships {
			leadership.prefetchAdmissions()
		}
		s.scheduler.SetProcessorsBusy(s.rounds.hasBusyProcessors)
		s.scheduler.StartRound(now)
		if s.hasSpentBudget = s.admitItems(); s.hasSpentBudget {
			s.loop.Post(func() {}) // The next round continues.
		}
		s.startUploads(now)
	}
	hasProposed := false
	for _, leadership := range s.leaderships {
		hasProposed = leadership.ProposeEntry() || hasProposed
	}
	if hasProposed {
		s.rounds.recordRound(now, s.metadata.GetLatencyTarget())
	}
	s.schedulePacedRound(now)
}

func (s *Set) schedulePacedRound(now time.Duration) {
	if s.hasPacingTimer {
		return
	}
	if deadline := s.scheduler.FindPacingDeadline(); deadline > 0 {
		s.hasPacingTimer = true
		s.loop.After(min(max(deadline, s.rounds.deadline)-now, s.metadata.GetLatencyTarget()/roundTimeoutDivisor), func() {
			s.hasPacingTimer = false
		})
	}
}

// admitItems adds what the scheduler releases to the Terms' entries, and reports whether it stopped at its budget.
func (s *Set) admitItems() (hasSpentBudget bool) {
	for range maxAdmittedPerRound {
		item := s.scheduler.DequeueItem()
		if item == nil {
			return false
		}
		owner := item.Owner.(admittable)
		if leadership := owner.getLeadership(); owner.addToBatch() {
			leadership.credits.RecordAdmission(item)
			if leadership.next.draft.GetSizeBytes() >= targetEntryBytes {
				leadership.ProposeEntry()
			}
		}
	}
	return true
}

// checkLimits refuses an append that its tenant's queue or limit_rate cannot take.
func (op *operation) checkLimits() *fairlogv1.Failure {
	t := op.tenant
	var refusal admission.Refusal
	if op.upload != nil {
		refusal = t.share.AcceptUpload(t.set.loop.Now(), &op.upload.slot)
	} else if op.request.ShareRate, op.request.IsOverShare = t.share.GetLastShare(); t.share.MayRefusePoint(t.acceptedBytes) {
		refusal = t.share.CheckPoint(t.set.loop.Now(), t.acceptedBytes, t.set.queuedBytes)
	}
	if refusal.IsRefused() {
		return t.refuseAsThrottled(refusal.RetryAfter, refusal.Message)
	}
	return nil
}

func (op *operation) enqueue() {
	if op.upload != nil {
		op.upload.slot.Enqueue()
		return
	}
	if op.trace != nil {
		op.trace.enqueuedAt = op.set.loop.Now()
	}
	op.item.ArrivedAt, op.item.Deadline = op.arrivedAt, op.deadline
	op.tenant.share.EnqueuePoint(&op.item)
}
