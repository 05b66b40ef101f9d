package sim

import (
	"fmt"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
)

// Each shard has a full segment of ordinary appends, which exceeds its part of the memory.
func TestShardsUploadFullSegmentsWithinOneBudget(t *testing.T) {
	const groupCount, putDelay, memoryBytes, segmentBytes = 12, 3 * time.Second, 4 << 20, 512 << 10
	for _, shardCount := range []int{1, 16} {
		t.Run(fmt.Sprint("shards=", shardCount), func(t *testing.T) {
			sizes := makeScriptSettings()
			sizes.groupCount, sizes.shardCounts = groupCount, []int{shardCount}
			sizes.archive = archiver.Options{Interval: archiveInterval, MemoryBytes: memoryBytes}
			runScriptWith(t, sizes, func(s *script) {
				var writers []*tenant
				for groupID := range uint32(groupCount) {
					writers = append(writers, s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: 1 + groupID}))
				}
				s.waitForArchive()
				s.bucket.isDown = true
				for _, writer := range writers {
					for range 3 {
						s.store(s.newWrite(writer, 1, segmentBytes/3+1))
					}
				}
				s.bucket.isDown, s.bucket.putDelay, s.bucket.delayedNamePart = false, putDelay, "tenants/"
				s.advance(putDelay)
				actual, expected := s.bucket.delayedPutCount, sizes.nodeCount*(memoryBytes/archive.ComputeBuilderBytes(segmentBytes))
				s.bucket.putDelay = 0
				s.assertTrue(actual > 0 && actual <= expected, "concurrent uploads with %d shards = %d, expected 1 to %d", shardCount, actual, expected)
				s.waitForArchive()
			})
		})
	}
}
