package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

// archiveStreams stores a version of the first streamCount streams, and then two segments without streams.
func (s *script) archiveStreams(streamCount int) {
	s.appendToStreams(streamCount, 10)
	for range 2 {
		s.storeWithoutStreams(1, objectBytes)
		s.advance(5 * archiveInterval)
	}
}

func (s *script) storeWithoutStreams(recordCount, recordBytes int) {
	w := s.newWrite(s.tenant, recordCount, recordBytes)
	w.streams = nil
	s.store(w)
}

// The recovery estimates a key horizon above the entries of the second archiveStreams, which have no floors yet.
func TestRestoreAfterARecoveryFromAPartialCopyRepeatsNoStreamVersion(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.settings.hasStreams = true
		s.archiveStreams(1)
		s.skipIdleTime(4 * time.Hour)
		s.advance(3 * time.Second)
		for range 30 { // Their export takes several segments.
			s.appendToStreams(streamNameCount, 10)
		}
		s.archiveStreams(streamNameCount)
		s.bucket.isDown = true
		s.storeWithoutStreams(1, 10)
		s.trimAt(s.getTenantLeader(), s.tenant.endOffset).expectSuccess()
		s.skipIdleTime(22 * time.Hour)
		s.advance(5 * time.Second)
		s.assertTrue(s.getAppliedLog().StreamHorizon > 0, "no stream has a floor")
		s.skipIdleTime(4 * time.Hour)
		s.advance(3 * time.Second)

		s.c.eraseDisk()
		for range 4 {
			s.storeWithoutStreams(12, 60000)
		}
		s.interruptRefillAfterSkip()
		s.a.stopNode(false)
		s.b.stopNode(false)
		s.bucket.isDown = false
		s.startRecoveryFromC()
		for range 500 {
			s.advance(10 * time.Millisecond)
			s.openBucketView().compareArchivedStreams(s.tenant)
		}
	})
}

// A recovery omits the archive's later fences if the survivor has an uncommitted append.
func TestRecoveryWithAnUncommittedAppendAdoptsTheArchivedStreamFloors(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.settings.hasStreams = true
		s.archiveStreams(streamNameCount)
		s.trimAt(s.getTenantLeader(), s.tenant.endOffset).expectSuccess()
		s.advance(260 * archiveInterval)
		s.skipIdleTime(20 * time.Hour)
		s.isolateWithUncommittedAppends(s.c, 1)
		s.skipIdleTime(6 * time.Hour)
		s.advance(1040 * archiveInterval)
		s.recoverFromC()
		s.appendToStreams(streamNameCount, 10)
	})
}

// The second renewal raises both horizons above the survivor's uncommitted append.
func TestRecoveryDiscardsAnUncommittedAppendThatTheHorizonsHavePassed(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.settings.hasStreams = true
		s.archiveStreams(streamNameCount)
		s.advance(260 * archiveInterval)
		s.isolateWithUncommittedAppends(s.c, 20)
		s.waitForLeader()
		endOffset := s.tenant.endOffset
		for range 2 {
			s.trimAndExpireKeys(endOffset)
			s.advance(520 * archiveInterval)
		}
		s.loseAllButC()
		actual := s.getAppliedLog().EndOffset
		s.assertTrue(actual == endOffset, "the recovered log ends at offset %d, expected %d", actual, endOffset)
		s.appendToStreams(streamNameCount, 10)
	})
}

// The survivor's metadata lacks the setting by which the horizons have passed its uncommitted append.
func TestRecoveryDiscardsAnUncommittedAppendThatALostMaxKeyAgeHasPassed(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.settings.hasStreams = true
		s.archiveStreams(streamNameCount)
		s.isolateWithUncommittedAppends(s.c, 20)
		s.tenant.request.MaxKeyAge = durationpb.New(time.Hour)
		s.updateTenantAt(s.waitForLeader(), &fairlogv1.UpdateTenantRequest{MaxKeyAge: s.tenant.request.MaxKeyAge}).expectSuccess()
		endOffset := s.tenant.endOffset
		s.trimAt(s.waitForLeader(), endOffset).expectSuccess()
		for range 3 {
			s.skipIdleTime(3 * time.Hour)
			s.advance(260 * archiveInterval)
		}
		s.loseAllButC()
		actual := s.getAppliedLog().EndOffset
		s.assertTrue(actual == endOffset, "the recovered log ends at offset %d, expected %d", actual, endOffset)
		s.appendToStreams(streamNameCount, 10)
	})
}

func TestRecoveryAdoptsNoExpiryLimitWhoseFloorsAreInAMissingSegment(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.settings.hasStreams = true
		s.archiveStreams(streamNameCount)
		s.trimAt(s.getTenantLeader(), s.tenant.endOffset).expectSuccess()
		s.advance(260 * archiveInterval)
		s.isolateWithUncommittedAppends(s.c, 0)
		earlierNames := s.listSegments(s.tenant)
		s.skipIdleTime(26 * time.Hour)
		s.waitForLeader()
		for len(s.listSegments(s.tenant)) == len(earlierNames) {
			s.advance(archiveInterval)
		}
		s.waitFor("a pack with the limit", func() bool {
			return slices.ContainsFunc(s.openBucketView().packed[s.tenant.id], func(part archive.Part) bool {
				return part.DecodeLog().ExpiryLimit > s.tenant.appends[len(s.tenant.appends)-1].CommitTime
			})
		})
		s.a.stopNode(false)
		s.b.stopNode(false)
		for _, name := range s.listSegments(s.tenant) {
			if !slices.Contains(earlierNames, name) {
				s.damageObject(fmt.Sprintf("%s/tenants/%d/%s", s.metadata.GetArchiveID(), s.tenant.id, name), true)
			}
		}
		s.loseAllButC()
		s.appendToStreams(streamNameCount, 10)
	})
}

// The survivor never learns of the commit, and the bucket has only an earlier fence.
func TestRecoveryKeepsAnAcknowledgedAppendWhoseKeyCanHaveExpired(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.appendRecords(3)
		s.resolveKey(s.newWrite(s.tenant, 1, 10))
		s.advance(520 * archiveInterval)
		s.moveLeader(s.a)
		s.bucket.isDown = true
		s.b.setIsolated(true)
		link, knownOffset := s.getLink(s.a.id, s.c.id), s.tenant.endOffset
		link.extraDelay = 30 * time.Millisecond
		result := s.submitTo(s.a, s.newWrite(s.tenant, 2, 10))
		s.advance(link.extraDelay / 2) // The entry is in flight.
		link.isCut = true
		result.expectSuccess()
		s.c.setIsolated(true)
		s.b.setIsolated(false)
		s.advance(3 * time.Second)
		s.skipIdleTime(26 * time.Hour)
		s.advance(3 * time.Second)
		appliedOffset := s.c.process.getEndOffset(s.metadata.GetTenant(s.tenant.id).LogId)
		s.assertTrue(appliedOffset == knownOffset, "node C has applied the log up to offset %d, expected %d", appliedOffset, knownOffset)
		s.a.stopNode(false)
		s.b.stopNode(false)
		s.bucket.isDown = false
		s.loseAllButC()
		actual := s.getAppliedLog().EndOffset
		s.assertTrue(actual == knownOffset+2, "the recovered log ends at offset %d, expected %d", actual, knownOffset+2)
	})
}

func TestMaxKeyAgeExpiresTheKeysOfRetainedStreamRecords(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.settings.hasStreams = true
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{MaxKeyAge: durationpb.New(2 * time.Hour)})
		s.archiveStreams(streamNameCount)
		expired := s.tenant.appends[0].attempt.write
		s.skipIdleTime(4 * time.Hour)
		s.advance(3 * time.Second)
		s.submitTo(s.getTenantLeader(), expired).expectReason(fairlogv1.Reason_KEY_EXPIRED)
		s.advance(520 * archiveInterval)
		s.restartAllNodes()
		s.waitForRest()
		s.compareReplicas()

		s.trimAt(s.getTenantLeader(), s.tenant.endOffset).expectSuccess()
		for range 52 { // The keys have expired, so only the floors delay the deletion.
			s.advance(20 * archiveInterval)
			s.openBucketView().compareArchivedStreams(s.tenant)
		}
		actual := s.findFirstArchivedOffset()
		s.assertTrue(actual >= s.tenant.endOffset, "the bucket has the appends from offset %d, expected none", actual)
		s.appendToStreams(streamNameCount, 10)
	})
}

// recoverWithLaterFloor follows the stop of c at endOffset. The first streamCount streams get a version that is trimmed, and
// c copies some of their floors from a snapshot. It is recovered before it skips those records, and each stream must keep its version.
func (s *script) recoverWithLaterFloor(endOffset uint64, streamCount int) {
	logID, actual, expected := s.metadata.GetTenant(s.tenant.id).LogId, make([]uint64, streamCount), make([]uint64, streamCount)
	for index := range expected {
		expected[index] = uint64(len(s.tenant.streams[formatStreamName(index)]))
	}
	s.bucket.isDown = true
	s.appendToStreams(streamCount, 10)
	s.trimAt(s.getTenantLeader(), s.tenant.endOffset).expectSuccess()
	s.skipIdleTime(26 * time.Hour)
	s.advance(5 * time.Second)
	for range 150 { // Further pages follow that of the floor.
		s.appendToStreams(streamNameCount, 10)
	}
	s.compactLogs(s.a, s.b)

	s.c.restartNode()
	s.waitFor("the start of node C", func() bool { return s.c.process.isServing() && s.c.process.engine != nil })
	findVersions := func() {
		keys := s.c.process.getGroupStore(scriptGroupID).Keys
		s.c.process.engine.FindShard(scriptGroupID).GetLoop().Post(func() {
			for index := range actual {
				query := keyindex.StreamQuery{LogID: logID, Stream: s.tenant.hashStream(formatStreamName(index)), EndOffset: math.MaxUint32, StartDeadline: math.MaxInt64}
				keys.FindStreamVersion(query, func(version uint64, _ int, _ error) { actual[index] = version })
			}
		})
	}
	s.c.disk.syncDelay = 100 * time.Millisecond // The copy waits for a flush after each page.
	s.waitFor("the copy of the floor", func() bool { findVersions(); return slices.Max(actual) > slices.Max(expected) })
	s.c.disk.syncDelay = 0
	s.c.setIsolated(true)
	s.advance(15 * time.Second)
	s.assertTrue(s.c.process.getEndOffset(logID) == endOffset, "end offset at node C = %d, expected %d", s.c.process.getEndOffset(logID), endOffset)
	s.a.stopNode(false)
	s.b.stopNode(false)
	s.bucket.isDown = false
	s.loseAllButC()
	findVersions()
	s.advance(time.Second)
	s.assertTrue(slices.Equal(actual, expected), "versions = %d, expected %d", actual, expected)
}

func TestRecoveryFromALaggingCopyDiscardsTheFloorsOfLostRecords(t *testing.T) {
	runScript(t, func(s *script) {
		s.settings.hasStreams = true
		s.appendToStreams(1, 10)
		s.waitForRest()
		s.c.stopNode(false)
		s.recoverWithLaterFloor(s.tenant.endOffset, 1)
		s.appendToStreams(streamNameCount, 10)
	})
}

// The first snapshot makes c skip the trimmed records, and is never installed. The second one brings later floors.
func TestRecoveryAfterASkipDiscardsTheFloorsOfLostRecords(t *testing.T) {
	t.Parallel()
	for name, idleTime := range map[string]time.Duration{"with the entries of the skipped records": 0, "with their floors": 26 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.storeVersions(2)
				s.trimAt(s.getTenantLeader(), s.tenant.endOffset).expectSuccess()
				s.skipIdleTime(idleTime)
				s.advance(5 * time.Second)
				endOffset, logID := s.tenant.endOffset, s.metadata.GetTenant(s.tenant.id).LogId
				s.c.eraseDisk()
				s.settings.hasStreams = false
				s.appendRecords(1)
				s.settings.hasStreams = true
				s.compactLogs(s.a, s.b)
				for _, source := range []*machine{s.a, s.b} {
					s.getLink(s.c.id, source.id).dropsFrame = func(_ transport.Class, frame []byte) bool {
						return decodeRequest(frame).GetMethod() == peerpb.Request_FETCH_RECORDS
					}
				}
				s.c.restartNode()
				s.waitFor("the skip of the trimmed appends", func() bool { return s.c.process.isServing() && s.c.process.getStartOffset(logID) > 0 })
				p := s.c.process
				p.Post(func() { p.store.RequestCheckpoint(nil) })
				s.advance(time.Second)
				s.c.stopNode(false)
				s.healNetwork()
				s.recoverWithLaterFloor(endOffset, streamNameCount)
				s.appendToStreams(streamNameCount, 10)
			})
		})
	}
}

// The entries of the surviving versions have expired, so only the floor that the copy has replaced has their count.
func TestRecoveryRestoresTheFloorThatACopyHasReplaced(t *testing.T) {
	t.Parallel()
	for name, isSurvivorsFloor := range map[string]bool{"the survivor's": true, "the archive's": false} {
		t.Run(name, func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.settings.hasStreams = true
				s.archiveStreams(streamNameCount)
				endOffset := s.tenant.endOffset
				if !isSurvivorsFloor {
					s.c.stopNode(false)
					s.archiveStreams(streamNameCount)
				}
				s.trimAndExpireKeys(s.tenant.endOffset)
				if isSurvivorsFloor {
					s.c.stopNode(false)
				}
				s.recoverWithLaterFloor(endOffset, streamNameCount)
				s.advance(520 * archiveInterval)
				s.openBucketView().compareArchivedStreams(s.tenant)
				s.trimAndExpireKeys(s.tenant.endOffset)
				s.appendToStreams(streamNameCount, 10)
			})
		})
	}
}

func TestStreamVersionsOutlastMovesBetweenRenewals(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.settings.hasStreams = true
		s.archiveStreams(streamNameCount)
		for round := range uint32(2) {
			s.trimAndExpireKeys(s.tenant.endOffset)
			groupID := scriptGroupID + 1 - round
			s.waitFor("the move", func() bool {
				s.moveTenant(s.tenant, groupID)
				record := s.metadata.GetTenant(s.tenant.id)
				return record.GroupId == groupID && record.TargetLogId == 0
			})
			s.advance(520 * archiveInterval)
			log := s.getAppliedLog()
			s.assertTrue(log.GetExpiryHorizon() > log.Start.PreviousCommitTime, "round %d: the entries of the trimmed appends have not expired", round)
			s.openBucketView().compareArchivedStreams(s.tenant)
			s.appendToStreams(2, 10)
		}
		s.appendToStreams(streamNameCount, 10)
	})
}
