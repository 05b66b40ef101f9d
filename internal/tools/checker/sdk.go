package checker

import (
	"context"
	"iter"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

// testedSDK is the SDK whose calls the load makes: the Go SDK, or a driver.
type testedSDK interface {
	newRoute(client.RetryPolicy) route
	// writeInOrder issues appends on one writer, and returns after it has called each done, in order.
	writeInOrder(ctx context.Context, tenant string, options client.WriterOptions, appends iter.Seq[orderedAppend])
	// followTenants tails until ctx ends or handle returns an error.
	followTenants(ctx context.Context, positions map[string]client.Position, handle tailHandler) error
}

type orderedAppend struct {
	request *fairlogv1.AppendRequest
	done    func(*fairlogv1.AppendResponse, error)
}

// tailHandler receives a batch of one tenant, or the error that ends its part of the tail.
type tailHandler func(tenant string, records []*fairlogv1.Record, next client.Position, err error) error

type goSDK struct{ client *client.Client }

func (g goSDK) newRoute(policy client.RetryPolicy) route { return newSDKRoute(g.client, policy) }

func (g goSDK) writeInOrder(ctx context.Context, tenant string, options client.WriterOptions, appends iter.Seq[orderedAppend]) {
	writer := g.client.NewWriter(tenant, options)
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var callbacks sync.WaitGroup
	for next := range appends {
		callbacks.Add(1)
		writer.AppendAsync(ctx, convertAppendRequest(next.request, nil), func(result client.AppendResult, err error) {
			defer callbacks.Done()
			next.done(convertAppendResult(result), err)
		})
	}
	callbacks.Wait()
}

func (g goSDK) followTenants(ctx context.Context, positions map[string]client.Position, handle tailHandler) error {
	return g.client.Tail(ctx, client.TailRequest{Positions: positions}, func(batch client.TailBatch) error {
		return handle(batch.Tenant, convertRecords(batch.Records), batch.NextPosition, batch.Err)
	})
}
