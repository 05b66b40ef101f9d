package sim

import (
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func TestKeyQueryWithoutATimeNeverDeniesAForgottenKey(t *testing.T) {
	runScript(t, func(s *script) {
		expectStates := func(k *key, expectedLookup, expectedResolution fairlogv1.KeyResponse_State) {
			for index, expected := range []fairlogv1.KeyResponse_State{expectedLookup, expectedResolution} {
				var answer *fairlogv1.KeyResponse
				s.sendKeyQuery(routeTo(s.getTenantLeader()), s.tenant, k, index == 1, func(response *fairlogv1.KeyResponse, _ *fairlogv1.Failure) { answer = response })
				s.waitFor("the answer", func() bool { return answer != nil })
				s.assertTrue(answer.State == expected, "state of key %s = %v, expected %v", k.name, answer.State, expected)
			}
		}
		expectStates(&key{name: []byte("before-any-expiry")}, fairlogv1.KeyResponse_NOT_FOUND, fairlogv1.KeyResponse_NOT_STORED)

		forgotten, stored := s.expireKey(), s.newPayment()
		s.store(stored)
		forgotten.key.firstSentTime, stored.key.firstSentTime = 0, 0
		expectStates(forgotten.key, fairlogv1.KeyResponse_EXPIRED, fairlogv1.KeyResponse_EXPIRED)
		expectStates(stored.key, fairlogv1.KeyResponse_STORED, fairlogv1.KeyResponse_STORED)
		expectStates(&key{name: []byte("import/invoice-81")}, fairlogv1.KeyResponse_EXPIRED, fairlogv1.KeyResponse_EXPIRED)
		for _, k := range []*key{s.newPayment().key, {name: []byte("import/events/0/7")}, {name: []byte("import/events/marker")}} {
			expectStates(k, fairlogv1.KeyResponse_NOT_FOUND, fairlogv1.KeyResponse_NOT_STORED)
		}
	})
}
