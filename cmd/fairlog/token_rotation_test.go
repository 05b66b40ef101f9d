package main

import (
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func TestTokenRotationCostsConditionalAppendsNoAttempt(t *testing.T) {
	t.Parallel()
	cluster, runner := startLocalCluster(t), newCommandRunner(t)
	ctx := runner.newContext()
	admin, err := cluster.GetClusterService(1)
	runner.requireNoError(err)
	_, err = admin.CreateTenant(ctx, &fairlogv1.CreateTenantRequest{Name: "payments"})
	runner.requireNoError(err)
	var token atomic.Pointer[fairlogv1.CreateTokenResponse]
	rotateToken := func() error {
		created, err := admin.CreateToken(ctx, &fairlogv1.CreateTokenRequest{Tenant: "payments", Scopes: []string{"append"}})
		if previous := token.Swap(created); err == nil && previous != nil {
			_, err = admin.RevokeToken(ctx, &fairlogv1.RevokeTokenRequest{TokenId: previous.TokenId})
		}
		return err
	}
	runner.requireNoError(rotateToken())
	sdk, err := client.New(ctx, client.Config{Endpoints: cluster.GetEndpoints(), GetToken: func() string { return token.Load().GetToken() }})
	runner.requireNoError(err)
	defer func() { _ = sdk.Close() }()

	writer := sdk.NewWriter("payments", client.WriterOptions{MaxPendingAppends: 16, Retry: &client.RetryPolicy{Attempts: 1}})
	var rotations errgroup.Group
	rotations.SetLimit(1)
	for offset := range uint64(1600) {
		if offset%200 == 50 {
			rotations.Go(rotateToken)
		}
		writer.AppendAsync(ctx, client.AppendRequest{Records: [][]byte{[]byte("transfer")}, ExpectedOffset: &offset}, nil)
	}
	runner.requireNoError(rotations.Wait())
	if err := writer.Close(ctx); err != nil {
		t.Errorf("first error in 8 rotations = %v, expected nil", err)
	}
}
