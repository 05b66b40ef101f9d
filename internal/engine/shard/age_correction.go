package shard

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

const clockReportTimeout = 5 * time.Second

// reportClockObservation tells the leader how much time this replica has counted, if a clock entry had less.
func (g *Group) reportClockObservation(now time.Duration) {
	s, leaderNodeID, observation := g.Shard, g.GetLeaderNodeID(), g.State.GetUnreportedObservation()
	if observation.Elapsed == 0 || len(g.State.Logs) == 0 || leaderNodeID == 0 || !g.Replica.HasAppliedCurrentTerm() {
		return
	}
	request := &peerpb.Request{
		Method: peerpb.Request_CORRECT_AGES, GroupId: g.ID, Term: g.Replica.GetTerm(),
		ObservedElapsed: observation.Elapsed, ExtrapolatedElapsed: observation.ExtrapolateElapsed(now),
	}
	s.peers.Call(leaderNodeID, request, clockReportTimeout, func(response *peerpb.Response) {
		if response.Failure == nil {
			g.State.MarkObservationReported(observation)
		}
	})
}

func (l *Leadership) serveAgeCorrection(request *peerpb.Request, respond peers.Responder) {
	if request.Term != l.term { // Only a replica that has applied an entry of this term has the leader's history.
		respond(nil, l.shard.RefuseAsNotLeader(l.group.ID))
		return
	}
	l.CorrectAges(request.ObservedElapsed, request.ExtrapolatedElapsed, func(failure *fairlogv1.Failure) { respond(nil, failure) })
}
