package server

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/http2"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

func TestInvalidAppendsOfATokenForAllTenantsAreCharged(t *testing.T) {
	f := startFixture(t)
	stream, account := must(f.leader.log.AppendStream(f.admin)), f.leader.limiter.GetUnattributedAccount()
	for range 2000 {
		f.expectFailure("an invalid name", sendBatch(stream, newAppend("", "key", "x"))[0].Failure, fairlogv1.Outcome_NOT_STORED, fairlogv1.Reason_INVALID_ARGUMENT)
	}
	if actual := account.GetTotalWork(); actual == 0 {
		t.Errorf("charged work = %v, expected more than 0", actual)
	}
}

// The reads and frames of its few messages are within maxFreeWork, so only the appends themselves exceed it.
func TestBatchedInvalidAppendsOfATokenForAllTenantsWait(t *testing.T) {
	f := startFixture(t)
	stream, account := must(f.leader.log.AppendStream(f.admin)), f.leader.limiter.GetUnattributedAccount()
	account.ChargeWork(time.Hour)
	batch := &fairlogv1.AppendBatch{Appends: slices.Repeat([]*fairlogv1.AppendRequest{newAppend("", "key", "x")}, 500)}
	go func() {
		for range 40 {
			_ = stream.Send(batch)
			for resultCount := 0; resultCount < len(batch.Appends); {
				response, err := stream.Recv()
				if err != nil {
					return
				}
				resultCount += len(response.Results)
			}
		}
	}()
	f.waitUntil("the connection waits", func() bool { return f.leader.limiter.GetDelayedCount() == 1 })
}

func TestFramesOfATokenForAllTenantsAreCharged(t *testing.T) {
	f := startFixture(t)
	c := f.dialWithoutWindow()
	c.token = f.adminToken
	c.startCall(fairlogv1.LogService_AppendStream_FullMethodName, false)
	f.waitUntil("the call is admitted", func() bool { return f.leader.limiter.GetAccount(0).GetHolder(tenantlimit.Calls).GetUsed() == 1 })
	var frame bytes.Buffer
	must(0, http2.NewFramer(&frame, nil).WriteWindowUpdate(0, 1))
	must(c.socket.Write(bytes.Repeat(frame.Bytes(), int(4*maxFreeWork/tenantlimit.FrameWork))))
	f.waitUntil("the frames are charged", func() bool { return f.leader.limiter.GetUnattributedAccount().GetTotalWork() > 0 })
}

func TestValidRequestsOfATokenForAllTenantsAreNotPaced(t *testing.T) {
	f := startFixture(t)
	stream := must(f.leader.log.AppendStream(f.admin))
	for index := range 2000 {
		sendBatch(stream, newAppend([]string{"alpha", "beta"}[index%2], fmt.Sprint("streamed-", index), "x"))
	}
	for index := range 1500 {
		must(f.leader.log.Append(f.admin, newAppend("alpha", fmt.Sprint("unary-", index), "x")))
	}
	if actual := f.leader.limiter.GetUnattributedAccount().GetTotalWork(); actual != 0 {
		t.Errorf("work for which the connection could wait = %v, expected 0", actual)
	}
}

// Each valid request follows frames that are within its allowance.
func TestFramesBetweenValidRequestsOfATokenForAllTenantsAreCharged(t *testing.T) {
	const requestCount, frameWork = 300, messageAllowance - tenantlimit.SocketReadWork
	for _, method := range []string{"Append", "AppendStream"} {
		t.Run(method, func(t *testing.T) {
			f := startFixture(t)
			stream := must(f.leader.log.AppendStream(f.admin))
			sendBatch(stream, newAppend("alpha", "first", "x"))
			tenant, unattributed := f.getLeaderAccount("alpha"), f.leader.limiter.GetUnattributedAccount()
			work := frameWork
			if method == "Append" {
				work = 3 * tenantlimit.CallWork
			}
			connections := slices.DeleteFunc(f.leader.connections.listConnections(), func(c *connection) bool { return c.unattributed.payer.Load() == nil })
			for index := range requestCount {
				for _, c := range connections {
					c.chargeWork(f.leader.limiter.GetAccount(0), work)
				}
				if request := newAppend("alpha", fmt.Sprint("key-", index), "x"); method == "Append" {
					must(f.leader.log.Append(f.admin, request))
				} else {
					sendBatch(stream, request)
				}
			}
			if actual := tenant.GetTotalWork(); actual < requestCount*work {
				t.Errorf("the tenant's work = %v beside %v unattributed, expected at least %v", actual, unattributed.GetTotalWork(), requestCount*work)
			}
		})
	}
}

// The refused requests of a tenant in debt cost it no wait, so they must not pay for frames.
func TestRequestsOfATenantFarInDebtPayForNoFrames(t *testing.T) {
	f := startFixture(t)
	tenant, payer := f.getLeaderAccount("alpha"), f.leader.limiter.GetUnattributedAccount()
	tenant.ChargeWork(24 * time.Hour)
	var meter unattributedMeter
	meter.payer.Store(payer)
	for range 100 {
		meter.addWork(3 * tenantlimit.CallWork)
		meter.attributeWork(tenant, callAllowance)
	}
	meter.awaitExcess(t.Context().Done())
	if actual, expected := payer.GetTotalWork(), 300*tenantlimit.CallWork-maxFreeWork; actual != expected {
		t.Errorf("unattributed work = %v, expected %v", actual, expected)
	}
}
