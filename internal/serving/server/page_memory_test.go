package server

import (
	"strings"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/serving/gate"
)

func TestUnreadPageHoldsTheKeyAndHeadersOfAnAppendOnce(t *testing.T) {
	f := startFixture(t)
	const recordCount = 4000
	key, header := strings.Repeat("k", fairlogv1.MaxKeyBytes), strings.Repeat("h", 1000)
	request := newAppend("alpha", key, strings.Split(strings.Repeat("x", recordCount), "")...)
	request.Headers = map[string]string{"name": header}
	must(f.leader.log.Append(f.admin, request))
	for _, node := range []*testNode{f.leader, f.follower} {
		tail := openTail(f.admin, node.log, "alpha")
		// A forwarded page has a larger reservation while it is fetched and decoded.
		f.waitUntil("the page has a reservation without repeated fields", func() bool {
			usedBytes := node.getUsed(gate.ResponseBytes)
			return usedBytes > 0 && usedBytes <= recordCount*(maxRecordMemoryBytes+4)
		})
		records := must(tail.Recv()).Records
		last := records[recordCount-1]
		if last.Offset != recordCount-1 || string(last.Data) != "x" || last.IdempotencyKey != key || last.Headers["name"] != header {
			t.Errorf("the last record from node %d = %v, expected the append's key and header", node.options.NodeID, last)
		}
	}
}
