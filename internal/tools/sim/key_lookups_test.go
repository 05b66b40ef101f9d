package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

// Without filters, a lookup reads each run of the key index, and the search of a stream's version takes many lookups.
func TestAppendsThatThePacingDelaysDoNotSustainIt(t *testing.T) {
	const storedCount, duplicateCount, burstCount = 600, 1200, 1000
	sizes := makeScriptSettings()
	sizes.hasStreams = true
	sizes.storage.Keys = keyindex.Options{MemtableKeys: 32, MergeFanout: 8, MemoryBudgetBytes: 1}
	sizes.storage.DiskLimits = ioscheduler.Limits{BytesPerSecond: 100e6, OperationsPerSecond: 3000}
	runScriptWith(t, sizes, func(s *script) {
		for range storedCount {
			s.store(s.newWrite(s.tenant, 1, 8))
		}
		for index := range duplicateCount {
			s.sendAttempt(routeTo(s.a), s.tenant.appends[index%storedCount].attempt.write, attemptOptions{}, func(*fairlogv1.Failure) {})
			s.advance(100 * time.Microsecond)
		}
		burst, startedAt := &load{}, s.now
		for range burstCount {
			s.sendLoadWrite(burst, s.newWrite(s.tenant, 1, 8), func() {})
		}
		s.waitFor("the end of the burst", func() bool { return len(burst.latencies) == burstCount })
		s.assertTrue(s.now-startedAt < 5*time.Second, "%d appends took %v, expected under 5 s", burstCount, s.now-startedAt)
	})
}
