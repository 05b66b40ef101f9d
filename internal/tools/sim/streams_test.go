package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func init() {
	flag.BoolVar(&forcesStreams, "streams", false, "give the writes of every simulation streams")
}

func TestStreamsMatchTheSurvivingRecordsAfterRandomRecoveries(t *testing.T) {
	t.Parallel()
	for seed := range *recoverySeedCount / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := newRandom(seed)
			sizes := drawSettings(random)
			if sizes.hasStreams = true; seed%2 == 0 {
				sizes.archive = drawArchiveOptions(random)
			}
			s := newSimulation(random, sizes, getTraceWriter())
			if err := s.runScenario(s.runQuorumLoss); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// appendToStreams stores one record in each of the first streamCount streams, with their expected versions.
func (s *script) appendToStreams(streamCount, recordBytes int) {
	w := s.newWrite(s.tenant, streamCount, recordBytes)
	w.streams, w.expectedVersions = nil, map[string]uint64{}
	for index := range streamCount {
		name := formatStreamName(index)
		w.streams, w.expectedVersions[name] = append(w.streams, name), uint64(len(s.tenant.streams[name]))
	}
	s.submitTo(s.getTenantLeader(), w).expectSuccess()
}

func (s *script) readStream(selection nodeapi.StreamRead) (result nodeapi.ReadResult, failure *fairlogv1.Failure) {
	isAnswered := false
	s.sendStreamRead(route{machine: s.getTenantLeader(), timeout: stepTimeout}, s.tenant, selection, 1<<20,
		func(page nodeapi.ReadResult, answer *fairlogv1.Failure) {
			result, failure, isAnswered = page, answer, true
		})
	s.waitFor("the read of a stream", func() bool { return isAnswered })
	return result, failure
}

func TestStreamVersionsOutlastTheirRecordsAndKeys(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.settings.hasStreams = true
		for range 5 {
			s.appendToStreams(streamNameCount, objectBytes/streamNameCount)
		}
		s.advance(260 * archiveInterval)
		firstSegments := s.listSegments(s.tenant)
		for round := range 3 { // The first floors expire in the later rounds.
			s.appendToStreams(2, 10)
			expected := s.tenant.appends[len(s.tenant.appends)-1].CommitTime
			s.trimAndExpireKeys(s.tenant.endOffset)
			s.advance(520 * archiveInterval)
			log := s.getAppliedLog()
			s.assertTrue(log.GetExpiryHorizon() > expected, "round %d: expiry horizon = %d, expected above %d", round, log.GetExpiryHorizon(), expected)
			s.openBucketView().compareArchivedStreams(s.tenant)
			s.restartAllNodes()
			s.waitForRest()
			s.compareReplicas()
		}
		oldest := s.listSegments(s.tenant)[len(s.listSegments(s.tenant))-1]
		s.assertTrue(oldest < firstSegments[0], "the bucket still has segment %s, expected only later ones than %s", oldest, firstSegments[0])

		s.c.eraseDisk()
		s.c.restartNode()
		s.waitUntil(checkProgress, progressTimeout, s.findUnfinishedWork)
		s.moveLeader(s.c)
		s.appendToStreams(streamNameCount, 10)
		name := []byte(formatStreamName(streamNameCount - 1))
		result, failure := s.readStream(nodeapi.StreamRead{Name: name})
		s.assertTrue(failure == nil && result.FromVersion == 6, "the oldest retained version = %d, %v, expected 6", result.FromVersion, failure)
		_, failure = s.readStream(nodeapi.StreamRead{Name: name, FromVersion: 5})
		s.assertTrue(failure.GetReason() == fairlogv1.Reason_OFFSET_TRIMMED, "a read of version 5 = %v, expected OFFSET_TRIMMED", failure)
	})
}

func TestStreamEntriesExpireOnlyOnceTheArchiveHasTheirFloors(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.settings.hasStreams = true
		s.appendToStreams(3, 10)
		s.trimAt(s.getTenantLeader(), s.tenant.endOffset).expectSuccess()
		s.advance(260 * archiveInterval)
		s.bucket.isDown = true
		s.skipIdleTime(26 * time.Hour)
		s.advance(520 * archiveInterval)
		log := s.getAppliedLog()
		s.assertTrue(log.StreamHorizon > 0 && log.GetExpiryHorizon() <= log.FirstTime,
			"stream and expiry horizon = %d and %d, expected only the first above %d", log.StreamHorizon, log.GetExpiryHorizon(), log.FirstTime)
		s.bucket.isDown = false
		s.advance(520 * archiveInterval)
		actual := s.getAppliedLog().GetExpiryHorizon()
		s.assertTrue(actual == log.StreamHorizon, "expiry horizon = %d, expected %d", actual, log.StreamHorizon)
	})
}

// The target of the move has the index entries of records that it has not copied.
func TestRecoveryDiscardsTheStreamVersionsOfLostRecords(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount, sizes.hasStreams = 6, 2, true
	runScriptWith(t, sizes, func(s *script) {
		survivor := s.listMemberMachines(scriptGroupID)[0]
		s.isolateWithUncommittedAppends(survivor, 0)
		s.loseSourceDuringMove(survivor, scriptGroupID+1)
		s.recoverLostGroups()
		s.advance(3 * time.Second)
		s.appendToStreams(streamNameCount, 10)
	})
}

func TestNewLeaderHasCachedTheVersionsOfStreams(t *testing.T) {
	runScript(t, func(s *script) {
		s.settings.hasStreams = true
		s.moveLeader(s.a)
		s.appendToStreams(streamNameCount, 10)
		s.advance(time.Second)
		isFlushed := false
		s.b.process.Post(func() { s.b.process.store.RequestCheckpoint(func() { isFlushed = true }) })
		s.waitFor("the checkpoint", func() bool { return isFlushed })
		s.moveLeader(s.b)
		for index := range streamNameCount {
			result, failure := s.readStream(nodeapi.StreamRead{Name: []byte(formatStreamName(index)), FromVersion: 2})
			s.assertTrue(failure == nil && result.LookupCount == 0, "stream %d took %d lookups with failure %v, expected none", index, result.LookupCount, failure)
		}
	})
}

func TestRestartedLeaderHasCachedTheVersionsOfStreams(t *testing.T) {
	runScript(t, func(s *script) {
		s.settings.hasStreams = true
		s.moveLeader(s.a)
		s.appendToStreams(streamNameCount, 10)
		s.advance(time.Second)
		isFlushed := false
		s.b.process.Post(func() { s.b.process.store.RequestCheckpoint(func() { isFlushed = true }) })
		s.waitFor("the checkpoint", func() bool { return isFlushed })
		s.restartUntilReady(s.b)
		s.waitForRest()
		s.moveLeader(s.b)
		actual := 0
		for index := range streamNameCount {
			result, failure := s.readStream(nodeapi.StreamRead{Name: []byte(formatStreamName(index)), FromVersion: 2})
			s.assertTrue(failure == nil, "the read of stream %d failed with %v", index, failure)
			actual += result.LookupCount
		}
		knownissue.ExpectFailure(s.t, "cold-stream-cache-misses-latency", actual > 0, "lookups on disk = %d, expected none", actual)
	})
}

func TestSnapshotInvalidatesTheCachedVersionsOfStreams(t *testing.T) {
	runScript(t, func(s *script) {
		s.settings.hasStreams = true
		s.appendToStreams(streamNameCount, 10)
		s.waitForRest()
		s.c.setIsolated(true)
		s.appendToStreams(streamNameCount, 10)
		s.compactLogs(s.a, s.b)
		s.c.setIsolated(false)
		s.waitFor("the snapshot", func() bool { return s.counts["log: copied a snapshot"] > 0 })
		s.waitForRest()
		s.moveLeader(s.c)
		s.appendToStreams(streamNameCount, 10)
	})
}
