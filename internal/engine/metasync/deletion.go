package metasync

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// GroupLeader is this node's term as the leader of a data group.
type GroupLeader interface {
	// CommitMetadata calls done with nil once no leader of the group can act on metadata older than this node's.
	CommitMetadata(done func(*fairlogv1.Failure))
	// HasOutlastedEarlierTails reports whether no earlier leader can still serve a tail without asking the group.
	HasOutlastedEarlierTails() bool
	// FindEndOffset returns the applied end offset of the tenant's log, or 0 if it has none.
	FindEndOffset(tenantID uint64) uint64
}

// ConfirmDeletions removes the tombstones of a group that l leads. Call it regularly: it does not retry.
func (c *Client) ConfirmDeletions(groupID uint32, l GroupLeader) {
	tenantIDs := c.cache.state.ListUnconfirmedDeletions(groupID)
	if len(tenantIDs) == 0 || c.confirmingGroups[groupID] || !l.HasOutlastedEarlierTails() {
		return
	}
	c.confirmingGroups[groupID] = true
	finish := func(*fairlogv1.Failure) { delete(c.confirmingGroups, groupID) }
	l.CommitMetadata(func(failure *fairlogv1.Failure) {
		if failure != nil {
			finish(failure)
			return
		}
		request := &metadatapb.CompleteDeletions{TenantIds: tenantIDs}
		for _, tenantID := range tenantIDs {
			request.EndOffsets = append(request.EndOffsets, l.FindEndOffset(tenantID))
		}
		completion := &metadatapb.Command_CompleteDeletions{CompleteDeletions: request}
		// The deletion waits for metadataChangeTimeout, so a call to a stopped leader must end in time for a retry.
		c.cache.loop.Post(func() {
			c.cache.proposeUntil(&metadatapb.Command{Operation: completion}, c.loop.Now()+metadataSyncTimeout, c.bindToLoop(finish))
		})
	})
}

// waitForDeletion calls done once the group of the deleted tenant with name no longer serves it.
func (c *Cache) waitForDeletion(name string, deadline time.Duration, done func(*fairlogv1.Failure)) {
	switch tombstone := c.state.GetTombstone(name); {
	case tombstone == nil:
		done(nil)
	case c.loop.Now() >= deadline:
		done(fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT,
			"the deletion of tenant %q is committed, but takes effect only once group %d has confirmed it", name, tombstone.GroupId))
	default:
		c.waiters = append(c.waiters, versionWaiter{
			version: c.state.GetVersion() + 1, deadline: deadline,
			done: func(*fairlogv1.Failure) { c.waitForDeletion(name, deadline, done) },
		})
	}
}
