package sim

import (
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// addDeadSpare adds a node to the zone of m, and stops it once it is registered.
func (s *script) addDeadSpare(m *machine) *machine {
	spare := s.addNode(m.zone)
	s.waitFor("the registration", func() bool { return s.metadata.GetNode(spare.id).GetDiskId() != 0 })
	spare.stopNode(false)
	return spare
}

func TestTwoDeadNodesOfAZoneCanBeRemoved(t *testing.T) {
	runScript(t, func(s *script) {
		spare := s.addDeadSpare(s.b)
		s.removeNode(s.b)
		s.waitFor("a replica for the dead spare", spare.hasAnyMember)
		s.addNode(s.b.zone)
		s.removeNode(spare)
		s.waitFor("the rebuild", func() bool { return !s.b.hasAnyMember() && !spare.hasAnyMember() })
	})
}

func TestRefilledReplicaVotesBesideADeadLearner(t *testing.T) {
	runScript(t, func(s *script) {
		spare := s.addDeadSpare(s.b)
		drain := &metadatapb.Command_DrainNode{DrainNode: &fairlogv1.NodeRequest{NodeId: s.b.id}}
		s.proposeUntil(&metadatapb.Command{Operation: drain}, spare.hasAnyMember, nil) // An attempt can go to the dead spare.
		s.waitFor("a replica for the dead spare", spare.hasAnyMember)
		s.c.stopNode(false)
		s.c.eraseDisk()
		s.c.restartNode()
		s.waitFor("a new disk", func() bool { return s.metadata.GetNode(s.c.id).DiskId != metadata.InitialDiskID })
		s.advance(stepTimeout / 4)
		s.a.stopNode(false)
		s.submitTo(s.waitForLeader(s.a), s.newPayment()).expectSuccess()
	})
}
