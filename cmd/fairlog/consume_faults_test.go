package main

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// interceptSDK replaces c.sdk by a client whose unary calls pass through intercept.
func (c *processCluster) interceptSDK(intercept grpc.UnaryClientInterceptor) {
	sdk, err := client.New(c.newContext(), client.Config{
		Endpoints: c.GetEndpoints(), Token: c.GetAdminToken(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(intercept)},
	})
	c.requireNoError(err)
	c.t.Cleanup(func() { _ = sdk.Close() })
	c.sdk = sdk
}

// delayFirstPut holds back the response to the first PutConsumer of c.sdk. It closes isStored then, and continues after release.
func (c *processCluster) delayFirstPut() (isStored chan struct{}, release func()) {
	isStored, isReleased := make(chan struct{}), make(chan struct{})
	var hasDelayed atomic.Bool
	c.interceptSDK(func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, request, response, connection, options...)
		if err == nil && method == fairlogv1.LogService_PutConsumer_FullMethodName && !hasDelayed.Swap(true) {
			close(isStored)
			<-isReleased
		}
		return err
	})
	release = sync.OnceFunc(func() { close(isReleased) })
	c.t.Cleanup(release)
	return isStored, release
}

func TestNewConsumerSkipsOnlyTrimmedRecordsThatPrecedeIt(t *testing.T) {
	t.Parallel()
	for trimOffset, expectedReason := range map[string]fairlogv1.Reason{"1": fairlogv1.Reason_REASON_UNSPECIFIED, "2": fairlogv1.Reason_OFFSET_TRIMMED} {
		t.Run(trimOffset, func(t *testing.T) {
			c := startProcessCluster(t, localcluster.Options{NodeCount: 1})
			c.createTenants("a")
			c.appendToStreams("a", 1, "x")
			isStored, release := c.delayFirstPut()
			run := c.startConsume(client.ConsumeRequest{})
			<-isStored
			c.appendToStreams("a", 1, "x")
			c.appendToStreams("a", 1, "x")
			c.checkCommand("trim a "+trimOffset+" --yes", "", 0, "")
			release()
			select {
			case record := <-run.records:
				if expectedReason != fairlogv1.Reason_REASON_UNSPECIFIED || record != "a:1" {
					t.Errorf("the first record is %s, expected a:1, or OFFSET_TRIMMED if that is trimmed", record)
				}
			case err := <-run.result:
				c.checkReason("Consume", err, expectedReason)
			}
		})
	}
}

func TestLateTakeoverOfADeletedTenantDoesNotEndItsSuccessor(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 1})
	c.createTenants("a")
	isStored, release := c.delayFirstPut()
	ended := make(chan error, 2)
	run := c.startConsume(client.ConsumeRequest{OnTenantError: func(_ string, err error) error { ended <- err; return nil }})
	<-isStored
	c.checkCommand("tenant delete a --yes", "", 0, "")
	c.createTenants("a")
	c.appendToStreams("a", 1, "x")
	run.expectRecords(t, "a:0")
	release()
	if err := <-ended; !errors.Is(err, client.ErrTenantNotFound) {
		t.Errorf("error of the deleted tenant = %v, expected ErrTenantNotFound", err)
	}
	c.appendToStreams("a", 1, "x")
	run.expectRecords(t, "a:1")
}

func TestTailsFollowATenantWhoseDeletionARecoveryHasLost(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 3, GroupCount: 1})
	c.createTenants("a")
	c.appendToStreams("a", 1, "x")
	ended := make(chan error, 2)
	run := c.startConsume(client.ConsumeRequest{OnTenantError: func(_ string, err error) error { ended <- err; return nil }})
	run.expectRecords(t, "a:0")
	c.waitForOutput("consumer get a projector --json", `"lag":"0"`)
	c.checkCommand("consumer delete a projector", "", 0, "") // It would need a put after the recovery.
	c.applyToNodes(c.Terminate, 1)
	c.checkCommand("resolve a barrier", "", 0, "") // Its commit needs node 3.
	c.applyToNodes(c.Restart, 1)
	c.requireNoError(c.WaitUntilReady(c.newContext()))
	c.applyToNodes(c.Terminate, 3)
	c.checkCommand("tenant delete a --yes", "", 0, "")
	if err := <-ended; !errors.Is(err, client.ErrTenantNotFound) {
		t.Fatalf("error of the deleted tenant = %v, expected ErrTenantNotFound", err)
	}
	c.applyToNodes(c.Kill, 1, 2)
	c.applyToNodes(c.Restart, 3)
	c.waitForOutput("node recover 3 --accept-data-loss --allow-single-voter", "may have lost writes")
	c.appendToStreams("a", 1, "x")
	run.expectRecords(t, "a:0", "a:1")
}

// Each put expects the generation of the previous one, so it gets a mismatch if its batch overtakes another.
func TestPutsWithATenantsTokenRunOneBatchAtATime(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 1})
	c.createTenants("a")
	token := strings.TrimSpace(c.checkCommand("token create --tenant a --scopes consume", "", 0, ""))
	connection, err := localcluster.NewConnection(c.GetEndpoints()[0], token, nil)
	c.requireNoError(err)
	defer func() { _ = connection.Close() }()
	request := new(fairlogv1.PutConsumersRequest)
	for generation := range uint64(400) {
		request.Puts = append(request.Puts, &fairlogv1.PutConsumerRequest{Tenant: "a", Name: "projector", ExpectedGeneration: generation})
	}
	response, err := fairlogv1.NewLogServiceClient(connection).PutConsumers(c.newContext(), request)
	c.requireNoError(err)
	for index, result := range response.Results {
		if result.Failure.GetReason() == fairlogv1.Reason_GENERATION_MISMATCH {
			t.Fatalf("put %d has the failure %v, expected no mismatch", index, result.Failure)
		} else if result.Failure != nil {
			break // A busy node can refuse a put, after which the others mismatch.
		}
	}
}
