package archiver

import (
	"math"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/archive"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
)

// deleteExpiredSegments deletes, once in maxSegmentDelayIntervals, the segments that the logs' heads no longer need.
func (g *Group) deleteExpiredSegments(now time.Duration) {
	if now >= g.nextExpiryAt {
		g.nextExpiryAt = math.MaxInt64
		g.expireLogs(g.state.ListLogIDs())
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
		s.runJob(func() error { return chain.DeleteExpired(state.Chained) }, func(err error) {
			if err == nil {
				t.expired = state.Chained
			}
			g.expireLogs(logIDs[index+1:])
		})
		return
	}
	g.nextExpiryAt = s.config.Loop.Now() + maxSegmentDelayIntervals*s.config.Interval
}
