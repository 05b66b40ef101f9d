package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

// trimBehindDeposedLeader gives survivor uncommitted appends of recordCount records each. Its successor stores fewer
// records at those offsets, and trims the log to its end.
func (s *script) trimBehindDeposedLeader(survivor *machine, recordCount int) (uncommitted []*write) {
	s.moveLeader(survivor)
	s.advance(time.Second)
	survivor.setIsolated(true)
	for range 5 {
		uncommitted = append(uncommitted, s.newWrite(s.tenant, recordCount, 10))
		s.submitTo(survivor, uncommitted[len(uncommitted)-1])
	}
	s.advance(3 * time.Second)
	for range 2 { // Appends of one record end at the same byte as the survivor's.
		s.store(s.newWrite(s.tenant, 1, 10))
	}
	s.trimAt(s.waitForLeader(survivor), s.tenant.endOffset).expectSuccess()
	return uncommitted
}

// With a recordCount of 3, the trim is inside an append of c.
func TestRecoveryReplacesAppendsThatAnArchivedTrimContradicts(t *testing.T) {
	t.Parallel()
	for _, isChained := range []bool{false, true} {
		for _, recordCount := range []int{1, 3} {
			t.Run(fmt.Sprintf("isChained=%t,recordCount=%d", isChained, recordCount), func(t *testing.T) {
				runArchiveScript(t, func(s *script) {
					s.waitForArchive()
					s.bucket.isDown = true
					uncommitted := s.trimBehindDeposedLeader(s.c, recordCount)
					s.bucket.isDown = false
					expected := s.tenant.endOffset
					s.advance(3 * time.Second)
					for isChained && len(s.listSegments(s.tenant)) == 0 {
						s.advance(10 * time.Second)
					}
					s.assertTrue(len(s.listSegments(s.tenant)) > 0 == isChained, "segments = %v", s.listSegments(s.tenant))
					s.loseAllButC()
					s.expectEpochStart(expected)
					s.expectStartOffset(expected)
					s.repeatAppends(uncommitted)
				})
			})
		}
	}
}

// copyUntilOffset starts a move, whose target then ends at endOffset. It copies keys and trims, but no record.
func (s *script) copyUntilOffset(targets []*machine, endOffset uint64) {
	s.dropRequests(targets, peerpb.Request_PREPARE_MOVE)
	s.startMove(targetGroupID)
	s.advance(5 * time.Second)
	s.dropRequests(targets, peerpb.Request_CHANGE_METADATA, peerpb.Request_GET_METADATA, peerpb.Request_FETCH_RECORDS)
	record := s.metadata.GetTenant(s.tenant.id)
	s.waitFor("the copy", func() bool { return s.findSurvivingTargetEnd(record, &metadatapb.RecoverGroups{}) == endOffset })
	s.dropRequests(targets, peerpb.Request_PREPARE_MOVE, peerpb.Request_CHANGE_METADATA, peerpb.Request_FETCH_RECORDS)
}

// recoverSourceOn loses the other members of the script's group.
func (s *script) recoverSourceOn(survivor *machine) {
	for _, m := range s.listMemberMachines(scriptGroupID) {
		if m != survivor {
			m.stopForGood()
		}
	}
	s.advance(time.Second)
	s.healNetwork()
	s.advance(4 * time.Second)
	s.metadata = survivor.process.metadata
	s.recoverLostGroups()
	s.waitFor("the end of the recovery", func() bool { return s.metadata.GetGroup(scriptGroupID).Recovery == nil })
}

func TestRecoveryReplacesAppendsThatTheTrimOfATargetContradicts(t *testing.T) {
	t.Parallel()
	for _, recordCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("recordCount=%d", recordCount), func(t *testing.T) {
			runTargetScript(t, func(s *script, survivor *machine, targets []*machine) {
				uncommitted := s.trimBehindDeposedLeader(survivor, recordCount)
				expected := s.tenant.endOffset
				s.copyUntilOffset(targets, expected)
				s.recoverSourceOn(survivor)
				s.expectEpochStart(expected)
				s.expectStartOffset(expected)
				s.repeatAppends(uncommitted)
			})
		})
	}
}

// The survivor has missed the commit of its last appends, and the trim of some of them.
func TestRecoveryKeepsAppendsThatContinueATrimmedTarget(t *testing.T) {
	runTargetScript(t, func(s *script, survivor *machine, targets []*machine) {
		s.moveLeader(survivor)
		s.advance(time.Second)
		s.dropGroupMessages(survivor, scriptGroupID)
		startOffset := s.tenant.endOffset + 2
		for range 4 {
			s.submitTo(survivor, s.newPayment())
		}
		s.advance(50 * time.Millisecond)
		survivor.setIsolated(true)
		s.waitFor("the commit", func() bool { return s.tenant.endOffset == startOffset+2 })
		s.advance(3 * time.Second)
		s.trimAt(s.waitForLeader(survivor), startOffset).expectSuccess()
		s.copyUntilOffset(targets, startOffset)
		s.recoverSourceOn(survivor)
		s.expectEpochStart(startOffset)
		s.expectReadable(startOffset, startOffset+2)
		s.repeatAppends(nil)
	})
}
