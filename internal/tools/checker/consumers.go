package checker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/checker/history"
)

// consumerCount is the number of each tenant's consumers. Only the last one is ever deleted, so a loss of the others has no excuse.
const consumerCount = 3

func formatConsumer(consumer uint64) string { return fmt.Sprint("consumer-", consumer) }

// consumerService is the part of logService that serves consumers.
type consumerService interface {
	PutConsumer(context.Context, *fairlogv1.PutConsumerRequest, ...grpc.CallOption) (*fairlogv1.Consumer, error)
	GetConsumer(context.Context, *fairlogv1.GetConsumerRequest, ...grpc.CallOption) (*fairlogv1.Consumer, error)
	DeleteConsumer(context.Context, *fairlogv1.DeleteConsumerRequest, ...grpc.CallOption) (*fairlogv1.DeleteConsumerResponse, error)
}

// callConsumerService is callService for the kinds of consumers.
func callConsumerService(ctx context.Context, via route, o *history.Operation, logEpoch uint64) (err error) {
	name := formatConsumer(o.Consumer)
	var consumer *fairlogv1.Consumer
	switch {
	case o.Kind == history.PutConsumer:
		consumer, err = via.service.PutConsumer(ctx, &fairlogv1.PutConsumerRequest{
			Tenant: o.Tenant, Name: name, LogEpoch: logEpoch, Offset: o.Offset, ExpectedGeneration: o.ExpectedGeneration, IdempotencyKey: fmt.Sprint(o.Payload),
		})
	case o.Kind == history.DeleteConsumer:
		_, err = via.service.DeleteConsumer(ctx, &fairlogv1.DeleteConsumerRequest{Tenant: o.Tenant, Name: name, ExpectedGeneration: o.ExpectedGeneration})
	case via.name == "grpc" && via.mayRetry:
		consumer, err = getConsumerByLag(ctx, via.service.(fairlogv1.LogServiceClient), o.Tenant, name)
	default:
		consumer, err = via.service.GetConsumer(ctx, &fairlogv1.GetConsumerRequest{Tenant: o.Tenant, Name: name})
	}
	described := history.Response{Generation: consumer.GetGeneration(), NextOffset: consumer.GetOffset(), EndOffset: consumer.GetEndOffset(), Lag: consumer.GetLag()}
	if err == nil && consumer != nil && consumer.DiscardedOffset != nil { // A recovery cannot know that it has lost nothing.
		described.Lag -= consumer.Offset - *consumer.DiscardedOffset
	}
	o.Response = describeResponse(described, err)
	return err
}

// getConsumerByLag answers like GetConsumer.
func getConsumerByLag(ctx context.Context, service fairlogv1.LogServiceClient, tenant, name string) (*fairlogv1.Consumer, error) {
	response, err := service.GetConsumerLag(ctx, &fairlogv1.GetConsumerLagRequest{Name: name, Tenants: []string{tenant}})
	switch {
	case err != nil:
		return nil, err
	case len(response.Failures) > 0:
		return nil, client.NewError(response.Failures[0].Failure)
	case len(response.Consumers) == 0:
		return nil, client.NewError(fairlogv1.NewRefusal(fairlogv1.Reason_NOT_EXISTS, "the page has no consumer"))
	}
	return response.Consumers[0], nil
}

func encodeConsumer(c client.Consumer, err error) (*fairlogv1.Consumer, error) {
	return &fairlogv1.Consumer{Offset: c.Position.Offset, Generation: c.Generation, Lag: c.Lag, EndOffset: c.EndOffset, DiscardedOffset: c.DiscardedOffset}, err
}

func (s sdkService) PutConsumer(ctx context.Context, request *fairlogv1.PutConsumerRequest, _ ...grpc.CallOption) (*fairlogv1.Consumer, error) {
	return encodeConsumer(s.sdk.PutConsumer(ctx, client.PutConsumerRequest{
		Tenant: request.Tenant, Name: request.Name, Position: client.Position{LogEpoch: request.LogEpoch, Offset: request.Offset},
		ExpectedGeneration: request.ExpectedGeneration, Key: request.IdempotencyKey, Retry: s.policy,
	}))
}

func (s sdkService) GetConsumer(ctx context.Context, request *fairlogv1.GetConsumerRequest, _ ...grpc.CallOption) (*fairlogv1.Consumer, error) {
	return encodeConsumer(s.sdk.GetConsumer(ctx, request.Tenant, request.Name))
}

func (s sdkService) DeleteConsumer(ctx context.Context, request *fairlogv1.DeleteConsumerRequest, _ ...grpc.CallOption) (*fairlogv1.DeleteConsumerResponse, error) {
	return nil, s.sdk.DeleteConsumer(ctx, client.DeleteConsumerRequest{
		Tenant: request.Tenant, Name: request.Name, ExpectedGeneration: request.ExpectedGeneration, Retry: s.policy,
	})
}

func (s httpService) PutConsumer(ctx context.Context, request *fairlogv1.PutConsumerRequest, _ ...grpc.CallOption) (*fairlogv1.Consumer, error) {
	response := new(fairlogv1.Consumer)
	return response, s.sendRequest(ctx, http.MethodPut, request.Tenant+"/consumers/"+request.Name, request, response)
}

func (s httpService) GetConsumer(ctx context.Context, request *fairlogv1.GetConsumerRequest, _ ...grpc.CallOption) (*fairlogv1.Consumer, error) {
	response := new(fairlogv1.Consumer)
	return response, s.sendRequest(ctx, http.MethodGet, request.Tenant+"/consumers/"+request.Name, nil, response)
}

func (s httpService) DeleteConsumer(ctx context.Context, request *fairlogv1.DeleteConsumerRequest, _ ...grpc.CallOption) (*fairlogv1.DeleteConsumerResponse, error) {
	response := new(fairlogv1.DeleteConsumerResponse)
	return response, s.sendRequest(ctx, http.MethodDelete, request.Tenant+"/consumers/"+request.Name, request, response)
}

// raceOnConsumer reads a consumer, and races changes that expect its generation. It then repeats one put, and reads again.
func (w *worker) raceOnConsumer(ctx context.Context, t *tenant) {
	if !w.hasStreams {
		return
	}
	get := history.Operation{Kind: history.GetConsumer, Consumer: 1 + w.random.Uint64N(consumerCount)}
	put := get
	put.Kind, put.ExpectedGeneration, put.Payload = history.PutConsumer, w.callOnce(ctx, t, get).Generation, w.drawPayload()
	put.Offset = max(t.endOffset.Load()+w.random.Uint64N(12), 10) - 10
	rival := put
	rival.Payload, rival.Offset = w.drawPayload(), drawElement(w.random, []uint64{put.Offset, w.random.Uint64N(put.Offset + 1)})
	if get.Consumer == consumerCount && w.random.IntN(2) == 0 {
		rival = history.Operation{Kind: history.DeleteConsumer, Consumer: get.Consumer, ExpectedGeneration: put.ExpectedGeneration}
	}
	w.callConcurrently(ctx, t, put, rival, get)
	w.callOnce(ctx, t, drawElement(w.random, []history.Operation{put, get}))
}

// readAllConsumers reads each consumer from one node.
func (s *session) readAllConsumers(ctx context.Context, t *tenant, via route, onFailure func(context.Context) error) (err error) {
	for consumer := uint64(1); s.hasStreams && consumer <= consumerCount && err == nil; consumer++ {
		_, err = s.requireSuccess(ctx, via, history.Operation{Kind: history.GetConsumer, Tenant: t.name, Consumer: consumer, IsFinal: true}, onFailure)
	}
	return err
}

// consumeWithRivals runs workers of one consumer that replace each other, until ctx ends. Together they must skip no record.
func (s *session) consumeWithRivals(ctx context.Context, sdks []*client.Client) {
	request := client.ConsumeRequest{Consumer: "worker", AllTenants: true, CommitInterval: 50 * time.Millisecond}
	for _, t := range s.tenants {
		if !t.isTrimmed {
			request.Tenants = append(request.Tenants, t.name)
		}
	}
	var mutex sync.Mutex
	handledOffsets := map[string]uint64{}
	runWorker := func(sdk *client.Client, random *rand.Rand) {
		ctx, cancel := context.WithTimeout(ctx, drawDuration(random, 0, 5*time.Second))
		defer cancel()
		request := request
		request.OnTenantError = func(tenant string, err error) error {
			return rewindIfDiscarded(ctx, sdk, tenant, request.Consumer, err)
		}
		err := sdk.Consume(ctx, request, func(batch client.TailBatch) error {
			if random.IntN(200) == 0 { // The next worker must repeat this batch.
				return context.Canceled
			}
			mutex.Lock()
			defer mutex.Unlock()
			if offset := batch.Records[0].Offset; offset > handledOffsets[batch.Tenant] {
				s.addEvent(history.Error, "a worker of tenant %s has offset %d, but none has handled offset %d", batch.Tenant, offset, handledOffsets[batch.Tenant])
			}
			handledOffsets[batch.Tenant] = max(handledOffsets[batch.Tenant], batch.NextOffset)
			return nil
		})
		if errors.Is(err, client.ErrTenantNotFound) || client.GetFailure(err).GetReason() == fairlogv1.Reason_INTERNAL {
			s.addEvent(history.Error, "a worker has failed: %v", err)
		}
	}
	var workers sync.WaitGroup
	for index, sdk := range sdks {
		workers.Go(func() {
			for random := s.newRandom(uint64(50 + index)); sleepFor(ctx, drawDuration(random, 0, 2*time.Second)); {
				runWorker(sdk, random)
			}
		})
	}
	workers.Wait()
}

// rewindIfDiscarded does what an operator does after a recovery, and returns err.
func rewindIfDiscarded(ctx context.Context, sdk *client.Client, tenant, name string, err error) error {
	if _, isDiscarded := errors.AsType[*client.PositionDiscardedError](err); isDiscarded {
		if c, _ := sdk.GetConsumer(ctx, tenant, name); c.DiscardedOffset != nil {
			request := client.PutConsumerRequest{Tenant: tenant, Name: name, Position: c.Position.WithOffset(*c.DiscardedOffset), ExpectedGeneration: c.Generation}
			_, _ = sdk.PutConsumer(ctx, request) // The next worker repeats it.
		}
	}
	return err
}
