package checker

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/sdk/restore"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// restoredNodeID stands for the restored cluster in the history, where it counts as one more replica of each tenant.
const restoredNodeID = math.MaxUint32

// archiveArguments make the nodes upload and evict all the time, so that faults hit those steps and reads need the archive.
var archiveArguments = []string{"--archive-interval=20ms", "--archive-local-age=0"}

// IsArchiveFault reports whether a fault needs a cluster with an archive.
func IsArchiveFault(name string) bool { return strings.HasPrefix(name, "archive-") }

func (i *injector) setBucketFaults(ctx context.Context, request *fairlogv1.SetFaultsRequest) error {
	i.logFault("bucket of nodes %v: %v", i.listUnimpairedNodes(), request)
	for _, nodeID := range i.listUnimpairedNodes() {
		if err := i.setFaults(ctx, nodeID, request); err != nil {
			return err
		}
	}
	return nil
}

func (i *injector) stopBucket(ctx context.Context) error {
	return i.setBucketFaults(ctx, &fairlogv1.SetFaultsRequest{ArchiveOutage: true})
}

func (i *injector) degradeBucket(ctx context.Context) error {
	return i.setBucketFaults(ctx, &fairlogv1.SetFaultsRequest{ArchiveErrors: true})
}

func (s *session) waitUntilArchived(ctx context.Context) error {
	return s.waitUntil(ctx, "the archive has every change", func(ctx context.Context) error {
		status, err := s.waitUntilHealthy(ctx)
		for _, node := range status.GetNodes() {
			if archive := node.Report.GetArchive(); archive.GetLagSeconds() > 0 {
				return fmt.Errorf("node %d reports {%v}", node.Id, archive)
			}
		}
		return err
	})
}

// compareRestored restores the tenants into a new cluster, and reads every record and key from it.
func (s *session) compareRestored(ctx context.Context) (err error) {
	if err := s.waitUntilArchived(ctx); err != nil {
		return err
	}
	s.printProgress("comparing a restored cluster")
	local := s.options.Local
	cluster, err := localcluster.Start(ctx,
		localcluster.Options{Binary: local.Binary, Directory: local.Directory, Temporary: true, NodeCount: 1})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	sdk, err := client.New(ctx, client.Config{Endpoints: cluster.GetEndpoints(), Token: cluster.GetAdminToken()})
	if err != nil {
		return err
	}
	defer func() { _ = sdk.Close() }()
	if err := s.restoreTenants(ctx, sdk); err != nil {
		return err
	}
	via := newGRPCRoute(sdk, cluster.GetDescription().Nodes[0].ID, false)
	via.nodeID = restoredNodeID
	for _, t := range s.tenants {
		if err := s.readWholeLog(ctx, t, via, nil); err != nil {
			return fmt.Errorf("read the restored tenant %s: %w", t.name, err)
		}
	}
	return nil
}

func (s *session) restoreTenants(ctx context.Context, sdk *client.Client) error {
	var names []string
	for _, t := range s.tenants {
		names = append(names, t.name)
	}
	bucket, err := objectstore.Open(s.options.Local.ArchiveURL)
	if err != nil {
		return err
	}
	source, err := restore.OpenSource(bucket, restore.Selection{Names: names})
	if err != nil {
		return err
	}
	results, err := (&restore.Restore{Source: source, Client: sdk}).Run(ctx)
	if index := slices.IndexFunc(results, func(result restore.Result) bool { return result.Error != "" }); index >= 0 {
		return fmt.Errorf("restore tenant %s: %s", results[index].Name, results[index].Error)
	}
	return err
}
