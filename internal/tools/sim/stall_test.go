package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
)

func (s *script) cutLinks(first, second *machine) {
	s.getLink(first.id, second.id).isCut, s.getLink(second.id, first.id).isCut = true, true
}

// expectSuccessorWithin checks that a successor of node a stores a payment within timeout.
func (s *script) expectSuccessorWithin(timeout time.Duration) {
	startedAt := s.now
	s.submitTo(s.waitForLeader(s.a), s.newPayment()).expectSuccess()
	s.assertTrue(s.now-startedAt < timeout, "the outage lasted %v, expected less than %v", s.now-startedAt, timeout)
}

func TestFollowersReplaceALeaderThatCannotCommit(t *testing.T) {
	t.Parallel()
	for name, startFault := range map[string]func(s *script){
		"stalled fsync and a cut link": func(s *script) {
			s.a.disk.isSyncStalled = true
			s.cutLinks(s.a, s.c)
		},
		"large frames are lost": func(s *script) {
			for _, other := range s.machines {
				s.getLink(s.a.id, other.id).dropsFrame = func(_ transport.Class, frame []byte) bool { return len(frame) > 900 }
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				startFault(s)
				s.submitTo(s.a, s.newPayment())
				s.expectSuccessorWithin(3 * time.Second)
			})
		})
	}
}

func TestLeaderThatCannotCommitStaysIfTheOthersCouldNotEither(t *testing.T) {
	t.Parallel()
	for name, startFault := range map[string]func(s *script){
		"both followers stall": func(s *script) { s.b.disk.isSyncStalled, s.c.disk.isSyncStalled = true, true },
		"one follower stalls":  func(s *script) { s.a.disk.isSyncStalled, s.c.disk.isSyncStalled = true, true },
		"one follower is down": func(s *script) { s.a.disk.isSyncStalled = true; s.c.stopNode(false) },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				startFault(s)
				s.submitTo(s.a, s.newPayment())
				s.advance(6 * time.Second)
				s.assertTrue(s.findLeader(scriptGroupID) == s.a, "node %d no longer leads", s.a.id)
				s.readFrom(s.a, nodeapi.ReadRequest{Offset: 3}).expectSuccess()
			})
		})
	}
}

func TestLeaderWithAStalledReadIsReplaced(t *testing.T) {
	t.Parallel()
	for hasCutLink, timeout := range map[bool]time.Duration{false: time.Second, true: 3 * time.Second} {
		t.Run(fmt.Sprint("cut link ", hasCutLink), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.advance(3 * time.Second)
				s.a.stopNode(false) // The restart empties its caches.
				s.a.restartNode()
				s.advance(2 * time.Second)
				s.moveLeader(s.a)
				if s.a.disk.isReadStalled = true; hasCutLink {
					s.cutLinks(s.a, s.c)
				}
				s.readFrom(s.a, nodeapi.ReadRequest{})
				s.expectSuccessorWithin(timeout)
				disk := s.a.process.engine.GetReport().Disk
				s.assertTrue(disk.Slow && disk.StalledReadAgeMs > 0, "disk report = %v, expected a stalled read", disk)
			})
		})
	}
}

func TestFollowerCatchesUpAtOnceIfCommitsWaitForASlowDisk(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			runLoadScript(t, func(s *script) {
				payments := &load{}
				s.workload.isRunning = true
				s.repeat(paymentInterval, func() {
					if s.workload.isRunning {
						s.sendLoadWrite(payments, s.newWrite(s.tenant, 1, 16_000), func() {})
					}
				})
				s.advance(time.Second)
				s.c.stopNode(false)
				s.advance(2 * time.Second)
				// The longer path looks like a queue, so spare entries get the least link window.
				s.getLink(s.a.id, s.c.id).extraDelay, s.getLink(s.b.id, s.c.id).extraDelay = 8*time.Millisecond, 8*time.Millisecond
				map[string]*machine{"leader": s.a, "follower": s.b}[role].disk.syncDelay = 150 * time.Millisecond
				s.c.restartNode()
				s.advance(time.Second)
				s.expectLatency(payments, 2*time.Second)
			})
		})
	}
}

func TestTargetOfATransferWinsOnUniformlySlowDisks(t *testing.T) {
	t.Parallel()
	for _, syncDelay := range []time.Duration{400 * time.Millisecond, 600 * time.Millisecond, 750 * time.Millisecond} {
		t.Run(syncDelay.String(), func(t *testing.T) {
			runScript(t, func(s *script) {
				for _, m := range s.machines {
					m.disk.syncDelay = syncDelay
				}
				s.startPayments(10 * time.Millisecond)
				for _, target := range []*machine{s.b, s.c, s.a, s.c, s.b, s.a} {
					s.advance(5 * time.Second)
					leader := s.waitForLeader()
					term := leader.getReplicaReport().Term
					s.transferLeader(leader, scriptGroupID, target.id)
					actual := s.waitForLeader(leader)
					actualTerm := actual.getReplicaReport().Term
					s.assertTrue(actual == target && actualTerm == term+1, "node %d leads term %d, expected node %d and %d", actual.id, actualTerm, target.id, term+1)
				}
			})
		})
	}
}
