package node

import (
	"maps"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
	"github.com/hollowmere/fairlog/internal/storage"
)

// tickRetainedLogs frees the retained logs that no recovery can need. It must precede tickErasure.
func (n *Node) tickRetainedLogs() {
	if len(n.indexes.Retained) == 0 {
		return
	}
	// Every drop requires its metadata.
	isMetadataStale := slices.ContainsFunc(n.groups, func(g *group) bool { return g.state.MetadataVersion > n.metadata.GetVersion() })
	for _, logID := range n.indexes.Retained.ListIDs() {
		if !n.keepsRetainedLog(logID, isMetadataStale) {
			n.indexes.DropLog(logID)
		}
	}
	if n.isTickDue(ticksPerSecond, n.id) {
		n.pollTargetGroups()
	}
}

func (n *Node) keepsRetainedLog(logID uint64, isMetadataStale bool) bool {
	tenantID, level := n.indexes.Retained[logID].TenantID, n.store.GetSpace().Level
	tenant := n.metadata.GetTenant(tenantID)
	if tenant == nil {
		return level == storage.SpaceAvailable && isMetadataStale && tenantID >= n.metadata.GetNextID()
	}
	isRecovering := isRecoveredHere(n.metadata.GetNode(n.id), n.metadata.GetGroup(tenant.GroupId))
	if level != storage.SpaceAvailable && !isRecovering { // A recovery frees what it has copied, and otherwise waits for space.
		return false
	}
	if n.indexes.Retained[logID].Phase == groupstate.Importing {
		return recovery.MayNeedTarget(tenant, n.store.Logs, logID)
	}
	g := n.groupsByID[tenant.GroupId]
	return isMetadataStale || g != nil && recovery.MayNeedSource(tenant, g.state, logID) ||
		n.isSourceForOtherNodes(tenant, logID) && n.indexes.Retained[logID].MeasureAge(n.clock.UnixNano()) < maxRemoteSourceAge
}

// dropFreedLogs keeps those of freedLogIDs that have left the group's state from being retained without their records.
func (g *group) dropFreedLogs(freedLogIDs []uint64) {
	for _, logID := range freedLogIDs {
		g.node.indexes.DropRetainedLog(logID)
	}
}

// newSourceCopy takes the groups that the node rebuilds, from which a recovery adopts logs instead of copying them.
func (g *group) newSourceCopy(tenants []*metadatapb.Tenant, isRebuilt func(groupID uint32) bool) *recovery.SourceCopy {
	n := g.node
	listSources := func() groupstate.RetainedLogs {
		sources := maps.Clone(n.indexes.Retained)
		for _, other := range n.groups {
			if isRebuilt(other.id) || n.metadata.GetGroup(other.id) == nil { // An unlisted group has discarded records.
				continue
			}
			freedLogIDs := other.copies.ListFreedLogs()
			for logID := range other.state.Logs {
				if n.metadata.GetTenantByLog(logID) == nil && !slices.Contains(freedLogIDs, logID) {
					sources[logID] = other.state.DetachLog(logID)
				}
			}
		}
		return sources
	}
	return &recovery.SourceCopy{Indexes: &n.indexes, State: g.state, Copies: g.copies, Tenants: tenants, ListSources: listSources}
}

func (n *Node) rebuildsGroup(groupID uint32) bool {
	return isRecoveredHere(n.metadata.GetNode(n.id), n.metadata.GetGroup(groupID))
}

// copyMovedLogs calls done once the group's logs have all that the sources of their finished moves have on this node,
// and all that the targets of their unfinished ones have.
func (g *group) copyMovedLogs(done func()) {
	n := g.node
	g.state.CatchUpElapsed(n.loop.Now(), n.clock.UnixNano())
	sourceCopy := g.newSourceCopy(n.metadata.ListGroupTenants(g.id), n.rebuildsGroup)
	sourceCopy.CommittedOffsets = g.recoveryProgress.CommittedOffsets
	sourceCopy.Run(func(err error) {
		if !g.retryRecoveryStep(err, func() { g.copyMovedLogs(done) }) {
			g.copyMoveTargets(done)
		}
	})
}
