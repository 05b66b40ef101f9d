package archiver

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
)

// packCollector deletes a group's packs once the chains have all their content.
type packCollector struct {
	isRunning bool
	mayExist  bool
	listedAt  time.Duration
	// nextRedactionAt is when a pass next looks for expired appends in the packs from before a recovery.
	nextRedactionAt time.Duration
	// keepers has one part that keeps each known pack, so that its manifest is not read in every round.
	keepers map[string]archive.Part
	// committedNames has the packs that entries have named since the start of the last pass.
	committedNames []string
	// tenantIDs has the tenants of the known packs.
	tenantIDs map[uint64]bool
	// committed has, by tenant ID, what the leaders of other groups reported of their chains after the last pass.
	committed map[uint64]committedChain
	// damagedAt has the elapsed clock at which each damaged pack was found.
	damagedAt map[string]int64

	// Every log needs a segment that is at least as new as flushedAt, on the elapsed clock. That frees the damaged packs,
	// and those with the tenants that were deleted up to the metadata version flushedVersion.
	flushedAt      int64
	flushedVersion uint64
}

func (g *Group) collectPacks(now time.Duration) {
	s, c := g.service, &g.packs
	isErasurePending := false
	for _, deletion := range s.config.Metadata.ListUnerased(metadata.ArchiveNodeID) {
		if c.mayExist = true; deletion.GroupId != g.id && !c.tenantIDs[deletion.TenantId] {
			continue
		}
		if isErasurePending = true; deletion.Version > c.flushedVersion {
			c.flushedAt, c.flushedVersion = g.term.GetElapsed(), deletion.Version
		}
	}
	period := collectionIntervals * s.config.Interval
	if !c.mayExist && len(g.listUncheckedPacks()) == 0 { // An earlier leader's upload can still arrive.
		period = maxSegmentDelayIntervals * s.config.Interval
	}
	if c.isRunning || c.listedAt != 0 && now < c.listedAt+period {
		return
	}
	c.isRunning, c.mayExist, c.listedAt = true, false, now
	pass := g.newCollectionPass(isErasurePending)
	pass.isRedacting = now >= c.nextRedactionAt
	pass.expectedNames, c.committedNames = slices.AppendSeq(c.committedNames, maps.Keys(c.keepers)), nil
	s.runJob(pass.deletePacks, func(err error) {
		if pass.isComplete && !g.hasEnded {
			g.replaceMissingParts(pass)
		}
		if pass.isRedacting && pass.isComplete {
			c.nextRedactionAt = now + maxSegmentDelayIntervals*s.config.Interval
		}
		c.mayExist = c.mayExist || err != nil || len(pass.keepers) > 0 || pass.hasCopied
		if pass.isComplete {
			c.keepers, c.tenantIDs = pass.keepers, pass.tenantIDs
			g.recordDamagedPacks(pass.damagedNames)
		}
		g.fetchCommittedChains(slices.Sorted(maps.Keys(pass.moved)), func(committed map[uint64]committedChain) {
			c.isRunning, c.committed = false, committed
		})
	})
}

func (g *Group) newCollectionPass(readsAllPacks bool) *collectionPass {
	s, c := g.service, &g.packs
	pass := &collectionPass{
		archive: s.archive.WithRetries(archive.ScanAttemptCount), metadata: s.config.Metadata,
		local: map[uint64]groupstate.Progress{}, moved: map[uint64]groupstate.Progress{},
		isDeleted: map[uint64]bool{}, keepers: map[string]archive.Part{}, tenantIDs: map[uint64]bool{},
		expectedParts: g.listUncheckedPacks(),
		committed:     c.committed, groupID: g.id, termNumber: g.termNumber, nonce: s.config.Random.Uint64(),
	}
	if !readsAllPacks {
		pass.knownKeepers = c.keepers
		maps.Copy(pass.tenantIDs, c.tenantIDs)
	}
	for _, log := range g.state.Logs {
		if log.Phase == groupstate.Active && !s.lacksLocation(log) {
			pass.local[log.TenantID] = log.GetArchive().Chained
		}
	}
	for name, foundAt := range c.damagedAt {
		if g.isDamagedPackObsolete(name, foundAt) {
			pass.obsoleteDamagedNames = append(pass.obsoleteDamagedNames, name)
		}
	}
	return pass
}

func (g *Group) recordDamagedPacks(names []string) {
	c, damagedAt := &g.packs, map[string]int64{}
	for _, name := range names {
		if damagedAt[name] = c.damagedAt[name]; damagedAt[name] == 0 && !g.hasEnded {
			c.flushedAt = g.term.GetElapsed()
			damagedAt[name] = c.flushedAt
		}
	}
	c.damagedAt = damagedAt
}

// isDamagedPackObsolete reports whether every tenant that a pack can have has got a segment since foundAt. This group
// does not know that of a tenant that has moved, whose segment is due within maxSegmentDelayIntervals.
func (g *Group) isDamagedPackObsolete(name string, foundAt int64) bool {
	s := g.service
	for _, t := range g.trackers {
		if t.log.Phase == groupstate.Active && t.coveredAt[kindSegment] < foundAt {
			return false
		}
	}
	if time.Duration(g.term.GetElapsed()-foundAt) > 2*maxSegmentDelayIntervals*s.config.Interval {
		return true
	}
	return !slices.ContainsFunc(s.config.Metadata.ListTenants("", metadata.MaxTenantCount), func(tenant *metadatapb.Tenant) bool {
		return (tenant.GroupId != g.id || tenant.TargetGroupId != 0) && archive.MayBeInPack(tenant, name)
	})
}

// collectionPass is the state of one job of a packCollector.
type collectionPass struct {
	archive  *archive.Archive
	metadata *metadata.State
	// By tenant ID: what the chains of this group's and of other tenants have, and whether an unknown tenant is marked.
	local, moved map[uint64]groupstate.Progress
	isDeleted    map[uint64]bool
	committed    map[uint64]committedChain

	knownKeepers, keepers              map[string]archive.Part // Before and after the pass.
	tenantIDs                          map[uint64]bool
	obsoleteDamagedNames, damagedNames []string
	isRedacting, hasCopied, isComplete bool

	// expectedNames has the packs that the term knows of. The pass removes those that it finds.
	expectedNames []string
	expectedParts map[uint64]*packedRange // By tenant ID.

	// The name of the next copy of a pack:
	groupID           uint32
	termNumber, nonce uint64
}

// deletePacks continues after a damaged object, and then returns that error.
func (p *collectionPass) deletePacks() error {
	names, err := p.archive.ListPacks(p.groupID)
	if err != nil {
		return err
	}
	p.expectedNames = slices.DeleteFunc(p.expectedNames, func(name string) bool {
		_, isListed := slices.BinarySearch(names, name)
		return isListed
	})
	var obsoleteNames []string
	var damage error
	for _, name := range names {
		switch keeper, err := p.findKeeper(name); {
		case err != nil && !errors.Is(err, archive.ErrCorrupt):
			return err
		case keeper.Part != nil:
			p.keepers[name], damage = keeper, cmp.Or(damage, err)
		case err == nil || slices.Contains(p.obsoleteDamagedNames, name):
			obsoleteNames = append(obsoleteNames, name)
		default:
			p.damagedNames, damage = append(p.damagedNames, name), err
		}
	}
	p.isComplete = true
	return cmp.Or(p.archive.DeleteObjects(obsoleteNames), damage)
}

// findKeeper returns a part for which a pack must stay, or the zero value. A pack from before a recovery can have the
// only copy of discarded records, so it stays. If it has a deleted tenant or expired appends, and no segment of this
// group is about to replace it, findKeeper copies what must stay to a new pack.
func (p *collectionPass) findKeeper(name string) (archive.Part, error) {
	if known, isKnown := p.knownKeepers[name]; isKnown && (!p.isRedacting || !p.precedesRecovery(known)) {
		if isNeeded, err := p.checkNeeded(known); isNeeded || p.precedesRecovery(known) {
			return known, err
		}
	}
	parts, err := p.archive.ReadParts(name)
	if err != nil {
		return archive.Part{}, err
	}
	for _, part := range parts {
		p.tenantIDs[part.TenantId] = true
		if expected := p.expectedParts[part.TenantId]; expected != nil {
			expected.addPart(part)
		}
	}
	var kept []archive.Part
	for _, part := range parts {
		isNeeded, err := p.checkNeeded(part)
		// No segment replaces a part of a later epoch if a recovery has lost that.
		if _, isLocal := p.local[part.TenantId]; err != nil || isNeeded && isLocal && !p.hasUnknownEpoch(part) {
			return part, err
		}
		if isNeeded || p.precedesRecovery(part) {
			kept = append(kept, part)
		}
	}
	if len(kept) == 0 {
		return archive.Part{}, nil
	}
	if slices.ContainsFunc(kept, func(part archive.Part) bool { return p.metadata.IsErasurePending(part.TenantId) }) {
		return kept[0], nil // The tenant is about to be marked, and a copy of its part could arrive after the erasure.
	}
	expired, err := p.findExpired(kept)
	if err != nil || len(expired) == 0 && !slices.ContainsFunc(parts, func(part archive.Part) bool { return p.isDeleted[part.TenantId] }) {
		return kept[0], err
	}
	p.nonce, p.hasCopied = p.nonce+1, true
	return archive.Part{}, p.archive.CopyParts(archive.GetPackName(p.groupID, p.termNumber, p.nonce), kept, expired)
}

// findExpired returns the progress of the chain of each tenant that has expired appends in parts from before a recovery.
// A discarded append expires as a retained one would: once the log starts above it, and the key horizon has passed it.
func (p *collectionPass) findExpired(parts []archive.Part) (map[uint64]groupstate.Progress, error) {
	expired := map[uint64]groupstate.Progress{}
	for _, part := range parts {
		tenant := p.metadata.GetTenant(part.TenantId)
		if !p.isRedacting || tenant == nil || !p.precedesRecovery(part) {
			continue
		}
		chained, err := p.findChained(tenant)
		if err != nil {
			return nil, err
		}
		if hasExpired, err := p.archive.HasExpiredAppends(part, chained); err != nil {
			return nil, err
		} else if hasExpired {
			expired[part.TenantId] = chained
		}
	}
	return expired, nil
}

func (p *collectionPass) precedesRecovery(part archive.Part) bool {
	return part.LogEpoch < metadata.GetLogEpoch(p.metadata.GetTenant(part.TenantId))
}

func (p *collectionPass) hasUnknownEpoch(part archive.Part) bool {
	return part.LogEpoch > metadata.GetLogEpoch(p.metadata.GetTenant(part.TenantId))
}

// checkNeeded reports whether a restore needs part. After an error it returns true.
func (p *collectionPass) checkNeeded(part archive.Part) (bool, error) {
	tenant := p.metadata.GetTenant(part.TenantId)
	switch {
	case tenant == nil: // This node's metadata can be stale, and a recovery can have lost the tenant.
		isDeleted, err := p.checkDeleted(part.TenantId)
		return !isDeleted, err
	case p.hasUnknownEpoch(part): // This node's metadata is stale, or a recovery has lost the epoch.
		return true, nil
	case part.IsDiscarded(tenant):
		return false, nil
	}
	chained, err := p.findChained(tenant)
	if err != nil {
		return true, err
	}
	if p.precedesRecovery(part) { // The recovery may have discarded its fences or its trim.
		return part.EndOffset > chained.End.Offset, nil
	}
	return !chained.Covers(part.DecodeLog()), nil
}

func (p *collectionPass) checkDeleted(tenantID uint64) (isDeleted bool, err error) {
	isDeleted, isKnown := p.isDeleted[tenantID]
	if !isKnown {
		isDeleted, err = p.archive.IsMarkedDeleted(tenantID)
		p.isDeleted[tenantID] = isDeleted
	}
	return isDeleted, err
}

func (p *collectionPass) findChained(tenant *metadatapb.Tenant) (groupstate.Progress, error) {
	if chained, isLocal := p.local[tenant.Id]; isLocal {
		return chained, nil
	}
	if _, isKnown := p.moved[tenant.Id]; !isKnown {
		head, err := p.archive.FindHead(tenant)
		if err != nil {
			return groupstate.Progress{}, err
		}
		p.moved[tenant.Id] = p.committed[tenant.Id].limitProgress(tenant, head.GetProgress())
	}
	return p.moved[tenant.Id], nil
}
