package sim

import (
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
)

// The export of a fence starts before an outage of the bucket, during which keys expire. With the earlier date, a
// restored tenant would store their retries again.
func TestPartHasTheDateOfItsKeyHorizon(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.trimAt(s.getTenantLeader(), s.tenant.endOffset).expectSuccess()
		s.skipIdleTime(26 * time.Hour)
		s.appendRecords(1)
		s.trimAt(s.getTenantLeader(), s.tenant.endOffset).expectSuccess()
		s.waitForArchive()
		previous := *s.getAppliedLog()
		s.bucket.isDown = true
		s.sendKeyQuery(routeTo(s.waitForLeader()), s.tenant, s.newPayment().key, true, func(*fairlogv1.KeyResponse, *fairlogv1.Failure) {})
		s.advance(2 * time.Second)
		s.skipIdleTime(26 * time.Hour)
		expected := *s.getAppliedLog()
		s.assertTrue(previous.KeyHorizonDate != 0 && expected.KeyHorizon > previous.KeyHorizon, "the keys have not expired twice")
		s.bucket.isDown = false
		s.waitFor("a part with the key horizon", func() bool {
			v := s.openBucketView()
			head, err := v.archive.FindHead(s.metadata.GetTenant(s.tenant.id))
			mustSucceed(err)
			return slices.ContainsFunc(append(v.packed[s.tenant.id], head), func(part archive.Part) bool {
				if part.Part == nil || part.DecodeLog().KeyHorizon != expected.KeyHorizon {
					return false
				}
				actual := part.DecodeLog().KeyHorizonDate
				s.assertTrue(actual == expected.KeyHorizonDate, "KeyHorizonDate = %d, expected %d", actual, expected.KeyHorizonDate)
				return true
			})
		})
	})
}
