package main

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hollowmere/fairlog/client"
)

const payerTenant = "payer"

// payerResult has the latency of each append, and every failed call.
type payerResult struct {
	mutex     sync.Mutex
	latencies []time.Duration
	failures  []error
}

func (r *payerResult) addOutcome(err error, latencies ...time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.latencies = append(r.latencies, latencies...)
	if err != nil {
		r.failures = append(r.failures, err)
	}
}

func (r *payerResult) findQuantile(quantile float64) time.Duration {
	if len(r.latencies) == 0 {
		return 0
	}
	slices.Sort(r.latencies)
	return r.latencies[int(quantile*float64(len(r.latencies)))]
}

// runPayer appends each millisecond, and reads on a new client twice a second. Each call has one attempt.
func runPayer(ctx context.Context, config client.Config) *payerResult {
	result := new(payerResult)
	config.Retry.Attempts = 1
	payer, err := client.New(ctx, config)
	if err != nil {
		result.addOutcome(err)
		return result
	}
	defer func() { _ = payer.Close() }()
	result.addOutcome(payer.LoadRoutes(ctx, payerTenant))
	var calls sync.WaitGroup
	startTime := time.Now()
	for index := range duration.Milliseconds() {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * time.Millisecond)))
		sendTime := time.Now()
		calls.Go(func() {
			_, err := payer.AppendRecord(ctx, payerTenant, payload[:1000])
			result.addOutcome(err, time.Since(sendTime))
		})
		if index%500 == 0 {
			calls.Go(func() { result.addOutcome(readOnNewClient(ctx, config)) })
		}
	}
	calls.Wait()
	return result
}

func readOnNewClient(ctx context.Context, config client.Config) error {
	reader, err := client.New(ctx, config)
	if err != nil {
		return err
	}
	defer func() { _ = reader.Close() }()
	_, err = reader.Read(ctx, client.ReadRequest{Tenant: payerTenant})
	return err
}
