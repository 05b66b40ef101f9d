package main

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net"
	"os"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/hollowmere/fairlog/internal/wire/framed"
)

// The behaviors of this file write the frames of a transport themselves, as another client library could.
func init() {
	maps.Copy(behaviors, map[string]behavior{
		"framed-pings":      repeatFramed(framed.Ping),
		"framed-empty":      repeatFramed(framed.Message),
		"http2-settings":    repeatHTTP2(func(framer *http2.Framer) error { return framer.WriteSettings() }),
		"http2-small-data":  repeatHTTP2(func(framer *http2.Framer) error { return framer.WriteData(1, false, payload[:1]) }),
		"http2-abandoned":   abandonConnection,
		"http2-zero-window": uploadWithoutWindow,
	})
}

// withSocket runs send on a new connection to the leader, and discards what the leader sends.
func withSocket(ctx context.Context, preface string, send func(net.Conn)) {
	socket, err := dialSocket(ctx, os.Getenv(leaderVariable))
	if err != nil {
		return
	}
	defer func() { _ = socket.Close() }()
	go func() { _, _ = io.Copy(io.Discard, socket) }()
	if _, err := io.WriteString(socket, preface); err == nil {
		send(socket)
	}
}

func writeRepeatedly(socket net.Conn, frame []byte) {
	frames := bytes.Repeat(frame, 4096)
	for err := error(nil); err == nil; {
		_, err = socket.Write(frames)
	}
}

func repeatFramed(kind framed.Kind) behavior {
	return func(ctx context.Context, _ *connection) {
		withSocket(ctx, framed.Preface, func(socket net.Conn) {
			_ = framed.NewConnection(socket).WriteFrame(framed.Open, []byte("Bearer "+os.Getenv(tokenVariable)))
			writeRepeatedly(socket, []byte{byte(kind), 0, 0, 0, 0})
		})
	}
}

func openHTTP2Stream(framer *http2.Framer, streamID uint32, method string) error {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "http"}, {":path", "/fairlog.v1.LogService/" + method}, {":authority", "localhost"},
		{"content-type", "application/grpc"}, {"authorization", "Bearer " + os.Getenv(tokenVariable)},
	} {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	return framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true})
}

// repeatHTTP2 opens an AppendStream as stream 1, and then repeats one frame.
func repeatHTTP2(writeFrame func(*http2.Framer) error) behavior {
	return func(ctx context.Context, _ *connection) {
		withSocket(ctx, http2.ClientPreface, func(socket net.Conn) {
			framer := http2.NewFramer(socket, nil)
			var frame bytes.Buffer
			if framer.WriteSettings() == nil && openHTTP2Stream(framer, 1, "AppendStream") == nil &&
				writeFrame(http2.NewFramer(&frame, nil)) == nil {
				writeRepeatedly(socket, frame.Bytes())
			}
		})
	}
}

// uploadWithoutWindow permits no response data, so that its invalid uploads cannot end, and sends 1 MiB on each.
func uploadWithoutWindow(ctx context.Context, _ *connection) {
	withSocket(ctx, http2.ClientPreface, func(socket net.Conn) {
		framer := http2.NewFramer(socket, nil)
		err := framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
		for streamID := uint32(1); err == nil; streamID += 2 {
			err = openHTTP2Stream(framer, streamID, "Upload")
			for index := 0; index < 64 && err == nil; index++ {
				err = framer.WriteData(streamID, false, payload[:16<<10])
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
}

// abandonConnection closes a connection while its first call may still wait for processor time.
func abandonConnection(ctx context.Context, _ *connection) {
	withSocket(ctx, http2.ClientPreface, func(socket net.Conn) {
		if framer := http2.NewFramer(socket, nil); framer.WriteSettings() == nil && openHTTP2Stream(framer, 1, "Read") == nil {
			time.Sleep(250 * time.Millisecond)
		}
	})
}
