package node

import (
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// erasureWatch waits until the node's files hold nothing of the tenants that were deleted up to version.
type erasureWatch struct {
	version      uint64 // 0 while nothing is awaited.
	droppedLogs  []logstore.DroppedLog
	isConfirming bool
}

// hasUnlistedLog reports whether a replica has, or may yet receive, a log that the metadata does not name.
func (n *Node) hasUnlistedLog() bool {
	isUnlisted := func(logID uint64) bool { return n.metadata.GetTenantByLog(logID) == nil }
	return slices.ContainsFunc(n.groups, func(g *group) bool {
		return g.copies.IsReceiving() || slices.ContainsFunc(append(g.copies.ListCopiedLogs(), g.state.ListLogIDs()...), isUnlisted)
	})
}

// findDroppedVersion returns the last deletion up to which this node's replicas have applied every one, or 0.
func (n *Node) findDroppedVersion() (version uint64) {
	for _, deletion := range n.metadata.ListUnerased(n.id) {
		if g := n.groupsByID[deletion.GroupId]; g != nil && g.state.MetadataVersion < deletion.Version {
			break
		}
		version = deletion.Version
	}
	if version == 0 || n.hasUnlistedLog() {
		return 0
	}
	return version
}

// tickErasure records in the metadata which deleted tenants have left the node's files.
func (n *Node) tickErasure() {
	if !n.isTickDue(ticksPerSecond, n.id) {
		return
	}
	w, dropped := &n.erasure, n.store.Logs.ListDroppedLogs()
	if w.version == 0 {
		if w.version = n.findDroppedVersion(); w.version != 0 {
			w.droppedLogs = slices.Clone(dropped[max(len(dropped)-1, 0):]) // They are erased in order.
		}
	}
	unerasedCount, _ := n.store.DescribeErasure()
	hasQuarantinedFiles := unerasedCount > len(dropped)
	isWaiting := hasQuarantinedFiles || len(w.droppedLogs) > 0 && slices.Contains(dropped, w.droppedLogs[0])
	if w.isConfirming || isWaiting || w.version == 0 && !n.metadata.HasUnrecordedErasure() {
		return
	}
	w.isConfirming = true
	n.ProposeMetadata(metadata.NewErasureConfirmation(n.id, w.version, n.clock.UnixNano()),
		func(*fairlogv1.Failure) { *w = erasureWatch{} })
}
