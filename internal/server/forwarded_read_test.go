package server

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

func TestForwardedPageIsFetchedOnlyIntoAReservation(t *testing.T) {
	f := startFixture(t)
	const recordCount = 4000
	wide := newAppend("alpha", strings.Repeat("k", fairlogv1.MaxKeyBytes), strings.Split(strings.Repeat("x", recordCount), "")...)
	wide.Headers = map[string]string{}
	for index := range fairlogv1.MaxHeaderCount {
		wide.Headers[fmt.Sprint(index)] = "value"
	}
	for _, request := range []*fairlogv1.AppendRequest{newAppend("alpha", "first", "a", "b"), wide, newAppend("alpha", "last", "c", "")} {
		must(f.leader.log.Append(f.admin, request))
	}
	request := &fairlogv1.ReadRequest{Tenant: "alpha", Offset: 1, MaxBytes: maxReadBytes}
	expected := must(f.leader.log.Read(f.admin, request))

	// Each read at the leader waits here, while the follower's reservation is compared with what it then receives.
	answers, pages := make(chan func(), 1), make(chan *fairlogv1.ReadResponse, 1)
	f.runOnLoop(func() { f.leader.mock.readAnswers = answers })
	go func() { pages <- must(f.follower.log.Read(f.admin, request)) }()
	reservedBytes := 0
	for actual := (*fairlogv1.ReadResponse)(nil); actual == nil; {
		select {
		case answer := <-answers:
			reservedBytes = f.follower.getUsed(tenantlimit.ResponseBytes)
			f.runOnLoop(answer)
		case actual = <-pages:
			if !proto.Equal(actual, expected) {
				t.Errorf("the forwarded page has %d records, and differs from the leader's %d", len(actual.Records), len(expected.Records))
			}
		}
	}
	if reservedBytes < recordCount*decodedRecordBytes {
		t.Errorf("response_bytes during the fetch = %d, expected at least %d", reservedBytes, recordCount*decodedRecordBytes)
	}
	f.runOnLoop(func() { f.leader.mock.readAnswers = nil })
	request.ReservedBytes = uint32(reservedBytes)
	if actual := must(f.leader.log.Read(f.withToken(f.follower.peers.config.GetToken()), request)).SizeVT(); actual > recordCount*16 {
		t.Errorf("size of the page between the nodes = %d, expected one key and one set of headers", actual)
	}
	if !proto.Equal(must(f.leader.log.Read(f.admin, request)), expected) {
		t.Error("reserved_bytes changed a client's page")
	}
	f.waitUntilReleased()
}

func TestForwardedReadIsRepeatedUntilItsDeadline(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	must(f.leader.log.Append(f.admin, newAppend("alpha", "key", "x")))
	answers := make(chan func(), 1)
	f.runOnLoop(func() { f.leader.mock.readAnswers = answers })
	go func() {
		answer := <-answers
		f.loop.Post(func() { f.leader.mock.readAnswers = nil })
		// The first read outlasts one attempt of the forwarding client.
		time.AfterFunc(5500*time.Millisecond, func() { f.loop.Post(answer) })
	}()
	if page := f.callHTTP(f.follower, f.adminToken, "GET /v1/tenants/alpha/records?timeout=50s", ""); page.statusCode != http.StatusOK {
		t.Errorf("response = %d %s, expected 200", page.statusCode, page.text)
	}
	f.waitUntilReleased()
}

func TestTailOfSeveralTenantsDelaysOnlyTheOneInDebt(t *testing.T) {
	f := startFixture(t)
	for _, tenant := range []string{"alpha", "beta"} {
		must(f.leader.log.Append(f.admin, newAppend(tenant, "key", "x")))
	}
	initialWork := f.getLeaderAccount("beta").GetTotalWork()
	f.getLeaderAccount("alpha").ChargeWork(24 * time.Hour)
	tail := openTail(f.admin, f.leader.log, "alpha", "beta")
	if actual := must(tail.Recv()).Tenant; actual != "beta" || f.getLeaderAccount("beta").GetTotalWork() == initialWork {
		t.Errorf("the first page is of tenant %s, expected one that beta has paid for", actual)
	}
	f.waitUntil("the position of alpha is in its queue for processor time", func() bool { return f.leader.limiter.GetDelayedCount() == 1 })
}

func TestForwardedReadLeavesItsReservationToTheReadThatItCauses(t *testing.T) {
	var readCount atomic.Int32
	f := startFixtureWithReadHook(t, func(f *fixture, _ nodeapi.ReadRequest, _ func(nodeapi.ReadResult, *fairlogv1.Failure)) bool {
		// The follower becomes the leader after it has reserved the page's memory, so it forwards the read to itself.
		if f.follower.getUsed(tenantlimit.ResponseBytes) > 0 && f.follower.getUsed(tenantlimit.ForwardedReads) > 0 && readCount.Add(1) == 1 {
			f.cluster.leaderNodeID = f.follower.options.NodeID
		}
		return false
	})
	must(f.leader.log.Append(f.admin, newAppend("alpha", "key", strings.Repeat("x", 15<<20))))
	if _, err := f.follower.log.Read(f.admin, &fairlogv1.ReadRequest{Tenant: "alpha"}); err != nil || readCount.Load() == 0 {
		t.Errorf("Read = %v after %d reads with a reservation, expected a page after at least 1", err, readCount.Load())
	}
}
