package sdk

import (
	"context"
	"slices"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

const (
	// putBatchDelay is the time for which a put waits for others.
	putBatchDelay = 5 * time.Millisecond
	// putBatchTimeout exceeds the time in which a node answers a batch.
	putBatchTimeout = 3 * time.Second
)

// putBatcher joins concurrent puts into calls of PutConsumers. It makes one attempt, and reports only successes.
type putBatcher struct {
	client *Client
	ctx    context.Context

	mutex   sync.Mutex
	pending []batchedPut
}

type batchedPut struct {
	request *fairlogv1.PutConsumerRequest
	result  chan *fairlogv1.Consumer
}

// tryPut returns nil unless the put has succeeded. It can then still take effect, so a repeat must have its key.
func (b *putBatcher) tryPut(ctx context.Context, request *fairlogv1.PutConsumerRequest) *fairlogv1.Consumer {
	put := batchedPut{request, make(chan *fairlogv1.Consumer, 1)}
	b.mutex.Lock()
	if b.pending = append(b.pending, put); len(b.pending) == 1 {
		time.AfterFunc(putBatchDelay, b.sendPending)
	}
	b.mutex.Unlock()
	select {
	case consumer := <-put.result:
		return consumer
	case <-ctx.Done():
		return nil
	}
}

func (b *putBatcher) sendPending() {
	b.mutex.Lock()
	pending := b.pending
	b.pending = nil
	b.mutex.Unlock()
	for batch := range slices.Chunk(pending, fairlogv1.MaxBatchedPutCount) {
		go b.sendBatch(batch)
	}
}

func (b *putBatcher) sendBatch(batch []batchedPut) {
	request := new(fairlogv1.PutConsumersRequest)
	for _, put := range batch {
		request.Puts = append(request.Puts, put.request)
	}
	var response *fairlogv1.PutConsumersResponse
	if len(batch) > 1 { // A single put goes to its leader.
		connection := anyNodeConnection{b.client, &RetryPolicy{Attempts: 1, Timeout: putBatchTimeout}}
		response, _ = fairlogv1.NewLogServiceClient(connection).PutConsumers(b.ctx, request)
	}
	for index, put := range batch {
		if index < len(response.GetResults()) {
			put.result <- response.Results[index].Consumer
		}
		close(put.result)
	}
}
