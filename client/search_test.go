package client_test

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func TestSearchEndsWhenEveryLookupExceedsSilenceTimeout(t *testing.T) {
	const silenceTimeout = 100 * time.Millisecond
	var isCongested atomic.Bool
	// Probes name no tenant and are not delayed, so the nodes stay up, as they do while their results arrive.
	delayLookups := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if lookup, _ := request.(*fairlogv1.GetRoutesRequest); len(lookup.GetTenants()) > 0 && isCongested.Load() {
			select {
			case <-time.After(3 * silenceTimeout):
			case <-ctx.Done():
				return status.FromContextError(ctx.Err()).Err()
			}
		}
		return invoke(ctx, method, request, response, connection, options...)
	}
	cluster := startCluster(t)
	c := cluster.newClient(client.Config{
		Retry: oneAttempt, SilenceTimeout: silenceTimeout, DialOptions: []grpc.DialOption{grpc.WithUnaryInterceptor(delayLookups)},
	})
	requireNoError(t, c.LoadRoutes(newContext(t), "a"))
	isCongested.Store(true)
	cluster.setLeader(1, 0)
	finished := startAppend(newContext(t), c, newRequest("a", "during"))
	cluster.waitUntil("the redirect without a hint", func() bool { return cluster.eventCounts["NOT_LEADER"] > 0 })
	cluster.setLeader(1, 2)
	requireNoError(t, <-finished)
	requireEqual(t, "stored keys", cluster.getStoredKeys("a"), []string{"during"})
}

func TestSearchesOfOtherClientsDoNotBlockASearch(t *testing.T) {
	cluster := startCluster(t)
	c := cluster.newClient(client.Config{})
	requireNoError(t, c.LoadRoutes(newContext(t), "b"))
	cluster.setLeader(1, 0)
	var finished []chan error
	for index := range 2*runtime.GOMAXPROCS(0) + 1 { // One more than may start to search at once.
		request := newRequest("a", fmt.Sprint(index))
		finished = append(finished, startAppend(newContext(t), cluster.newClient(client.Config{}), request))
	}
	cluster.waitUntil("the clients poll", func() bool { return cluster.eventCounts["GetRoutes"] > 5*len(finished) })
	cluster.setLeader(2, 0)
	otherFinished := startAppend(newContext(t), c, newRequest("b", "during"))
	cluster.waitUntil("the redirect without a hint", func() bool { return cluster.eventCounts["NOT_LEADER"] > 0 })
	cluster.setLeader(2, 3)
	requireNoError(t, <-otherFinished)
	cluster.setLeader(1, 2)
	for _, result := range finished {
		requireNoError(t, <-result)
	}
}

func TestSearchDialsRestartedReplicasThatNoNodeNames(t *testing.T) {
	cluster := startCluster(t)
	c := cluster.newClient(client.Config{SilenceTimeout: 100 * time.Millisecond})
	cluster.update(func() { cluster.nodes[3].omitsLeaders = true })
	restarted := cluster.nodes[1:3]
	for _, node := range restarted {
		node.server.Stop()
	}
	finished := startAppend(newContext(t), c, newRequest("a", "during"))
	cluster.waitUntil("the client polls node 3", func() bool { return cluster.eventCounts["GetRoutes"] > 10 })
	for _, node := range restarted {
		node.startServer(listenLocally(t, node.address))
	}
	requireNoError(t, <-finished)
}

func TestAppendFindsTheSuccessorOfAStoppedLeaderWithoutALookup(t *testing.T) {
	cluster := startCluster(t)
	c := cluster.newClient(client.Config{SilenceTimeout: time.Minute})
	requireAppend(t, c, "a", "before")
	lookupCount := cluster.getEventCount("GetRoutes")
	cluster.nodes[1].server.Stop()
	cluster.setLeader(1, 2)
	requireAppend(t, c, "a", "after")
	requireEqual(t, "lookups", cluster.getEventCount("GetRoutes"), lookupCount)
}

func TestAppendReturnsToARestartedLeaderWithoutALookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var network memoryNetwork
		cluster, config := network.startCluster(t)
		c := cluster.newClient(config)
		requireAppend(t, c, "a", "before")
		restarted := cluster.nodes[1]
		for round := range 2 {
			restarted.server.Stop()
			cluster.setLeader(1, 2)
			requireAppend(t, c, "a", fmt.Sprint("during-", round))
			time.Sleep(time.Minute) // Ends the search's probe of the stopped node, and its redials.
			lookupCount := cluster.getEventCount("GetRoutes")
			restarted.startServer(network.openListener(restarted.address))
			cluster.setLeader(1, 1)
			requireAppend(t, c, "a", fmt.Sprint("after-", round))
			time.Sleep(time.Second) // The count includes a lookup that the append does not wait for.
			requireEqual(t, "lookups", cluster.getEventCount("GetRoutes"), lookupCount)
		}
	})
}

func TestReplicasThatRefuseStreamsAreNotDialedInALoop(t *testing.T) {
	cluster := startCluster(t)
	c := cluster.newClient(client.Config{SilenceTimeout: time.Minute})
	requireAppend(t, c, "a", "before")
	cluster.update(func() { cluster.streamFailure = fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "injected") })
	cluster.nodes[1].server.Stop()
	cluster.setLeader(1, 0)
	finished := startAppend(newContext(t), c, newRequest("a", "during"))
	cluster.waitUntil("the client polls", func() bool { return cluster.eventCounts["GetRoutes"] > 10 })
	if actual := cluster.getEventCount("AppendStream"); actual > 3 {
		t.Errorf("append streams = %d, expected at most 3", actual)
	}
	cluster.update(func() { cluster.streamFailure = nil })
	cluster.setLeader(1, 2)
	requireNoError(t, <-finished)
}
