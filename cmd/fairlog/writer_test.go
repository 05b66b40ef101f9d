package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

// Two Writers deliver the same events, and repeat earlier ones, to a tenant whose limit_rate refuses some attempts.
func TestWritersKeepOrderAcrossDuplicatesAndRefusals(t *testing.T) {
	t.Parallel()
	cluster, runner := startLocalCluster(t), newCommandRunner(t)
	ctx := runner.newContext()
	sdk, err := client.New(ctx, client.Config{Endpoints: cluster.GetEndpoints(), Token: cluster.GetAdminToken()})
	runner.requireNoError(err)
	defer func() { _ = sdk.Close() }()
	_, err = sdk.Cluster().CreateTenant(ctx, &fairlogv1.CreateTenantRequest{Name: "payments", LimitRate: 100_000})
	runner.requireNoError(err)
	_, err = sdk.Cluster().CreateTenant(ctx, &fairlogv1.CreateTenantRequest{Name: "unlimited"})
	runner.requireNoError(err)

	var expectedKeys []string
	for index := range 600 {
		expectedKeys = append(expectedKeys, fmt.Sprintf("%03d", index))
	}
	var writers sync.WaitGroup
	for seed := range uint64(2) {
		writers.Go(func() {
			writer, random := sdk.NewWriter("payments", client.WriterOptions{MaxPendingAppends: 32}), rand.New(rand.NewPCG(seed, 0))
			for index, newKey := range expectedKeys {
				for _, key := range []string{newKey, expectedKeys[random.IntN(index+1)]}[:1+random.IntN(2)] {
					writer.AppendAsync(ctx, client.AppendRequest{Key: key, Records: [][]byte{[]byte(key)}}, nil)
				}
			}
			if err := writer.Close(ctx); err != nil {
				t.Errorf("Close = %v, expected nil", err)
			}
		})
	}
	writers.Wait()

	// A conflict is a failure, although its key is stored.
	writer := sdk.NewWriter("payments", client.WriterOptions{})
	for _, key := range []string{expectedKeys[0], "after-conflict"} {
		writer.AppendAsync(ctx, client.AppendRequest{Key: key, Records: [][]byte{[]byte("other")}}, nil)
	}
	if reason := client.GetFailure(writer.Close(ctx)).GetReason(); reason != fairlogv1.Reason_KEY_CONFLICT {
		t.Errorf("reason = %s, expected KEY_CONFLICT", reason)
	}

	var storedKeys []string
	for endOffset := uint64(1); uint64(len(storedKeys)) < endOffset; {
		page, err := sdk.Read(ctx, client.ReadRequest{Tenant: "payments", Offset: uint64(len(storedKeys))})
		runner.requireNoError(err)
		for _, stored := range page.Records {
			storedKeys = append(storedKeys, stored.Key)
		}
		endOffset = page.EndOffset
	}
	if !slices.Equal(storedKeys, expectedKeys) {
		t.Errorf("stored keys = %v, expected 000 to 599 in order", storedKeys)
	}

	// Another caller stores the key that lies between a failed append and its successor.
	for round := range 20 {
		records, middleKey := [][]byte{nil}, fmt.Sprint("middle-", round)
		writer := sdk.NewWriter("unlimited", client.WriterOptions{})
		writer.AppendAsync(ctx, client.AppendRequest{Records: records, ExpectedOffset: new(uint64(1 << 40))}, nil)
		writer.AppendAsync(ctx, client.AppendRequest{Records: records, Key: middleKey}, nil)
		sdk.AppendAsync(ctx, client.AppendRequest{Tenant: "unlimited", Records: records, Key: middleKey}, func(client.AppendResult, error) {})
		if _, err := writer.Append(ctx, client.AppendRequest{Records: records}); err == nil {
			t.Fatal("the successor of a failed append was stored")
		}
	}
}

func TestWriterAndTailSurviveTokenRotationOnARecreatedTenant(t *testing.T) {
	t.Parallel()
	cluster, runner := startLocalCluster(t), newCommandRunner(t)
	ctx := runner.newContext()
	var token atomic.Value
	token.Store(cluster.GetAdminToken())
	sdk, err := client.New(ctx, client.Config{Endpoints: cluster.GetEndpoints(), GetToken: func() string { return token.Load().(string) }})
	runner.requireNoError(err)
	defer func() { _ = sdk.Close() }()
	checkResult := func(_ any, err error) { t.Helper(); runner.requireNoError(err) }
	oldToken, err := sdk.Cluster().CreateToken(ctx, &fairlogv1.CreateTokenRequest{Scopes: []string{"admin", "append", "read"}})
	runner.requireNoError(err)
	token.Store(oldToken.Token)
	for _, name := range []string{"written", "tailed"} {
		checkResult(sdk.Cluster().CreateTenant(ctx, &fairlogv1.CreateTenantRequest{Name: name, GroupId: 1}))
		checkResult(sdk.AppendRecord(ctx, name, []byte("deleted")))
		checkResult(sdk.Cluster().DeleteTenant(ctx, &fairlogv1.DeleteTenantRequest{Name: name}))
		checkResult(sdk.Cluster().CreateTenant(ctx, &fairlogv1.CreateTenantRequest{Name: name, GroupId: 1}))
	}
	syncAllNodes := func() {
		for nodeID := uint32(1); nodeID <= 3; nodeID++ {
			service, err := cluster.GetClusterService(nodeID)
			runner.requireNoError(err)
			checkResult(service.ListTenants(ctx, &fairlogv1.ListTenantsRequest{}))
		}
	}
	syncAllNodes()

	tailResults := make(chan error, 3)
	go func() {
		tailResults <- sdk.Tail(ctx, client.TailRequest{Offsets: map[string]uint64{"tailed": 0}}, func(batch client.TailBatch) error {
			tailResults <- batch.Err
			return nil
		})
	}()
	writer := sdk.NewWriter("written", client.WriterOptions{})
	appendToWriter := func() { checkResult(writer.Append(ctx, client.AppendRequest{Records: [][]byte{nil}})) }
	appendToTail := func() {
		checkResult(sdk.AppendRecord(ctx, "tailed", nil))
		runner.requireNoError(<-tailResults)
	}
	appendToWriter()
	appendToTail()
	token.Store(cluster.GetAdminToken())
	checkResult(sdk.Cluster().RevokeToken(ctx, &fairlogv1.RevokeTokenRequest{TokenId: oldToken.TokenId}))
	syncAllNodes()
	appendToWriter()
	time.Sleep(time.Second) // Until the node has ended the stream of the tail.
	appendToTail()
}
