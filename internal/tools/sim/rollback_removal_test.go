package sim

import (
	"fmt"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
)

// The removed node b still runs, so a and b promote its replacement without c. Seed 2401893 at be101bd.
func TestOldDiskWaitsForTheReplacementOfARemovedVoter(t *testing.T) {
	runScript(t, func(s *script) {
		s.advance(2 * time.Second) // A node exits if it learns of its removal while it starts.
		replacement := s.addNode(s.b.zone)
		s.waitFor("the registration", func() bool { return s.metadata.GetNode(replacement.id).GetDiskId() != 0 })
		replacement.setIsolated(true)
		removal := &metadatapb.Command_RemoveNode{RemoveNode: &fairlogv1.NodeRequest{NodeId: s.b.id}}
		isRemoved := func() bool { return s.metadata.GetNode(s.b.id).Lifecycle == metadatapb.Node_REMOVED }
		s.proposeUntil(&metadatapb.Command{Operation: removal}, isRemoved, nil)
		s.waitFor("the removal", isRemoved)
		s.advance(time.Second)

		backup := s.a.takeBackup()
		replacement.setIsolated(false)
		s.c.setIsolated(true)
		s.waitFor("the promotion", func() bool { return !s.b.hasAnyMember() })
		s.removeNode(s.b)
		s.appendRecords(20)

		replacement.stopNode(false)
		s.a.rollBackDisk(backup, true)
		s.c.setIsolated(false)
		s.a.restartNode()
		s.expectNoLeader(5 * time.Second)
		s.expectProblem(s.a, rollback.KindUnconfirmed, fmt.Sprintf("an answer from node %d.", replacement.id))
		replacement.restartNode()
		s.readFrom(s.waitForLeader(), nodeapi.ReadRequest{MaxBytes: 1 << 20}).expectSuccess()
	})
}
