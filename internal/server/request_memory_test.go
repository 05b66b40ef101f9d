package server

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

func TestBulkAppendWaitsForMemoryUntilItsDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		timeout, releaseDelay, expectedWait time.Duration
		expected                            fairlogv1.Reason
	}{
		"no deadline":       {0, 90 * time.Second, 90 * time.Second, 0},
		"above the default": {0, time.Hour, defaultBulkTimeout, fairlogv1.Reason_THROTTLED},
		"long deadline":     {5 * time.Minute, 4 * time.Minute, 4 * time.Minute, 0},
		"short deadline":    {10 * time.Second, time.Hour, 9 * time.Second, fairlogv1.Reason_THROTTLED},
	} {
		synctest.Test(t, func(t *testing.T) {
			const sizeBytes = 16 << 20
			g := tenantlimit.New(tenantlimit.Options{Metadata: metadata.NewState(), CoreCount: 1, RequestBytes: sizeBytes, CallCount: 100, ConnectionCount: 100})
			slow := g.GetAccount(1).GetHolder(tenantlimit.BulkBytes)
			slow.TryAcquire(sizeBytes)
			receiver := startGatewayReceive(t, g)
			defer time.AfterFunc(test.releaseDelay, func() {
				receiver.checkProgress(time.Now(), nil)
				slow.Release(sizeBytes)
			}).Stop()
			ctx, startTime := t.Context(), time.Now()
			if test.timeout > 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, test.timeout)
				defer cancel()
			}
			_, failure := receiver.reserveAppendMemory(ctx, g.GetAccount(2), sizeBytes)
			receiver.checkProgress(time.Now(), nil)
			if failure = receiver.finish(failure); failure.GetReason() != test.expected || time.Since(startTime) != test.expectedWait {
				t.Errorf("%s: failure = %v after %v, expected the reason %v after %v", name, failure, time.Since(startTime), test.expected, test.expectedWait)
			}
		})
	}
}

// startGatewayReceive starts a request for tenant 2 with a token for all tenants.
func startGatewayReceive(t *testing.T, g *tenantlimit.Limiter) *requestReceiver {
	c := &caller{Claims: new(auth.Claims), server: &Server{stopping: t.Context(), limiter: g}}
	c.callHolder.Store(g.GetAccount(2).GetHolder(tenantlimit.Calls))
	return c.startReceive(func(*fairlogv1.Failure) {})
}

func TestLongWaitForMemoryEndsWhenCallsOrConnectionsAreScarce(t *testing.T) {
	for resource, tenantID := range map[tenantlimit.Resource]uint64{tenantlimit.Calls: 2, tenantlimit.Connections: 0} {
		synctest.Test(t, func(t *testing.T) {
			const sizeBytes = 16 << 20
			g := tenantlimit.New(tenantlimit.Options{Metadata: metadata.NewState(), CoreCount: 1, RequestBytes: sizeBytes, CallCount: 100, ConnectionCount: 100})
			g.GetAccount(2).GetHolder(tenantlimit.BulkBytes).TryAcquire(sizeBytes)
			g.GetAccount(tenantID).GetHolder(resource).TryAcquire(50)
			receiver, startTime := startGatewayReceive(t, g), time.Now()
			for _, delay := range []time.Duration{defaultTimeout / 2, defaultTimeout} {
				defer time.AfterFunc(delay, func() { receiver.checkProgress(time.Now(), nil) }).Stop()
			}
			_, failure := receiver.reserveAppendMemory(t.Context(), g.GetAccount(2), sizeBytes)
			if failure.GetReason() != fairlogv1.Reason_THROTTLED || time.Since(startTime) != defaultTimeout {
				t.Errorf("resource %d: failure = %v after %v, expected THROTTLED after %v", resource, failure, time.Since(startTime), defaultTimeout)
			}
		})
	}
}

// Each tenant holds no memory, and has two waiting appends.
func TestFirstWaitOfEachIdleTenantOutlastsAShortageOfConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sizeBytes, tenantCount = 16 << 20, keptWaiterCount + 2
		g := tenantlimit.New(tenantlimit.Options{Metadata: metadata.NewState(), CoreCount: 1, RequestBytes: sizeBytes, CallCount: 100, ConnectionCount: 100})
		g.GetAccount(2).GetHolder(tenantlimit.BulkBytes).TryAcquire(sizeBytes)
		g.GetAccount(0).GetHolder(tenantlimit.Connections).TryAcquire(50)
		receivers, failures := make([]*requestReceiver, 2*tenantCount), make([]*fairlogv1.Failure, 2*tenantCount)
		var waiters sync.WaitGroup
		for index := range receivers {
			receivers[index] = startGatewayReceive(t, g)
			waiters.Go(func() {
				var memory *requestMemory
				memory, failures[index] = receivers[index].reserveAppendMemory(t.Context(), g.GetAccount(uint64(3+index/2)), sizeBytes)
				memory.release()
			})
			synctest.Wait()
		}
		time.Sleep(defaultTimeout)
		for _, receiver := range slices.Backward(receivers) { // A refusal then moves no unchecked append forward.
			receiver.checkProgress(time.Now(), nil)
			synctest.Wait()
		}
		g.GetAccount(2).Release(tenantlimit.BulkBytes, sizeBytes)
		waiters.Wait()
		for index, failure := range failures {
			if expected := index%2 == 0 && index/2 < keptWaiterCount; (failure == nil) != expected {
				t.Errorf("append %d of tenant %d: failure = %v, expected memory = %t", index%2, index/2, failure, expected)
			}
		}
	})
}
