package main

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/examples/internal/connection"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startCluster sets the environment variables with which the examples connect.
func startCluster(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "fairlog")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", binary, "../../cmd/fairlog").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Binary: binary, GroupCount: 1})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, cluster.Stop()) })
	t.Setenv("FAIRLOG_ENDPOINTS", strings.Join(cluster.GetEndpoints(), ","))
	t.Setenv("FAIRLOG_TOKEN", cluster.GetAdminToken())
	t.Setenv("FAIRLOG_CA_FILE", "")
}

func TestProjectorDoesNotResumeInARecreatedTenant(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the fairlog binary")
	}
	startCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	fairlog, err := connection.NewClient(ctx)
	requireNoError(t, err)
	defer func() { _ = fairlog.Close() }()
	data := []byte(`{"from": "external", "to": "checking", "amountCents": 1}`)
	createTenant := func(transferCount int) {
		_, err := fairlog.Cluster().CreateTenant(ctx, &fairlogv1.CreateTenantRequest{Name: "west"})
		requireNoError(t, err)
		for range transferCount {
			_, err := fairlog.Append(ctx, client.AppendRequest{Tenant: "west", Records: [][]byte{data, data}, Streams: []string{"external", "checking"}})
			requireNoError(t, err)
		}
	}
	statePath := filepath.Join(t.TempDir(), "projection.json")
	checkProjection := func(ctx context.Context, transferLimit int, expectedErr error) {
		actualErr := runProjector(ctx, client.ConsumeRequest{Consumer: "projector", AllTenants: true}, statePath, transferLimit)
		state, err := loadProjection(statePath)
		requireNoError(t, err)
		if !errors.Is(actualErr, expectedErr) || state.TransferCount != 3 {
			t.Fatalf("error = %v after %d transfers, expected %v after 3", actualErr, state.TransferCount, expectedErr)
		}
	}

	createTenant(3)
	checkProjection(ctx, 3, errLimitReached)
	// As after a crash before the commit, the records arrive again.
	requireNoError(t, fairlog.DeleteConsumer(ctx, client.DeleteConsumerRequest{Tenant: "west", Name: "projector"}))
	repeatContext, stopRepeat := context.WithCancel(ctx)
	go func() {
		defer stopRepeat()
		for ctx.Err() == nil {
			if consumer, err := fairlog.GetConsumer(ctx, "west", "projector"); err == nil && consumer.Lag == 0 {
				return
			}
			time.Sleep(10 * time.Millisecond)
		}
	}()
	checkProjection(repeatContext, 4, context.Canceled)
	// The cluster has no later epoch, so it takes this position for one that a restore has discarded.
	state, err := loadProjection(statePath)
	requireNoError(t, err)
	position, discardedPath := state.Positions["west"], filepath.Join(t.TempDir(), "discarded.json")
	position.LogEpoch++
	state.Positions["west"] = position
	requireNoError(t, state.saveFile(discardedPath))
	err = runProjector(ctx, client.ConsumeRequest{Consumer: "projector", AllTenants: true}, discardedPath, 4)
	if _, isDiscarded := errors.AsType[*client.PositionDiscardedError](err); !isDiscarded {
		t.Fatalf("error with the position %v = %v, expected a PositionDiscardedError", position, err)
	}
	_, err = fairlog.Cluster().DeleteTenant(ctx, &fairlogv1.DeleteTenantRequest{Name: "west"})
	requireNoError(t, err)
	createTenant(5)
	checkProjection(ctx, 5, client.ErrTenantNotFound)
}
