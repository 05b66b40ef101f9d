package sim

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

const clockTestRetention = time.Hour

// runWithEachClockFault runs body for each way to set clocks wrong. Its tenant has clockTestRetention and no append.
func runWithEachClockFault(t *testing.T, body func(s *script, injectFault func())) {
	faults := map[string]func(s *script, offset time.Duration){
		"leader": func(s *script, offset time.Duration) { s.a.clockOffset = offset },
		"two":    func(s *script, offset time.Duration) { s.a.clockOffset, s.b.clockOffset = offset, offset },
		"all":    (*script).setAllClocks,
		"all restarted": func(s *script, offset time.Duration) {
			s.setAllClocks(offset)
			s.restartAllNodes()
		},
	}
	sizes := makeScriptSettings()
	sizes.groupCount = 2
	for name, inject := range faults {
		for _, offset := range []time.Duration{-10 * yearDuration, -2 * dayDuration, 2 * dayDuration, 10 * yearDuration} {
			t.Run(fmt.Sprint(name, " ", offset), func(t *testing.T) {
				runScriptWith(t, sizes, func(s *script) {
					s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{RetentionAge: durationpb.New(clockTestRetention), GroupId: 2})
					s.waitFor("a leader", func() bool { return s.findLeader(2) != nil })
					if leader := s.findLeader(2); leader != s.a {
						s.a, s.b = leader, s.a
					}
					body(s, func() {
						inject(s, offset)
						s.advance(time.Second)
					})
				})
			})
		}
	}
}

func (s *script) restartAllNodes() {
	for _, m := range s.machines {
		m.stopNode(false)
	}
	for _, m := range s.machines {
		m.restartNode()
	}
	s.advance(3 * time.Second)
}

func (s *script) moveTenantTo(groupID uint32) {
	s.moveTenant(s.tenant, groupID)
	s.waitFor("the move", func() bool { return s.metadata.GetTenant(s.tenant.id).GroupId == groupID })
}

// getTenantLeader gives retention time to act, and returns the tenant's leader.
func (s *script) getTenantLeader() *machine {
	s.advance(3 * time.Second)
	return s.findLeader(s.metadata.GetTenant(s.tenant.id).GroupId)
}

func (s *script) expectStartOffset(expected uint64) {
	engine, record := s.getTenantLeader().process.engine, s.metadata.GetTenant(s.tenant.id)
	actual := engine.GetGroupState(record.GroupId).Logs[record.LogId].Start.Offset
	s.assertTrue(actual == expected, "start offset = %d, expected %d", actual, expected)
}

func TestWrongClocksNeitherHastenNorDelayExpiry(t *testing.T) {
	runWithEachClockFault(t, func(s *script, injectFault func()) {
		injectFault()
		during, after := s.newPayment(), s.newPayment()
		s.store(during)
		s.setAllClocks(0)
		s.expectStartOffset(0)
		s.skipIdleTime(clockTestRetention / 2)
		s.store(after)
		s.moveTenantTo(scriptGroupID)
		s.restartAllNodes()
		s.skipIdleTime(clockTestRetention/2 - time.Minute)
		s.expectStartOffset(0)
		s.skipIdleTime(2 * time.Minute)
		s.expectStartOffset(1)

		s.skipIdleTime(22 * time.Hour)
		s.submitTo(s.getTenantLeader(), during).expectSuccess() // The idempotency check fails a second copy.
		s.skipIdleTime(3 * time.Hour)
		for _, expired := range []*write{during, after} {
			s.submitTo(s.getTenantLeader(), expired).expectReason(fairlogv1.Reason_KEY_EXPIRED)
		}
		s.submitTo(s.getTenantLeader(), s.newPayment()).expectSuccess()
	})
}

func TestWrongClocksExpireNoEarlierRecordAndReviveNoKey(t *testing.T) {
	runWithEachClockFault(t, func(s *script, injectFault func()) {
		expired := s.newPayment()
		s.store(expired)
		s.skipIdleTime(26 * time.Hour)
		s.expectStartOffset(1)
		retained := s.newPayment()
		s.store(retained)
		injectFault()
		s.expectStartOffset(1)
		leader := s.getTenantLeader()
		s.submitTo(leader, expired).expectReason(fairlogv1.Reason_KEY_EXPIRED)
		s.submitTo(leader, retained).expectSuccess()
		s.submitTo(leader, s.newPayment()).expectSuccess()
	})
}

func TestWrongCommitTimesDoNotSpreadToOtherLogs(t *testing.T) {
	runWithEachClockFault(t, func(s *script, injectFault func()) {
		neighbors := []*tenant{s.model.tenants[0], s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: 2})}
		injectFault()
		s.appendRecords(1)
		s.setAllClocks(0)
		s.moveTenantTo(scriptGroupID)
		s.appendRecords(1)
		for _, s.tenant = range neighbors {
			s.expectRightCommitTime()
		}
	})
}

func (s *script) expectRightCommitTime() {
	w := s.newPayment()
	s.store(w)
	actual := time.Duration(w.key.stored.CommitTime - s.getWallTime())
	s.assertTrue(actual.Abs() < time.Second, "error of the commit time = %v, expected under a second", actual)
}

func TestRunningClusterKeepsItsTimeAndReportsEachSkew(t *testing.T) {
	runScript(t, func(s *script) {
		for _, offset := range []time.Duration{10 * yearDuration, -2 * dayDuration} {
			for _, skewed := range []*machine{s.a, s.b, s.c} {
				skewed.clockOffset = offset
				skewed.stopNode(false)
				skewed.restartNode()
				s.advance(3 * time.Second)
				s.moveLeader(skewed)
				s.expectRightCommitTime()
				for _, m := range s.machines {
					actual := time.Duration(m.process.engine.GetReport().ClockSkewSeconds * float64(time.Second))
					s.assertTrue((actual-m.clockOffset).Abs() < time.Second, "skew of node %d = %v, expected %v", m.id, actual, m.clockOffset)
				}
			}
			s.setAllClocks(0)
		}
	})
}
