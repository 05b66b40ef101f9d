package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

// Two Writers deliver the same events, and repeat earlier ones, to a tenant whose limit_rate refuses some attempts.
func TestWritersKeepOrderAcrossDuplicatesAndRefusals(t *testing.T) {
	cluster, runner := startLocalCluster(t), newCommandRunner(t)
	ctx := runner.newContext()
	sdk, err := client.New(ctx, client.Config{Endpoints: cluster.GetEndpoints(), Token: cluster.GetAdminToken()})
	runner.requireNoError(err)
	defer func() { _ = sdk.Close() }()
	_, err = sdk.Cluster().CreateTenant(ctx, &fairlogv1.CreateTenantRequest{Name: "payments", LimitRate: 100_000})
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
}
