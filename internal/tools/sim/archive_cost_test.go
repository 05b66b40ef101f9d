package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
)

func (s *script) sumUnarchivedBytes() (sum uint64) {
	for _, m := range s.machines {
		sum += m.process.engine.GetReport().Archive.GetUnarchivedBytes()
	}
	return sum
}

// A disk read for each tenant would take 10 s.
func TestPackOfManyTenantsSharesItsDiskReads(t *testing.T) {
	const tenantCount, timeout = 200, 3 * time.Second
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.archive = 1, archiver.Options{Interval: time.Second, LocalAge: time.Hour}
	sizes.storage.SegmentBytes, sizes.storage.Logs.CompactionAge = 1<<20, 20*time.Second
	runScriptWith(t, sizes, func(s *script) {
		var writers []*tenant
		for range tenantCount {
			writers = append(writers, s.addTenant(&fairlogv1.CreateTenantRequest{}))
		}
		s.waitForArchive()
		s.bucket.isDown = true
		for index := range writers {
			s.store(s.newWrite(writers[index*67%tenantCount], 1, 1000))
		}
		s.advance(5 * time.Second) // The appends are sorted, and leave the cache.
		s.bucket.isDown, s.settings.diskReadTime = false, 50*time.Millisecond
		for deadline := s.now + timeout; s.sumUnarchivedBytes() > 0; s.advance(100 * time.Millisecond) {
			s.assertTrue(s.now < deadline, "%d bytes are not archived after %v, expected 0", s.sumUnarchivedBytes(), timeout)
		}
		s.settings.diskReadTime = 0
	})
}

// The disks have ample space. The importers could write over 25 MB/s, and the uploads read under 8.
func TestImportsGiveWayToUploadsThatWaitForTheirNode(t *testing.T) {
	const maxGrowthBytes = 8e6
	sizes := makeScriptSettings()
	sizes.archive = archiver.Options{Interval: 250 * time.Millisecond, MemoryBytes: 256 << 20}
	sizes.networkDelay, sizes.shardCounts = 8*time.Millisecond, []int{1}
	runScriptWith(t, sizes, func(s *script) {
		s.waitForArchive()
		s.settings.diskReadTime, s.workload.isRunning = 30*time.Millisecond, true
		for range 8 {
			importer := s.addTenant(&fairlogv1.CreateTenantRequest{})
			var sendNext func()
			sendNext = func() {
				if s.workload.isRunning {
					s.sendLoadWrite(&load{}, s.newWrite(importer, 4, 60_000), sendNext)
				}
			}
			sendNext()
		}
		s.advance(2 * time.Second)
		startBytes := float64(s.sumUnarchivedBytes())
		s.advance(2 * time.Second)
		actual := float64(s.sumUnarchivedBytes()) - startBytes
		s.settings.diskReadTime = 0
		s.assertTrue(startBytes > 0 && actual <= maxGrowthBytes, "%.0f unarchived bytes grew by %.0f in 2 s, expected at most %.0f", startBytes, actual, maxGrowthBytes)
	})
}

// Each upload of 3 MiB takes twice that until its object is built.
func TestLargeAppendsAreUploadedConcurrentlyWithinTheirBudget(t *testing.T) {
	const putDelay = 3 * time.Second
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.archive = 1, archiver.Options{Interval: archiveInterval, MemoryBytes: 12 << 20}
	runScriptWith(t, sizes, func(s *script) {
		var writers []*tenant
		for range 6 {
			writers = append(writers, s.addTenant(&fairlogv1.CreateTenantRequest{}))
		}
		s.waitForArchive()
		s.bucket.isDown = true
		for _, writer := range writers {
			s.store(s.newWrite(writer, 3, 1<<20))
		}
		s.bucket.isDown, s.bucket.putDelay, s.bucket.delayedNamePart = false, putDelay, "tenants/"
		s.advance(putDelay)
		actual := s.bucket.delayedPutCount
		s.bucket.putDelay = 0
		s.assertTrue(actual >= 3 && actual <= 5, "concurrent uploads = %d, expected 3 to 5", actual)
		s.waitForArchive()
	})
}
