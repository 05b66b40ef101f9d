package sim

import (
	"testing"
	"time"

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

// The server then repeats the read with a slot that may wait for the bucket.
func TestEachKindOfReadCanSkipTheArchive(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.settings.hasStreams = true
		s.appendToStreams(1, 10)
		s.archiveSegments(1)
		s.appendToStreams(1, 10)
		leader, name := s.getTenantLeader(), []byte(formatStreamName(0))
		for _, request := range []nodeapi.ReadRequest{
			{}, {SinceTime: 1}, {Stream: &nodeapi.StreamRead{Name: name}}, {Stream: &nodeapi.StreamRead{Name: name, IsBackward: true}},
		} {
			request.MaxBytes, request.SkipsArchive = 1<<30, true
			s.bucket.isDown, s.bucket.fixedDelay = true, 20*time.Second
			startTime := s.now
			s.readFrom(leader, request).expectReason(fairlogv1.Reason_THROTTLED)
			s.assertTrue(s.now-startTime < time.Second, "the refusal of %+v took %v", request, s.now-startTime)
		}
		s.bucket.isDown, s.bucket.fixedDelay = false, 0
	})
}
