package client_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

// startBatchingClient returns a client whose stream for tenant "a" waits an hour for its next batch.
func startBatchingClient(t *testing.T) (*mockCluster, *client.Client) {
	cluster := startCluster(t)
	cluster.setIntercept(func(*fairlogv1.AppendRequest) fault { return fault{dropResult: true} })
	c := cluster.newClient(client.Config{BatchInterval: time.Hour, Retry: client.RetryPolicy{Timeout: time.Hour}})
	for index := range 8 {
		startAppend(context.Background(), c, newRequest("a", fmt.Sprint("unanswered-", index)))
		cluster.waitUntil("the append arrives", func() bool { return len(cluster.requests) > index })
	}
	return cluster, c
}

func TestAppendEndsWhileItWaitsForBatch(t *testing.T) {
	for name, finishAppend := range map[string]func(*client.Client, client.AppendRequest) error{
		"timeout": func(c *client.Client, request client.AppendRequest) error {
			request.Retry = &client.RetryPolicy{Attempts: 1, Timeout: 150 * time.Millisecond}
			return <-startAppend(context.Background(), c, request)
		},
		"canceled AppendAsync": func(c *client.Client, request client.AppendRequest) error {
			ctx, cancel := context.WithCancel(context.Background())
			finished := startAppend(ctx, c, request)
			cancel()
			return <-finished
		},
		"canceled Append": func(c *client.Client, request client.AppendRequest) error {
			ctx, cancel := context.WithCancel(context.Background())
			time.AfterFunc(10*time.Millisecond, cancel)
			_, err := c.Append(ctx, request)
			return err
		},
		"Close": func(c *client.Client, request client.AppendRequest) (err error) {
			c.AppendAsync(context.Background(), request, func(_ client.AppendResult, appendError error) { err = appendError })
			_ = c.Close()
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, c := startBatchingClient(t)
			requireFailure(t, finishAppend(c, newRequest("a", "waiting")), client.ErrNotStored, fairlogv1.Reason_UNAVAILABLE)
			requireEqual(t, "requests at the leader", len(cluster.getRequests()), 8)
		})
	}
}

func TestFullBatchDoesNotWaitForInterval(t *testing.T) {
	cluster, c := startBatchingClient(t)
	for range 4 {
		startAppend(context.Background(), c, client.AppendRequest{Tenant: "a", Records: [][]byte{make([]byte, 60<<10)}})
	}
	cluster.waitUntil("the batch arrives", func() bool { return len(cluster.requests) == 12 })
}

func TestLoadedClientStoresEachAppendOnceAcrossLeaderChanges(t *testing.T) {
	const producerCount, appendsPerProducer = 4, 1500
	cluster, ctx := startCluster(t), newContext(t)
	requestCount := 0
	cluster.setIntercept(func(*fairlogv1.AppendRequest) fault {
		if requestCount++; requestCount%700 == 0 {
			cluster.leaders[1] = cluster.leaders[1]%mockNodeCount + 1
		}
		return fault{resetStream: requestCount%1900 == 0}
	})
	c := cluster.newClient(client.Config{MaxBufferedBytes: 64 << 10})
	var pending sync.WaitGroup
	expected := make([]string, producerCount*appendsPerProducer)
	for producer := range producerCount {
		pending.Go(func() {
			for index := range appendsPerProducer {
				pending.Add(1)
				c.AppendAsync(ctx, newRequest("a", fmt.Sprint(producer, "-", index)), func(result client.AppendResult, err error) {
					defer pending.Done()
					if err != nil {
						t.Errorf("append %s: %v", result.Key, err)
						return
					}
					expected[result.FirstOffset] = result.Key
				})
			}
		})
	}
	pending.Wait()
	requireEqual(t, "stored keys equal the acknowledged keys", slices.Equal(cluster.getStoredKeys("a"), expected), true)
}
