// Package balance decides where work runs. Leaders, on each node, gives leaderships to other replicas. Tenants, on
// the leader of the metadata group, moves tenants to other groups.
//
// The package has no I/O and no clock. Its callers describe the cluster, and carry out the result.
package balance

import (
	"cmp"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/placement"
)

// PlanPeriod is the time between two comparisons of the leaders' loads, and between attempts to transfer one group.
const PlanPeriod = time.Second

// Node describes this node, or one that shares a group with it. A delay of 0 is unmeasured.
type Node struct {
	placement.NodeLoad
	DiskDelay   time.Duration // Of a write to its WAL, or of a stalled read.
	CommitDelay time.Duration // From a proposal there to the commit.
	PathDelay   time.Duration // From a proposal here to its acknowledgment.

	IsAvailable    bool // It is running, is not stopping, and has disk space.
	IsStable       bool // It is ready, has loaded its key filters, and is not excluded.
	HasSlowFlush   bool // Its WAL reports a slow disk, which it does long before a verdict.
	IsMisaddressed bool // It does not answer at its address, so clients probably cannot reach it.

	reference time.Duration // The lowest among its groups.
}

// Successor is a voter that has been sent the whole log.
type Successor struct {
	*Node
	IsLeaving bool // Its replica is being removed.
}

// Group describes a group that has a replica on this node.
type Group struct {
	ID         uint32
	ShardIndex int
	Voters     []*Node
	// The other fields are set only if this node leads the group and could start a transfer.
	Successors []Successor
	IsLeaving  bool
	Load       uint64
	// IsSendingSnapshot keeps the group from a transfer for load, whose successor would offer another snapshot.
	IsSendingSnapshot bool
}

// View is what one node knows at one time. Its groups point to its nodes.
type View struct {
	Self   *Node
	Nodes  []*Node // Includes Self.
	Groups []Group

	IsFallingBehind bool // The write backlog of Self is a large part of its limit.
	IsBacklogged    bool // It is at that limit, so the groups that Self leads take no appends.
}

// Cause is the reason for a Transfer.
type Cause string

// The causes.
const (
	CauseUnavailable Cause = "unavailable"
	CauseSlow        Cause = "slow"
	CauseLeaving     Cause = "leaving"
	CauseLoad        Cause = "load"
)

// Transfer gives the leadership of a group to a node.
type Transfer struct {
	GroupID, NodeID uint32
	Cause           Cause
}

// Leaders decides when a node gives leaderships away. The zero value is ready to use.
type Leaders struct {
	verdicts map[uint32]verdict // By node ID.

	slowExclusion, stallExclusion exclusion
	// isNeeded is set while each group has another voter that is slow. Its commits then wait for this node under any leader.
	isNeeded bool

	plannedAt     time.Duration
	wasImbalanced bool
	planned       []placement.Transfer
}

// IsSlow reports whether a node has lately been much slower than the quorum that could replace it.
func (l *Leaders) IsSlow(nodeID uint32) bool { return l.verdicts[nodeID].isSlow }

// IsExcluded reports whether this node has stalled, or was slow, too recently to be given load.
func (l *Leaders) IsExcluded(now time.Duration) bool {
	return now < l.stallExclusion.endsAt || now < l.slowExclusion.endsAt && !l.isNeeded
}

// Exclude keeps this node, whose leadership has stalled, from being given load for a time that doubles at each recurrence.
func (l *Leaders) Exclude(now time.Duration) { l.stallExclusion.extendFrom(now) }

// Tick updates the verdicts, and returns the transfers to start. An available node starts at most one, so that the
// elections do not queue behind each other, and so that a node that lacks CPU time keeps what it can serve.
// Only a write backlog, which blocks the groups that remain, starts all of a slow node's transfers at once.
func (l *Leaders) Tick(now, tickPeriod time.Duration, view *View) []Transfer {
	l.judgeNodes(now, tickPeriod, view)
	if !view.Self.IsAvailable {
		return listRequiredTransfers(view)
	}
	if now-l.plannedAt >= PlanPeriod {
		l.plannedAt = now
		l.planByLoad(view)
	}
	transfers := l.listSlowTransfers(view)
	if len(transfers) == 0 {
		transfers = l.findLeavingTransfer(view)
	}
	if len(transfers) == 0 {
		return l.takePlannedTransfer(view)
	}
	l.planned = nil
	return transfers
}

// judgeNodes counts each call as one tickPeriod, so that a pause of this process is a single sample.
func (l *Leaders) judgeNodes(now, tickPeriod time.Duration, view *View) {
	if l.verdicts == nil {
		l.verdicts = map[uint32]verdict{}
	}
	for _, node := range view.Nodes {
		node.reference = noReference
	}
	for _, group := range view.Groups {
		for _, voter := range group.Voters {
			voter.reference = min(voter.reference, group.findReference(voter))
		}
	}
	for _, node := range view.Nodes {
		nodeVerdict := l.verdicts[node.NodeID]
		nodeVerdict.addSample(tickPeriod, node.getDelay(), node.reference)
		l.verdicts[node.NodeID] = nodeVerdict
	}
	if l.verdicts[view.Self.NodeID].score == slowScore {
		l.slowExclusion.extendFrom(now)
	}
	l.isNeeded = !slices.ContainsFunc(view.Groups, func(group Group) bool { return !l.hasSlowerVoter(group, view.Self) })
}

// hasSlowerVoter reports whether group has a slow voter, which is also much slower than node.
func (l *Leaders) hasSlowerVoter(group Group, node *Node) bool {
	return slices.ContainsFunc(group.Voters, func(voter *Node) bool {
		return l.IsSlow(voter.NodeID) && isMuchSlower(voter.getDelay(), node.getDelay())
	})
}

// ChooseSuccessor returns the best available successor, if there is one. It ranks them and refuses none for its
// health, because a drain, a shutdown or an operator's transfer must end on slow disks too.
func ChooseSuccessor(successors []Successor) (best Successor, exists bool) {
	successors = slices.DeleteFunc(slices.Clone(successors), func(s Successor) bool { return !s.IsAvailable })
	if len(successors) == 0 {
		return Successor{}, false
	}
	fastest := slices.MinFunc(successors, func(a, b Successor) int { return cmp.Compare(a.getDelay(), b.getDelay()) })
	isSlower := func(s Successor) bool { return isMuchSlower(s.getDelay(), fastest.getDelay()) }
	return slices.MinFunc(successors, func(a, b Successor) int {
		return cmp.Or(
			compareBools(a.IsMisaddressed, b.IsMisaddressed),
			compareBools(isSlower(a), isSlower(b)),
			compareBools(a.IsLeaving, b.IsLeaving),
			compareBools(!a.IsStable, !b.IsStable),
			cmp.Compare(a.LeaderCount, b.LeaderCount))
	}), true
}

// compareBools orders false before true.
func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}

func listRequiredTransfers(view *View) (transfers []Transfer) {
	for _, group := range view.Groups {
		if successor, exists := ChooseSuccessor(group.Successors); exists {
			transfers = append(transfers, Transfer{group.ID, successor.NodeID, CauseUnavailable})
		}
	}
	return transfers
}

// listSlowTransfers returns the transfer of the busiest group that would be much faster without this node or, beside
// a write backlog, those of all such groups.
func (l *Leaders) listSlowTransfers(view *View) (transfers []Transfer) {
	self := view.Self
	if !l.IsSlow(self.NodeID) && !view.IsBacklogged {
		return nil
	}
	groups := slices.Clone(view.Groups)
	slices.SortFunc(groups, func(a, b Group) int { return cmp.Or(cmp.Compare(b.Load, a.Load), cmp.Compare(b.ID, a.ID)) })
	for _, group := range groups {
		successor, exists := ChooseSuccessor(group.Successors)
		if !exists {
			continue
		}
		delay := self.getDelay()
		// A dominant group would make any leader's commits the slowest, and a backlog is evidence only of the disk.
		if placement.IsDominant(group.Load, successor.Load) || !l.IsSlow(self.NodeID) {
			delay = self.DiskDelay
		}
		if isMuchSlower(delay, max(group.findReference(self), successor.getDelay())) {
			transfers = append(transfers, Transfer{group.ID, successor.NodeID, CauseSlow})
			if !view.IsFallingBehind && !view.IsBacklogged {
				break
			}
			successor.LeaderCount++ // This spreads the transfers.
		}
	}
	return transfers
}

// findLeavingTransfer returns a transfer ahead of the removal of this node's replica. Only the last step of that
// removal requires one, so this one waits for a healthy successor.
func (l *Leaders) findLeavingTransfer(view *View) []Transfer {
	for _, group := range view.Groups {
		if !group.IsLeaving {
			continue
		}
		isUnsuitable := func(s Successor) bool { return !l.isSuitable(view, group, s) }
		if successor, exists := ChooseSuccessor(slices.DeleteFunc(slices.Clone(group.Successors), isUnsuitable)); exists {
			return []Transfer{{group.ID, successor.NodeID, CauseLeaving}}
		}
	}
	return nil
}

// isSuitable reports whether s may receive a transfer that is not required.
func (l *Leaders) isSuitable(view *View, group Group, s Successor) bool {
	isSlow := l.IsSlow(s.NodeID) || s.HasSlowFlush && !view.Self.HasSlowFlush && !l.hasSlowerVoter(group, s.Node)
	return s.IsAvailable && !isSlow && !s.IsLeaving && !s.IsMisaddressed
}

func (l *Leaders) canTakeLoad(view *View, group Group, s Successor) bool {
	return s.IsStable && !group.IsSendingSnapshot && l.isSuitable(view, group, s)
}

// planByLoad plans transfers if the last call found some too. A burst therefore moves nothing, and the loads of
// transferred groups are measured for two periods before the next transfers.
func (l *Leaders) planByLoad(view *View) {
	var groups []placement.GroupLoad
	for _, group := range view.Groups {
		load := placement.GroupLoad{GroupID: group.ID, Load: group.Load, ShardIndex: group.ShardIndex}
		for _, s := range group.Successors {
			if l.canTakeLoad(view, group, s) {
				load.Candidates = append(load.Candidates, s.NodeLoad)
			}
		}
		groups = append(groups, load)
	}
	transfers := placement.PlanLeaderTransfers(view.Self.NodeLoad, groups)
	if l.wasImbalanced {
		l.planned = transfers
	}
	l.wasImbalanced = !l.wasImbalanced && len(transfers) > 0
}

// takePlannedTransfer drops the next transfer if its successor has become unsuitable since the plan.
func (l *Leaders) takePlannedTransfer(view *View) []Transfer {
	if len(l.planned) == 0 {
		return nil
	}
	next := l.planned[0]
	l.planned = l.planned[1:]
	for _, group := range view.Groups {
		isPlanned := func(s Successor) bool { return s.NodeID == next.NodeID && l.canTakeLoad(view, group, s) }
		if group.ID == next.GroupID && slices.ContainsFunc(group.Successors, isPlanned) {
			return []Transfer{{next.GroupID, next.NodeID, CauseLoad}}
		}
	}
	return nil
}
