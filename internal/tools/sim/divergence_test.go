package sim

import (
	"maps"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
)

// A false confirmation of b discards metadata changes that only a has.
func TestNodeWithDivergedMetadataLeadsNoGroup(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.setIsolated(true)
		s.advance(2 * time.Second)
		b := s.b.takeBackup()
		for range 10 {
			result, p := &answer{script: s}, s.a.process
			request := &fairlogv1.UpdateTenantRequest{Name: s.metadata.GetTenant(s.tenant.id).Name, Weight: new(uint32(2))}
			p.Post(func() {
				p.engine.ProposeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_UpdateTenant{UpdateTenant: request}}, result.setResult)
			})
			result.expectSuccess()
		}
		s.advance(3 * time.Second)
		s.a.stopNode(false)
		s.a.isForeign = true
		maps.DeleteFunc(s.model.raft.appliedHashes, func(key entryKey, _ uint64) bool { return key.groupID == metadata.GroupID })
		s.b.rollBackDisk(b, true)
		s.c.stopNode(false)
		s.c.setIsolated(false)
		s.b.restartNode()
		s.c.restartNode()
		s.advance(time.Second)
		s.requestConfirmation(s.b, false).expectSuccess()
		s.metadata = s.c.process.metadata
		s.appendRecords(1)
		s.a.restartNode()
		s.advance(2 * time.Second)
		s.expectProblem(s.a, rollback.KindDiverged, "in group 0:")
		s.transferLeader(s.waitForLeader(), scriptGroupID, s.a.id)
		for end := s.now + 3*time.Second; s.now < end; s.advance(time.Millisecond) {
			s.assertTrue(s.a.getReplicaReport().Role != "leader", "node %d leads with diverged metadata", s.a.id)
		}
		s.appendRecords(1)
		s.a.eraseDisk()
	})
}

func TestRecoveryReplacesAnOldDiskAndPromotesItWhileTheLostNodeIsDown(t *testing.T) {
	runScript(t, func(s *script) {
		keptOffset := s.tenant.endOffset
		s.advance(3 * time.Second)
		s.loseCommitsOnB(false)
		s.a.stopForGood()
		s.c.process.crash(false) // The mark then covers its new replicas, but this boot does not know them to be new.
		s.advance(2 * time.Second)
		s.recoverLostGroups()
		s.appendRecords(30)
		discarded := nodeapi.ReadRequest{Offset: keptOffset + 20, LogEpoch: metadata.FirstLogEpoch, MaxBytes: 1}
		s.readFrom(s.waitForLeader(), discarded).expectReason(fairlogv1.Reason_POSITION_DISCARDED)
		s.waitFor("two voters", func() bool { return s.b.process.engine.GetReport().Ready && s.c.process.engine.GetReport().Ready })
	})
}
