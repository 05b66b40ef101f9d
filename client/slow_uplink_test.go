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
	"github.com/hollowmere/fairlog/internal/wire/grpccodec"
)

// slowUplink accepts messages at once, like a socket's buffer, and forwards five a second.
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

func (s slowUplink) forwardMessages(ctx context.Context) {
	for {
		select {
		case batch := <-s.messages:
			time.Sleep(200 * time.Millisecond)
			_ = s.ClientStream.SendMsg(batch)
		case <-ctx.Done():
			return
		}
	}
}

func TestAppendsInTransitAreNotResentAfterTheirAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const appendCount = 60 // They need 12 s, and an attempt has 5 s.
		m, config := startMemoryCluster(t)
		config.DialOptions = append(config.DialOptions, grpc.WithStreamInterceptor(func(
			ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
		) (grpc.ClientStream, error) {
			stream, err := open(ctx, description, connection, method, options...)
			uplink := slowUplink{stream, make(chan *fairlogv1.AppendBatch, 1000)}
			go uplink.forwardMessages(ctx)
			return uplink, err
		}))
		writer := m.newClient(config).NewWriter("a", client.WriterOptions{})
		for index := range appendCount {
			writer.AppendAsync(t.Context(), newRequest("a", fmt.Sprint(index)), nil)
			time.Sleep(10 * time.Millisecond)
		}
		requireNoError(t, writer.Close(t.Context()))
		requireEqual(t, "number of sends", len(m.getRequests()), appendCount)
	})
}
