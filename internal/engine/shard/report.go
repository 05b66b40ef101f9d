package shard

import (
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/leader"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/lifecycle/move"
)

// maxCurrentLag is the age of its oldest unacknowledged entry at which a follower is reported as lagging.
// It is below the 1 s for which admission remembers an entry.
const maxCurrentLag = 750 * time.Millisecond

// FillRequestReport is leader.FillReport for all shards of a node.
func FillRequestReport(report *fairlogv1.NodeReport, shards []*Shard) {
	var sets []*leader.Set
	for _, s := range shards {
		sets = append(sets, s.leaders)
	}
	leader.FillReport(report, sets...)
}

// DescribeReplica does not set RolledBack and OutstandingBytes.
func (g *Group) DescribeReplica() *fairlogv1.ReplicaReport {
	r := g.Replica
	report := &fairlogv1.ReplicaReport{
		GroupId: g.ID, ReplicaId: r.GetID(), Role: "follower", LeaderNodeId: g.GetLeaderNodeID(), Term: r.GetTerm(), AppliedIndex: r.GetAppliedIndex(),
		ReadOnly: g.isReadOnly(),
	}
	switch {
	case r.GetDivergence() != nil:
		report.Role = "diverged"
	case !r.IsStarted():
		report.Role = "unconfirmed"
	case g.isBecomingLeader():
		report.Role, report.LeaderNodeId = "candidate", 0
	case !r.GetConfiguration().IsVoter(r.GetID()):
		report.Role = "learner"
	case r.IsLeader():
		report.Role = "leader"
		report.Progress = []*fairlogv1.ProgressReport{{
			NodeId: g.Shard.nodeID, Voter: true, Reachable: true, LagBytes: uint64(r.CountBytesAfter(r.GetDurableIndex())),
		}}
		for _, follower := range r.GetFollowers() {
			isLagging := !r.IsCurrent(follower.ID) || g.leadership.GetCredits().GetLag(g.Shard.loop.Now(), follower.GetDurableIndex()) > maxCurrentLag
			report.Progress = append(report.Progress, &fairlogv1.ProgressReport{
				NodeId: metadata.GetNodeID(follower.ID), Voter: r.GetConfiguration().IsVoter(follower.ID), Reachable: follower.IsReachable(),
				Lagging: isLagging, LagBytes: uint64(r.CountMissingBytes(follower)),
			})
		}
	}
	if report.LeaderNodeId == 0 {
		last := r.GetLastPosition()
		report.LastTerm, report.LastIndex = last.Term, last.Index
	}
	if configuration := r.GetConfiguration(); report.LeaderNodeId == 0 || len(configuration.OutgoingVoters) > 0 {
		report.Voters, report.OutgoingVoters = configuration.Voters, configuration.OutgoingVoters
	}
	return report
}

// DescribeLoads passes done the groups that the shard has led for move.MeasurementPeriod. It describes one at a time.
func (s *Shard) DescribeLoads(listsTenants bool, done func([]*peerpb.GroupLoad)) {
	var loads []*peerpb.GroupLoad
	var describeFrom func(firstGroupID uint32)
	describeFrom = func(firstGroupID uint32) {
		index := slices.IndexFunc(s.groups, func(g *Group) bool { return g.ID >= firstGroupID && g.leadership != nil })
		if index < 0 {
			done(loads)
			return
		}
		g := s.groups[index]
		g.describeLoad(listsTenants, func(load *peerpb.GroupLoad) {
			if load != nil {
				loads = append(loads, load)
			}
			s.loop.Post(func() { describeFrom(g.ID + 1) })
		})
	}
	describeFrom(0)
}

func (g *Group) describeLoad(listsTenants bool, done func(*peerpb.GroupLoad)) {
	loop, l := g.Shard.loop, g.leadership
	if loop.Now()-l.startedAt < move.MeasurementPeriod {
		done(nil)
		return
	}
	l.ListLoads(func(loads []leader.LogLoad) {
		var described *peerpb.GroupLoad
		switch describe := func() { described = move.DescribeGroup(g.ID, loads, listsTenants) }; {
		case loads == nil:
			done(nil)
		case listsTenants: // That takes two sorts.
			loop.Go(describe, func() { done(described) })
		default:
			describe()
			done(described)
		}
	})
}
