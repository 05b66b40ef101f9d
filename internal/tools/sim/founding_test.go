package sim

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func TestClusterIsFoundedWithoutItsFirstZone(t *testing.T) {
	runBareScript(t, makeScriptSettings(), func(s *script) {
		s.getMachine(1).stopNode(false)
		s.advance(10 * time.Second)
		hasLeader := s.findLeader(metadata.GroupID) != nil
		knownissue.ExpectFailure(t, "founding-needs-third-zone", !hasLeader, "the metadata group has a leader = %t, expected true", hasLeader)
	})
}
