package sim

import (
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
)

// dropRequests loses the requests with methods that senders make.
func (s *script) dropRequests(senders []*machine, methods ...peerpb.Request_Method) {
	for _, m := range senders {
		for _, other := range s.machines {
			s.getLink(m.id, other.id).dropsFrame = func(_ transport.Class, frame []byte) bool {
				envelope := &peerpb.Envelope{}
				return frame[0] != raftFrameKind && envelope.UnmarshalVT(frame[1:]) == nil && slices.Contains(methods, envelope.Request.GetMethod())
			}
		}
	}
}

// Both groups of the move keep their quorums. Only lost nodes know that it has ended, but its source is dropped.
func TestRecoveryLosesNothingOfAMoveWhoseCompletionIsLostWithTheMetadata(t *testing.T) {
	const thirdGroupID = sourceGroupID + 1
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = 9, 3
	runBareScript(t, sizes, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: sourceGroupID})
		s.appendRecords(3)
		s.waitForRest()
		members, targets, source := s.listMemberMachines(metadata.GroupID), s.listMemberMachines(thirdGroupID), s.findLeader(sourceGroupID)
		s.a, s.b, s.c = members[0], members[1], members[2]
		s.moveMetadataLeader(s.a)
		followers := slices.DeleteFunc(s.listMemberMachines(sourceGroupID), func(m *machine) bool { return m == source })
		s.c.setIsolated(true)
		sourceLogID := s.metadata.GetTenant(s.tenant.id).LogId
		s.startMove(thirdGroupID)
		s.waitFor("the last round", func() bool {
			move := s.findLeader(thirdGroupID).process.metadata.GetTenant(s.tenant.id).Move
			return move != nil && !move.Cancelable
		})
		s.dropRequests(append(followers, targets...), peerpb.Request_GET_METADATA)
		s.waitFor("the drop", func() bool { return followers[0].process.engine.GetGroupState(sourceGroupID).Logs[sourceLogID] == nil })
		source.eraseDisk()
		s.a.stopForGood()
		s.b.stopForGood()
		s.advance(time.Second)
		s.healNetwork()
		s.dropRequests(targets, peerpb.Request_CHANGE_METADATA)
		s.advance(3 * time.Second)
		s.metadata = s.c.process.metadata
		s.assertTrue(s.metadata.GetTenant(s.tenant.id).TargetLogId != 0, "node C knows the end of the move")
		s.recoverLostGroups()
		s.advance(3 * time.Second)
		s.healNetwork()
		s.appendRecords(1)
		epochs := s.metadata.GetTenant(s.tenant.id).Epochs
		s.assertTrue(len(epochs) == 0, "epochs = %v, expected none", epochs)
		s.expectReadable(0, 4)
	})
}
