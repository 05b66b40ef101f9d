package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/control"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/node"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

var hashSecret = [16]byte{1}

// machine is the host of one node. It outlives the node's processes.
type machine struct {
	simulation *simulation
	id         uint32
	zone       string
	seeds      []string
	disk       disk
	process    *process // Nil while the node is down.
	bootCount  int

	isForeign       bool // Its directory has a history that the model does not describe.
	hasWrongLineage bool // Its directory descends from a mistaken init, and has no entries.
	isHeldDown      bool // Nothing restarts the node until this is cleared.
	isRetired       bool // The operator has given the machine up.
	isStillRunning  bool // It has come back nevertheless.

	clockOffset time.Duration
	networkInterface

	diskID    uint64 // Of the last boot; 0 for an empty disk.
	isDamaged bool   // A fault has changed the content of diskID.
	// isCopyPending makes the next start use a copy of the directory that nobody has synced.
	isCopyPending bool

	runtimeMemory [rollback.MarkFileWordCount]uint64 // The content of the runtime directory.
	isMoved       bool                               // The directory has come from another machine.
	host          rollback.Machine                   // If it has a KernelBootID, the node detects a move itself.
	backups       []*backup
	isRolledBack  bool // The node has not been ready in all its groups since a rollback.
	hasForked     bool // Peers can hold the mark of a boot that the disk has lost.
	// firstUnhealedID is the lowest replica ID that was allocated after isRolledBack was last cleared.
	firstUnhealedID uint64
}

func (s *simulation) addMachine(zone string) *machine {
	m := &machine{simulation: s, id: uint32(len(s.machines) + 1), zone: zone}
	m.disk.machine = m
	m.disk.setMemory(vfs.NewMemory(newRandom(s.random.Uint64())))
	s.machines = append(s.machines, m)
	return m
}

func (s *simulation) getMachine(nodeID uint32) *machine { return s.machines[nodeID-1] }

// listMachines returns the machines that are not retired.
func (s *simulation) listMachines() []*machine {
	var machines []*machine
	for _, m := range s.machines {
		if !m.isRetired {
			machines = append(machines, m)
		}
	}
	return machines
}

func (m *machine) getAddress() string { return fmt.Sprintf("node%d.invalid:7400", m.id) }

// startProcess boots the node as the daemon does, if it may run and is not running.
func (m *machine) startProcess() {
	if m.process != nil || m.isHeldDown || m.isRetired && !m.isStillRunning {
		return
	}
	s := m.simulation
	s.recordEvent("boot", m.id)
	p := &process{simulation: s, machine: m, startedAt: s.now, metadata: metadata.NewState(), uploadShards: map[*nodeapi.Append]nodeapi.Shard{}}
	p.loop = p.addLoop()
	m.process, p.mayLackSpace = p, m.disk.isFull && (m.isDamaged || !m.disk.hasReserve())
	options := s.settings.storage
	options.Loop, options.FS, options.Directory, options.NodeID = p.loop, diskFS{m.disk.memory, &m.disk}, dataDirectory, m.id
	options.Random, options.Logger, options.OnFatal = newRandom(s.random.Uint64()), slog.New(logHandler{m}), p.handleFatalError
	var surplusShardCount int
	options.ShardLoops, surplusShardCount = p.addShardLoops()
	var err error
	if p.store, err = m.openStore(options); err == nil {
		m.checkDiskID(p.store.GetDiskID())
		p.engine, err = node.New(node.Config{
			Archive:           s.getArchiveOptions(),
			SurplusShardCount: surplusShardCount,
			AssumeNoRollback:  s.settings.assumesNoRollback,
			MaxTenantCount:    s.settings.maxTenantCount,
			ReplicationBytes:  s.settings.replicationBytes,
			Continuity:        rollback.ResumeContinuityMark(m.runtimeMemory[:], 0, p.store.GetDiskID(), p.store.GetBoots()),
			MarkLocation:      m.findMarkLocation(p.store.GetMarkLocation()),
			NodeID:            m.id, Loops: options.ShardLoops, Store: p.store, Transport: p, Metadata: p.metadata, HashSecret: hashSecret,
			Random: newRandom(s.random.Uint64()), Logger: options.Logger, OnFatal: p.handleFatalError, Observer: m.getObserver(),
		})
	}
	if err != nil {
		p.handleFatalError(err)
		p.isPaused = true // Its loop never runs.
		return
	}
	p.engine.SetSeeds(m.seeds)
}

// openStore opens the data directory, or a new copy of it if isCopyPending is set.
func (m *machine) openStore(options storage.Options) (*storage.Store, error) {
	if !m.isCopyPending {
		return storage.Open(options)
	}
	m.isCopyPending = false
	m.disk.memory.ReplaceByUnsyncedCopy()
	store, err := storage.Open(options)
	if err != nil { // The operator keeps the original until the node is up.
		m.disk.memory.WriteBack()
	}
	return store, err
}

// checkDiskID verifies that a node discards its data only after real damage.
func (m *machine) checkDiskID(diskID uint64) {
	if diskID == m.diskID {
		return
	}
	if m.diskID != 0 {
		if !m.isDamaged {
			m.simulation.fail(checkRecovery, "node %d quarantined an undamaged data directory", m.id)
		}
		m.simulation.recordEvent("quarantine", m.id)
	}
	m.diskID, m.isDamaged, m.hasWrongLineage, m.isForeign = diskID, false, false, false
}

// handleFatalError ends the process as the daemon does. The loop runs on for a moment.
func (p *process) handleFatalError(err error) {
	s, m := p.simulation, p.machine
	if p.isExiting || p.isPowerFailing {
		return
	}
	p.isExiting = true
	s.writeTrace("node %d: fatal error: %v", m.id, err)
	if errors.Is(err, control.ErrForeignDirectory) && p.metadata.GetVersion() == 0 {
		m.isDamaged = true // A directory without any content starts again when it meets two lineages.
	}
	isCorrupt := errors.Is(err, vfs.ErrCorrupt)
	isExpected := isCorrupt && m.isDamaged || !isCorrupt && p.hasInjectedError ||
		vfs.IsNoSpace(err) && p.store == nil && p.mayLackSpace || errors.Is(err, rollback.ErrSuperseded) && m.hasForked
	if !isExpected && !m.isRefusalExpected(err) {
		s.fail(checkRecovery, "node %d stopped without an injected cause: %v", m.id, err)
	}
	s.after(s.drawDuration(0, 20*time.Millisecond), func() {
		if !p.isDead && isCorrupt && p.store != nil {
			_ = storage.Quarantine(m.disk.memory, dataDirectory, err.Error()) // After a failure, the next boot must detect the damage again.
		}
		p.crash(p.isPowerFailing)
	})
}

// crash ends the process, and schedules its restart.
func (p *process) crash(isPowerLoss bool) {
	if p.isDead {
		return
	}
	s, m := p.simulation, p.machine
	p.isDead, m.process, m.disk.crashCountdown = true, nil, 0
	for len(p.workers) > 0 {
		s.jobs.runWorker(p.workers[0])
	}
	if isPowerLoss {
		m.disk.losePower()
	} else {
		m.disk.memory.KillProcess()
		p.closeConnections()
	}
	s.after(s.drawDuration(time.Millisecond, 300*time.Millisecond), m.startProcess)
}

// stopNode ends the node's process, and keeps it down until restartNode.
func (m *machine) stopNode(isPowerLoss bool) {
	m.isHeldDown = true
	if m.process != nil {
		m.process.crash(isPowerLoss)
	} else if isPowerLoss {
		m.disk.losePower()
	}
}

func (m *machine) restartNode() {
	m.isHeldDown = false
	m.startProcess()
}

func (m *machine) findMarkLocation(stored []byte) rollback.MarkLocation {
	if m.host.KernelBootID == 0 {
		return rollback.MarkLocation{IsMoved: m.isMoved}
	}
	return rollback.MarkLocation{Machine: m.host}.DetectMove(stored, func(rollback.MarkLocation) bool { return true })
}
