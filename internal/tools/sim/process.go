package sim

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/node"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/storage"
)

// maxWakeupTime is the longest wait of an event for its batch, which lets events share batches.
const maxWakeupTime = 60 * time.Microsecond

// process is one boot of a node. It is the node's eventloop.Loop and transport.Transport.
type process struct {
	simulation *simulation
	machine    *machine
	startedAt  time.Duration
	store      *storage.Store
	metadata   *metadata.State
	engine     *node.Node // Nil if the boot failed.

	isDead           bool
	isExiting        bool // It has reported a fatal error.
	isPowerFailing   bool // It dies before its next event.
	isShuttingDown   bool
	hasInjectedError bool
	mayLackSpace     bool // It boots on a full disk, and has no reserve or must create a new directory.
	isPaused         bool
	resumedAt        time.Duration

	events, spareEvents []func()
	isBatchScheduled    bool
	batchHook           func()
	workers             []*worker

	handler     transport.Handler
	gate        transport.Gate
	admitted    map[uint32][]byte // The last introduction of each node that the gate accepted.
	connections []*process
	calls       []*call // Unanswered, and some answered ones.
	watches     []*watch
}

// isServing reports whether the process, which may be nil, has booted and is not about to end.
func (p *process) isServing() bool {
	return p != nil && p.engine != nil && !p.isDead && !p.isExiting && !p.isPowerFailing
}

// getShard returns the shard that serves every tenant.
func (p *process) getShard() nodeapi.Shard { return p.engine.FindShard(metadata.GroupID) }

func (p *process) Now() time.Duration { return p.simulation.now + p.simulation.idleTime - p.startedAt }

func (p *process) UnixNano() int64 { return p.simulation.getWallTime() + int64(p.machine.clockOffset) }

func (p *process) Post(event func()) {
	if !p.isDead {
		p.events = append(p.events, event)
		p.scheduleBatch()
	}
}

func (p *process) After(delay time.Duration, event func()) {
	p.simulation.after(delay, func() { p.Post(event) })
}

func (p *process) Go(work, done func()) {
	s := p.simulation
	s.after(s.drawDuration(0, maxWakeupTime), func() {
		if !p.isDead {
			s.jobs.startJob(p, work, done)
		}
	})
}

func (p *process) SetBatchHook(hook func()) { p.batchHook = hook }

func (p *process) scheduleBatch() {
	if s := p.simulation; !p.isBatchScheduled {
		p.isBatchScheduled = true
		s.after(s.drawDuration(time.Microsecond, maxWakeupTime), p.runBatch)
	}
}

func (p *process) runBatch() {
	p.isBatchScheduled = false
	if p.isDead || p.isPaused || p.isPowerFailing {
		return
	}
	batch := p.events
	p.events = p.spareEvents[:0]
	for _, event := range batch {
		event()
	}
	clear(batch)
	p.spareEvents = batch
	p.batchHook()
	if s := p.simulation; p.metadata.GetVersion() > s.metadata.GetVersion() && !p.machine.isForeign {
		s.metadata = p.metadata
	}
}

// resumeLoop ends a pause.
func (p *process) resumeLoop() {
	if p != nil && p.isPaused && p.engine != nil {
		p.isPaused, p.resumedAt = false, p.simulation.now
		p.scheduleBatch()
	}
}

func (p *process) PostAndRun(event func()) { p.Post(event) }
