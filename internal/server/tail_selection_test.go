package server

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

// partialConsumerStore has no consumers, and cannot read one tenant.
type partialConsumerStore struct {
	nodeapi.ConsumerStore
	unavailableTenantID uint64
	isSilent            bool // Its reads get no answer.
}

func (s partialConsumerStore) ReadConsumers(query nodeapi.ConsumerQuery, done func([]*fairlogv1.Consumer, *fairlogv1.Failure)) {
	if query.TenantID != s.unavailableTenantID {
		done([]*fairlogv1.Consumer{{TenantId: query.TenantID}}, nil)
	} else if !s.isSilent {
		done(nil, newUnavailable("the group has no leader"))
	}
}

func TestSearchBesideAnUnavailableTenantListsNoOtherAgain(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	unavailable := f.createTenant(f.leader, "search-1")
	f.createTenant(f.leader, "search-2")
	f.runOnLoop(func() { f.leader.mock.ConsumerStore = partialConsumerStore{unavailableTenantID: unavailable.TenantId} })
	request := &fairlogv1.GetConsumerLagRequest{TenantPrefix: "search-", IncludeMissing: true, LeaderTimeoutMs: 1}
	request.SinceMarker = must(f.leader.log.GetConsumerLag(f.admin, request)).NextMarker
	second := must(f.leader.log.GetConsumerLag(f.admin, request))
	if listedCount := len(second.Consumers) + len(second.Failures); listedCount != 0 {
		t.Errorf("the second search lists %d tenants, expected 0", listedCount)
	}
}

func TestLagPageWaitsOnlyForItsLeaderTimeout(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	store := partialConsumerStore{unavailableTenantID: f.createTenant(f.leader, "search-1").TenantId, isSilent: true}
	f.runOnLoop(func() { f.leader.mock.ConsumerStore = store })
	request := &fairlogv1.GetConsumerLagRequest{TenantPrefix: "search-", IncludeMissing: true, LeaderTimeoutMs: 1}
	for range testTimeout/lagTimeout + 1 { // With lagTimeout, they would exceed the deadline of f.admin.
		if response := must(f.leader.log.GetConsumerLag(f.admin, request)); len(response.Failures) != 1 {
			t.Fatalf("response = %v, expected 1 failure", response)
		}
	}
}

func TestTailFindsNewTenantsBesideASilentGroup(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	must(f.leader.cluster.AddGroups(f.admin, &fairlogv1.AddGroupsRequest{Count: 1}))
	silent := must(f.leader.cluster.CreateTenant(f.admin, &fairlogv1.CreateTenantRequest{Name: "search-silent", GroupId: 2}))
	f.runOnLoop(func() {
		f.leader.mock.ConsumerStore = partialConsumerStore{unavailableTenantID: silent.TenantId, isSilent: true}
	})
	tail := must(f.leader.log.Tail(f.admin, &fairlogv1.TailRequest{TenantPrefix: new("search-")}))
	for index := range testTimeout/lagTimeout + 2 { // A wait of lagTimeout for each would exceed the deadline of f.admin.
		created := must(f.leader.cluster.CreateTenant(f.admin, &fairlogv1.CreateTenantRequest{Name: fmt.Sprintf("search-%d", index), GroupId: 1}))
		for tenant := ""; tenant != created.Name; {
			tenant = must(tail.Recv()).Tenant
		}
	}
}

func TestHTTPTailResumesTheLargestSelection(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	var positions []string
	for index := range maxPositionsPerTail {
		positions = append(positions, fmt.Sprintf(`{"tenant": "%0128d", "tenantId": "%[2]d", "logEpoch": "%[2]d", "offset": "%[2]d"}`, index, uint64(1<<64-1)))
	}
	// The tenants do not exist, so an accepted call ends by itself.
	if result := f.callHTTP(f.leader, f.adminToken, "POST /v1/tail", `{"positions":[`+strings.Join(positions, ", ")+`]}`); result.statusCode != http.StatusOK {
		t.Errorf("status = %d, expected 200", result.statusCode)
	}
	body := `{"positions":[` + strings.Repeat("{},", maxFieldCount) + `{}]}`
	if result := f.callHTTP(f.leader, f.adminToken, "POST /v1/tail", body); result.statusCode != http.StatusRequestEntityTooLarge {
		t.Errorf("status with %d empty positions = %d, expected 413", maxFieldCount+1, result.statusCode)
	}
	f.waitUntilReleased()
}
