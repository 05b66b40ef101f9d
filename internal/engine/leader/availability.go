package leader

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/usage"
)

// startCoverage also covers the earlier part of the minute for a group that has never had a tenant, as a new one,
// and while an earlier leader can be of a release that records no coverage.
func (leadership *Leadership) startCoverage() {
	s, state := leadership.set, leadership.state
	isNew := state.Elapsed == 0 && len(s.metadata.ListGroupTenants(leadership.groupID)) == 0
	if leadership.groupID != metadata.GroupID && (isNew || s.selectCoveredGroup(leadership.groupID) == 0) {
		s.statistics.recorder.CoverGroup(leadership.groupID, s.clock.UnixNano()-int64(time.Minute), time.Minute)
	}
	leadership.extendCoverage(s.loop.Now())
}

// extendCoverage covers the group until usage.MaxInterruption after its oldest uncommitted proposal, or else after now.
// So the coverage ends by itself if the commits or the process stop.
func (leadership *Leadership) extendCoverage(now time.Duration) {
	if leadership.groupID == metadata.GroupID || leadership.group.IsReadOnly() {
		return
	}
	s, duration := leadership.set, usage.MaxInterruption
	if len(leadership.proposals) > 0 {
		duration -= now - leadership.proposals[0].proposedAt
	}
	s.statistics.recorder.CoverGroup(leadership.groupID, s.clock.UnixNano(), duration)
}

// endCoverage lets the coverage outlast a transfer that leaves no outcome unknown, which gives the successor time to start.
func (leadership *Leadership) endCoverage(isTransfer bool) {
	if s := leadership.set; !isTransfer || len(leadership.proposals) > 0 {
		s.statistics.recorder.EndCoverage(leadership.groupID, s.clock.UnixNano())
	}
}

// RecordStart follows StartLeadership. inheritedTerm is the Raft term of the last entry before this leadership's own.
func (leadership *Leadership) RecordStart(inheritedTerm uint64) {
	if s := leadership.set; s.recordsLeaders(leadership.groupID) && leadership.state.Elapsed != 0 { // Otherwise no leader has stored an append.
		s.statistics.recorder.ReplaceTerm(leadership.groupID, inheritedTerm, s.clock.UnixNano())
	}
}

// RecordLeader records that this node's replica of a group follows nodeID, or is that leader, in term.
func (s *Set) RecordLeader(groupID, nodeID uint32, term uint64) {
	if s.recordsLeaders(groupID) {
		s.statistics.recorder.RecordLeader(groupID, nodeID, term, s.clock.UnixNano())
	}
}

// recordsLeaders reports whether every leader of a group records its periods and the end of its term, so that their absence is a loss.
func (s *Set) recordsLeaders(groupID uint32) bool {
	return groupID != metadata.GroupID && s.metadata.HasFormatVersion(metadata.FormatVersion5)
}

// RecordEnd follows End. term is the leadership's Raft term.
func (leadership *Leadership) RecordEnd(term uint64) {
	if s := leadership.set; leadership.groupID != metadata.GroupID {
		s.statistics.recorder.EndTerm(leadership.groupID, term, s.clock.UnixNano())
	}
}

// recordMove is called in both groups of the tenant's move, because a crash can lose the usage of either.
func (t *tenant) recordMove() {
	if s := t.set; t.usage.meter.GroupID != 0 {
		s.statistics.recorder.RecordMove(t.record.Id, t.record.GroupId, t.record.TargetGroupId, s.clock.UnixNano())
	}
}

// isClusterFailure reports whether an append has failed for a cause that cannot be its tenant's. The refusals
// of a leader change or of a move are judged by their duration instead.
func (s *Set) isClusterFailure(failure *fairlogv1.Failure) bool {
	switch failure.Reason {
	case fairlogv1.Reason_UNAVAILABLE:
		return failure.LeaderNodeId != s.nodeID // See refuseAsUnavailable.
	case fairlogv1.Reason_DISK_FULL, fairlogv1.Reason_INTERNAL:
		return true
	default:
		return failure.Outcome == fairlogv1.Outcome_UNKNOWN
	}
}

// countMoveRefusal counts a failure once a move has refused the tenant's requests for longer than usage.MaxInterruption.
func (t *tenant) countMoveRefusal() {
	now := t.set.loop.Now()
	if t.usage.firstMoveRefusalAt == 0 {
		t.usage.firstMoveRefusalAt = now
	} else if now-t.usage.firstMoveRefusalAt > usage.MaxInterruption {
		t.usage.meter.CountClusterFailure()
	}
}

// selectCoveredGroup returns groupID if every leader records its coverage, and otherwise 0.
func (s *Set) selectCoveredGroup(groupID uint32) uint32 {
	if !s.metadata.HasFormatVersion(metadata.FormatVersion4) {
		return 0
	}
	return groupID
}
