package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
)

// findThrottleMessage returns the message of any node's backlog_throttling, or "".
func (s *script) findThrottleMessage() string {
	for _, m := range s.listMachines() {
		if m.process == nil {
			continue
		}
		problems := m.process.engine.GetReport().Problems
		if index := slices.IndexFunc(problems, func(p *fairlogv1.Problem) bool { return p.Kind == "backlog_throttling" }); index >= 0 {
			return problems[index].Message
		}
	}
	return ""
}

// startEstablishedFloods starts closed loops that nothing holds back, so their shares grow with their rates.
func (s *script) startEstablishedFloods(tenantCount int) *load {
	s.addTenant(&fairlogv1.CreateTenantRequest{Weight: 1000}) // It keeps their guaranteed rates small.
	floods := &load{}
	s.workload.isRunning = true
	for range tenantCount {
		flooder := s.addTenant(&fairlogv1.CreateTenantRequest{})
		var sendNext func()
		sendNext = func() {
			if s.workload.isRunning && !floods.isStopped {
				s.sendLoadWrite(floods, s.newWrite(flooder, 1, 30_000), sendNext)
			}
		}
		sendNext()
	}
	return floods
}

// expectThrottledBacklogToShrink waits until the backlog is 20 MiB below its peak, and checks that the status names cause.
func (s *script) expectThrottledBacklogToShrink(getBacklogBytes func() uint64, cause string) {
	var peakBytes uint64
	for deadline := s.now + time.Minute; getBacklogBytes()+20<<20 > peakBytes; s.advance(time.Second) {
		peakBytes = max(peakBytes, getBacklogBytes())
		s.assertTrue(s.now < deadline, "backlog after a minute = %d bytes, expected 20 MiB less than its peak of %d", getBacklogBytes(), peakBytes)
	}
	message := s.findThrottleMessage()
	s.assertTrue(strings.Contains(message, cause), "message of backlog_throttling = %q, expected it to contain %q", message, cause)
}

func runThrottleScript(t *testing.T, body func(s *script)) {
	if testing.Short() {
		t.Skip("simulates lasting floods")
	}
	sizes := makeScriptSettings()
	sizes.archive = archiver.Options{Interval: 250 * time.Millisecond, MemoryBytes: 32 << 20}
	sizes.networkDelay, sizes.shardCounts = 1500*time.Microsecond, []int{1}
	runScriptWith(t, sizes, func(s *script) {
		s.waitForArchive()
		body(s)
	})
}

// The floods write 16 MB/s, and the uploads read about 6.
func TestFloodsWithinTheirSharesAreThrottledUntilTheArchiveGains(t *testing.T) {
	runThrottleScript(t, func(s *script) {
		floods, payments := s.startEstablishedFloods(3), s.startPayments(100*time.Millisecond)
		s.settings.diskReadTime = 20 * time.Millisecond
		s.expectThrottledBacklogToShrink(s.sumUnarchivedBytes, "its archive")
		s.assertTrue(slices.Max(payments.latencies) < 20*time.Millisecond, "slowest payment = %v, expected under 20 ms", slices.Max(payments.latencies))
		floods.isStopped, s.settings.diskReadTime = true, 0
		s.advance(20 * time.Second)
		s.assertTrue(s.findThrottleMessage() == "", "message of backlog_throttling = %q, expected none", s.findThrottleMessage())
	})
}

func TestBacklogThatFewerAppendsWouldNotEndStartsNoThrottle(t *testing.T) {
	t.Parallel()
	for name, startFault := range map[string]func(s *script){
		"dead bucket":      func(s *script) { s.bucket.isDown = true },
		"slow bucket":      func(s *script) { s.bucket.putDelay = 5 * time.Second },
		"dead node":        func(s *script) { s.c.stopNode(false) },
		"stalled follower": func(s *script) { s.c.disk.isStalled = true },
	} {
		t.Run(name, func(t *testing.T) {
			runThrottleScript(t, func(s *script) {
				s.startEstablishedFloods(1)
				startFault(s)
				for range 12 {
					s.advance(time.Second)
					s.assertTrue(s.findThrottleMessage() == "", "message of backlog_throttling = %q, expected none", s.findThrottleMessage())
				}
				s.bucket.isDown, s.bucket.putDelay, s.c.disk.isStalled = false, 0, false
			})
		})
	}
}

// lowerMaxFormatVersion makes a status claim format version 4, in place. It drops no frame.
func lowerMaxFormatVersion(class transport.Class, frame []byte) bool {
	if envelope := (&peerpb.Envelope{}); class == transport.Control && envelope.UnmarshalVT(frame[1:]) == nil && envelope.GetStatus() != nil {
		envelope.GetStatus().MaxFormatVersion = metadata.FormatVersion4
		encoded, _ := envelope.MarshalVT()
		copy(frame[1:], encoded)
	}
	return false
}

// A follower of format version 4 gets its entries in order, so the source must read them faster than they are written.
func TestTenantsWithinTheirSharesAreThrottledUntilACatchUpGains(t *testing.T) {
	runLimitedDiskScript(t, limitedDisks{groupCount: 1, shardCount: 1, bandwidth: 40e6, readsPerSecond: 25}, func(s *script) {
		s.addTenant(&fairlogv1.CreateTenantRequest{Weight: 1000})
		s.startSpreadPayments(9e6, 16_000, 30*time.Second)
		s.getLink(s.c.id, s.a.id).dropsFrame = lowerMaxFormatVersion
		s.restartAfterOutage(4 * time.Second)
		s.advance(time.Second)
		s.expectThrottledBacklogToShrink(s.measureLag, "catches up")
		s.getLink(s.c.id, s.a.id).dropsFrame = nil
	})
}
