package sim

import (
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

func TestStreamPageCountsTheEnvelopesOfItsAppends(t *testing.T) {
	const appendCount, maxBytes = 60, 1000
	runScript(t, func(s *script) {
		s.settings.hasStreams = true
		for range appendCount {
			s.appendToStreams(streamNameCount, 1)
		}
		keptBytes, selection := 0, nodeapi.StreamRead{Name: []byte(formatStreamName(0))}
		s.sendStreamRead(route{machine: s.getTenantLeader(), timeout: stepTimeout}, s.tenant, selection, maxBytes,
			func(page nodeapi.ReadResult, _ *fairlogv1.Failure) {
				for _, stored := range page.Appends {
					keptBytes += len(stored.Key) + len(stored.Headers) + len(stored.Body)
				}
			})
		s.waitFor("the read of the stream", func() bool { return keptBytes > 0 })
		s.assertTrue(keptBytes <= 3*maxBytes, "the page keeps %d bytes, expected at most three times its MaxBytes of %d", keptBytes, maxBytes)
	})
}
