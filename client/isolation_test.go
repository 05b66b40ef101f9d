package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func TestThrottledTenantCannotFillTheBuffers(t *testing.T) {
	for _, isBulk := range []bool{false, true} {
		cluster := startCluster(t)
		cluster.setIntercept(func(request *fairlogv1.AppendRequest) (injected fault) {
			if request.Tenant == "a" {
				injected = refuseWith(fairlogv1.Reason_THROTTLED, time.Minute)
			}
			return injected
		})
		c := cluster.newClient(client.Config{MaxBufferedBytes: 1 << 20, MaxUploadBytes: 16 << 20, Retry: client.RetryPolicy{Attempts: 9}})
		ctx, request := newContext(t), client.AppendRequest{Records: [][]byte{make([]byte, 60000)}, Bulk: isBulk}
		for range 40 {
			go c.NewWriter("a", client.WriterOptions{}).AppendAsync(t.Context(), request, nil)
		}
		cluster.waitUntil("tenant a is throttled", func() bool { return len(cluster.requests) > 0 })
		for range 20 {
			_, err := c.NewWriter("b", client.WriterOptions{}).Append(ctx, request)
			requireNoError(t, err)
		}
	}
}

func TestAppendsBeyondTheWindowWaitInTheClient(t *testing.T) {
	cluster := startCluster(t)
	cluster.createTenant("neighbor", 1)
	c, ctx := cluster.newClient(client.Config{Retry: client.RetryPolicy{Timeout: time.Hour}}), newContext(t)
	cluster.injectFaults(fault{dropResult: true}, fault{windowBytes: 1})
	unansweredContext, cancelUnanswered := context.WithCancel(ctx)
	defer cancelUnanswered()
	startAppend(unansweredContext, c, newRequest("a", "fills the window"))
	requireNoError(t, <-startAppend(ctx, c, newRequest("a", "receives the window")))

	first, second := startAppend(ctx, c, newRequest("a", "first")), startAppend(ctx, c, newRequest("a", "second"))
	expiring := newRequest("a", "expires")
	expiring.Retry = &client.RetryPolicy{Attempts: 1, Timeout: 20 * time.Millisecond}
	requireFailure(t, <-startAppend(ctx, c, expiring), client.ErrNotStored, fairlogv1.Reason_THROTTLED)
	requireNoError(t, <-startAppend(ctx, c, newRequest("neighbor", "key")))
	requireEqual(t, "requests at the leader", len(cluster.getRequests()), 3)

	cancelUnanswered()
	requireNoError(t, <-first)
	requireNoError(t, <-second)
	requireEqual(t, "keys that waited", cluster.getStoredKeys("a")[2:], []string{"first", "second"})
}

// Otherwise the client's own goroutines run the callbacks of a flood's refusals, and nothing limits their backlog.
func TestCallerRunsTheCallbacksOfLastingLocalRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, config := startMemoryCluster(t)
		config.Retry, config.BatchInterval, config.MaxBufferedBytes = client.RetryPolicy{Attempts: 1, Timeout: time.Hour}, time.Hour, 1<<20
		cluster.setIntercept(func(request *fairlogv1.AppendRequest) fault {
			return fault{windowBytes: 1, dropResult: request.IdempotencyKey != "receives the window"}
		})
		cluster.createTenant("neighbor", 1)
		c := cluster.newClient(config)
		startAppend(t.Context(), c, newRequest("a", "fills the window"))
		requireAppend(t, c, "a", "receives the window")
		for index := range 16 { // They make the stream collect batches.
			startAppend(t.Context(), c, newRequest("neighbor", fmt.Sprint(index)))
		}
		synctest.Wait()
		request := client.AppendRequest{Tenant: "a", Records: [][]byte{make([]byte, 50_000)}}
		for isRefused := false; !isRefused; {
			finished := startAppend(t.Context(), c, request)
			time.Sleep(time.Second)
			isRefused = len(finished) > 0
		}
		select {
		case err := <-startAppend(t.Context(), c, request):
			requireFailure(t, err, client.ErrNotStored, fairlogv1.Reason_THROTTLED)
		default:
			t.Error("AppendAsync returned before the callback of its refusal, expected the reverse order")
		}
	})
}

func TestTenantsThatStartTogetherShareTheirInitialWindows(t *testing.T) {
	cluster := startCluster(t)
	c, ctx := cluster.newClient(client.Config{Retry: client.RetryPolicy{Timeout: time.Hour}}), newContext(t)
	const tenantCount, appendsPerTenant, borrowedCount = 10, 4, 9 // 9 appends of 60 KB exceed two initial windows.
	for index := range tenantCount {
		cluster.createTenant(fmt.Sprint("flood-", index), 1)
		requireNoError(t, c.LoadRoutes(ctx, fmt.Sprint("flood-", index)))
	}
	cluster.injectFaults(slices.Repeat([]fault{{dropResult: true}}, tenantCount*appendsPerTenant+1)...)
	for index := range tenantCount * appendsPerTenant {
		tenant := fmt.Sprint("flood-", index/appendsPerTenant)
		startAppend(ctx, c, client.AppendRequest{Tenant: tenant, Records: [][]byte{make([]byte, 60000)}})
	}
	// The last append could overtake those that wait in the stream's inbox, because concurrent appends have no order.
	cluster.waitUntil("the windows are full", func() bool { return len(cluster.requests) >= tenantCount+borrowedCount })
	startAppend(ctx, c, newRequest("a", "last"))
	for len(cluster.getStoredKeys("a")) == 0 && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	requireEqual(t, "requests at the leader", len(cluster.getRequests()), tenantCount+borrowedCount+1)
}

func TestLastAttemptsAtASilentLeaderDoNotFillTheWindow(t *testing.T) {
	cluster := startCluster(t)
	c, ctx := cluster.newClient(client.Config{Retry: client.RetryPolicy{Attempts: 1, Timeout: time.Hour}}), newContext(t)
	requireNoError(t, <-startAppend(ctx, c, newRequest("a", "opens the stream")))
	cluster.update(func() { cluster.nodes[1].isPaused, cluster.leaders[1] = true, 2 })
	var last chan error
	for range fairlogv1.InitialWindowBytes/60000 + 1 {
		last = startAppend(ctx, c, client.AppendRequest{Tenant: "a", Records: [][]byte{make([]byte, 60000)}})
	}
	requireNoError(t, <-last)
}

// silencingListener discards what the server writes to the connections that were accepted before the last increment of generation.
type silencingListener struct {
	net.Listener
	generation atomic.Int32
}

type silencedConnection struct {
	net.Conn
	isSilent func() bool
}

func (l *silencingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	generation := l.generation.Load()
	return &silencedConnection{connection, func() bool { return l.generation.Load() != generation }}, err
}

func (c *silencedConnection) Write(data []byte) (int, error) {
	if c.isSilent() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestConnectionThatDeliversNothingIsReplaced(t *testing.T) {
	for _, isBulk := range []bool{false, true} {
		t.Run(fmt.Sprint("bulk=", isBulk), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			listener := &silencingListener{Listener: listenLocally(t, "127.0.0.1:0")}
			cluster.nodes[1].address = listener.Addr().String()
			cluster.nodes[1].startServer(listener)
			c := cluster.newClient(client.Config{Retry: client.RetryPolicy{Timeout: time.Hour}})
			for range 2 {
				_, err := c.Append(newContext(t), client.AppendRequest{Tenant: "a", Records: [][]byte{{1}}, Bulk: isBulk})
				requireNoError(t, err)
				listener.generation.Add(1)
			}
		})
	}
}
