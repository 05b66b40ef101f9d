package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

const (
	// The payer's calls are not scored for warmupTime. The neighbor starts at aloneTime.
	warmupTime = 500 * time.Millisecond
	aloneTime  = 2 * time.Second
)

// callKind is a kind of the payer's calls. The latency limit applies to those below connectAndRead.
type callKind int

const (
	directAppend callKind = iota
	directRead
	forwardedAppend
	forwardedRead
	oldRead // Of any earlier record. The others read the newest.
	connectAndRead
	callKindCount
)

var callNames = [callKindCount]string{
	"append", "read", "forwarded append", "forwarded read", "read of an old record", "read on a new client",
}

// callIntervalsMs has the time between two calls of each kind.
var callIntervalsMs = [callKindCount]int64{1, 5, 5, 5, 10, 500}

// payerResult has the latency of each call, and every failure.
type payerResult struct {
	mutex     sync.Mutex
	latencies [callKindCount][]time.Duration
	failures  []error
}

func (r *payerResult) addOutcome(kind callKind, err error, latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.latencies[kind] = append(r.latencies[kind], latency)
	if err != nil {
		r.failures = append(r.failures, fmt.Errorf("%s: %w", callNames[kind], err))
	}
}

// computeP99s returns the p99 of each kind of call to which the latency limit applies.
func (r *payerResult) computeP99s() (p99s []time.Duration) {
	for _, latencies := range r.latencies[:connectAndRead] {
		slices.Sort(latencies)
		p99s = append(p99s, latencies[len(latencies)*99/100])
	}
	return p99s
}

// payer appends and reads 1 KB with the SDK, and with unary calls that a follower forwards. Each call has one attempt.
type payer struct {
	tenant     string
	config     client.Config
	sdk        *client.Client
	follower   fairlogv1.LogServiceClient
	lastOffset atomic.Uint64 // Of an acknowledged append.
}

// runPayer returns the results of the calls before the neighbor's start, and of those after it.
func runPayer(
	ctx context.Context, config client.Config, tenant, followerAddress string,
) (alone, beside *payerResult, _ error) {
	config.Retry.Attempts = 1
	sdk, err := client.New(ctx, config)
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = sdk.Close() }()
	follower, err := localcluster.NewConnection(followerAddress, config.Token, config.TLS)
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = follower.Close() }()
	if err := sdk.LoadRoutes(ctx, tenant); err != nil {
		return nil, nil, err
	}
	p := &payer{tenant: tenant, config: config, sdk: sdk, follower: fairlogv1.NewLogServiceClient(follower)}
	warmup, alone, beside := new(payerResult), new(payerResult), new(payerResult)
	var calls sync.WaitGroup
	startTime := time.Now()
	for offset := time.Duration(0); offset < aloneTime+*duration; offset += time.Millisecond {
		time.Sleep(time.Until(startTime.Add(offset)))
		sendTime, result := time.Now(), warmup
		if offset >= aloneTime {
			result = beside
		} else if offset >= warmupTime {
			result = alone
		}
		for kind := range callKindCount {
			if offset.Milliseconds()%callIntervalsMs[kind] == 0 {
				calls.Go(func() { result.addOutcome(kind, p.makeCall(ctx, kind), time.Since(sendTime)) })
			}
		}
	}
	calls.Wait()
	beside.failures = slices.Concat(warmup.failures, alone.failures, beside.failures)
	return alone, beside, nil
}

func (p *payer) makeCall(ctx context.Context, kind callKind) (err error) {
	readOffset := p.lastOffset.Load()
	switch kind {
	case directAppend:
		var stored client.AppendResult
		if stored, err = p.sdk.AppendRecord(ctx, p.tenant, payload[:1000]); err == nil {
			p.lastOffset.Store(stored.FirstOffset)
		}
	case directRead:
		_, err = p.sdk.Read(ctx, client.ReadRequest{Tenant: p.tenant, Offset: readOffset, MaxBytes: 1})
	case oldRead:
		_, err = p.sdk.Read(ctx, client.ReadRequest{Tenant: p.tenant, Offset: rand.N(readOffset + 1), MaxBytes: 1})
	case forwardedAppend:
		request := newAppend(client.NewKey(), 1000)
		request.Tenant = p.tenant
		_, err = p.follower.Append(ctx, request)
	case forwardedRead:
		_, err = p.follower.Read(ctx, &fairlogv1.ReadRequest{Tenant: p.tenant, Offset: readOffset, MaxBytes: 1})
	default:
		err = p.readOnNewClient(ctx)
	}
	return err
}

func (p *payer) readOnNewClient(ctx context.Context) error {
	reader, err := client.New(ctx, p.config)
	if err != nil {
		return err
	}
	defer func() { _ = reader.Close() }()
	_, err = reader.Read(ctx, client.ReadRequest{Tenant: p.tenant})
	return err
}
