package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func TestStalledFollowerDoesNotGrowTheLogsBeyondTheirMemory(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.replicationBytes = 4, 128<<10
	runScriptWith(t, sizes, func(s *script) {
		payments, tenants := &load{}, []*tenant{s.tenant}
		for groupID := uint32(2); groupID <= 4; groupID++ {
			tenants = append(tenants, s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: groupID}))
		}
		s.workload.isRunning = true
		s.repeat(5*time.Millisecond, func() {
			for _, payer := range tenants {
				if s.workload.isRunning {
					s.sendLoadWrite(payments, s.newWrite(payer, 1, 50), func() {})
				}
			}
		})
		s.b.disk.isStalled = true
		s.advance(3 * time.Second)
		for range 10 {
			s.expectLatency(payments, time.Second)
			for _, m := range s.listMachines() {
				// The logs can grow by half between two ticks.
				actual, maxBytes := m.process.engine.GetLogMemoryBytes(), sizes.replicationBytes*3/2
				s.assertTrue(actual <= maxBytes, "the logs of node %d take %d bytes, expected at most %d", m.id, actual, maxBytes)
			}
		}
		s.b.disk.isStalled = false
		missedIndex := s.c.getReplicaReport().AppliedIndex
		s.waitFor("the follower catches up under load", func() bool { return s.b.getReplicaReport().AppliedIndex > missedIndex })
	})
}
