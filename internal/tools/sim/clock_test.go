package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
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

// moveTenantTo repeats its command, because the node that it is sent to may be isolated.
func (s *script) moveTenantTo(groupID uint32) {
	s.proposeUntil(newMoveCommand(s.tenant, groupID), func() bool {
		record := s.metadata.GetTenant(s.tenant.id)
		return record.TargetGroupId == groupID || record.GroupId == groupID
	}, nil)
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
		isBehind := func(m *machine) bool {
			return m.process.engine.GetClusterTime().UnixNano() < s.getWallTime()-int64(time.Second)
		}
		for deadline := s.now + 200*time.Millisecond; s.now < deadline && slices.ContainsFunc(s.machines, isBehind); {
			s.advance(time.Millisecond) // The move can end before the nodes have exchanged their corrected clocks.
		}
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

// skipWithWrongClocks is skipIdleTime without the end of the skews.
func (s *script) skipWithWrongClocks(duration time.Duration) {
	s.advance(time.Second)
	s.idleTime += duration
	s.advance(3 * time.Second)
}

func (s *script) expectOnlyOldKeyExpired(old *write) {
	leader := s.getTenantLeader()
	s.submitTo(leader, old).expectReason(fairlogv1.Reason_KEY_EXPIRED)
	s.submitTo(leader, s.newPayment()).expectSuccess()
}

func (s *script) useTenantWithRetention() {
	request := &fairlogv1.CreateTenantRequest{RetentionAge: durationpb.New(clockTestRetention), GroupId: scriptGroupID}
	s.tenant = s.addTenant(request)
}

func TestKeyExpiryIsRightAfterClocksWereWrongForAKeysWholeLife(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-10 * yearDuration, -2 * dayDuration, 2 * dayDuration, 10 * yearDuration} {
		t.Run(offset.String(), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.useTenantWithRetention()
				s.setAllClocks(offset)
				s.skipWithWrongClocks(time.Hour)
				old := s.newPayment()
				s.store(old)
				s.skipWithWrongClocks(26 * time.Hour)
				s.expectStartOffset(1)
				s.skipIdleTime(11 * time.Minute)
				s.expectOnlyOldKeyExpired(old)
				s.restartAllNodes()
				s.expectOnlyOldKeyExpired(old)
			})
		})
	}
}

func TestRepeatedClockFaultsExpireNoNewKey(t *testing.T) {
	runScript(t, func(s *script) {
		s.useTenantWithRetention()
		s.setAllClocks(10 * yearDuration)
		s.restartAllNodes()
		old := s.newPayment()
		s.store(old)
		s.skipIdleTime(26 * time.Hour)
		s.expectStartOffset(1)
		s.setAllClocks(8 * yearDuration)
		s.restartAllNodes()
		s.expectOnlyOldKeyExpired(old)
	})
}

func TestClocksThatAreBehindForHoursReviveNoKey(t *testing.T) {
	runScript(t, func(s *script) {
		s.useTenantWithRetention()
		old := s.newPayment()
		s.store(old)
		s.skipIdleTime(20 * time.Hour)
		s.setAllClocks(-2 * dayDuration)
		s.skipWithWrongClocks(6 * time.Hour)
		s.submitTo(s.getTenantLeader(), old).expectSuccess() // The idempotency check fails a second copy.
	})
}

func TestClocksThatAreBehindAfterAnOutageReviveNoKey(t *testing.T) {
	runScript(t, func(s *script) {
		s.useTenantWithRetention()
		s.appendRecords(1)
		for _, m := range s.machines {
			m.stopNode(false)
		}
		s.idleTime += 7 * dayDuration // The elapsed clock does not count this time.
		for _, m := range s.machines {
			m.restartNode()
		}
		s.advance(3 * time.Second)
		old := s.newPayment()
		s.store(old)
		s.skipIdleTime(26 * time.Hour)
		s.expectOnlyOldKeyExpired(old)
		s.setAllClocks(-2 * dayDuration)
		s.skipWithWrongClocks(time.Hour)
		s.skipWithWrongClocks(time.Hour)
		s.submitTo(s.getTenantLeader(), old).expectReason(fairlogv1.Reason_KEY_EXPIRED)
	})
}

// The commit time of the key agrees with the clocks of the second fault.
func TestClocksThatAreBehindTwiceReviveNoKey(t *testing.T) {
	t.Parallel()
	for _, isExpiredBetween := range []bool{true, false} {
		t.Run(fmt.Sprint("isExpiredBetween=", isExpiredBetween), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.useTenantWithRetention()
				s.setAllClocks(-2 * dayDuration)
				s.skipWithWrongClocks(time.Hour)
				old := s.newPayment()
				s.store(old)
				s.skipIdleTime(24 * time.Hour)
				expected := fairlogv1.Reason_REASON_UNSPECIFIED // The idempotency check fails a second copy.
				if isExpiredBetween {
					s.skipIdleTime(2 * time.Hour)
					s.expectOnlyOldKeyExpired(old)
					expected = fairlogv1.Reason_KEY_EXPIRED
				}
				s.setAllClocks(-2 * dayDuration)
				s.skipWithWrongClocks(2 * time.Hour)
				s.submitTo(s.getTenantLeader(), old).expectReason(expected)
			})
		})
	}
}

// The ages of the keys from before the outage omit it, so the wrong clocks give those keys a date after their commit times.
func TestClocksThatAreBehindWhileKeysFromBeforeAnOutageExpireReviveNoKey(t *testing.T) {
	t.Parallel()
	const step = 15 * time.Minute
	for _, earlierStepCount := range []int{3, 10} { // With 10, the first keys expire before the outage.
		t.Run(fmt.Sprint("earlierStepCount=", earlierStepCount), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{MaxKeyAge: durationpb.New(time.Hour)})
				runSteps := func(count int) {
					for range count {
						s.appendRecords(1)
						s.skipWithWrongClocks(step)
					}
				}
				runSteps(earlierStepCount)
				s.stopAllNodesFor(3 * time.Hour)
				payments := []*write{s.newPayment()}
				s.store(payments[0])
				runSteps(3)
				s.setAllClocks(-2 * time.Hour)
				for range 16 {
					last := s.newPayment()
					s.store(last)
					payments = append(payments, last)
					s.skipWithWrongClocks(step)
					for _, retried := range payments { // The idempotency check fails a second copy.
						s.submitTo(s.waitForLeader(), retried).expectReason(fairlogv1.Reason_REASON_UNSPECIFIED, fairlogv1.Reason_KEY_EXPIRED)
					}
				}
				s.skipIdleTime(step)
				s.submitTo(s.getTenantLeader(), s.newPayment()).expectSuccess()
				s.submitTo(s.getTenantLeader(), payments[0]).expectReason(fairlogv1.Reason_KEY_EXPIRED)
			})
		})
	}
}

func TestClocksThatAreBehindAfterAnOutageRedateNoRecord(t *testing.T) {
	runScript(t, func(s *script) {
		s.stopAllNodesFor(3 * time.Hour)
		s.appendRecords(1)
		s.skipIdleTime(time.Hour)
		s.setAllClocks(-2 * time.Hour)
		s.skipWithWrongClocks(20 * time.Minute)
		result := s.readLog(nodeapi.ReadRequest{Offset: s.tenant.endOffset - 1})
		commitTime := result.Appends[0].CommitTime
		actual := time.Duration(result.TimeCuts.FindDate(commitTime) - commitTime)
		s.assertTrue(actual == 0, "correction of the date = %v, expected none", actual)
	})
}

// stopAllNodesFor causes an outage, which the elapsed clock does not count.
func (s *script) stopAllNodesFor(duration time.Duration) {
	for _, m := range s.machines {
		m.stopNode(false)
	}
	s.advance(time.Second) // A frame must not outlast the outage.
	s.idleTime += duration
	s.restartAllNodes()
}

// readLog returns the answer of the tenant's leader to request.
func (s *script) readLog(request nodeapi.ReadRequest) (result nodeapi.ReadResult) {
	isAnswered := false
	request.MaxBytes = 1 << 20
	s.sendRead(routeTo(s.getTenantLeader()), s.tenant, request, func(answer nodeapi.ReadResult, failure *fairlogv1.Failure) {
		s.assertTrue(failure == nil, "read failure = %v, expected none", failure)
		result, isAnswered = answer, true
	})
	s.waitFor("the read", func() bool { return isAnswered })
	return result
}

func TestFutureCommitTimesAreCorrected(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.groupCount = 2
	runScriptWith(t, sizes, func(s *script) {
		firstDate := s.tenant.appends[0].CommitTime
		s.setAllClocks(10 * yearDuration)
		s.restartAllNodes()
		s.appendRecords(1)
		s.skipIdleTime(11 * time.Minute)
		for _, disturb := range []func(){func() {}, s.restartAllNodes, func() { s.moveTenantTo(2) }} {
			s.advance(3 * time.Second)
			disturb()
			s.skipIdleTime(time.Hour)
			offset, sentTime := s.tenant.endOffset, s.getWallTime()
			s.appendRecords(1)
			result := s.readLog(nodeapi.ReadRequest{SinceTime: sentTime - int64(time.Second)})
			s.assertTrue(result.Offset == offset, "a read since the last append starts at %d, expected %d", result.Offset, offset)
			actual := time.Duration(result.TimeCuts.FindDate(result.Appends[0].CommitTime) - sentTime)
			s.assertTrue(actual.Abs() < time.Second, "error of the date = %v, expected under a second", actual)
			s.assertTrue(result.TimeCuts.FindDate(firstDate) == firstDate, "the date of the first append has changed")
		}
	})
}

func TestKeyOfATrimmedAppendOutlivesWrongClocks(t *testing.T) {
	runWithEachClockFault(t, func(s *script, injectFault func()) {
		injectFault()
		trimmed := s.newPayment()
		s.store(trimmed)
		s.trimAt(s.getTenantLeader(), s.tenant.endOffset).expectSuccess()
		s.setAllClocks(0)
		s.submitTo(s.getTenantLeader(), trimmed).expectSuccess() // The idempotency check fails a second copy.
	})
}

func TestClocksThatAreBehindTwiceAfterAnOutageReviveNoKey(t *testing.T) {
	for _, restartsNodes := range []bool{false, true} {
		t.Run(fmt.Sprint("restartsNodes=", restartsNodes), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.useTenantWithRetention()
				s.stopAllNodesFor(7 * dayDuration)
				s.setAllClocks(-2 * dayDuration)
				s.skipWithWrongClocks(time.Hour)
				old := s.newPayment()
				s.store(old)
				s.skipIdleTime(24 * time.Hour)
				faultDuration := 2 * time.Hour
				if restartsNodes { // The commit time of a retained record is then the only evidence of the right time.
					s.skipWithWrongClocks(50 * time.Minute)
					s.appendRecords(1)
					s.setAllClocks(-2 * dayDuration)
					s.restartAllNodes()
					faultDuration = 30 * time.Minute
				}
				s.setAllClocks(-2 * dayDuration)
				s.skipWithWrongClocks(faultDuration)
				s.submitTo(s.getTenantLeader(), old).expectSuccess() // The idempotency check fails a second copy.
				s.skipIdleTime(time.Hour)
				s.expectOnlyOldKeyExpired(old)
			})
		})
	}
}

func TestClocksThatAreBehindFromAnOutageUntilAnExpiryReviveNoKey(t *testing.T) {
	runScript(t, func(s *script) {
		s.useTenantWithRetention()
		s.setAllClocks(-2 * dayDuration)
		s.stopAllNodesFor(7 * dayDuration)
		old := s.newPayment()
		s.store(old)
		s.skipWithWrongClocks(26 * time.Hour)
		s.expectSecondCopy("clocks-behind-twice-store-key-again", old)
	})
}

// A start applies no entry whose commit the WAL does not record, such as the last one.
func TestReplayedEntryRefutesASlowClockBeforeTheFirstElection(t *testing.T) {
	runScript(t, func(s *script) {
		s.skipIdleTime(3 * time.Hour)
		s.appendRecords(1)
		s.advance(20 * time.Millisecond)
		for _, m := range s.machines {
			m.stopNode(false)
		}
		s.b.clockOffset = -2 * time.Hour
		s.a.restartNode()
		s.b.restartNode()
		for range 3000 {
			s.advance(time.Millisecond)
			for _, m := range []*machine{s.a, s.b} {
				if engine := m.process.engine; engine.HasClusterTime() {
					actual := time.Duration(engine.GetClusterTime().UnixNano() - s.getWallTime())
					s.assertTrue(actual.Abs() < time.Second, "error of the time at node %d = %v, expected under a second", m.id, actual)
				}
			}
		}
		s.expectRightCommitTime()
	})
}
