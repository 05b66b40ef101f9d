package control

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage"
)

// The control plane uses a shard, and changes what shards read, only while the other loops are paused. The events of
// Node.loop and the callbacks of this file start with that pause. Any other entry point calls PauseSiblings itself,
// unless it uses only the control plane's private state and the first shard.

// exclusiveStore is a Store whose checkpoint callbacks pause the other loops.
type exclusiveStore struct {
	*storage.Store
	loop eventloop.Exclusive
}

func (s exclusiveStore) RequestCheckpoint(done func()) { s.Store.RequestCheckpoint(s.loop.Wrap(done)) }

// wrapExclusive returns a callback that pauses the other loops, and then calls done.
func (n *Node) wrapExclusive(done func(*fairlogv1.Failure)) func(*fairlogv1.Failure) {
	return func(failure *fairlogv1.Failure) {
		n.loop.PauseSiblings()
		done(failure)
	}
}

// startSerialWork makes the loops run one at a time, until the tick after the matching finishSerialWork. A recovery, and
// a read for one, continue in the callbacks of any shard's indexes and copies, and use every group.
func (n *Node) startSerialWork() {
	n.serialWorkCount++
	n.loop.SetSerial(true)
	n.endCaptures()
}

func (n *Node) finishSerialWork() { n.serialWorkCount-- }
