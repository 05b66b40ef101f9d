package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
)

// findRecoveredEnd returns the end offset that a recovery from p gives the log of record.
func (s *simulation) findRecoveredEnd(p *process, record *metadatapb.Tenant) uint64 {
	endOffset := p.getEndOffset(record.LogId)
	for logID, retained := range p.engine.GetRetainedLogs() {
		if retained.TenantID == record.Id {
			endOffset = max(endOffset, p.getEndOffset(logID)-retained.UnconfirmedCount)
		}
	}
	return max(endOffset, s.findRemoteSourceEnd(record), s.findArchivedEnd(record))
}

func (s *simulation) findArchivedEnd(record *metadatapb.Tenant) uint64 {
	return s.findRecoveredHistory(record).Log.EndOffset
}

// findCompleteTime returns the result of History.GetCompleteTime, which no committed append that the archive lacks may precede.
func (s *simulation) findCompleteTime(t *tenant) int64 {
	history := s.findRecoveredHistory(s.metadata.GetTenant(t.id))
	completeTime := history.GetCompleteTime()
	if index := t.findAppendIndex(history.Log.EndOffset); index < len(t.appends) && t.appends[index].CommitTime < completeTime {
		s.fail(checkPreservation, "the archive of tenant %d counts as complete below commit time %d, but lacks %v", t.id, completeTime, t.appends[index])
	}
	return completeTime
}

func (s *simulation) findRecoveredHistory(record *metadatapb.Tenant) *archive.History {
	if s.getArchiveID() == "" {
		return &archive.History{}
	}
	v := s.openBucketView()
	for _, entry := range v.listCatalogEntries(record.Id) {
		if len(entry.Epochs) > len(record.Epochs) && metadata.ListsEpoch(entry, metadata.GetLogEpoch(record)) {
			record = entry
		}
	}
	history, err := v.archive.FindHistory(record, v.packed[record.Id])
	if isDeleted, _ := v.archive.IsMarkedDeleted(record.Id); isDeleted && errors.Is(err, archive.ErrCorrupt) {
		history, err = v.archive.FindHistory(record, nil) // An erasure deletes the segments before the packs that continue them.
	}
	if errors.Is(err, archive.ErrCorrupt) && s.model.tenantsByID[record.Id].hasDamagedArchive {
		history, err = v.archive.FindHistory(record, nil)
	}
	mustSucceed(err)
	return history
}

// recoverFromC loses the disks of the other nodes, and then appends a record.
func (s *script) recoverFromC() {
	s.loseAllButC()
	s.appendRecords(1)
}

func (s *script) loseAllButC() {
	s.startRecoveryFromC()
	s.advance(time.Second)
}

func (s *script) startRecoveryFromC() {
	for _, m := range []*machine{s.a, s.b} {
		m.eraseDisk()
		m.restartNode()
	}
	s.c.setIsolated(false)
	s.advance(2 * time.Second)
	s.metadata = s.c.process.metadata
	s.recoverLostGroups()
}

func (s *script) expectReadable(startOffset, endOffset uint64) {
	s.assertTrue(s.tenant.endOffset >= endOffset, "the log ends at offset %d, expected at least %d", s.tenant.endOffset, endOffset)
	for offset := startOffset; offset < s.tenant.endOffset; offset++ {
		s.readFrom(s.getTenantLeader(), nodeapi.ReadRequest{Offset: offset, MaxBytes: 1}).expectSuccess()
	}
}

func TestRecoveryFromAnUnfinishedRefillKeepsArchivedRecords(t *testing.T) {
	t.Parallel()
	for _, stage := range []string{"before the copy", "during the copy", "after a restart"} {
		t.Run(stage, func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				const startOffset = 2
				s.trimAt(s.a, startOffset).expectSuccess()
				s.archiveSegments(3)
				archivedOffset := s.tenant.endOffset
				s.c.eraseDisk()
				s.bucket.isDown = true
				s.store(s.newWrite(s.tenant, 12, 60000))
				for _, source := range []*machine{s.a, s.b} {
					s.getLink(s.c.id, source.id).extraDelay = 20 * time.Millisecond
				}
				s.c.restartNode()
				logID := s.metadata.GetTenant(s.tenant.id).LogId
				s.waitFor("the replica", func() bool { return s.c.process.engine.GetGroupState(scriptGroupID) != nil })
				if stage != "before the copy" {
					s.waitFor("the first copied record", func() bool { return s.c.process.getEndOffset(logID) > 0 })
				}
				s.c.setIsolated(true)
				if s.advance(3 * time.Second); stage == "after a restart" {
					s.c.stopNode(false)
					s.c.restartNode()
				}
				s.bucket.isDown = false
				s.recoverFromC()
				s.expectReadable(startOffset, archivedOffset)
				for _, stored := range s.tenant.appends {
					s.submitTo(s.getTenantLeader(), stored.attempt.write).expectSuccess()
				}
				s.readFrom(s.getTenantLeader(), nodeapi.ReadRequest{MaxBytes: 1}).expectReason(fairlogv1.Reason_OFFSET_TRIMMED)
			})
		})
	}
}

func TestDeletionKeepsTheDiscardedRecordsOfOtherTenantsInPacks(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		deleted := s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.waitForRest()
		s.c.setIsolated(true)
		s.store(s.newWrite(deleted, 1, 10))
		s.appendRecords(2)
		s.advance(time.Second)
		beforeRecovery, expectedOffset := s.metadata.GetTenant(s.tenant.id), s.tenant.endOffset
		packed := s.openBucketView().packed
		s.assertTrue(len(packed[deleted.id]) == 1, "the other tenant is in %d packs, expected 1", len(packed[deleted.id]))
		s.recoverFromC()
		s.deleteTenant(deleted, nil)
		s.advance(time.Second)
		s.waitForArchive()
		v := s.openBucketView()
		history, err := v.archive.FindHistory(beforeRecovery, v.packed[s.tenant.id])
		v.requireReadable(err)
		s.assertTrue(history.Log.EndOffset == expectedOffset && len(v.packed[deleted.id]) == 0,
			"the packs end at offset %d and have %d parts of the deleted tenant, expected %d and none",
			history.Log.EndOffset, len(v.packed[deleted.id]), expectedOffset)
		for block, err := range history.IterateBlocks(0) {
			if v.requireReadable(err); block.Start != nil {
				_, _, err = v.archive.ReadAppends(block)
				v.requireReadable(err)
			}
		}
	})
}

// c lags behind the chain. As a deposed leader, it also has appends that were never committed.
func TestRecoveryAdoptsAChainThatIsAheadOfTheSurvivor(t *testing.T) {
	t.Parallel()
	for _, uncommittedCount := range []int{0, 1, 20} {
		t.Run(fmt.Sprintf("uncommittedCount=%d", uncommittedCount), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.archiveSegments(1)
				uncommitted := s.isolateWithUncommittedAppends(s.c, uncommittedCount)
				for range 2 {
					s.store(s.newWrite(s.tenant, 2, objectBytes/2))
					s.advance(2 * time.Second)
				}
				archivedOffset := s.tenant.endOffset
				s.loseAllButC()
				s.expectEpochStart(archivedOffset)
				s.expectReadable(0, archivedOffset)
				s.repeatAppends(uncommitted)
			})
		})
	}
}

// The recovery needs no segment that c knows already. A later one can have records that c lacks.
func TestRecoveryWaitsForADamagedSegmentOnlyIfTheSurvivorHasMissedIt(t *testing.T) {
	t.Parallel()
	for _, isMissed := range []bool{false, true} {
		t.Run(fmt.Sprintf("isMissed=%t", isMissed), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.archiveSegments(1)
				s.advance(2 * time.Second)
				if isMissed {
					s.c.setIsolated(true)
					s.store(s.newWrite(s.tenant, 2, objectBytes/2))
					s.advance(3 * time.Second)
				}
				for _, m := range []*machine{s.a, s.b} {
					m.eraseDisk()
					m.restartNode()
				}
				s.c.setIsolated(false)
				s.advance(3 * time.Second)
				s.metadata = s.c.process.metadata
				s.recoverLostGroups()
				name := fmt.Sprintf("%s/tenants/%d/%s", s.metadata.GetArchiveID(), s.tenant.id, slices.Min(s.listSegments(s.tenant)))
				original, err := s.bucket.GetSuffix(name, 4*objectBytes)
				mustSucceed(err)
				mustSucceed(s.bucket.Memory.Put(name, []byte("damaged")))
				s.tenant.hasDamagedArchive = true
				s.advance(5 * time.Second)
				isWaiting := s.metadata.GetGroup(scriptGroupID).Recovery != nil
				s.assertTrue(isWaiting == isMissed, "isWaiting = %t, expected %t", isWaiting, isMissed)
				mustSucceed(s.bucket.Memory.Put(name, original))
				s.tenant.hasDamagedArchive = false
				s.appendRecords(1)
			})
		})
	}
}

// finishRun checks that a restore has every record.
func TestRecoveryUploadsAgainWhatOnlyADiscardedSegmentHas(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.waitForArchive()
		s.c.setIsolated(true)
		s.store(s.newWrite(s.tenant, 1, objectBytes/2))
		s.waitFor("the deletion of the packs", func() bool { return len(s.listObjects("packs/")) == 0 })
		s.recoverFromC()
		s.waitForArchive()
		restored, _ := s.openBucketView().restoreTenant(s.tenant)
		s.assertTrue(restored.EndOffset == s.tenant.endOffset, "a restore gives %+v, expected offset %d", restored, s.tenant.endOffset)
	})
}

func TestRecoveryUnderLoadWithAnArchive(t *testing.T) {
	t.Parallel()
	for seed := range *recoverySeedCount / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runArchivedQuorumLoss(t, seed)
		})
	}
}

// In this run the survivor ends at offset 437, and the key of that offset is in a segment that ends below it.
func TestRecoveryImportsTheKeysOfATrimThatSpansSegments(t *testing.T) { runArchivedQuorumLoss(t, 251) }

// In this run the survivor's unapplied entries extend the target of a move, whose source it has no replica of.
func TestRecoveryCopiesTheUnappliedAppendsOfAMoveTarget(t *testing.T) { runArchivedQuorumLoss(t, 367) }

func runArchivedQuorumLoss(t *testing.T, seed uint64) {
	random := newRandom(seed)
	sizes := drawSettings(random)
	sizes.archive = drawArchiveOptions(random)
	s := newSimulation(random, sizes, getTraceWriter())
	if err := s.runScenario(s.runQuorumLoss); err != nil {
		t.Fatal(err)
	}
}
