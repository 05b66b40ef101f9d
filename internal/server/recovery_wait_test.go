package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
)

func TestReportOfASlowRecoveryWaitsAlmostUntilTheCallersDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{metadata: metadata.NewState()}
		s.metadata.Restore(&metadatapb.Cluster{Version: 1, Groups: []*metadatapb.Group{{}, {Id: 1, Recovery: &metadatapb.Recovery{}}}})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		startTime := time.Now()
		if isFinished := s.waitForRecovery(ctx, &recovery.Plan{}, true); isFinished || ctx.Err() != nil || time.Since(startTime) < 50*time.Second {
			t.Errorf("isFinished = %t after %v, expected false after 50 to 60 s", isFinished, time.Since(startTime))
		}
	})
}
