// Package clock derives the cluster's time from wall clocks, any of which can be wrong.
//
// The cluster's time advances with a node's monotonic clock, and follows the drift of the median wall clock of the
// node and its peers. It follows a jump of that median only once the jump has lasted for SettleTime. A node that
// starts takes the time from its running peers, so the wall clocks alone decide only when the whole cluster starts.
//
// Each clock is held as its offset: its reading minus that of this node's monotonic clock.
package clock

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// Tolerance is the difference up to which two clocks agree. It covers the delay of a peer's reading.
	Tolerance = time.Second
	// SettleTime is how long the wall clocks must agree on a new time before it becomes the cluster's.
	SettleTime = 10 * time.Minute
	// maxReadingAge is the silence after which a peer's clocks no longer count.
	maxReadingAge = 5 * time.Second
)

// Source is a node's own clocks.
type Source interface {
	// Now returns the monotonic clock.
	Now() time.Duration
	// UnixNano returns the wall clock.
	UnixNano() int64
}

// Clock is one node's estimate of the cluster's time.
type Clock struct {
	source     Source
	peers      map[uint32]peerReading
	offset     atomic.Int64 // Of UnixNano.
	isCompared atomic.Bool

	trustedOffset time.Duration
	isTrusted     bool // Other nodes have confirmed trustedOffset.
	isSettled     bool // They have confirmed it for SettleTime.

	agreedOffset time.Duration // Of the median wall clock.
	agreedSince  time.Duration // The last jump of agreedOffset.

	confirmedDuration time.Duration
	backwardStep      time.Duration

	lastCommitTime int64
}

type peerReading struct {
	receivedAt            time.Duration
	wallTime, clusterTime int64
}

// New returns a Clock that starts at the wall clock of source.
func New(source Source) *Clock {
	c := &Clock{source: source, peers: map[uint32]peerReading{}}
	c.Update(false)
	return c
}

// UnixNano returns the cluster's time, which can decrease. It is safe for concurrent use if Source.Now is.
func (c *Clock) UnixNano() int64 { return int64(c.source.Now()) + c.offset.Load() }

// IsCompared is false while UnixNano rests on the own wall clock alone, in a cluster that has other nodes.
// It is safe for concurrent use.
func (c *Clock) IsCompared() bool { return c.isCompared.Load() }

// GetTrustedTime is UnixNano, except that it ignores a backward jump in the first SettleTime too.
func (c *Clock) GetTrustedTime() int64 { return int64(c.source.Now() + c.trustedOffset) }

// GetAnnouncedTime returns the clusterTime for ObservePeer at other nodes.
func (c *Clock) GetAnnouncedTime() int64 {
	if !c.isTrusted {
		return 0
	}
	return c.GetTrustedTime()
}

// GetConfirmedDuration returns for how long the wall clocks have agreed with the cluster's time, up to now.
func (c *Clock) GetConfirmedDuration() time.Duration { return c.confirmedDuration }

// GetBackwardStep returns by how much the cluster's time is behind the latest one that this process has trusted.
func (c *Clock) GetBackwardStep() time.Duration { return c.backwardStep }

// GetSkew returns this node's wall clock minus GetTrustedTime.
func (c *Clock) GetSkew() time.Duration {
	return time.Duration(c.source.UnixNano() - c.GetTrustedTime())
}

// ObservePeer records the clocks of another node, which have just arrived. clusterTime is 0 if it has none.
func (c *Clock) ObservePeer(nodeID uint32, wallTime, clusterTime int64) {
	c.peers[nodeID] = peerReading{receivedAt: c.source.Now(), wallTime: wallTime, clusterTime: clusterTime}
	if !c.isTrusted {
		c.Update(false)
	}
}

// ObserveCommitTime records a commit time that this node has applied, or has found in its WAL.
func (c *Clock) ObserveCommitTime(commitTime int64) {
	c.lastCommitTime = max(c.lastCommitTime, commitTime)
}

// Update compares the clocks. isOnlyNode states that the cluster has no other node.
func (c *Clock) Update(isOnlyNode bool) {
	now := c.source.Now()
	ownOffset := time.Duration(c.source.UnixNano()) - now
	maps.DeleteFunc(c.peers, func(_ uint32, peer peerReading) bool { return now-peer.receivedAt > maxReadingAge })
	wasTrusted, highestOffset := c.isTrusted, c.trustedOffset+c.backwardStep
	c.followPeers(ownOffset)
	agreedOffset, isAgreed := c.findAgreedOffset(ownOffset, isOnlyNode)
	if !c.isTrusted {
		c.trustedOffset, c.isTrusted = agreedOffset, isAgreed
	}
	if c.confirmedDuration = 0; isAgreed {
		c.followAgreement(now, agreedOffset)
	}
	if wasTrusted {
		c.backwardStep = max(highestOffset-c.trustedOffset, 0)
	}
	offset := c.trustedOffset
	if isAgreed && !c.isSettled {
		// The cluster may have started with clocks that were ahead. A commit time that is too high cannot be
		// corrected, since the next ones must be higher still.
		offset = min(offset, max(agreedOffset, ownOffset))
	}
	c.offset.Store(int64(offset))
	c.isCompared.Store(c.isTrusted || len(c.peers) > 0)
}

// followPeers adopts the median of the nodes' cluster times, if this node has none or an earlier one.
// Delayed readings look like clocks that are behind, so it moves back only from a time that has not settled, and
// only if its own wall clock agrees.
func (c *Clock) followPeers(ownOffset time.Duration) {
	var offsets []time.Duration
	if c.isTrusted {
		offsets = append(offsets, c.trustedOffset)
	}
	for _, peer := range c.peers {
		if peer.clusterTime != 0 {
			offsets = append(offsets, time.Duration(peer.clusterTime)-peer.receivedAt)
		}
	}
	if len(offsets) == 0 {
		return
	}
	median := findLowerMedian(offsets)
	hasMissedCorrection := !c.isSettled && len(offsets) > 2 && isClose(median, ownOffset) && !isClose(median, c.trustedOffset)
	if !c.isTrusted || median > c.trustedOffset+Tolerance || hasMissedCorrection {
		c.trustedOffset, c.isTrusted = median, true
	}
}

// findAgreedOffset returns the median wall clock, and whether one wrong clock cannot have decided it.
func (c *Clock) findAgreedOffset(ownOffset time.Duration, isOnlyNode bool) (offset time.Duration, isAgreed bool) {
	offsets := []time.Duration{ownOffset}
	for _, peer := range c.peers {
		offsets = append(offsets, time.Duration(peer.wallTime)-peer.receivedAt)
	}
	offset = findLowerMedian(offsets)
	// The last commit decides between two clocks, if it refutes only one. SettleTime exceeds the delay of any reading.
	if commitOffset := time.Duration(c.lastCommitTime) - c.source.Now(); len(offsets) == 2 && isRefuted(offset, offsets[1], commitOffset) {
		offset = offsets[1]
	}
	if isClose(offset, ownOffset) {
		offset = ownOffset // It has no network delay.
	}
	return offset, isOnlyNode || len(offsets) > 2 || len(offsets) == 2 && isClose(offsets[0], offsets[1])
}

func (c *Clock) followAgreement(now, agreedOffset time.Duration) {
	if !isClose(agreedOffset, c.agreedOffset) {
		c.agreedSince = now
	}
	c.agreedOffset = agreedOffset
	hasLasted := now-c.agreedSince >= SettleTime
	// A cluster that started long before its own last commit had wrong clocks, and need not wait to correct that.
	commitOffset := time.Duration(c.lastCommitTime) - now
	isCorrection := !c.isSettled && isRefuted(c.trustedOffset, agreedOffset, commitOffset)
	if hasLasted || isCorrection || isClose(agreedOffset, c.trustedOffset) {
		c.trustedOffset, c.confirmedDuration = agreedOffset, now-c.agreedSince
	}
	c.isSettled = c.isSettled || hasLasted
}

// isRefuted reports whether offset is over SettleTime before commitOffset, and alternativeOffset is not before it.
func isRefuted(offset, alternativeOffset, commitOffset time.Duration) bool {
	return offset+SettleTime < commitOffset && commitOffset <= alternativeOffset+Tolerance
}

func isClose(a, b time.Duration) bool { return (a - b).Abs() <= Tolerance }

// findLowerMedian sorts offsets.
func findLowerMedian(offsets []time.Duration) time.Duration {
	slices.Sort(offsets)
	return offsets[(len(offsets)-1)/2]
}
