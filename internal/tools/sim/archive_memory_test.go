package sim

import (
	"fmt"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
)

// Each append exceeds the memory of all uploads of a node.
func TestNodeUploadsOneOversizedAppendAtATime(t *testing.T) {
	for _, shardCount := range []int{1, 16} {
		t.Run(fmt.Sprint("shards=", shardCount), func(t *testing.T) { testOversizedUploads(t, shardCount) })
	}
}

func testOversizedUploads(t *testing.T, shardCount int) {
	const groupCount, putDelay = 12, 3 * time.Second
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.shardCounts = groupCount, []int{shardCount}
	sizes.archive = archiver.Options{Interval: archiveInterval, MemoryBytes: 4 << 20}
	runScriptWith(t, sizes, func(s *script) {
		var writers []*tenant
		for groupID := range uint32(groupCount) {
			writers = append(writers, s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: 1 + groupID}))
		}
		s.waitForArchive()
		s.bucket.isDown = true
		for _, writer := range writers {
			s.store(s.newWrite(writer, 3, 1<<20))
			s.store(s.newWrite(writer, 1, 100))
		}
		s.bucket.isDown, s.bucket.putDelay, s.bucket.delayedNamePart = false, putDelay, "tenants/"
		s.advance(putDelay)
		actual := s.bucket.delayedPutCount
		s.bucket.putDelay = 0
		s.assertTrue(actual > 0 && actual <= sizes.nodeCount, "concurrent uploads with %d shards = %d, expected 1 to %d", shardCount, actual, sizes.nodeCount)
		s.waitForArchive()
	})
}

// Each segment starts with the new fences, beside which the append does not fit.
func TestOversizedAppendIsUploadedBesideNewFences(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.resolveKey(s.newPayment())
		s.waitForArchive()
		s.resolveKey(s.newPayment())
		expected := s.tenant.endOffset + 2
		s.storeWrite(s.newWrite(s.tenant, 2, 1<<20), func() {})
		for deadline := s.now + 50*archiveInterval; s.now < deadline; {
			s.resolveKey(s.newPayment())
		}
		actual := s.getAppliedLog().GetArchive().Uploaded.End.Offset
		s.assertTrue(actual == expected, "uploaded offset = %d, expected %d", actual, expected)
	})
}

func TestNodeVerifiesOneOversizedAppendAtATimeInANewBucket(t *testing.T) {
	const groupCount, recordCount = 12, 3
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.shardCounts = groupCount, []int{4}
	sizes.archive = archiver.Options{Interval: archiveInterval, MemoryBytes: 4 << 20}
	runScriptWith(t, sizes, func(s *script) {
		for groupID := range uint32(groupCount) {
			s.store(s.newWrite(s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: 1 + groupID}), recordCount, 1<<20))
		}
		s.waitForArchive()
		s.bucket.peakDownloadBytes = 0
		s.continueInSlowCopy(200 * time.Millisecond)
		s.advance(10 * time.Second)
		s.waitForArchive()
		actual, expected := s.bucket.peakDownloadBytes>>20, sizes.nodeCount*recordCount
		s.assertTrue(actual >= recordCount && actual <= expected, "concurrent downloads = %d MiB, expected %d to %d", actual, recordCount, expected)
	})
}
