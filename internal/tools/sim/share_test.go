package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func TestFollowerKnowsTheShareOfASteadyPayer(t *testing.T) {
	runScript(t, func(s *script) {
		s.addTenant(&fairlogv1.CreateTenantRequest{Weight: 1000}) // The payer's guaranteed rate is then under its rate.
		s.startPayments(5 * time.Millisecond)
		s.advance(3 * time.Second)
		const paymentRate = 200 * 1000
		actual := s.b.process.getShard().findShard(s.tenant.id).GetAnnouncedShareRate(s.tenant.id)
		s.assertTrue(actual > 2*paymentRate, "announced share = %d, expected over %d", actual, 2*paymentRate)
	})
}
