package metasync

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

// Client is a shard's access to the Cache. Its methods and their callbacks run on the shard's loop.
type Client struct {
	cache            *Cache
	loop             eventloop.Loop
	confirmingGroups map[uint32]bool // See ConfirmDeletions.
}

// NewClient returns the Client of the shard on loop.
func (c *Cache) NewClient(loop eventloop.Loop) *Client {
	return &Client{cache: c, loop: loop, confirmingGroups: map[uint32]bool{}}
}

// ProposeMetadata is Cache.ProposeMetadata. The caller must not modify command afterwards.
func (c *Client) ProposeMetadata(command *metadatapb.Command, done func(*fairlogv1.Failure)) {
	runOnLoop(c.loop, c.cache.loop, func() { c.cache.ProposeMetadata(command, c.bindToLoop(done)) })
}

// SyncMetadataLater is Cache.SyncMetadataLater.
func (c *Client) SyncMetadataLater(done func(*fairlogv1.Failure)) {
	runOnLoop(c.loop, c.cache.loop, func() { c.cache.SyncMetadataLater(c.bindToLoop(done)) })
}

// bindToLoop returns a callback for the Cache that calls done on the shard's loop.
func (c *Client) bindToLoop(done func(*fairlogv1.Failure)) func(*fairlogv1.Failure) {
	return func(failure *fairlogv1.Failure) { runOnLoop(c.cache.loop, c.loop, func() { done(failure) }) }
}

func runOnLoop(current, target eventloop.Loop, event func()) {
	if current == target {
		event()
	} else {
		target.Post(event)
	}
}
