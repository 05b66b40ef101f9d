package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// Disks of 1 GB/s get 6 MB/s of retained payments, and 24 MB/s of imports that expire after 1 s. Each WAL stays at about
// 90 MiB if syncJitter is 0.
func TestWALStaysBoundedBesideImportsWhileFlushesJitter(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates a backlog of sorting")
	}
	const syncJitter, maxImportCount, maxWALBytes = 15 * time.Millisecond, 8, 180 << 20
	sizes := makeScriptSettings()
	sizes.diskBandwidth, sizes.storage.Logs.CompactionAge = 1e9, 10*time.Second
	runScriptWith(t, sizes, func(s *script) {
		s.workload.isRunning = true
		payer := s.addTenant(&fairlogv1.CreateTenantRequest{Weight: 100})
		importer := s.addTenant(&fairlogv1.CreateTenantRequest{RetentionAge: durationpb.New(time.Second)})
		s.repeat(2*time.Millisecond, func() {
			if s.workload.isRunning {
				s.sendLoadWrite(&load{}, s.newWrite(payer, 1, 12_000), func() {})
			}
		})
		importCount := 0
		s.repeat(10*time.Millisecond, func() {
			if s.workload.isRunning && importCount < maxImportCount {
				importCount++
				s.sendLoadWrite(&load{}, s.newWrite(importer, 4, 60_000), func() { importCount-- })
			}
		})
		machines := []*machine{s.a, s.b, s.c}
		s.repeat(5*time.Millisecond, func() {
			for _, m := range machines {
				if m.disk.syncDelay = 0; s.workload.isRunning && s.random.IntN(8) == 0 {
					m.disk.syncDelay = syncJitter
				}
			}
		})
		s.advance(14 * time.Second)
		var actual uint64
		for _, m := range machines {
			actual = max(actual, m.process.store.WAL.GetDiskBytes())
		}
		s.assertTrue(actual <= maxWALBytes, "size of the largest WAL = %d bytes, expected at most %d", actual, maxWALBytes)
	})
}
