package archiver

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// A leader checks a log's chain before each eviction, after an operation has missed one of its segments, and once in
// maxSegmentDelayIntervals. The next segments then repeat what the bucket has lost and the replicas have: their appends,
// and once the others are trimmed, the keys of those. See journal/archive-gaps.md.

// maxChainCheckCount bounds the logs that a shard checks concurrently. A check reads only manifests.
const maxChainCheckCount = 16

// chainState is what a leader has established about the segments of one log.
type chainState struct {
	isChecking bool
	retryAt    time.Duration // No check starts earlier.
	auditAt    time.Duration // Of the next check that looks beyond the head and the appends that the replicas store.
	// firstLocalEnd is the end of the first segment with such appends, if it is above the log's local start.
	firstLocalEnd logstore.Boundary

	// suspected has the segments that the next audit confirms, and recorded the last gap from a manifest that it has had.
	suspected, recorded *archivepb.SequenceRange
	listedName          string            // The next audit lists the segments that follow it.
	gap                 *archive.GapError // No repair can close it.
	mayLackKeys         bool              // See archive.Confirmation.
	// repair is valid while the log's head and local start are those of repaired.
	repair   *archive.Repair
	repaired groupstate.Archive

	arePacksChecked bool  // See listUncheckedPacks.
	flushedAt       int64 // As packCollector.flushedAt, for this log.
}

// suspectSegments makes an audit due. sequences may be nil.
func (c *chainState) suspectSegments(sequences *archivepb.SequenceRange) {
	if c.gap == nil { // Otherwise audits are frequent, and end at that gap.
		c.auditAt = 1
	}
	if sequences != nil {
		c.suspected = sequences
	}
}

func (t *tracker) getRepair() *archive.Repair {
	if c, state := &t.chain, t.log.GetArchive(); c.repair != nil && (state.Head != c.repaired.Head || state.LocalStart != c.repaired.LocalStart) {
		c.repair = nil
	}
	return t.chain.repair
}

// needsKeyExport reports whether the chain of an active log can lack keys, which the key index has.
func (s *Service) needsKeyExport(t *tracker) bool {
	return (t.hasKeyGap() || t.chain.mayLackKeys) && t.log.Phase == groupstate.Active && s.mayRepairChains()
}

// hasKeyGap reports whether the chain has a gap without a retained append.
func (t *tracker) hasKeyGap() bool {
	gap := t.chain.gap
	return gap != nil && (gap.EndOffset <= t.log.Start.Offset || gap.PlanBypass() != nil)
}

// mayRepairChains reports whether every replica lowers Archive.Uploaded with a repair, and every reader knows first_sequence.
func (s *Service) mayRepairChains() bool {
	return s.config.Metadata.HasFormatVersion(metadata.FormatVersion5)
}

// planSegment returns the progress that the next segment of t's log continues.
func (s *Service) planSegment(t *tracker) (from groupstate.Progress, continuation archive.Continuation) {
	from = t.log.GetArchive().Chained
	if continuation.Repair = t.getRepair(); continuation.Repair != nil {
		from = continuation.Repair.From
	}
	if t.chain.gap != nil {
		continuation.Gap = t.chain.gap.GetRange()
	}
	if s.needsKeyExport(t) {
		from.KeyTime = 0 // It exports all keys.
	}
	return from, continuation
}

// markKeyExport records that p ends an export of all keys. The chain then starts after a gap whose trim has preceded
// it, or bypasses a gap without appends.
func (p *part) markKeyExport() {
	if !p.upload.needsKeyExport(p.tracker) || p.from.KeyTime != 0 || p.manifest.LacksKeys || p.log.Phase != groupstate.Active {
		return
	}
	p.continuation.FirstSequence = 1
	switch gap := p.tracker.chain.gap; {
	case gap == nil || gap.GetRange().Last > p.log.GetArchive().Head.Sequence: // It has a part of this export, so another one follows.
	case gap.EndOffset <= p.log.Start.Offset:
		p.continuation.FirstSequence = gap.GetRange().Last + 1
	case gap.PlanBypass() != nil:
		p.continuation.Bypasses = []*archivepb.Bypass{gap.PlanBypass()}
	}
}

// recordSegment follows the commit of the segment with p.
func (p *part) recordSegment() {
	t := p.tracker
	if p.from.End.Offset <= t.log.GetLocalStart().Offset {
		t.chain.firstLocalEnd = p.progress.End
	}
	if p.continuation.Repair != nil {
		t.coveredAt, t.locationCheck = [kindCount]int64{}, nil
	}
	t.chain.mayLackKeys = t.chain.mayLackKeys && p.continuation.FirstSequence == 0
	if p.continuation.FirstSequence > 1 || p.continuation.Bypasses != nil {
		t.chain.gap, t.locationCheck = nil, nil
		t.chain.suspectSegments(nil)
	}
}

// queueChainCheck queues the check of t's log if one is due.
func (g *Group) queueChainCheck(t *tracker) {
	s, c, now := g.service, &t.chain, g.service.config.Loop.Now()
	if t.log.GetArchive().Head.Sequence == 0 || c.isChecking || now < c.retryAt || t.getRepair() != nil {
		return
	}
	if c.auditAt == 0 { // A new leader spreads the audits of its logs.
		c.auditAt = now + time.Duration(s.config.Random.Int64N(int64(maxSegmentDelayIntervals*s.config.Interval)))
	}
	isEvictionDue := g.isEvictionDue(t)
	if !isEvictionDue && now < c.auditAt || !s.acceptsLogs() || !g.isArchivable(t) {
		return
	}
	waiting := &s.chainChecks.evicted
	if isEvictionDue {
		waiting = &s.chainChecks.local
	}
	c.isChecking, *waiting = true, append(*waiting, func() { g.checkChain(t) })
}

func (g *Group) checkChain(t *tracker) {
	s, c := g.service, &t.chain
	if c.isChecking = s.acceptsLogs() && g.isArchivable(t); !c.isChecking {
		return
	}
	chain, nonce, ranges := s.newLogChain(t.log), s.verifiedNonce, g.takeAuditedRanges(t)
	if s.lacksLocation(t.log) {
		chain.Archive = s.getVerifiedArchive()
	}
	s.chainChecks.runningCount++
	finish := func(hasEvicted bool) {
		s.chainChecks.runningCount--
		if c.isChecking = false; hasEvicted {
			g.queueChainCheck(t)
		}
		s.startVerifications()
	}
	var result archive.Confirmation
	var gap *archive.GapError
	listedName := c.listedName
	s.runJob(func() (err error) {
		var unlisted []*archivepb.SequenceRange
		if len(ranges) > 0 {
			if unlisted, listedName, err = chain.FindUnlistedRanges(listedName); err != nil {
				return err
			}
		}
		result, err = chain.ConfirmChain(slices.Concat(ranges, unlisted)...)
		if gap, _ = errors.AsType[*archive.GapError](err); gap != nil {
			return nil
		}
		return err
	}, func(err error) {
		state, checked := t.log.GetArchive(), chain.Log.GetArchive()
		isCurrent := g.isArchivable(t) && s.acceptsLogs() && nonce == s.verifiedNonce
		if isOutdated := gap != nil && (state.Head != checked.Head || state.LocalStart != checked.LocalStart); err != nil || !isCurrent || isOutdated {
			if c.retryAt = s.config.Loop.Now() + s.config.Interval/roundsPerInterval; len(ranges) > 0 {
				c.auditAt = c.retryAt
			}
		} else {
			c.listedName = listedName
			g.recordCheck(t, result, gap, ranges)
		}
		if !isCurrent || t.getRepair() != nil {
			result.LocalLinks = nil
		}
		g.evictSegments(t, chain, result.LocalLinks, finish)
	})
}

// newLogChain returns a value that a job may use.
func (s *Service) newLogChain(log *groupstate.Log) archive.LogChain {
	return archive.LogChain{Archive: s.archive, Tenant: s.config.Metadata.GetTenant(log.TenantID), Log: new(*log)}
}

// takeAuditedRanges returns nil unless an audit is due. Its last range selects the oldest segment that is needed,
// which a lifecycle rule would delete first.
func (g *Group) takeAuditedRanges(t *tracker) []*archivepb.SequenceRange {
	s, c := g.service, &t.chain
	if s.config.Loop.Now() < c.auditAt {
		return nil
	}
	c.auditAt = s.config.Loop.Now() + maxSegmentDelayIntervals*s.config.Interval
	var known *archivepb.SequenceRange
	if c.gap != nil {
		known = c.gap.GetRange()
	}
	return []*archivepb.SequenceRange{c.suspected, known, {First: 1, Last: 1}}
}

// recordCheck takes the results of a check of ranges. gap may be nil.
func (g *Group) recordCheck(t *tracker, result archive.Confirmation, gap *archive.GapError, ranges []*archivepb.SequenceRange) {
	s, c := g.service, &t.chain
	var repair *archive.Repair
	if gap != nil {
		repair = gap.PlanRepair(s.config.Metadata.GetTenant(t.log.TenantID), t.log)
	}
	switch {
	case repair != nil && !s.mayRepairChains():
		c.retryAt = s.config.Loop.Now() + s.config.Interval/roundsPerInterval
		c.auditAt = c.retryAt
		s.recordError(fmt.Errorf("%w. Its uploads continue once the cluster has format version %d", gap, metadata.FormatVersion5))
		return
	case repair != nil:
		s.recordError(gap)
		g.suspectRollback()
		if c.repair, c.repaired, c.auditAt = repair, t.log.GetArchive(), 1; repair.Remainder != nil {
			c.gap = repair.Remainder
		}
		return
	case len(ranges) > 0:
		c.mayLackKeys = c.mayLackKeys || result.MayLackKeys
		if c.gap = gap; c.suspected == ranges[0] {
			c.suspected = nil
		}
	}
	if c.gap != nil && !c.gap.IsNeededBy(t.log) { // It has expired.
		c.gap = nil
	}
	if c.gap != nil {
		c.auditAt = min(c.auditAt, s.config.Loop.Now()+collectionIntervals*s.config.Interval)
	} else if result.RecordedGap != nil && result.RecordedGap.Last != c.recorded.GetLast() {
		c.recorded = result.RecordedGap
		c.suspectSegments(c.recorded)
	}
}

// suspectRollback follows the loss of an object. The bucket can have lost the segments and packs of the other logs too.
func (g *Group) suspectRollback() {
	s := g.service
	if now := s.config.Loop.Now(); now >= g.nextRollbackAt {
		g.nextRollbackAt, g.packs.flushedAt = now+maxLagIntervals*s.config.Interval, g.term.GetElapsed()
		g.endList.ends = nil
		for _, t := range g.trackers {
			t.chain.suspectSegments(nil)
		}
	}
}

// findTracker returns the tracker of log, or nil if this shard does not lead it.
func (s *Service) findTracker(log *groupstate.Log) *tracker {
	logID := metadata.GetServingLogID(s.config.Metadata.GetTenant(log.TenantID))
	for _, g := range s.groups {
		if t := g.trackers[logID]; t != nil && t.log == log {
			return t
		}
	}
	return nil
}

// checkReadError hides a *archive.GapError from the callers of a read, unless a repetition would get it too.
func (s *Service) checkReadError(log *groupstate.Log, err error) error {
	gap, isGap := errors.AsType[*archive.GapError](err)
	if !isGap {
		return err
	}
	t := s.findTracker(log)
	if t != nil {
		t.chain.suspectSegments(gap.GetRange())
	}
	// Only a check looks into the bucket of an earlier location.
	if t != nil && t.chain.gap != nil && s.acceptsLogs() && gap.EndOffset > log.Start.Offset {
		return gap
	}
	return errors.New(gap.Error())
}

// describeGaps returns an error that names the gap of the log with the lowest ID, or nil if no log has one.
func (g *Group) describeGaps() error {
	var first *tracker
	gapCount := 0
	for _, t := range g.trackers {
		if t.chain.gap == nil {
			continue
		}
		if gapCount++; first == nil || t.logID < first.logID {
			first = t
		}
	}
	if first == nil {
		return nil
	}
	// After a recovery or a restore, a trim needs the log epoch.
	tenant, offset := g.service.config.Metadata.GetTenant(first.log.TenantID), first.chain.gap.EndOffset
	advice := fmt.Sprintf("copy the missing objects, or save its earlier records and use 'fairlog trim %s %d:%d:%d' to trim it to offset %d",
		tenant.GetName(), first.log.TenantID, metadata.GetClientLogEpoch(tenant), offset, offset)
	if first.hasKeyGap() {
		advice = fmt.Sprintf("its leader uploads the keys again, from format version %d", metadata.FormatVersion5)
	}
	return fmt.Errorf("restores fail for %d of the tenants in group %d. For the first, %s: %w", gapCount, g.id, advice, first.chain.gap)
}
