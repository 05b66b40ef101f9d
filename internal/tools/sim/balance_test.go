package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// runBalanceScript runs body with groupCount data groups that each take a payment in every interval.
func runBalanceScript(t *testing.T, groupCount int, interval time.Duration, body func(s *script)) {
	if testing.Short() {
		t.Skip("simulates minutes of load")
	}
	sizes := makeScriptSettings()
	sizes.groupCount = groupCount
	runScriptWith(t, sizes, func(s *script) {
		s.workload.isRunning = true
		for index := range groupCount {
			count := len(s.model.tenants)
			s.createTenant(&fairlogv1.CreateTenantRequest{GroupId: uint32(index + 1)})
			s.waitFor("the tenant", func() bool { return len(s.model.tenants) > count })
			payer, payments := s.model.tenants[count], &load{}
			s.repeat(interval, func() {
				if s.workload.isRunning {
					s.sendLoadWrite(payments, s.newWrite(payer, 1, 20), func() {})
				}
			})
		}
		s.advance(2 * time.Second)
		body(s)
	})
}

// countLeaderships returns the number of data groups that m leads.
func (m *machine) countLeaderships() (count int) {
	for groupID := range uint32(m.simulation.settings.groupCount) {
		if m.process.isServing() && m.process.engine.GetLeader(groupID+1) == m.id {
			count++
		}
	}
	return count
}

func (s *script) countElections() (count uint64) {
	for _, m := range s.machines {
		count += m.process.engine.GetReport().ElectionCount
	}
	return count
}

// delayLinks adds delay to all that m sends.
func (s *script) delayLinks(m *machine, delay time.Duration) {
	for _, other := range s.machines {
		s.getLink(m.id, other.id).extraDelay = delay
	}
}

func TestLeadersLeaveASlowLinkAndReturnOnlyAfterItRecovers(t *testing.T) {
	runBalanceScript(t, 6, 10*time.Millisecond, func(s *script) {
		s.assertTrue(s.b.countLeaderships() == 2, "leader count = %d before the fault, expected 2", s.b.countLeaderships())
		s.delayLinks(s.b, 15*time.Millisecond)
		s.advance(3 * time.Second)
		s.assertTrue(s.b.countLeaderships() == 0, "leader count = %d after 3 s, expected 0", s.b.countLeaderships())
		for range 10 {
			// Short delays of a healthy link must not make the slow one look equal.
			s.getLink(s.c.id, s.a.id).extraDelay = 40 * time.Millisecond
			s.advance(400 * time.Millisecond)
			s.getLink(s.c.id, s.a.id).extraDelay = 0
			s.advance(1900 * time.Millisecond)
			s.assertTrue(s.b.countLeaderships() == 0, "a leader returned to the slow node")
		}
		s.delayLinks(s.b, 0)
		s.waitFor("the return of a leader", func() bool { return s.b.countLeaderships() > 0 })
	})
}

func TestUniformSlownessMovesNoLeader(t *testing.T) {
	runBalanceScript(t, 6, 10*time.Millisecond, func(s *script) {
		expected := s.countElections()
		for _, m := range s.machines {
			s.delayLinks(m, 15*time.Millisecond)
		}
		s.advance(10 * time.Second)
		s.assertTrue(s.countElections() == expected, "election count = %d, expected %d", s.countElections(), expected)
	})
}

// A peer cancels its planned transfers to a node that is not stable.
func TestFollowerStaysStableDuringTheTransfersOfItsGroup(t *testing.T) {
	runScript(t, func(s *script) {
		for _, m := range s.machines {
			m.disk.syncDelay = 10 * time.Millisecond
		}
		s.advance(2 * time.Second)
		s.workload.isRunning = true
		s.repeat(5*time.Millisecond, func() {
			s.assertTrue(!s.workload.isRunning || s.a.process.engine.GetPeers(0).GetPeer(s.c.id).Status.Stable, "node %d is not stable", s.c.id)
		})
		for index := range 100 {
			s.moveLeader([]*machine{s.b, s.a}[index%2])
			s.advance(7 * time.Millisecond)
		}
	})
}

func TestRestartedNodeRegainsItsLeadershipsWithinSeconds(t *testing.T) {
	runBalanceScript(t, 30, 200*time.Millisecond, func(s *script) {
		s.b.stopNode(false)
		s.advance(10 * time.Second)
		s.b.restartNode()
		s.advance(5 * time.Second)
		s.assertTrue(s.b.countLeaderships() >= 9, "leader count = %d after 5 s, expected at least 9 of 30", s.b.countLeaderships())
	})
}
