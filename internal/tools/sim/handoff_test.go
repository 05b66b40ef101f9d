package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func TestTransferFailsIfTheLeaderOnlyLosesItsQuorum(t *testing.T) {
	runScript(t, func(s *script) {
		s.a.setIsolated(true)
		s.b.process.isPaused = true
		s.advance(100 * time.Millisecond)
		result, p := &answer{script: s}, s.a.process
		owner := p.engine.FindShard(scriptGroupID)
		owner.GetLoop().Post(func() { owner.TransferLeader(scriptGroupID, s.b.id, result.setResult) })
		result.expectReason(fairlogv1.Reason_TIMEOUT)
		s.b.process.resumeLoop()
	})
}

func TestRequiredTransfersEndOnUniformlySlowDisks(t *testing.T) {
	t.Parallel()
	for _, syncDelay := range []time.Duration{25 * time.Millisecond, 150 * time.Millisecond, 400 * time.Millisecond} {
		runCase := func(name string, body func(s *script)) {
			t.Run(fmt.Sprint(name, " at ", syncDelay), func(t *testing.T) {
				runScript(t, func(s *script) {
					added := s.addNode(s.a.zone)
					s.waitFor("the registration", func() bool { return s.metadata.GetNode(added.id).GetDiskId() != 0 })
					for _, m := range s.machines {
						m.disk.syncDelay = syncDelay
					}
					s.startPayments(10 * time.Millisecond)
					s.advance(5 * time.Second)
					s.assertTrue(s.waitForLeader() == s.a, "the leader changed although all disks are equally slow")
					body(s)
					s.expectNoLostLeadership(s.a)
				})
			})
		}
		runCase("drain", func(s *script) {
			s.drainNode(s.a)
			s.advance(50 * syncDelay)
			s.waitFor("the end of the drain", func() bool { return !s.a.hasAnyMember() })
		})
		runCase("manual transfer", func(s *script) {
			result, p := &answer{script: s}, s.a.process
			owner := p.engine.FindShard(scriptGroupID)
			owner.GetLoop().Post(func() { owner.TransferLeader(scriptGroupID, s.b.id, result.setResult) })
			successor := s.waitForLeader(s.a)
			// Beyond this, the call times out first, and two fsyncs exceed the election timeout, so any voter can win.
			if syncDelay <= 150*time.Millisecond {
				result.expectSuccess()
				s.assertTrue(successor == s.b, "leader = node %d, expected node %d", successor.id, s.b.id)
			}
		})
		runCase("shutdown", func(s *script) {
			isDone, p := false, s.a.process
			p.Post(func() { p.engine.Shutdown(func() { isDone = true }) })
			s.waitFor("the shutdown", func() bool { return isDone })
			s.assertTrue(p.engine.GetLeader(scriptGroupID) != s.a.id, "the node still leads after its shutdown")
			s.after(0, func() { p.crash(false) })
		})
	}
}

// expectNoLostLeadership checks that m has answered no append with an unknown outcome because of a leader change.
func (s *script) expectNoLostLeadership(m *machine) {
	counts := m.process.engine.GetReport().RefusalCounts
	s.assertTrue(counts[fairlogv1.Reason_LEADERSHIP_LOST.String()] == 0, "refusal counts = %v, expected no LEADERSHIP_LOST", counts)
}

func TestHandoffFromASlowDiskLeavesNoUnknownOutcome(t *testing.T) {
	t.Parallel()
	for _, followerDelay := range []time.Duration{0, 160 * time.Millisecond} {
		t.Run(fmt.Sprint("one follower at ", followerDelay), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.c.disk.syncDelay = followerDelay
				s.startPayments(paymentInterval)
				s.advance(time.Second)
				s.a.disk.isSyncStalled = true
				startedAt := s.now
				s.assertTrue(s.waitForLeader(s.a) == s.b || followerDelay == 0, "the slower follower leads")
				s.t.Logf("handoff after %v", s.now-startedAt)
				s.advance(time.Second)
				s.expectNoLostLeadership(s.a)
			})
		})
	}
}

// The outage lasts from the power loss until a new leader has stored an append.
func TestOutageAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	// A leader is steady if it was under load in all of the last 1.6 s. Any other is given more time.
	type condition struct{ resetsConnections, isSteady bool }
	for test, maxOutage := range map[condition]time.Duration{
		{resetsConnections: true}: 200 * time.Millisecond, {isSteady: true}: 300 * time.Millisecond, {}: 800 * time.Millisecond,
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			sizes := makeScriptSettings()
			sizes.networkDelay, sizes.syncTime = 2*time.Millisecond, 4*time.Millisecond
			runScriptWith(t, sizes, func(s *script) {
				s.startPayments(10 * time.Millisecond)
				var outages []time.Duration
				for range 60 {
					s.advance(s.drawDuration(time.Second, 2*time.Second))
					leader := s.waitForLeader()
					for previous := (*machine)(nil); test.isSteady && leader != previous; previous, leader = leader, s.waitForLeader() {
						s.advance(1700 * time.Millisecond)
					}
					s.getLink(leader.id, drawElement(s.random, s.machines...).id).isCut = true // The logs may differ.
					s.advance(15 * time.Millisecond)
					leader.networkInterface = networkInterface{resetsConnections: test.resetsConnections}
					leader.stopNode(true)
					lostAt := s.now
					s.submitTo(s.waitForLeader(leader), s.newPayment()).expectSuccess()
					outages = append(outages, s.now-lostAt)
					s.healFaults()
				}
				slices.Sort(outages)
				s.t.Logf("median outage = %v, longest = %v", outages[len(outages)/2], slices.Max(outages))
				s.assertTrue(slices.Max(outages) < maxOutage, "outages = %v, expected each below %v", outages, maxOutage)
			})
		})
	}
}

func TestIsolatedLeaderReleasesItsClientsWithinAnElectionTimeout(t *testing.T) {
	runScript(t, func(s *script) {
		for range 10 {
			s.advance(s.drawDuration(time.Second, 2*time.Second))
			leader, isolatedAt := s.waitForLeader(), s.now
			leader.setIsolated(true)
			s.submitTo(leader, s.newPayment()).expectReason(fairlogv1.Reason_LEADERSHIP_LOST)
			s.assertTrue(s.now-isolatedAt < 550*time.Millisecond, "the answer took %v, expected under 550ms", s.now-isolatedAt)
			s.healNetwork()
		}
	})
}

// The leader's link carries 1.5 copies of the payments, of which the quorum needs one.
func TestQuorumTrafficGoesFirstOnASaturatedLink(t *testing.T) {
	t.Parallel()
	const paymentBytes, egressBandwidth = 16_000, 12e6
	runCase := func(name string, body func(s *script, payments *load)) {
		t.Run(name, func(t *testing.T) {
			runLoadScript(t, func(s *script) {
				payments := &load{}
				s.workload.isRunning = true
				s.repeat(paymentInterval, func() {
					if s.workload.isRunning {
						s.sendLoadWrite(payments, s.newWrite(s.tenant, 1, paymentBytes), func() {})
					}
				})
				body(s, payments)
				s.a.egressBandwidth = 0
			})
		})
	}
	runCase("slow replica", func(s *script, payments *load) {
		s.c.disk.syncDelay = 150 * time.Millisecond
		s.advance(time.Second)
		s.a.egressBandwidth = egressBandwidth
		s.advance(time.Second)
		appliedIndex, leaderIndex := s.c.getReplicaReport().AppliedIndex, s.a.getReplicaReport().AppliedIndex
		s.expectLatency(payments, 3*time.Second)
		appliedCount := s.c.getReplicaReport().AppliedIndex - appliedIndex
		leaderCount := s.a.getReplicaReport().AppliedIndex - leaderIndex
		s.t.Logf("the slow replica applied %d of %d entries", appliedCount, leaderCount)
		s.assertTrue(appliedCount > leaderCount/3, "the slow replica applied %d entries, expected half of %d", appliedCount, leaderCount)
	})
	runCase("a brief stall leaves no replica behind", func(s *script, _ *load) {
		s.advance(2 * time.Second)
		s.getLink(s.a.id, s.c.id).extraDelay = 10 * time.Millisecond // It looks like a queue.
		s.getLink(s.a.id, s.b.id).extraDelay = 10 * time.Millisecond
		s.c.disk.syncDelay = 30 * time.Millisecond
		s.after(50*time.Millisecond, func() { s.c.disk.syncDelay = 0 })
		for range 50 {
			s.advance(10 * time.Millisecond)
			for _, progress := range s.a.getReplicaReport().Progress {
				s.assertTrue(!progress.Lagging, "node %d lags", progress.NodeId)
			}
		}
	})
	runCase("snapshot", func(s *script, payments *load) {
		s.advance(time.Second)
		s.a.egressBandwidth = 2 * egressBandwidth
		s.c.eraseDisk()
		s.c.restartNode()
		s.expectLatency(payments, 3*time.Second)
		s.waitFor("the refill", func() bool { return !s.c.hasLostData() })
	})
	runCase("catch-up", func(s *script, payments *load) {
		s.c.stopNode(false)
		s.a.egressBandwidth = 2 * egressBandwidth
		s.advance(2 * time.Second)
		s.c.restartNode()
		s.expectLatency(payments, 4*time.Second)
		lagCount := s.a.getReplicaReport().AppliedIndex - s.c.getReplicaReport().AppliedIndex
		s.assertTrue(lagCount < 100, "the replica is %d entries behind, expected it to have caught up", lagCount)
	})
}

// Node c leads the payments, and follows a group that writes twice what c's link carries.
func TestSpareEntriesDoNotFillTheLinkOfAnotherLeader(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.storage.SegmentBytes = 2, 8<<20
	runScriptWith(t, sizes, func(s *script) {
		busyTenant := s.addTenant(&fairlogv1.CreateTenantRequest{Name: "busy", GroupId: 2})
		s.waitFor("node a to lead group 2", func() bool {
			leaderID := s.a.process.engine.GetLeader(2)
			if leaderID != 0 && leaderID != s.a.id {
				s.transferLeader(s.getMachine(leaderID), 2, s.a.id)
			}
			return leaderID == s.a.id
		})
		s.moveLeader(s.c)
		payments := s.startPayments(paymentInterval)
		s.repeat(paymentInterval, func() {
			if s.workload.isRunning {
				s.sendLoadWrite(&load{}, s.newWrite(busyTenant, 1, 32_000), func() {})
			}
		})
		s.advance(time.Second)
		s.c.ingressBandwidth = 8e6
		s.advance(time.Second)
		s.expectLatency(payments, 2*time.Second)
		s.assertTrue(s.waitForLeader() == s.c, "node %d leads, expected node %d", s.waitForLeader().id, s.c.id)
		s.c.ingressBandwidth = 0
	})
}
