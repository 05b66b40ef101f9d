package server

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// countingSocket counts the bytes that it receives.
type countingSocket struct {
	net.Conn
	receivedBytes *atomic.Int64
}

func (s countingSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	s.receivedBytes.Add(int64(byteCount))
	return byteCount, err
}

// countingDialer counts the bytes that its sockets receive.
type countingDialer struct{ receivedBytes atomic.Int64 }

func (d *countingDialer) dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	return countingSocket{socket, &d.receivedBytes}, err
}

func TestUnreadPageHoldsTheKeyAndHeadersOfAnAppendOnce(t *testing.T) {
	f := startFixture(t)
	const recordCount = 4000
	key, header := strings.Repeat("k", fairlogv1.MaxKeyBytes), strings.Repeat("h", 1000)
	request := newAppend("alpha", key, strings.Split(strings.Repeat("x", recordCount), "")...)
	request.Headers = map[string]string{"name": header}
	must(f.leader.log.Append(f.admin, request))
	for _, node := range []*testNode{f.leader, f.follower} {
		socket := new(countingDialer)
		connection := f.connect(node, grpc.WithContextDialer(socket.dial))
		tail := openTail(f.admin, fairlogv1.NewLogServiceClient(connection), "alpha")
		// A forwarded page has a larger reservation while it is fetched and decoded.
		f.waitUntil("the node is sending the page", func() bool { return socket.receivedBytes.Load() > smallResponseBytes })
		if actual, limit := node.getUsed(tenantlimit.ResponseBytes), recordCount*(maxRecordMemoryBytes+4); actual == 0 || actual > limit {
			t.Errorf("response_bytes of node %d = %d, expected 1 to %d", node.options.NodeID, actual, limit)
		}
		records := must(tail.Recv()).Records
		last := records[recordCount-1]
		if last.Offset != recordCount-1 || string(last.Data) != "x" || last.IdempotencyKey != key || last.Headers["name"] != header {
			t.Errorf("the last record from node %d = %v, expected the append's key and header", node.options.NodeID, last)
		}
	}
}
