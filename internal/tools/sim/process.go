package sim

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/node"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/storage"
)

// process is one boot of a node. It is the node's transport.Transport.
type process struct {
	*loop // The control loop, which is also the first of loops.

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

	loops       []*loop
	runningLoop *loop     // Nil between two batches.
	workers     []*worker // Of all loops.

	areSiblingsPaused, isSerial bool // See eventloop.Loop.

	handler       transport.Handler
	gate          transport.Gate
	admitted      map[uint32][]byte // The last introduction of each node that the gate accepted.
	connections   []*process
	calls         []*call // Unanswered, and some answered ones.
	subscriptions []*subscription
	uploadShards  map[*nodeapi.Append]nodeapi.Shard
}

// isServing reports whether the process, which may be nil, has booted and is not about to end.
func (p *process) isServing() bool {
	return p != nil && p.engine != nil && !p.isDead && !p.isExiting && !p.isPowerFailing
}

// After runs event on the control loop. Unlike the engine, the simulator may call it on any loop.
func (p *process) After(delay time.Duration, event func()) {
	p.simulation.after(delay, func() { p.Post(event) })
}

// resumeLoop ends a pause.
func (p *process) resumeLoop() {
	if p != nil && p.isPaused && p.engine != nil {
		p.isPaused, p.resumedAt = false, p.simulation.now
		for _, l := range p.loops {
			l.scheduleBatch()
		}
	}
}

// getReportAsChecker may be called on any loop.
func (p *process) getReportAsChecker() *fairlogv1.NodeReport {
	runningLoop := p.runningLoop
	defer func() { p.runningLoop = runningLoop }()
	p.runningLoop = nil
	return p.engine.GetReport()
}
