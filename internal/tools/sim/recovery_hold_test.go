package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/engine/replica"
)

// dropSelectedMessages drops the frames between m and the other nodes that have a raft message of groupID for
// which isSelected returns true.
func (s *script) dropSelectedMessages(m *machine, groupID uint32, isSelected func(*replica.Message) bool) {
	dropsFrame := func(_ transport.Class, frame []byte) (isDropped bool) {
		visitRaftMessages(frame, &replica.Message{}, func(message *replica.Message) {
			isDropped = isDropped || message.GroupID == groupID && isSelected(message)
		})
		return isDropped
	}
	for _, other := range s.machines {
		s.getLink(m.id, other.id).dropsFrame, s.getLink(other.id, m.id).dropsFrame = dropsFrame, dropsFrame
	}
}

// c proposes a trim that reaches no follower. Its successor confirms the change, of which c learns through the metadata.
func TestRecoveryOmitsAnUncommittedTrimThatALaterSettingForbids(t *testing.T) {
	t.Parallel()
	for name, request := range map[string]*fairlogv1.UpdateTenantRequest{
		"hold": {Hold: new(true)}, "retention_bytes": {RetentionBytes: new(uint64(1 << 30))},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.moveLeader(s.c)
				s.advance(time.Second)
				s.dropSelectedMessages(s.c, scriptGroupID, func(message *replica.Message) bool { return len(message.Entries) > 0 })
				s.trimAt(s.c, 3)
				s.advance(100 * time.Millisecond)
				s.dropSelectedMessages(s.c, scriptGroupID, func(*replica.Message) bool { return true })
				s.updateTenantAt(s.waitForLeader(s.c), request).expectSuccess()
				s.advance(2 * time.Second)
				report := s.c.getReplicaReport()
				s.assertTrue(report.LastIndex > report.AppliedIndex, "node C has no unapplied trim")
				s.c.setIsolated(true)
				s.dropSelectedMessages(s.c, scriptGroupID, func(*replica.Message) bool { return false })
				s.loseAllButC()
				s.expectStartOffset(0)
				s.expectReadable(0, 3)
			})
		})
	}
}

// The commit index of the trim is not in c's WAL, so only the archive can show that it was committed.
func TestRecoveryKeepsOrListsAnUnappliedTrim(t *testing.T) {
	t.Parallel()
	for _, isArchived := range []bool{false, true} {
		t.Run(fmt.Sprintf("isArchived=%t", isArchived), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.waitForArchive()
				s.advance(3 * time.Second)
				s.moveLeader(s.a)
				s.b.stopNode(false)
				s.appendRecords(1)
				s.advance(3 * archiveInterval)
				s.bucket.refusesPuts = !isArchived
				s.trimAt(s.a, 3).expectSuccess()
				s.c.setIsolated(true)
				s.advance(3 * archiveInterval)
				s.a.stopNode(false)
				s.advance(2 * time.Second)
				report := s.c.getReplicaReport()
				s.assertTrue(report.LastIndex > report.AppliedIndex, "node C has applied the trim")
				s.bucket.refusesPuts = false
				if s.loseAllButC(); isArchived {
					s.expectStartOffset(3)
					s.assertTrue(len(s.c.listOmittedChanges()) == 0, "the recovery lists the trim")
				} else {
					s.expectStartOffset(0)
					s.expectOmittedChange(s.c, &fairlogv1.OmittedChange{TrimOffset: 3})
				}
			})
		})
	}
}

// The operator can repeat a lost hold only after the recovery.
func TestRetentionWaitsForTheOperatorAfterAMetadataRecovery(t *testing.T) {
	runScript(t, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{RetentionAge: durationpb.New(20 * time.Second)})
		s.appendRecords(3)
		s.advance(time.Second)
		s.a.eraseDisk()
		s.b.eraseDisk()
		s.advance(2 * time.Second)
		command, p := s.planRecovery(s.c), s.c.process
		command.TokenSuspension = &metadatapb.TokenSuspension{IssuedBefore: 1}
		s.discardLostHistory(s.c, command)
		p.Post(func() { p.engine.RecoverGroups(context.Background(), command, func(*fairlogv1.Failure) {}) })
		s.a.restartNode()
		s.advance(time.Minute)
		s.expectStartOffset(0)
		update := &metadatapb.Command_UpdateCluster{UpdateCluster: &fairlogv1.UpdateClusterRequest{AcceptEarlierTokens: true}}
		result := &answer{script: s} // updateCluster can choose node B, which is stopped.
		p.Post(func() { p.engine.ProposeMetadata(&metadatapb.Command{Operation: update}, result.setResult) })
		result.expectSuccess()
		s.advance(5 * time.Second)
		s.expectStartOffset(3)
	})
}
