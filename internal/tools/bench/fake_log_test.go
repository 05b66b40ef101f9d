package bench

import (
	"context"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

// fakeLog is an in-memory cluster. Every tenth append is refused, and two more of ten end unknown:
// one stored and one not. Its hooks, which run under its mutex, make it violate the promises.
type fakeLog struct {
	// answer can replace the answer to append number callNumber, from 1, before anything is stored.
	answer     func(callNumber int, request client.AppendRequest) (result client.AppendResult, isReplaced bool, err error)
	beforeRead func()
	editBatch  func(*client.TailBatch) // Runs without the mutex.

	mutex        sync.Mutex
	callCount    int
	records      map[string][]client.Record
	startOffsets map[string]uint64
	keys         map[string]client.KeyResult
}

func newFakeLog() *fakeLog {
	return &fakeLog{records: map[string][]client.Record{}, startOffsets: map[string]uint64{}, keys: map[string]client.KeyResult{}}
}

var (
	errThrottled = client.NewError(fairlogv1.NewRefusal(fairlogv1.Reason_THROTTLED, "throttled").WithRetryAfter(time.Millisecond))
	errTimeout   = client.NewError(fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "timeout"))
)

func (f *fakeLog) storeAppend(request client.AppendRequest) client.AppendResult {
	result := client.AppendResult{Key: request.Key, FirstOffset: uint64(len(f.records[request.Tenant])), RecordCount: uint32(len(request.Records))}
	for index, data := range request.Records {
		f.records[request.Tenant] = append(f.records[request.Tenant], client.Record{
			Offset: result.FirstOffset + uint64(index), Data: slices.Clone(data), Key: request.Key,
			AppendFirstOffset: result.FirstOffset, AppendRecordCount: result.RecordCount,
		})
	}
	f.keys[request.Key] = client.KeyResult{State: client.KeyStored, FirstOffset: result.FirstOffset, RecordCount: result.RecordCount}
	return result
}

func (f *fakeLog) AppendAsync(_ context.Context, request client.AppendRequest, done func(client.AppendResult, error)) {
	done(f.answerAppend(request))
}

func (f *fakeLog) answerAppend(request client.AppendRequest) (client.AppendResult, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.callCount++
	if f.answer != nil {
		if result, isReplaced, err := f.answer(f.callCount, request); isReplaced {
			return result, err
		}
	}
	switch f.callCount % 10 {
	case 3:
		return client.AppendResult{}, errThrottled
	case 5:
		f.storeAppend(request)
		return client.AppendResult{}, errTimeout
	case 7:
		return client.AppendResult{}, errTimeout
	}
	return f.storeAppend(request), nil
}

// Read returns at most 8 appends.
func (f *fakeLog) Read(_ context.Context, request client.ReadRequest) (client.ReadResult, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.beforeRead != nil {
		f.beforeRead()
	}
	records := f.records[request.Tenant]
	page := client.ReadResult{StartOffset: f.startOffsets[request.Tenant], EndOffset: uint64(len(records)), NextOffset: request.Offset}
	failure := &fairlogv1.Failure{Outcome: fairlogv1.Outcome_NOT_STORED, StartOffset: page.StartOffset, EndOffset: page.EndOffset}
	if request.Offset < page.StartOffset {
		failure.Reason = fairlogv1.Reason_OFFSET_TRIMMED
	} else if request.Offset > page.EndOffset {
		failure.Reason = fairlogv1.Reason_OFFSET_OUT_OF_RANGE
	}
	if failure.Reason != fairlogv1.Reason_REASON_UNSPECIFIED {
		return client.ReadResult{}, client.NewError(failure)
	}
	for count := 0; count < 8 && page.NextOffset < page.EndOffset; count++ {
		page.NextOffset = min(page.EndOffset, page.NextOffset+uint64(records[page.NextOffset].AppendRecordCount))
	}
	page.Records = slices.Clone(records[request.Offset:page.NextOffset])
	return page, nil
}

// Tail delivers one page of each tenant every 10 ms.
func (f *fakeLog) Tail(ctx context.Context, request client.TailRequest, handle func(client.TailBatch) error) error {
	for ; ctx.Err() == nil && len(request.Positions) > 0; time.Sleep(10 * time.Millisecond) {
		for name, position := range request.Positions {
			offset := position.Offset
			page, err := f.Read(ctx, client.ReadRequest{Tenant: name, Offset: offset})
			batch := client.TailBatch{Tenant: name, Records: page.Records, NextOffset: page.NextOffset, Err: err}
			if request.Positions[name] = position.WithOffset(page.NextOffset); err != nil {
				delete(request.Positions, name)
			}
			if f.editBatch != nil && len(batch.Records) > 0 {
				f.editBatch(&batch)
			}
			if len(batch.Records) == 0 && err == nil {
				continue
			}
			if err := handle(batch); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

func (f *fakeLog) ResolveKey(_ context.Context, request client.KeyRequest) (client.KeyResult, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if result, ok := f.keys[request.Key]; ok {
		return result, nil
	}
	return client.KeyResult{State: client.KeyNotStored}, nil
}

func (f *fakeLog) LookupKey(ctx context.Context, request client.KeyRequest) (client.KeyResult, error) {
	result, err := f.ResolveKey(ctx, request)
	if result.State == client.KeyNotStored {
		result.State = client.KeyNotFound
	}
	return result, err
}

func (f *fakeLog) Close() error { return nil }

// newTestGenerator returns a generator of one shard whose clients are all c.
func newTestGenerator(t testing.TB, source string, shardIndex, shardCount int, c logClient) *generator {
	t.Helper()
	w, err := workload.Parse(source, 1)
	if err != nil {
		t.Fatal(err)
	}
	g := newGenerator(w, Options{ShardIndex: shardIndex, ShardCount: shardCount, SendInterval: DefaultSendInterval, Progress: io.Discard}, "")
	for _, tenant := range g.tenants {
		g.setGroup(tenant, 1+tenant.index%4)
	}
	if err := g.connect(t.Context(), func(context.Context, []string, *workload.Population) (logClient, error) { return c, nil }); err != nil {
		t.Fatal(err)
	}
	g.clock.start = time.Now()
	return g
}
