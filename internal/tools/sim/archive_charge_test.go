package sim

import (
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
)

func TestSearchOfTheArchiveIsChargedToItsTenant(t *testing.T) {
	sizes, chargedBytes := makeScriptSettings(), map[uint64]int{}
	sizes.archive = archiver.Options{
		Interval: archiveInterval, MemoryBytes: 8 * objectBytes,
		AwaitDownload: func(tenantID uint64, decodedBytes int) { chargedBytes[tenantID] += decodedBytes },
	}
	runScriptWith(t, sizes, func(s *script) {
		s.archiveSegments(4)
		clear(chargedBytes)
		var response *fairlogv1.CheckDeletionResponse
		s.getTenantLeader().process.getShard().findShard(s.tenant.id).CheckDeletion(s.tenant.id, &fairlogv1.CheckDeletionRequest{TrimOffset: 2},
			func(answer *fairlogv1.CheckDeletionResponse, _ *fairlogv1.Failure) { response = answer })
		s.waitFor("the response", func() bool { return response != nil })
		s.assertTrue(chargedBytes[s.tenant.id] >= objectBytes, "charged bytes = %v, expected at least %d", chargedBytes, objectBytes)
	})
}
