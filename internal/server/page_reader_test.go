package server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"testing"
	"weak"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/platform/fairpool"
	"github.com/hollowmere/fairlog/internal/platform/memorylimit"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// stalledRead starts a read of alpha's whole log from offset 1, and returns what receives its records.
type stalledRead func(f *fixture, node *testNode) (receive func() ([]*fairlogv1.Record, error))

var stalledReads = map[string]stalledRead{
	"unary": func(f *fixture, node *testNode) func() ([]*fairlogv1.Record, error) {
		call := must(f.connect(node).NewStream(f.admin, &grpc.StreamDesc{}, fairlogv1.LogService_Read_FullMethodName))
		must(0, call.SendMsg(&fairlogv1.ReadRequest{Tenant: "alpha", Offset: 1, MaxBytes: maxReadBytes}))
		return func() ([]*fairlogv1.Record, error) {
			response := new(fairlogv1.ReadResponse)
			err := call.RecvMsg(response)
			return response.Records, err
		}
	},
	"tail": func(f *fixture, node *testNode) func() ([]*fairlogv1.Record, error) {
		request := &fairlogv1.TailRequest{Positions: []*fairlogv1.TailPosition{{Tenant: "alpha", Offset: 1}}}
		tail := must(fairlogv1.NewLogServiceClient(f.connect(node)).Tail(f.admin, request))
		return func() ([]*fairlogv1.Record, error) {
			response, err := tail.Recv()
			return response.GetRecords(), err
		}
	},
	"http": func(f *fixture, node *testNode) func() ([]*fairlogv1.Record, error) {
		transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			socket := must(new(net.Dialer).DialContext(ctx, network, address))
			return socket, socket.(*net.TCPConn).SetReadBuffer(256 << 10)
		}}
		url := fmt.Sprintf("http://%s/v1/tenants/alpha/records?offset=1&max_bytes=%d", node.httpAddress, maxReadBytes)
		request := must(http.NewRequestWithContext(f.admin, http.MethodGet, url, nil))
		request.Header.Set("Authorization", "Bearer "+f.adminToken)
		stalled, err := transport.RoundTrip(request)
		must(0, err)
		return func() ([]*fairlogv1.Record, error) {
			defer func() { _ = stalled.Body.Close() }()
			response := new(fairlogv1.ReadResponse)
			body, err := io.ReadAll(stalled.Body)
			if err == nil {
				err = protojson.Unmarshal(body, response)
			}
			return response.Records, err
		}
	},
}

// storeRandomLog gives alpha an append of 6 MiB, and then smallCount of 20 KB. Each has several records and headers.
func (f *fixture) storeRandomLog(smallCount int) (appends []record.Append) {
	const recordCount = 4
	headers := record.EncodeHeaders(map[string]string{"a": "1", "b": "2", "c": "3", "d": "4"})
	for index := range 1 + smallCount {
		records, recordBytes := make([][]byte, recordCount), 5000
		if index == 0 {
			recordBytes = 6 << 20 / recordCount
		}
		for index := range records {
			records[index] = makeRandomBytes(recordBytes)
		}
		body := record.EncodeBody(nil, records)
		appends = append(appends, record.Append{
			FirstOffset: uint64(index * recordCount), RecordCount: recordCount, Key: fmt.Append(nil, index), Headers: headers, Body: body, BodyBytes: uint32(len(body)),
		})
	}
	f.runOnLoop(func() { f.cluster.logs[f.leader.metadata.GetTenantByName("alpha").Id] = appends })
	return appends
}

func (n *testNode) getResponsePool() *fairpool.Pool {
	return n.limiter.GetAnonymousAccount().GetHolder(tenantlimit.ResponseBytes).Pool
}

// takeResponseBytes waits until node has started to send alpha's page, and then until other holders have all of its memory.
func (f *fixture) takeResponseBytes(node *testNode) (release func()) {
	pool := node.getResponsePool()
	f.waitUntil("the page is reserved", func() bool { return pool.GetUsed() > 0 && node.getUsed(tenantlimit.ForwardedReads) == 0 })
	holders := []*fairpool.Holder{{Pool: pool}, {Pool: pool}}
	for _, holder := range holders {
		must(0, holder.Acquire(f.admin, pool.GetCapacity()/2))
	}
	return func() {
		for _, holder := range holders {
			holder.Release(holder.GetUsed())
		}
	}
}

func TestDroppedPageIsCompletedFromTheLog(t *testing.T) {
	for name, startRead := range stalledReads {
		for nodeName, selectNode := range tailNodeSelectors {
			t.Run(name+"/"+nodeName, func(t *testing.T) {
				t.Parallel()
				f := startFixture(t)
				node := selectNode(f)
				f.storeRandomLog(100)
				expected := must(f.leader.log.Read(f.admin, &fairlogv1.ReadRequest{Tenant: "alpha", Offset: 1, MaxBytes: maxReadBytes})).Records
				f.waitUntilReleased()
				receive := startRead(f, node)
				f.takeResponseBytes(node)()
				// With this reservation, the second read ends after the large append, and others follow it.
				other := &fairpool.Holder{Pool: node.getResponsePool()}
				must(0, other.Acquire(f.admin, other.Pool.GetCapacity()*3/5))
				actual, err := receive()
				if err != nil || len(actual) == 0 || !proto.Equal(&fairlogv1.ReadResponse{Records: actual}, &fairlogv1.ReadResponse{Records: expected[:len(actual)]}) {
					t.Errorf("received %d records with error %v, expected the first of the log's %d", len(actual), err, len(expected))
				}
			})
		}
	}
}

func TestDroppedPageFailsIfItsRecordsHaveChanged(t *testing.T) {
	for name, startRead := range stalledReads {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.storeRandomLog(100)
			receive := startRead(f, f.leader)
			release := f.takeResponseBytes(f.leader)
			f.storeRandomLog(100)
			release()
			if records, err := receive(); err == nil {
				t.Errorf("received %d records, expected an error", len(records))
			}
			f.waitUntilReleased()
		})
	}
}

func TestDroppedPageIsGarbage(t *testing.T) {
	for name, startRead := range stalledReads {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			body := weak.Make(&f.storeRandomLog(100)[0].Body[0])
			receive := startRead(f, f.leader)
			defer f.takeResponseBytes(f.leader)()
			f.runOnLoop(func() { clear(f.cluster.logs) })
			if runtime.GC(); body.Value() != nil {
				t.Error("the first append is reachable, expected no reference from the stalled call")
			}
			runtime.KeepAlive(receive)
		})
	}
}

// checkReadBesideStalledTails opens a tail of each of stalledNames, which does not read its append of 15 MiB until beta has read one.
func checkReadBesideStalledTails(f *fixture, stalledNames ...string) {
	data := makeRandomBytes(15 << 20)
	stored := record.Append{RecordCount: 1, Key: []byte("key"), Body: record.EncodeBody(nil, [][]byte{data})}
	stored.BodyBytes = uint32(len(stored.Body))
	f.runOnLoop(func() { f.cluster.logs[f.leader.metadata.GetTenantByName("beta").Id] = []record.Append{stored} })
	var tails []fairlogv1.LogService_TailClient
	for _, name := range stalledNames {
		if f.leader.metadata.GetTenantByName(name) == nil {
			f.createTenant(f.leader, name)
		}
		f.runOnLoop(func() { f.cluster.logs[f.leader.metadata.GetTenantByName(name).Id] = []record.Append{stored} })
		socket := new(countingDialer)
		tails = append(tails, openTail(f.admin, fairlogv1.NewLogServiceClient(f.connect(f.leader, grpc.WithContextDialer(socket.dial))), name))
		f.waitUntil("the node is sending the page", func() bool { return socket.receivedBytes.Load() > smallResponseBytes })
	}
	if _, err := f.leader.log.Read(f.admin, &fairlogv1.ReadRequest{Tenant: "beta"}); err != nil {
		f.Errorf("Read beside the stalled tails: %v", err)
	}
	for index, tail := range tails {
		if response, err := tail.Recv(); err != nil || !bytes.Equal(response.Records[0].Data, data) {
			f.Errorf("tail %d ended with error %v or has other data, expected its record", index, err)
		}
	}
}

func TestUnreadPagesOfFourTenantsLeaveRoomForALargeAppend(t *testing.T) {
	checkReadBesideStalledTails(startFixture(t), "first", "second", "third", "fourth")
}

func TestUnreadPagesLeaveRoomForAnotherOfTheirTenant(t *testing.T) {
	checkReadBesideStalledTails(startFixture(t), "beta", "beta")
}

func TestUnreadPageLeavesRoomForThatOfAnotherTenantAtTheSmallestLimit(t *testing.T) {
	checkReadBesideStalledTails(startFixture(t, func(options *Options) { options.Memory = memorylimit.NewPlan(memorylimit.MinBytes) }), "alpha")
}
