package archiver

import (
	"cmp"
	"math"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
)

// fullExpiryIntervals is a day at DefaultInterval.
const fullExpiryIntervals = 24 * maxSegmentDelayIntervals

// deleteExpiredSegments removes, once in maxSegmentDelayIntervals, what the logs' heads no longer need.
func (g *Group) deleteExpiredSegments(now time.Duration) {
	if now >= g.nextExpiryAt {
		g.nextExpiryAt = math.MaxInt64
		g.resetExpiry(now)
		g.expireLogs(g.state.ListLogIDs())
	}
}

// resetExpiry makes the next pass a full one for the logs that precede the location. The operator's copy of the earlier
// bucket can restore their expired appends, and no node learns when that copy has ended. A late upload or a rollback
// of the bucket can do so for any log, so it resets all of them once in fullExpiryIntervals.
func (g *Group) resetExpiry(now time.Duration) {
	location, isFull := g.service.config.Metadata.GetArchiveLocation(), now >= g.nextFullExpiryAt
	if isFull {
		g.nextFullExpiryAt = now + fullExpiryIntervals*g.service.config.Interval
	}
	for _, t := range g.trackers {
		if isFull || t.log.TenantID < location.GetNextId() && !location.FollowsUpgrade {
			t.expired = groupstate.Progress{}
		}
	}
}

func (t *tracker) mayHaveExpiredSegments(chained groupstate.Progress) bool {
	hasAdvanced := chained.StartOffset > t.expired.StartOffset || chained.KeyHorizon > t.expired.KeyHorizon
	return hasAdvanced && chained.KeyHorizon > 0
}

func (g *Group) expireLogs(logIDs []uint64) {
	s := g.service
	for index, logID := range logIDs {
		t := g.trackers[logID]
		if t == nil || !t.mayHaveExpiredSegments(t.log.GetArchive().Chained) || !g.isArchivable(t) {
			continue
		}
		state := t.log.GetArchive()
		chain := archive.Chain{Archive: s.archive, TenantID: t.log.TenantID, Head: state.Head}
		s.runJob(func() error { return cmp.Or(chain.FinishReplacements(), chain.DeleteExpired(state.Chained)) }, func(err error) {
			if err != nil {
				g.expireLogs(logIDs[index+1:])
				return
			}
			s.uploads.redactions = append(s.uploads.redactions, func() {
				g.redactChain(t, chain, state.Chained, func() { g.expireLogs(logIDs[index+1:]) })
			})
			s.startUploads()
		})
		return
	}
	g.nextExpiryAt = s.config.Loop.Now() + maxSegmentDelayIntervals*s.config.Interval
}

// redactChain holds one segment at a time, so it counts as an upload.
func (g *Group) redactChain(t *tracker, chain archive.Chain, chained groupstate.Progress, done func()) {
	s, previous := g.service, t.expired
	if !g.isArchivable(t) {
		done()
		return
	}
	finishRedaction := func() {
		s.releaseUpload(kindSegment, s.getObjectBytes())
		done()
		s.startUploads()
	}
	s.reserveUpload(kindSegment, s.getObjectBytes(), func() {
		if !g.isArchivable(t) { // It has waited for memory.
			finishRedaction()
			return
		}
		s.runPutJob(g, []uint64{chain.TenantID}, func() error { return chain.RedactExpired(chained, previous) }, func(err error) {
			if err == nil {
				t.expired = chained
			}
			finishRedaction()
		})
	})
}
