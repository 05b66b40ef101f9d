package archiver

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
)

// endList is what a leader has last passed to archive.PutLogEnds.
type endList struct {
	ends          []archive.LogEnd
	locationNonce uint64
	isStoring     bool
	nextStoreAt   time.Duration
}

// storeLogEnds replaces the group's list, at most once in each interval, if an upload has changed it.
func (g *Group) storeLogEnds(now time.Duration) {
	s, list := g.service, &g.endList
	if list.isStoring || now < list.nextStoreAt {
		return
	}
	var ends []archive.LogEnd
	for _, logID := range g.state.ListLogIDs() {
		t := g.trackers[logID]
		uploaded := t.log.GetArchive().Uploaded
		if t.log.Phase != groupstate.Active || uploaded == (groupstate.Progress{}) || !g.isArchivable(t) || g.lacksEpoch(t.log) {
			continue
		}
		logEpoch := metadata.GetLogEpoch(s.config.Metadata.GetTenant(t.log.TenantID))
		ends = append(ends, archive.LogEnd{TenantID: t.log.TenantID, LogEpoch: logEpoch, Offset: uploaded.End.Offset, KeyTime: uploaded.KeyTime})
	}
	if len(ends) == 0 || list.locationNonce == s.verifiedNonce && slices.Equal(ends, list.ends) {
		return
	}
	a, nonce := s.archive, s.verifiedNonce
	list.isStoring, list.nextStoreAt = true, now+s.config.Interval
	s.runJob(func() error { return a.PutLogEnds(g.id, ends) }, func(err error) {
		if list.isStoring = false; err == nil {
			list.ends, list.locationNonce = ends, nonce
		}
	})
}
