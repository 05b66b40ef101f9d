package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

func (s *script) getArchiveLag() (lag time.Duration) {
	for _, m := range s.machines {
		lag = max(lag, time.Duration(m.process.engine.GetReport().Archive.LagSeconds*float64(time.Second)))
	}
	return lag
}

func (s *script) moveTenantAndWait(t *tenant, groupID uint32) {
	s.moveTenant(t, groupID)
	s.waitFor("the move", func() bool { return s.metadata.GetTenant(t.id).GroupId == groupID })
}

func TestMoveKeepsTheArchiveLag(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.waitForArchive()
		s.bucket.isDown = true
		s.appendRecords(1)
		appendedAt := s.now
		s.advance(10 * time.Second)
		s.moveTenantAndWait(s.tenant, 2)
		s.advance(time.Second)
		s.assertTrue(s.getArchiveLag() > s.now-appendedAt-archiveInterval, "lag = %v, expected %v", s.getArchiveLag(), s.now-appendedAt)
	})
}

func TestMetadataLeaderChangeKeepsTheLagOfTheCatalog(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.waitForArchive()
		s.advance(time.Minute)
		s.bucket.isDown = true
		s.addTenant(&fairlogv1.CreateTenantRequest{})
		createdAt, previous := s.now, s.findLeader(metadata.GroupID)
		s.advance(10 * time.Second)
		s.transferLeader(previous, metadata.GroupID, 0)
		s.waitFor("the transfer", func() bool {
			leader := s.findLeader(metadata.GroupID)
			return leader != nil && leader != previous
		})
		s.advance(archiveInterval)
		s.assertTrue((s.getArchiveLag()-(s.now-createdAt)).Abs() < archiveInterval, "lag = %v, expected %v", s.getArchiveLag(), s.now-createdAt)
	})
}

func TestMoveDoesNotDelayAnErasure(t *testing.T) {
	t.Parallel()
	for _, isNeighborMoved := range []bool{true, false} {
		t.Run(fmt.Sprint("isNeighborMoved=", isNeighborMoved), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				deleted := s.addTenant(&fairlogv1.CreateTenantRequest{})
				s.store(s.newWrite(deleted, 1, 10))
				s.waitForArchive()
				s.bucket.isDown = true // So that one pack has both tenants.
				leader := s.waitForLeader()
				for _, result := range []*answer{s.submitTo(leader, s.newWrite(deleted, 1, 10)), s.submitTo(leader, s.newPayment())} {
					result.expectSuccess() // Both appends become due in the same round.
				}
				s.advance(time.Second)
				s.bucket.isDown = false
				s.waitForArchive()
				s.moveTenantAndWait(map[bool]*tenant{true: s.tenant, false: deleted}[isNeighborMoved], 2)
				packed := s.openBucketView().packed
				s.assertTrue(slices.ContainsFunc(packed[deleted.id], func(part archive.Part) bool {
					return slices.ContainsFunc(packed[s.tenant.id], func(other archive.Part) bool { return other.ObjectName == part.ObjectName })
				}), "no pack has both tenants")
				s.deleteTenant(deleted, nil)
				s.advance(20 * archiveInterval)
				s.assertTrue(len(s.metadata.ListUnerased(metadata.ArchiveNodeID)) == 0 && s.openBucketView().packed[deleted.id] == nil,
					"tenant %d is in the bucket 20 intervals after its deletion", deleted.id)
			})
		})
	}
}

func TestDamagedPackIsReplacedBySegments(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.waitForArchive()
		s.advance(archiveAuditPeriod - s.now%archiveAuditPeriod) // The next audit must not find the damaged pack.
		mustSucceed(s.bucket.Memory.Put(s.metadata.GetArchiveID()+"/packs/1/"+s.listObjects("packs/1/")[0], []byte("damaged")))
		s.deleteTenant(s.addTenant(&fairlogv1.CreateTenantRequest{}), nil)
		s.advance(archiveAuditPeriod - archiveInterval)
		s.assertTrue(len(s.listObjects("packs/")) == 0, "packs = %v, expected none", s.listObjects("packs/1/"))
	})
}

func TestRestoreOmitsATrimThatARecoveryHasUndone(t *testing.T) {
	t.Parallel()
	for _, appendCount := range []int{0, 1} {
		t.Run(fmt.Sprint("appendCount=", appendCount), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.archiveSegments(1)
				s.waitForArchive()
				s.waitForRest()
				s.c.setIsolated(true)
				s.advance(2 * time.Second)
				s.trimAt(s.getTenantLeader(), 2).expectSuccess()
				s.advance(time.Second)
				restored, _ := s.openBucketView().restoreTenant(s.tenant)
				s.assertTrue(restored.Start.Offset == 2, "a restore before the recovery gives %+v, expected the trim", restored)
				s.loseAllButCWithoutPacks()
				s.appendRecords(appendCount)
				s.waitForArchive()
				restored, _ = s.openBucketView().restoreTenant(s.tenant)
				s.assertTrue(restored.Start.Offset == 0, "a restore gives %+v, expected start offset 0", restored)
			})
		})
	}
}

// With isGroupLost the tenant stays unlisted, and the leader of a new group with that ID collects its packs.
func TestRecoveryKeepsTheArchiveOfALostTenant(t *testing.T) {
	t.Parallel()
	for _, isGroupLost := range []bool{false, true} {
		t.Run(fmt.Sprintf("isGroupLost=%t", isGroupLost), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.waitForArchive()
				s.c.setIsolated(true)
				s.advance(2 * time.Second)
				if isGroupLost {
					s.addGroup()
					s.advance(5 * time.Second)
				}
				lost := s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: uint32(len(s.metadata.GetGroups()) - 1)})
				s.store(s.newWrite(lost, 1, 10))
				s.advance(time.Second)
				lost.isDeleted = isGroupLost
				s.loseAllButC()
				lost.request.Name = fmt.Sprintf("recovered-%d", lost.id)
				s.waitForArchive()
				if isGroupLost {
					s.forgetUnlistedGroups()
					s.advance(10 * time.Second)
					s.addGroup()
					s.waitFor("the leader of the new group", func() bool { return s.findLeader(lost.request.GroupId) != nil })
				}
				s.advance(20 * archiveInterval)
				s.assertTrue((s.metadata.GetTenant(lost.id) == nil) == isGroupLost, "tenant = {%v}", s.metadata.GetTenant(lost.id))
				parts := slices.DeleteFunc(s.openBucketView().packed[lost.id], func(part archive.Part) bool { return part.LogEpoch != metadata.FirstLogEpoch })
				s.assertTrue(len(parts) == 1 && len(s.listObjects("lost/")) == 1,
					"the packs have %d parts of the lost tenant's first epoch, and its catalogs are %v, expected one of each", len(parts), s.listObjects("lost/"))
			})
		})
	}
}

func TestUploadKeepsAFenceThatALaterAppendReplaces(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.archive, sizes.storage.CheckpointInterval = archiver.Options{Interval: time.Second}, 50*time.Millisecond
	runScriptWith(t, sizes, func(s *script) {
		s.waitForArchive()
		var writes []*write
		for range 100 {
			w := s.newPayment()
			s.sendKeyQuery(routeTo(s.a), s.tenant, w.key, true,
				func(response *fairlogv1.KeyResponse, _ *fairlogv1.Failure) { w.fenceToken = response.GetFenceToken() })
			s.waitFor("the fence", func() bool { return w.fenceToken != 0 })
			writes = append(writes, w)
		}
		s.appendRecords(1)
		fencedOffset := s.tenant.endOffset
		for _, w := range writes {
			s.store(w)
			s.advance(30 * time.Millisecond)
			restored, keys := s.openBucketView().restoreTenant(s.tenant)
			for _, fenced := range writes {
				_, isRestored := keys[s.tenant.hashKey(fenced.key)]
				s.assertTrue(isRestored || restored.EndOffset < fencedOffset,
					"a restore gives %+v, but neither the fence nor the append of key %s", restored, fenced.key.name)
			}
		}
	})
}

// An erasure deletes the segments first, so a pack can remain that continues nothing.
func TestRecoveryReplacesTheErasedChainOfARevivedTenant(t *testing.T) {
	t.Parallel()
	for _, hasPack := range []bool{false, true} {
		t.Run(fmt.Sprint("hasPack=", hasPack), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.archiveSegments(2)
				s.waitForArchive()
				s.bucket.isDown = !hasPack
				s.appendRecords(1)
				s.waitForRest()
				if hasPack {
					s.waitForArchive()
				}
				s.c.setIsolated(true)
				a := s.openBucketView().archive // As the lost members do after a deletion:
				mustSucceed(a.MarkDeleted(s.tenant.id, 0))
				mustSucceed(a.EraseDeleted(func(uint64) bool { return false }))
				s.tenant.hasDamagedArchive, s.tenant.requestedStart = true, s.tenant.endOffset-1
				s.after(time.Second, func() { s.bucket.isDown = false }) // The lost members have stopped by then.
				s.recoverFromC()
				s.waitForArchive()
				restored, _ := s.openBucketView().restoreTenant(s.tenant)
				s.assertTrue(restored.EndOffset == s.tenant.endOffset && restored.Start.Offset == s.tenant.endOffset-2,
					"a restore gives %+v, expected the last 2 of %d records", restored, s.tenant.endOffset)
			})
		})
	}
}

// archiveAppendsOfTwoAges archives one segment with a fence. It returns an offset after the first of its newer appends.
func (s *script) archiveAppendsOfTwoAges() (startOffset uint64) {
	s.bucket.isDown = true
	s.appendRecords(7)
	startOffset = s.tenant.endOffset
	s.skipIdleTime(2 * time.Hour)
	s.appendRecords(1)
	s.sendKeyQuery(routeTo(s.getTenantLeader()), s.tenant, s.newPayment().key, true, func(*fairlogv1.KeyResponse, *fairlogv1.Failure) {})
	s.appendRecords(2)
	s.bucket.isDown = false
	s.archiveSegments(1)
	return startOffset + 1
}

func (s *script) findFirstArchivedOffset() uint64 {
	v := s.openBucketView()
	history, err := v.archive.FindHistory(s.metadata.GetTenant(s.tenant.id), nil)
	v.requireReadable(err)
	for block, err := range history.IterateBlocks(0) {
		if v.requireReadable(err); block.Start != nil {
			_, appends, err := v.archive.ReadAppends(block)
			if v.requireReadable(err); len(appends) > 0 {
				return appends[0].FirstOffset
			}
		}
	}
	return s.tenant.endOffset
}

func TestExpiredAppendsLeaveASegmentThatRetainedOnesKeep(t *testing.T) {
	t.Parallel()
	for _, faultChance := range []float64{0, 0.1} {
		t.Run(fmt.Sprint("faultChance=", faultChance), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				startOffset := s.archiveAppendsOfTwoAges()
				s.trimAt(s.getTenantLeader(), startOffset).expectSuccess()
				s.bucket.faultChance = faultChance
				s.skipIdleTime(26 * time.Hour)
				for passCount := 0; s.findFirstArchivedOffset() != startOffset; passCount++ {
					s.assertTrue(passCount < 2 || faultChance > 0 && passCount < 30, "the bucket has the appends from offset %d, expected %d",
						s.findFirstArchivedOffset(), startOffset)
					s.advance(250 * archiveInterval)
				}
				s.bucket.faultChance = 0
				s.moveLeader(s.c) // It has cached no block.
				s.expectReadable(startOffset, s.tenant.endOffset)
				s.readFrom(s.c, nodeapi.ReadRequest{SinceTime: 1, MaxBytes: 1}).expectSuccess()
				s.trimAt(s.c, startOffset+1).expectSuccess()
			})
		})
	}
}

func TestRecoveryAdoptsATrimWhoseAppendsHaveBeenRedacted(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		startOffset := s.archiveAppendsOfTwoAges()
		s.waitForRest()
		s.c.setIsolated(true)
		s.advance(2 * time.Second)
		s.trimAt(s.getTenantLeader(), startOffset).expectSuccess()
		s.skipIdleTime(26 * time.Hour)
		s.advance(500 * archiveInterval)
		s.assertTrue(s.findFirstArchivedOffset() > 0, "no append has been redacted")
		s.recoverFromC()
		s.expectReadable(startOffset, s.tenant.endOffset)
		s.readFrom(s.getTenantLeader(), nodeapi.ReadRequest{MaxBytes: 1}).expectReason(fairlogv1.Reason_OFFSET_TRIMMED)
	})
}

func TestGroupWithoutALeaderKeepsItsArchiveLag(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.waitForArchive()
		s.bucket.isDown = true
		s.appendRecords(1)
		appendedAt := s.now
		s.advance(time.Second)
		s.a.setIsolated(true)
		s.b.setIsolated(true)
		s.advance(10 * time.Second)
		s.assertTrue(s.getArchiveLag() > s.now-appendedAt-archiveInterval, "lag = %v, expected %v", s.getArchiveLag(), s.now-appendedAt)
	})
}

func TestUploadOfANewLeaderKeepsAFenceThatALaterAppendReplaces(t *testing.T) {
	t.Parallel()
	for name, changeLeader := range map[string]func(s *script){
		"transfer": func(s *script) { s.moveLeader(s.b) },
		"restart":  func(s *script) { s.restartAllNodes() },
		"move":     func(s *script) { s.moveTenantAndWait(s.tenant, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.waitForArchive()
				s.bucket.isDown = true
				w := s.newPayment()
				s.sendKeyQuery(routeTo(s.a), s.tenant, w.key, true,
					func(response *fairlogv1.KeyResponse, _ *fairlogv1.Failure) { w.fenceToken = response.GetFenceToken() })
				s.waitFor("the fence", func() bool { return w.fenceToken != 0 })
				fencedOffset := s.tenant.endOffset
				for range 4 {
					s.store(s.newWrite(s.tenant, 1, objectBytes))
				}
				s.store(w)
				s.advance(3 * time.Second)
				changeLeader(s)
				s.bucket.isDown = false
				var actual keyindex.Value
				s.waitFor("the upload of an append that follows the fence", func() bool {
					restored, keys := s.openBucketView().restoreTenant(s.tenant)
					actual = keys[s.tenant.hashKey(w.key)]
					return restored.EndOffset > fencedOffset
				})
				s.assertTrue(actual == keyindex.Value{CommitTime: int64(w.fenceToken)}, "a restore gives %+v, expected the fence %d", actual, w.fenceToken)
			})
		})
	}
}

func TestRestartOfAllNodesKeepsTheArchiveLag(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(s *script){
		"catalog": func(s *script) { s.addTenant(&fairlogv1.CreateTenantRequest{}) },
		"records": func(s *script) { s.appendRecords(1) },
	} {
		t.Run(name, func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.waitForArchive()
				s.advance(20 * time.Second)
				if name == "records" { // The lag is at most the age of the last uploaded append.
					s.appendRecords(1)
					s.waitForArchive()
				}
				s.bucket.isDown = true
				change(s)
				changedAt := s.now
				s.advance(10 * time.Second)
				for _, m := range s.machines {
					m.stopNode(false)
				}
				s.advance(10 * time.Second)
				for _, m := range s.machines {
					m.restartNode()
				}
				s.advance(3 * time.Second)
				var actual time.Duration
				if name == "records" { // Without the bucket, the metadata leader cannot know that the catalog is current.
					s.transferLeader(s.findLeader(metadata.GroupID), metadata.GroupID, s.a.id)
					s.moveLeader(s.b)
					s.waitFor("the transfer", func() bool { return s.findLeader(metadata.GroupID) == s.a })
					s.advance(time.Second)
					actual = time.Duration(s.b.process.engine.GetReport().Archive.LagSeconds * float64(time.Second))
				} else {
					actual = s.getArchiveLag()
				}
				expected := s.now - changedAt
				s.assertTrue(actual >= expected && actual < expected+2*time.Second, "lag = %v, expected %v", actual, expected)
			})
		})
	}
}
