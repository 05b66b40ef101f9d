package archiver

import (
	"errors"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/platform/fifo"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// maxVerificationCount bounds the segments that a shard verifies concurrently. Each takes the memory of one block.
const maxVerificationCount = 4

// maxUnreservedBlockBytes exceeds the size of any block but that of a large append.
const maxUnreservedBlockBytes = 2 * archive.BlockBytes

// upgradeListingCount is the size of one listing request. After an upgrade, a leader reads only the head of a chain and
// the segments whose appends the replicas store, and lists this many of the newest, which an outdated copy would lack.
const upgradeListingCount = 1000

// locationCheck is what a leader has established about a log that lacks the archive's location. Its chain can take hours
// to read, so uploads and evictions do not wait for all of it. The leader has read back the segments that it adds meanwhile.
type locationCheck struct {
	nonce        uint64 // Of the location.
	verification archive.Verification
	// hasStarted is set once the leader can use the location. It has uploaded the chain from initialEndOffset on itself.
	hasStarted       bool
	initialEndOffset uint64
	hasFoundDamage   bool // The next segment of verification is missing or corrupt.
	// hasChainedPacks is set once the chain has the content of the packs that can be in an earlier bucket only.
	hasChainedPacks bool
	isScheduled     bool
	retryAt         time.Duration
}

// verificationQueue has at most one entry for each log.
type verificationQueue struct {
	local        []func() // Segments whose appends the replicas store. Evictions wait for these, so they have priority.
	evicted      []func()
	runningCount int
}

// updateLocationCheck returns the check of t's log for the current location, or nil if the log needs none.
func (s *Service) updateLocationCheck(t *tracker) *locationCheck {
	if !s.lacksLocation(t.log) {
		t.locationCheck = nil
		return nil
	}
	if nonce := s.config.Metadata.GetArchiveLocation().GetNonce(); t.locationCheck == nil || t.locationCheck.nonce != nonce {
		t.locationCheck = &locationCheck{nonce: nonce}
	}
	if state := t.log.GetArchive(); state.Chained.Includes(state.Uploaded) {
		t.locationCheck.hasChainedPacks = true
	}
	return t.locationCheck
}

// needsLocationSegment reports whether a log's next upload must be a segment, which replaces its packs or ends its check.
func (s *Service) needsLocationSegment(t *tracker) bool {
	check := s.updateLocationCheck(t)
	return check != nil && (!check.hasChainedPacks || check.verification.IsComplete(t.log))
}

// hasVerifiedLocalAppends reports whether the current bucket is known to have the chained appends that the replicas store.
func (c *locationCheck) hasVerifiedLocalAppends(log *groupstate.Log) bool {
	offset := log.GetLocalStart().Offset
	return c.hasStarted && offset >= c.initialEndOffset || c.verification.CoversOffset(offset)
}

// awaitsVerification reports whether the evictions of t's log must wait. If space is low, only known damage stops them:
// each segment was read back from the bucket that received it, and the lag tells the operator to keep that bucket.
func (g *Group) awaitsVerification(t *tracker) bool {
	check := g.service.updateLocationCheck(t)
	if check == nil || check.hasVerifiedLocalAppends(t.log) {
		return false
	}
	return !check.hasStarted || check.hasFoundDamage || g.term.GetSpaceLevel() == storage.SpaceAvailable
}

// queueVerification queues the next segment of a log that lacks the location, if one is due.
func (g *Group) queueVerification(t *tracker) {
	s := g.service
	check := s.updateLocationCheck(t)
	if check == nil || !s.acceptsLogs() || !g.isArchivable(t) {
		return
	}
	if !check.hasStarted {
		check.hasStarted, check.initialEndOffset = true, t.log.GetArchive().Chained.End.Offset
	}
	if check.isScheduled || s.config.Loop.Now() < check.retryAt || check.verification.IsComplete(t.log) {
		return
	}
	waiting := &s.verifications.local
	if check.hasVerifiedLocalAppends(t.log) {
		waiting = &s.verifications.evicted
	}
	check.isScheduled, *waiting = true, append(*waiting, func() { g.verifyNextSegment(t, check, 0) })
}

func (s *Service) startVerifications() {
	s.verifications.startJobs(maxVerificationCount)
	s.chainChecks.startJobs(maxChainCheckCount)
}

func (q *verificationQueue) startJobs(maxCount int) {
	for _, waiting := range []*[]func(){&q.local, &q.evicted} {
		for len(*waiting) > 0 && q.runningCount < maxCount {
			fifo.PopFirst(waiting)()
		}
	}
}

// verifyNextSegment releases reservedBytes of largeVerificationBudget. If it meets a larger block, it reserves that and starts again.
func (g *Group) verifyNextSegment(t *tracker, check *locationCheck, reservedBytes int) {
	s, verification := g.service, check.verification
	if !s.acceptsLogs() || !g.isArchivable(t) || check != s.updateLocationCheck(t) || verification.IsComplete(t.log) {
		check.isScheduled = false
		s.largeVerificationBudget.Release(reservedBytes)
		return
	}
	limited := s.getVerifiedArchive().WithReadLimit(max(reservedBytes, maxUnreservedBlockBytes))
	chain := archive.Chain{Archive: limited, TenantID: t.log.TenantID, Head: t.log.GetArchive().Head}
	log := *t.log
	skipsEvicted := s.config.Metadata.GetArchiveLocation().GetFollowsUpgrade() && verification.CoversOffset(log.GetLocalStart().Offset)
	s.verifications.runningCount++
	var exceeded *archive.ReadLimitError
	s.runJob(func() (err error) {
		if skipsEvicted {
			verification, err = chain.EndVerification(verification, &log, upgradeListingCount)
		} else {
			verification, err = chain.VerifyNextSegment(verification)
		}
		if errors.As(err, &exceeded) {
			return nil
		}
		return err
	}, func(err error) {
		if s.largeVerificationBudget.Release(reservedBytes); exceeded != nil {
			s.largeVerificationBudget.Reserve(s.config.Loop, exceeded.SizeBytes, func() {
				s.verifications.runningCount--
				g.verifyNextSegment(t, check, exceeded.SizeBytes)
				s.startVerifications()
			})
			return
		}
		s.verifications.runningCount--
		if check.verification, check.isScheduled = verification, false; err != nil {
			check.retryAt = s.config.Loop.Now() + s.config.Interval/roundsPerInterval
		}
		if errors.Is(err, objectstore.ErrNotFound) {
			t.chain.suspectSegments(verification.GetNextRange())
		}
		isDamaged := errors.Is(err, archive.ErrCorrupt) || errors.Is(err, objectstore.ErrNotFound)
		check.hasFoundDamage = isDamaged || check.hasFoundDamage && err != nil
		g.queueVerification(t)
		s.startVerifications()
	})
}
