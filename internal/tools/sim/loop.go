package sim

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

// maxWakeupTime is the longest wait of an event for its batch, which lets events share batches.
const maxWakeupTime = 60 * time.Microsecond

// loop is one eventloop.Loop of a process. Each batch starts after a delay that the seed determines, so the loops of a
// process interleave in whole batches. They share its clock, and pause and die with it.
type loop struct {
	owner               *process
	events, spareEvents []func()
	isBatchScheduled    bool
	batchHook           func()
}

func (p *process) addLoop() *loop {
	added := &loop{owner: p, batchHook: func() {}}
	p.loops = append(p.loops, added)
	return added
}

func (l *loop) Now() time.Duration {
	s := l.owner.simulation
	return s.now + s.idleTime - l.owner.startedAt
}

func (l *loop) UnixNano() int64 {
	return l.owner.simulation.getWallTime() + int64(l.owner.machine.clockOffset)
}

func (l *loop) Post(event func()) {
	if !l.owner.isDead {
		l.events = append(l.events, event)
		l.scheduleBatch()
	}
}

func (l *loop) PostAndRun(event func()) { l.Post(event) }

func (l *loop) PostTo(target eventloop.Loop, event func()) {
	l.AssertOwner()
	target.Post(event)
}

func (l *loop) DeferWakeup(wake func()) { wake() }

func (l *loop) After(delay time.Duration, event func()) {
	l.AssertOwner()
	l.owner.simulation.after(delay, func() { l.Post(event) })
}

func (l *loop) Go(work, done func()) {
	s := l.owner.simulation
	s.after(s.drawDuration(0, maxWakeupTime), func() {
		if !l.owner.isDead {
			s.jobs.startJob(l, work, done)
		}
	})
}

func (l *loop) SetBatchHook(hook func()) { l.batchHook = hook }

func (l *loop) PauseSiblings() {
	p := l.owner
	if p.loops[0].AssertOwner(); p.runningLoop != nil {
		p.areSiblingsPaused = true
	}
}

func (l *loop) SetSerial(isSerial bool) {
	if p := l.owner; isSerial != p.isSerial {
		l.PauseSiblings()
		p.isSerial = isSerial
	}
}

// finishEvent ends a pause of the siblings.
func (l *loop) finishEvent() {
	p := l.owner
	if p.areSiblingsPaused && l == p.loops[0] {
		for _, sibling := range p.loops[1:] {
			sibling.scheduleBatch()
		}
	}
	p.areSiblingsPaused = false
}

// AssertOwner accepts a caller outside the process, such as its boot, a script or a checker.
func (l *loop) AssertOwner() {
	p, s := l.owner, l.owner.simulation
	if p.runningLoop != nil && p.runningLoop != l && !p.areSiblingsPaused && !p.isSerial {
		s.fail(checkOwnership, "loop %d of node %d uses the state of loop %d", slices.Index(p.loops, p.runningLoop), p.machine.id, slices.Index(p.loops, l))
	}
	if job := s.jobs.current; job != nil && job.process == p {
		s.fail(checkOwnership, "a job of node %d uses the state of loop %d", p.machine.id, slices.Index(p.loops, l))
	}
}

func (l *loop) scheduleBatch() {
	if s := l.owner.simulation; !l.isBatchScheduled {
		l.isBatchScheduled = true
		s.after(s.drawDuration(time.Microsecond, maxWakeupTime), l.runBatch)
	}
}

func (l *loop) runBatch() {
	p := l.owner
	l.isBatchScheduled = false
	if p.isDead || p.isPaused || p.isPowerFailing {
		return
	}
	batch := l.events
	l.events, p.runningLoop = l.spareEvents[:0], l
	for _, event := range batch {
		event()
		l.finishEvent()
	}
	clear(batch)
	l.spareEvents = batch
	l.batchHook()
	l.finishEvent()
	p.runningLoop = nil
	if s := p.simulation; p.metadata.GetVersion() > s.metadata.GetVersion() && !p.machine.isForeign {
		s.metadata = p.metadata
	}
	p.simulation.observeCommits(p)
}
