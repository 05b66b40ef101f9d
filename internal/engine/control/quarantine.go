package control

import (
	"slices"
)

// retainsQuarantine reports whether quarantined content may be the only copy of appends that a recovery has lost.
// Only the operator deletes it then.
func (n *Node) retainsQuarantine() bool {
	return n.store.HasQuarantined() && n.metadata.GetNode(n.id).GetMayHaveLostAppends()
}

// maintainQuarantine deletes quarantined content after the refill, or detects its deletion by the operator.
func (n *Node) maintainQuarantine() {
	isCatchingUp := func(g *group) bool { return !g.HasCaughtUp() }
	n.membership.cleanedUp = n.membership.cleanedUp || n.isReady() && !slices.ContainsFunc(n.groups, isCatchingUp)
	if n.retainsQuarantine() {
		n.store.RefreshQuarantined()
	} else if n.membership.cleanedUp {
		n.store.DeleteQuarantined()
	}
}
