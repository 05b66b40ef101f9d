package server

import (
	"context"
	"runtime/debug"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
)

const (
	reportTimeout = time.Second
	// rankingTimeout is well below fanOutTimeout, so that a busy node with many tenants does not count as down.
	rankingTimeout = fanOutTimeout / 3
	// readinessMaxAge limits the event loop time that unauthenticated probes can use.
	readinessMaxAge = 50 * time.Millisecond
)

// GetBuild returns the version of the running program.
var GetBuild = sync.OnceValue(func() string {
	if information, ok := debug.ReadBuildInfo(); ok {
		return information.Main.Version
	}
	return ""
})

// getReport returns this node's report. If a new ranking of tenants exceeds rankingTimeout, it has the previous one.
func (s *Server) getReport(ctx context.Context) (*fairlogv1.NodeReport, *fairlogv1.Failure) {
	rankingContext, cancel := context.WithTimeout(ctx, rankingTimeout)
	defer cancel()
	for _, inbox := range s.limiter.ListInboxes() {
		_ = s.runShard(rankingContext, inbox, func(shard nodeapi.Shard, done func(*fairlogv1.Failure)) { shard.RankTenants(func() { done(nil) }) })
	}
	report, failure := s.getReportWithLastRanking(ctx)
	if failure == nil {
		report.MetadataChecksum = describeChecksum(s.metadata)
	}
	return report, failure
}

func (s *Server) getReportWithLastRanking(ctx context.Context) (*fairlogv1.NodeReport, *fairlogv1.Failure) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	report, failure := callEngine(ctx, s, func(done func(*fairlogv1.NodeReport, *fairlogv1.Failure)) {
		done(s.engine.GetReport(), nil)
	})
	if failure != nil {
		return nil, newUnavailable("the event loop of node %d did not answer in time", s.options.NodeID)
	}
	report.Build = GetBuild()
	report.Stopping = s.draining.Load()
	report.Ready = report.Ready && !report.Stopping
	s.addPools(report)
	s.addKeys(report)
	report.Problems = append(report.Problems, s.listSuspensionProblems()...)
	report.Problems = append(report.Problems, s.listDivergenceProblems()...)
	if s.options.GetProcessReport != nil {
		report.Process = s.options.GetProcessReport()
	}
	if s.options.GetCertificateExpireTime != nil {
		report.CertificateExpireTime = timestamppb.New(s.options.GetCertificateExpireTime())
	}
	report.ExpiringTokens = s.expiringTokens.collectTokens(s.metadata, s.options.GetClusterTime())
	return report, nil
}

// getRecentReport returns a report of at most readinessMaxAge, or nil if the event loop does not answer.
func (s *Server) getRecentReport() *fairlogv1.NodeReport {
	s.readiness.Lock()
	defer s.readiness.Unlock()
	if time.Since(s.readiness.checkTime) > readinessMaxAge {
		s.readiness.report, _ = s.getReportWithLastRanking(context.Background())
		s.readiness.checkTime = time.Now()
	}
	return s.readiness.report
}

// isReady reports whether the node has caught up, may vote and is not stopping.
func (s *Server) isReady() bool { return s.getRecentReport().GetReady() && !s.draining.Load() }

// explainReadiness says what a node that is not ready waits for. report is a result of getRecentReport.
func explainReadiness(report *fairlogv1.NodeReport, isStopping bool) string {
	var leaderlessGroupIDs []uint32
	for _, replica := range report.GetReplicas() {
		if replica.LeaderNodeId == 0 {
			leaderlessGroupIDs = append(leaderlessGroupIDs, replica.GroupId)
		}
	}
	switch {
	case isStopping:
		return "The node is stopping."
	case report == nil:
		return "The node's event loop does not answer."
	case len(leaderlessGroupIDs) > 0:
		return "The node knows no leader of " + formatGroups(leaderlessGroupIDs) + "."
	default:
		return "The node has not joined or caught up in all of its groups."
	}
}

// formatPublicProblems returns a line for each problem, for a caller without a token. It has the message only of those that keep
// the node from voting, which name nodes and groups. The others can quote a bucket's error, or name a tenant.
func formatPublicProblems(report *fairlogv1.NodeReport) (text string) {
	for _, problem := range report.GetProblems() {
		switch problem.Kind {
		case rollback.KindUnconfirmed, rollback.KindRolledBack, rollback.KindDiverged, rollback.KindOldFormat:
			text += "\n" + problem.Message
		default:
			text += "\n" + problem.Kind
		}
	}
	return text
}

// healthService is grpc.health.v1.Health. It reports the same as /readyz.
type healthService struct {
	grpc_health_v1.UnimplementedHealthServer
	server *Server
}

func (h healthService) getStatus(service string) grpc_health_v1.HealthCheckResponse_ServingStatus {
	switch {
	case service != "" && service != fairlogv1.LogService_ServiceDesc.ServiceName && service != fairlogv1.ClusterService_ServiceDesc.ServiceName:
		return grpc_health_v1.HealthCheckResponse_SERVICE_UNKNOWN
	case h.server.isReady():
		return grpc_health_v1.HealthCheckResponse_SERVING
	default:
		return grpc_health_v1.HealthCheckResponse_NOT_SERVING
	}
}

func (h healthService) Check(_ context.Context, request *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	current := h.getStatus(request.Service)
	if current == grpc_health_v1.HealthCheckResponse_SERVICE_UNKNOWN {
		return nil, status.Errorf(codes.NotFound, "unknown service %.128q", request.Service)
	}
	return &grpc_health_v1.HealthCheckResponse{Status: current}, nil
}

func (h healthService) Watch(request *grpc_health_v1.HealthCheckRequest, stream grpc.ServerStreamingServer[grpc_health_v1.HealthCheckResponse]) error {
	ticker := time.NewTicker(tokenCheckInterval)
	defer ticker.Stop()
	for previous := grpc_health_v1.HealthCheckResponse_UNKNOWN; ; {
		if current := h.getStatus(request.Service); current != previous {
			if err := stream.Send(&grpc_health_v1.HealthCheckResponse{Status: current}); err != nil {
				return err
			}
			previous = current
		}
		if failure := h.server.checkStream(getCaller(stream.Context())); failure != nil {
			return newStatusError(failure)
		}
		select {
		case <-ticker.C:
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}
