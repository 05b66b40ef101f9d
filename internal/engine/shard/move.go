package shard

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/lifecycle/logcopy"
)

// CopyLog implements move.Host.
func (s *Shard) CopyLog(round logcopy.Copy, sink logcopy.Sink, done func(ok bool)) {
	s.Copies.CopyLog(round, sink, func(ok, _ bool) { done(ok) })
}

// servePrepareMove runs at the source. It answers with the log's state once a checkpoint holds its keys.
func (l *Leadership) servePrepareMove(request *peerpb.Request, respond peers.Responder) {
	s, g := l.shard, l.group
	record := s.metadata.GetTenant(request.TenantId)
	if record.GetLogId() != request.LogId || record.GetGroupId() != g.ID {
		respond(nil, fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "node %d does not know log %d in group %d", s.nodeID, request.LogId, g.ID))
		return
	}
	l.PrepareExport(record, request.Seal, request.Version, func(log *groupstate.Log, failure *fairlogv1.Failure) {
		if failure != nil || log == nil {
			respond(nil, failure)
			return
		}
		response := &peerpb.Response{ReplicaId: g.Replica.GetID(), BootId: s.host.GetOwnBootID()}
		response.Log, response.Timeline = l.DetachLog(log).Encode(s.metadata.GetFormatVersion())
		s.disk.RequestCheckpoint(func() { respond(response, nil) })
	})
}

const (
	// maxSealedTime is the time after which the last round of a move is a problem.
	maxSealedTime = 3 * time.Second
	// maxUnsealedTime precedes each step of reverseRedirection. It exceeds an election.
	maxUnsealedTime = time.Second
)

func (l *Leadership) trackSealedLogs(now time.Duration) {
	previous := l.sealedAt
	l.sealedAt = nil
	for _, record := range l.shard.metadata.GetMovingTenants() {
		log := l.group.State.Logs[record.LogId]
		if log != nil && log.Phase == groupstate.Sealed || record.GroupId == l.group.ID && metadata.IsRedirected(record) {
			if l.sealedAt == nil {
				l.sealedAt = map[uint64]time.Duration{}
			}
			if l.sealedAt[record.LogId] = cmp.Or(previous[record.LogId], now); now-l.sealedAt[record.LogId] > maxUnsealedTime {
				l.reverseRedirection(record)
			}
		}
	}
}

// listRedirections returns the target log IDs of the redirected moves from a group.
func (s *Shard) listRedirections(groupID uint32) (targetLogIDs []uint64) {
	for _, record := range s.metadata.GetMovingTenants() {
		if record.GroupId == groupID && metadata.IsRedirected(record) {
			targetLogIDs = append(targetLogIDs, record.TargetLogId)
		}
	}
	return targetLogIDs
}

// reverseRedirection takes the next step that returns a redirected tenant to its unsealed source. The metadata first forbids
// the seal. Once this group has committed that version, no leader seals the log until the target commits the move again.
func (l *Leadership) reverseRedirection(record *metadatapb.Tenant) {
	s := l.shard
	// An earlier leader can have committed a seal that a falsely confirmed disk has lost. The target can then be active.
	if slices.Contains(l.earlierRedirections, record.TargetLogId) {
		return
	}
	isUnsealed := func() bool {
		log := l.group.State.Logs[record.LogId]
		return log != nil && log.Phase == groupstate.Active
	}
	if l.isReversing || !isUnsealed() || record.SurvivingVersion != 0 || !s.metadata.HasFormatVersion(metadata.FormatVersion5) {
		return
	}
	l.isReversing = true
	update := &metadatapb.UpdateMove{TargetLogId: record.TargetLogId, Change: &metadatapb.UpdateMove_ForbidSeal{ForbidSeal: true}}
	propose := func() {
		s.ProposeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_UpdateMove{UpdateMove: update}}, func(failure *fairlogv1.Failure) {
			if l.isReversing = false; failure == nil { // A target that commits the move again needs time for the seal.
				delete(l.sealedAt, record.LogId)
			}
		})
	}
	if record.Move.SealForbiddenVersion == 0 {
		propose()
		return
	}
	update.Change = &metadatapb.UpdateMove_ReverseRedirection{ReverseRedirection: record.Move.SealForbiddenVersion}
	l.CommitMetadata(func(failure *fairlogv1.Failure) {
		if l.isReversing = failure == nil && isUnsealed(); l.isReversing {
			propose()
		}
	})
}

// ListMoveProblems names no tenant, because a readiness check shows a node's problems without a token.
func (s *Shard) ListMoveProblems() (problems []*fairlogv1.Problem) {
	for _, record := range s.metadata.GetMovingTenants() {
		if l := s.FindLeadership(record.GroupId); l != nil && l.sealedAt[record.LogId] > 0 && s.loop.Now()-l.sealedAt[record.LogId] > maxSealedTime {
			problems = append(problems, &fairlogv1.Problem{Kind: "move_stalled", Severity: "critical", Message: fmt.Sprintf(
				"The last round of a move from group %d waits for commits in group %d and then in the metadata group. Its tenant may be unavailable.",
				record.GroupId, record.TargetGroupId)})
		}
		if l := s.FindLeadership(record.TargetGroupId); l != nil && l.moves.AwaitsShortRound(record.TargetLogId) {
			problems = append(problems, &fairlogv1.Problem{Kind: "move_slow", Severity: "warning", Message: fmt.Sprintf(
				"A move from group %d to group %d waits for a round that is short enough to interrupt its tenant. The source serves the tenant.",
				record.GroupId, record.TargetGroupId)})
		}
	}
	return problems
}
