package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/hollowmere/fairlog/client"
)

func TestStreamEndsOnceItsNodeLeadsNoGroupOfTheClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, config := startMemoryCluster(t)
		config.Retry = oneAttempt
		cluster.setLeader(2, 1)
		c := cluster.newClient(config)
		requireAppend(t, c, "a", "first")
		requireAppend(t, c, "b", "first")
		for _, step := range []struct {
			tenant           string
			groupID, nodeID  uint32
			expectedEndCount int
		}{{"a", 1, 2, 0}, {"b", 2, 3, 1}} {
			cluster.setLeader(step.groupID, step.nodeID)
			requireAppend(t, c, step.tenant, "second")
			synctest.Wait()
			requireEqual(t, "ended streams", cluster.getEventCount("end of AppendStream"), step.expectedEndCount)
		}
		cluster.setLeader(1, 1)
		requireAppend(t, c, "a", "third")
	})
}

func TestClientStopsDialingAFormerLeaderThatIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listeners := map[string]*bufconn.Listener{}
		cluster := startClusterOn(t, func() (net.Listener, string) {
			address := string(rune('a'+len(listeners))) + ".invalid:1"
			listeners[address] = bufconn.Listen(1 << 20)
			return listeners[address], address
		})
		var dialCount atomic.Int32
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			dialCount.Add(1)
			return listeners[address].DialContext(ctx)
		}
		c := cluster.newClient(client.Config{DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)}})
		synctest.Wait()
		cluster.nodes[1].server.Stop()
		finished := startAppend(newContext(t), c, newRequest("a", "during"))
		time.Sleep(100 * time.Millisecond)
		cluster.setLeader(1, 2)
		requireNoError(t, <-finished)
		time.Sleep(time.Minute)
		expected := dialCount.Load()
		time.Sleep(time.Minute)
		requireEqual(t, "dials", dialCount.Load(), expected)
	})
}
