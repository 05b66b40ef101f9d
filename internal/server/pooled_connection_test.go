package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	grpcmetadata "google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/sdk"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// pooledConnection is a proxy's connection to the leader. The tenant "beta" has a Tail on it, and "alpha" causes the faults.
type pooledConnection struct {
	*fixture
	connection  *grpc.ClientConn
	log         fairlogv1.LogServiceClient
	alpha, beta context.Context
	alphaToken  *fairlogv1.CreateTokenResponse
	tail        fairlogv1.LogService_TailClient
}

func (f *fixture) openPooledConnection() *pooledConnection {
	var hasDialed atomic.Bool
	p := &pooledConnection{fixture: f, alphaToken: f.createToken("alpha", "append", "read"), beta: f.withTenantToken("beta")}
	p.connection = f.connect(f.leader, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		if hasDialed.Swap(true) {
			return nil, errors.New("the test permits one connection")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}))
	p.log, p.alpha = fairlogv1.NewLogServiceClient(p.connection), f.withToken(p.alphaToken.Token)
	p.tail = openTail(p.beta, p.log, "beta")
	must(p.tail.Header())
	must(p.log.Read(p.alpha, &fairlogv1.ReadRequest{Tenant: "alpha"}))
	return p
}

// openUnreadTail returns once the Tail of "alpha" waits for its client.
func (p *pooledConnection) openUnreadTail() fairlogv1.LogService_TailClient {
	must(p.leader.log.Append(p.admin, newAppend("alpha", "large", strings.Repeat("x", 1<<20))))
	unread := openTail(p.alpha, p.log, "alpha")
	p.waitUntil("the page is reserved", func() bool { return p.leader.getUsed(tenantlimit.ResponseBytes) > 0 })
	return unread
}

func (p *pooledConnection) sweepAlphaUntilItsCallsEnd(sweep func(*caller)) {
	p.waitUntil("the calls of alpha have ended", func() bool {
		p.leader.sweepMutex.Lock()
		defer p.leader.sweepMutex.Unlock()
		for _, source := range p.leader.connections.listConnections() {
			for _, c := range source.listCalls() {
				if c.TokenID == p.alphaToken.TokenId {
					sweep(c)
				}
			}
		}
		return p.getLeaderAccount("alpha").GetHolder(tenantlimit.Calls).GetUsed() == 0
	})
}

func TestFaultOfOneCallLeavesTheOtherCallsOfItsConnection(t *testing.T) {
	t.Parallel()
	for name, causeFault := range map[string]func(*pooledConnection){
		"another cluster without a token": func(p *pooledConnection) {
			ctx := grpcmetadata.AppendToOutgoingContext(p.withToken("invalid"), sdk.ClusterIDHeader, "0")
			p.expectRefusal("Read", getError(p.log.Read(ctx, new(fairlogv1.ReadRequest))), fairlogv1.Reason_UNAVAILABLE)
			time.Sleep(3 * misdirectedCloseDelay)
			must(p.log.Read(p.beta, &fairlogv1.ReadRequest{Tenant: "beta"}))
		},
		"another node": func(p *pooledConnection) {
			ctx := grpcmetadata.AppendToOutgoingContext(p.alpha, sdk.NodeIDHeader, "9")
			p.expectRefusal("Read", getError(p.log.Read(ctx, new(fairlogv1.ReadRequest))), fairlogv1.Reason_UNAVAILABLE)
			if !p.connection.WaitForStateChange(p.admin, connectivity.Ready) {
				p.Error("the client has kept the connection for new calls, expected a GOAWAY")
			}
			time.Sleep(2 * misdirectedCloseDelay)
		},
		"a revoked token that reads nothing": func(p *pooledConnection) {
			p.openUnreadTail()
			p.revokeToken(p.alphaToken)
			now := time.Now()
			p.sweepAlphaUntilItsCallsEnd(func(c *caller) {
				now = now.Add(time.Minute)
				p.leader.sweepCall(c, now)
			})
		},
		"a page that cannot be read again": func(p *pooledConnection) {
			unread, holder := p.openUnreadTail(), p.getLeaderAccount("beta").GetHolder(tenantlimit.ResponseBytes)
			p.runOnLoop(func() { p.cluster.logs[p.leader.metadata.GetTenantByName("alpha").Id][0].Key = []byte("changed") })
			filler, capacity := p.leader.limiter.GetAccount(0).GetHolder(tenantlimit.ResponseBytes), holder.Pool.GetCapacity()
			must(0, filler.Acquire(p.admin, capacity/2))
			must(0, holder.Acquire(p.admin, capacity/2)) // It waits until the page is dropped.
			filler.Release(capacity / 2)
			holder.Release(capacity / 2)
			if _, err := unread.Recv(); err == nil {
				p.Error("the Tail has received a changed page, expected an error")
			}
		},
		"data that nothing reads": func(p *pooledConnection) {
			account := p.getLeaderAccount("alpha")
			account.TryAcquire(tenantlimit.UnreadBytes, p.leader.getCapacity(tenantlimit.UnreadBytes)/2)
			account.ChargeWork(24 * time.Hour)
			p.expectRefusal("a read of beta", getError(p.log.Read(p.beta, new(fairlogv1.ReadRequest))), fairlogv1.Reason_INVALID_ARGUMENT)
			if _, err := p.log.Append(p.alpha, newAppend("alpha", "key", strings.Repeat("x", 1<<20))); err == nil || p.alpha.Err() != nil {
				p.Errorf("error of the append = %v, expected a reset", err)
			}
		},
		"calls without a token in debt": func(p *pooledConnection) {
			anonymous := p.leader.limiter.GetAnonymousAccount()
			anonymous.ChargeWork(24 * time.Hour)
			ctx := p.withToken("invalid")
			go func() { _, _ = p.log.Read(ctx, new(fairlogv1.ReadRequest)) }()
			must(p.log.AppendStream(ctx))
			p.waitUntil("both refusals wait", func() bool { return anonymous.GetHolder(tenantlimit.Calls).GetUsed() == 2 })
			must(p.log.Read(p.beta, &fairlogv1.ReadRequest{Tenant: "beta"}))
		},
		"canceled calls in debt": func(p *pooledConnection) {
			p.getLeaderAccount("alpha").ChargeWork(24 * time.Hour)
			initialWork := p.leader.limiter.GetUnattributedAccount().GetTotalWork()
			const callCount = 20
			p.waitUntil("the unattributed account has paid for the calls", func() bool {
				ctx, cancel := context.WithTimeout(p.alpha, 10*time.Millisecond)
				defer cancel()
				_, _ = p.log.Append(ctx, newAppend("alpha", "key", "x"))
				return p.leader.limiter.GetUnattributedAccount().GetTotalWork()-initialWork >= callCount*tenantlimit.CallWork
			})
			must(p.log.Read(p.beta, &fairlogv1.ReadRequest{Tenant: "beta"}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startFixture(t).openPooledConnection()
			causeFault(p)
			must(p.leader.log.Append(p.admin, newAppend("beta", "key", "x")))
			if response, err := p.tail.Recv(); len(response.GetRecords()) != 1 {
				t.Errorf("the other tenant's Tail has the response %v and the error %v, expected its record", response, err)
			}
		})
	}
}

func TestStreamPaysForItsDataOnAPooledConnection(t *testing.T) {
	const messageCount, recordBytes = 200, 60_000
	p := startFixture(t).openPooledConnection()
	stream := must(p.log.AppendStream(p.alpha))
	must(stream.Header())
	must(p.log.Read(p.beta, &fairlogv1.ReadRequest{Tenant: "beta"}))
	initialWork := p.getLeaderAccount("beta").GetTotalWork()
	for range messageCount {
		sendBatch(stream, newAppend("alpha", "key", strings.Repeat("x", recordBytes)))
	}
	if actual, limit := p.getLeaderAccount("beta").GetTotalWork()-initialWork, messageCount*recordBytes*tenantlimit.ByteWork/10; actual > limit {
		t.Errorf("work of the tenant with the last call = %v, expected at most %v", actual, limit)
	}
}

func TestConnectionThatAcceptsNoResetIsClosed(t *testing.T) {
	f := startFixture(t)
	c := f.dialWithoutReading()
	c.startCall(fairlogv1.ClusterService_GetRoutes_FullMethodName, true)
	connections := f.getLeaderAccount("alpha").GetHolder(tenantlimit.Connections)
	f.waitUntil("the call is admitted", func() bool { return connections.GetUsed() == 1 })
	f.waitUntil("the connection is closed", func() bool {
		f.leader.sweepConnections(time.Now().Add(2 * sendTimeout))
		return connections.GetUsed() == 0
	})
}

func TestCallsAboveASmallWindowNeedNoUnreadBytes(t *testing.T) {
	t.Parallel()
	const recordBytes = 1 << 20
	p := startFixture(t).openPooledConnection()
	account, record := p.getLeaderAccount("alpha"), strings.Repeat("x", recordBytes)

	// The library withholds the window of these bytes, because they are below a quarter of its own.
	stream := must(p.log.AppendStream(p.alpha))
	batch := make([]*fairlogv1.AppendRequest, 8)
	for index := range batch {
		batch[index] = newAppend("alpha", "point", record[:2*pieceBytes])
	}
	sendBatch(stream, batch...)

	holder := account.GetHolder(tenantlimit.UnreadBytes)
	must(0, holder.Acquire(p.admin, holder.Pool.GetCapacity()/2))
	for _, source := range p.leader.connections.listConnections() {
		if source.hasSeveralPayers.Load() {
			source.streams.Load().reduceWindows()
		}
	}
	must(p.log.Read(p.beta, &fairlogv1.ReadRequest{Tenant: "beta"})) // Its response follows the SETTINGS frame.
	must(p.log.Read(p.beta, &fairlogv1.ReadRequest{Tenant: "beta"}))
	for index := range 3 {
		if _, err := p.log.Append(p.alpha, newAppend("alpha", fmt.Sprint(index), record)); err != nil {
			t.Errorf("error of append %d = %v, expected none", index, err)
		}
		if failure := sendBatch(stream, batch...)[0].Failure; failure != nil {
			t.Errorf("failure of batch %d = %v, expected none", index, failure)
		}
	}
}

func TestCallInDebtStopsOnlyItsStreamAfterTheFirstOverflow(t *testing.T) {
	t.Parallel()
	p := startFixture(t).openPooledConnection()
	account, request := p.getLeaderAccount("alpha"), newAppend("alpha", "key", strings.Repeat("x", 1<<20))
	holder := account.GetHolder(tenantlimit.UnreadBytes)
	must(0, holder.Acquire(p.admin, holder.Pool.GetCapacity()/2))
	account.ChargeWork(24 * time.Hour)
	if _, err := p.log.Append(p.alpha, request); status.Code(err) != codes.Internal {
		t.Fatalf("error of the append with a large window = %v, expected a reset", err)
	}
	ctx, cancel := context.WithCancel(p.alpha)
	waiting := must(p.log.AppendStream(ctx))
	must(0, waiting.Send(&fairlogv1.AppendBatch{Appends: []*fairlogv1.AppendRequest{request}}))
	for range 20 {
		must(p.log.Read(p.beta, &fairlogv1.ReadRequest{Tenant: "beta"}))
	}
	cancel()
	if _, err := waiting.Recv(); status.Code(err) != codes.Canceled {
		t.Errorf("error of the next call = %v, expected that it waits until it is canceled", err)
	}
}
