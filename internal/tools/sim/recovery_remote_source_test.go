package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// findRemoteSourceEnd returns the highest end offset of the earlier logs of record that running nodes retain, or have in a replica.
func (s *simulation) findRemoteSourceEnd(record *metadatapb.Tenant) (endOffset uint64) {
	for _, m := range s.listMachines() {
		if !m.process.isServing() {
			continue
		}
		for logID, retained := range m.process.engine.GetRetainedLogs() {
			if retained.TenantID == record.Id && retained.Phase != groupstate.Importing && logID < record.LogId {
				endOffset = max(endOffset, retained.EndOffset-retained.UnconfirmedCount)
			}
		}
		for _, group := range m.process.metadata.GetGroups() {
			state := m.process.engine.GetGroupState(group.Id)
			if state == nil {
				continue
			}
			for logID, log := range state.Logs {
				if log.TenantID == record.Id && log.Phase != groupstate.Importing && recovery.IsEarlierLog(s.metadata.GetTenant(record.Id), logID, state.MetadataVersion) &&
					recovery.StoresWholeLog(m.process.findLogStore(logID), logID, log) {
					endOffset = max(endOffset, log.EndOffset)
				}
			}
		}
	}
	return endOffset
}

// runMissedMove runs body after the move of runMoveLoss, of which c has received nothing. The source group has dropped
// the log sourceLogID.
func runMissedMove(t *testing.T, body func(s *script, sourceLogID uint64)) {
	runMoveLoss(t, func(s *script) {
		sourceLogID := s.metadata.GetTenant(s.tenant.id).LogId
		s.startMoveToScriptGroup()
		s.advance(5 * time.Second)
		for _, m := range s.listMemberMachines(sourceGroupID) {
			s.assertTrue(m.findLog(sourceGroupID, sourceLogID) == nil, "node %d has not dropped the source", m.id)
		}
		body(s, sourceLogID)
	})
}

func (s *script) expectRecoveredLog(startOffset, endOffset uint64) {
	s.appendRecords(1)
	s.expectEpochStart(endOffset)
	s.expectStartOffset(startOffset)
	s.expectReadable(startOffset, endOffset+1)
	s.repeatAppends(nil)
}

func TestRecoveryKeepsTheRecordsOfAMoveFromOtherNodes(t *testing.T) {
	t.Parallel()
	for _, trimOffset := range []uint64{0, 1, 4} {
		t.Run(fmt.Sprintf("trimOffset=%d", trimOffset), func(t *testing.T) {
			runMissedMove(t, func(s *script, sourceLogID uint64) {
				endOffset := s.tenant.endOffset
				startOffset := min(trimOffset, endOffset)
				s.appendRecords(2)
				s.trimAt(s.getTenantLeader(), trimOffset).expectSuccess()
				s.advance(2 * time.Second)
				for _, m := range s.listMemberMachines(sourceGroupID) {
					actual := m.process.getStartOffset(sourceLogID)
					s.assertTrue(actual == startOffset, "start offset of the source on node %d = %d, expected %d", m.id, actual, startOffset)
				}
				s.loseAllButC()
				s.expectRecoveredLog(startOffset, endOffset)
			})
		})
	}
}

func TestRecoveryCopiesARemoteSourceDespiteFaults(t *testing.T) {
	t.Parallel()
	for name, recoverGroup := range map[string]func(s *script, sources []*machine){
		"restarted sources": func(s *script, sources []*machine) {
			for _, m := range sources {
				m.stopNode(false)
				m.restartNode()
			}
			s.advance(3 * time.Second)
			s.loseAllButC()
		},
		"isolated source": func(s *script, sources []*machine) {
			sources[0].setIsolated(true)
			s.advance(3 * time.Second)
			s.loseAllButC()
			s.waitFor("the end of the recovery", func() bool { return s.metadata.GetGroup(scriptGroupID).Recovery == nil })
		},
		"partition during the copy": func(s *script, _ []*machine) {
			s.dropRequests([]*machine{s.c}, peerpb.Request_FETCH_RECORDS)
			s.loseAllButC()
			s.c.setIsolated(true)
			s.advance(15 * time.Second)
			s.expectProblem(s.c, "recovery_waiting", "do not answer")
		},
		"restart during a partition": func(s *script, _ []*machine) {
			s.dropRequests([]*machine{s.c}, peerpb.Request_FETCH_RECORDS)
			s.loseAllButC()
			s.c.setIsolated(true)
			s.c.stopNode(false)
			s.c.restartNode()
			s.advance(15 * time.Second)
		},
		"lost requests": func(s *script, _ []*machine) {
			s.dropRequests([]*machine{s.c}, peerpb.Request_LIST_SOURCES)
			s.loseAllButC()
			s.advance(15 * time.Second)
		},
		"restart during the copy": func(s *script, _ []*machine) {
			s.dropRequests([]*machine{s.c}, peerpb.Request_FETCH_RECORDS)
			s.loseAllButC()
			s.c.stopNode(false)
			s.c.restartNode()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runMissedMove(t, func(s *script, _ uint64) {
				endOffset := s.tenant.endOffset
				recoverGroup(s, s.listMemberMachines(sourceGroupID))
				s.healNetwork()
				s.advance(15 * time.Second)
				s.expectRecoveredLog(0, endOffset)
			})
		})
	}
}

func TestRecoveryCopiesARemoteSourceAcrossACrash(t *testing.T) {
	t.Parallel()
	for crashDelay := time.Duration(0); crashDelay <= 300*time.Millisecond; crashDelay += 20 * time.Millisecond {
		t.Run(crashDelay.String(), func(t *testing.T) {
			runMissedMove(t, func(s *script, _ uint64) {
				endOffset := s.tenant.endOffset
				s.a.stopForGood()
				s.b.stopForGood()
				s.advance(time.Second)
				s.healNetwork()
				s.advance(3 * time.Second)
				s.metadata = s.c.process.metadata
				s.recoverLostGroups()
				s.advance(crashDelay)
				s.c.process.crash(false)
				s.advance(5 * time.Second)
				s.metadata = s.c.process.metadata
				s.expectRecoveredLog(0, endOffset)
			})
		})
	}
}

func TestRecoverySkipsDamagedRemoteSources(t *testing.T) {
	t.Parallel()
	for validIndex := range 3 {
		t.Run(fmt.Sprintf("validIndex=%d", validIndex), func(t *testing.T) {
			runMoveLoss(t, func(s *script) {
				_, second := s.storeColdAppends()
				endOffset := s.tenant.endOffset
				s.startMoveToScriptGroup()
				s.advance(10 * time.Second)
				for _, m := range slices.Delete(s.listMemberMachines(sourceGroupID), validIndex, validIndex+1) {
					s.flipBodyBit(m, second, 0)
				}
				s.loseAllButC()
				s.advance(5 * time.Second)
				s.expectRecoveredLog(0, endOffset)
			})
		})
	}
}

// reduceFreeSpace returns once the disk of m has had level for a second.
func (s *script) reduceFreeSpace(m *machine, level storage.SpaceLevel) {
	for m.process.store.GetSpace().Level < level {
		m.disk.setFreeBytes(map[storage.SpaceLevel]int64{storage.SpaceLow: 3 << 20, storage.SpaceFull: 900 << 10}[level])
		s.advance(100 * time.Millisecond)
	}
	s.advance(time.Second)
}

// fillDisksBriefly makes machines free their sources.
func (s *script) fillDisksBriefly(machines []*machine) {
	for _, m := range machines {
		s.reduceFreeSpace(m, storage.SpaceFull)
		m.disk.repairDisk()
	}
}

func TestRemoteSourceOfAMoveIsFreed(t *testing.T) {
	t.Parallel()
	for name, trigger := range map[string]func(s *script){
		"catch-up":  func(s *script) { s.healNetwork() },
		"deletion":  func(s *script) { s.deleteTenant(s.tenant, nil) },
		"full disk": func(s *script) { s.fillDisksBriefly(s.listMemberMachines(sourceGroupID)) },
		"age across a restart": func(s *script) {
			s.skipIdleTime(4 * time.Hour)
			for _, m := range s.listMemberMachines(sourceGroupID) {
				p := m.process
				p.Post(func() { p.store.RequestCheckpoint(func() {}) })
				s.advance(time.Second)
				m.stopNode(false)
				m.restartNode()
			}
			s.advance(3 * time.Second)
			s.skipIdleTime(4 * time.Hour)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runMissedMove(t, func(s *script, sourceLogID uint64) {
				sources := s.listMemberMachines(sourceGroupID)
				isStored := func(m *machine) bool { return m.process.getEndOffset(sourceLogID) > 0 }
				for _, m := range sources {
					s.assertTrue(isStored(m), "node %d has freed the source", m.id)
				}
				trigger(s)
				s.waitFor("the end of the source", func() bool { return !slices.ContainsFunc(sources, isStored) })
			})
		})
	}
}

func TestRemoteSourceOfAMoveStaysWhileItsTargetIsOnOneDisk(t *testing.T) {
	runMissedMove(t, func(s *script, _ uint64) {
		endOffset := s.tenant.endOffset
		s.a.stopNode(false)
		s.advance(3 * time.Second)
		s.skipIdleTime(7 * time.Hour)
		s.advance(5 * time.Second)
		s.loseAllButC()
		s.expectRecoveredLog(0, endOffset)
	})
}

func TestRecoveryReportsAMissedMoveWhoseSourcesAreFreed(t *testing.T) {
	runMissedMove(t, func(s *script, _ uint64) {
		s.fillDisksBriefly(s.listMemberMachines(sourceGroupID))
		s.appendRecords(2)
		s.expectReportedLoss(0)
	})
}

// Only the node in the zone of c keeps the source, so its group has a quorum with space.
func TestRecoveryKeepsAMissedMoveWhoseSourcesWereLowOnSpace(t *testing.T) {
	runMissedMove(t, func(s *script, sourceLogID uint64) {
		endOffset := s.tenant.endOffset
		for _, m := range s.listMemberMachines(sourceGroupID) {
			s.reduceFreeSpace(m, storage.SpaceLow)
			s.advance(time.Second)
			actual := m.process.getEndOffset(sourceLogID) > 0
			s.assertTrue(actual == (m.zone == s.c.zone), "node %d in zone %v has the source: %t, expected only that in zone %v", m.id, m.zone, actual, s.c.zone)
			if m.zone != s.c.zone {
				m.disk.repairDisk()
			}
		}
		s.advance(time.Second)
		s.submitTo(s.findLeader(sourceGroupID), s.newWrite(s.model.tenants[1], 2, 60000)).expectSuccess()
		s.loseAllButC()
		s.expectRecoveredLog(0, endOffset)
	})
}

func TestRecoveryKeepsAMissedMoveWhoseSourcesWereFull(t *testing.T) {
	runMissedMove(t, func(s *script, _ uint64) {
		expected := s.tenant.endOffset
		s.fillDisksBriefly(s.listMemberMachines(sourceGroupID))
		s.loseAllButC()
		actual := s.readLog(nodeapi.ReadRequest{}).EndOffset
		knownissue.ExpectFailure(t, "recovery-after-move-loses-whole-log", actual < expected, "end offset = %d, expected %d", actual, expected)
	})
}

// The only node that still has the source is down, and returns with or without its disk.
func TestRecoveryWaitsForTheLastNodeWithASource(t *testing.T) {
	t.Parallel()
	for _, isDiskLost := range []bool{false, true} {
		t.Run(fmt.Sprintf("isDiskLost=%t", isDiskLost), func(t *testing.T) {
			runMissedMove(t, func(s *script, _ uint64) {
				sources, endOffset := s.listMemberMachines(sourceGroupID), s.tenant.endOffset
				s.fillDisksBriefly(sources[1:])
				s.dropRequests([]*machine{s.c}, peerpb.Request_LIST_SOURCES)
				s.loseAllButC()
				sources[0].stopNode(false)
				s.healNetwork()
				s.advance(15 * time.Second)
				s.expectProblem(s.c, "recovery_waiting", fmt.Sprintf("nodes [%d] do not answer", sources[0].id))
				if isDiskLost {
					endOffset = 0
					s.discardAppendsFrom(s.tenant, 0)
					sources[0].eraseDisk()
				}
				sources[0].restartNode()
				s.advance(15 * time.Second)
				s.expectRecoveredLog(0, endOffset)
			})
		})
	}
}

// loseMovedTenantsGroups moves the tenant while survivor and c are isolated, loses all other nodes, and recovers the metadata group.
func (s *script) loseMovedTenantsGroups(survivor *machine) {
	s.startMoveToScriptGroup()
	s.advance(5 * time.Second)
	s.dropGroupMessages(s.c, scriptGroupID)
	s.c.setIsolated(false)
	s.advance(3 * time.Second)
	for _, m := range s.listMachines() {
		if m != survivor && m != s.c {
			m.stopForGood()
		}
	}
	s.advance(time.Second)
	s.healNetwork()
	s.advance(4 * time.Second)
	s.metadata = s.c.process.metadata
	s.recoverGroupOn(s.c, metadata.GroupID)
}

// The survivor of the source group has missed the move too, and has an append that it does not know to be committed.
func TestRecoveryOfASourceGroupKeepsTheMovedLog(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ isSourceFirst, restartsLostNodes bool }{{true, false}, {false, false}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			runMoveLoss(t, func(s *script) {
				s.recoversBesideDownNodes = true
				survivor, endOffset := s.getTenantLeader(), s.tenant.endOffset
				survivor.setIsolated(true)
				unconfirmed := s.newPayment()
				s.submitTo(survivor, unconfirmed)
				s.advance(3 * time.Second)
				s.loseMovedTenantsGroups(survivor)
				for _, m := range s.listMemberMachines(sourceGroupID) {
					if c.restartsLostNodes && m != survivor { // Every node then answers the target's survivor.
						m.eraseDisk()
						m.restartNode()
					}
				}
				if c.isSourceFirst {
					s.recoverGroupOn(survivor, sourceGroupID)
				} else {
					s.recoverOnCWithoutLoss()
				}
				s.advance(5 * time.Second)
				s.recoverLostGroups()
				s.advance(5 * time.Second)
				s.assertTrue(unconfirmed.key.stored != nil, "the recovery has dropped the last append of the source")
				s.expectRecoveredLog(0, endOffset)
			})
		})
	}
}

// The survivor of the target group has copied a committed append at the offset of the source's uncommitted ones.
func TestRecoveryCopiesNoUnconfirmedAppendThatTheTargetContradicts(t *testing.T) {
	runMoveLoss(t, func(s *script) {
		s.recoversBesideDownNodes = true
		s.healNetwork()
		s.advance(3 * time.Second)
		survivor := s.getTenantLeader()
		survivor.setIsolated(true)
		s.submitTo(survivor, s.newWrite(s.tenant, 500, 10))
		s.advance(3 * time.Second)
		for range 8 {
			s.store(s.newWrite(s.tenant, 12, 60000))
		}
		targetLogID := s.startMoveToScriptGroup()
		s.waitFor("a part of the copy", func() bool { return s.c.process.getEndOffset(targetLogID) > 3 })
		s.dropGroupMessages(s.c, scriptGroupID)
		s.advance(8 * time.Second)
		copiedOffset := s.c.process.getEndOffset(targetLogID)
		s.assertTrue(copiedOffset < s.tenant.endOffset && s.isTenantInGroup(scriptGroupID), "the move has not ended without node C")
		for _, m := range s.listMachines() {
			if m != survivor && m != s.c {
				m.stopForGood()
			}
		}
		s.healNetwork()
		s.advance(5 * time.Second)
		s.metadata = s.c.process.metadata
		s.recoverGroupOn(s.c, metadata.GroupID)
		s.recoverGroupOn(survivor, sourceGroupID)
		s.recoverLostGroups()
		s.advance(5 * time.Second)
		s.appendRecords(1)
		s.expectReadable(0, copiedOffset+1)
	})
}

func TestRecoveryKeepsATrimThatOnlyOneSourceHas(t *testing.T) {
	t.Parallel()
	const trimOffset = 2
	for trimmedIndex := range 3 {
		t.Run(fmt.Sprintf("trimmedIndex=%d", trimmedIndex), func(t *testing.T) {
			runMissedMove(t, func(s *script, _ uint64) {
				endOffset := s.tenant.endOffset
				s.dropRequests(slices.Delete(s.listMemberMachines(sourceGroupID), trimmedIndex, trimmedIndex+1), peerpb.Request_LIST_ACTIVATED_LOGS)
				s.trimAt(s.getTenantLeader(), trimOffset).expectSuccess()
				s.advance(2 * time.Second)
				s.loseAllButC()
				s.healNetwork()
				s.expectRecoveredLog(trimOffset, endOffset)
			})
		})
	}
}

func TestRecoveryWaitsUntilTheLastNodeWithASourceKnowsTheMove(t *testing.T) {
	runMoveLoss(t, func(s *script) {
		stale, endOffset := s.getTenantLeader(), s.tenant.endOffset
		others := slices.DeleteFunc(s.listMemberMachines(sourceGroupID), func(m *machine) bool { return m == stale })
		stale.setIsolated(true)
		s.dropGroupMessages(s.c, scriptGroupID)
		s.dropGroupMessages(stale, sourceGroupID, metadata.GroupID)
		s.dropRequests([]*machine{stale}, peerpb.Request_GET_METADATA)
		s.advance(3 * time.Second)
		s.startMoveToScriptGroup()
		s.advance(5 * time.Second)
		s.fillDisksBriefly(others)
		s.c.setIsolated(false)
		s.advance(3 * time.Second)
		s.a.stopForGood()
		s.b.stopForGood()
		s.advance(5 * time.Second)
		s.recoverOnCWithoutLoss()
		stale.setIsolated(false)
		s.advance(15 * time.Second)
		s.expectProblem(s.c, "recovery_waiting", fmt.Sprintf("nodes [%d]", stale.id))
		s.healNetwork()
		s.advance(15 * time.Second)
		s.recoverLostGroups()
		s.expectRecoveredLog(0, endOffset)
	})
}

// recoverOnCWithoutLoss omits discardLostHistory, which counts only the sources that are known as such.
func (s *script) recoverOnCWithoutLoss() {
	s.model.hasQuorumRecovery = true
	plan, _ := s.planRequest(s.c, &fairlogv1.RecoverNodeRequest{})
	s.model.recordRecovery(plan.Command)
	p, result := s.c.process, &answer{script: s}
	p.Post(func() { p.engine.RecoverGroups(context.Background(), plan.Command, result.setResult) })
	result.expectSuccess()
}

// c stores the sealed source of the tenant's first move. The nodes with the source of its move back are down.
func TestRecoveryWaitsForTheSourceOfTheLastMove(t *testing.T) {
	runMoveLoss(t, func(s *script) {
		s.healNetwork()
		s.startMoveToScriptGroup()
		s.advance(10 * time.Second)
		sources := s.listMemberMachines(sourceGroupID)
		sources[0].setIsolated(true) // Its lag makes c retain the source.
		s.advance(3 * time.Second)
		s.moveTenantTo(sourceGroupID)
		s.advance(5 * time.Second)
		s.c.setIsolated(true)
		s.appendRecords(2)
		expected := s.tenant.endOffset
		s.startMoveToScriptGroup()
		s.advance(5 * time.Second)
		s.dropRequests([]*machine{s.c}, peerpb.Request_LIST_SOURCES)
		s.loseAllButC()
		s.c.setIsolated(true)
		s.advance(15 * time.Second)
		s.expectProblem(s.c, "recovery_waiting", "do not answer")
		s.healNetwork()
		s.advance(15 * time.Second)
		s.expectRecoveredLog(0, expected)
	})
}

func TestRecoveryUsesASourceInWhichAnEarlierRecoveryBeganAnEpoch(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ restartsSources, lacksEpochVersion bool }{{}, {restartsSources: true}, {lacksEpochVersion: true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runMoveLoss(t, func(s *script) {
				s.healNetwork()
				s.advance(3 * time.Second)
				sources := s.listMemberMachines(sourceGroupID)
				for _, m := range sources[1:] {
					m.eraseDisk()
					m.restartNode()
				}
				s.advance(3 * time.Second)
				s.metadata = sources[0].process.metadata
				s.recoverLostGroups()
				s.advance(10 * time.Second)
				s.appendRecords(2)
				record, endOffset := s.metadata.GetTenant(s.tenant.id), s.tenant.endOffset
				s.assertTrue(len(record.Epochs) == 1, "epochs = %v, expected one", record.Epochs)
				for _, m := range s.listMachines() {
					if test.lacksEpochVersion { // As after a recovery in format version 2.
						m.process.metadata.GetTenant(s.tenant.id).Epochs[0].MetadataVersion = 0
					}
				}
				s.c.setIsolated(true)
				s.advance(2 * time.Second)
				s.startMoveToScriptGroup()
				if s.advance(5 * time.Second); test.restartsSources {
					for _, m := range sources {
						p := m.process
						p.Post(func() { p.store.RequestCheckpoint(func() {}) })
						s.advance(time.Second)
						m.stopNode(false)
						m.restartNode()
					}
					s.advance(3 * time.Second)
				}
				s.loseAllButC()
				s.appendRecords(1)
				actual := metadata.GetEpochEndOffset(s.metadata.GetTenant(s.tenant.id), record.Epochs[0].Id)
				s.assertTrue(actual == endOffset, "the epoch of the first recovery ends at offset %d, expected %d", actual, endOffset)
				s.expectReadable(0, endOffset+1)
				s.repeatAppends(nil)
			})
		})
	}
}
