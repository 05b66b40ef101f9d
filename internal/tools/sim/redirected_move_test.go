package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

const moveSourceID, moveTargetID = 3, 2

// runLastRound runs body at the start of the last round of a move. The metadata group, the source and the target have
// separate nodes, and the tenant has one record.
func runLastRound(t *testing.T, body func(s *script)) {
	runLastRoundWith(t, makeScriptSettings(), body)
}

func runLastRoundWith(t *testing.T, sizes settings, body func(s *script)) {
	sizes.nodeCount, sizes.groupCount = 9, 3
	runScriptWith(t, sizes, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: moveSourceID})
		s.appendRecords(1)
		s.waitForRest()
		s.startLastRound()
		body(s)
	})
}

// dropTargetRequests loses the requests with method from the nodes of the target group.
func (s *script) dropTargetRequests(method peerpb.Request_Method) {
	s.dropRequests(s.listMemberMachines(moveTargetID), method)
}

// stopMembers stops the nodes of groupID for good, except survivor.
func (s *script) stopMembers(groupID uint32, survivor *machine) {
	for _, m := range s.listMemberMachines(groupID) {
		if m != survivor {
			m.stopForGood()
		}
	}
}

func (s *script) proposeDeletion() *answer {
	result, p := &answer{script: s}, s.findLeader(metadata.GroupID).process
	p.Post(func() { p.engine.ProposeMetadata(makeDeletion(s.tenant), result.setResult) })
	return result
}

func (s *script) waitForSeal() {
	logID := s.getRecord(s.tenant).LogId
	s.waitFor("the seal", func() bool { return s.findLeader(moveSourceID).findLog(moveSourceID, logID).Phase == groupstate.Sealed })
}

func (s *script) waitForCompletion() {
	s.waitFor("the end of the move", func() bool { return s.getRecord(s.tenant).GroupId == moveTargetID })
}

func TestTenantWritesWithoutAMetadataQuorumInItsLastRound(t *testing.T) {
	runLastRound(t, func(s *script) {
		for _, m := range s.listMemberMachines(metadata.GroupID) {
			m.disk.isSyncStalled = true
		}
		s.advance(5 * time.Second)
		s.submitTo(s.findLeader(moveTargetID), s.newPayment()).expectSuccess()
		s.submitTo(s.findLeader(moveSourceID), s.newPayment()).expectReason(fairlogv1.Reason_NOT_LEADER)
		s.findLeader(moveTargetID).process.crash(false)
		s.appendRecords(1)
		s.assertTrue(s.getRecord(s.tenant).GroupId == moveSourceID, "the move has ended without a metadata quorum")
		s.healFaults()
		s.waitForCompletion()
	})
}

// Only the source's group would confirm the deletion, or a hold.
func TestRedirectedTenantIsNeitherDeletedNorTrimmed(t *testing.T) {
	runLastRound(t, func(s *script) {
		s.dropTargetRequests(peerpb.Request_CHANGE_METADATA)
		s.appendRecords(1)
		s.trimAt(s.findLeader(moveTargetID), 1).expectReason(fairlogv1.Reason_TENANT_MOVING)
		s.proposeDeletion().expectReason(fairlogv1.Reason_TENANT_MOVING)
		s.healNetwork()
		s.waitFor("the target's leader has the end of the move", func() bool {
			return s.findLeader(moveTargetID).process.metadata.GetTenant(s.tenant.id).GroupId == moveTargetID
		})
		s.trimAt(s.findLeader(moveTargetID), 1).expectSuccess()
	})
}

func TestDeletionWaitsForTheEndOfALastRound(t *testing.T) {
	runLastRound(t, func(s *script) {
		s.tenant.isDeleted = true
		s.proposeDeletion().expectSuccess()
		s.markGone(s.tenant)
	})
}

func TestRecoveryOfTheSourceKeepsATargetThatServes(t *testing.T) {
	runLastRound(t, func(s *script) {
		s.dropTargetRequests(peerpb.Request_CHANGE_METADATA)
		s.appendRecords(2)
		s.stopMembers(moveSourceID, s.findLeader(moveSourceID))
		s.advance(3 * time.Second)
		s.after(8*time.Second, s.healNetwork)
		s.recoverLostGroups()
		s.waitForCompletion()
		s.appendRecords(1)
		epochs := s.getRecord(s.tenant).Epochs
		s.assertTrue(len(epochs) == 0 && s.tenant.endOffset == 4, "epochs = %v, end offset = %d, expected none and 4", epochs, s.tenant.endOffset)
	})
}

func TestRecoveryOfTheSourceReplacesAnInactiveTarget(t *testing.T) {
	runLastRound(t, func(s *script) {
		targetLogID := s.getRecord(s.tenant).TargetLogId
		s.stopMembers(moveSourceID, s.findLeader(moveSourceID))
		s.advance(3 * time.Second)
		s.recoverLostGroups()
		s.waitForCompletion()
		s.assertTrue(s.getRecord(s.tenant).LogId != targetLogID, "the move has kept its target log %d", targetLogID)
		s.expectEpochStart(1)
		s.appendRecords(1)
	})
}

func TestRecoveryOfARedirectedTargetKeepsOrReportsItsAppends(t *testing.T) {
	t.Parallel()
	for _, isActive := range []bool{false, true} {
		t.Run(fmt.Sprint("active at the survivor ", isActive), func(t *testing.T) {
			runLastRound(t, func(s *script) {
				record, leader := s.getRecord(s.tenant), s.findLeader(moveTargetID)
				survivor := slices.DeleteFunc(s.listMemberMachines(moveTargetID), func(m *machine) bool { return m == leader })[0]
				s.dropTargetRequests(peerpb.Request_CHANGE_METADATA)
				if isActive {
					s.appendRecords(2)
					s.advance(time.Second)
					s.assertTrue(survivor.findLog(moveTargetID, record.TargetLogId).Phase == groupstate.Active, "the survivor's target is not active")
				}
				keptOffset, firstEpochID := s.tenant.endOffset, s.metadata.GetNextID()
				survivor.setIsolated(true)
				s.waitForSeal() // Otherwise the source can store the next append.
				s.appendRecords(2)
				s.stopMembers(moveTargetID, survivor)
				s.advance(time.Second)
				s.healNetwork()
				s.advance(3 * time.Second)
				plan, failure := s.planRequest(survivor, &fairlogv1.RecoverNodeRequest{})
				s.assertTrue(failure == nil && len(plan.ListAffectedTenants(s.metadata, firstEpochID)) == 1, "the plan lacks the tenant: %v", failure)
				s.recoverLostGroups()
				s.appendRecords(1)
				s.expectEpochStart(keptOffset)
				s.assertTrue(s.tenant.endOffset == keptOffset+1, "end offset = %d, expected %d", s.tenant.endOffset, keptOffset+1)
			})
		})
	}
}

// runTargetRecovery runs write at a redirected target, and then recovers its group from a node that has not seen its activation.
func runTargetRecovery(t *testing.T, write, check func(s *script)) {
	sizes := makeScriptSettings()
	sizes.archive = archiver.Options{Interval: archiveInterval, MemoryBytes: 8 * objectBytes}
	runLastRoundWith(t, sizes, func(s *script) {
		targetLogID, leader := s.getRecord(s.tenant).TargetLogId, s.findLeader(moveTargetID)
		survivor := slices.DeleteFunc(s.listMemberMachines(moveTargetID), func(m *machine) bool { return m == leader })[0]
		s.dropTargetRequests(peerpb.Request_CHANGE_METADATA)
		survivor.setIsolated(true)
		s.waitForSeal()
		s.advance(time.Second)
		write(s)
		s.advance(2 * time.Second)
		log := survivor.findLog(moveTargetID, targetLogID)
		s.assertTrue(log == nil || log.Phase == groupstate.Importing, "the survivor's target is active")
		s.stopMembers(moveTargetID, survivor)
		s.advance(time.Second)
		s.healNetwork()
		s.advance(3 * time.Second)
		s.recoverLostGroups()
		s.waitForCompletion()
		check(s)
	})
}

func TestRecoveryOfARedirectedTargetKeepsItsArchivedAppends(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ appendCount, recordBytes int }{{0, 0}, {3, 10}, {3, objectBytes}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runTargetRecovery(t, func(s *script) {
				for range test.appendCount {
					s.store(s.newWrite(s.tenant, 1, test.recordBytes))
				}
			}, func(s *script) {
				s.repeatAppends([]*write{s.newPayment()})
				s.expectEpochStart(uint64(1 + test.appendCount))
				s.expectReadable(0, uint64(2+test.appendCount))
			})
		})
	}
}

func TestRecoveryOfARedirectedTargetKeepsItsArchivedFence(t *testing.T) {
	var fenced *write
	runTargetRecovery(t, func(s *script) {
		result := &answer{script: s}
		fenced = s.newPayment()
		s.sendKeyQuery(routeTo(s.findLeader(moveTargetID)), s.tenant, fenced.key, true,
			func(_ *fairlogv1.KeyResponse, failure *fairlogv1.Failure) { result.setResult(failure) })
		result.expectSuccess()
	}, func(s *script) {
		s.appendRecords(1)
		s.submitTo(s.findLeader(moveTargetID), fenced).expectReason(fairlogv1.Reason_KEY_FENCED)
	})
}

func TestStatusReportsARedirectionWithoutASeal(t *testing.T) {
	runTwoCellScript(t, func(s *script) {
		s.dropTargetRequests(peerpb.Request_PREPARE_MOVE)
		s.moveTenant(s.tenant, moveTargetID)
		s.waitFor("the move", func() bool { return s.getRecord(s.tenant).Move != nil })
		commit := &metadatapb.UpdateMove{TargetLogId: s.getRecord(s.tenant).TargetLogId, Change: &metadatapb.UpdateMove_Commit{Commit: true}}
		s.proposeCommand(&metadatapb.Command{Operation: &metadatapb.Command_UpdateMove{UpdateMove: commit}}, nil)
		s.advance(500 * time.Millisecond)
		for _, m := range s.listMemberMachines(metadata.GroupID) { // No reversal is committed.
			s.dropGroupMessages(m, metadata.GroupID)
		}
		var source *machine
		for source != s.waitForLeader() { // Each leader measures the time anew.
			source = s.waitForLeader()
			s.advance(3500 * time.Millisecond)
		}
		s.assertTrue(source.findLog(scriptGroupID, s.getRecord(s.tenant).LogId).Phase == groupstate.Active, "the source is sealed")
		s.expectProblem(source, "move_stalled", "last round")
	})
}

// recoverMetadataGroup loses the quorum of the metadata group, and recovers it from its leader.
func (s *script) recoverMetadataGroup() {
	s.stopMembers(metadata.GroupID, s.findLeader(metadata.GroupID))
	s.advance(3 * time.Second)
	s.recoverLostGroups()
	s.advance(5 * time.Second)
}

// The source's leader can reach the recovered metadata group long before the target's.
func TestMetadataRecoveryStartsNoEpochBelowTheAppendsOfATarget(t *testing.T) {
	t.Parallel()
	for _, hasDelayedRequest := range []bool{false, true} {
		t.Run(fmt.Sprint("hasDelayedRequest=", hasDelayedRequest), func(t *testing.T) {
			runLastRound(t, func(s *script) {
				s.dropTargetRequests(peerpb.Request_CHANGE_METADATA)
				s.appendRecords(2)
				s.recoverMetadataGroup()
				s.submitTo(s.findLeader(moveTargetID), s.newPayment()).expectReason(fairlogv1.Reason_UNAVAILABLE) // The log is unverified.
				if hasDelayedRequest {                                                                            // The target sent it before its activation.
					source, record := s.findLeader(moveSourceID), s.getRecord(s.tenant)
					request := &peerpb.Request{
						Method: peerpb.Request_PREPARE_MOVE, GroupId: moveSourceID, TenantId: record.Id, LogId: record.LogId, Seal: true,
					}
					p := s.findLeader(moveTargetID).process
					p.Post(func() {
						p.engine.GetPeers(0).CallLeader(request, p.Now()+time.Second, func(nodeID uint32, _ *peerpb.Response) {
							s.assertTrue(nodeID == source.id, "node %d has answered, expected %d", nodeID, source.id)
						})
					})
					s.advance(3 * time.Second)
				}
				s.healNetwork()
				s.waitForCompletion()
				s.appendRecords(1)
				epochs := s.getRecord(s.tenant).Epochs
				s.assertTrue(len(epochs) == 0, "epochs = %v, expected none", epochs)
			})
		})
	}
}

func TestMetadataRecoveryContinuesASealedSourceWithAnInactiveTarget(t *testing.T) {
	runLastRound(t, func(s *script) {
		s.waitForSeal()
		s.dropTargetRequests(peerpb.Request_PREPARE_MOVE)
		s.findLeader(moveTargetID).process.crash(false)
		s.recoverMetadataGroup()
		s.healNetwork()
		s.waitForCompletion()
		s.expectEpochStart(1)
		s.appendRecords(1)
	})
}

func TestTenantWritesWithoutAQuorumOfItsTargetInItsLastRound(t *testing.T) {
	runLastRound(t, func(s *script) {
		for _, m := range s.listMemberMachines(moveTargetID) {
			m.disk.isSyncStalled = true
		}
		s.advance(10 * time.Second)
		result := s.submitTo(s.findLeader(moveSourceID), s.newPayment())
		s.waitFor("an answer", func() bool { return result.isDone })
		knownissue.ExpectFailure(t, "metadata-outage-strands-sealed-tenant", result.failure != nil, "failure at the source = %v, expected none", result.failure)
	})
}

// redirectWithoutSeal commits a move whose target's requests to the source are lost.
func (s *script) redirectWithoutSeal() {
	s.moveTenant(s.tenant, moveTargetID)
	s.waitFor("the move", func() bool { return s.getRecord(s.tenant).Move != nil })
	s.dropTargetRequests(peerpb.Request_PREPARE_MOVE)
	commit := &metadatapb.UpdateMove{TargetLogId: s.getRecord(s.tenant).TargetLogId, Change: &metadatapb.UpdateMove_Commit{Commit: true}}
	s.proposeUntil(&metadatapb.Command{Operation: &metadatapb.Command_UpdateMove{UpdateMove: commit}},
		func() bool { return metadata.IsRedirected(s.getRecord(s.tenant)) }, nil)
}

func TestUnsealedSourceWritesWithoutAQuorumOfItsTarget(t *testing.T) {
	runTwoCellScript(t, func(s *script) {
		s.redirectWithoutSeal()
		for _, m := range s.listMemberMachines(moveTargetID) {
			m.stopNode(false)
		}
		s.advance(3 * time.Second)
		s.submitTo(s.waitForLeader(), s.newPayment()).expectSuccess()
		s.healNetwork()
		for _, m := range s.listMemberMachines(moveTargetID) {
			m.restartNode()
		}
		s.waitForCompletion()
		s.repeatAppends(nil)
	})
}

// The target has no later metadata than the redirection, and its request for the seal arrives at each stage of the reversal.
// It would serve a sealed source's log, so the tenant must stay redirected then.
func TestLateSealOfAReversedRedirectionLeavesOneServingLog(t *testing.T) {
	t.Parallel()
	for delay := 700 * time.Millisecond; delay < 2500*time.Millisecond; delay += 150 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			runTwoCellScript(t, func(s *script) {
				s.redirectWithoutSeal()
				s.advance(100 * time.Millisecond)
				targets, record := s.listMemberMachines(moveTargetID), s.getRecord(s.tenant)
				s.dropRequests(targets, peerpb.Request_PREPARE_MOVE, peerpb.Request_GET_METADATA, peerpb.Request_CHANGE_METADATA)
				for _, m := range s.listMemberMachines(scriptGroupID) {
					m.disk.syncDelay = 40 * time.Millisecond
				}
				s.advance(delay)
				s.dropRequests(targets, peerpb.Request_GET_METADATA, peerpb.Request_CHANGE_METADATA)
				p := s.findLeader(moveTargetID).process
				seal := &peerpb.Request{Method: peerpb.Request_PREPARE_MOVE, GroupId: record.GroupId, TenantId: record.Id, LogId: record.LogId, Seal: true}
				p.Post(func() { p.engine.GetPeers(0).CallLeader(seal, p.Now()+time.Second, func(uint32, *peerpb.Response) {}) })
				s.advance(5 * time.Second)
				isSealed := s.waitForLeader().findLog(record.GroupId, record.LogId).Phase == groupstate.Sealed
				actual := metadata.IsRedirected(s.getRecord(s.tenant))
				t.Logf("isSealed = %t", isSealed)
				s.assertTrue(actual == isSealed, "IsRedirected = %t, expected %t like the seal", actual, isSealed)
				s.appendRecords(1)
				s.healNetwork()
				s.waitForCompletion()
				s.repeatAppends(nil)
			})
		})
	}
}

// A round takes longer than the source waits for the request for the seal.
func TestReversedMoveEndsOnSlowDisks(t *testing.T) {
	runTwoCellScript(t, func(s *script) {
		s.redirectWithoutSeal()
		s.waitFor("the reversal", func() bool { return !metadata.IsRedirected(s.getRecord(s.tenant)) })
		s.healNetwork()
		for _, m := range s.listMemberMachines(scriptGroupID) {
			m.disk.syncDelay = 300 * time.Millisecond
		}
		s.waitForCompletion()
		s.repeatAppends(nil)
	})
}

func TestSourceThatHasLostItsSealByAFalseConfirmationStoresNoAppend(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = 9, 3
	runScriptWith(t, sizes, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: moveSourceID})
		s.appendRecords(1)
		s.waitForRest()
		leader := s.findLeader(moveSourceID)
		followers := slices.DeleteFunc(s.listMemberMachines(moveSourceID), func(m *machine) bool { return m == leader })
		restored, lagging := followers[0], followers[1]
		earlierDisk := restored.takeBackup()
		lagging.setIsolated(true)
		s.startMoveToGroup(moveTargetID)
		s.waitFor("the redirection", func() bool { return metadata.IsRedirected(s.getRecord(s.tenant)) })
		s.dropTargetRequests(peerpb.Request_CHANGE_METADATA)
		s.waitForSeal()
		s.appendRecords(2) // At the target.
		leader.stopNode(false)
		restored.rollBackDisk(earlierDisk, true)
		lagging.setIsolated(false)
		restored.restartNode()
		s.advance(3 * time.Second)
		clear(s.model.raft.appliedHashes) // The source group has lost entries.
		s.requestConfirmation(restored, false).expectSuccess()
		s.waitFor("a leader of the source", func() bool { return s.findLeader(moveSourceID) != nil })
		s.advance(5 * time.Second)
		record := s.getRecord(s.tenant)
		s.assertTrue(s.findLeader(moveSourceID).findLog(moveSourceID, record.LogId).Phase == groupstate.Active, "the source has kept its seal")
		s.submitTo(s.findLeader(moveSourceID), s.newPayment()).expectReason(fairlogv1.Reason_NOT_LEADER, fairlogv1.Reason_TENANT_MOVING)
		s.healNetwork()
		s.waitForCompletion()
		s.repeatAppends(nil)
		leader.eraseDisk() // It has diverged.
	})
}
