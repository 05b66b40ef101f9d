package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func TestFollowerGetsNoSnapshotOfUnsortedRecords(t *testing.T) {
	runScript(t, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{RetentionAge: durationpb.New(15 * time.Second)})
		s.startPayments(500 * time.Microsecond)
		s.advance(3 * time.Second)
		s.c.stopNode(false)
		s.advance(10 * time.Second)
		missedIndex := s.a.getReplicaReport().AppliedIndex
		s.c.restartNode()
		s.waitFor("the catch-up", func() bool { return s.c.getReplicaReport().AppliedIndex >= missedIndex })
		s.assertTrue(s.counts[scatteredReplayLog] == 0, "abandoned replay count = %d, expected 0", s.counts[scatteredReplayLog])
	})
}

// The rates are a fifth of 10,000 appends/s and of the reads that the WAL leaves of 3,000 IOPS. The entries of a group
// are 32 KB apart on average, as with 32 groups and records of 1 KB.
func TestFollowerCatchesUpFromDisksWithFewReadsPerSecond(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("simulates saturated disks")
	}
	const outageDuration, catchUpTimeout = 20 * time.Second, 30 * time.Second
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.diskBandwidth, sizes.diskReadTime = 8, 125e6, time.Second/400
	sizes.storage.SegmentBytes, sizes.storage.CheckpointInterval, sizes.storage.Logs.CacheBytes = 8<<20, 0, 128<<20
	for _, retentionAge := range []time.Duration{time.Hour, 15 * time.Second} {
		t.Run(retentionAge.String(), func(t *testing.T) {
			runScriptWith(t, sizes, func(s *script) {
				s.workload.isRunning = true
				var writers []*tenant
				for groupID := range uint32(sizes.groupCount) {
					writers = append(writers, s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: groupID + 1, RetentionAge: durationpb.New(retentionAge)}))
				}
				s.repeat(500*time.Microsecond, func() {
					if s.workload.isRunning {
						s.sendLoadWrite(&load{}, s.newWrite(drawElement(s.random, writers...), 1, 4000), func() {})
					}
				})
				s.advance(2 * time.Second)
				s.c.stopNode(false)
				s.advance(outageDuration)
				s.c.restartNode()
				startTime := s.now
				s.advance(time.Second)
				for s.now-startTime < catchUpTimeout && !s.c.process.engine.GetReport().Ready {
					s.advance(time.Second)
				}
				s.settings.diskReadTime = 0 // The final checks read every record.
				s.t.Logf("catch-up time = %v", s.now-startTime)
				s.assertTrue(s.c.process.engine.GetReport().Ready, "the catch-up has not ended after %v", catchUpTimeout)
			})
		})
	}
}

func TestDamagedEntryInAMergedReadCausesASnapshotOfItsGroupOnly(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.groupCount = 8
	runScriptWith(t, sizes, func(s *script) {
		writers := []*tenant{s.tenant}
		for groupID := uint32(2); groupID <= uint32(sizes.groupCount); groupID++ {
			writers = append(writers, s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: groupID}))
		}
		s.c.setIsolated(true)
		s.advance(3 * time.Second)
		var writes []*write
		for index := range 10 * len(writers) {
			writes = append(writes, s.newWrite(writers[index%len(writers)], 1, 1000))
			s.store(writes[index])
		}
		for range 8 { // The cache keeps up to 5 MiB for a lagging follower.
			s.store(s.newWrite(s.tenant, 20, 60000))
		}
		s.damageAppend(s.waitForLeader(), writes[len(writers)])
		s.c.setIsolated(false)
		for _, last := range writes[len(writes)-len(writers):] {
			s.waitFor("the catch-up", func() bool {
				return s.c.process.getEndOffset(s.metadata.GetTenant(last.tenant.id).LogId) > last.key.stored.FirstOffset
			})
		}
		s.advance(3 * time.Second)
		actual := s.counts["log: copied a snapshot"]
		s.assertTrue(actual == 1, "snapshot count = %d, expected 1", actual)
	})
}

// runCongestedDiskScript floods six groups, whose leaders together saturate disks of 60 MB/s. The floods reach their
// concurrency in rampDuration.
func runCongestedDiskScript(t *testing.T, rampDuration time.Duration, body func(s *script)) {
	if testing.Short() {
		t.Skip("simulates saturated disks")
	}
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.diskBandwidth = 6, 60e6
	runScriptWith(t, sizes, func(s *script) {
		s.workload.isRunning = true
		for groupID := range uint32(sizes.groupCount) {
			flooder := s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: groupID + 1, RetentionAge: durationpb.New(50 * time.Second)})
			s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: groupID + 1, Weight: 100}) // It keeps the flood's share small.
			var sendNext func()
			sendNext = func() {
				if s.workload.isRunning {
					s.sendLoadWrite(&load{}, s.newWrite(flooder, 1, 2000), sendNext)
				}
			}
			const concurrency = 60
			for index := range concurrency {
				if rampDuration == 0 {
					sendNext()
				} else {
					s.after(rampDuration*time.Duration(index)/concurrency, sendNext)
				}
			}
		}
		s.advance(rampDuration + 2*time.Second)
		body(s)
	})
}

func TestStagedChunksAreNotCopiedOnACongestedDiskWithFreeSpace(t *testing.T) {
	runCongestedDiskScript(t, 0, func(s *script) {
		s.submit(route{machine: s.waitForLeader(), timeout: time.Minute}, s.newWrite(s.tenant, 2, 60_000), attemptOptions{chunkInterval: 2 * time.Second})
		state := s.c.process.engine.GetGroupState(scriptGroupID)
		s.waitFor("a staged chunk", state.HasStagedChunks)
		expected := state.ListStagedChunks()[0].Record.Position
		s.advance(time.Second)
		actual := state.ListStagedChunks()[0].Record.Position
		s.assertTrue(actual == expected, "position of the staged chunk = %d, expected %d", actual, expected)
	})
}

// maxCatchUpWriteRate is 30% of the bandwidth in runCongestedDiskScript, in bytes per second.
const maxCatchUpWriteRate = 18_000_000

// measureCatchUpWriteRate restarts s.c, waits for its catch-up, and returns the bytes per second by which the WAL of
// s.a has grown in 2 s of it.
func (s *script) measureCatchUpWriteRate() uint64 {
	s.c.stopNode(false)
	s.advance(3 * time.Second)
	s.c.restartNode()
	s.advance(500 * time.Millisecond)
	log := s.a.process.store.WAL
	startPosition := log.GetEndPosition()
	s.advance(2 * time.Second)
	writeRate := (log.GetEndPosition() - startPosition) / 2
	for deadline := s.now + stepTimeout; !s.c.process.engine.GetReport().Ready; s.advance(100 * time.Millisecond) {
		s.assertTrue(s.now < deadline, "the catch-up has not ended after %v", stepTimeout)
	}
	return writeRate
}

func TestCatchUpFromACongestedDiskIsReportedAsStarvedAndEnds(t *testing.T) {
	runCongestedDiskScript(t, 0, func(s *script) {
		starvedStatusCount := 0
		countStatus := func(class transport.Class, frame []byte) bool {
			envelope := &peerpb.Envelope{}
			if class == transport.Control && envelope.UnmarshalVT(frame[1:]) == nil && envelope.GetStatus().GetBackgroundStarved() {
				starvedStatusCount++
			}
			return false
		}
		s.getLink(s.a.id, s.b.id).dropsFrame, s.getLink(s.b.id, s.a.id).dropsFrame = countStatus, countStatus
		s.measureCatchUpWriteRate()
		s.assertTrue(starvedStatusCount > 0, "no status had BackgroundStarved, expected at least one")
		s.removeDiskLimits()
	})
}

// Floods that start at once become established at a third of the seeds, and those that grow for 4 s at every seed.
func TestFloodsGiveWayToACatchUpFromACongestedDisk(t *testing.T) {
	runCongestedDiskScript(t, 4*time.Second, func(s *script) {
		actual := s.measureCatchUpWriteRate()
		knownissue.ExpectFailure(s.t, "capacity-lost-after-failovers", actual >= maxCatchUpWriteRate,
			"write rate during the catch-up = %d, expected less than %d", actual, maxCatchUpWriteRate)
	})
}

// The event loop copies those entries, and admits no append meanwhile.
func TestOneBatchSendsABoundedPartOfACatchUp(t *testing.T) {
	runLoadScriptAt(t, 1e9, func(s *script) {
		const maxBatchBytes = 3 << 19
		s.startSteadyWrites(scriptGroupID, 0)
		s.c.disk.isStalled = true
		s.advance(4 * time.Second)
		batchTime, batchBytes, peakBytes := s.now, 0, 0
		s.getLink(s.a.id, s.c.id).dropsFrame = func(_ transport.Class, frame []byte) bool {
			if s.now != batchTime {
				batchTime, batchBytes = s.now, 0
			}
			batchBytes += len(frame)
			peakBytes = max(peakBytes, batchBytes)
			return false
		}
		s.c.disk.isStalled, s.c.disk.syncDelay = false, 30*time.Millisecond
		s.advance(time.Second)
		s.assertTrue(peakBytes > 0 && peakBytes <= maxBatchBytes, "one batch sent %d bytes, expected 1 to %d", peakBytes, maxBatchBytes)
	})
}

func TestTokenBucketDisksDelayAnAppendBeyondTheirBudget(t *testing.T) {
	const refillInterval = 100 * time.Millisecond
	runScript(t, func(s *script) {
		originalBandwidth := s.settings.diskBandwidth
		s.settings.diskBandwidth, s.settings.diskRefillInterval = 500e3, refillInterval // 50 KB in each interval.
		for _, recordBytes := range []int{25_000, 60_000} {
			s.advance(5*refillInterval - s.now%refillInterval)
			startTime := s.now
			s.store(s.newWrite(s.tenant, 1, recordBytes))
			latency, isOverBudget := s.now-startTime, recordBytes > 50_000
			s.assertTrue(isOverBudget && latency >= refillInterval || !isOverBudget && latency < refillInterval/4,
				"latency of %d bytes = %v, expected a few ms within the budget and a refill interval beyond it", recordBytes, latency)
		}
		s.settings.diskBandwidth, s.settings.diskRefillInterval = originalBandwidth, 0
	})
}
