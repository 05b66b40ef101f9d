package node

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

const clockReportTimeout = 5 * time.Second

// reportClockObservation tells the leader how much time this replica has counted, if a clock entry had less.
func (g *group) reportClockObservation(now time.Duration) {
	n, leaderNodeID, observation := g.node, g.getLeaderNodeID(), g.state.GetUnreportedObservation()
	if observation.Elapsed == 0 || len(g.state.Logs) == 0 || leaderNodeID == 0 || !g.replica.HasAppliedCurrentTerm() {
		return
	}
	request := &peerpb.Request{
		Method: peerpb.Request_CORRECT_AGES, GroupId: g.id, Term: g.replica.GetTerm(),
		ObservedElapsed: observation.Elapsed, ExtrapolatedElapsed: observation.ExtrapolateElapsed(now),
	}
	n.peers.Call(leaderNodeID, request, clockReportTimeout, func(response *peerpb.Response) {
		if response.Failure == nil {
			g.state.MarkObservationReported(observation)
		}
	})
}

func (l *leadership) serveAgeCorrection(request *peerpb.Request, respond peers.Responder) {
	if request.Term != l.term { // Only a replica that has applied an entry of this term has the leader's history.
		respond(nil, l.node.RefuseAsNotLeader(l.group.id))
		return
	}
	l.CorrectAges(request.ObservedElapsed, request.ExtrapolatedElapsed, func(failure *fairlogv1.Failure) { respond(nil, failure) })
}
