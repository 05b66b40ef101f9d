package archiver

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/archive"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

// packCollector deletes a group's packs once the chains have all their content.
type packCollector struct {
	isRunning bool
	mayExist  bool
	listedAt  time.Duration
	// keepers has one part that keeps each known pack, so that its manifest is not read in every round.
	keepers map[string]archive.Part

	// Every log needs a segment that is at least as new as flushedAt, on the elapsed clock. That frees the packs with
	// the tenants that were deleted up to the metadata version flushedVersion.
	flushedAt      int64
	flushedVersion uint64
}

func (g *Group) collectPacks(now time.Duration) {
	s, c := g.service, &g.packs
	unerased := s.config.Metadata.ListUnerased(metadata.ArchiveNodeID)
	for _, deletion := range unerased {
		if deletion.GroupId == g.id && deletion.Version > c.flushedVersion {
			c.flushedAt, c.flushedVersion = g.term.GetElapsed(), deletion.Version
		}
		c.mayExist = true
	}
	period := collectionIntervals * s.config.Interval
	if !c.mayExist { // An earlier leader's upload can still arrive.
		period = maxSegmentDelayIntervals * s.config.Interval
	}
	if c.isRunning || c.listedAt != 0 && now < c.listedAt+period {
		return
	}
	c.isRunning, c.mayExist, c.listedAt = true, false, now
	pass := &collectionPass{
		archive: s.archive, metadata: s.config.Metadata, chained: map[uint64]groupstate.Progress{},
		knownKeepers: c.keepers, keepers: map[string]archive.Part{}, isErasurePending: len(unerased) > 0,
		groupID: g.id, termNumber: g.termNumber, nonce: s.config.Random.Uint64(),
	}
	for _, log := range g.state.Logs {
		if log.Phase == groupstate.Active {
			pass.chained[log.TenantID] = log.GetArchive().Chained
		}
	}
	s.runJob(pass.deletePacks, func(err error) {
		c.isRunning, c.mayExist = false, c.mayExist || err != nil || len(pass.keepers) > 0 || pass.hasCopied
		if err == nil {
			c.keepers = pass.keepers
		}
	})
}

// collectionPass is the state of one job of a packCollector.
type collectionPass struct {
	archive                     *archive.Archive
	metadata                    *metadata.State
	chained                     map[uint64]groupstate.Progress // By tenant ID.
	knownKeepers, keepers       map[string]archive.Part        // Before and after the pass.
	isErasurePending, hasCopied bool

	// The name of the next copy of a pack:
	groupID           uint32
	termNumber, nonce uint64
}

func (p *collectionPass) deletePacks() error {
	names, err := p.archive.ListPacks(p.groupID)
	var obsoleteNames []string
	for index := 0; err == nil && index < len(names); index++ {
		var keeper archive.Part
		if keeper, err = p.findKeeper(names[index]); keeper.Part != nil {
			p.keepers[names[index]] = keeper
		} else {
			obsoleteNames = append(obsoleteNames, names[index])
		}
	}
	if err != nil {
		return err
	}
	return p.archive.DeleteObjects(obsoleteNames)
}

// findKeeper returns a part for which a pack must stay, or the zero value. A pack from before a recovery can have the
// only copy of discarded records, so it stays. If it has a deleted tenant, findKeeper copies the others to a new pack.
func (p *collectionPass) findKeeper(name string) (archive.Part, error) {
	if known, isKnown := p.knownKeepers[name]; isKnown {
		if isNeeded, err := p.checkNeeded(known); isNeeded || p.precedesRecovery(known) && !p.isErasurePending {
			return known, err
		}
	}
	parts, err := p.archive.ReadParts(name)
	for _, part := range parts {
		if isNeeded, err := p.checkNeeded(part); isNeeded {
			return part, err
		}
	}
	isDeleted := func(part archive.Part) bool { return p.metadata.GetTenant(part.TenantId) == nil }
	index := slices.IndexFunc(parts, p.precedesRecovery)
	if index < 0 {
		return archive.Part{}, err
	}
	if !slices.ContainsFunc(parts, isDeleted) {
		return parts[index], nil
	}
	p.nonce, p.hasCopied = p.nonce+1, true
	copyName := archive.GetPackName(p.groupID, p.termNumber, p.nonce)
	return archive.Part{}, p.archive.CopyParts(copyName, slices.DeleteFunc(parts, isDeleted))
}

func (p *collectionPass) precedesRecovery(part archive.Part) bool {
	return part.LogEpoch < metadata.GetLogEpoch(p.metadata.GetTenant(part.TenantId))
}

// checkNeeded reports whether a restore needs part. After an error it returns true.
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
		chained, err := p.archive.FindChained(tenant)
		if err != nil {
			return true, err
		}
		p.chained[tenant.Id] = chained
	}
	if p.precedesRecovery(part) { // The recovery may have discarded its fences or its trim.
		return part.EndOffset > p.chained[tenant.Id].End.Offset, nil
	}
	return !p.chained[tenant.Id].Covers(part.DecodeLog()), nil
}
