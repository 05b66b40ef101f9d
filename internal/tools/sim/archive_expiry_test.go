package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// trimAndExpireKeys trims the log, and then passes the key retention and the delay of deletions in the bucket.
func (s *script) trimAndExpireKeys(startOffset uint64) *groupstate.Log {
	s.trimAt(s.getTenantLeader(), startOffset).expectSuccess()
	s.skipIdleTime(26 * time.Hour)
	s.advance(520 * archiveInterval)
	return s.getAppliedLog()
}

func TestNewestTrimmedAppendsLeaveTheBucket(t *testing.T) {
	t.Parallel()
	for _, localAge := range []time.Duration{0, 30 * dayDuration} {
		t.Run(fmt.Sprint("localAge=", localAge), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.settings.archive.LocalAge = localAge
				s.restartAllNodes()
				firstOffset := s.tenant.endOffset
				for range 6 {
					s.submitTo(s.getTenantLeader(), s.newWrite(s.tenant, 1, objectBytes/4)).expectSuccess()
				}
				s.advance(260 * archiveInterval)
				for _, expected := range []uint64{firstOffset + 1, firstOffset + 4} { // The second advance is below horizonStep.
					s.trimAndExpireKeys(expected)
					actual := s.findFirstArchivedOffset()
					s.assertTrue(actual == expected, "the bucket has the appends from offset %d, expected %d", actual, expected)
				}
			})
		})
	}
}

func (m *machine) setFormatVersion(version uint32) {
	cluster := m.process.metadata.Snapshot()
	cluster.FormatVersion = version
	m.process.metadata.Restore(cluster)
}

// trimWithinOneEntry returns the log after a trim between its last two appends, which a leader at formatVersion has stored in one entry.
func (s *script) trimWithinOneEntry(formatVersion uint32) *groupstate.Log {
	var answers []*answer
	leader := s.getTenantLeader()
	leader.setFormatVersion(formatVersion)
	for range 8 {
		answers = append(answers, s.submitTo(leader, s.newWrite(s.tenant, 1, 10)))
	}
	for _, result := range answers {
		result.expectSuccess()
	}
	leader.setFormatVersion(metadata.MaxFormatVersion)
	s.advance(260 * archiveInterval)
	log := s.trimAndExpireKeys(s.tenant.endOffset - 1)
	actual, expected := log.LastTime-log.Start.PreviousCommitTime, int64(0)
	if formatVersion >= metadata.FormatVersion3 {
		expected = 1
	}
	s.assertTrue(actual == expected, "the last two commit times differ by %d ns, expected %d", actual, expected)
	return log
}

func TestRetainedAppendWithTheCommitTimeOfATrimmedOneKeepsItsKey(t *testing.T) {
	t.Parallel()
	for _, localAge := range []time.Duration{0, 30 * dayDuration} {
		t.Run(fmt.Sprint("localAge=", localAge), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.settings.archive.LocalAge = localAge
				s.restartAllNodes()
				log := s.trimWithinOneEntry(metadata.FormatVersion2)
				s.assertTrue(log.KeyHorizon == log.LastTime, "KeyHorizon = %d, expected %d", log.KeyHorizon, log.LastTime)
			})
		})
	}
}

func TestTrimmedAppendWithTheCommitTimeOfARetainedOneLeavesTheBucket(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		expected := s.trimWithinOneEntry(metadata.FormatVersion2).Start.Offset
		actual := s.findFirstArchivedOffset()
		knownissue.ExpectFailure(t, "newest-trimmed-keys-never-expire", actual < expected,
			"the bucket has the appends from offset %d, expected %d", actual, expected)
	})
}

func TestTrimmedAppendInTheEntryOfARetainedOneLeavesTheBucket(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		log := s.trimWithinOneEntry(metadata.FormatVersion3)
		s.assertTrue(log.KeyHorizon == log.LastTime, "KeyHorizon = %d, expected %d", log.KeyHorizon, log.LastTime)
		actual := s.findFirstArchivedOffset()
		s.assertTrue(actual == log.Start.Offset, "the bucket has the appends from offset %d, expected %d", actual, log.Start.Offset)
	})
}
