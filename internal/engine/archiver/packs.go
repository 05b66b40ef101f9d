package archiver

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/archive"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

// packCollector deletes a group's packs once the chains have all their content.
type packCollector struct {
	isRunning bool
	mayExist  bool
	// nextListingAt is when the packs are listed although none is known: an earlier leader's upload can arrive late.
	nextListingAt time.Duration
	// neededParts has one part that keeps each known pack, so that its manifest is not read in every round.
	neededParts map[string]archive.Part

	// Every log needs a segment that is at least as new as flushedAt, on the elapsed clock. That frees the packs with
	// the tenants that were deleted up to the metadata version flushedVersion.
	flushedAt      int64
	flushedVersion uint64
}

func (g *Group) collectPacks(now time.Duration) {
	s, c := g.service, &g.packs
	for _, deletion := range s.config.Metadata.ListUnerased(metadata.ArchiveNodeID) {
		if deletion.GroupId == g.id && deletion.Version > c.flushedVersion {
			c.flushedAt, c.flushedVersion = g.term.GetElapsed(), deletion.Version
		}
		c.mayExist = true
	}
	if c.isRunning || !c.mayExist && now < c.nextListingAt {
		return
	}
	c.isRunning, c.mayExist, c.nextListingAt = true, false, now+maxSegmentDelayIntervals*s.config.Interval
	pass := &collectionPass{
		archive: s.archive, metadata: s.config.Metadata, chained: map[uint64]groupstate.Progress{}, neededParts: map[string]archive.Part{},
	}
	for _, log := range g.state.Logs {
		if log.Phase == groupstate.Active {
			pass.chained[log.TenantID] = log.GetArchive().Chained
		}
	}
	s.runJob(func() error { return pass.deletePacks(g.id, c.neededParts) }, func(err error) {
		c.isRunning, c.mayExist = false, c.mayExist || err != nil || len(pass.neededParts) > 0
		if err == nil {
			c.neededParts = pass.neededParts
		}
	})
}

// collectionPass is the state of one job of a packCollector.
type collectionPass struct {
	archive     *archive.Archive
	metadata    *metadata.State
	chained     map[uint64]groupstate.Progress // By tenant ID.
	neededParts map[string]archive.Part
}

func (p *collectionPass) deletePacks(groupID uint32, knownParts map[string]archive.Part) error {
	names, err := p.archive.ListPacks(groupID)
	if err != nil {
		return err
	}
	var obsoleteNames []string
	for _, name := range names {
		var parts []archive.Part
		if known, isKnown := knownParts[name]; isKnown {
			parts = append(parts, known)
		}
		isNeeded, err := p.recordNeededPart(parts)
		if !isNeeded && err == nil {
			if parts, err = p.archive.ReadParts(name); err == nil {
				isNeeded, err = p.recordNeededPart(parts)
			}
		}
		if err != nil {
			return err
		}
		if !isNeeded {
			obsoleteNames = append(obsoleteNames, name)
		}
	}
	return p.archive.DeleteObjects(obsoleteNames)
}

// recordNeededPart reports whether a restore needs one of a pack's parts, and adds the first such part to neededParts.
func (p *collectionPass) recordNeededPart(parts []archive.Part) (bool, error) {
	for _, part := range parts {
		if isNeeded, err := p.checkNeeded(part); isNeeded || err != nil {
			p.neededParts[part.ObjectName] = part
			return true, err
		}
	}
	return false, nil
}

func (p *collectionPass) checkNeeded(part archive.Part) (bool, error) {
	isAllocated := part.TenantId < p.metadata.GetNextID()
	tenant := p.metadata.GetTenant(part.TenantId)
	switch {
	case tenant == nil:
		return !isAllocated, nil
	case part.LogEpoch > metadata.GetLogEpoch(tenant): // This node's metadata is stale.
		return true, nil
	case part.IsDiscarded(tenant):
		return false, nil
	}
	if _, isKnown := p.chained[tenant.Id]; !isKnown { // The tenant has moved.
		_, head, err := p.archive.FindChain(tenant)
		if err != nil {
			return true, err
		}
		p.chained[tenant.Id] = head.GetProgress()
	}
	if part.LogEpoch < metadata.GetLogEpoch(tenant) { // A recovery may have discarded its fences or its trim.
		return part.EndOffset > p.chained[tenant.Id].End.Offset, nil
	}
	return !p.chained[tenant.Id].Covers(part.DecodeLog()), nil
}
