package sim

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/engine/replica"
)

// An offer is one frame, which is repeated every second and is not paced.
func TestSnapshotOfferDoesNotGrowWithTheTenantCount(t *testing.T) {
	runScript(t, func(s *script) {
		for range 100 {
			s.store(s.newWrite(s.addTenant(&fairlogv1.CreateTenantRequest{}), 1, 10))
		}
		offerBytes := 0
		s.getLink(s.a.id, s.c.id).dropsFrame = func(_ transport.Class, frame []byte) bool {
			visitRaftMessages(frame, &replica.Message{}, func(message *replica.Message) {
				if message.Type == raftpb.MsgSnap && message.GroupID == scriptGroupID {
					offerBytes = max(offerBytes, len(message.Context))
				}
			})
			return false
		}
		s.c.eraseDisk()
		s.c.restartNode()
		s.waitFor("the refill", func() bool { return s.c.process.isServing() && !s.c.hasLostData() })
		s.assertTrue(offerBytes > 0 && offerBytes <= 2048, "offerBytes = %d, expected 1 to 2048", offerBytes)
		s.moveLeader(s.c)
		s.readFrom(s.c, nodeapi.ReadRequest{MaxBytes: 1 << 20}).expectSuccess()
	})
}
