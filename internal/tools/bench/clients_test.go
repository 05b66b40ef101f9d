package bench

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

// tenantLogClient accepts the appends of one tenant only.
type tenantLogClient struct {
	*fakeLog
	t          *testing.T
	tenantName string
}

func (c tenantLogClient) AppendAsync(ctx context.Context, request client.AppendRequest, done func(client.AppendResult, error)) {
	if request.Tenant != c.tenantName {
		c.t.Errorf("the client of tenant %s appends to %s", c.tenantName, request.Tenant)
	}
	time.AfterFunc(100*time.Millisecond, func() { c.fakeLog.AppendAsync(ctx, request, done) })
}

func TestPerTenantClientsKeepEachTenantsLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := newFakeLog()
		g := newTestGenerator(t, `
duration: 10s
populations:
  - {name: a, tenants: 3, rate: 1100, skew: {zipf: 1}, record_bytes: 1, tokens: per_tenant, clients: 7}
  - {name: b, tenants: 2, concurrency: 30, record_bytes: 1, tokens: per_tenant, clients: 5, retry: {honor_retry_after: false}}
`, 0, 1, log)
		g.senders = nil
		var mutex sync.Mutex
		clientCounts := map[string]int{}
		if err := g.connect(t.Context(), func(_ context.Context, tenantNames []string, p *workload.Population) (logClient, error) {
			mutex.Lock()
			defer mutex.Unlock()
			if p.Tokens == workload.TokensPerTenant {
				clientCounts[tenantNames[0]]++
			}
			return tenantLogClient{log, t, tenantNames[0]}, nil
		}); err != nil {
			t.Fatal(err)
		}
		if expected := (map[string]int{"p1-a-1": 3, "p1-a-2": 2, "p1-a-3": 2, "p2-b-1": 3, "p2-b-2": 2}); !maps.Equal(clientCounts, expected) {
			t.Errorf("clients by token = %v, expected %v", clientCounts, expected)
		}
		g.generateLoad(t.Context())
		appendCounts := map[string]uint64{}
		for _, s := range g.senders {
			for sequence := range s.history.entryCount {
				appendCounts[g.tenants[s.history.getEntry(sequence).getTenantIndex()].name]++
			}
		}
		for name, expected := range map[string]uint64{"p1-a-1": 6000, "p1-a-2": 3000, "p1-a-3": 2000, "p2-b-1": 3000, "p2-b-2": 3000} {
			checkNear(t, "appends of "+name, appendCounts[name], expected, 0.06)
		}
	})
}

func TestTailsShareTheBusiestTenants(t *testing.T) {
	g := newTestGenerator(t, `
duration: 10s
populations:
  - {name: a, tenants: 8, rate: 100, skew: {zipf: 1}, record_bytes: 1}
  - {name: b, same_tenants_as: a, class: tail, clients: 2}
`, 0, 1, newFakeLog())
	tails := g.populations[1].tails
	if tails[0].cursors["p1-a-1"] == nil || tails[1].cursors["p1-a-2"] == nil {
		t.Errorf("tenants of the first tail = %v, expected only one of the two busiest", slices.Sorted(maps.Keys(tails[0].cursors)))
	}
}
