package server

import (
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/wire/framed"
)

func (f *fixture) dialFramed(token string) *framed.Connection {
	return f.sendOpenFrame(must(net.Dial("tcp", f.leader.grpcAddress)), token)
}

func (f *fixture) sendOpenFrame(connection net.Conn, token string) *framed.Connection {
	socket := framed.NewConnection(connection)
	f.Cleanup(func() { _ = socket.Close() })
	must(0, socket.SetDeadline(time.Now().Add(testTimeout)))
	must(io.WriteString(socket, framed.Preface))
	must(0, socket.WriteFrame(framed.Open, []byte("Bearer "+token)))
	return socket
}

func (f *fixture) readFrame(socket *framed.Connection, expectedKind framed.Kind) []byte {
	f.Helper()
	kind, sizeBytes, err := socket.ReadHeader()
	for err == nil && kind == framed.Ping && expectedKind != framed.Ping { // See progressInterval.
		kind, sizeBytes, err = socket.ReadHeader()
	}
	if err != nil || kind != expectedKind {
		f.Fatalf("frame kind = %d with error %v, expected %d", kind, err, expectedKind)
	}
	return must(socket.AppendPayload(nil, sizeBytes))
}

func (f *fixture) expectEnd(description string, socket *framed.Connection, reason fairlogv1.Reason) {
	f.Helper()
	failure := new(fairlogv1.Failure)
	must(0, failure.UnmarshalVT(f.readFrame(socket, framed.End)))
	f.expectFailure(description, failure, fairlogv1.Outcome_NOT_STORED, reason)
}

func (f *fixture) newSDKClient(policy client.RetryPolicy) *client.Client {
	created := must(client.New(f.Context(), client.Config{Endpoints: []string{f.leader.grpcAddress}, Token: f.adminToken, Retry: policy}))
	f.Cleanup(func() { _ = created.Close() })
	return created
}

func TestFramedStreamChecksTokenScopeAndTenant(t *testing.T) {
	f := startFixture(t)
	f.expectEnd("no token", f.dialFramed(""), fairlogv1.Reason_UNAUTHENTICATED)
	f.expectEnd("a reader's token", f.dialFramed(f.createToken("alpha", "read").Token), denied)

	token := f.createToken("alpha", "append")
	socket := f.dialFramed(token.Token)
	f.readFrame(socket, framed.Open)
	must(0, socket.WriteFrame(framed.Message, must(repeatAppend(newAppend("beta", "key", "x"), 1).MarshalVT())))
	results := new(fairlogv1.AppendResultBatch)
	must(0, results.UnmarshalVT(f.readFrame(socket, framed.Message)))
	f.expectFailure("another tenant", results.Results[0].Failure, fairlogv1.Outcome_NOT_STORED, denied)
	must(f.leader.cluster.RevokeToken(f.admin, &fairlogv1.RevokeTokenRequest{TokenId: token.TokenId}))
	f.expectEnd("a revoked token", socket, fairlogv1.Reason_UNAUTHENTICATED)
}

func TestMalformedFrameEndsItsStream(t *testing.T) {
	f := startFixture(t)
	for description, data := range map[string]string{
		"unknown kind":    "\x09\x00\x00\x00\x00",
		"4 GiB message":   "\x02\xff\xff\xff\xff",
		"ping with data":  "\x04\x00\x00\x00\x01x",
		"truncated field": "\x02\x00\x00\x00\x02\x0a\x7f",
	} {
		socket := f.dialFramed(f.adminToken)
		f.readFrame(socket, framed.Open)
		must(io.Copy(socket, strings.NewReader(data)))
		f.expectEnd(description, socket, fairlogv1.Reason_INVALID_ARGUMENT)
	}
	f.waitUntilReleased()
}

func TestShutdownAnswersTheAppendsOfAFramedStream(t *testing.T) {
	f := startFixture(t)
	held, finished := make(chan *nodeapi.Append, 1), make(chan error, 1)
	f.setIntercept(func(_ uint32, request *nodeapi.Append) bool {
		held <- request
		return true
	})
	sdk := f.newSDKClient(client.RetryPolicy{Attempts: 1, Timeout: testTimeout})
	go func() { finished <- getError(sdk.AppendRecord(t.Context(), "alpha", nil)) }()
	request := <-held
	time.AfterFunc(100*time.Millisecond, func() {
		f.loop.Post(func() { request.Sink.CompleteAppend(request, nodeapi.AppendResult{RecordCount: 1}) })
	})
	f.leader.Shutdown(f.admin)
	if err := errors.Join(<-finished, f.admin.Err()); err != nil {
		t.Errorf("error of the append or the shutdown = %v, expected nil", err)
	}
}

func TestSDKReplacesAFramedStreamThatIsNoLongerRead(t *testing.T) {
	f := startFixture(t)
	indebted := f.leader.limiter.GetAccount(999)
	indebted.ChargeWork(1000 * time.Hour)
	f.setIntercept(func(_ uint32, request *nodeapi.Append) bool {
		f.cluster.intercept = nil
		request.Sink.(*streamAppend).stream.caller.connection.payer.Store(indebted)
		return false
	})
	sdk := f.newSDKClient(client.RetryPolicy{Timeout: testTimeout})
	for range 2 {
		must(sdk.AppendRecord(t.Context(), "alpha", nil))
	}
	if actual := f.leader.getUsed(tenantlimit.Calls); actual < 2 {
		t.Errorf("the node has %d calls, expected the silent stream and its replacement", actual)
	}
}
