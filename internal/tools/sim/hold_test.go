package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/platform/codec"
)

func (s *script) updateTenantAt(m *machine, request *fairlogv1.UpdateTenantRequest) *answer {
	result, p := &answer{script: s}, m.process
	request.Name = s.tenant.request.Name
	p.Post(func() {
		p.engine.ProposeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_UpdateTenant{UpdateTenant: request}}, result.setResult)
	})
	return result
}

func TestProtectingSettingIsNotConfirmedWhileATrimCanCommit(t *testing.T) {
	t.Parallel()
	for name, request := range map[string]*fairlogv1.UpdateTenantRequest{
		"hold": {Hold: new(true)}, "retention_bytes": {RetentionBytes: new(uint64(1 << 30))},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				for _, follower := range []*machine{s.b, s.c} {
					s.getLink(s.a.id, follower.id).dropsFrame = func(_ transport.Class, frame []byte) (isDropped bool) {
						visitRaftMessages(frame, &replica.Message{}, func(message *replica.Message) {
							isDropped = isDropped || message.GroupID == scriptGroupID && message.Type == raftpb.MsgApp
						})
						return isDropped
					}
				}
				trim := s.trimAt(s.a, 3)
				s.advance(100 * time.Millisecond)
				update := s.updateTenantAt(s.b, request)
				s.advance(300 * time.Millisecond)
				s.assertTrue(!trim.isDone && !update.isDone, "trim ended = %t and update ended = %t, expected neither", trim.isDone, update.isDone)
				s.healNetwork()
				update.expectSuccess()
				s.expectStartOffset(3)
			})
		})
	}
}

func TestHoldIsNotConfirmedWhileTheLeaderLacksIt(t *testing.T) {
	runScript(t, func(s *script) {
		leader := s.withholdMetadataFromLeader()
		s.updateTenantAt(s.c, &fairlogv1.UpdateTenantRequest{Hold: new(true)}).expectReason(fairlogv1.Reason_TIMEOUT)
		s.healNetwork()
		s.updateTenantAt(s.c, &fairlogv1.UpdateTenantRequest{Hold: new(true)}).expectSuccess()
		s.trimAt(leader, 3).expectReason(fairlogv1.Reason_FAILED_PRECONDITION)
	})
}

func TestNodeBelowTheMinimumFormatVersionChangesNoMetadata(t *testing.T) {
	runScript(t, func(s *script) {
		s.advance(3 * time.Second) // A checkpoint of unsaved metadata would keep the planted version.
		s.c.setFormatVersion(metadata.FormatVersion2)
		s.updateTenantAt(s.c, &fairlogv1.UpdateTenantRequest{Hold: new(true)}).expectReason(fairlogv1.Reason_UNAVAILABLE)
		s.advance(time.Second)
		s.assertTrue(!s.a.process.metadata.GetTenant(s.tenant.id).Hold, "the refused hold is set")
	})
}

// The link replaces the method by one that the leader refuses with INVALID_ARGUMENT.
func TestHoldIsNotConfirmedByTheLeadersRefusal(t *testing.T) {
	runScript(t, func(s *script) {
		leader := s.withholdMetadataFromLeader()
		link := s.getLink(s.c.id, leader.id)
		dropsFrame := link.dropsFrame
		link.dropsFrame = func(class transport.Class, frame []byte) bool {
			envelope := &peerpb.Envelope{}
			if frame[0] != raftFrameKind && envelope.UnmarshalVT(frame[1:]) == nil && envelope.Request.GetMethod() == peerpb.Request_COMMIT_METADATA {
				envelope.Request.Method = 99
				copy(frame[1:], codec.MustMarshal(envelope))
			}
			return dropsFrame(class, frame)
		}
		s.updateTenantAt(s.c, &fairlogv1.UpdateTenantRequest{Hold: new(true)}).expectReason(fairlogv1.Reason_TIMEOUT)
	})
}
