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
	calls := map[string]func(context.Context, *client.Client) error{
		"append": func(ctx context.Context, c *client.Client) error {
			return <-startAppend(ctx, c, newRequest("a", "during"))
		},
		"bulk append": func(ctx context.Context, c *client.Client) error {
			request := newRequest("a", "during")
			request.Bulk = true
			return <-startAppend(ctx, c, request)
		},
		"read": func(ctx context.Context, c *client.Client) error {
			_, err := c.Read(ctx, client.ReadRequest{Tenant: "a"})
			return err
		},
	}
	for name, sendCall := range calls {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { checkDialsEndAfterCall(t, sendCall) })
		})
	}
}

// checkDialsEndAfterCall stops the leader of tenant a, and names its successor while sendCall runs.
func checkDialsEndAfterCall(t *testing.T, sendCall func(context.Context, *client.Client) error) {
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
	time.AfterFunc(100*time.Millisecond, func() { cluster.setLeader(1, 2) })
	requireNoError(t, sendCall(newContext(t), c))
	time.Sleep(time.Minute)
	expected := dialCount.Load()
	time.Sleep(time.Minute)
	requireEqual(t, "dials", dialCount.Load(), expected)
}
