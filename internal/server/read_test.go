package server

import (
	"context"
	"fmt"
	"strings"
	"testing"

	grpcmetadata "google.golang.org/grpc/metadata"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

func TestReadStartsAtOffsetAndEndsOnAppendBoundary(t *testing.T) {
	f := startFixture(t)
	for index := range 3 {
		request := newAppend("alpha", fmt.Sprint(index), "a", "b", "c")
		request.Headers = map[string]string{"type": "payment"}
		must(f.leader.log.Append(f.admin, request))
	}
	for maxBytes, expectedNextOffset := range map[uint32]uint64{1: 3, 800: 6, 0: 9} {
		response := must(f.leader.log.Read(f.admin, &fairlogv1.ReadRequest{Tenant: "alpha", Offset: 1, MaxBytes: maxBytes}))
		first := response.Records[0]
		if response.NextOffset != expectedNextOffset || response.EndOffset != 9 || len(response.Records) != int(expectedNextOffset-1) ||
			first.Offset != 1 || string(first.Data) != "b" || first.AppendFirstOffset != 0 || first.AppendRecordCount != 3 || first.Headers["type"] != "payment" {
			t.Errorf("read with max_bytes %d = %v, expected records 1 to %d", maxBytes, response, expectedNextOffset-1)
		}
	}
	if response := must(f.follower.log.Read(f.admin, &fairlogv1.ReadRequest{Tenant: "alpha", Offset: 9})); response.NextOffset != 9 || len(response.Records) != 0 {
		t.Errorf("read at the end = %v, expected no records and next_offset 9", response)
	}
}

func TestTailFollowsTenantsAcrossLeaderChanges(t *testing.T) {
	f := startFixture(t)
	ctx, cancel := context.WithCancel(f.admin)
	defer cancel()
	tail := openTail(ctx, f.follower.log, "alpha", "missing", "beta")
	f.expectFailure("unknown tenant", must(tail.Recv()).Failure, fairlogv1.Outcome_NOT_STORED, fairlogv1.Reason_TENANT_NOT_FOUND)
	nextOffsets := map[string]uint64{}
	for round := range uint64(12) {
		if round%3 == 2 {
			must(f.leader.cluster.TransferLeader(f.admin, &fairlogv1.TransferLeaderRequest{GroupId: 1, NodeId: uint32(round/3+1)%3 + 1}))
		}
		for _, tenant := range []string{"alpha", "beta"} {
			must(f.leader.log.Append(f.admin, newAppend(tenant, fmt.Sprint(round), "x", "y")))
		}
		for nextOffsets["alpha"]+nextOffsets["beta"] < 4*(round+1) {
			response := must(tail.Recv())
			if response.Failure != nil || response.Records[0].Offset != nextOffsets[response.Tenant] {
				t.Fatalf("response = %v, expected records from offset %d", response, nextOffsets[response.Tenant])
			}
			nextOffsets[response.Tenant] = response.NextOffset
		}
	}
	cancel()
	f.waitUntilReleased()
	f.waitUntil("every watch is canceled", func() (isEmpty bool) {
		f.runOnLoop(func() { isEmpty = len(f.cluster.subscriptions) == 0 })
		return isEmpty
	})
}

func TestTailWaitsForMetadataWithoutEndingOrDelayingTenants(t *testing.T) {
	f := startFixture(t)
	must(f.follower.log.Append(f.admin, newAppend("alpha", "key", "x"))) // Updates the follower's metadata.
	must(f.leader.cluster.CreateTenant(f.admin, &fairlogv1.CreateTenantRequest{Name: "new"}))
	must(f.leader.log.Append(f.admin, newAppend("new", "key", "x")))
	f.runOnLoop(func() { f.follower.mock.syncFailure = newTimeoutUnknown() })
	tail := openTail(f.admin, f.follower.log, "new", "missing", "alpha")
	if response := must(tail.Recv()); response.Tenant != "alpha" || len(response.Records) != 1 {
		t.Fatalf("response without a metadata quorum = %v, expected the record of tenant alpha", response)
	}
	f.runOnLoop(func() { f.follower.mock.syncFailure = nil })
	responses := map[string]*fairlogv1.TailResponse{}
	for range 2 {
		response := must(tail.Recv())
		responses[response.Tenant] = response
	}
	if len(responses["new"].GetRecords()) != 1 {
		t.Errorf("response for tenant new = %v, expected its record", responses["new"])
	}
	f.expectFailure("unknown tenant", responses["missing"].GetFailure(), fairlogv1.Outcome_NOT_STORED, fairlogv1.Reason_TENANT_NOT_FOUND)
}

func TestTailWithoutForwardingNamesTheLeader(t *testing.T) {
	f := startFixture(t)
	failure := must(openTail(grpcmetadata.AppendToOutgoingContext(f.admin, client.NoForwardHeader, "1"), f.follower.log, "alpha").Recv()).Failure
	if failure.GetReason() != fairlogv1.Reason_NOT_LEADER || failure.LeaderNodeId != 1 {
		t.Errorf("failure = %v, expected NOT_LEADER with leader 1", failure)
	}
}

func TestTailsThatNeverReadHoldBoundedMemory(t *testing.T) {
	f := startFixture(t)
	payload := strings.Repeat("x", 1<<20)
	for _, tenant := range []string{"alpha", "beta"} {
		must(f.leader.log.Append(f.admin, newAppend(tenant, "large", payload)))
	}
	must(f.leader.log.Append(f.admin, newAppend("alpha", "small", "x")))
	ctx, cancel := context.WithCancel(f.admin)
	defer cancel()
	const tailCount = 1000
	tenantLimit := f.leader.getCapacity(tenantlimit.ResponseBytes)/4 + len(payload)
	f.leader.connections.retainsPages.Store(true)
	stalled := fairlogv1.NewLogServiceClient(f.connect(f.leader))
	for range tailCount {
		openTail(ctx, stalled, "alpha")
	}
	peakBytes := 0
	f.waitUntil("every tail holds or waits for a reservation", func() bool {
		peakBytes = max(peakBytes, f.leader.getUsed(tenantlimit.ResponseBytes))
		return f.leader.getUsed(tenantlimit.TailPositions) == tailCount && peakBytes > 0 && f.leader.getUsed(tenantlimit.Reads) == 0
	})
	if actual := max(peakBytes, f.leader.getUsed(tenantlimit.ResponseBytes)); actual > tenantLimit {
		t.Errorf("reserved bytes = %d, expected at most %d", actual, tenantLimit)
	}
	if records := must(openTail(ctx, f.leader.log, "beta").Recv()).Records; len(records[0].Data) != len(payload) {
		t.Errorf("another tenant's record has %d bytes, expected %d", len(records[0].Data), len(payload))
	}
	must(f.leader.log.Read(f.admin, &fairlogv1.ReadRequest{Tenant: "alpha", Offset: 1}))
	if actual := f.leader.getUsed(tenantlimit.TailPositions); actual < tailCount {
		t.Errorf("tail_positions after the other reads = %d, expected at least %d", actual, tailCount)
	}
	// This read waits until the stalled pages have been dropped.
	f.leader.connections.retainsPages.Store(false)
	must(f.leader.log.Read(f.admin, &fairlogv1.ReadRequest{Tenant: "alpha"}))
	cancel()
	f.waitUntilReleased()
}

func TestTailOfManyTenantsKeepsTheOrderOfEach(t *testing.T) {
	const tenantCount, roundCount = 3 * positionsPerWorker, 3
	f := startFixture(t)
	ctx, cancel := context.WithCancel(f.admin)
	defer cancel()
	var names []string
	for index := range tenantCount {
		names = append(names, fmt.Sprint("tenant-", index))
		must(f.leader.cluster.CreateTenant(f.admin, &fairlogv1.CreateTenantRequest{Name: names[index]}))
	}
	tail, nextOffsets := openTail(ctx, f.leader.log, names...), map[string]uint64{}
	for index := range tenantCount * roundCount {
		must(f.leader.log.Append(f.admin, newAppend(names[index%tenantCount], fmt.Sprint(index), "x")))
	}
	for recordCount := 0; recordCount < tenantCount*roundCount; {
		response := must(tail.Recv())
		if response.Failure != nil || response.Records[0].Offset != nextOffsets[response.Tenant] {
			t.Fatalf("response = %v, expected records from offset %d", response, nextOffsets[response.Tenant])
		}
		nextOffsets[response.Tenant], recordCount = response.NextOffset, recordCount+len(response.Records)
	}
	cancel()
	f.waitUntilReleased()
}
