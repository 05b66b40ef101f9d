package shard

import (
	"math"
	"slices"
	"sync"

	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/lifecycle/logcopy"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
)

// The entries of all groups of all shards are interleaved in the WAL. A replay of one group takes a disk read for nearly
// each entry, which can be slower than new entries arrive. A node's replays for one peer therefore share one pass over
// the WAL. See journal/bugs/sharded-catch-up-never-ends.md.

// noPosition is the result of replica.Replica.GetLoadPosition for a follower that needs no disk read.
const noPosition = math.MaxUint64

// replay describes a lagging follower, as of the last batch of its shard. Only that shard may dereference its pointers.
type replay struct {
	group    *Group
	follower *replica.Follower

	shardIndex int
	position   uint64 // Of its first unloaded entry, or noPosition.
	isBusy     bool   // It cannot start a load.
	isUrgent   bool   // Its group cannot commit until it has caught up.
	// Of its unsent entries that have left memory.
	entryCount, payloadBytes int
}

// estimateSoloCost returns the cost in bytes of the replay's disk reads, if it shares none.
func (r replay) estimateSoloCost() uint64 {
	return uint64(r.payloadBytes + r.entryCount*ioscheduler.OperationCostBytes)
}

func (g *Group) describeReplay(follower *replica.Follower, cacheStart uint64) replay {
	entryCount, payloadBytes := g.Replica.DescribeReplay(follower, cacheStart)
	return replay{
		group: g, follower: follower, shardIndex: g.Shard.index,
		position: g.Replica.GetLoadPosition(follower, cacheStart), isBusy: !follower.CanStartLoad(), isUrgent: !g.hasCurrentQuorum(),
		entryCount: entryCount, payloadBytes: payloadBytes,
	}
}

// replayRound is one range of a pass. Each shard adds the loads of its members in its next batch.
type replayRound struct {
	members             []replay // Of the shards that have not done so.
	endPosition         uint64
	isUrgent, spansGaps bool
	loads               []shardLoad
}

// replayPass is the replays for one peer.
type replayPass struct {
	replays []replay
	round   *replayRound // Nil unless loads are being added.
}

// replayPasses is shared by the shards of a node.
type replayPasses struct {
	shards []*Shard

	mutex  sync.Mutex
	passes map[uint32]*replayPass // By node ID.
}

// DescribeCatchUp implements logcopy.Host.
func (s *Shard) DescribeCatchUp(nodeID uint32) logcopy.CatchUp {
	s.replayPasses.mutex.Lock()
	defer s.replayPasses.mutex.Unlock()
	catchUp := logcopy.CatchUp{IsLimitedByDisk: s.isCatchUpLimitedByDisk(nodeID)}
	if pass := s.replayPasses.passes[nodeID]; pass != nil {
		for _, r := range pass.replays {
			if r.position != noPosition {
				catchUp.ReplayCount++
			}
		}
	}
	return catchUp
}

// advancePass replaces the shard's replays for nodeID, and does its part of the pass. It returns a round whose loads
// are complete, or nil. The shard must call it in each batch, up to the first in which replays is empty.
func (n *replayPasses) advancePass(s *Shard, nodeID uint32, replays []replay) (complete *replayRound) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.passes[nodeID] == nil {
		n.passes[nodeID] = &replayPass{}
	}
	pass, isOwn := n.passes[nodeID], func(r replay) bool { return r.shardIndex == s.index }
	pass.replays = append(slices.DeleteFunc(pass.replays, isOwn), replays...)
	if pass.round == nil {
		if pass.round = pass.planRound(s, nodeID); pass.round == nil {
			return nil
		}
		for _, other := range n.shards {
			if other != s && slices.ContainsFunc(pass.round.members, func(r replay) bool { return r.shardIndex == other.index }) {
				other.loop.Post(func() {})
			}
		}
	}
	round := pass.round
	for index := len(pass.replays) - len(replays); index < len(pass.replays); index++ {
		r := &pass.replays[index]
		isMember := slices.ContainsFunc(round.members, func(member replay) bool { return member.follower == r.follower })
		if isMember && !r.isBusy && r.position < round.endPosition {
			round.loads, r.isBusy = append(round.loads, shardLoad{r.group.Replica.StartLoad(r.follower, round.endPosition), s}), true
		}
	}
	if round.members = slices.DeleteFunc(round.members, isOwn); len(round.members) > 0 {
		return nil
	}
	pass.round = nil
	return round
}

// selectReplays returns the replays that the pass serves now. The urgent ones come first, and among them those that cost
// less alone than an equal part of their pass.
func selectReplays(replays []replay, cacheStart uint64) (selected []replay, isShort bool) {
	urgent := filterReplays(replays, func(r replay) bool { return r.isUrgent })
	if urgent == nil {
		return replays, false
	}
	onDisk := filterReplays(urgent, func(r replay) bool { return r.position != noPosition })
	partBytes := (cacheStart - min(findStartPosition(urgent), cacheStart)) / uint64(len(onDisk))
	if short := filterReplays(urgent, func(r replay) bool { return r.estimateSoloCost() < partBytes }); short != nil {
		return short, true
	}
	return urgent, false
}

// filterReplays returns the replays that match, or nil if none of those needs a disk read.
func filterReplays(replays []replay, matches func(replay) bool) (matching []replay) {
	for _, r := range replays {
		if matches(r) {
			matching = append(matching, r)
		}
	}
	if findStartPosition(matching) == noPosition {
		return nil
	}
	return matching
}

func findStartPosition(replays []replay) uint64 {
	position := uint64(noPosition)
	for _, r := range replays {
		position = min(position, r.position)
	}
	return position
}

// planRound returns the range from the lowest position that one of replays needs, or nil. It is at most one range ahead
// of the one that is being sent, so that they advance together.
func (p *replayPass) planRound(s *Shard, nodeID uint32) *replayRound {
	cacheStart := s.wal.GetCacheStart()
	eligible, isShort := selectReplays(p.replays, cacheStart)
	if findStartPosition(eligible) == noPosition || slices.ContainsFunc(eligible, func(r replay) bool { return r.isBusy }) {
		return nil
	}
	endPosition := findStartPosition(eligible) + s.getReplayRangeBytes()
	members := filterReplays(eligible, func(r replay) bool { return r.position < endPosition })
	// With its gaps, the pass costs at most the bandwidth of its span, whatever an operation costs on this disk.
	spansGaps := s.isCatchUpLimitedByDisk(nodeID) && !isShort
	return &replayRound{members: members, endPosition: endPosition, isUrgent: members[0].isUrgent, spansGaps: spansGaps}
}
