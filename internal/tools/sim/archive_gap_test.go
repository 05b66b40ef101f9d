package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

func (s *script) restoreAboveGaps() (*archive.History, map[keyindex.Hash]keyindex.Value) {
	v := s.openBucketView()
	history, err := v.archive.FindHistoryAboveGaps(s.metadata.GetTenant(s.tenant.id), v.packed[s.tenant.id])
	mustSucceed(err)
	_, keys := v.restoreHistory(s.tenant, history)
	return history, keys
}

func TestRestoreReadsTheIntactSegmentsAboveAGap(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(4)
		s.waitForArchive()
		repair := s.damageObject(s.getSegmentName(1), true)
		isLost := s.findLostOffsets()
		s.assertTrue(len(isLost) > 0 && s.findRestoreError() != nil, "lost offsets = %v, restore error = %v, expected both", isLost, s.findRestoreError())
		history, keys := s.restoreAboveGaps()
		log, expectedStart := history.Log, slices.Max(slices.Collect(maps.Keys(isLost)))+1
		s.assertTrue(history.Loss != nil && log.Start.Offset == expectedStart && log.EndOffset == s.tenant.endOffset && expectedStart < log.EndOffset,
			"a restore has the offsets %d to %d and the loss %v, expected %d to %d", log.Start.Offset, log.EndOffset, history.Loss, expectedStart, s.tenant.endOffset)
		for _, stored := range s.tenant.appends {
			_, hasKey := keys[s.tenant.hashKey(stored.attempt.write.key)]
			s.assertTrue(hasKey != isLost[stored.FirstOffset], "the restore has the key of offset %d: %t, with the lost offsets %v", stored.FirstOffset, hasKey, isLost)
		}
		repair()
	})
}

// listArchivedOffsets returns the offsets that any pack, or any segment outside unusedNames, has.
func (s *script) listArchivedOffsets(unusedNames []string) map[uint64]bool {
	v := s.openBucketView()
	parts, isArchived := v.packed[s.tenant.id], map[uint64]bool{}
	for _, name := range s.listSegments(s.tenant) {
		segmentParts, err := v.archive.ReadParts(fmt.Sprintf("tenants/%d/%s", s.tenant.id, name))
		if mustSucceed(err); !slices.Contains(unusedNames, name) {
			parts = append(parts, segmentParts...)
		}
	}
	for _, part := range parts {
		for _, block := range part.AppendBlocks {
			for offset := block.Start.GetOffset(); offset < block.End.GetOffset(); offset++ {
				isArchived[offset] = true
			}
		}
	}
	return isArchived
}

func TestRestoreThatSkipsGapsStartsDirectlyAboveTheLastMissingRecord(t *testing.T) {
	runLossSeeds(t, func(s *script) {
		for range 3 {
			s.changeLogRandomly(20)
			s.waitForArchive()
			complete, unusedNames := s.snapshotBucket(), s.listUnusedSegments()
			expectedLog, _ := s.openBucketView().restoreTenant(s.tenant)
			for range 30 {
				lost := slices.Sorted(maps.Keys(s.replaceBucket(s.removeRandomObjects(complete))))
				history, _ := s.restoreAboveGaps()
				log, isArchived := history.Log, s.listArchivedOffsets(unusedNames)
				s.assertTrue(log.Start.Offset <= expectedLog.Start.Offset || history.Loss != nil && !isArchived[log.Start.Offset-1],
					"without %v a restore starts at offset %d with the loss %v, although the bucket has the record before it", lost, log.Start.Offset, history.Loss)
				for offset := range isArchived {
					s.assertTrue(offset < log.EndOffset, "without %v a restore ends at offset %d, although the bucket has offset %d", lost, log.EndOffset, offset)
				}
				s.assertTrue(history.Loss == nil || s.findRestoreError() != nil, "without %v a restore that skips no gap succeeds despite %v", lost, history.Loss)
			}
			s.replaceBucket(complete)
			s.tenant.hasDamagedArchive = false
		}
	})
}

// archiveFenceSegment returns the name of a new segment that has only a fence.
func (s *script) archiveFenceSegment() string {
	fenced, segmentCount := s.newPayment().key, len(s.listSegments(s.tenant))
	s.sendKeyQuery(routeTo(s.getTenantLeader()), s.tenant, fenced, true, func(*fairlogv1.KeyResponse, *fairlogv1.Failure) {})
	s.advance(260 * archiveInterval) // Each change gets a segment, and each log an audit, within 240 intervals.
	s.assertTrue(fenced.fenceToken != 0 && len(s.listSegments(s.tenant)) == segmentCount+1, "segments = %v, expected %d", s.listSegments(s.tenant), segmentCount+1)
	return s.getSegmentName(0)
}

func TestLeaderReplacesALostSegmentThatHasOnlyKeys(t *testing.T) {
	t.Parallel()
	// The links of later segments lead through the sequence number 16.
	for _, c := range []struct{ earlierCount, lostCount, laterCount int }{{1, 1, 1}, {1, 3, 1}, {14, 3, 20}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.archiveSegments(c.earlierCount)
				var names []string
				for range c.lostCount {
					names = append(names, s.archiveFenceSegment())
				}
				s.archiveSegments(c.laterCount)
				for _, name := range names {
					s.damageObject(name, true)
				}
				s.assertTrue(s.findRestoreError() != nil, "a restore succeeds without %v", names)
				withoutExport, segmentCount := s.snapshotBucket(), len(s.listSegments(s.tenant))
				s.advance(260 * archiveInterval)
				s.assertTrue(len(s.listSegments(s.tenant)) == segmentCount+1, "segments = %v, expected %d", s.listSegments(s.tenant), segmentCount+1)
				for range 2 {
					s.expectReadable(0, s.tenant.endOffset)
					s.expectCompleteRestore()
					s.compareArchive()
					s.replaceBucket(withoutExport) // The leader must notice that the export is lost too.
					s.assertTrue(s.findRestoreError() != nil, "a restore succeeds without the export of the keys")
					s.advance(260 * archiveInterval)
				}
				s.continueInSlowCopy(0) // Its verification follows the links from the head.
				s.expectCompleteRestore()
				s.waitForRest()
				s.loseAllButC()
				s.expectCompleteRestore()
				s.expectReadable(0, s.tenant.endOffset)
			})
		})
	}
}

func TestExportOfKeysDoesNotReplaceItsOwnLostSegment(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		s.waitForArchive()
		recordSegmentCount, leader := len(s.listSegments(s.tenant)), s.getTenantLeader()
		for range objectBytes / 4 { // Their export takes several segments.
			s.sendKeyQuery(routeTo(leader), s.tenant, s.newPayment().key, true, func(*fairlogv1.KeyResponse, *fairlogv1.Failure) {})
			s.advance(2 * time.Millisecond)
		}
		s.advance(260 * archiveInterval)
		s.damageObject(s.getSegmentName(len(s.listSegments(s.tenant))-recordSegmentCount-1), true)
		s.bucket.putDelay, s.bucket.delayedNamePart = 10*archiveInterval, "/tenants/" // Audits of the gap run between the segments.
		expectedSequence := s.getAppliedLog().GetArchive().Head.Sequence + 2
		s.waitUntil(checkScript, 300*archiveInterval, func() string {
			if s.getAppliedLog().GetArchive().Head.Sequence < expectedSequence {
				return "the export has no second segment"
			}
			return ""
		})
		for len(s.listSegments(s.tenant)) > recordSegmentCount+1 {
			s.damageObject(s.getSegmentName(1), true)
		}
		s.advance(260 * archiveInterval)
		s.bucket.putDelay = 0
		s.expectCompleteRestore()
		s.compareArchive()
	})
}

func TestRestoreThatSkipsGapsOmitsTheSegmentsThatARepairHasSuperseded(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveUnevictedSegments(6)
		s.waitForArchive()
		lastSequence := s.getAppliedLog().GetArchive().Head.Sequence
		s.damageObject(s.getSegmentName(len(s.listSegments(s.tenant))-1), true)
		s.bucket.putDelay, s.bucket.delayedNamePart = archiveInterval, "/tenants/"
		s.waitUntil(checkScript, 300*archiveInterval, func() string {
			if s.getAppliedLog().GetArchive().Head.Sequence < lastSequence+2 {
				return "the repair has no second segment"
			}
			return ""
		})
		chained := s.getAppliedLog().GetArchive().Chained
		s.assertTrue(chained.End.Offset < s.tenant.endOffset, "the repair has reached offset %d, expected a lower one", chained.End.Offset)
		repair := s.damageObject(s.getSegmentName(1), true)
		history, _ := s.restoreAboveGaps()
		s.assertTrue(history.Loss != nil && history.Log.EndOffset >= chained.End.Offset, "a restore gives %+v with the loss %v", history.Log, history.Loss)
		repair()
		s.bucket.putDelay = 0
		s.expectCompleteRestore()
	})
}
