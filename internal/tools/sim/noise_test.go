package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// repeatRandomly calls change at exponentially distributed intervals, while the workload runs.
func (s *script) repeatRandomly(meanInterval time.Duration, change func()) {
	s.after(s.drawExponential(meanInterval), func() {
		if s.workload.isRunning {
			change()
			s.repeatRandomly(meanInterval, change)
		}
	})
}

func (s *script) drawExponential(mean time.Duration) time.Duration {
	return time.Duration(s.random.ExpFloat64() * float64(mean))
}

// startHostNoise models a host with steal time: a varying delay in what m sends, and pauses of its process.
func (s *script) startHostNoise(m *machine, meanDelay time.Duration) {
	s.repeatRandomly(100*time.Millisecond, func() { s.delayLinks(m, s.drawExponential(meanDelay)) })
	s.repeatRandomly(300*time.Millisecond, func() {
		m.process.isPaused = true
		s.after(min(s.drawExponential(4*meanDelay), 100*time.Millisecond), m.process.resumeLoop)
	})
}

// findMaxLag returns the largest difference between the applied indexes of two replicas of the script's group.
func (s *script) findMaxLag() uint64 {
	a, b, c := s.a.getReplicaReport().AppliedIndex, s.b.getReplicaReport().AppliedIndex, s.c.getReplicaReport().AppliedIndex
	return max(a, b, c) - min(a, b, c)
}

// All hosts are noisy, node b has the worse disk, and node a then turns slow.
func TestNoisyMachinesCopyNoSnapshotAndLeadFromBothHealthyZones(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates 900 MB of writes")
	}
	const maxLagCount = 200 // About 2 s.
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.networkDelay, sizes.diskBandwidth = 8, time.Millisecond, 400e6
	sizes.storage.SegmentBytes, sizes.storage.CheckpointInterval = 8<<20, 0
	runScriptWith(t, sizes, func(s *script) {
		s.workload.isRunning = true
		var payers []*tenant
		for groupID := range uint32(sizes.groupCount) {
			payers = append(payers, s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: groupID + 1, RetentionAge: durationpb.New(3 * time.Second)}))
		}
		s.repeat(time.Millisecond, func() {
			if s.workload.isRunning {
				s.sendLoadWrite(&load{}, s.newWrite(drawElement(s.random, payers...), 1, 30_000), func() {})
			}
		})
		for _, m := range s.listMachines() {
			s.startHostNoise(m, 8*time.Millisecond)
		}
		s.repeatRandomly(700*time.Millisecond, func() { s.b.disk.syncDelay = s.drawExponential(25 * time.Millisecond) })
		s.advance(10 * time.Second)
		s.a.disk.syncDelay = 150 * time.Millisecond
		s.advance(10 * time.Second)
		s.assertTrue(min(s.b.countLeaderships(), s.c.countLeaderships()) >= sizes.groupCount/4, "nodes b and c lead %d and %d groups, expected at least %d each",
			s.b.countLeaderships(), s.c.countLeaderships(), sizes.groupCount/4)
		for range 20 {
			s.advance(500 * time.Millisecond)
			actual := s.findMaxLag()
			s.assertTrue(actual < maxLagCount, "a replica lags by %d entries, expected under %d", actual, maxLagCount)
		}
		s.assertTrue(s.counts[copiedSnapshotLog] == 0, "snapshot count = %d, expected 0", s.counts[copiedSnapshotLog])
	})
}
