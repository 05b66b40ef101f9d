package server

import (
	"fmt"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

func TestOnlyAUnaryAppendThatIsStoredPaysLessThanACall(t *testing.T) {
	f := startFixture(t)
	alpha, account := f.withToken(f.createToken("alpha", "append").Token), f.getLeaderAccount("alpha")
	// The charges for socket reads vary, so each price is the lowest of several calls.
	measurePrice := func(data string) time.Duration {
		price := time.Hour
		for index := range 100 {
			initialWork := account.GetTotalWork()
			_, _ = f.leader.log.Append(alpha, newAppend("alpha", fmt.Sprint(index), data))
			price = min(price, account.GetTotalWork()-initialWork)
		}
		return price
	}
	const callPrice = tenantlimit.CallWork
	if actual := measurePrice("a"); actual < storedAppendCallWork || actual >= callPrice {
		t.Errorf("price of a stored append = %v, expected %v to %v", actual, storedAppendCallWork, callPrice)
	}
	for description, data := range map[string]string{"a duplicate": "a", "a conflict": "b"} {
		if actual := measurePrice(data); actual < callPrice {
			t.Errorf("price of %s = %v, expected at least %v", description, actual, callPrice)
		}
	}
}

func TestEachNameOfARouteLookupIsCharged(t *testing.T) {
	f := startFixture(t)
	alpha, request := f.withToken(f.createToken("alpha", "read").Token), new(fairlogv1.GetRoutesRequest)
	for index := range maxRouteCount {
		request.Tenants = append(request.Tenants, fmt.Sprint(index))
	}
	f.expectCharge("the lookup", maxRouteCount*(tenantlimit.AppendWork+routeWork), func() { must(f.leader.cluster.GetRoutes(alpha, request)) })
}
