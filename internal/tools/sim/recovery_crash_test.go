package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
)

// The salvage of the source replaces c's uncommitted append by the archive. Meanwhile the target is the longer log.
func TestCrashDuringARecoveryKeepsAMovingLog(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 600*time.Microsecond; delay += 100 * time.Microsecond { // It orders the groups' commands.
		t.Run(delay.String(), func(t *testing.T) { runCrashAfterTenantChange(t, delay) })
	}
}

func runCrashAfterTenantChange(t *testing.T, bucketDelay time.Duration) {
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.archive = 2, archiver.Options{Interval: archiveInterval, LocalAge: time.Hour, MemoryBytes: 64 << 20}
	runScriptWith(t, sizes, func(s *script) {
		for range 4 {
			s.store(s.newWrite(s.tenant, 12, 60000))
		}
		s.moveLeader(s.c)
		s.advance(time.Second)
		s.startMove(targetGroupID)
		for s.c.process.getEndOffset(s.getRecord(s.tenant).TargetLogId) == 0 {
			s.advance(10 * time.Microsecond)
		}
		s.c.setIsolated(true)
		s.submitTo(s.c, s.newPayment())
		s.advance(3 * time.Second)
		s.appendRecords(2)
		s.advance(time.Second)
		expected := s.tenant.endOffset
		for _, m := range []*machine{s.a, s.b} {
			m.eraseDisk()
			m.restartNode()
		}
		s.c.setIsolated(false)
		s.advance(2 * time.Second)
		s.metadata, s.bucket.fixedDelay = s.c.process.metadata, bucketDelay
		s.recoverLostGroups()
		for s.getRecord(s.tenant).GroupId == scriptGroupID && len(s.getRecord(s.tenant).Epochs) == 0 {
			s.advance(10 * time.Microsecond)
		}
		s.c.process.crash(false) // The next boot applies that command only after an election.
		s.advance(10 * time.Second)
		s.expectEpochStart(expected)
		s.expectReadable(0, expected)
	})
}

func TestRestartedRecoveryStartsTheEpochAtTheEndOfTheMoveTarget(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = 6, 2
	runScriptWith(t, sizes, func(s *script) {
		s.c = s.listMemberMachines(scriptGroupID)[0]
		s.isolateWithUncommittedAppends(s.c, 0)
		copiedOffset := s.loseSourceDuringMove(s.c, targetGroupID)
		s.recoverLostGroups()
		s.crashAfterSalvage()
		s.appendRecords(1)
		s.expectEpochStart(copiedOffset)
	})
}

// salvageTimeHorizon replaces a key horizon that is the key expiry age before a time of the recovery.
const salvageTimeHorizon = -1

// recoveryResult is what a recovery keeps and reports of one tenant.
type recoveryResult struct {
	startOffset, endOffset, epochStartOffset uint64
	keyHorizon, lostFenceTime                int64
}

// Both runs of a seed are the same until the recovery starts.
func TestCrashesDoNotChangeTheResultOfARecovery(t *testing.T) {
	t.Parallel()
	for seed := range *recoverySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expected, actual := runRandomRecovery(t, seed, false), runRandomRecovery(t, seed, true)
			for _, tenantID := range slices.Sorted(maps.Keys(expected)) {
				if actual[tenantID] != expected[tenantID] {
					t.Errorf("result of tenant %d with crashes = %+v, expected %+v", tenantID, actual[tenantID], expected[tenantID])
				}
			}
		})
	}
}

func runRandomRecovery(t *testing.T, seed uint64, hasCrashes bool) (results map[uint64]recoveryResult) {
	random := newRandom(seed)
	sizes := drawSettings(random)
	sizes.nodeCount, sizes.groupCount = drawElement(random, 3, 3, 3, 4, 6), 2+random.IntN(2)
	if random.IntN(4) > 0 {
		sizes.archive = drawArchiveOptions(random)
	}
	s := &script{simulation: newSimulation(random, sizes, getTraceWriter()), t: t}
	if err := s.runScenario(func() {
		s.loseQuorumDuringMoves()
		s.bucket.extraDelay = drawElement(random, 0, 20*time.Millisecond, 100*time.Millisecond)
		startTime := s.getWallTime()
		s.recoverLostGroups()
		if hasCrashes {
			s.repeat(100*time.Millisecond, s.confirmRecoveringDisk)
			s.scheduleRecoveryCrashes(1+random.IntN(8), drawElement(random, 30*time.Millisecond, 300*time.Millisecond, time.Second))
		}
		results = s.waitForRecoveryResults(startTime)
		s.advance(time.Second)
		s.finishRun()
	}); err != nil {
		t.Fatalf("hasCrashes=%t: %v", hasCrashes, err)
	}
	return results
}

// loseQuorumDuringMoves cuts off c, which often leads a group, soon after the start of moves. It then erases two other members.
func (s *script) loseQuorumDuringMoves() {
	for range s.settings.tenantCount {
		s.createTenant(s.drawTenantRequest())
	}
	s.waitUntil(checkProgress, progressTimeout, s.findUnfinishedWork)
	s.startWorkload()
	s.advance(s.drawDuration(time.Second, 3*time.Second))
	groupID := s.getRecord(s.model.tenants[0]).GroupId
	var members []*machine
	for _, replicaID := range s.metadata.GetGroup(groupID).DesiredReplicas {
		members = append(members, s.getMachine(metadata.GetNodeID(replicaID)))
	}
	s.c = cmp.Or(drawElement(s.random, nil, s.findLeader(groupID)), drawElement(s.random, members...))
	for range 3 {
		s.moveRandomTenant(nil)
	}
	s.advance(s.drawDuration(0, drawElement(s.random, 100*time.Millisecond, 300*time.Millisecond, time.Second)))
	s.c.setIsolated(true)
	s.advance(s.drawDuration(0, drawElement(s.random, 100*time.Millisecond, 4*time.Second, 4*time.Second)))
	for _, m := range members {
		if m != s.c {
			m.eraseDisk()
			m.restartNode()
		}
	}
	s.c.setIsolated(false)
	s.advance(3 * time.Second)
	s.metadata = s.c.process.metadata // The newest version may be lost.
	s.advance(100 * time.Millisecond)
}

func (s *script) isRecovering() bool {
	return slices.ContainsFunc(s.metadata.GetGroups(), func(group *metadatapb.Group) bool { return group.Recovery != nil })
}

// confirmRecoveringDisk follows the runbook after a power loss of c.
func (s *script) confirmRecoveringDisk() {
	if p := s.c.process; p.isServing() && s.isRecovering() {
		p.Post(func() { _, _ = p.engine.ConfirmDisk(false) })
	}
}

// scheduleRecoveryCrashes ends up to crashCount boots of c. Each crash follows the request of a checkpoint at a random time.
func (s *script) scheduleRecoveryCrashes(crashCount int, maxDelay time.Duration) {
	p := s.c.process
	switch {
	case crashCount == 0 || !s.isRecovering():
	case p == nil:
		s.after(time.Millisecond, func() { s.scheduleRecoveryCrashes(crashCount, maxDelay) })
	default:
		s.after(s.drawDuration(0, maxDelay), func() {
			p.Post(func() { p.store.RequestCheckpoint(nil) })
			s.after(s.drawDuration(0, maxDelay), func() {
				if s.isRecovering() {
					s.recordEvent("crash during a recovery", s.c.id)
					p.crash(s.drawChance(0.5))
					s.scheduleRecoveryCrashes(crashCount-1, maxDelay)
				}
			})
		})
	}
}

// waitForRecoveryResults returns, by tenant ID, the last state of each rebuilt log before its new epoch.
func (s *script) waitForRecoveryResults(startTime int64) map[uint64]recoveryResult {
	results := map[uint64]recoveryResult{}
	for deadline := s.now + 2*progressTimeout; s.isRecovering(); s.advance(100 * time.Microsecond) {
		if s.now >= deadline {
			s.fail(checkProgress, "the recovery has not ended\n%s", s.describeCluster())
		}
		for _, t := range s.model.tenants {
			record := s.getRecord(t)
			survivorID := metadata.GetNodeID(s.metadata.GetGroup(record.GroupId).Recovery.GetReplicaId())
			if survivorID != 0 && s.getMachine(survivorID).process.isServing() {
				log := cmp.Or(s.getMachine(survivorID).findLog(record.GroupId, record.LogId), &groupstate.Log{})
				result := recoveryResult{startOffset: log.Start.Offset, endOffset: log.EndOffset, keyHorizon: log.KeyHorizon}
				// A salvage can derive the horizon from its own time, which crashes delay.
				if salvageTime := log.KeyHorizon + leader.GetKeyExpiryAge(record); startTime <= salvageTime && salvageTime <= s.getWallTime() {
					result.keyHorizon = salvageTimeHorizon
				}
				results[t.id] = result
			}
		}
	}
	for tenantID, result := range results {
		if epochs := s.metadata.GetTenant(tenantID).Epochs; len(epochs) > 0 {
			result.epochStartOffset, result.lostFenceTime = epochs[0].StartOffset, epochs[0].LostFenceTime
			results[tenantID] = result
		}
	}
	return results
}
