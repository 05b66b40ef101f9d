package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
)

// Every shard of the leaders has logs that are due together, and each object is far below the largest size.
func TestEachShardUploadsSeveralSegmentsAtATime(t *testing.T) {
	const shardCount, groupCount, tenantCount, putDelay = 4, 12, 48, time.Second
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.shardCounts, sizes.archive = groupCount, []int{shardCount}, archiver.Options{Interval: archiveInterval}
	runScriptWith(t, sizes, func(s *script) {
		var writers []*tenant
		for index := range uint32(tenantCount) {
			writers = append(writers, s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: 1 + index%groupCount}))
		}
		s.waitForArchive()
		s.bucket.isDown = true
		for _, writer := range writers {
			s.store(s.newWrite(writer, 17, 64<<10))
		}
		s.bucket.isDown, s.bucket.putDelay, s.bucket.delayedNamePart = false, putDelay, "tenants/"
		s.advance(putDelay)
		actual, maxSerialCount := s.bucket.delayedPutCount, sizes.nodeCount*shardCount
		s.bucket.putDelay = 0
		s.assertTrue(actual > 2*maxSerialCount, "concurrent uploads = %d, expected over %d", actual, 2*maxSerialCount)
	})
}

// The bucket takes under 4 MB/s, and the importers could write over 25 MB/s. The least windows also apply to floods, and
// beside those to any tenant whose rate rises, so a slow bucket alone must not cause them.
func TestArchiveSlowsImportsOnlyIfItsBacklogFillsTheDisk(t *testing.T) {
	t.Parallel()
	const maxGrowthBytes = 8e6 // The least window is one chunk of 64 KiB in each round trip, or 4 MB/s.
	for name, test := range map[string]struct {
		importerCount, memoryBytes int
		putDelay                   time.Duration
		freeBytes                  int64
		isSlowed                   bool
	}{
		"uploads wait":                {importerCount: 24, memoryBytes: 256 << 20, putDelay: 5 * time.Second, freeBytes: diskBytes},
		"full segments fill the disk": {importerCount: 8, memoryBytes: 2 << 20, putDelay: 250 * time.Millisecond, freeBytes: 200e6, isSlowed: true},
	} {
		t.Run(name, func(t *testing.T) {
			sizes := makeScriptSettings()
			sizes.archive = archiver.Options{Interval: 250 * time.Millisecond, MemoryBytes: test.memoryBytes}
			sizes.networkDelay, sizes.shardCounts = 8*time.Millisecond, []int{1}
			runScriptWith(t, sizes, func(s *script) {
				s.waitForArchive()
				s.bucket.putDelay, s.workload.isRunning = test.putDelay, true
				for _, m := range s.machines {
					m.disk.setFreeBytes(test.freeBytes)
				}
				for range test.importerCount {
					importer := s.addTenant(&fairlogv1.CreateTenantRequest{})
					var sendNext func()
					sendNext = func() {
						if s.workload.isRunning {
							s.sendLoadWrite(&load{}, s.newWrite(importer, 4, 60_000), sendNext)
						}
					}
					sendNext()
				}
				getUnarchivedBytes := func() float64 { return float64(s.a.process.engine.GetReport().Archive.UnarchivedBytes) }
				s.advance(1500 * time.Millisecond)
				startBytes := getUnarchivedBytes()
				s.advance(time.Second)
				actual := getUnarchivedBytes() - startBytes
				s.bucket.putDelay = 0
				s.assertTrue(startBytes > 0 && (actual <= maxGrowthBytes) == test.isSlowed,
					"%.0f unarchived bytes grew by %.0f in 1 s, expected at most %.0f only if isSlowed=%t", startBytes, actual, maxGrowthBytes, test.isSlowed)
			})
		})
	}
}
