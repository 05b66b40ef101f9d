package server

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// partialConsumerStore has no consumers, and cannot read one tenant.
type partialConsumerStore struct {
	nodeapi.ConsumerStore
	unavailableTenantID uint64
}

func (s partialConsumerStore) ReadConsumers(query nodeapi.ConsumerQuery, done func([]*fairlogv1.Consumer, *fairlogv1.Failure)) {
	if query.TenantID == s.unavailableTenantID {
		done(nil, newUnavailable("the group has no leader"))
	} else {
		done([]*fairlogv1.Consumer{{TenantId: query.TenantID}}, nil)
	}
}

func TestSearchBesideAnUnavailableTenantListsNoOtherAgain(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	unavailable := f.createTenant(f.leader, "search-1")
	f.createTenant(f.leader, "search-2")
	f.runOnLoop(func() { f.leader.mock.ConsumerStore = partialConsumerStore{unavailableTenantID: unavailable.TenantId} })
	request := &fairlogv1.GetConsumerLagRequest{TenantPrefix: "search-", IncludeMissing: true}
	request.SinceMarker = must(f.leader.log.GetConsumerLag(f.admin, request)).NextMarker
	second := must(f.leader.log.GetConsumerLag(f.admin, request))
	listedCount := len(second.Consumers) + len(second.Failures)
	knownissue.ExpectFailure(t, "leaderless-group-delays-new-tenants", listedCount > 1, "the second search lists %d tenants, expected 1", listedCount)
}

func TestHTTPTailResumesAThousandTenants(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	var positions []string
	for index := range 1000 {
		positions = append(positions, fmt.Sprintf(`{"tenant":"shop-%d","tenantId":"%d","logEpoch":"1","offset":"100000"}`, index, 1000+index))
	}
	// The tenants do not exist, so an accepted call ends by itself.
	result := f.callHTTP(f.leader, f.adminToken, "POST /v1/tail", `{"positions":[`+strings.Join(positions, ",")+`]}`)
	knownissue.ExpectFailure(t, "large-http-tail-cannot-be-resumed", result.statusCode == http.StatusRequestEntityTooLarge, "status = %d, expected 200", result.statusCode)
}
