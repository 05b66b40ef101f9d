//go:build scale

package main

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

const (
	scaleNodeCount, scaleGroupCount      = 12, 64
	scaleTenantCount, scaleImporterCount = 3000, 300
	scaleRecordBytes, importRecordCount  = 1000, 8000
)

// scaleTenant is a log whose record at each offset is known.
type scaleTenant struct {
	name      string
	groupID   uint32
	endOffset uint64
}

func (s *scaleTenant) formatRecord(offset uint64) []byte {
	return fmt.Appendf(nil, "%-*s", scaleRecordBytes, fmt.Sprint(s.name, "/", offset))
}

func (s *scaleTenant) appendRecords(ctx context.Context, sdk *client.Client, recordCount uint64) error {
	request := client.AppendRequest{Tenant: s.name}
	for index := range recordCount {
		request.Records = append(request.Records, s.formatRecord(s.endOffset+index))
	}
	result, err := sdk.Append(ctx, request)
	if err != nil {
		return fmt.Errorf("append to %s: %w", s.name, err)
	} else if result.FirstOffset != s.endOffset {
		return fmt.Errorf("append to %s has offset %d, expected %d", s.name, result.FirstOffset, s.endOffset)
	}
	s.endOffset += recordCount
	return nil
}

func (s *scaleTenant) verifyLog(ctx context.Context, sdk *client.Client) error {
	for offset := uint64(0); offset < s.endOffset; {
		page, err := sdk.Read(ctx, client.ReadRequest{Tenant: s.name, Position: client.Position{Offset: offset}})
		if err != nil {
			return fmt.Errorf("read %s at offset %d: %w", s.name, offset, err)
		} else if page.EndOffset != s.endOffset {
			return fmt.Errorf("%s ends at offset %d, expected %d", s.name, page.EndOffset, s.endOffset)
		}
		for _, record := range page.Records {
			if !bytes.Equal(record.Data, s.formatRecord(offset)) {
				return fmt.Errorf("%s has %.40q at offset %d", s.name, record.Data, offset)
			}
			offset++
		}
	}
	return nil
}

// verifyReplica reads the tenants of a group while nodeID leads it.
func verifyReplica(ctx context.Context, sdk *client.Client, tenants []*scaleTenant, groupID, nodeID uint32) error {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if _, err := sdk.Cluster().TransferLeader(ctx, &fairlogv1.TransferLeaderRequest{GroupId: groupID, NodeId: nodeID}); err != nil {
			continue
		}
		for _, tenant := range tenants {
			if tenant.groupID != groupID {
				continue
			}
			if err := tenant.verifyLog(ctx, sdk); err != nil {
				return fmt.Errorf("node %d: %w", nodeID, err)
			}
		}
		status, err := sdk.Cluster().GetStatus(ctx, &fairlogv1.GetStatusRequest{})
		if err == nil && status.Groups[groupID-1].LeaderNodeId == nodeID {
			return nil
		}
	}
	return fmt.Errorf("node %d has not kept the leadership of group %d: %w", nodeID, groupID, ctx.Err())
}

func TestEveryReplicaHasTheImportsAndPaymentsOfAFullScaleCluster(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 9*time.Minute)
	defer cancel()
	cluster, err := localcluster.Start(ctx, localcluster.Options{Directory: t.TempDir(), NodeCount: scaleNodeCount, GroupCount: scaleGroupCount})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = cluster.Stop() }()
	runner := newClusterRunner(t, cluster)
	runner.checkCommand("balance pause", "", 0, "")
	sdk, err := client.New(ctx, client.Config{
		Endpoints: cluster.GetEndpoints(), Token: cluster.GetAdminToken(), Retry: client.RetryPolicy{TotalTimeout: 5 * time.Minute},
		MaxBufferedBytes: 4 << 30, MaxUploadBytes: 4 << 30,
	})
	runner.requireNoError(err)
	defer func() { _ = sdk.Close() }()

	var tenants []*scaleTenant
	for len(tenants) < scaleTenantCount {
		request := new(fairlogv1.CreateTenantsRequest)
		for range 1000 {
			tenant := &scaleTenant{name: fmt.Sprint("tenant-", len(tenants)), groupID: uint32(len(tenants)%scaleGroupCount + 1)}
			tenants, request.Tenants = append(tenants, tenant), append(request.Tenants, &fairlogv1.CreateTenantRequest{Name: tenant.name, GroupId: tenant.groupID})
		}
		_, err = sdk.Cluster().CreateTenants(ctx, request)
		runner.requireNoError(err)
	}

	faultContext, endFaults := context.WithCancel(ctx)
	defer endFaults()
	var clients errgroup.Group
	for index, tenant := range tenants {
		clients.Go(func() (err error) {
			if index < scaleImporterCount {
				err = tenant.appendRecords(ctx, sdk, importRecordCount)
			}
			for ; err == nil && faultContext.Err() == nil; time.Sleep(time.Second) {
				err = tenant.appendRecords(ctx, sdk, 1)
			}
			return err
		})
	}
	for _, nodeID := range []uint32{1, 6, 11} {
		time.Sleep(2 * time.Second)
		runner.requireNoError(cluster.Kill(nodeID))
		time.Sleep(2 * time.Second)
		runner.requireNoError(cluster.Restart(nodeID))
		runner.requireNoError(cluster.WaitUntilReady(ctx))
	}
	endFaults()
	runner.requireNoError(clients.Wait())

	for _, node := range cluster.GetDescription().Nodes {
		for ; ; time.Sleep(time.Second) {
			runner.requireNoError(ctx.Err())
			if files, _ := filepath.Glob(filepath.Join(node.DataDirectory, "offset-index", "*.data")); len(files) > 0 {
				break
			}
		}
	}
	time.Sleep(45 * time.Second) // A run is sorted when it is 30 s old.
	for _, change := range []func(uint32) error{cluster.Kill, cluster.Restart} {
		for nodeID := range uint32(scaleNodeCount) {
			runner.requireNoError(change(nodeID + 1))
		}
	}
	runner.requireNoError(cluster.WaitUntilReady(ctx))

	status, err := cluster.GetStatus(ctx)
	runner.requireNoError(err)
	var readers errgroup.Group
	readers.SetLimit(8)
	for _, group := range status.Groups {
		if len(group.ReplicaNodeIds) != 3 {
			t.Errorf("group %d has the replicas %v, expected three", group.Id, group.ReplicaNodeIds)
		}
		readers.Go(func() error {
			for _, nodeID := range group.ReplicaNodeIds {
				if err := verifyReplica(ctx, sdk, tenants, group.Id, nodeID); err != nil {
					return err
				}
			}
			return nil
		})
	}
	runner.requireNoError(readers.Wait())
	if exits := cluster.GetUnexpectedExits(); len(exits) > 0 || len(status.Groups) != scaleGroupCount {
		t.Errorf("exits = %v with %d groups, expected none with %d", exits, len(status.Groups), scaleGroupCount)
	}
}
