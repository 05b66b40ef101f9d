package client_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
	"github.com/hollowmere/fairlog/internal/wire/grpccodec"
)

// slowUplink accepts messages at once, like a socket's buffer, and forwards one in each interval.
type slowUplink struct {
	grpc.ClientStream
	messages chan *fairlogv1.AppendBatch
}

func (s slowUplink) SendMsg(message any) error {
	encoded, err := grpccodec.Codec{}.Marshal(message)
	batch := new(fairlogv1.AppendBatch)
	if err == nil {
		err = proto.Unmarshal(encoded.Materialize(), batch)
	}
	s.messages <- batch
	return err
}

func (s slowUplink) forwardMessages(ctx context.Context, interval time.Duration) {
	for {
		select {
		case batch := <-s.messages:
			select {
			case <-time.After(interval):
				_ = s.ClientStream.SendMsg(batch)
			case <-ctx.Done():
			}
		case <-ctx.Done():
			return
		}
	}
}

func startBehindSlowUplink(t *testing.T, interval time.Duration) (*mockCluster, *client.Client) {
	m, config := startMemoryCluster(t)
	config.DialOptions = append(config.DialOptions, grpc.WithStreamInterceptor(func(
		ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := open(ctx, description, connection, method, options...)
		uplink := slowUplink{stream, make(chan *fairlogv1.AppendBatch, 1000)}
		go uplink.forwardMessages(ctx, interval)
		return uplink, err
	}))
	return m, m.newClient(config)
}

func TestAppendsInTransitAreNotResentAfterTheirAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const appendCount = 60 // They need 12 s, and an attempt has 5 s.
		m, c := startBehindSlowUplink(t, 200*time.Millisecond)
		writer := c.NewWriter("a", client.WriterOptions{})
		for index := range appendCount {
			writer.AppendAsync(t.Context(), newRequest("a", fmt.Sprint(index)), nil)
			time.Sleep(10 * time.Millisecond)
		}
		requireNoError(t, writer.Close(t.Context()))
		requireEqual(t, "number of sends", len(m.getRequests()), appendCount)
	})
}

// reportingUplink receives reportCount empty messages of results, one in each interval, before those of the node.
type reportingUplink struct {
	grpc.ClientStream
	reportCount int
	interval    time.Duration
}

func (r *reportingUplink) RecvMsg(message any) error {
	if r.reportCount == 0 {
		return r.ClientStream.RecvMsg(message)
	}
	r.reportCount--
	time.Sleep(r.interval)
	return grpccodec.Codec{}.Unmarshal(nil, message)
}

func TestMessageWithReportedProgressIsNotResentAfterItsAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, config := startMemoryCluster(t)
		config.DialOptions = append(config.DialOptions, grpc.WithStreamInterceptor(func(
			ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
		) (grpc.ClientStream, error) {
			stream, err := open(ctx, description, connection, method, options...)
			return &reportingUplink{stream, 6, 2 * time.Second}, err // They need 12 s, and an attempt has 5 s.
		}))
		_, err := m.newClient(config).Append(t.Context(), newRequest("a", "1"))
		requireNoError(t, err)
		requireEqual(t, "number of sends", len(m.getRequests()), 1)
	})
}

// The mock has no framed streams, and reports no progress, like a node behind a proxy that has not passed on any frame.
func TestMessageThatOutlastsItsAttemptIsStoredThroughAProxy(t *testing.T) {
	var sendCount int
	var err error
	synctest.Test(t, func(t *testing.T) {
		m, c := startBehindSlowUplink(t, 6*time.Second)
		_, err = c.Append(t.Context(), newRequest("a", "1"))
		sendCount = len(m.getRequests())
	})
	knownissue.ExpectFailure(t, "slow-uplink-livelock", err != nil || sendCount > 1, "the append ended with %v after %d sends, expected nil after 1", err, sendCount)
}
