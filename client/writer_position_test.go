package client_test

import (
	"errors"
	"testing"

	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/mocknode"
)

func TestWriterChecksThePositionOfExpectedVersionsAndItsOwn(t *testing.T) {
	for _, isReadDiscarded := range []bool{true, false} {
		node, ctx := mocknode.Start(t, mocknode.Options{}), newContext(t)
		c, err := client.New(ctx, client.Config{Endpoints: []string{node.Address}, Token: mocknode.Token})
		requireNoError(t, err)
		t.Cleanup(func() { _ = c.Close() })
		writer := c.NewWriter(mocknode.TenantName, client.WriterOptions{})
		appendBefore, appendAfter := c.Append, writer.Append
		if !isReadDiscarded {
			appendBefore, appendAfter = appendAfter, appendBefore
		}
		discarded, err := appendBefore(ctx, newRequest(mocknode.TenantName, "discarded"))
		requireNoError(t, err)
		node.DiscardRecords(0)
		later := newRequest(mocknode.TenantName, "later")
		later.Records = append(later.Records, nil)
		kept, err := appendAfter(ctx, later)
		requireNoError(t, err)

		request := newRequest(mocknode.TenantName, "decision")
		request.ExpectedVersions, request.After = map[string]uint64{"s": 0}, kept.NextPosition()
		if isReadDiscarded {
			request.After = discarded.NextPosition()
		}
		_, err = writer.Append(ctx, request)
		if _, ok := errors.AsType[*client.PositionDiscardedError](err); !ok {
			t.Errorf("append with isReadDiscarded=%t = %v, expected a PositionDiscardedError", isReadDiscarded, err)
		}
	}
}
