package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/shard"
)

const (
	auditPeriod = 250 * time.Millisecond
	// progressTimeout is the time in which a cluster without faults must finish all work.
	progressTimeout = 60 * time.Second
	// restTimeout exceeds the longest time for which a request may hold a resource: that of a stalled upload.
	restTimeout  = 15 * time.Second
	pollInterval = 50 * time.Millisecond

	// The bounds of one node, which do not depend on the load or on the length of a fault.
	maxQueuedBytes      = 160 << 20
	maxUnappliedBytes   = 160 << 20
	maxUnsyncedBytes    = 160 << 20
	maxHeldMessageCount = 1 << 17
	maxJobCount         = 128
)

// checkBounds verifies each node's memory, and that no request waits beyond its limit.
func (s *simulation) checkBounds() {
	for _, m := range s.machines {
		p := m.process
		if !p.isServing() || p.isPaused {
			continue
		}
		if audit := p.engine.Audit(); audit.QueuedBytes < 0 || audit.QueuedBytes > maxQueuedBytes || audit.UnappliedBytes > maxUnappliedBytes ||
			audit.UnsyncedBytes > max(maxUnsyncedBytes, s.settings.replicationBytes*5/2) || audit.HeldMessageCount > maxHeldMessageCount || len(p.workers) > maxJobCount {
			s.fail(checkMemory, "node %d has %d jobs and holds %+v", m.id, len(p.workers), audit)
		} else if audit.StaleCreditGroupCount != 0 || audit.UncommittedCreditBytes < 0 {
			s.fail(checkCredit, "node %d has credit that belongs to no leadership: %+v", m.id, audit)
		}
		p.calls = slices.DeleteFunc(p.calls, func(c *call) bool { return c.isAnswered })
		for _, c := range p.calls {
			if c.maxLatency > 0 && s.now-max(c.startedAt, p.resumedAt) > c.maxLatency {
				s.fail(checkCallback, "node %d has not answered the %s of %v within %v", m.id, c.name, c.startedAt, c.maxLatency)
			}
		}
	}
}

// waitUntil advances the simulation until findObstacle returns "", and fails check if that exceeds timeout.
func (s *simulation) waitUntil(check Check, timeout time.Duration, findObstacle func() string) {
	for deadline := s.now + timeout; ; s.advance(pollInterval) {
		obstacle := findObstacle()
		if obstacle == "" {
			return
		}
		if s.now >= deadline {
			s.fail(check, "after %v, %s\n%s", timeout, obstacle, s.describeCluster())
		}
	}
}

func (s *simulation) describeCluster() string {
	var text strings.Builder
	fmt.Fprintf(&text, "metadata version %d, moving: %v\n", s.metadata.GetVersion(), s.metadata.GetMovingTenants())
	for _, group := range s.metadata.GetGroups() {
		fmt.Fprintf(&text, "group %d: desired %x, members %x\n", group.Id, group.DesiredReplicas, group.MemberReplicas)
	}
	for _, m := range s.listMachines() {
		record := s.metadata.GetNode(m.id)
		fmt.Fprintf(&text, "node %d, %v, disk %x, registered disk %x\n", m.id, record.GetLifecycle(), m.diskID, record.GetDiskId())
		if p := m.process; p.isServing() {
			fmt.Fprintf(&text, "  metadata version %d, problems %v, audit %v\n", p.metadata.GetVersion(), p.engine.GetReport().Problems, p.engine.Audit())
			for _, report := range p.engine.GetReport().Replicas {
				fmt.Fprintf(&text, "  %v\n", report)
			}
		}
	}
	return text.String()
}

// finishRun ends the faults and the workload, and checks that the cluster recovers with all its data.
func (s *simulation) finishRun() {
	s.writeTrace("faults end")
	s.workload.isRunning, s.workload.isErratic = false, false
	s.healFaults()
	s.repeat(confirmationPeriod, s.confirmWaitingDisks)
	s.waitUntil(checkProgress, progressTimeout, s.findUnfinishedWork)
	for _, t := range s.listLiveTenants() {
		s.workload.activeCount++
		s.storeWrite(s.newWrite(t, 1, 10), func() { s.workload.activeCount-- })
	}
	s.waitUntil(checkProgress, progressTimeout, s.findUnfinishedWork)
	s.closeGaps()
	s.waitForArchive() // A backlog of uploads keeps the leaders proposing.
	s.waitForRest()
	if s.drawChance(0.3) {
		s.recordEvent("final power loss", 0)
		for _, m := range s.listMachines() {
			m.stopNode(true)
		}
		s.healFaults()
	}
	if s.hasArchive() {
		s.compareArchive()
	}
	// A replica with latent damage discovers it here, and is rebuilt.
	for isEqual := false; !isEqual; isEqual = s.compareReplicas() {
		s.waitUntil(checkProgress, progressTimeout, s.findUnfinishedWork)
		s.waitForRest()
	}
}

// findUnfinishedWork describes a client, node or group that has not reached its goal.
func (s *simulation) findUnfinishedWork() string {
	for _, m := range s.listMachines() {
		if p := m.process; !p.isServing() || p.metadata.GetVersion() != s.metadata.GetVersion() || !p.engine.GetReport().Ready {
			return fmt.Sprintf("node %d is not ready", m.id)
		}
	}
	for _, group := range s.metadata.GetGroups() {
		if len(group.MemberReplicas) != len(group.DesiredReplicas) {
			return fmt.Sprintf("the membership change of group %d has not ended", group.Id)
		}
	}
	switch {
	case len(s.metadata.GetMovingTenants()) > 0:
		return "a tenant move has not ended"
	case s.workload.activeCount > 0 || s.injector.taskCount > 0:
		return fmt.Sprintf("%d client operations and %d operator commands have not ended", s.workload.activeCount, s.injector.taskCount)
	}
	return ""
}

// waitForRest waits for a moment at which no node holds anything for a request, and all replicas have the same state.
func (s *simulation) waitForRest() {
	s.waitUntil(checkCallback, restTimeout, s.findUnansweredCall)
	s.waitUntil(checkCredit, restTimeout, s.findHeldResource)
	s.waitUntil(checkReplicas, restTimeout, s.findUnequalState)
}

func (s *simulation) findUnansweredCall() string {
	for _, m := range s.listMachines() {
		p := m.process
		if !p.isServing() {
			continue
		}
		if index := slices.IndexFunc(p.calls, func(c *call) bool { return !c.isAnswered }); index >= 0 {
			return fmt.Sprintf("node %d has not answered the %s of %v", m.id, p.calls[index].name, p.calls[index].startedAt)
		}
		for _, w := range p.subscriptions {
			if !w.isEnded && (w.offset < w.tenant.endOffset || w.tenant.isDeleted) {
				return fmt.Sprintf("node %d has not served or ended a subscription of tenant %d at offset %d", m.id, w.tenant.id, w.offset)
			}
		}
	}
	return ""
}

func (s *simulation) findHeldResource() string {
	for _, m := range s.listMachines() {
		p := m.process
		if !p.isServing() {
			return fmt.Sprintf("node %d is down", m.id)
		}
		p.subscriptions = slices.DeleteFunc(p.subscriptions, func(w *subscription) bool { return w.isEnded })
		if audit := p.engine.Audit(); audit != (shard.Audit{WatcherCount: len(p.subscriptions)}) {
			return fmt.Sprintf("node %d has %d open subscriptions and holds %+v", m.id, len(p.subscriptions), audit)
		}
		report := p.engine.GetReport()
		for _, replica := range report.Replicas {
			if replica.OutstandingBytes != 0 || report.QueuedBytes != 0 {
				return fmt.Sprintf("node %d reports %d queued bytes, and %d outstanding in group %d", m.id, report.QueuedBytes, replica.OutstandingBytes, replica.GroupId)
			}
		}
	}
	return ""
}

func (s *simulation) findUnequalState() string {
	if obstacle := s.findUnfinishedWork(); obstacle != "" {
		return obstacle
	}
	for _, group := range s.metadata.GetGroups() {
		var first []byte
		for _, replicaID := range group.DesiredReplicas {
			state := s.getMachine(metadata.GetNodeID(replicaID)).process.engine.GetGroupState(group.Id)
			if state == nil || first != nil && !bytes.Equal(first, state.Encode()) {
				return fmt.Sprintf("the replicas of group %d have different states", group.Id)
			}
			first = state.Encode()
			for _, logID := range state.ListLogIDs() {
				if s.metadata.GetTenantByLog(logID) == nil {
					return fmt.Sprintf("group %d still has log %d, which belongs to no tenant", group.Id, logID)
				}
			}
		}
	}
	return ""
}
