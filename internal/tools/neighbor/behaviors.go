package main

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/wire/grpccodec"
)

const (
	// The neighbor's log starts with the largest record, 64 of 16 KiB, and an append of the most records.
	manyRecordsOffset = 65
	initialEndOffset  = manyRecordsOffset + fairlogv1.MaxRecordCount
)

var (
	neighborTenant = os.Getenv(tenantVariable)
	recordsPath    = "/v1/tenants/" + neighborTenant + "/records"
	payload        = make([]byte, fairlogv1.MaxPayloadBytes)
	jsonPayload    = base64.StdEncoding.EncodeToString(payload[:12<<20])
	neighborTLS    *tls.Config // Nil for plaintext.
)

// behavior makes some calls. It is repeated at once whatever they return, so it ignores every retry hint and window.
type behavior func(ctx context.Context, c *connection)

var behaviors = map[string]behavior{
	"none":            func(ctx context.Context, _ *connection) { <-ctx.Done() },
	"stream-1k":       streamAppends(100, 1000, client.NewKey, true),
	"stream-60k":      streamAppends(4, 60000, client.NewKey, true),
	"stream-empty":    streamAppends(1000, 0, client.NewKey, true),
	"stream-one-key":  streamAppends(100, 1000, func() string { return "key" }, true),
	"stream-unread":   streamAppends(1000, 100, client.NewKey, false),
	"append":          callUnary("LogService/Append", 8, func() any { return newAppend(client.NewKey(), 1000) }),
	"append-1m":       callUnary("LogService/Append", 1, func() any { return newAppend(client.NewKey(), 1<<20) }),
	"read-small":      callUnary("LogService/Read", 8, func() any { return newRead(1, 1) }),
	"read-1m":         callUnary("LogService/Read", 1, func() any { return newRead(1, 1<<20) }),
	"read-16m":        callUnary("LogService/Read", 1, func() any { return newRead(0, 1) }),
	"lookup":          callUnary("LogService/LookupKey", 8, newKeyRequest),
	"resolve":         callUnary("LogService/ResolveKey", 8, newKeyRequest),
	"trim":            callUnary("LogService/Trim", 8, func() any { return &fairlogv1.TrimRequest{Tenant: neighborTenant, Offset: 1} }),
	"get-tenant":      callUnary("ClusterService/GetTenant", 8, func() any { return &fairlogv1.GetTenantRequest{Name: neighborTenant} }),
	"usage":           callUnary("ClusterService/GetUsageHistory", 1, func() any { return &fairlogv1.GetUsageHistoryRequest{} }),
	"routes":          callUnary("ClusterService/GetRoutes", 1, sync.OnceValue(newLargestRoutesRequest)),
	"read-forwarded":  readOnFollower,
	"tails-unread":    openUnreadTails,
	"tails-and-write": tailAndAppend,
	"reconnect":       reconnect,
	"sdk-one-key":     repeatOneKey,
	"upload":          upload,
	"http-append":     callHTTP(http.MethodPost, jsonPayload[:1332]),
	"http-append-12m": callHTTP(http.MethodPost, jsonPayload),
	"http-read-16m":   callHTTP(http.MethodGet, ""),
}

// connection is one client of the neighbor. Each of its parts connects on first use.
type connection struct {
	leader, follower *grpc.ClientConn
	log              fairlogv1.LogServiceClient
	http             http.Client
}

// dialSocket limits the send buffer. Thousands of full ones would exhaust the TCP memory that the nodes' kernel has.
func dialSocket(ctx context.Context, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	_ = socket.(*net.TCPConn).SetWriteBuffer(128 << 10)
	if neighborTLS == nil {
		return socket, nil
	}
	config := neighborTLS.Clone()
	config.ServerName, _, _ = net.SplitHostPort(address)
	config.NextProtos = []string{http2.NextProtoTLS}
	return tls.Client(socket, config), nil
}

func dialNode(variable string) *grpc.ClientConn {
	dialed, err := grpc.NewClient("passthrough:"+os.Getenv(variable), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10), grpc.WithStaticConnWindowSize(16<<20), grpc.WithContextDialer(dialSocket),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(grpccodec.Codec{}), grpc.MaxCallRecvMsgSize(2*len(payload))))
	if err != nil {
		panic(err)
	}
	return dialed
}

// runNeighbor repeats act on each connection for the duration, and prints how often it ended per second.
func runNeighbor(ctx context.Context, act behavior) {
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+os.Getenv(tokenVariable)))
	time.AfterFunc(*duration, cancel)
	var callCount atomic.Int64
	for range *connectionCount {
		go func() {
			c := &connection{leader: dialNode(leaderVariable), follower: dialNode(followerVariable)}
			c.log, c.http.Transport = fairlogv1.NewLogServiceClient(c.leader), &http.Transport{TLSClientConfig: neighborTLS}
			for ctx.Err() == nil {
				act(ctx, c)
				callCount.Add(1)
			}
		}()
	}
	<-ctx.Done()
	fmt.Print(int(float64(callCount.Load()) / duration.Seconds()))
}

func newAppend(key string, recordBytes int) *fairlogv1.AppendRequest {
	return &fairlogv1.AppendRequest{Tenant: neighborTenant, IdempotencyKey: key, Records: [][]byte{payload[:recordBytes]}}
}

func newRead(offset uint64, maxBytes uint32) *fairlogv1.ReadRequest {
	return &fairlogv1.ReadRequest{Tenant: neighborTenant, Offset: offset, MaxBytes: maxBytes}
}

func newKeyRequest() any {
	return &fairlogv1.KeyRequest{Tenant: neighborTenant, IdempotencyKey: client.NewKey()}
}

func newLargestRoutesRequest() any {
	request := new(fairlogv1.GetRoutesRequest)
	for index := range 10000 {
		request.Tenants = append(request.Tenants, fmt.Sprint(index))
	}
	return request
}

func newTail(offset uint64) *fairlogv1.TailRequest {
	return &fairlogv1.TailRequest{Positions: []*fairlogv1.TailPosition{{Tenant: neighborTenant, Offset: offset}}}
}

func discardResponses[Response any](receive func() (Response, error)) {
	for _, err := receive(); err == nil; _, err = receive() {
		continue
	}
}

func streamAppends(batchSize, recordBytes int, getKey func() string, readsResults bool) behavior {
	return streamBatches(func() *fairlogv1.AppendBatch {
		batch := new(fairlogv1.AppendBatch)
		for range batchSize {
			batch.Appends = append(batch.Appends, newAppend(getKey(), recordBytes))
		}
		return batch
	}, readsResults)
}

func streamBatches(getBatch func() *fairlogv1.AppendBatch, readsResults bool) behavior {
	return func(ctx context.Context, c *connection) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := c.log.AppendStream(ctx)
		if err == nil && readsResults {
			go discardResponses(stream.Recv)
		}
		for err == nil {
			err = stream.Send(getBatch())
		}
	}
}

func callUnary(method string, concurrency int, newRequest func() any) behavior {
	return func(ctx context.Context, c *connection) {
		var calls sync.WaitGroup
		for range concurrency {
			calls.Go(func() { _ = c.leader.Invoke(ctx, "/fairlog.v1."+method, newRequest(), new(fairlogv1.Empty)) })
		}
		calls.Wait()
	}
}

func readOnFollower(ctx context.Context, c *connection) {
	_, _ = fairlogv1.NewLogServiceClient(c.follower).Read(ctx, newRead(0, 1))
}

func openUnreadTails(ctx context.Context, c *connection) {
	for _, offset := range slices.Repeat([]uint64{0, 1}, 4) {
		_, _ = c.log.Tail(ctx, newTail(offset))
	}
	<-ctx.Done()
}

func tailAndAppend(ctx context.Context, c *connection) {
	if tail, err := c.log.Tail(ctx, newTail(initialEndOffset)); err == nil {
		go discardResponses(tail.Recv)
	}
	for ctx.Err() == nil {
		streamAppends(1, 100, client.NewKey, true)(ctx, c)
	}
}

func reconnect(ctx context.Context, _ *connection) {
	dialed := dialNode(leaderVariable)
	_, _ = fairlogv1.NewLogServiceClient(dialed).Append(ctx, newAppend(client.NewKey(), 1000))
	_ = dialed.Close()
}

func newSDKClient() *client.Client {
	sdk, err := client.New(context.Background(), client.Config{
		Endpoints: []string{os.Getenv(leaderVariable)}, Token: os.Getenv(tokenVariable), TLS: neighborTLS,
		Retry: client.RetryPolicy{IgnoreRetryAfter: true},
	})
	if err != nil {
		panic(err)
	}
	return sdk
}

func upload(ctx context.Context, _ *connection) {
	for sdk := newSDKClient(); ctx.Err() == nil; {
		_, _ = sdk.AppendRecord(metadata.NewOutgoingContext(ctx, nil), neighborTenant, payload[:4<<20])
	}
}

func repeatOneKey(ctx context.Context, _ *connection) {
	sdk, slots := newSDKClient(), make(chan struct{}, max(50000 / *connectionCount, 1))
	request := client.AppendRequest{Tenant: neighborTenant, Key: "key", Records: [][]byte{payload[:1000]}, ExpectedOffset: new(uint64)}
	for ctx.Err() == nil {
		slots <- struct{}{}
		sdk.AppendAsync(ctx, request, func(client.AppendResult, error) { <-slots })
	}
}

func callHTTP(method, record string) behavior {
	return func(ctx context.Context, c *connection) {
		prefix, suffix := `{"idempotencyKey":"`+client.NewKey()+`","records":["`, `"]}`
		request := newHTTPRequest(ctx, method, recordsPath)
		if record != "" {
			request.ContentLength = int64(len(prefix) + len(record) + len(suffix))
			request.Body = io.NopCloser(io.MultiReader(strings.NewReader(prefix), strings.NewReader(record), strings.NewReader(suffix)))
		}
		c.sendRequest(request)
	}
}

func newHTTPRequest(ctx context.Context, method, path string) *http.Request {
	request, err := http.NewRequestWithContext(ctx, method, formatURL(neighborTLS, os.Getenv(httpVariable), path), nil)
	if err != nil {
		panic(err)
	}
	request.Header.Set("Authorization", "Bearer "+os.Getenv(tokenVariable))
	return request
}

func (c *connection) sendRequest(request *http.Request) {
	if response, err := c.http.Do(request); err == nil {
		_, _ = io.Copy(io.Discard, response.Body)
		_ = response.Body.Close()
	}
}
