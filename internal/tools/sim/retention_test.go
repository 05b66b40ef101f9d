package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/engine/replica"
)

// withholdMetadataFromLeader returns the group's leader, which goes on leading but receives no change of the metadata.
func (s *script) withholdMetadataFromLeader() *machine {
	leader, metadataLeader := s.a, s.findLeader(metadata.GroupID)
	if leader == metadataLeader {
		leader = s.b
		s.moveLeader(leader)
	}
	s.advance(time.Second)
	for _, other := range s.machines {
		s.getLink(other.id, leader.id).dropsFrame = func(class transport.Class, frame []byte) bool {
			isDropped := class == transport.Bulk
			visitRaftMessages(frame, &replica.Message{}, func(message *replica.Message) {
				isDropped = isDropped || message.GroupID == metadata.GroupID && len(message.Entries) > 0
			})
			return isDropped
		}
	}
	return leader
}

func TestLeaderWithStaleMetadataDoesNotApplyARemovedRetentionLimit(t *testing.T) {
	runScript(t, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{RetentionBytes: 100})
		leader := s.withholdMetadataFromLeader()
		update := &fairlogv1.UpdateTenantRequest{Name: s.tenant.request.Name, RetentionBytes: new(uint64(0))}
		isUpdated := func() bool { return s.metadata.GetTenant(s.tenant.id).RetentionBytes == 0 }
		s.proposeUntil(&metadatapb.Command{Operation: &metadatapb.Command_UpdateTenant{UpdateTenant: update}}, isUpdated, nil)
		s.waitFor("the update", isUpdated)
		s.submitTo(leader, s.newPayment()).expectSuccess()
		s.advance(3 * time.Second)
		record := leader.process.metadata.GetTenant(s.tenant.id)
		startOffset := leader.process.engine.GetGroupState(scriptGroupID).Logs[record.LogId].Start.Offset
		s.assertTrue(record.RetentionBytes == 100 && startOffset == 0,
			"the leader has retention_bytes %d and start offset %d, expected the stale 100 and 0", record.RetentionBytes, startOffset)
	})
}

func TestRestartedFollowerKeepsTheAgesOfAnIdleGroup(t *testing.T) {
	runScript(t, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{RetentionAge: durationpb.New(40 * time.Second)})
		s.appendRecords(1)
		s.advance(30 * time.Second)
		s.restartUntilReady(s.b)
		s.moveLeader(s.b)
		s.expectStartOffset(0)
		s.advance(15 * time.Second)
		s.expectStartOffset(1)
	})
}

func TestReconnectedFollowerKeepsTheAgesOfAnIdleGroup(t *testing.T) {
	runScript(t, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{RetentionAge: durationpb.New(40 * time.Second)})
		s.b.setIsolated(true)
		s.appendRecords(1)
		s.advance(27 * time.Second)
		s.b.setIsolated(false)
		s.advance(5 * time.Second)
		s.moveLeader(s.b)
		s.expectStartOffset(0)
		s.advance(15 * time.Second)
		s.expectStartOffset(1)
	})
}

func TestMaxKeyAgeExpiresKeysAndKeepsRecords(t *testing.T) {
	runScript(t, func(s *script) {
		unlimited := s.newPayment()
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{MaxKeyAge: durationpb.New(2 * time.Hour)})
		limited := s.newPayment()
		s.store(unlimited)
		s.store(limited)
		s.skipIdleTime(2 * time.Hour)
		s.submitTo(s.getTenantLeader(), limited).expectSuccess() // The idempotency check fails a second copy.
		s.skipIdleTime(time.Hour)
		s.submitTo(s.getTenantLeader(), limited).expectReason(fairlogv1.Reason_KEY_EXPIRED)
		s.expectStartOffset(0)
		s.skipIdleTime(yearDuration)
		s.submitTo(s.getTenantLeader(), unlimited).expectSuccess()
	})
}

func TestRetentionOfArchivedRecordsKeepsATenantBelowItsQuota(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		const recordBytes = objectBytes / 20
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{RetentionBytes: 60 * recordBytes, StorageQuota: 65 * recordBytes, GroupId: scriptGroupID})
		for range 55 {
			s.store(s.newWrite(s.tenant, 1, recordBytes))
		}
		s.waitFor("an eviction", func() bool { return s.getAppliedLog().GetLocalBytes() < 40*recordBytes })
		for range 30 {
			s.submitTo(s.getTenantLeader(), s.newWrite(s.tenant, 1, recordBytes)).expectSuccess()
			s.advance(2 * time.Second)
		}
	})
}

func TestArchivedRecordsThatExpireBetweenTwoAppendsFreeTheQuota(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		const recordBytes = objectBytes / 20
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{RetentionAge: durationpb.New(100 * time.Second), StorageQuota: 30 * recordBytes, GroupId: scriptGroupID})
		s.bucket.isDown = true // So that the appends share a block.
		for range 25 {
			s.store(s.newWrite(s.tenant, 1, recordBytes))
			s.advance(time.Second)
		}
		s.bucket.isDown = false
		s.advance(85 * time.Second)
		localBytes := s.getAppliedLog().GetLocalBytes()
		s.assertTrue(localBytes < 12*recordBytes, "local bytes = %d, expected an evicted block with unexpired appends", localBytes)
		s.submitTo(s.getTenantLeader(), s.newWrite(s.tenant, 1, 8*recordBytes)).expectSuccess()
	})
}
