package client_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

// slowListener accepts connections that queue what the node writes, and deliver it after latency, at most 4 KiB every 10 ms.
type slowListener struct {
	net.Listener
	ctx     context.Context
	latency time.Duration
}

type segment struct {
	data      []byte
	writeTime time.Time
}

type slowConnection struct {
	net.Conn
	segments chan segment
}

func (l slowListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	segments := make(chan segment, 1<<12)
	go func() {
		for {
			select {
			case next := <-segments:
				time.Sleep(time.Until(next.writeTime.Add(l.latency)))
				_, _ = connection.Write(next.data) // The node's read reports a closed connection.
				time.Sleep(10 * time.Millisecond)
			case <-l.ctx.Done():
				return
			}
		}
	}()
	return slowConnection{connection, segments}, nil
}

func (c slowConnection) Write(data []byte) (int, error) {
	for part := range slices.Chunk(bytes.Clone(data), 4<<10) {
		c.segments <- segment{part, time.Now()}
	}
	return len(data), nil
}

// The transfer outlasts both SilenceTimeout and the default timeout of an attempt.
func TestLargeAppendIsDeliveredOverASlowLink(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"Read", "Tail"} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			leader := cluster.nodes[1]
			listener := listenLocally(t, "127.0.0.1:0")
			leader.address = listener.Addr().String()
			leader.startServer(slowListener{Listener: listener, ctx: t.Context()})
			cluster.storeRecord("a", "large", make([]byte, 2200<<10))
			c := cluster.newClient(client.Config{SilenceTimeout: 3 * time.Second})
			if method == "Tail" {
				requireEqual(t, "key", tailFirstKey(t, c, "a", client.Position{}), "large")
				return
			}
			page, err := c.Read(newContext(t), client.ReadRequest{Tenant: "a"})
			requireNoError(t, err)
			requireEqual(t, "record count", len(page.Records), 1)
		})
	}
}

func TestTailFollowsMoreTenantsAtANodeThanOneStreamPermits(t *testing.T) {
	cluster := startCluster(t)
	offsets := map[string]uint64{}
	for index := range fairlogv1.MaxTailPositions + 1 {
		name := fmt.Sprint("tenant-", index)
		cluster.createTenant(name, 1)
		offsets[name] = 0
	}
	go func() {
		_ = cluster.awaitState(t.Context(), func() bool { return cluster.eventCounts["tailed tenants"] == len(offsets) })
		cluster.storeRecord("tenant-0", "key", nil)
	}()
	err := cluster.newClient(client.Config{SilenceTimeout: time.Minute}).Tail(newContext(t), client.TailRequest{Offsets: offsets}, func(batch client.TailBatch) error {
		if batch.Err != nil {
			return batch.Err
		}
		return errTailDone
	})
	requireEqual(t, "error of Tail", err, errTailDone)
}

func TestStartedTailWaitsForATenantWithoutALeader(t *testing.T) {
	cluster := startCluster(t)
	cluster.setLeader(1, 0)
	cluster.storeRecord("a", "late", nil)
	cluster.storeRecord("b", "early", nil)
	const totalTimeout = time.Second
	c := cluster.newClient(client.Config{Retry: client.RetryPolicy{TotalTimeout: totalTimeout}})
	_, err := c.Read(newContext(t), client.ReadRequest{Tenant: "b", Retry: &oneAttempt})
	requireNoError(t, err)
	err = c.Tail(newContext(t), client.TailRequest{Offsets: map[string]uint64{"a": 0, "b": 0}}, func(batch client.TailBatch) error {
		if batch.Tenant == "a" {
			return errTailDone
		}
		time.AfterFunc(2*totalTimeout, func() { cluster.setLeader(1, 1) })
		return batch.Err
	})
	requireEqual(t, "error of Tail", err, errTailDone)
}

// As on a node, the page that the client does not receive holds the memory that the read needs.
func TestReadFromATailHandlerIsNotBlockedByTheNextPage(t *testing.T) {
	cluster, ctx := startCluster(t), newContext(t)
	for index := range 3 * mockPageRecords {
		cluster.storeRecord("a", fmt.Sprint(index), nil)
	}
	cluster.setUnaryHook(func(ctx context.Context, _ uint32, request any) error {
		if _, isRead := request.(*fairlogv1.ReadRequest); !isRead {
			return nil
		}
		return cluster.awaitState(ctx, func() bool { return cluster.eventCounts["open tails of node 1"] == 0 })
	})
	c, nextOffset := cluster.newClient(client.Config{}), uint64(0)
	err := c.Tail(ctx, client.TailRequest{Offsets: map[string]uint64{"a": 0}}, func(batch client.TailBatch) error {
		requireNoError(t, batch.Err)
		requireEqual(t, "first offset", batch.Records[0].Offset, nextOffset)
		if nextOffset = batch.NextOffset; nextOffset == 3*mockPageRecords {
			return errTailDone
		} else if nextOffset > mockPageRecords {
			return nil
		}
		_, err := c.Read(ctx, client.ReadRequest{Tenant: "a"})
		return err
	})
	requireEqual(t, "error of Tail", err, errTailDone)
}

func TestTailHandlerCanWaitForAReadOfItsPreviousCall(t *testing.T) {
	cluster, ctx := startCluster(t), newContext(t)
	for index := range 3 * mockPageRecords {
		cluster.storeRecord("a", fmt.Sprint(index), nil)
	}
	cluster.setUnaryHook(func(ctx context.Context, _ uint32, request any) error {
		if _, isRead := request.(*fairlogv1.ReadRequest); !isRead {
			return nil
		}
		cluster.update(func() { cluster.eventCounts["reads"]++ })
		return cluster.awaitState(ctx, func() bool { return cluster.eventCounts["open tails of node 1"] == 0 })
	})
	c, readErrors := cluster.newClient(client.Config{}), make(chan error, 1)
	err := c.Tail(ctx, client.TailRequest{Offsets: map[string]uint64{"a": 0}}, func(batch client.TailBatch) error {
		if batch.NextOffset > mockPageRecords {
			return cmp.Or(<-readErrors, errTailDone)
		}
		go func() {
			_, err := c.Read(ctx, client.ReadRequest{Tenant: "a"})
			readErrors <- err
		}()
		return cluster.awaitState(ctx, func() bool { return cluster.eventCounts["reads"] > 0 })
	})
	requireEqual(t, "error of Tail", err, errTailDone)
}

func TestReadThatPrecedesATailStreamDoesNotSuspendIt(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), newContext(t)
	for index := range 3 * mockPageRecords {
		cluster.storeRecord("a", fmt.Sprint(index), nil)
	}
	cluster.setUnaryHook(func(ctx context.Context, _ uint32, request any) error {
		if _, isRead := request.(*fairlogv1.ReadRequest); isRead {
			cluster.update(func() { cluster.eventCounts["reads"]++ })
			<-ctx.Done()
		}
		return nil
	})
	c := cluster.newClient(client.Config{SilenceTimeout: 2 * time.Second})
	go func() { _, _ = c.Read(ctx, client.ReadRequest{Tenant: "a"}) }()
	cluster.waitUntil("the read arrives", func() bool { return cluster.eventCounts["reads"] > 0 })
	err := c.Tail(ctx, client.TailRequest{Offsets: map[string]uint64{"a": 0}}, func(client.TailBatch) error {
		cluster.waitUntil("the read's second attempt", func() bool { return cluster.eventCounts["reads"] > 1 })
		requireEqual(t, "open tails", cluster.getEventCount("open tails of node 1"), 1)
		return errTailDone
	})
	requireEqual(t, "error of Tail", err, errTailDone)
}

func TestCallsContinueWithARotatedToken(t *testing.T) {
	cluster, ctx := startCluster(t), newContext(t)
	var rotationCount atomic.Int32
	c := cluster.newClient(client.Config{Retry: oneAttempt, GetToken: func() string { return cluster.issueToken(rotationCount.Load()) }})
	revoked := refuseWith(fairlogv1.Reason_UNAUTHENTICATED, 0)
	cluster.setUnaryHook(func(ctx context.Context, _ uint32, _ any) error {
		if getToken(ctx) == cluster.issueToken(0) {
			rotationCount.CompareAndSwap(0, 1)
			return newStatusError(revoked.failure)
		}
		return nil
	})
	requireNoError(t, c.LoadRoutes(ctx, "a"))

	cluster.setIntercept(func(*fairlogv1.AppendRequest) fault {
		if rotationCount.CompareAndSwap(1, 2) {
			return revoked
		}
		return fault{}
	})
	request := newRequest("a", "bulk")
	request.Bulk = true
	_, err := c.Append(ctx, request)
	requireNoError(t, err)
}

// A node ends a stream with UNAVAILABLE while it saves the revocation of the stream's token, and when it stops.
func TestUnansweredAppendHasTheOutcomeOfItsStreamsFailure(t *testing.T) {
	for _, failure := range []*fairlogv1.Failure{
		fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "injected"),
		fairlogv1.NewUnknown(fairlogv1.Reason_UNAVAILABLE, "injected"),
	} {
		cluster := startCluster(t)
		var hasEnded atomic.Bool
		cluster.setIntercept(func(*fairlogv1.AppendRequest) fault {
			if hasEnded.Swap(true) {
				return fault{}
			}
			return fault{skipStore: true, failure: failure, streamStatus: newStatusError(failure)}
		})
		_, err := cluster.newClient(client.Config{Retry: oneAttempt}).Append(newContext(t), newRequest("a", "key"))
		if failure.Outcome == fairlogv1.Outcome_NOT_STORED {
			requireNoError(t, err)
		} else {
			requireFailure(t, err, client.ErrOutcomeUnknown, fairlogv1.Reason_CONNECTION_LOST)
		}
	}
}

func TestUnsentUploadFollowsANewLeaderInItsLastAttempt(t *testing.T) {
	cluster := startCluster(t)
	c, request := cluster.newClient(client.Config{Retry: oneAttempt}), newRequest("a", "before")
	request.Bulk = true
	_, err := c.Append(newContext(t), request)
	requireNoError(t, err)
	cluster.nodes[1].server.GracefulStop()
	cluster.setLeader(1, 2)
	request.Key = "after"
	_, err = c.Append(newContext(t), request)
	requireNoError(t, err)
}

func TestWriterSetsFirstSentTimeAtTheFirstSend(t *testing.T) {
	cluster, ctx := startCluster(t), newContext(t)
	cluster.setLeader(1, 0)
	writer := cluster.newClient(client.Config{}).NewWriter("a", client.WriterOptions{})
	writer.AppendAsync(ctx, newRequest("a", "key"), nil)
	electionTime := time.Now()
	cluster.setLeader(1, 1)
	requireNoError(t, writer.Flush(ctx))
	if actual := cluster.getRequests()[0].FirstSentTime.AsTime(); actual.Before(electionTime) {
		t.Errorf("first_sent_time = %v, expected %v or later", actual, electionTime)
	}
}

func TestFirstSentTimeDefaultsToTheTimeOfAUUIDKey(t *testing.T) {
	cluster, ctx := startCluster(t), newContext(t)
	c, request := cluster.newClient(client.Config{}), newRequest("a", "019b76da-a800-7000-8000-000000000000")
	_, err := c.Append(ctx, request)
	requireNoError(t, err)
	_, err = c.NewWriter("a", client.WriterOptions{}).Append(ctx, request)
	requireNoError(t, err)
	for _, sent := range cluster.getRequests() {
		requireEqual(t, "first_sent_time", sent.FirstSentTime.AsTime(), time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC))
	}
}

func TestAppendStreamIsReopenedForATokenOfAnotherTenant(t *testing.T) {
	for _, reason := range []fairlogv1.Reason{fairlogv1.Reason_TENANT_NOT_FOUND, fairlogv1.Reason_PERMISSION_DENIED} {
		cluster := startCluster(t)
		var rotationCount atomic.Int32
		c := cluster.newClient(client.Config{GetToken: func() string { return cluster.issueToken(rotationCount.Load()) }})
		requireAppend(t, c, "a", "before")
		streamCount := cluster.getEventCount("AppendStream")
		cluster.setIntercept(func(*fairlogv1.AppendRequest) fault {
			if cluster.eventCounts["AppendStream"] == streamCount {
				return refuseWith(reason, 0)
			}
			return fault{}
		})
		rotationCount.Add(1)
		requireAppend(t, c, "a", "after")
	}
}

func TestRefusalIsFinalAlthoughEachTokenIsNew(t *testing.T) {
	cluster := startCluster(t)
	var rotationCount atomic.Int32
	c := cluster.newClient(client.Config{GetToken: func() string { return cluster.issueToken(rotationCount.Add(1)) }})
	for _, isBulk := range []bool{false, true} {
		for _, reason := range []fairlogv1.Reason{fairlogv1.Reason_UNAUTHENTICATED, fairlogv1.Reason_PERMISSION_DENIED} {
			cluster.setIntercept(func(*fairlogv1.AppendRequest) fault { return refuseWith(reason, 0) })
			request := newRequest("a", "key")
			request.Bulk = isBulk
			_, err := c.Append(newContext(t), request)
			requireFailure(t, err, client.ErrNotStored, reason)
		}
	}
}

func TestUploadSucceedsAtARoundTripAboveHalfOfSilenceTimeout(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	leader, listener := cluster.nodes[1], listenLocally(t, "127.0.0.1:0")
	leader.address = listener.Addr().String()
	leader.startServer(slowListener{Listener: listener, ctx: t.Context(), latency: 300 * time.Millisecond})
	request := client.AppendRequest{Tenant: "a", Records: [][]byte{make([]byte, 4*fairlogv1.MaxChunkBytes)}}
	_, err := cluster.newClient(client.Config{}).Append(newContext(t), request)
	requireNoError(t, err)
}

func TestTokenFromAFileIsTrimmedOrRefused(t *testing.T) {
	cluster := startCluster(t)
	for _, token := range []string{mockToken + "\n", "\ufeff" + mockToken + " \r\n"} {
		requireAppend(t, cluster.newClient(client.Config{Token: token, Retry: oneAttempt}), "a", client.NewKey())
	}
	_, err := cluster.newClient(client.Config{Token: "\xff\xfet\x00", Retry: oneAttempt}).Append(newContext(t), newRequest("a", "key"))
	requireFailure(t, err, client.ErrNotStored, fairlogv1.Reason_UNAUTHENTICATED)
}

func TestTimeoutDuringARetryNamesTheEarlierRefusal(t *testing.T) {
	cluster := startCluster(t)
	ctx, cancel := context.WithCancel(newContext(t))
	defer cancel()
	var hasRefused atomic.Bool
	cluster.update(func() {
		cluster.unaryHook = func(callContext context.Context, _ uint32, request any) error {
			if _, isList := request.(*fairlogv1.ListTenantsRequest); !isList {
				return nil
			}
			if !hasRefused.Swap(true) {
				return newStatusError(fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "the token is suspended"))
			}
			cancel()
			<-callContext.Done()
			return callContext.Err()
		}
	})
	_, err := cluster.newClient(client.Config{}).Cluster().ListTenants(ctx, &fairlogv1.ListTenantsRequest{})
	if !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "the token is suspended") {
		t.Errorf("error = %v, expected the cancellation and the refusal", err)
	}
}
