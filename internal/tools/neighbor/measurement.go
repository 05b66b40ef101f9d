package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/bench"
)

// measurement is what the payer and the nodes saw during one behavior.
type measurement struct {
	alone, beside   *payerResult
	peakBytes       uint64  // The largest RSS of any node since its start.
	leaderCoreCount float64 // The mean over the payer's run.
	stealPercent    float64 // Of the payer's machine.
}

func (m *measurement) formatColumns() string {
	columns := fmt.Sprintf("%6.1f", slices.Max(m.alone.computeP99s()).Seconds()*1e3)
	for _, p99 := range m.beside.computeP99s() {
		columns += fmt.Sprintf(" %8.1f", p99.Seconds()*1e3)
	}
	return columns + fmt.Sprintf(" %8d %8d %6.1f %7.1f", len(m.beside.failures), m.peakBytes>>20, m.leaderCoreCount, m.stealPercent)
}

func (m *measurement) checkLimits() error {
	if failures := m.beside.failures; len(failures) > 0 {
		return fmt.Errorf("the payer's first failure: %w", failures[0])
	}
	if p99 := slices.Max(m.beside.computeP99s()); p99 >= latencyLimit || m.peakBytes > *memoryLimit {
		return fmt.Errorf("p99 is %v and peak RSS is %d MiB", p99, m.peakBytes>>20)
	}
	return nil
}

// measurePayer creates both tenants at one leader, runs the payer, and deletes them.
func (c *cluster) measurePayer(ctx context.Context, behaviorName string) (_ *measurement, err error) {
	nodes, err := c.getLayout(ctx)
	if err != nil {
		return nil, err
	}
	// A reused name would make the node refuse reads without a tenant_id.
	suffix := "-" + rand.Text()
	payerName, neighborName := payerSide+suffix, neighborSide+suffix
	for name, groupID := range map[string]uint32{payerName: nodes.Groups[0].Id, neighborName: nodes.findLastLedGroup()} {
		request := &fairlogv1.CreateTenantRequest{Name: name, GroupId: groupID, RetentionAge: durationpb.New(time.Minute)}
		created, createErr := c.admin.Cluster().CreateTenant(ctx, request)
		if createErr != nil {
			return nil, createErr
		}
		defer func() {
			deletion := &fairlogv1.DeleteTenantRequest{Name: name, TenantId: created.TenantId}
			_, deleteErr := c.admin.Cluster().DeleteTenant(context.WithoutCancel(ctx), deletion)
			err = errors.Join(err, deleteErr)
		}()
	}
	if err := c.prepareNeighbor(ctx, neighborName, behaviorName); err != nil {
		return nil, err
	}
	return c.measureCalls(ctx, payerName, behaviorName)
}

// prepareNeighbor writes the records that the behaviors read, and then sets the neighbor's limit_rate.
func (c *cluster) prepareNeighbor(ctx context.Context, neighborName, behaviorName string) error {
	_, err := c.admin.AppendRecord(ctx, neighborName, payload)
	for index := 0; index < 64 && err == nil; index++ {
		_, err = c.admin.AppendRecord(ctx, neighborName, payload[:16<<10])
	}
	if err == nil {
		_, err = c.admin.Append(ctx, client.AppendRequest{
			Tenant: neighborName, Key: controlText, Records: emptyRecords, Headers: controlHeaders,
		})
	}
	if err == nil {
		err = writeHistory(ctx, c.admin, neighborName, behaviorName)
	}
	if err == nil {
		_, err = c.admin.Cluster().UpdateTenant(ctx, &fairlogv1.UpdateTenantRequest{Name: neighborName, LimitRate: limitRate})
	}
	return err
}

func (c *cluster) measureCalls(ctx context.Context, payerName, behaviorName string) (*measurement, error) {
	before, err := c.getLayout(ctx)
	if err != nil {
		return nil, err
	}
	config, measured := c.config, new(measurement)
	if config.Token, err = c.createToken(ctx, payerName); err != nil {
		return nil, err
	}
	var profiles errgroup.Group
	if *profileDirectory != "" {
		for _, kind := range []string{"profile", "trace", "allocs"} {
			profiles.Go(func() error { return c.saveProfile(ctx, before.leader.HttpAddress, kind, behaviorName) })
		}
	}
	stealBefore, _ := bench.ReadStealTime() // It is 0 without /proc.
	measured.alone, measured.beside, err = runPayer(ctx, config, payerName, before.follower.GrpcAddress)
	stealAfter, _ := bench.ReadStealTime()
	measured.stealPercent = 100 * (stealAfter - stealBefore).Seconds() / (aloneTime + *duration).Seconds()
	if err := errors.Join(err, profiles.Wait()); err != nil {
		return nil, err
	}
	after, err := c.getLayout(ctx)
	if err != nil {
		return nil, err
	}
	for _, node := range after.Nodes {
		if node.Report == nil {
			return nil, fmt.Errorf("node %d is down", node.Id)
		}
		measured.peakBytes = max(measured.peakBytes, node.Report.Process.PeakRssBytes)
		if node.Id == before.leader.Id {
			cpuSeconds := node.Report.Process.CpuSeconds - before.leader.GetReport().GetProcess().GetCpuSeconds()
			measured.leaderCoreCount = cpuSeconds / (aloneTime + *duration).Seconds()
		}
	}
	return measured, nil
}

// saveProfile saves a profile of /debug/pprof/ that covers the neighbor's run.
func (c *cluster) saveProfile(ctx context.Context, address, kind, behaviorName string) error {
	time.Sleep(aloneTime - warmupTime)
	path := fmt.Sprintf("/debug/pprof/%s?seconds=%d", kind, max(int(duration.Seconds()), 1))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, formatURL(c.config.TLS, address, path), nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.config.Token)
	response, err := (&http.Transport{TLSClientConfig: c.config.TLS, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	profile, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(*profileDirectory, behaviorName+"."+kind), profile, 0o600)
}
