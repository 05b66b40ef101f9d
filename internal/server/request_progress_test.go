package server

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	grpcmetadata "google.golang.org/grpc/metadata"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/sdk"
	"github.com/hollowmere/fairlog/internal/wire/framed"
)

func TestFramedStreamSendsAPingWhileAMessageArrives(t *testing.T) {
	f := startFixture(t)
	socket := f.dialFramed(f.adminToken)
	f.readFrame(socket, framed.Open)
	must(socket.Write([]byte{byte(framed.Message), 0, 1, 0, 0})) // The header of 64 KiB.
	go func() {
		for err := error(nil); err == nil; time.Sleep(progressInterval) {
			_, err = socket.Write([]byte{0})
		}
	}()
	f.readFrame(socket, framed.Ping)
	f.readFrame(socket, framed.Ping)
}

// slowMessageSource has a message of sizeBytes, and takes progressInterval for each read of it.
type slowMessageSource struct{ sizeBytes int }

func (s slowMessageSource) readSize(int) (int, error) { return s.sizeBytes, nil }

func (slowMessageSource) appendBytes(buffer []byte, byteCount int) ([]byte, error) {
	time.Sleep(progressInterval)
	return append(buffer, make([]byte, byteCount)...), nil
}

func TestProgressIsReportedOnlyForAnIncompleteMessage(t *testing.T) {
	for sizeBytes, expected := range map[int]bool{progressPieceBytes: false, progressPieceBytes + 1: true} {
		reader := &progressReader{messageSource: slowMessageSource{sizeBytes}, stream: new(appendStream)}
		data := must(reader.appendBytes(nil, must(reader.readSize(maxRequestBytes))))
		if actual := reader.stream.isProgressDue.Load(); actual != expected || len(data) != sizeBytes {
			t.Errorf("isProgressDue = %t after %d bytes, expected %t after %d", actual, len(data), expected, sizeBytes)
		}
	}
}

// slowConnection takes progressInterval for each progressPieceBytes that it writes.
type slowConnection struct{ net.Conn }

func (c slowConnection) Write(data []byte) (int, error) {
	time.Sleep(progressInterval * time.Duration(len(data)) / progressPieceBytes)
	return c.Conn.Write(data)
}

func TestGRPCStreamReportsProgressOnlyOnRequest(t *testing.T) {
	for value, expectedResultCount := range map[string]int{"0": 1, "1": 0} {
		t.Run(value, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t)
			connection := f.connect(f.leader, grpc.WithWriteBufferSize(pieceBytes), grpc.WithContextDialer(func(_ context.Context, address string) (net.Conn, error) {
				socket, err := net.Dial("tcp", address)
				return slowConnection{socket}, err
			}))
			stream := must(fairlogv1.NewLogServiceClient(connection).AppendStream(grpcmetadata.AppendToOutgoingContext(f.admin, sdk.ReportProgressHeader, value)))
			must(0, stream.Send(&fairlogv1.AppendBatch{Appends: []*fairlogv1.AppendRequest{newAppend("alpha", "key", strings.Repeat("x", 60_000))}}))
			if actual := len(must(stream.Recv()).Results); actual != expectedResultCount {
				t.Errorf("the first response has %d results, expected %d", actual, expectedResultCount)
			}
		})
	}
}

func TestUploadRepeatsItsGrantWhileChunksArrive(t *testing.T) {
	f := startFixture(t)
	ctx, cancel := context.WithTimeout(f.admin, testTimeout)
	defer cancel()
	header := &fairlogv1.UploadHeader{Append: newAppend("alpha", "key"), RecordCount: 1, BodyBytes: 100}
	stream := must(f.leader.log.Upload(ctx))
	must(0, stream.Send(&fairlogv1.UploadRequest{Header: header}))
	expected := must(stream.Recv())
	time.Sleep(2 * grantRepeatInterval)
	must(0, stream.Send(&fairlogv1.UploadRequest{Chunk: []byte{99}}))
	if actual, err := stream.Recv(); actual.GetGrantedBytes() != expected.GrantedBytes {
		t.Errorf("response = %v with error %v, expected %v", actual, err, expected)
	}
}
