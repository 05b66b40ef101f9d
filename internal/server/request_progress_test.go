package server

import (
	"context"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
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
