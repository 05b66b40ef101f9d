package control

import (
	"errors"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/shard"
)

const (
	// reassignmentRetryDelay follows a lack of space or a failure.
	reassignmentRetryDelay = 5 * time.Second
	// A copy that has failed, and may do so again, is also followed by a pause of failurePauseFactor times its duration.
	failurePauseFactor = 4
)

// shardBalancer evens out the number of groups in the shards, one group at a time.
type shardBalancer struct {
	running   *shard.Reassignment // Or nil.
	startedAt time.Duration
	nextAt    time.Duration
}

func (n *Node) tickShardBalance(now time.Duration) {
	b := &n.shardBalance
	switch {
	case n.failed:
	case b.running != nil:
		n.advanceReassignment(now)
	case len(n.shards) > 1 && n.isTickDue(shard.TicksPerSecond/4, 0) && now >= b.nextAt:
		n.startReassignment(now)
	}
}

func (n *Node) mayReassign(g *group) bool {
	record := n.metadata.GetGroup(g.ID)
	return record != nil && record.Recovery == nil && n.serialWorkCount == 0 && !n.self.Status.Stopping && n.clearance.AreAllCleared()
}

// listUnbalancedGroups returns the groups that another shard should have, and that can move. If it can, it lists only those that would
// reach the shard that they have on a new node.
func (n *Node) listUnbalancedGroups() []*group {
	var unbalanced, preferred []*group
	counts := n.countDataGroups()
	for _, g := range n.groups {
		sourceIndex, targetIndex := n.GetShardIndex(g.ID), n.findEmptiestShard(g.ID, counts)
		if g.ID == metadata.GroupID || n.isDataShard(sourceIndex) && counts[sourceIndex] <= counts[targetIndex]+1 ||
			!n.mayReassign(g) || !g.CanBeReassigned() {
			continue
		}
		if unbalanced = append(unbalanced, g); targetIndex == n.getPreferredShard(g.ID) {
			preferred = append(preferred, g)
		}
	}
	if len(preferred) > 0 {
		return preferred
	}
	return unbalanced
}

func (n *Node) startReassignment(now time.Duration) {
	groups := n.listUnbalancedGroups()
	if len(groups) == 0 || !n.isReady() {
		return
	}
	b, g := &n.shardBalance, groups[n.random.IntN(len(groups))]
	sourceIndex, targetIndex := n.GetShardIndex(g.ID), n.findEmptiestShard(g.ID, n.countDataGroups())
	// The group grows meanwhile, and its keys need space too.
	if sizeBytes := g.State.CountRetainedBytes(); 2*sizeBytes >= n.store.GetSpace().SpareBytes {
		n.store.Shards[sourceIndex].Logs.RequestHolePunching() // The groups that have left it still take space.
		b.nextAt = now + reassignmentRetryDelay
		return
	}
	n.logger.Info("moving a group to another shard", "group", g.ID, "from_shard", sourceIndex, "to_shard", targetIndex)
	requestAdvance := func() { n.loop.Post(func() { n.tickShardBalance(n.loop.Now()) }) }
	b.running, b.startedAt = g.StartReassignment(n.shards[targetIndex], requestAdvance), now
}

func (n *Node) advanceReassignment(now time.Duration) {
	b := &n.shardBalance
	g := n.groupsByID[b.running.ID]
	if !n.mayReassign(g) || n.store.GetSpace().IsNearlyLow {
		n.cancelReassignment(errors.New("the node is stopping, takes part in a recovery, or has little disk space"))
		return
	}
	switch moved, err := b.running.Advance(now); {
	case err != nil:
		if n.cancelReassignment(err); !errors.Is(err, shard.ErrSourceChanged) {
			b.nextAt += failurePauseFactor * (now - b.startedAt)
		}
	case moved != nil:
		g.Group, b.running = moved, nil
		n.shardIndexes[g.ID].Store(int32(slices.Index(n.shards, moved.Shard)))
		n.clearance.ReplaceReplica(g.ID, moved.Replica)
		n.logger.Info("moved a group to another shard", "group", g.ID, "shard", n.GetShardIndex(g.ID), "duration", now-b.startedAt)
	}
}

func (n *Node) cancelReassignment(cause error) {
	b, now := &n.shardBalance, n.loop.Now()
	n.logger.Warn("a group stays in its shard for now", "group", b.running.ID, "cause", cause)
	b.running.Cancel()
	b.running, b.nextAt = nil, now+reassignmentRetryDelay
}

// countUsedShards returns the number of shards up to the last one that has any state.
func (n *Node) countUsedShards() int {
	count := len(n.shards)
	for count > n.activeShardCount && n.shards[count-1].IsEmpty() {
		count--
	}
	return count
}
