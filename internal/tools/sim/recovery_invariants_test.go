package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
)

// The survivor has uncommitted entries as a leader or as a follower, or is a backup from before the last recovery.
// Days pass meanwhile, and it can crash during the recovery.
// The preservation check runs throughout, and the keys and streams are compared after each recovery.
func TestRepeatedRecoveriesDestroyNothingAndLeaveConsistentLogs(t *testing.T) {
	t.Parallel()
	for seed := range *recoverySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sizes := makeScriptSettings()
			sizes.hasStreams, sizes.archive = true, archiver.Options{Interval: archiveInterval, MemoryBytes: 8 * objectBytes}
			s := &script{simulation: newSimulation(newRandom(seed), sizes, getTraceWriter()), t: t}
			if err := s.runScenario(s.runRecoveriesWithUncommittedEntries); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func (s *script) runRecoveriesWithUncommittedEntries() {
	s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{})
	s.appendToStreams(streamNameCount, 10)
	var old *backup
	for range 3 {
		s.changeLogAndClocks()
		s.waitUntil(checkProgress, progressTimeout, s.findUnfinishedWork)
		s.advance(5 * time.Second)
		if old != nil && s.drawChance(0.4) {
			s.waitForArchive()
			s.startRecoveryFromBackup(old)
			old = nil
		} else {
			order := s.random.Perm(3)
			s.a, s.b, s.c = s.machines[order[0]], s.machines[order[1]], s.machines[order[2]]
			old = s.c.takeBackup()
			s.leaveUncommittedEntries()
			s.changeLogAndClocks(s.c)
			s.startRecoveryFromC()
		}
		if s.advance(s.drawDuration(0, 400*time.Millisecond)); s.drawChance(0.5) {
			s.c.process.crash(false)
		}
		s.waitUntil(checkProgress, progressTimeout, s.findUnfinishedWork)
		s.waitForRest()
		s.compareReplicas()
		for _, k := range slices.Clone(s.tenant.keys) {
			if k.fenceToken != 0 && k.stored == nil && !s.mayBeExpired(s.tenant, k) {
				w := s.newPayment()
				w.key = k
				s.submitTo(s.waitForLeader(), w).expectReason(fairlogv1.Reason_KEY_FENCED)
			}
		}
	}
	s.finishRun()
}

// leaveUncommittedEntries isolates c.
func (s *script) leaveUncommittedEntries() {
	propose := func(leader *machine) {
		for range s.random.IntN(4) {
			switch s.random.IntN(6) {
			case 0, 1:
				s.submitTo(leader, s.newPayment())
			case 2:
				s.trimAt(leader, s.tenant.endOffset)
			case 3:
				s.proposeAt(leader, makeDeletion(s.tenant))
			case 4:
				s.updateTenantAt(leader, &fairlogv1.UpdateTenantRequest{RetentionBytes: new(uint64(1))})
			default:
				s.proposeAt(leader, makeCreation(fmt.Sprint("uncommitted-", s.now.Microseconds())))
			}
		}
	}
	if s.drawChance(0.5) {
		s.leaveEntriesOnFollower(func() { propose(s.a) })
		return
	}
	s.leadBothGroups(s.c)
	s.c.setIsolated(true)
	propose(s.c)
	s.advance(100 * time.Millisecond)
	s.c.stopNode(false) // It would forward the commands later.
	s.c.restartNode()
	s.advance(3 * time.Second)
}

// changeLogAndClocks makes changes that reach no object, a pack or a segment, and lets keys expire.
func (s *script) changeLogAndClocks(excluded ...*machine) {
	for range s.random.IntN(5) {
		switch leader := s.waitForLeader(excluded...); s.random.IntN(7) {
		case 0, 1:
			s.store(s.newWrite(s.tenant, 1, drawElement(s.random, 10, objectBytes)))
		case 2:
			s.resolveKey(s.newPayment(), excluded...)
		case 3:
			s.trimAt(leader, s.tenant.endOffset).expectReason(fairlogv1.Reason_REASON_UNSPECIFIED, fairlogv1.Reason_NOT_LEADER)
		case 4:
			s.tenant.request.MaxKeyAge = durationpb.New(time.Hour)
			s.updateTenantAt(leader, &fairlogv1.UpdateTenantRequest{MaxKeyAge: s.tenant.request.MaxKeyAge}).expectSuccess()
		default:
			s.skipIdleTime(drawElement(s.random, 3*time.Hour, 26*time.Hour))
			s.advance(3 * time.Second)
		}
	}
	s.advance(time.Duration(drawElement(s.random, 0, 10, 300)) * archiveInterval)
}
