package server

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// liveTail is a Tail that starts at the end of empty logs, and checks that its pages have no gap or repeat.
type liveTail struct {
	*fixture
	t         *testing.T
	request   *fairlogv1.TailRequest
	stream    fairlogv1.LogService_TailClient
	cancel    context.CancelFunc
	readCount atomic.Int32
	records   map[string][]*fairlogv1.Record
}

func startLiveTail(t *testing.T, selectNode func(*fixture) *testNode, request *fairlogv1.TailRequest, names ...string) *liveTail {
	l := &liveTail{t: t, request: request, records: map[string][]*fairlogv1.Record{}}
	l.fixture = startFixtureWithReadHook(t, func(*fixture, nodeapi.ReadRequest, func(nodeapi.ReadResult, *fairlogv1.Failure)) bool {
		l.readCount.Add(1)
		return false
	})
	for _, name := range names {
		request.Positions = append(request.Positions, &fairlogv1.TailPosition{Tenant: name, LogEpoch: mockLogEpoch})
	}
	ctx, cancel := context.WithCancel(l.admin)
	t.Cleanup(cancel)
	l.stream, l.cancel = must(selectNode(l.fixture).log.Tail(ctx, request)), cancel
	l.waitForSubscriptions(len(names))
	return l
}

func selectLeader(f *fixture) *testNode { return f.leader }

func selectFollower(f *fixture) *testNode { return f.follower }

var tailNodeSelectors = map[string]func(*fixture) *testNode{"leader": selectLeader, "follower": selectFollower}

func (l *liveTail) waitForSubscriptions(expectedCount int) {
	l.waitUntil(fmt.Sprint(expectedCount, " subscriptions are open"), func() (isEqual bool) {
		l.runOnLoop(func() { isEqual = len(l.cluster.subscriptions) == expectedCount })
		return isEqual
	})
}

// commitAppends stores appendCount appends of records for each of names in one event, as an entry does.
func (l *liveTail) commitAppends(names []string, appendCount int, records ...[]byte) {
	digest, bodyBytes := record.DigestRecords(records)
	l.runOnLoop(func() {
		for index := range appendCount * len(names) {
			tenantID := l.leader.metadata.GetTenantByName(names[index%len(names)]).Id
			l.cluster.storeAppend(&nodeapi.Append{
				TenantID: tenantID, Key: fmt.Append(nil, "key-", l.cluster.getEndOffset(tenantID), strings.Repeat("\xff", index%2)),
				Headers: record.EncodeHeaders(map[string]string{"index": fmt.Sprint(index)}), Records: records,
				RecordCount: uint32(len(records)), BodyBytes: uint32(bodyBytes), Digest: digest, Sink: ignoringSink{},
			}, record.EncodeBody(nil, records))
		}
	})
}

type ignoringSink struct{ nodeapi.AppendSink }

func (ignoringSink) CompleteAppend(*nodeapi.Append, nodeapi.AppendResult) {}

// receiveRecords returns the largest number of pages in one message.
func (l *liveTail) receiveRecords(recordCount int) (maxPageCount int) {
	for recordCount > 0 {
		response := must(l.stream.Recv())
		pages := []*fairlogv1.TailResponse{response}
		if len(response.Batch) > 0 {
			if pages = response.Batch; !l.request.AcceptsBatches || response.SizeVT() > maxEncodedBatchBytes {
				l.t.Fatalf("a batch has %d bytes, and accepts_batches is %t", response.SizeVT(), l.request.AcceptsBatches)
			}
		}
		for _, page := range pages {
			first, last := page.Records[0], page.Records[len(page.Records)-1]
			if expected := uint64(len(l.records[page.Tenant])); first.Offset != expected || page.NextOffset != last.Offset+1 || page.LogEpoch != mockLogEpoch {
				l.t.Fatalf("a page of %s has offsets %d to %d and next_offset %d, expected a start at %d", page.Tenant, first.Offset, last.Offset, page.NextOffset, expected)
			}
			if maxBytes := int(limitReadBytes(l.request.MaxBytes)); page.SizeVT() > maxBytes && last.AppendFirstOffset != first.Offset {
				l.t.Fatalf("a page of several appends has %d bytes, expected at most %d", page.SizeVT(), maxBytes)
			}
			l.records[page.Tenant], recordCount = append(l.records[page.Tenant], page.Records...), recordCount-len(page.Records)
		}
		maxPageCount = max(maxPageCount, len(pages))
	}
	return maxPageCount
}

func (l *liveTail) expectRecordsOfRead(name string) {
	for offset := uint64(0); offset < uint64(len(l.records[name])); {
		for _, expected := range must(l.leader.log.Read(l.admin, &fairlogv1.ReadRequest{Tenant: name, Offset: offset})).Records {
			if actual := l.records[name][offset]; !proto.Equal(actual, expected) {
				l.t.Fatalf("record %d of %s = %.200v, expected %.200v", offset, name, actual, expected)
			}
			offset++
		}
	}
}

func TestLiveTailSendsTheRecordsOfAReadWithoutReading(t *testing.T) {
	for name, selectNode := range tailNodeSelectors {
		for _, acceptsBatches := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",acceptsBatches=", acceptsBatches), func(t *testing.T) {
				names := []string{"alpha", "beta"}
				l := startLiveTail(t, selectNode, &fairlogv1.TailRequest{AcceptsBatches: acceptsBatches, MaxBytes: 2000}, names...)
				l.readCount.Store(0)
				l.commitAppends(names, 200, []byte("first"), nil, make([]byte, 200))
				if pageCount := l.receiveRecords(2 * 200 * 3); (pageCount > 1) != acceptsBatches || l.readCount.Load() != 0 {
					t.Errorf("pages in one message = %d and readCount = %d, expected a batch only if accepted, and no read", pageCount, l.readCount.Load())
				}
				l.expectRecordsOfRead("alpha")
				l.expectRecordsOfRead("beta")
			})
		}
	}
}

func TestLiveTailContinuesAfterAnAppendThatExceedsABatch(t *testing.T) {
	names := []string{"alpha", "beta"}
	l := startLiveTail(t, selectLeader, &fairlogv1.TailRequest{AcceptsBatches: true}, names...)
	const recordCount = maxEncodedBatchBytes / recordOverheadBytes
	l.commitAppends(names[:1], 1, make([][]byte, recordCount)...)
	l.commitAppends(names, 3, []byte("x"))
	l.receiveRecords(recordCount + 6)
	l.expectRecordsOfRead("alpha")
}

func TestStalledLiveTailFreesItsQueueAndRejoins(t *testing.T) {
	t.Parallel()
	for name, selectNode := range tailNodeSelectors {
		t.Run(name, func(t *testing.T) { checkStalledLiveTail(t, selectNode) })
	}
}

func checkStalledLiveTail(t *testing.T, selectNode func(*fixture) *testNode) {
	names := []string{"alpha", "beta"}
	l := startLiveTail(t, selectNode, &fairlogv1.TailRequest{AcceptsBatches: true}, names...)
	const roundCount = 200 // 24 MB exceed the client's window and the queue.
	for range roundCount {
		l.commitAppends(names, 1, make([]byte, 60_000))
	}
	l.waitUntil("the node holds at most a batch and a page", func() bool {
		node := selectNode(l.fixture)
		return node.getUsed(tenantlimit.ResponseBytes)+node.getUsed(tenantlimit.DeliveryBytes) <= maxEncodedBatchBytes+usualForwardedFactor*defaultReadBytes
	})
	l.receiveRecords(2 * roundCount)
	l.waitUntil("an append arrives without a read", func() bool {
		readCount := l.readCount.Load()
		l.commitAppends(names, 1, []byte("x"))
		l.receiveRecords(2)
		return l.readCount.Load() == readCount
	})
	l.cancel()
	l.waitForSubscriptions(0)
	l.waitUntilReleased()
}

func TestQueuedAppendOfADeletedTenantIsNotSent(t *testing.T) {
	var isDeleted atomic.Bool
	f := startFixtureWithReadHook(t, func(_ *fixture, _ nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) bool {
		if isDeleted.Load() {
			done(nodeapi.ReadResult{}, fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_NOT_FOUND, "the tenant does not exist"))
		}
		return isDeleted.Load()
	})
	tenantID := f.leader.metadata.GetTenantByName("alpha").Id
	tail := must(f.leader.log.Tail(f.admin, &fairlogv1.TailRequest{Positions: []*fairlogv1.TailPosition{{Tenant: "alpha", TenantId: tenantID, LogEpoch: mockLogEpoch}}}))
	(&liveTail{fixture: f}).waitForSubscriptions(1)
	f.runOnLoop(func() {
		subscribers := slices.Collect(maps.Keys(f.cluster.subscriptions))
		clear(f.cluster.subscriptions)
		isDeleted.Store(f.recreateTenant("alpha") != nil)
		stored := record.Append{RecordCount: 1, BodyBytes: 1}
		subscribers[0].AcceptAppends(append(stored.EncodeEnvelope(nil), 0), nil)
	})
	if response := must(tail.Recv()); response.Failure.GetReason() != fairlogv1.Reason_TENANT_NOT_FOUND {
		t.Errorf("response = %v, expected TENANT_NOT_FOUND", response)
	}
}

func TestTenantsThatAreBehindShareTheGrowthOfTheirPages(t *testing.T) {
	const tenantCount, appendCount = 48, 100
	l := &liveTail{fixture: startFixture(t)}
	names := make([]string, tenantCount)
	for index := range names {
		names[index] = l.createTenant(l.leader, fmt.Sprint("tenant-", index)).Name
	}
	l.commitAppends(names, appendCount, make([]byte, 1000))
	stream, pageCount := openTail(l.admin, l.leader.log, names...), 0
	for recordCount := 0; recordCount < tenantCount*appendCount; pageCount++ {
		recordCount += len(must(stream.Recv()).Records)
	}
	if pageCount >= 2*tenantCount {
		t.Errorf("%d tenants caught up in %d pages, expected under %d", tenantCount, pageCount, 2*tenantCount)
	}
}

func TestLiveTailOfATenantNeedsOnlyDeliveryBytes(t *testing.T) {
	const appendCount, recordBytes = 4, 2 * smallResponseBytes
	l := &liveTail{fixture: startFixture(t), t: t, records: map[string][]*fairlogv1.Record{}}
	l.request = &fairlogv1.TailRequest{MaxBytes: recordBytes, Positions: []*fairlogv1.TailPosition{{Tenant: "alpha", LogEpoch: mockLogEpoch}}}
	l.stream = must(l.leader.log.Tail(l.withTenantToken("alpha"), l.request))
	l.waitForSubscriptions(1)
	for _, resource := range []tenantlimit.Resource{tenantlimit.ResponseBytes, tenantlimit.MessageBytes} {
		must(0, l.getLeaderAccount("alpha").GetHolder(resource).Acquire(l.admin, l.leader.getCapacity(resource)/2))
	}
	l.commitAppends([]string{"alpha"}, appendCount, make([]byte, recordBytes))
	l.receiveRecords(appendCount)
}
