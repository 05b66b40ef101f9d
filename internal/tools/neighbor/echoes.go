package main

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

var largeText = strings.Repeat("x", 1_900_000)

// The behaviors of this file send input that precedes admission, or whose response they do not read.
func init() {
	maps.Copy(behaviors, map[string]behavior{
		"tokenless-headers":   repeatHeaders(sync.OnceValue(newManyFields)),
		"tokenless-refusals":  repeatHeaders(func() [][2]string { return [][2]string{{"content-type", strings.Repeat("\x80", 3900)}} }),
		"tokenless-redirects": sendHTTP(http.MethodGet, "//healthz", ""),
		"http2-window-sizes":  repeatHTTP2(writeWindowSizes),
		"tails-echoed": sendUnread(fairlogv1.LogService_Tail_FullMethodName, func() any {
			return &fairlogv1.TailRequest{Positions: []*fairlogv1.TailPosition{{Tenant: largeText}}}
		}),
		"reflection-echoed": sendUnread(grpc_reflection_v1.ServerReflection_ServerReflectionInfo_FullMethodName, func() any {
			return &grpc_reflection_v1.ServerReflectionRequest{Host: largeText, MessageRequest: new(grpc_reflection_v1.ServerReflectionRequest_ListServices)}
		}),
		"read-short-unread": sendUnread(fairlogv1.LogService_Read_FullMethodName, func() any { return newRead(manyRecordsOffset-1, 1<<20) }),
		"read-stream":       appendAndReadStream,
	})
}

func newManyFields() (fields [][2]string) {
	for index := range 440 {
		fields = append(fields, [2]string{fmt.Sprintf("%03d", index)})
	}
	return fields
}

// repeatHeaders sends calls without a token, with the given fields after the pseudo-headers.
func repeatHeaders(getFields func() [][2]string) behavior {
	return func(ctx context.Context, _ *connection) {
		withSocket(ctx, http2.ClientPreface, func(socket net.Conn) {
			var block bytes.Buffer
			framer, encoder := http2.NewFramer(socket, nil), hpack.NewEncoder(&block)
			fields := append([][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", "/"}, {":authority", "localhost"}}, getFields()...)
			for streamID, err := uint32(1), framer.WriteSettings(); err == nil; streamID += 2 {
				block.Reset()
				for _, field := range fields {
					_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
				}
				err = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true})
			}
		})
	}
}

func writeWindowSizes(framer *http2.Framer) error {
	settings := make([]http2.Setting, 16)
	for index := range settings {
		settings[index] = http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(index)}
	}
	return framer.WriteSettings(settings...)
}

// sendUnread starts a call of method, and never reads its response.
func sendUnread(method string, newRequest func() any) behavior {
	return func(ctx context.Context, c *connection) {
		isReflection := strings.HasPrefix(method, "/grpc.")
		if stream, err := c.leader.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: isReflection}, method); err == nil {
			_ = stream.SendMsg(newRequest())
		}
		time.Sleep(500 * time.Millisecond)
	}
}

func appendAndReadStream(ctx context.Context, c *connection) {
	_, _ = c.log.Append(ctx, &fairlogv1.AppendRequest{
		Tenant: neighborTenant, StreamIdempotencyKey: []byte(client.NewKey()), Records: [][]byte{payload[:6200]}, Streams: []string{"account"},
		Headers: map[string]string{"trace": largeText[:4000]},
	})
	_, _ = c.log.ReadStream(ctx, &fairlogv1.ReadStreamRequest{Tenant: neighborTenant, Stream: "account", Backward: true, MaxBytes: 16 << 20})
}
