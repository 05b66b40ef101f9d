package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
)

const paymentInterval = 2 * time.Millisecond

// runLoadScript uses the smallest disk that the workloads model, 100 MB/s.
func runLoadScript(t *testing.T, body func(s *script)) { runLoadScriptAt(t, 100e6, body) }

func runLoadScriptAt(t *testing.T, diskBandwidth float64, body func(s *script)) {
	if testing.Short() {
		t.Skip("simulates saturated disks")
	}
	sizes := makeScriptSettings()
	sizes.diskBandwidth, sizes.storage.SegmentBytes = diskBandwidth, 8<<20
	runScriptWith(t, sizes, body)
}

// runLatencyScript also uses a disk of 30 MB/s, on which the latency target can be missed.
func runLatencyScript(t *testing.T, body func(s *script)) {
	t.Run("100 MBps", func(t *testing.T) { runLoadScript(t, body) })
	t.Run("30 MBps", func(t *testing.T) {
		runLoadScriptAt(t, 30e6, func(s *script) {
			s.latencyBugSlug = "slow-device-misses-latency"
			body(s)
		})
	})
}

func TestPaymentsStayFastBesideASlowReplicaAFloodAndImports(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			runLatencyScript(t, func(s *script) {
				imports, flood := s.startImports(8), s.startWriters(100, 1, 32000)
				payments := s.startPayments(paymentInterval)
				s.advance(500 * time.Millisecond)
				imports.storedBytes, flood.storedBytes = 0, 0
				map[string]*machine{"leader": s.a, "follower": s.b}[role].disk.syncDelay = 150 * time.Millisecond
				s.expectLatency(payments, 2*time.Second)
				s.assertTrue(imports.storedBytes > 0 && flood.storedBytes > 0, "imports stored %d bytes and the flood %d", imports.storedBytes, flood.storedBytes)
			})
		})
	}
}

func TestLeaderHandsOffWhenItsDiskFallsBehindWithoutASlowFlush(t *testing.T) {
	runLoadScript(t, func(s *script) {
		s.startPayments(paymentInterval)
		// A record of copied data, which replay ignores, stands for the entries of other leaders at 200 MB/s.
		otherEntries := append([]byte{5}, make([]byte, 200_000)...)
		for range 800 {
			s.a.process.store.WAL.Append(otherEntries)
			s.advance(time.Millisecond)
		}
		s.assertTrue(s.waitForLeader() != s.a, "the node still leads with the WAL at %+v", s.a.process.store.WAL.GetHealth())
	})
}

func TestLeaderChangeDuringAnImportWithSlowDisksKeepsInFlightBytesBounded(t *testing.T) {
	runLoadScript(t, func(s *script) {
		imports := s.startImports(16)
		s.advance(time.Second)
		for _, m := range s.machines {
			m.disk.syncDelay = 150 * time.Millisecond
		}
		// 16 MiB are offered. A credit that returned with the leadership would release them at each change.
		const maxBytes = 2 << 20
		for range 4 {
			leader := s.waitForLeader()
			peak := s.runMeasured(time.Second)
			leader.setIsolated(true)
			electionPeak := s.runMeasured(2 * time.Second)
			s.waitForLeader(leader)
			leader.setIsolated(false)
			s.assertTrue(max(peak.UnsyncedBytes, peak.UnappliedBytes, electionPeak.UnsyncedBytes, electionPeak.UnappliedBytes) < maxBytes,
				"peaks = %+v and %+v, expected less than %d bytes unsynced and unapplied", peak, electionPeak, maxBytes)
		}
		s.assertTrue(imports.storedBytes > 0, "no import was stored")
	})
}

func TestFollowerThatNeverAdvancesCostsNoRateLatencyOrMemory(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		cause         string
		diskBandwidth float64
	}{{"stalled disk", 30e6}, {"stalled disk", 100e6}, {"lost appends", 30e6}, {"lost appends", 100e6}} {
		t.Run(fmt.Sprint(test.cause, " at ", test.diskBandwidth/1e6, " MBps"), func(t *testing.T) {
			runLoadScriptAt(t, test.diskBandwidth, func(s *script) {
				payments, imports := s.startPayments(paymentInterval), s.startImports(2)
				s.advance(time.Second)
				if test.cause == "stalled disk" {
					s.b.disk.isStalled = true
				} else {
					s.getLink(s.a.id, s.b.id).dropsFrame = func(class transport.Class, _ []byte) bool { return class != transport.Control }
				}
				s.expectLatency(payments, 2*time.Second)
				imports.storedBytes = 0
				peak := s.runMeasured(time.Second)
				s.t.Logf("peak = %+v, imported bytes in the last second = %d", peak, imports.storedBytes)
				s.assertTrue(imports.storedBytes > 5<<20, "imported bytes in the last second = %d, expected more than 5 MiB", imports.storedBytes)
				s.assertTrue(peak.UnappliedBytes < 4<<20 && peak.UnsyncedBytes < 50<<20, "peak = %+v, expected at most the send window", peak)
			})
		})
	}
}

func TestNodeThatReturnsAfterMinutesCatchesUpBeforeItLeads(t *testing.T) {
	runLatencyScript(t, func(s *script) {
		payments := s.startPayments(2 * paymentInterval)
		s.c.stopNode(false)
		s.advance(2 * time.Minute)
		s.startImports(2)
		s.advance(time.Second)
		missedIndex := s.a.getReplicaReport().AppliedIndex
		s.c.restartNode()
		s.repeat(10*time.Millisecond, func() {
			if s.workload.isRunning {
				report := s.c.getReplicaReport()
				isActive := report.Role == "leader" || s.c.process.engine.GetReport().Ready
				s.assertTrue(!isActive || report.AppliedIndex >= missedIndex, "the node is ready or leads at index %d, below %d", report.AppliedIndex, missedIndex)
			}
		})
		for deadline := s.now + stepTimeout; s.c.getReplicaReport().AppliedIndex+100 < s.waitForLeader().getReplicaReport().AppliedIndex; {
			s.assertTrue(s.now < deadline, "the catch-up has not ended\n%s", s.describeCluster())
			s.expectLatency(payments, time.Second)
		}
	})
}

func TestImportsThatSaturateALinkCauseNoElection(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.linkBandwidth = 5e6
	runScriptWith(t, sizes, func(s *script) {
		imports, term := s.startImports(32), s.a.getReplicaReport().Term
		sentBytes := 0
		s.getLink(s.a.id, s.b.id).dropsFrame = func(_ transport.Class, frame []byte) bool {
			sentBytes += len(frame)
			return false
		}
		s.advance(6 * time.Second)
		s.assertTrue(sentBytes > 20e6 && imports.storedBytes > 10e6,
			"%d bytes were sent and %d stored, expected 20 and 10 of the link's 30 MB", sentBytes, imports.storedBytes)
		s.assertTrue(s.a.getReplicaReport().Term == term, "term = %d, expected %d", s.a.getReplicaReport().Term, term)
	})
}

func TestTailsThatNeverReadHoldNoMemory(t *testing.T) {
	runScript(t, func(s *script) {
		p, notifiedCount := s.a.process, 0
		p.Post(func() {
			for range 1000 {
				p.startSubscription(s.tenant, nodeapi.SubscribeRequest{LogEpoch: p.getLogEpoch(s.tenant), Offset: s.tenant.endOffset}, 1, func() { notifiedCount++ })
			}
		})
		s.advance(time.Millisecond)
		s.assertTrue(p.engine.Audit().WatcherCount == 1000, "audit = %+v, expected 1000 watchers", p.engine.Audit())
		s.appendRecords(100)
		s.waitForRest()
		s.assertTrue(notifiedCount == 1000 && p.engine.Audit().WatcherCount == 0, "notifiedCount = %d, audit = %+v", notifiedCount, p.engine.Audit())
	})
}

// The read check verifies that each result is the committed appends from the requested offset, within MaxBytes.
func TestReadsAtTheTrimEdgeAndTheSizeLimitSkipNoRecord(t *testing.T) {
	runScript(t, func(s *script) {
		for range 60 {
			s.store(s.newWrite(s.tenant, 3, 3000))
		}
		s.advance(5 * time.Second)
		for index, stored := range s.tenant.appends[:len(s.tenant.appends)-2] {
			sizeBytes := int(s.tenant.appends[index+2].FirstByte - stored.FirstByte)
			for _, maxBytes := range []int{1, sizeBytes - 1, sizeBytes, sizeBytes + 1} {
				s.readFrom(s.a, nodeapi.ReadRequest{Offset: stored.GetEndOffset() - 1, MaxBytes: maxBytes}).expectSuccess()
			}
			trim := s.trimAt(s.a, stored.GetEndOffset())
			s.advance(time.Duration(index) * 50 * time.Microsecond)
			edge := nodeapi.ReadRequest{Offset: stored.FirstOffset, MaxBytes: 20000, Tailing: true}
			s.readFrom(s.a, edge).expectReason(fairlogv1.Reason_REASON_UNSPECIFIED, fairlogv1.Reason_OFFSET_TRIMMED)
			trim.expectSuccess()
			s.readFrom(s.a, edge).expectReason(fairlogv1.Reason_OFFSET_TRIMMED)
		}
	})
}

// Each subscription compares what it receives with the model.
func TestSubscriptionDeliversEachAppendUntilItsLeaderIsReplaced(t *testing.T) {
	runScript(t, func(s *script) {
		p, isEnded, live := s.a.process, false, (*subscription)(nil)
		p.Post(func() {
			request := nodeapi.SubscribeRequest{LogEpoch: p.getLogEpoch(s.tenant), Offset: s.tenant.endOffset}
			live = p.startSubscription(s.tenant, request, math.MaxInt, func() { isEnded = true })
		})
		for range 20 {
			s.store(s.newWrite(s.tenant, 3, 3000))
		}
		committedOffset := s.tenant.endOffset
		s.assertTrue(live.offset == committedOffset && !isEnded, "offset = %d and isEnded = %t, expected %d and false", live.offset, isEnded, committedOffset)
		s.a.setIsolated(true)
		s.waitFor("the subscription's end", func() bool { return isEnded })
		s.assertTrue(live.offset == committedOffset, "offset at the replaced leader = %d, expected %d", live.offset, committedOffset)
	})
}
