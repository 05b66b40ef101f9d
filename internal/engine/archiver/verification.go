package archiver

import (
	"fmt"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/archive"
	"github.com/hollowmere/fairlog/internal/platform/fifo"
)

// maxVerificationCount bounds the segments that a node verifies concurrently. Each takes the memory of one block.
const maxVerificationCount = 4

// locationCheck is what a leader has established about a log that lacks the archive's location. Its chain can take hours
// to read, so uploads and evictions do not wait for all of it. The leader has read back the segments that it adds meanwhile.
type locationCheck struct {
	nonce        uint64 // Of the location.
	verification archive.Verification
	// hasChainedPacks is set once the chain has the content of the packs that can be in an earlier bucket only.
	hasChainedPacks bool
	isScheduled     bool
	retryAt         time.Duration
}

// verificationQueue lets the logs take turns, so that the newest segments of all are verified first.
type verificationQueue struct {
	waiting      []func() // At most one for each locationCheck.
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
func (s *Service) hasVerifiedLocalAppends(t *tracker) bool {
	check := s.updateLocationCheck(t)
	return check == nil || check.verification.CoversOffset(t.log.GetLocalStart().Offset)
}

// queueVerification queues the next segment of a log that lacks the location, if one is due.
func (g *Group) queueVerification(t *tracker) {
	s := g.service
	check := s.updateLocationCheck(t)
	if check != nil && !check.isScheduled && s.config.Loop.Now() >= check.retryAt && !check.verification.IsComplete(t.log) {
		check.isScheduled = true
		s.verifications.waiting = append(s.verifications.waiting, func() { g.verifyNextSegment(t, check) })
	}
}

func (s *Service) startVerifications() {
	for q := &s.verifications; len(q.waiting) > 0 && q.runningCount < maxVerificationCount; {
		fifo.PopFirst(&q.waiting)()
	}
}

func (g *Group) verifyNextSegment(t *tracker, check *locationCheck) {
	s, verification := g.service, check.verification
	if !s.acceptsLogs() || !g.isArchivable(t) || check != s.updateLocationCheck(t) || verification.IsComplete(t.log) {
		check.isScheduled = false
		return
	}
	chain := archive.Chain{Archive: s.archive, TenantID: t.log.TenantID, Head: t.log.GetArchive().Head}
	s.verifications.runningCount++
	s.runJob(func() (err error) {
		if verification, err = chain.VerifyNextSegment(verification); err != nil {
			return fmt.Errorf("copy the objects of the earlier --archive-url again, and overwrite the damaged ones: %w", err)
		}
		return nil
	}, func(err error) {
		s.verifications.runningCount--
		if check.verification, check.isScheduled = verification, false; err != nil {
			check.retryAt = s.config.Loop.Now() + s.config.Interval/roundsPerInterval
		}
		g.queueVerification(t)
		s.startVerifications()
	})
}
