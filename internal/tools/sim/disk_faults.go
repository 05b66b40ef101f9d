package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// The faults that destroy data stay within what any replicated log can survive: one machine at a time has lost
// data, until its replicas have caught up or been replaced.

func (s *simulation) slowDisk(m *machine) {
	m.disk.syncDelay = drawElement(s.random, 20*time.Millisecond, 150*time.Millisecond, 600*time.Millisecond)
	s.scheduleRepair(func() { m.disk.syncDelay = 0 })
}

// slowAllDisks lasts until all faults end, so that it overlaps drains, moves and transfers.
func (s *simulation) slowAllDisks(*machine) {
	syncDelay := drawElement(s.random, 25*time.Millisecond, 150*time.Millisecond)
	for _, m := range s.listMachines() {
		m.disk.syncDelay = syncDelay
	}
}

func (s *simulation) stallDisk(m *machine) {
	m.disk.isSyncStalled, m.disk.isStalled = true, s.drawChance(0.5)
	s.scheduleRepair(func() { m.disk.isSyncStalled, m.disk.isStalled = false, false })
}

// fillDisk simulates a program that takes the free space once, or also all that the node frees later.
func (s *simulation) fillDisk(m *machine) {
	m.disk.memory.SetCopyOnWrite(s.drawChance(0.5))
	freeBytes, isGreedy := drawElement[int64](s.random, 0, 100<<10, 1<<20, 3<<20), s.drawChance(0.5)
	var refill func()
	refill = func() {
		if m.disk.isFull {
			m.disk.setFreeBytes(freeBytes)
			s.after(100*time.Millisecond, refill)
		}
	}
	if m.disk.setFreeBytes(freeBytes); isGreedy {
		refill()
	}
	s.scheduleRepair(func() { m.disk.setFreeBytes(diskBytes) })
}

func (s *simulation) failOperation(m *machine) {
	m.disk.failingOperation = drawElement(s.random, vfs.OperationOpen, vfs.OperationRead, vfs.OperationWrite, vfs.OperationAllocate,
		vfs.OperationRename, vfs.OperationRemove, vfs.OperationSyncDirectory)
}

// hasLostData reports whether some group may count on data that m no longer has.
func (m *machine) hasLostData() bool { return m.isRolledBack || m.hasLostDisk() }

// hasLostDisk reports whether m has a replica that must be replaced, or may turn out to have one.
func (m *machine) hasLostDisk() bool {
	record := m.simulation.metadata.GetNode(m.id)
	switch {
	case m.isRetired:
		return m.hasAnyMember() || record.GetLifecycle() == metadatapb.Node_ACTIVE
	case record == nil:
		return m.isDamaged
	case record.DiskId == 0: // The registration of an erased disk can still commit.
		return true
	default:
		return m.isDamaged || m.diskID != record.DiskId || m.hasMember(func(replicaID uint64) bool { return replicaID < record.FirstReplicaId })
	}
}

// mayLoseData reports whether the cluster can survive the loss of m's disk.
func (m *machine) mayLoseData() bool {
	return !slices.ContainsFunc(m.simulation.machines, func(other *machine) bool {
		return other != m && (other.hasLostData() || other.process.isServing() && other.hasUnhealedReplica())
	})
}

// eraseDisk stops the node, and gives it an empty disk.
func (m *machine) eraseDisk() {
	m.stopNode(true)
	m.disk.setMemory(vfs.NewMemory(newRandom(m.simulation.random.Uint64())))
	m.diskID, m.isDamaged = 0, false
}

func (s *simulation) wipeDisk(m *machine) bool {
	if !m.mayLoseData() {
		return false
	}
	m.eraseDisk()
	s.scheduleRepair(m.restartNode)
	return true
}

// wipeConsecutively wipes m, and another disk as soon as the cluster reports that it has replaced m's replicas.
func (s *simulation) wipeConsecutively(m *machine) bool {
	next, generation := drawElement(s.random, s.listMachines()...), s.injector.generation
	var wipeNext func()
	wipeNext = func() {
		switch {
		case s.injector.generation != generation || next.isRetired:
		case s.wipeDisk(next):
			s.recordEvent("fault: wiped disk", next.id)
			if other := drawElement(s.random, s.listMachines()...); s.drawChance(0.5) {
				s.crashNode(other, true)
			}
		default:
			s.after(2*time.Millisecond, wipeNext)
		}
	}
	if next == m || !s.wipeDisk(m) {
		return false
	}
	wipeNext()
	return true
}

// replaceMachine takes m away. Its replicas are rebuilt on a new or an existing machine of its zone.
// It may come back with its old data.
func (s *simulation) replaceMachine(m *machine) bool {
	if !m.mayLoseData() || s.metadata.GetNode(m.id) == nil || len(s.machines) >= 2*maxNodeCount {
		return false
	}
	if s.drawChance(0.5) {
		s.addNode(m.zone)
	}
	s.removeNode(m)
	if s.drawChance(0.5) {
		s.scheduleRepair(func() {
			s.recordEvent("fault: return of a replaced machine", m.id)
			m.isStillRunning = true
			m.restartNode()
		})
	}
	return true
}

// damageKind is a way to corrupt a file.
type damageKind int

const (
	flippedBit damageKind = iota
	truncatedFile
	missingFile
	damageKindCount
)

// damageFile corrupts the file at path, at offset if kind needs one.
func (m *machine) damageFile(path string, kind damageKind, offset int64) {
	s, memory := m.simulation, m.disk.memory
	s.writeTrace("node %d: damage of kind %d to %s at offset %d", m.id, kind, path, offset)
	m.isDamaged = true
	memory.SetHook(nil)
	defer memory.SetHook(m.disk.delayOperation)
	switch kind {
	case flippedBit:
		mustSucceed(memory.FlipBit(path, offset, s.random.IntN(8)))
	case truncatedFile:
		mustSucceed(memory.Truncate(path, offset))
	default:
		mustSucceed(memory.Remove(path))
	}
}

// corruptDisk damages a random file. A running node keeps running after a flipped bit.
func (s *simulation) corruptDisk(m *machine) bool {
	paths := m.disk.memory.ListFiles(dataDirectory)
	if len(paths) == 0 || m.diskID == 0 || !m.mayLoseData() {
		return false
	}
	path, kind := drawElement(s.random, paths...), damageKind(s.random.IntN(int(damageKindCount)))
	m.disk.memory.SetHook(nil)
	sizeBytes, err := vfs.GetFileSize(m.disk.memory, path)
	m.disk.memory.SetHook(m.disk.delayOperation)
	isWAL := strings.HasPrefix(path, walDirectory)
	if err != nil || sizeBytes == 0 {
		return false
	}
	offset := s.random.Int64N(sizeBytes)
	if s.drawChance(0.7) { // A WAL frame is often no more than the start of its block.
		offset = min(vfs.AlignDown(offset)+s.random.Int64N(100), sizeBytes-1)
	}
	isLive := kind == flippedBit && m.process.isServing() && (!isWAL || len(m.process.workers) == 0 && !m.disk.isSyncStalled) && s.drawChance(0.5)
	if !isLive {
		m.stopNode(false)
	}
	m.damageFile(path, kind, offset)
	if isWAL { // The loss of the last frames is a rollback.
		m.hasForked = true
		s.model.raft.forgetCandidacies(m)
	}
	if !isLive {
		s.scheduleRepair(m.restartNode)
	}
	return true
}
