package sim

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// injector is the state of the faults and the operator.
type injector struct {
	taskCount   int // Operator commands that are being repeated.
	tenantCount int
	// generation counts the calls of endFaults, which end the faults whose repairs are still scheduled.
	generation int
	trigger    *trigger

	wrongClock *machine // The one machine whose clock may stay wrong.
}

// fault is a kind of event that disturbs the cluster.
type fault struct {
	name   string
	weight int
	// inject reports whether the fault was possible.
	inject func(m *machine) bool
}

// alwaysPossible adapts a fault without preconditions.
func alwaysPossible(inject func(*machine)) func(*machine) bool {
	return func(m *machine) bool {
		inject(m)
		return true
	}
}

func (s *simulation) listFaults() []fault {
	return []fault{
		{"kill", 4, alwaysPossible(func(m *machine) { s.crashNode(m, false) })},
		{"power loss", 4, alwaysPossible(func(m *machine) { s.crashNode(m, true) })},
		{"power loss on all nodes", 1, alwaysPossible(func(*machine) { s.crashAllNodes() })},
		{"start from an unsynced copy", 2, alwaysPossible(s.restartFromUnsyncedCopy)},
		{"armed power loss", 4, alwaysPossible(func(m *machine) { m.disk.crashCountdown = 1 + s.random.IntN(30) })},
		{"armed message trigger", 6, alwaysPossible(s.armTrigger)},
		{"fsync error", 1, alwaysPossible(func(m *machine) { m.disk.failingOperation = vfs.OperationSync })},
		{"I/O error", 2, alwaysPossible(s.failOperation)},
		{"graceful restart", 1, s.restartGracefully},
		{"pause", 4, s.pauseNode},
		{"isolation", 4, alwaysPossible(s.isolateNode)},
		{"one-way partition", 4, alwaysPossible(s.cutLinks)},
		{"slow links", 2, alwaysPossible(s.delayLinks)},
		{"lossy network", 3, alwaysPossible(func(*machine) { s.degradeNetwork() })},
		{"clock skew", 2, alwaysPossible(s.skewClock)},
		{"clock skew on all nodes", 1, alwaysPossible(s.skewAllClocks)},
		{"restart of all nodes with skewed clocks", 1, alwaysPossible(s.restartWithSkewedClocks)},
		{"idle day", 1, alwaysPossible(func(*machine) { s.skipIdleTime(s.drawDuration(10*time.Hour, 30*time.Hour)) })},
		{"slow disk", 3, alwaysPossible(s.slowDisk)},
		{"slow disks on all nodes", 1, alwaysPossible(s.slowAllDisks)},
		{"stalled disk", 3, alwaysPossible(s.stallDisk)},
		{"full disk", 2, alwaysPossible(s.fillDisk)},
		{"consecutive wipes", 1, s.wipeConsecutively},
		{"wiped disk", 2, s.wipeDisk},
		{"init on a wiped disk", 1, s.reinitializeDisk},
		{"corruption", 2, s.corruptDisk},
		{"replaced machine", 1, s.replaceMachine},
		{"added node", 1, s.addRandomNode},
		{"drained node", 2, s.retireNode},
		{"added group", 1, s.addRandomGroup},
		{"leader transfer", 4, s.transferRandomLeader},
		{"tenant move", 4, s.moveRandomTenant},
		{"recreated tenant", 1, s.recreateRandomTenant},
		{"tenant creation or deletion", 1, s.changeTenants},
	}
}

// injectFaults draws the kinds of fault of this run, and injects them at random for duration.
func (s *simulation) injectFaults(duration time.Duration) {
	var enabled []fault
	faults := s.listRollbackFaults()
	if !s.drawChance(rollbackOnlyChance) {
		faults = append(faults, s.listFaults()...)
	}
	faults = append(faults, s.listBucketFaults()...)
	for len(enabled) == 0 {
		for _, f := range faults {
			for range f.weight * drawElement(s.random, 0, 0, 1, 1, 3) {
				enabled = append(enabled, f)
			}
		}
	}
	s.repeat(s.drawDuration(100*time.Millisecond, 2*time.Second), s.backUpAllDisks)
	s.advance(s.drawDuration(0, time.Second))
	for end := s.now + duration; s.now < end; s.advance(time.Duration(s.random.ExpFloat64() * float64(s.settings.faultInterval))) {
		f, m := drawElement(s.random, enabled...), drawElement(s.random, s.listMachines()...)
		if leader := s.findLeader(s.drawGroupID()); leader != nil && !leader.isRetired && s.drawChance(0.3) {
			m = leader
		}
		if f.inject(m) {
			s.recordEvent("fault: "+f.name, m.id)
		}
	}
}

func (s *simulation) drawGroupID() uint32 { return uint32(s.random.IntN(len(s.metadata.GetGroups()))) }

// scheduleRepair ends a fault, unless endFaults does so first. The delay ranges from shorter than an election to longer than a commit timeout.
func (s *simulation) scheduleRepair(repair func()) {
	generation := s.injector.generation
	s.after(s.drawDuration(0, drawElement(s.random, 100*time.Millisecond, time.Second, time.Second, 3*time.Second, 8*time.Second)), func() {
		if s.injector.generation == generation {
			repair()
		}
	})
}

// healFaults ends every fault that can end, and starts every node.
func (s *simulation) healFaults() {
	s.endFaults()
	for _, m := range s.listMachines() {
		m.restartNode()
	}
}

func (s *simulation) endFaults() {
	s.injector.generation++
	s.injector.trigger = nil
	s.bucket.bucketFaults = bucketFaults{}
	s.healNetwork()
	s.correctBriefSkews()
	for _, m := range s.listMachines() {
		m.disk.repairDisk()
		m.process.resumeLoop()
	}
}

func (s *simulation) crashNode(m *machine, isPowerLoss bool) {
	m.stopNode(isPowerLoss)
	s.scheduleRepair(m.restartNode)
}

// restartFromUnsyncedCopy moves m's directory to another volume, and arms a power loss for soon after its start.
func (s *simulation) restartFromUnsyncedCopy(m *machine) {
	m.stopNode(false)
	m.isCopyPending = true
	s.scheduleRepair(func() {
		m.restartNode()
		m.disk.crashCountdown = 1 + s.random.IntN(100)
	})
}

func (s *simulation) crashAllNodes() {
	for _, m := range s.listMachines() {
		s.crashNode(m, true)
	}
}

func (s *simulation) restartGracefully(m *machine) bool {
	p := m.process
	if !p.isServing() {
		return false
	}
	p.Post(func() { p.engine.Shutdown(func() { s.after(0, func() { p.crash(false) }) }) })
	p.isShuttingDown = true
	return true
}

func (s *simulation) pauseNode(m *machine) bool {
	p := m.process
	if p.isServing() {
		p.isPaused = true
		s.scheduleRepair(p.resumeLoop)
	}
	return p.isServing()
}

func (s *simulation) isolateNode(m *machine) {
	m.setIsolated(true)
	s.scheduleRepair(func() { m.setIsolated(false) })
}

// visitSomeLinks calls visit for a random subset of the links from m, or of those to m.
func (s *simulation) visitSomeLinks(m *machine, visit func(*link)) {
	isOutbound := s.drawChance(0.5)
	for _, other := range s.machines {
		switch {
		case s.drawChance(0.3):
		case isOutbound:
			visit(s.getLink(m.id, other.id))
		default:
			visit(s.getLink(other.id, m.id))
		}
	}
}

func (s *simulation) cutLinks(m *machine) { s.visitSomeLinks(m, s.cutLink) }

func (s *simulation) cutLink(l *link) {
	l.isCut = true
	s.scheduleRepair(func() { l.isCut = false })
}

func (s *simulation) delayLinks(m *machine) {
	s.visitSomeLinks(m, func(l *link) {
		l.extraDelay = s.drawDuration(0, 600*time.Millisecond)
		s.scheduleRepair(func() { l.extraDelay = 0 })
	})
}

func (s *simulation) degradeNetwork() {
	drawRate := func() float64 { return drawElement(s.random, 0, 0.02, 0.3) }
	s.network = network{
		links: s.network.links, lossRate: drawRate(), duplicationRate: drawRate(), reorderRate: drawRate(),
		maxReorderDelay: drawElement(s.random, 5*time.Millisecond, 100*time.Millisecond, 3*time.Second),
	}
	s.scheduleRepair(func() { s.network = network{links: s.network.links} })
}

func (s *simulation) addRandomNode(m *machine) bool {
	isPossible := len(s.listMachines()) < maxNodeCount
	if isPossible {
		s.addNode(m.zone)
	}
	return isPossible
}

// retireNode drains m, or removes it if it has been drained.
func (s *simulation) retireNode(m *machine) bool {
	for _, drained := range s.listMachines() {
		if s.metadata.GetNode(drained.id).GetLifecycle() == metadatapb.Node_DRAINING && !drained.hasAnyMember() {
			s.recordEvent("removal of a drained node", drained.id)
			s.removeNode(drained)
			return true
		}
	}
	s.drainNode(m)
	return true
}

func (s *simulation) addRandomGroup(*machine) bool {
	isPossible := len(s.metadata.GetGroups()) <= maxGroupCount
	if isPossible {
		s.addGroup()
	}
	return isPossible
}

func (s *simulation) transferRandomLeader(*machine) bool {
	groupID := s.drawGroupID()
	leader := s.findLeader(groupID)
	if leader != nil {
		successorID := metadata.GetNodeID(drawElement(s.random, s.metadata.GetGroup(groupID).DesiredReplicas...))
		s.transferLeader(leader, groupID, drawElement(s.random, 0, successorID))
	}
	return leader != nil
}

func (s *simulation) moveRandomTenant(*machine) bool {
	t := s.drawTenant()
	if t != nil {
		s.moveTenant(t, max(s.drawGroupID(), 1))
		if s.drawChance(0.3) {
			s.after(s.drawDuration(0, 300*time.Millisecond), func() { s.cancelMove(t, nil) })
		}
	}
	return t != nil
}

func (s *simulation) changeTenants(*machine) bool {
	switch {
	case len(s.listLiveTenants()) > 1 && s.drawChance(0.5):
		s.deleteTenant(s.drawTenant(), nil)
	case s.injector.tenantCount < maxTenantCount:
		s.createTenant(s.drawTenantRequest())
	default:
		return false
	}
	return true
}
