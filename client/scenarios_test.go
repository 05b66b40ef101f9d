package client_test

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/sdk"
)

// sdkScenarios specifies the behavior that all SDKs share. scripts/test-clients runs it against the others.
// A name starts with that of its file in journal/bugs. No scenario has an upper bound on a duration but driverTimeout.
var sdkScenarios = map[string]func(*scenario){
	"writer-continues-after-invalid-append": func(s *scenario) {
		s.startWriter(0, newAppend("1"), &fairlogv1.AppendRequest{Tenant: "a", IdempotencyKey: "2"}, newAppend("3")).
			requireOutcomes("stored", "NOT_STORED INVALID_ARGUMENT", "NOT_STORED PREDECESSOR_MISSING")
		s.requireKeys("1")
	},
	"writer-checks-one-of-two-positions/own is discarded": func(s *scenario) {
		s.writeAcrossRecovery(0).requireOutcomes("stored", "NOT_STORED POSITION_DISCARDED")
	},
	"writer-checks-one-of-two-positions/own has survived": func(s *scenario) {
		s.writeAcrossRecovery(1).requireOutcomes("stored", "stored")
	},
	"writer-checks-one-of-two-positions/caller's": func(s *scenario) {
		s.update(func() { s.tenants["a"].logEpoch, s.tenants["a"].epochEndOffsets = 2, map[uint64]uint64{1: 1} })
		s.startWriter(1, newAppend("1"), newAppend("2"), newAppend("3"), newAppendAfter("4", 1, 1), newAppendAfter("5", 1, 2)).
			requireOutcomes("stored", "stored", "stored", "stored", "NOT_STORED POSITION_DISCARDED")
	},
	"writer-checks-one-of-two-positions/another log's later epoch": func(s *scenario) {
		s.update(func() { s.tenants["a"].logEpoch = 1 })
		s.startWriter(1, newAppend("1"), newAppendAfter("2", 2, 1)).requireOutcomes("stored", "NOT_STORED POSITION_DISCARDED")
	},
	"writer-checks-one-of-two-positions/another log's epoch before a recovery": func(s *scenario) {
		tenant := s.tenants["a"]
		s.setIntercept(func(request *fairlogv1.AppendRequest) fault {
			if tenant.logEpoch = 1; request.IdempotencyKey == "2" {
				tenant.logEpoch, tenant.epochEndOffsets = 3, map[uint64]uint64{1: 1, 2: 0} // A node gives an unknown epoch the end 0.
			}
			return fault{}
		})
		s.startWriter(1, newAppend("1"), newAppendAfter("2", 2, 1)).requireOutcomes("stored", "NOT_STORED POSITION_DISCARDED")
	},
	"writer-misses-recreated-tenant": func(s *scenario) {
		s.storeAppend("old")
		s.createTenant("a", 1)
		s.startWriter(0, newAppend("1"), newAppend("2"), newAppend("3")).requireOutcomes("stored", "stored", "stored")
		s.requireKeys("1", "2", "3")
	},
	"writer-first-sent-time": func(s *scenario) {
		var resultTime time.Time
		s.setIntercept(func(*fairlogv1.AppendRequest) fault {
			if resultTime.IsZero() {
				time.Sleep(100 * time.Millisecond)
				resultTime = time.Now().Truncate(time.Millisecond)
			}
			return fault{}
		})
		bulk := newAppend("2")
		bulk.Bulk = true // It waits for its predecessor's result.
		s.startWriter(0, newAppend("1"), bulk).requireOutcomes("stored", "stored")
		if actual := s.getRequests()[1].FirstSentTime.AsTime(); actual.Before(resultTime) {
			s.t.Errorf("first_sent_time = %v, expected at least %v", actual, resultTime)
		}
	},
	"writer keeps its order through lost results": func(s *scenario) {
		lostLeadership := fairlogv1.NewUnknown(fairlogv1.Reason_LEADERSHIP_LOST, "injected")
		s.injectFaults(fault{}, fault{resetStream: true}, refuseWith(fairlogv1.Reason_THROTTLED, time.Millisecond), fault{}, fault{failure: lostLeadership})
		s.startWriter(0, newAppend("1"), newAppend("2"), newAppend("3"), newAppend("4")).requireOutcomes("stored", "stored", "stored", "stored")
		s.requireKeys("1", "2", "3", "4")
	},
	"refusal after an unknown attempt is unknown": func(s *scenario) {
		s.injectFaults(fault{failure: fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "injected")}, refuseWith(fairlogv1.Reason_DISK_FULL, 0))
		s.startAppend(0, newAppend("1")).requireOutcomes("UNKNOWN DISK_FULL")
	},
	"expired-uuid-key-stored-twice": func(s *scenario) {
		s.storeAppend("017f22e2-79b0-7cc3-98c4-dc0c0c07398f")
		requireEqual(s.t, "first_sent_time", s.getRequests()[0].FirstSentTime.AsTime(), time.Date(2022, 2, 22, 19, 22, 22, 0, time.UTC))
	},
	"recreated-tenant-not-found": func(s *scenario) {
		s.storeAppend("old")
		s.update(func() { s.nodes[3].frozenTenants = maps.Clone(s.tenants) })
		s.createTenant("a", 2)
		s.storeAppend("new")
		s.requireKeys("new")
	},
	"tail-continues-in-recreated-tenant": func(s *scenario) {
		s.storeAppend("old")
		tail := s.startTail("a")
		tail.receiveBatch()
		s.createTenant("a", 1)
		tail.requireOutcomes("NOT_STORED TENANT_NOT_FOUND")
	},
	"resumed-tail-drops-selection": func(s *scenario) {
		s.storeAppend("1")
		s.getDriver().startCall(driverRequest{Method: "Tail"}, &fairlogv1.TailRequest{Consumer: "c"}).requireOutcomes("NOT_STORED INVALID_ARGUMENT")
	},
	"sdk-omits-repeated-headers": func(s *scenario) {
		s.update(func() {
			s.tenants["a"].storeAppend(&fairlogv1.AppendRequest{IdempotencyKey: "1", Records: make([][]byte, 2), Headers: map[string]string{"h": "v"}})
			s.tenants["a"].records[1].Headers = nil
		})
		requireEqual(s.t, "headers", s.startTail("a").receiveBatch().Records[1].Headers, map[string]string{"h": "v"})
	},
	"leaderless-group-blocks-new-tail": func(s *scenario) {
		s.setLeader(2, 0)
		var tenants []string
		for index := range 70 {
			tenants = append(tenants, fmt.Sprint("b", index))
			s.createTenant(tenants[index], 2)
		}
		s.storeAppend("1")
		requireEqual(s.t, "tenant", s.startTail(append(tenants, "a")...).receiveBatch().Tenant, "a")
	},
	"leaderless-group-delays-new-tenants/other groups": func(s *scenario) {
		worker := s.startWorkerBesideLeaderlessTenant()
		s.addTenantWithRecord("a3", 1)
		requireEqual(s.t, "tenant", worker.receiveBatch().Tenant, "a3")
		s.setLeader(2, 2)
		requireEqual(s.t, "tenant after the election", worker.receiveBatch().Tenant, "a2")
	},
	"leaderless-group-delays-new-tenants/outdated read by name": func(s *scenario) {
		worker := s.startWorkerBesideLeaderlessTenant()
		// The read by name returns the deleted tenant after the search has found the later one.
		s.update(func() { s.outdatedTenants = map[string]*mockTenant{"a2": s.tenants["a2"]} })
		s.addTenantWithRecord("a2", 1)
		requireEqual(s.t, "tenant", worker.receiveBatch().Tenant, "a2")
		s.setLeader(2, 2)
		for _, tenant := range []string{"a3", "a4"} {
			s.addTenantWithRecord(tenant, 1)
			requireEqual(s.t, "tenant", worker.receiveBatch().Tenant, tenant)
		}
		s.update(func() { s.tenants["a2"].storeAppend(newAppend("2")) })
		requireEqual(s.t, "next offset", worker.receiveBatch().NextOffset, 2)
	},
	"silent-node-delays-search/probe": func(s *scenario) {
		worker := s.startIdleWorker()
		var silentNodeID atomic.Uint32 // The first that receives a search.
		var isProbed atomic.Bool
		searchEnds := make(chan bool, 1000)
		s.setUnaryHook(func(ctx context.Context, nodeID uint32, request any) error {
			_, isSearch := request.(*fairlogv1.GetConsumerLagRequest)
			if isSearch {
				silentNodeID.CompareAndSwap(0, nodeID)
			}
			if nodeID != silentNodeID.Load() {
				return nil
			}
			if _, isProbe := request.(*fairlogv1.GetRoutesRequest); isProbe {
				isProbed.Store(true)
			}
			if <-ctx.Done(); isSearch {
				searchEnds <- isProbed.Load()
			}
			return ctx.Err()
		})
		// The Go driver's SilenceTimeout is as long as an attempt.
		if wasProbed := <-searchEnds; !wasProbed && driverCommand != "" {
			s.t.Error("the search has waited for its timeout, expected a probe of its node before")
		}
		s.setUnaryHook(nil)
		s.addTenantWithRecord("a2", 2)
		requireEqual(s.t, "tenant", worker.receiveBatch().Tenant, "a2")
	},
	"new-tenants-starve-tail": func(s *scenario) {
		// Each stream serves only its first tenant, and is then restarted for its last one.
		s.setTailHook(func(request *fairlogv1.TailRequest, stream fairlogv1.LogService_TailServer) error {
			first, last := request.Positions[0], request.Positions[len(request.Positions)-1]
			_ = stream.Send(&fairlogv1.TailResponse{Tenant: first.Tenant, Records: []*fairlogv1.Record{{Offset: first.Offset}}, NextOffset: first.Offset + 1})
			_ = stream.Send(&fairlogv1.TailResponse{Tenant: last.Tenant, Failure: fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_MOVING, "injected")})
			<-stream.Context().Done()
			return stream.Context().Err()
		})
		tenants, served := []string{"a", "c", "d", "e"}, map[string]bool{}
		for _, tenant := range tenants {
			s.createTenant(tenant, 1)
		}
		tail := s.startTail(tenants...)
		for batchCount := 0; len(served) < len(tenants); batchCount++ {
			if served[tail.receiveBatch().Tenant] = true; batchCount == 500 {
				s.t.Fatalf("%d batches were of the tenants %v, expected some of each", batchCount, served)
			}
		}
	},
	"search-ignores-new-replica": func(s *scenario) {
		s.update(func() { s.replicaNodeIDs = []uint32{1, 2} })
		s.storeAppend("1")
		// Only node 2 knows of node 3. A search that ignores it polls node 2 about 50 times, until its timeout.
		var pollCount atomic.Int32
		var isFound atomic.Bool
		s.setUnaryHook(func(_ context.Context, nodeID uint32, _ any) error {
			if nodeID == 3 && pollCount.Load() > 0 {
				isFound.Store(true)
			} else if nodeID == 2 && !isFound.Load() {
				pollCount.Add(1)
			}
			return nil
		})
		s.update(func() { s.replicaNodeIDs, s.leaders[1] = []uint32{2, 3}, 3 })
		s.nodes[1].server.Stop()
		s.storeAppend("2")
		if actual := pollCount.Load(); actual > 40 {
			s.t.Errorf("node 2 was polled %d times before node 3, expected at most 40", actual)
		}
	},
	"throttled-uploads-delay-other-tenants": func(s *scenario) {
		const uploadCount, retryDelay = 100, 100 * time.Millisecond
		s.storeAppend("first")
		s.setIntercept(func(*fairlogv1.AppendRequest) fault { return refuseWith(fairlogv1.Reason_THROTTLED, retryDelay) })
		var uploads []driverCall
		startTime := time.Now()
		for index := range uploadCount {
			request := newAppend(fmt.Sprint(index))
			request.Bulk = true
			uploads = append(uploads, s.startAppend(0, request))
		}
		time.Sleep(15 * retryDelay)
		actual := s.getEventCount("Upload")
		// The Go SDK repeats each upload after the hint, which delays no other tenant, because it has no event loop.
		if limit := 2*uploadCount + 5*int(time.Since(startTime)/retryDelay); actual > limit && driverCommand != "" {
			s.t.Errorf("%d uploads made %d attempts, expected at most %d", uploadCount, actual, limit)
		}
		s.setIntercept(nil)
		for _, upload := range uploads {
			upload.requireOutcomes("stored")
		}
	},
	"token-rotation-fails-single-attempts/refused append": func(s *scenario) {
		s.storeAppend("1")
		s.setIntercept(func(*fairlogv1.AppendRequest) fault {
			if s.eventCounts["AppendStream"] > 1 {
				return fault{}
			}
			s.getDriver().setToken(s.issueToken(1))
			return refuseWith(fairlogv1.Reason_UNAUTHENTICATED, 0)
		})
		s.startAppend(1, newAppend("2")).requireOutcomes("stored")
	},
	"token-rotation-fails-single-attempts/ended stream": func(s *scenario) {
		s.storeAppend("1")
		s.getDriver().setToken(s.issueToken(1))
		time.Sleep(time.Second) // A node refuses single appends for this long, and then ends the stream.
		s.setIntercept(func(*fairlogv1.AppendRequest) fault {
			if s.eventCounts["AppendStream"] > 1 {
				return fault{}
			}
			return fault{skipStore: true, streamStatus: errTokenRevoked}
		})
		s.startAppend(1, newAppend("2")).requireOutcomes("stored")
	},
	"token-rotation-fails-single-attempts/tail": func(s *scenario) {
		var rotationCount atomic.Int32
		s.setTailHook(func(*fairlogv1.TailRequest, fairlogv1.LogService_TailServer) error {
			if index := rotationCount.Add(1); index <= 20 {
				s.getDriver().setToken(s.issueToken(index))
				return errTokenRevoked
			}
			return nil
		})
		s.storeAppend("1")
		s.startTail("a").receiveBatch()
	},
	"slow-uplink-livelock": func(s *scenario) {
		s.injectFaults(fault{windowBytes: 1})
		s.storeAppend("1")
		s.update(func() { s.nodes[1].isPaused = true })
		late := s.getDriver().startCall(driverRequest{Method: "Append", Timeout: driverTimeout.Seconds(), AttemptTimeout: 0.3}, newAppend("2"))
		time.Sleep(time.Second)
		s.update(func() { s.nodes[1].isPaused = false })
		late.requireOutcomes("stored")
		// The Go SDK omits a resend only while its stream shows progress.
		if actual := len(s.getRequests()); actual != 2 && driverCommand != "" {
			s.t.Errorf("2 appends were sent %d times, expected no resend after a late result", actual)
		}
	},
	"timeout-hides-refusal": func(s *scenario) {
		s.storeAppend("1")
		s.injectFaults(refuseWith(fairlogv1.Reason_THROTTLED, time.Millisecond), fault{dropResult: true})
		line := driverRequest{Method: "Append", Timeout: 1, AttemptTimeout: 2}
		failure := s.getDriver().startCall(line, newAppend("2")).receiveReply(new(fairlogv1.AppendResponse))
		// A paused driver can time out before it has received the refusal.
		if hasRetried := len(s.getRequests()) > 2; failure == nil || hasRetried && !strings.Contains(failure.Message, "injected") {
			s.t.Errorf("failure = %v, expected one with the message of the refusal", failure)
		}
	},
	"token-with-newline-times-out": func(s *scenario) {
		s.getDriver().setToken(mockToken + "\n")
		s.storeAppend("1")
	},
	"oversized-token-times-out": func(s *scenario) {
		token := strings.Repeat("x", 20_000)
		s.issuedTokens.Store(token, true)
		s.setUnaryHook(func(context.Context, uint32, any) error {
			return status.Error(codes.Internal, "header list is too large")
		})
		s.getDriver().setToken(token)
		s.startAppend(0, newAppend("1")).requireOutcomes("NOT_STORED UNAUTHENTICATED")
	},
	"first-endpoint-refusal-is-final/other service": func(s *scenario) {
		s.driver = startDriver(s.t, s.startOtherServer(errUnknownService), s.nodes[3].address)
		s.retryUntilAccepted(func() driverCall { return s.startAppend(0, newAppend("1")) }, new(fairlogv1.AppendResponse))
	},
	"first-endpoint-refusal-is-final/other cluster": func(s *scenario) {
		s.update(func() { s.tenants["a"].storeAppend(newAppend("1")) })
		s.driver = startDriver(s.t, s.startOtherServer(errTokenRevoked), s.nodes[3].address)
		s.retryUntilAccepted(s.startWorker, new(fairlogv1.TailResponse))
	},
	"first-endpoint-refusal-is-final/slow lookup": func(s *scenario) {
		s.driver = startDriver(s.t, s.startOtherServer(errUnknownService), s.nodes[3].address)
		s.retryUntilAccepted(func() driverCall { return s.startAppend(0, newAppend("1")) }, new(fairlogv1.AppendResponse))
		s.setUnaryHook(func(ctx context.Context, _ uint32, request any) error {
			if lookup, _ := request.(*fairlogv1.GetRoutesRequest); len(lookup.GetTenants()) > 0 {
				time.Sleep(400 * time.Millisecond) // An SDK that hedges its lookups asks every address meanwhile.
			}
			return ctx.Err()
		})
		request := &fairlogv1.AppendRequest{Tenant: "b", IdempotencyKey: "2", Records: [][]byte{nil}}
		s.startAppend(0, request).requireOutcomes("stored")
	},
	"first-endpoint-refusal-is-final/wrong token": func(s *scenario) {
		s.update(func() { s.nodes[2].isPaused = true })
		s.driver = startDriver(s.t, s.nodes[1].address, s.nodes[2].address, s.nodes[3].address)
		s.getDriver().setToken("wrong")
		s.startAppend(0, newAppend("1")).requireOutcomes("NOT_STORED UNAUTHENTICATED")
	},
	"other-service-at-node-address/append": func(s *scenario) {
		restoreAddress := s.misdirectLeader(errUnknownService)
		call := s.startAppend(0, newAppend("1"))
		restoreAddress()
		call.requireOutcomes("stored")
	},
	"other-service-at-node-address/worker": func(s *scenario) {
		s.update(func() { s.tenants["a"].storeAppend(newAppend("1")) })
		restoreAddress := s.misdirectLeader(errUnknownService)
		worker := s.startWorker()
		restoreAddress()
		worker.receiveBatch()
	},
	"other-service-at-node-address/refused append": func(s *scenario) {
		restoreAddress := s.misdirectLeader(status.Error(codes.Unauthenticated, "unknown key"))
		call := s.startAppend(0, newAppend("1"))
		restoreAddress()
		call.requireOutcomes("stored")
	},
	"other-service-at-node-address/refused worker": func(s *scenario) {
		s.update(func() { s.tenants["a"].storeAppend(newAppend("1")) })
		restoreAddress := s.misdirectLeader(status.Error(codes.PermissionDenied, "access denied"))
		worker := s.startWorker()
		restoreAddress()
		worker.receiveBatch()
	},
	"other-service-at-node-address/refusing proxy": func(s *scenario) {
		s.storeAppend("1")
		err, tail := status.Error(codes.Unauthenticated, "the token has expired"), s.startTail("a")
		tail.receiveBatch()
		s.setUnaryHook(func(context.Context, uint32, any) error { return err })
		s.setTailHook(func(*fairlogv1.TailRequest, fairlogv1.LogService_TailServer) error { return err })
		s.setLeader(1, 2)
		requireEqual(s.t, "reason", tail.receiveReply(new(fairlogv1.TailResponse)).GetReason(), fairlogv1.Reason_UNAUTHENTICATED)
	},
	"other-service-at-node-address/endpoint": func(s *scenario) {
		s.driver = startDriver(s.t, s.nodes[3].address, s.startOtherServer(errUnknownService))
		worker := s.startIdleWorker()
		s.nodes[3].server.Stop()
		s.addClaimedTenant(func() {})
		requireEqual(s.t, "tenant", worker.receiveBatch().Tenant, "a2")
	},
	"other-service-at-node-address/earlier release": func(s *scenario) {
		s.setUnaryHook(func(_ context.Context, _ uint32, request any) error {
			if _, isLagQuery := request.(*fairlogv1.GetConsumerLagRequest); isLagQuery {
				return status.Error(codes.Unimplemented, "unknown method GetConsumerLag for service fairlog.v1.LogService")
			}
			return nil
		})
		if failure := s.startWorker().receiveReply(new(fairlogv1.TailResponse)); failure == nil || sdk.IsTransient(failure.Reason) {
			s.t.Errorf("the worker ended with %v, expected a final refusal", failure)
		}
	},
	"sdks-miss-added-nodes": func(s *scenario) {
		if driverCommand == "" {
			s.t.Skip("the Go SDK needs minutes, which TestClientFindsANodeThatWasAddedBesideItsLeader simulates")
		}
		s.update(func() { s.nodes[2].isUnlisted = true })
		s.storeAppend("1")
		tail := s.startTail("a")
		tail.receiveBatch()
		s.update(func() { s.nodes[2].isUnlisted = false })
		s.setUnaryHook(func(_ context.Context, _ uint32, request any) error {
			if lookup, isLookup := request.(*fairlogv1.GetRoutesRequest); isLookup && len(lookup.Tenants) > 0 {
				s.update(func() { s.eventCounts["lookups"]++ })
			}
			return nil
		})
		for _, count := range []int{1, 2} { // The second lookup shows that the first has ended.
			s.waitUntil("the client has looked its route up again", func() bool { return s.eventCounts["lookups"] >= count })
		}
		s.storeAppend("2")
		tail.receiveBatch()
		s.leaveOnlyNode2()
		s.storeAppend("3")
		requireEqual(s.t, "next offset", tail.receiveBatch().NextOffset, 3)
	},
	"silent-node-delays-search/long attempt": func(s *scenario) {
		// With attempts of 600 s, only the detection of the silence can end a search.
		s.driver = startDriverWithEnvironment(s.t, []string{"FAIRLOG_TEST_ATTEMPT_TIMEOUT=600"}, s.nodes[3].address)
		worker := s.startIdleWorker()
		s.update(func() { s.nodes[3].isPaused = true })
		s.addTenantWithRecord("a2", 1)
		requireEqual(s.t, "tenant", worker.receiveBatch().Tenant, "a2")
	},
	"close-leaves-process-running": func(s *scenario) {
		silent := listenLocally(s.t, "127.0.0.1:0") // The kernel completes its handshakes.
		s.t.Cleanup(func() { _ = silent.Close() })
		s.update(func() { s.nodes[2].isPaused = true })
		s.driver = startDriver(s.t, silent.Addr().String(), s.nodes[3].address)
		s.storeAppend("1")
		s.startTail("a", "b").receiveBatch()
		s.startWriter(0, &fairlogv1.AppendRequest{Tenant: "b", IdempotencyKey: "unanswered", Records: [][]byte{nil}})
	},
	"typescript-closed-channel-dials-again": func(s *scenario) {
		// A timeout starts a search, whose channels to the other replicas are resolving when the driver closes.
		s.storeAppend("1")
		s.setIntercept(func(*fairlogv1.AppendRequest) fault { return fault{dropResult: true} })
		line := driverRequest{Method: "Append", Timeout: 0.2, AttemptTimeout: 0.2}
		if s.getDriver().startCall(line, newAppend("2")).receiveReply(new(fairlogv1.AppendResponse)) == nil {
			s.t.Error("the append has succeeded without a result, expected a timeout")
		}
	},
	"typescript-keeps-pending-proxy-socket/silent proxy": func(s *scenario) {
		requests := s.startDriverBehindProxy(false)
		s.startAppend(0, newAppend("1"))
		requireProxyRequest(s.t, requests)
	},
	"typescript-keeps-pending-proxy-socket/tunnel": func(s *scenario) {
		requests := s.startDriverBehindProxy(true)
		s.storeAppend("1")
		requireProxyRequest(s.t, requests)
	},
	"python-canceled-call-leaks": func(s *scenario) {
		s.storeAppend("1")
		s.setIntercept(func(*fairlogv1.AppendRequest) fault { return fault{withholdLast: true} })
		bulk := newAppend("2")
		bulk.Bulk = true
		upload := s.getDriver().startCall(driverRequest{Method: "Append", Timeout: 0.5, AttemptTimeout: 0.5}, bulk)
		requireEqual(s.t, "outcome", upload.receiveReply(new(fairlogv1.AppendResponse)).GetOutcome(), fairlogv1.Outcome_NOT_STORED)
		s.waitUntil("no upload is open", func() bool { return s.eventCounts["open uploads"] == 0 })
		s.requireKeys("1")
	},
	"replaced-worker-fences-successor/replaced": func(s *scenario) {
		worker := s.startIdleWorker()
		s.addClaimedTenant(func() { s.tenants["a"].consumer = &fairlogv1.Consumer{Generation: 7} })
		worker.requireOutcomes("NOT_STORED GENERATION_MISMATCH")
		s.waitUntil("the new tenant still has generation 1", func() bool { return s.tenants["a2"].consumer.Generation == 1 })
	},
	"replaced-worker-fences-successor/successor": func(s *scenario) {
		worker := s.startIdleWorker()
		s.addClaimedTenant(func() {})
		requireEqual(s.t, "tenant", worker.receiveBatch().Tenant, "a2")
	},
	"replaced-worker-fences-successor/creation follows the takeovers": func(s *scenario) {
		s.createTenant("a2", 1)
		s.update(func() {
			s.tenants["a"].storeAppend(newAppend("1"))
			s.tenants["a2"].consumer = &fairlogv1.Consumer{Generation: 1}
		})
		getSearchTime := sync.OnceValue(time.Now)
		s.setUnaryHook(func(_ context.Context, _ uint32, request any) error {
			switch request := request.(type) {
			case *fairlogv1.GetConsumerLagRequest:
				getSearchTime()
			case *fairlogv1.PutConsumerRequest:
				if request.Tenant == "a2" {
					time.Sleep(300 * time.Millisecond)
				}
				s.update(func() {
					// A worker waits for its takeovers for 1 s, less the resolution of its timers.
					if request.Tenant == "a" && s.tenants["a2"].consumer.Generation == 1 && time.Since(getSearchTime()) < 900*time.Millisecond {
						s.t.Error("the consumer of a was created before the takeover of a2")
					}
				})
			}
			return nil
		})
		s.startWorker().receiveBatch()
	},
	"replaced-worker-fences-successor/creation follows an election": func(s *scenario) {
		s.addTenantWithRecord("a2", 2)
		s.update(func() {
			s.usesMarkers, s.leaders[2] = true, 0
			s.tenants["a"].storeAppend(newAppend("1"))
			s.tenants["a2"].consumer = &fairlogv1.Consumer{Generation: 1}
		})
		endElection := sync.OnceFunc(func() {
			time.Sleep(300 * time.Millisecond)
			s.update(func() {
				if s.leaders[2] = 2; s.tenants["a"].consumer != nil {
					s.t.Error("the consumer of a was created before that of a2 was read")
				}
			})
		})
		s.setUnaryHook(func(_ context.Context, _ uint32, request any) error {
			if read, isRead := request.(*fairlogv1.GetConsumerLagRequest); isRead && len(read.Tenants) > 0 {
				endElection()
			}
			return nil
		})
		worker := s.startWorker()
		tenants := map[string]bool{worker.receiveBatch().Tenant: true, worker.receiveBatch().Tenant: true}
		requireEqual(s.t, "tenants", tenants, map[string]bool{"a": true, "a2": true})
	},
	"consumer-misses-discarded-records": func(s *scenario) {
		s.storeAppend("1")
		s.update(func() { s.tenants["a"].consumer = &fairlogv1.Consumer{Generation: 1, DiscardedOffset: new(uint64)} })
		s.startWorker().requireOutcomes("NOT_STORED POSITION_DISCARDED")
		s.waitUntil("no put has removed the mark", func() bool { return s.tenants["a"].consumer.Generation == 1 })
	},
	"takeover-hides-recovery": func(s *scenario) {
		s.storeAppend("1")
		s.update(func() { s.tenants["a"].logEpoch, s.tenants["a"].consumer = 1, &fairlogv1.Consumer{Generation: 1} })
		s.setUnaryHook(func(_ context.Context, _ uint32, request any) error {
			if _, isPut := request.(*fairlogv1.PutConsumerRequest); isPut {
				s.update(func() { s.tenants["a"].logEpoch = 2 })
			}
			return nil
		})
		s.startWorker().requireOutcomes("NOT_STORED POSITION_DISCARDED")
	},
	"fenced-worker-gets-unknown-error": func(s *scenario) {
		worker := s.startIdleWorker()
		var isFenced atomic.Bool
		s.setUnaryHook(func(_ context.Context, _ uint32, request any) error {
			if _, isPut := request.(*fairlogv1.PutConsumerRequest); !isPut || isFenced.Swap(true) {
				return nil
			}
			s.update(func() { s.tenants["a"].consumer = &fairlogv1.Consumer{Generation: 7} })
			return newStatusError(fairlogv1.NewUnknown(fairlogv1.Reason_LEADERSHIP_LOST, "injected"))
		})
		s.storeAppend("2")
		worker.receiveBatch()
		worker.requireOutcomes("NOT_STORED GENERATION_MISMATCH")
	},
}

func TestSDKScenarios(t *testing.T) {
	for name, run := range sdkScenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(&scenario{mockCluster: startCluster(t), t: t})
		})
	}
}

var errUnknownService = status.Error(codes.Unimplemented, "unknown service")

var errTokenRevoked = newStatusError(fairlogv1.NewRefusal(fairlogv1.Reason_UNAUTHENTICATED, "the token is revoked"))

// scenario is a mock cluster, and a driver whose default endpoint is node 3.
type scenario struct {
	*mockCluster
	t      *testing.T
	driver *driver
}

func (s *scenario) getDriver() *driver {
	if s.driver == nil {
		s.driver = startDriver(s.t, s.nodes[3].address)
	}
	return s.driver
}

func newAppend(key string) *fairlogv1.AppendRequest { return newAppendAfter(key, 0, 0) }

func newAppendAfter(key string, logEpoch, offset uint64) *fairlogv1.AppendRequest {
	return &fairlogv1.AppendRequest{Tenant: "a", IdempotencyKey: key, Records: [][]byte{[]byte(key)}, AfterLogEpoch: logEpoch, AfterOffset: offset}
}

func (s *scenario) startAppend(maxAttempts int, request *fairlogv1.AppendRequest) driverCall {
	return s.getDriver().startCall(driverRequest{Method: "Append", MaxAttempts: maxAttempts}, request)
}

func (s *scenario) storeAppend(key string) {
	s.t.Helper()
	s.startAppend(0, newAppend(key)).requireOutcomes("stored")
}

func (s *scenario) startWriter(maxPendingAppends int, requests ...*fairlogv1.AppendRequest) driverCall {
	return s.getDriver().startCall(driverRequest{Method: "Write", MaxPendingAppends: maxPendingAppends}, &fairlogv1.AppendBatch{Appends: requests})
}

func (s *scenario) startTail(tenants ...string) driverCall {
	request := new(fairlogv1.TailRequest)
	for _, tenant := range tenants {
		request.Positions = append(request.Positions, &fairlogv1.TailPosition{Tenant: tenant})
	}
	return s.getDriver().startCall(driverRequest{Method: "Tail"}, request)
}

// startWorker consumes the tenants whose names start with "a".
func (s *scenario) startWorker() driverCall {
	return s.getDriver().startCall(driverRequest{Method: "Consume"}, &fairlogv1.TailRequest{Consumer: "c", TenantPrefix: new("a")})
}

// startIdleWorker returns a worker that has committed one record of "a".
func (s *scenario) startIdleWorker() driverCall {
	s.storeAppend("1")
	worker := s.startWorker()
	worker.receiveBatch()
	s.waitUntil("the worker has committed", func() bool { return s.tenants["a"].consumer.GetOffset() == 1 })
	return worker
}

// startWorkerBesideLeaderlessTenant returns a worker that has handled a record of "a". Group 2 has no leader, and has "a2".
func (s *scenario) startWorkerBesideLeaderlessTenant() driverCall {
	s.update(func() { s.usesMarkers, s.leaders[2] = true, 0 })
	s.addTenantWithRecord("a2", 2)
	return s.startIdleWorker()
}

func (s *scenario) addTenantWithRecord(name string, groupID uint32) {
	s.createTenant(name, groupID)
	s.update(func() { s.tenants[name].storeAppend(newAppend("1")) })
}

// addClaimedTenant runs change, and at once creates "a2" with a record and the consumer of another worker.
func (s *scenario) addClaimedTenant(change func()) {
	s.createTenant("hidden", 1)
	s.update(func() {
		change()
		added := s.tenants["hidden"]
		added.storeAppend(newAppend("1"))
		s.tenants["a2"], added.consumer = added, &fairlogv1.Consumer{Generation: 1}
	})
}

func (s *scenario) setTailHook(hook func(*fairlogv1.TailRequest, fairlogv1.LogService_TailServer) error) {
	s.update(func() { s.tailHook = hook })
}

func (s *scenario) requireKeys(expected ...string) {
	s.t.Helper()
	requireEqual(s.t, "stored keys", s.getStoredKeys("a"), expected)
}

// writeAcrossRecovery stores one append in epoch 1, which then ends at endOffset. The next has a higher position of epoch 2.
func (s *scenario) writeAcrossRecovery(endOffset uint64) driverCall {
	tenant := s.tenants["a"]
	s.setIntercept(func(request *fairlogv1.AppendRequest) fault {
		if tenant.logEpoch = 1; request.IdempotencyKey == "2" {
			tenant.logEpoch, tenant.epochEndOffsets = 2, map[uint64]uint64{1: endOffset}
		}
		return fault{}
	})
	return s.startWriter(1, newAppend("1"), newAppendAfter("2", 2, 50))
}

// startOtherServer returns the address of a server that answers every unary call with err.
func (s *scenario) startOtherServer(err error) string {
	other := startCluster(s.t)
	other.setUnaryHook(func(context.Context, uint32, any) error { return err })
	return other.nodes[1].address
}

// misdirectLeader gives node 1 an address that leads to a gRPC server that answers with err. restoreAddress waits until that
// server has refused a call, and then directs new connections to the node, as the update of a name does.
func (s *scenario) misdirectLeader(err error) (restoreAddress func()) {
	other, relay, nodeAddress := listenLocally(s.t, "127.0.0.1:0"), listenLocally(s.t, "127.0.0.1:0"), s.nodes[1].address
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error {
		s.update(func() { s.eventCounts["other service"]++ })
		return err
	}), grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}))
	go func() { _ = server.Serve(other) }()
	s.t.Cleanup(func() { server.Stop(); _ = relay.Close() })
	var target atomic.Value
	target.Store(other.Addr().String())
	copyBytes := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go func() {
		for accepted, err := relay.Accept(); err == nil; accepted, err = relay.Accept() {
			if dialed, err := net.Dial("tcp", target.Load().(string)); err == nil {
				go copyBytes(dialed, accepted)
				go copyBytes(accepted, dialed)
			}
		}
	}()
	s.update(func() { s.nodes[1].address = relay.Addr().String() })
	return func() {
		s.waitUntil("the other server has refused a call", func() bool { return s.eventCounts["other service"] > 0 })
		target.Store(nodeAddress)
	}
}

// retryUntilAccepted repeats a first call that has failed, because an SDK waits for the second endpoint only for a limited time.
// An SDK that takes the first endpoint's refusal as final fails every time.
func (s *scenario) retryUntilAccepted(start func() driverCall, response proto.Message) {
	s.t.Helper()
	var failure *fairlogv1.Failure
	for range 10 {
		if failure = start().receiveReply(response); failure == nil {
			return
		}
	}
	s.t.Fatalf("each call failed with %v, expected the answer of the second endpoint", failure)
}
