package server

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/platform/fairpool"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

func TestReadReturnsShortPagesWhileOtherTenantsHoldAllResponseMemory(t *testing.T) {
	// A forwarded page of 1-byte records with headers takes many times its max_bytes.
	for _, recordBytes := range []int{1, 1000} {
		f := startFixture(t)
		const appendCount = 400
		for index := range appendCount {
			request := newAppend("beta", fmt.Sprint(index), strings.Repeat("x", recordBytes))
			request.Headers = map[string]string{"a": "b"}
			must(f.leader.log.Append(f.admin, request))
		}
		for _, node := range []*testNode{f.leader, f.follower} {
			pool := node.limiter.GetAccount(f.leader.metadata.GetTenantByName("beta").Id).GetHolder(tenantlimit.ResponseBytes).Pool
			for range 4 {
				stalled := &fairpool.Holder{Pool: pool}
				must(0, stalled.Acquire(f.admin, pool.GetCapacity()/4))
				t.Cleanup(func() { stalled.Release(pool.GetCapacity() / 4) })
			}
			for offset := uint64(0); offset < appendCount; {
				response, err := node.log.Read(f.admin, &fairlogv1.ReadRequest{Tenant: "beta", Offset: offset})
				if err != nil || len(response.Records) == 0 || response.Records[0].Offset != offset {
					t.Fatalf("Read at node %d = %d records, %v, expected records from offset %d", node.options.NodeID, len(response.GetRecords()), err, offset)
				}
				offset += uint64(len(response.Records))
			}
		}
	}
}

func TestUnreadPagesOfSmallAppendsLeaveRoomForALargeAppend(t *testing.T) {
	f := startFixture(t)
	f.leader.connections.retainsPages.Store(true)
	ctx, cancel := context.WithCancel(f.admin)
	defer cancel()
	body, appends := record.EncodeBody(nil, [][]byte{make([]byte, 16<<10)}), make([]record.Append, 1024)
	for index := range appends {
		appends[index] = record.Append{FirstOffset: uint64(index), RecordCount: 1, Body: body, BodyBytes: uint32(len(body))}
	}
	for index := range 4 {
		name := fmt.Sprint("stalled-", index)
		must(f.leader.cluster.CreateTenant(f.admin, &fairlogv1.CreateTenantRequest{Name: name}))
		f.runOnLoop(func() { f.cluster.logs[f.leader.metadata.GetTenantByName(name).Id] = appends })
		call := must(f.connect(f.leader).NewStream(ctx, &grpc.StreamDesc{}, fairlogv1.LogService_Read_FullMethodName))
		must(0, call.SendMsg(&fairlogv1.ReadRequest{Tenant: name, MaxBytes: maxReadBytes}))
		f.waitUntil("the page is reserved", func() bool { return f.getLeaderAccount(name).GetHolder(tenantlimit.ResponseBytes).GetUsed() > 0 })
	}
	if !f.getLeaderAccount("beta").GetHolder(tenantlimit.ResponseBytes).TryAcquire(15 << 20) {
		t.Errorf("response_bytes = %d, expected room for 15 MiB", f.leader.getUsed(tenantlimit.ResponseBytes))
	}
}

func TestUnreadPageIsDroppedWhileOtherPagesAreShortened(t *testing.T) {
	f := startFixture(t)
	ctx, cancel := context.WithCancel(context.WithoutCancel(f.admin)) // A deadline would also release the page.
	defer cancel()
	body, appends := record.EncodeBody(nil, [][]byte{make([]byte, 16<<10)}), make([]record.Append, 32)
	for index := range appends {
		appends[index] = record.Append{FirstOffset: uint64(index), RecordCount: 1, Body: body, BodyBytes: uint32(len(body))}
	}
	for _, name := range []string{"alpha", "beta"} {
		f.runOnLoop(func() { f.cluster.logs[f.leader.metadata.GetTenantByName(name).Id] = appends })
	}
	call := must(f.connect(f.leader).NewStream(ctx, &grpc.StreamDesc{}, fairlogv1.LogService_Read_FullMethodName))
	must(0, call.SendMsg(&fairlogv1.ReadRequest{Tenant: "alpha"}))
	stalled := f.getLeaderAccount("alpha").GetHolder(tenantlimit.ResponseBytes)
	f.waitUntil("the page is reserved", func() bool { return stalled.GetUsed() > 0 })
	other, otherBytes := &fairpool.Holder{Pool: stalled.Pool}, stalled.Pool.GetCapacity()*3/4
	must(0, other.Acquire(ctx, otherBytes))
	defer other.Release(otherBytes)
	if page := must(f.leader.log.Read(ctx, &fairlogv1.ReadRequest{Tenant: "beta"})); page.NextOffset == page.EndOffset {
		t.Fatalf("next_offset = %d, expected a shortened page", page.NextOffset)
	}
	f.waitUntil("the stalled page is released", func() bool { return stalled.GetUsed() == 0 })
}
