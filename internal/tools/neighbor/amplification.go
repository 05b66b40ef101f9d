package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

// unknownField is a field number that no message of the API has.
const unknownField = 100

// The behaviors of this file look for requests that cost a node much more than their size suggests.
func init() {
	maps.Copy(behaviors, map[string]behavior{
		"stream-mismatch":    streamEdited(func(r *fairlogv1.AppendRequest) { r.ExpectedOffset = new(uint64) }),
		"stream-after-key":   streamEdited(func(r *fairlogv1.AppendRequest) { r.AfterKey = "missing" }),
		"stream-invalid":     streamEdited(func(r *fairlogv1.AppendRequest) { r.Reset() }),
		"stream-denied":      streamEdited(func(r *fairlogv1.AppendRequest) { r.Tenant = controlText[:128] }),
		"stream-expiring":    streamEdited(func(r *fairlogv1.AppendRequest) { r.TimeoutMs = 1 }),
		"stream-headers":     streamEdited(func(r *fairlogv1.AppendRequest) { r.Headers = controlHeaders }),
		"stream-records":     streamEdited(func(r *fairlogv1.AppendRequest) { r.Records = emptyRecords[:4000] }),
		"stream-old-keys":    streamAppends(1000, 0, getCyclicKey, true),
		"stream-pipeline":    streamPipeline,
		"stream-nested":      streamBatches(sync.OnceValue(newNestedBatch), true),
		"append-and-trim":    appendAndTrim,
		"append-and-resolve": appendAndResolve,
		"read-records":       callUnary("LogService/Read", 1, func() any { return newRead(manyRecordsOffset, 1) }),
		"read-canceled":      withTimeout(20*time.Millisecond, behaviors["read-16m"]),
		"read-since":         callUnary("LogService/Read", 8, newSinceRead),
		"read-padded":        callUnary("LogService/Read", 1, sync.OnceValue(func() any { return addPadding(newRead(0, 1)) })),
		"check-deletion":     callUnary("ClusterService/CheckDeletion", 8, newDeletionCheck),
		"tails-padded":       openPaddedTail,
		"tails-denied":       followTail(sync.OnceValue(newDeniedTail)),
		"reflection":         requestDescriptors,
		"http-read-records":  sendHTTP(http.MethodGet, fmt.Sprint(recordsPath, "?offset=", manyRecordsOffset), ""),
		"http-escapes":       sendHTTP(http.MethodPost, recordsPath, `{"idempotencyKey":"`+strings.Repeat(`\n`, 60000)+`"}`),
		"http-elements":      sendHTTP(http.MethodPost, recordsPath, `{"records":[`+strings.Repeat(`"",`, 40000)+`"-_"]}`),
		"http-query":         sendHTTP(http.MethodGet, recordsPath+"?"+strings.Repeat("a&", 7000), ""),
		"http-health":        sendHTTP(http.MethodGet, "/healthz", ""),

		"forwarded-append":    onFollower(behaviors["append"]),
		"forwarded-append-1m": onFollower(behaviors["append-1m"]),
		"forwarded-60k":       onFollower(callUnary("LogService/Append", 1, func() any { return newAppend(client.NewKey(), 60000) })),
		"forwarded-expiring":  onFollower(withTimeout(3*time.Millisecond, behaviors["append"])),
		"forwarded-canceled":  onFollower(withTimeout(20*time.Millisecond, behaviors["read-16m"])),
		"forwarded-resolve":   onFollower(appendAndResolve),
		"forwarded-tails":     onFollower(tailAndAppendUnary),
	})
}

var (
	emptyRecords = make([][]byte, fairlogv1.MaxRecordCount)
	// controlText takes 6 bytes per character in JSON.
	controlText    = strings.Repeat("\x01", fairlogv1.MaxKeyBytes)
	controlHeaders = newControlHeaders()
	cyclicKeyCount atomic.Uint64
)

// newControlHeaders returns as many headers as a response repeats in each of fairlogv1.MaxRecordCount records.
func newControlHeaders() map[string]string {
	headers := map[string]string{}
	for index := range fairlogv1.MaxHeaderCount {
		headers[string(rune(index+1))] = controlText[:12]
	}
	return headers
}

// getCyclicKey repeats a key after it has left the key index's memory.
func getCyclicKey() string { return strconv.FormatUint(cyclicKeyCount.Add(1)%1_000_000, 10) }

// addPadding makes a request nearly as large as a node accepts.
func addPadding[Request proto.Message](request Request) Request {
	tag := protowire.AppendTag(nil, unknownField, protowire.BytesType)
	request.ProtoReflect().SetUnknown(protowire.AppendBytes(tag, payload[:2_000_000]))
	return request
}

// newNestedBatch returns a message whose unknown field has protobuf's maximum depth.
func newNestedBatch() *fairlogv1.AppendBatch {
	repeatTag := func(wireType protowire.Type) []byte {
		return bytes.Repeat(protowire.AppendTag(nil, 2, wireType), protowire.DefaultRecursionLimit)
	}
	batch := new(fairlogv1.AppendBatch)
	batch.ProtoReflect().SetUnknown(append(repeatTag(protowire.StartGroupType), repeatTag(protowire.EndGroupType)...))
	return batch
}

func newSinceRead() any {
	since := timestamppb.New(time.Now().Add(-rand.N(2 * *duration)))
	return &fairlogv1.ReadRequest{Tenant: neighborTenant, Since: since, MaxBytes: 1}
}

func newDeletionCheck() any {
	return &fairlogv1.CheckDeletionRequest{Name: neighborTenant, TrimOffset: rand.Uint64N(manyRecordsOffset)}
}

func newDeniedTail() *fairlogv1.TailRequest {
	request := new(fairlogv1.TailRequest)
	for index := range 10000 {
		request.Positions = append(request.Positions, &fairlogv1.TailPosition{Tenant: fmt.Sprint(index)})
	}
	return request
}

// withTimeout gives each repetition of act a random timeout below maxTimeout.
func withTimeout(maxTimeout time.Duration, act behavior) behavior {
	return func(ctx context.Context, c *connection) {
		ctx, cancel := context.WithTimeout(ctx, rand.N(maxTimeout))
		defer cancel()
		act(ctx, c)
	}
}

// onFollower sends the gRPC calls of act to a node that must forward them.
func onFollower(act behavior) behavior {
	return func(ctx context.Context, c *connection) {
		act(ctx, &connection{leader: c.follower, log: fairlogv1.NewLogServiceClient(c.follower)})
	}
}

func streamEdited(edit func(*fairlogv1.AppendRequest)) behavior {
	return streamBatches(func() *fairlogv1.AppendBatch {
		batch := new(fairlogv1.AppendBatch)
		for range 100 {
			request := newAppend(strconv.FormatUint(rand.Uint64(), 36), 0)
			edit(request)
			batch.Appends = append(batch.Appends, request)
		}
		return batch
	}, true)
}

func streamPipeline(ctx context.Context, c *connection) {
	var previousKey string
	streamEdited(func(r *fairlogv1.AppendRequest) { r.AfterKey, previousKey = previousKey, r.IdempotencyKey })(ctx, c)
}

func appendAndTrim(ctx context.Context, c *connection) {
	if stored, err := c.log.Append(ctx, newAppend(client.NewKey(), 1000)); err == nil {
		_, _ = c.log.Trim(ctx, &fairlogv1.TrimRequest{Tenant: neighborTenant, Offset: stored.FirstOffset})
	}
}

// appendAndResolve fences the key of a bulk append that is in progress.
func appendAndResolve(ctx context.Context, c *connection) {
	request := newAppend(client.NewKey(), 100_000)
	var calls sync.WaitGroup
	calls.Go(func() { _, _ = c.log.Append(ctx, request) })
	time.Sleep(rand.N(time.Millisecond))
	_, _ = c.log.ResolveKey(ctx, &fairlogv1.KeyRequest{Tenant: neighborTenant, IdempotencyKey: request.IdempotencyKey})
	calls.Wait()
}

func followTail(getRequest func() *fairlogv1.TailRequest) behavior {
	return func(ctx context.Context, c *connection) {
		if tail, err := c.log.Tail(ctx, getRequest()); err == nil {
			discardResponses(tail.Recv)
		}
	}
}

var getPaddedTail = sync.OnceValue(func() *fairlogv1.TailRequest { return addPadding(newTail(initialEndOffset)) })

// openPaddedTail leaves its call open.
func openPaddedTail(ctx context.Context, c *connection) {
	if tail, err := c.log.Tail(ctx, getPaddedTail()); err == nil {
		if headers, _ := tail.Header(); headers == nil {
			discardResponses(tail.Recv)
		}
	}
}

func tailAndAppendUnary(ctx context.Context, c *connection) {
	if tail, err := c.log.Tail(ctx, newTail(initialEndOffset)); err == nil {
		go discardResponses(tail.Recv)
	}
	for ctx.Err() == nil {
		_, _ = c.log.Append(ctx, newAppend(client.NewKey(), 100))
	}
}

func requestDescriptors(ctx context.Context, c *connection) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := grpc_reflection_v1.NewServerReflectionClient(c.leader).ServerReflectionInfo(ctx)
	if err == nil {
		go discardResponses(stream.Recv)
	}
	symbol := &grpc_reflection_v1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "fairlog.v1.ClusterService"}
	for err == nil {
		err = stream.Send(&grpc_reflection_v1.ServerReflectionRequest{MessageRequest: symbol})
	}
}

func sendHTTP(method, path, body string) behavior {
	return func(ctx context.Context, c *connection) {
		request := newHTTPRequest(ctx, method, path)
		if body != "" {
			request.ContentLength, request.Body = int64(len(body)), io.NopCloser(strings.NewReader(body))
		}
		c.sendRequest(request)
	}
}
