package server

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/status"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

func (f *fixture) expectDirectCalls(counter prometheus.Counter) {
	f.Helper()
	registry := prometheus.NewRegistry()
	registry.MustRegister(counter)
	family := must(registry.Gather())[0]
	if f.Log(family.GetName(), family.Metric[0].Counter.GetValue()); family.Metric[0].Counter.GetValue() == 0 {
		f.Errorf("%s = 0, expected more", family.GetName())
	}
}

func TestGoClientMixesDirectAndOtherCallsOnOneConnection(t *testing.T) {
	f := startFixture(t)
	for _, node := range []*testNode{f.leader, f.follower} {
		var callers sync.WaitGroup
		for index := range 8 {
			tenant := f.createTenant(f.leader, fmt.Sprintf("tenant-%d-%d", node.options.NodeID, index)).Name
			callers.Go(func() {
				tail := openTail(f.admin, node.log, tenant)
				for offset := range uint64(12) {
					data := makeRandomBytes([]int{10, 1000, 15_000, 200_000}[offset%4])
					must(node.log.Append(f.admin, newAppend(tenant, fmt.Sprint(offset), string(data))))
					page := must(node.log.Read(f.admin, &fairlogv1.ReadRequest{Tenant: tenant, Offset: offset}))
					var tailed []*fairlogv1.Record
					for len(tailed) == 0 {
						tailed = must(tail.Recv()).Records
					}
					if !bytes.Equal(page.Records[0].Data, data) || !bytes.Equal(tailed[0].Data, data) {
						t.Errorf("the read or tailed record at offset %d differs from its append of %d bytes", offset, len(data))
					}
				}
			})
		}
		callers.Wait()
		f.expectDirectCalls(node.counters.directGRPCCalls)
	}
}

func TestDirectCallHasTheStatusOfALibraryCall(t *testing.T) {
	f := startFixture(t)
	for _, ctx := range []context.Context{f.admin, f.withToken("invalid"), f.withToken(f.createToken("beta", "append").Token)} {
		direct := status.Convert(getError(f.leader.log.Append(ctx, newAppend("100% é+/\n", "key", "x"))))
		library := status.Convert(getError(f.leader.log.Append(ctx, newAppend("100% é+/\n", "key", strings.Repeat("x", 20_000)))))
		if actual, expected := fmt.Sprint(direct.Err(), direct.Details()), fmt.Sprint(library.Err(), library.Details()); actual != expected || len(direct.Details()) != 1 {
			t.Errorf("status = %s, expected %s", actual, expected)
		}
	}
	f.expectDirectCalls(f.leader.counters.directGRPCCalls)
}

// runDirectAppends runs test for each protocol, with a function that appends on a connection whose calls are direct.
func runDirectAppends(t *testing.T, test func(f *fixture, held chan *nodeapi.Append, appendRecord func(context.Context) error)) {
	for _, protocol := range []string{"grpc", "http"} {
		t.Run(protocol, func(t *testing.T) {
			f, transport, held := startFixture(t), new(http.Transport), make(chan *nodeapi.Append, 1)
			defer transport.CloseIdleConnections()
			appendRecord := func(ctx context.Context) error {
				if protocol == "grpc" {
					return getError(f.leader.log.Append(ctx, newAppend("alpha", "key", "x")))
				}
				request := must(http.NewRequestWithContext(ctx, http.MethodPost, "http://"+f.leader.httpAddress+"/v1/tenants/alpha/records?timeout=10m",
					strings.NewReader(`{"idempotencyKey": "key", "records": ["eA=="]}`)))
				request.Header.Set("Authorization", "Bearer "+f.adminToken)
				response, err := transport.RoundTrip(request)
				if err != nil {
					return err
				}
				defer func() { _ = response.Body.Close() }()
				if body := new(bytes.Buffer); must(body.ReadFrom(response.Body)) == 0 || response.StatusCode != http.StatusOK {
					return fmt.Errorf("status %d: %s", response.StatusCode, body)
				}
				return nil
			}
			for range 3 {
				must(0, appendRecord(f.admin))
			}
			f.setIntercept(func(_ uint32, request *nodeapi.Append) bool {
				held <- request
				return true
			})
			test(f, held, appendRecord)
			f.expectDirectCalls(map[string]prometheus.Counter{"grpc": f.leader.counters.directGRPCCalls, "http": f.leader.counters.directHTTPCalls}[protocol])
			f.waitUntilReleased()
		})
	}
}

func (f *fixture) completeAppend(request *nodeapi.Append) {
	f.runOnLoop(func() { request.Sink.CompleteAppend(request, nodeapi.AppendResult{RecordCount: 1}) })
}

func TestCanceledDirectCallReleasesItsCall(t *testing.T) {
	runDirectAppends(t, func(f *fixture, held chan *nodeapi.Append, appendRecord func(context.Context) error) {
		ctx, cancel := context.WithCancel(context.WithoutCancel(f.admin))
		ctx, cancelTimeout := context.WithTimeout(ctx, time.Hour)
		defer cancelTimeout()
		go func() { _ = appendRecord(ctx) }()
		request := <-held
		cancel()
		f.waitUntil("the call is released", func() bool { return f.leader.getUsed(tenantlimit.Calls) == 0 })
		f.completeAppend(request)
	})
}

func TestShutdownAnswersADirectCall(t *testing.T) {
	runDirectAppends(t, func(f *fixture, held chan *nodeapi.Append, appendRecord func(context.Context) error) {
		finished, completed := make(chan error, 1), make(chan struct{})
		go func() { finished <- appendRecord(f.admin) }()
		request := <-held
		time.AfterFunc(1500*time.Millisecond, func() { // gRPC closes a connection without calls of its own after 1 s.
			close(completed)
			f.completeAppend(request)
		})
		f.leader.Shutdown(f.admin)
		select {
		case <-completed:
		default:
			f.Error("Shutdown has returned before the append's result")
		}
		if err := <-finished; err != nil || f.admin.Err() != nil {
			f.Errorf("errors of the append and the shutdown = %v and %v, expected nil", err, f.admin.Err())
		}
	})
}

func TestDirectCallPassesItsDeadlineToTheEngine(t *testing.T) {
	f := startFixture(t)
	f.setIntercept(func(_ uint32, request *nodeapi.Append) bool {
		request.Sink.CompleteAppend(request, nodeapi.AppendResult{Failure: newInvalidArgument("%d", request.Timeout.Round(time.Hour)/time.Hour)})
		return true
	})
	ctx, cancel := context.WithTimeout(context.WithoutCancel(f.admin), 10*time.Hour)
	defer cancel()
	for range 3 {
		if actual := client.GetFailure(getError(f.leader.log.Append(ctx, newAppend("alpha", "key", "x")))).Message; actual != "9" {
			t.Errorf("the engine's timeout = %s hours, expected 9", actual)
		}
	}
	f.expectDirectCalls(f.leader.counters.directGRPCCalls)
}
