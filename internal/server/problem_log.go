package server

import (
	"context"
	"log/slog"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

const (
	problemCheckInterval = 2 * time.Second
	// problemEndDelay keeps a problem that comes and goes from filling the log.
	problemEndDelay = 10 * time.Second
)

var logLevelsBySeverity = map[string]slog.Level{
	severityCritical: slog.LevelError, severityWarning: slog.LevelWarn, severityInfo: slog.LevelInfo,
}

// problemLog logs when each kind of problem begins and ends.
type problemLog struct {
	logger    *slog.Logger
	intervals map[string]*problemInterval // By kind.
	// leaderlessGroupIDs had no leader in the previous report.
	leaderlessGroupIDs map[uint32]bool
}

type problemInterval struct{ firstTime, lastTime time.Time }

func (l *problemLog) logChanges(problems []*fairlogv1.Problem, now time.Time) {
	for _, problem := range problems {
		if l.intervals[problem.Kind] == nil {
			l.intervals[problem.Kind] = &problemInterval{firstTime: now}
			l.logger.Log(context.Background(), logLevelsBySeverity[problem.Severity], "problem began",
				"kind", problem.Kind, "detail", problem.Message)
		}
		l.intervals[problem.Kind].lastTime = now
	}
	for kind, interval := range l.intervals {
		if now.Sub(interval.lastTime) >= problemEndDelay {
			duration := interval.lastTime.Sub(interval.firstTime) + problemCheckInterval
			l.logger.Info("problem ended", "kind", kind, "duration", duration.Round(time.Second))
			delete(l.intervals, kind)
		}
	}
}

// findLeaderProblems reports the groups without a leader in report and in the previous one, which omits a short election.
func (l *problemLog) findLeaderProblems(report *fairlogv1.NodeReport) (problems problemList) {
	var groupIDs []uint32
	previous := l.leaderlessGroupIDs
	l.leaderlessGroupIDs = map[uint32]bool{}
	for _, replica := range report.Replicas {
		if replica.LeaderNodeId == 0 {
			if l.leaderlessGroupIDs[replica.GroupId] = true; previous[replica.GroupId] {
				groupIDs = append(groupIDs, replica.GroupId)
			}
		}
	}
	if len(groupIDs) > 0 { // It is a warning, because the other replicas may have a leader.
		problems.add("no_leader", severityWarning, "Node %d knows no leader of %s.", report.NodeId, formatGroups(groupIDs))
	}
	return problems
}

// LogProblems logs the problems of this node's groups, disk, certificate, tenants and tokens until ctx ends.
func (s *Server) LogProblems(ctx context.Context) {
	log := problemLog{logger: s.options.Logger, intervals: map[string]*problemInterval{}}
	for ticks := time.Tick(problemCheckInterval); ; {
		select {
		case <-ctx.Done():
			return
		case now := <-ticks:
			report, failure := s.getReport(context.WithoutCancel(ctx))
			if failure != nil {
				log.logChanges(problemList{newProblem("node_down", severityWarning, "%s", failure.Message)}, now)
				continue
			}
			reports := []*fairlogv1.NodeReport{report}
			problems := slices.Concat(report.Problems, findNodeProblems(report, now), findTenantProblems(reports), findTokenProblems(reports))
			log.logChanges(append(problems, log.findLeaderProblems(report)...), now)
		}
	}
}
