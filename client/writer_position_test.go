package client_test

import (
	"errors"
	"testing"

	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/mocknode"
)

func TestWriterChecksTheCallersPositionAndItsOwn(t *testing.T) {
	for _, test := range []struct{ isOwnEarlier, isDiscarded, hasVersions bool }{
		{true, true, true}, {true, true, false}, {true, false, true}, {true, false, false},
		{false, true, true}, {false, true, false}, {false, false, true}, {false, false, false},
	} {
		node, ctx := mocknode.Start(t, mocknode.Options{}), newContext(t)
		c, err := client.New(ctx, client.Config{Endpoints: []string{node.Address}, Token: mocknode.Token})
		requireNoError(t, err)
		t.Cleanup(func() { _ = c.Close() })
		writer := c.NewWriter(mocknode.TenantName, client.WriterOptions{})
		appendBefore, appendAfter := c.Append, writer.Append
		if test.isOwnEarlier {
			appendBefore, appendAfter = appendAfter, appendBefore
		}
		earlier, err := appendBefore(ctx, newRequest(mocknode.TenantName, "earlier"))
		requireNoError(t, err)
		if test.isDiscarded {
			node.DiscardRecords(0)
		} else {
			node.DiscardRecords(1)
		}
		request := newRequest(mocknode.TenantName, "later")
		request.Records = append(request.Records, nil)
		later, err := appendAfter(ctx, request)
		requireNoError(t, err)

		request = newRequest(mocknode.TenantName, "decision")
		if request.After = earlier.NextPosition(); test.isOwnEarlier {
			request.After = later.NextPosition()
		}
		if test.hasVersions {
			request.ExpectedVersions = map[string]uint64{"s": 0}
		}
		_, err = writer.Append(ctx, request)
		if _, isRefused := errors.AsType[*client.PositionDiscardedError](err); isRefused != test.isDiscarded || !isRefused && err != nil {
			t.Errorf("append with %+v = %v, expected a PositionDiscardedError if isDiscarded, and otherwise nil", test, err)
		}
	}
}
