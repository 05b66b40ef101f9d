package metasync

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

// A group's leader deletes records and keys by its own copy of the metadata, and its proposal can commit much later.
// So a change that can forbid a deletion is confirmed only once the tenant's group has committed that metadata.

// waitForSettings calls done once the group of the tenant with name can delete nothing more by its earlier settings.
func (c *Cache) waitForSettings(name string, deadline time.Duration, done func(*fairlogv1.Failure)) {
	tenant := c.state.GetTenantByName(name)
	if tenant == nil {
		done(nil)
		return
	}
	request := &peerpb.Request{Method: peerpb.Request_COMMIT_METADATA, GroupId: tenant.GroupId, Version: c.state.GetVersion()}
	// The request can be repeated, so a leader that has died gets only a part of the time.
	c.caller.CallLeader(request, min(deadline, c.loop.Now()+metadataChangeTimeout/2), func(_ uint32, response *peerpb.Response) {
		switch {
		case response.Failure == nil:
			done(nil)
		case c.loop.Now() >= deadline:
			done(fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT,
				"the change of tenant %q is committed, but group %d has not confirmed it, and may still delete by the earlier settings: repeat the change",
				name, tenant.GroupId))
		default:
			c.loop.After(busyRetryDelay, func() { c.waitForSettings(name, deadline, done) })
		}
	})
}

// ServeCommit answers COMMIT_METADATA from the node callerID.
func (c *Client) ServeCommit(l GroupLeader, callerID uint32, request *peerpb.Request, respond func(*peerpb.Response, *fairlogv1.Failure)) {
	if c.cache.state.GetVersion() < request.Version {
		runOnLoop(c.loop, c.cache.loop, func() { c.cache.FetchIfNewer(callerID, request.Version) })
		respond(nil, fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "node %d lacks metadata version %d", c.cache.nodeID, request.Version))
		return
	}
	l.CommitMetadata(func(failure *fairlogv1.Failure) { respond(nil, failure) })
}
