package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func TestPaymentsStayFastBesideAFloodAndImportsOnTokenBucketDisksWithDeclaredLimits(t *testing.T) {
	checkIsolationOnTokenBucketDisks(t, true)
}

func TestPaymentsStayFastBesideAFloodAndImportsOnTokenBucketDisksWithMeasuredLimits(t *testing.T) {
	checkIsolationOnTokenBucketDisks(t, false)
}

func checkIsolationOnTokenBucketDisks(t *testing.T, isDeclared bool) {
	if testing.Short() {
		t.Skip("simulates saturated disks")
	}
	const diskBandwidth, duration = 30e6, 6 * time.Second
	sizes := makeScriptSettings()
	sizes.diskBandwidth, sizes.diskRefillInterval, sizes.storage.SegmentBytes = diskBandwidth, 100*time.Millisecond, 8<<20
	if sizes.storage.IsCalibrated = !isDeclared; isDeclared {
		sizes.storage.DiskLimits.BytesPerSecond = diskBandwidth
	}
	runScriptWith(t, sizes, func(s *script) {
		s.addTenant(&fairlogv1.CreateTenantRequest{Weight: 100}) // It keeps the flood's share small.
		imports, flood := s.startImports(8), s.startWriters(100, 1, 32000)
		payments := s.startPayments(5 * paymentInterval)
		s.advance(time.Second)
		imports.storedBytes, flood.storedBytes = 0, 0
		s.expectLatency(payments, duration)
		importRate, floodRate := float64(imports.storedBytes)/duration.Seconds(), float64(flood.storedBytes)/duration.Seconds()
		s.assertTrue(importRate > 0.1*diskBandwidth && importRate+floodRate > 0.6*diskBandwidth,
			"imports stored %.0f and the flood %.0f bytes per second, expected 10%% and together 60%% of %.0f", importRate, floodRate, diskBandwidth)
	})
}
