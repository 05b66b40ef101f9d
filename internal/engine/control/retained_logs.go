package control

import (
	"maps"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/shard"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
	"github.com/hollowmere/fairlog/internal/storage"
)

// tickRetainedLogs frees the retained logs that no recovery can need. It must precede tickErasure.
func (n *Node) tickRetainedLogs(indexes *groupstate.Indexes) {
	if len(indexes.Retained) == 0 {
		maps.DeleteFunc(n.retainingShards, func(_ uint32, shardIndex int) bool { return n.shards[shardIndex].Indexes == indexes })
		return
	}
	// Every drop requires its metadata.
	isMetadataStale := slices.ContainsFunc(n.groups, func(g *group) bool { return g.State.MetadataVersion > n.metadata.GetVersion() })
	for _, logID := range indexes.Retained.ListIDs() {
		if !n.keepsRetainedLog(indexes, logID, isMetadataStale) {
			indexes.DropLog(logID)
		}
	}
	if n.isTickDue(shard.TicksPerSecond, n.id) {
		n.pollTargetGroups(indexes)
	}
}

func (n *Node) keepsRetainedLog(indexes *groupstate.Indexes, logID uint64, isMetadataStale bool) bool {
	tenantID, level := indexes.Retained[logID].TenantID, n.store.GetSpace().Level
	tenant := n.metadata.GetTenant(tenantID)
	if tenant == nil {
		return level == storage.SpaceAvailable && isMetadataStale && tenantID >= n.metadata.GetNextID()
	}
	isRecovering := isRecoveredHere(n.metadata.GetNode(n.id), n.metadata.GetGroup(tenant.GroupId))
	isTarget := indexes.Retained[logID].Phase == groupstate.Importing
	// A source can be its zone's only copy, so it yields only to a full disk, which would take no other copy.
	needsSpace := level == storage.SpaceFull || level == storage.SpaceLow && isTarget
	if needsSpace && !isRecovering { // A recovery frees what it has copied, and otherwise waits for space.
		return false
	}
	if isTarget {
		return recovery.MayNeedTarget(tenant, func(id uint64) uint64 { return n.findLogShard(id).Indexes.Logs.GetEndOffset(id) }, logID)
	}
	g := n.groupsByID[tenant.GroupId]
	return isMetadataStale || g != nil && recovery.MayNeedSource(tenant, g.State, logID) || n.isSourceForOtherNodes(indexes, tenant, logID)
}

// newSourceCopy takes the groups that the node rebuilds, from which a recovery adopts logs instead of copying them.
func (g *group) newSourceCopy(tenants []*metadatapb.Tenant, isRebuilt func(groupID uint32) bool) *recovery.SourceCopy {
	n := g.node
	listSources := func() groupstate.RetainedLogs {
		sources := n.GetRetainedLogs()
		for _, other := range n.groups {
			if isRebuilt(other.ID) || n.metadata.GetGroup(other.ID) == nil { // An unlisted group has discarded records.
				continue
			}
			freedLogIDs := other.Copies.ListFreedLogs()
			for logID := range other.State.Logs {
				if n.metadata.GetTenantByLog(logID) == nil && !slices.Contains(freedLogIDs, logID) {
					sources[logID] = other.State.DetachLog(logID)
				}
			}
		}
		return sources
	}
	findSource := func(logID uint64) (*storage.Shard, bool) {
		s := n.findLogShard(logID)
		return n.store.Shards[slices.Index(n.shards, s)], s.Indexes.Retained[logID] != nil
	}
	return &recovery.SourceCopy{
		Indexes: g.Shard.Indexes, State: g.State, Copies: g.Copies, Tenants: tenants, ListSources: listSources, FindSource: findSource,
	}
}

func (n *Node) rebuildsGroup(groupID uint32) bool {
	return isRecoveredHere(n.metadata.GetNode(n.id), n.metadata.GetGroup(groupID))
}

// copyMovedLogs calls done once the group's logs have all that the sources of their finished moves have on this node,
// and all that the targets of their unfinished ones have.
func (g *group) copyMovedLogs(done func()) {
	n := g.node
	copySources := func(done func(error)) {
		g.State.CatchUpElapsed(n.loop.Now(), n.clock.UnixNano())
		sourceCopy := g.newSourceCopy(n.metadata.ListGroupTenants(g.ID), n.rebuildsGroup)
		sourceCopy.CommittedOffsets = g.recoveryProgress.CommittedOffsets
		sourceCopy.Run(done)
	}
	targetCopy := &recovery.TargetCopy{
		Metadata: n.metadata, Indexes: g.Shard.Indexes, GroupID: g.ID, State: g.State, Copies: g.Copies,
		CommittedOffsets: g.recoveryProgress.CommittedOffsets,
	}
	g.runCopySteps(done, targetCopy.FinishTruncations, copySources, targetCopy.Run)
}

// runCopySteps repeats each of steps until it succeeds, and then calls done.
func (g *group) runCopySteps(done func(), steps ...func(done func(error))) {
	if len(steps) == 0 {
		done()
		return
	}
	steps[0](func(err error) {
		if !g.retryRecoveryStep(err, func() { g.runCopySteps(done, steps...) }) {
			g.runCopySteps(done, steps[1:]...)
		}
	})
}
