package tenantlimit

import (
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

// A route can be stale when its work runs, because tenants move. The shard then answers NOT_LEADER.

// ListInboxes returns the inboxes by shard index. The caller must not modify the slice.
func (l *Limiter) ListInboxes() []*Inbox { return l.inboxes }

// FindGroupInbox returns the inbox of the shard that serves groupID. That of metadata.GroupID is on the control loop.
func (l *Limiter) FindGroupInbox(groupID uint32) *Inbox {
	return l.inboxes[l.options.GetShardIndex(groupID)]
}

// FindTenantInbox returns the inbox of the shard that serves tenantID, which need not exist.
func (l *Limiter) FindTenantInbox(tenantID uint64) *Inbox {
	return l.FindGroupInbox(metadata.GetServingGroupID(l.options.Metadata.GetTenant(tenantID)))
}

// routeGroupBits of Account.route are the tenant's group, in metadata of at least the version in the other bits.
// No group is known at version 0.
const routeGroupBits = 16

const _ = uint16(metadata.MaxGroupCount) // It fits in routeGroupBits.

// FindInbox is FindTenantInbox for the account's tenant. It takes no lock while the metadata is unchanged.
func (a *Account) FindInbox() *Inbox {
	l := a.limiter
	if len(l.inboxes) == 1 {
		return l.inboxes[0]
	}
	cached, version := a.route.Load(), l.options.Metadata.GetVersion()
	if cached>>routeGroupBits != version {
		cached = version<<routeGroupBits | uint64(metadata.GetServingGroupID(l.options.Metadata.GetTenant(a.tenantID)))
		a.route.Store(cached)
	}
	return l.FindGroupInbox(uint32(uint16(cached)))
}

// StreamPipeline holds the nodeapi.Pipeline of one tenant on one stream.
type StreamPipeline struct {
	HasOneClient bool // See nodeapi.Pipeline.

	inbox   *Inbox
	current *nodeapi.Pipeline
}

// SelectPipeline chooses the shard of an admitted append, and sets its Pipeline. A change of the shard starts a new one,
// because the previous shard can still be using the old one on its own loop.
func (r *Append) SelectPipeline(p *StreamPipeline) {
	if r.inbox = r.account.FindInbox(); r.inbox != p.inbox {
		p.inbox, p.current = r.inbox, &nodeapi.Pipeline{HasOneClient: p.HasOneClient}
	}
	r.Pipeline = p.current
}
