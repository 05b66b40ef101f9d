package sim

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
)

// c retains the source of a first move, lacks its target, and has a part of the target of a second move.
func TestRecoveryAdoptsNoTargetBeforeItHasCopiedALongerSource(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.groupCount = 3
	runScriptWith(t, sizes, func(s *script) {
		for range 16 {
			s.store(s.newWrite(s.tenant, 12, 60000))
		}
		endOffset := s.tenant.endOffset
		for index, leader := range []*machine{s.b, s.a, s.b} { // Groups with one leader share their frames.
			groupID := scriptGroupID + uint32(index)
			s.transferLeader(s.findLeader(groupID), groupID, leader.id)
			s.waitFor("the transfer", func() bool { return s.findLeader(groupID) == leader })
		}
		s.dropGroupMessages(s.c, targetGroupID)
		s.advance(3 * time.Second)
		s.moveToTargetGroup()
		s.advance(time.Second)
		s.waitFor("the start of the second move", func() bool {
			s.moveTenant(s.tenant, targetGroupID+1)
			return s.metadata.GetTenant(s.tenant.id).TargetLogId != 0
		})
		getCopiedOffset := func() uint64 {
			return s.c.process.getEndOffset(s.metadata.GetTenant(s.tenant.id).TargetLogId)
		}
		s.waitFor("a part of the copy", func() bool { return getCopiedOffset() > endOffset/4 })
		s.a.stopForGood()
		s.b.stopForGood()
		s.advance(3 * time.Second)
		s.metadata = s.c.process.metadata
		s.assertTrue(getCopiedOffset() < endOffset, "the second move has copied all %d records", endOffset)
		s.assertTrue(len(s.c.process.engine.GetRetainedLogs()) == 1, "node C has not retained the source")
		s.c.disk.isReadStalled = true // The copy of the source then outlasts the recovery of the other groups.
		s.recoverLostGroups()
		s.advance(4 * time.Second)
		s.c.disk.isReadStalled = false
		s.appendRecords(1)
		s.expectEpochStart(endOffset)
		s.expectReadable(0, endOffset+1)
	})
}

// Node C has led the source, whose uncommitted appends outnumber the committed ones that it has in the target.
func TestRecoveryAdoptsNoSourceThatItsTargetContradicts(t *testing.T) {
	for _, state := range []string{"local", "trimmed", "evicted"} {
		t.Run(state, func(t *testing.T) { runContradictedSourceScript(t, state) })
	}
}

// state is that of the target's records.
func runContradictedSourceScript(t *testing.T, state string) {
	sizes := makeScriptSettings()
	sizes.groupCount = targetGroupID
	if state == "evicted" {
		sizes.archive = archiver.Options{Interval: archiveInterval, MemoryBytes: 8 * objectBytes}
	}
	runScriptWith(t, sizes, func(s *script) {
		s.moveLeader(s.c)
		s.c.setIsolated(true)
		for range 5 {
			s.submitTo(s.c, s.newPayment())
		}
		s.advance(2 * time.Second)
		for groupID, leader := range []*machine{s.a, s.b, s.a} { // Groups with one leader share their frames.
			s.waitFor("the transfer", func() bool {
				current := s.findLeader(uint32(groupID))
				if current != nil && current != leader {
					s.transferLeader(current, uint32(groupID), leader.id)
				}
				return current == leader
			})
		}
		s.dropGroupMessages(s.c, scriptGroupID)
		s.c.setIsolated(false)
		s.appendRecords(2)
		s.moveToTargetGroup()
		startOffset := uint64(0)
		switch state {
		case "trimmed":
			startOffset = s.tenant.endOffset
			s.trimAt(s.getTenantLeader(), startOffset).expectSuccess()
			s.advance(time.Second)
		case "evicted":
			s.archiveSegments(1)
		}
		record, expected := s.c.process.metadata.GetTenant(s.tenant.id), s.tenant.endOffset
		s.assertTrue(record.GroupId == targetGroupID && s.c.process.getEndOffset(record.LogId) == expected, "node C lacks the target")
		s.a.stopForGood()
		s.b.stopForGood()
		s.healNetwork()
		s.advance(3 * time.Second)
		s.metadata = s.c.process.metadata
		s.recoverLostGroups()
		s.appendRecords(1)
		s.expectEpochStart(expected)
		s.expectReadable(startOffset, expected+1)
	})
}
