package control

import (
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/shard"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// erasureWatch waits until the node's files hold nothing of the tenants that were deleted up to version.
type erasureWatch struct {
	version      uint64 // 0 while nothing is awaited.
	request      logstore.DroppedLog
	isConfirming bool
}

// findDroppedVersion returns the last deletion that all of this node's replicas have passed, and whose logs they have
// dropped, or 0. No later entry has data of the tenant. An earlier one can, in any group that it was ever moved to, and
// without having been applied here.
func (n *Node) findDroppedVersion() (version uint64) {
	deletions := n.metadata.ListUnerased(n.id)
	if len(deletions) == 0 {
		return 0
	}
	isUnlisted := func(logID uint64) bool { return n.metadata.GetTenantByLog(logID) == nil }
	running := n.shardBalance.running
	if running != nil && slices.ContainsFunc(running.ListLogIDs(), isUnlisted) {
		return 0
	}
	hasUnlistedLog := map[uint64]bool{} // By the ID of each deleted tenant.
	for _, deletion := range deletions {
		hasUnlistedLog[deletion.TenantId] = false
	}
	for _, g := range n.groups {
		if g.Copies.IsReceiving() || slices.ContainsFunc(g.Copies.ListCopiedLogs(), isUnlisted) { // Those logs can be of any tenant.
			return 0
		}
		for logID, log := range g.State.Logs {
			if _, isDeleted := hasUnlistedLog[log.TenantID]; isDeleted && isUnlisted(logID) {
				hasUnlistedLog[log.TenantID] = true
			}
		}
	}
	for _, deletion := range deletions {
		precedesDeletion := func(g *group) bool { return g.State.MetadataVersion < deletion.Version }
		mayBeQueued := running != nil && running.GetMetadataVersion() < deletion.Version
		if hasUnlistedLog[deletion.TenantId] || mayBeQueued || slices.ContainsFunc(n.groups, precedesDeletion) {
			break
		}
		version = deletion.Version
	}
	return version
}

// tickErasure records in the metadata which deleted tenants have left the node's files and its uploads.
func (n *Node) tickErasure() {
	if !n.isTickDue(shard.TicksPerSecond, n.id) {
		return
	}
	n.eraseFromUnlistedReplicas()
	w := &n.erasure
	if w.version == 0 && !w.isConfirming {
		if w.version = n.findDroppedVersion(); w.version != 0 {
			w.request = n.store.Shards[0].RequestErasure()
		}
	}
	isErasing := slices.Contains(n.store.Shards[0].Logs.ListDroppedLogs(), w.request)
	isWaiting := isErasing || n.store.HasQuarantined() || n.getCatalogArchiver().GetSettledVersion() < w.version
	if w.isConfirming || isWaiting || w.version == 0 && !n.metadata.HasUnrecordedErasure() {
		return
	}
	w.isConfirming = true
	n.ProposeMetadata(metadata.NewErasureConfirmation(n.id, w.version, n.clock.UnixNano()), func(failure *fairlogv1.Failure) {
		if w.isConfirming = false; failure == nil {
			*w = erasureWatch{}
		}
	})
}
