package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

// listPackedOffsets returns the first offsets of the tenant's appends in the packs of logEpoch.
func (s *script) listPackedOffsets(logEpoch uint64) (offsets []uint64) {
	v := s.openBucketView()
	for _, part := range v.packed[s.tenant.id] {
		for _, block := range part.ListAppendBlocks() {
			_, appends, err := v.archive.ReadAppends(block)
			v.requireReadable(err)
			for _, stored := range appends {
				if part.LogEpoch == logEpoch {
					offsets = append(offsets, stored.FirstOffset)
				}
			}
		}
	}
	slices.Sort(offsets)
	return offsets
}

func TestExpiredAppendsLeaveThePacksFromBeforeARecovery(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.bucket.isDown = true // So that one block has appends of two ages.
		s.appendRecords(1)
		olderEndOffset := s.tenant.endOffset
		s.advance(time.Second)
		s.appendRecords(3)
		s.bucket.isDown = false
		s.waitForArchive()
		s.waitForRest()
		logEpoch := s.openBucketView().packed[s.tenant.id][0].LogEpoch
		s.c.setIsolated(true)
		s.recoverFromC()
		offsets := s.listPackedOffsets(logEpoch)
		s.assertTrue(len(offsets) > 3 && offsets[len(offsets)-3] == olderEndOffset, "the packs have the offsets %v, expected all", offsets)

		for index, expected := range [][]uint64{offsets[len(offsets)-2:], nil} {
			s.trimAt(s.getTenantLeader(), []uint64{olderEndOffset + 1, s.tenant.endOffset}[index]).expectSuccess()
			s.skipIdleTime(30 * dayDuration)
			s.advance(750 * archiveInterval)
			actual := s.listPackedOffsets(logEpoch)
			s.assertTrue(slices.Equal(actual, expected), "the packs have the offsets %v, expected %v", actual, expected)
		}
	})
}

func TestTrimmedAppendsLeaveThePacksFromBeforeARecovery(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.waitForArchive()
		s.c.setIsolated(true)
		s.appendRecords(2)
		s.advance(time.Second)
		beforeRecovery := s.metadata.GetTenant(s.tenant.id)
		s.recoverFromC()
		s.trimAt(s.getTenantLeader(), s.tenant.endOffset).expectSuccess()
		s.skipIdleTime(30 * dayDuration)
		s.advance(1000 * archiveInterval)
		v, appendCount := s.openBucketView(), 0
		history, err := v.archive.FindHistory(beforeRecovery, v.packed[s.tenant.id])
		v.requireReadable(err)
		for block, err := range history.IterateBlocks(0) {
			if v.requireReadable(err); block.Start != nil {
				_, appends, err := v.archive.ReadAppends(block)
				v.requireReadable(err)
				appendCount += len(appends)
			}
		}
		s.assertTrue(appendCount == 0, "the bucket has %d appends 30 days after a trim of the whole log, expected 0", appendCount)
	})
}

func TestTrimmedAppendWithAnUnexpiredKeyStaysInThePacksFromBeforeARecovery(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.bucket.isDown = true // So that one block has appends of two ages.
		s.appendRecords(1)
		s.advance(time.Second)
		leader := s.getTenantLeader()
		leader.setFormatVersion(metadata.FormatVersion2)
		for range 8 { // The last two share a commit time, so the retained one keeps both keys.
			s.submitTo(leader, s.newWrite(s.tenant, 1, 10))
		}
		s.advance(time.Second)
		leader.setFormatVersion(metadata.MaxFormatVersion)
		s.bucket.isDown = false
		s.waitForArchive()
		s.waitForRest()
		logEpoch := s.openBucketView().packed[s.tenant.id][0].LogEpoch
		s.c.setIsolated(true)
		s.recoverFromC()
		offsets := s.listPackedOffsets(logEpoch)

		s.trimAt(s.getTenantLeader(), offsets[len(offsets)-1]).expectSuccess()
		s.skipIdleTime(30 * dayDuration)
		s.advance(750 * archiveInterval)
		actual, trimmedOffset := s.listPackedOffsets(logEpoch), offsets[len(offsets)-2]
		s.assertTrue(slices.Contains(actual, trimmedOffset) && !slices.Contains(actual, offsets[0]),
			"the packs have the offsets %v, expected %d and not %d", actual, trimmedOffset, offsets[0])
	})
}
