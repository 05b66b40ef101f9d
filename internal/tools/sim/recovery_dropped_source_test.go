package sim

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/engine/transport"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// c is current in the source group of a move, and receives no entry of the target group.
func TestRecoveryKeepsTheRecordsThatTheSurvivorHadBeforeAMove(t *testing.T) {
	runTwoGroupScript(t, func(s *script) {
		const targetGroupID = scriptGroupID + 1
		expected := s.tenant.endOffset
		for _, sender := range []*machine{s.a, s.b} {
			s.getLink(sender.id, s.c.id).dropsFrame = func(_ transport.Class, frame []byte) (isDropped bool) {
				visitRaftMessages(frame, &replica.Message{}, func(message *replica.Message) { isDropped = isDropped || message.GroupID == targetGroupID })
				return isDropped
			}
		}
		s.advance(3 * time.Second)
		s.waitFor("the end of the move", func() bool {
			s.moveTenant(s.tenant, targetGroupID)
			s.advance(time.Second)
			return s.metadata.GetTenant(s.tenant.id).GroupId == targetGroupID
		})
		s.advance(3 * time.Second)
		s.a.stopForGood()
		s.b.stopForGood()
		s.advance(2 * time.Second)
		s.recoverLostGroups()
		s.advance(3 * time.Second)
		actual := s.readLog(nodeapi.ReadRequest{}).EndOffset
		s.expectEpochStart(actual)
		knownissue.ExpectFailure(t, "recovery-after-move-loses-whole-log", actual < expected, "end offset = %d, expected %d", actual, expected)
	})
}
