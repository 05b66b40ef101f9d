package server

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// One worker has sent most of its page when the call is aborted, and another is waiting to send.
func TestRevokedTailSendsNothingAfterAPartialMessage(t *testing.T) {
	const windowBytes = 64 << 10
	// An even count of either byte is a valid encoding of unknown fields, so a mixed message is valid at one of the sizes.
	fillBytes := map[string]byte{"alpha": 'p', "beta": 'x'}
	for _, dataBytes := range []int{3*windowBytes/2 + 1000, 3*windowBytes/2 + 1001} {
		t.Run(fmt.Sprint(dataBytes), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t)
			names := []string{"alpha", "beta"}
			for len(names) < 2*positionsPerWorker {
				names = append(names, f.createTenant(f.leader, fmt.Sprint("idle-", len(names))).Name)
			}
			for name, fillByte := range fillBytes {
				// The messages have equal sizes, so the result does not depend on which is first.
				body := record.EncodeBody(nil, [][]byte{bytes.Repeat([]byte{fillByte}, dataBytes-len(name))})
				stored := record.Append{RecordCount: 1, Body: body, BodyBytes: uint32(len(body))}
				f.runOnLoop(func() { f.cluster.logs[f.leader.metadata.GetTenantByName(name).Id] = []record.Append{stored} })
			}
			token, socket := f.createToken("", "read"), new(countingDialer)
			connection := f.connect(f.leader, grpc.WithContextDialer(socket.dial), grpc.WithStaticStreamWindowSize(windowBytes+1))
			tail := openTail(f.withToken(token.Token), fairlogv1.NewLogServiceClient(connection), names...)
			f.waitUntil("both pages are reserved, and the window is full", func() bool {
				return f.leader.getUsed(tenantlimit.ResponseBytes) > 3*dataBytes/2 && socket.receivedBytes.Load() > windowBytes
			})
			f.abortCallsOfToken(token.TokenId)
			f.waitUntilReleased()
			if response, err := tail.Recv(); err == nil {
				data := response.Records[0].Data
				t.Errorf("received a record with %d bytes of alpha and %d of beta, expected an error", bytes.Count(data, []byte("p")), bytes.Count(data, []byte("x")))
			}
		})
	}
}

func TestRevokedHTTPReadOfADroppedPageHasNoEnd(t *testing.T) {
	f := startFixture(t)
	f.storeRandomLog(100)
	token := f.createToken("", "read")
	adminToken := f.adminToken
	f.adminToken = token.Token
	receive := stalledReads["http"](f, f.leader)
	f.adminToken = adminToken
	release := f.takeResponseBytes(f.leader) // Otherwise a call that has not yet filled its socket reads the page again.
	f.abortCallsOfToken(token.TokenId)
	if _, err := receive(); !errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("error = %v, expected a body without its last chunk", err)
	}
	release()
	f.waitUntilReleased()
}

// abortCallsOfToken revokes a token, and skips callAbortDelay.
func (f *fixture) abortCallsOfToken(tokenID string) {
	must(f.leader.cluster.RevokeToken(f.admin, &fairlogv1.RevokeTokenRequest{TokenId: tokenID}))
	now := time.Now()
	f.leader.sweepConnections(now)
	f.leader.sweepConnections(now.Add(callAbortDelay))
}
