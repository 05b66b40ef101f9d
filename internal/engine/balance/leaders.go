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
	DiskDelay   time.Duration // Of a write to its WAL.
	CommitDelay time.Duration // From a proposal there to the commit.
	PathDelay   time.Duration // From a proposal here to its acknowledgment.

	IsAvailable    bool // It is running, is not stopping, and has disk space.
	IsStable       bool // It is ready, has loaded its key filters, and is not excluded.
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
	ID     uint32
	Voters []*Node
	// The other fields are set only if this node leads the group and could start a transfer.
	Successors []Successor
	IsLeaving  bool
	Load       uint64
}

// View is what one node knows at one time. Its groups point to its nodes.
type View struct {
	Self   *Node
	Nodes  []*Node // Includes Self.
	Groups []Group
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
	verdicts  map[uint32]verdict // By node ID.
	exclusion exclusion

	plannedAt     time.Duration
	wasImbalanced bool
	planned       []placement.Transfer
}

// IsSlow reports whether a node has lately been much slower than the quorum that could replace it.
func (l *Leaders) IsSlow(nodeID uint32) bool { return l.verdicts[nodeID].isSlow }

// IsExcluded reports whether this node was slow too recently to be given load.
func (l *Leaders) IsExcluded(now time.Duration) bool { return now < l.exclusion.endsAt }

// Tick updates the verdicts, and returns the transfers to start. An available node starts at most one, so that the
// elections do not queue behind each other, and so that a node that lacks CPU time keeps what it can serve.
func (l *Leaders) Tick(now, tickPeriod time.Duration, view *View) []Transfer {
	l.judgeNodes(now, tickPeriod, view)
	if !view.Self.IsAvailable {
		return listRequiredTransfers(view)
	}
	if now-l.plannedAt >= PlanPeriod {
		l.plannedAt = now
		l.planByLoad(view)
	}
	transfer := cmp.Or(l.findSlowTransfer(view), l.findLeavingTransfer(view))
	if transfer == (Transfer{}) {
		return l.takePlannedTransfer()
	}
	l.planned = nil
	return []Transfer{transfer}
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
		l.exclusion.extendFrom(now)
	}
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

// findSlowTransfer returns the transfer of the busiest group that would be much faster without this node.
func (l *Leaders) findSlowTransfer(view *View) (transfer Transfer) {
	self, highestLoad := view.Self, uint64(0)
	if !l.IsSlow(self.NodeID) {
		return transfer
	}
	for _, group := range view.Groups {
		successor, exists := ChooseSuccessor(group.Successors)
		if !exists || group.Load < highestLoad {
			continue
		}
		delay := self.getDelay()
		if placement.IsDominant(group.Load, successor.Load) {
			delay = self.DiskDelay // The group would make any leader's commits the slowest.
		}
		if isMuchSlower(delay, max(group.findReference(self), successor.getDelay())) {
			transfer, highestLoad = Transfer{group.ID, successor.NodeID, CauseSlow}, group.Load
		}
	}
	return transfer
}

// findLeavingTransfer returns a transfer ahead of the removal of this node's replica. Only the last step of that
// removal requires one, so this one waits for a healthy successor.
func (l *Leaders) findLeavingTransfer(view *View) Transfer {
	isUnsuitable := func(s Successor) bool { return s.IsLeaving || s.IsMisaddressed || l.IsSlow(s.NodeID) }
	for _, group := range view.Groups {
		if !group.IsLeaving {
			continue
		}
		if successor, exists := ChooseSuccessor(slices.DeleteFunc(slices.Clone(group.Successors), isUnsuitable)); exists {
			return Transfer{group.ID, successor.NodeID, CauseLeaving}
		}
	}
	return Transfer{}
}

// planByLoad plans transfers if the last call found some too. A burst therefore moves nothing, and the loads of
// transferred groups are measured for two periods before the next transfers.
func (l *Leaders) planByLoad(view *View) {
	var groups []placement.GroupLoad
	for _, group := range view.Groups {
		load := placement.GroupLoad{GroupID: group.ID, Load: group.Load}
		for _, s := range group.Successors {
			isHealthy := s.IsAvailable && s.IsStable && !l.IsSlow(s.NodeID)
			if isHealthy && !s.IsLeaving && !s.IsMisaddressed {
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

func (l *Leaders) takePlannedTransfer() []Transfer {
	if len(l.planned) == 0 {
		return nil
	}
	next := l.planned[0]
	l.planned = l.planned[1:]
	return []Transfer{{next.GroupID, next.NodeID, CauseLoad}}
}
