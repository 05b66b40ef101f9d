package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/bench/report"
	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

const (
	pollInterval   = 100 * time.Millisecond
	requestTimeout = 10 * time.Second
	readyTimeout   = time.Minute
	// idleTimeout includes the time that a replica needs to catch up after a fault that lasted until the end.
	idleTimeout = time.Minute
)

// cluster is the cluster under test.
type cluster struct {
	local        *localcluster.Cluster // nil for an external cluster.
	config       client.Config
	client       *client.Client // For administration and verification.
	nodes        []*node
	setup        report.Setup
	tenantPrefix string
}

// node is a node that was up when the run began.
type node struct {
	id          uint32
	zone        string
	grpcAddress string
	httpAddress string
	connection  *grpc.ClientConn
	service     fairlogv1.ClusterServiceClient
}

func openCluster(ctx context.Context, w *workload.Workload, options Options) (*cluster, error) {
	c := new(cluster)
	if options.External != nil {
		c.config, c.setup.IsExternal = *options.External, true
		c.tenantPrefix = "bench-" + strings.ToLower(rand.Text()[:8]) + "-"
	} else if err := c.startLocal(ctx, w.Cluster, options); err != nil {
		return nil, err
	}
	if err := c.connect(ctx); err != nil {
		return nil, errors.Join(err, c.close())
	}
	return c, nil
}

func (c *cluster) startLocal(ctx context.Context, spec workload.Cluster, benchOptions Options) (err error) {
	options := benchOptions.Local
	options.PointCapacity = uint64(spec.PointCapacity)
	options.ExtraArguments = slices.Concat(spec.NodeArguments, options.ExtraArguments) // The last value of a flag applies.
	if benchOptions.DiskBandwidthCommand != "" {
		spec.Disk = workload.Disk{}
	}
	options.NodeCount, options.ZoneCount, options.GroupCount = spec.Nodes, spec.Zones, spec.Groups
	options.Temporary, options.EnableFaultInjection = true, true
	options.Model = localcluster.Model{
		FsyncLatency: spec.Disk.FsyncLatency, BandwidthBytes: uint64(spec.Disk.Bandwidth), ZoneRoundTrip: spec.ZoneRTT,
		OperationsPerSecond: spec.Disk.IOPS, RefillInterval: spec.Disk.RefillInterval,
	}
	if c.local, err = localcluster.Start(ctx, options); err != nil {
		return err
	}
	c.config = client.Config{Endpoints: c.local.GetEndpoints(), Token: c.local.GetAdminToken(), TLS: c.local.GetClientTLS()}
	c.setup = report.Setup{Admission: cmp.Or(options.Admission, "fair"), ModelledDisks: spec.Disk != workload.Disk{}}
	var models []string
	if c.setup.ModelledDisks {
		bandwidth := "unlimited bandwidth"
		if spec.Disk.Bandwidth > 0 {
			bandwidth = humanize.Bytes(uint64(spec.Disk.Bandwidth)) + "/s"
		}
		if spec.Disk.IOPS > 0 {
			bandwidth += fmt.Sprintf(", %d IOPS", spec.Disk.IOPS)
		}
		if spec.Disk.RefillInterval > 0 {
			bandwidth += fmt.Sprintf(", refilled every %v", spec.Disk.RefillInterval)
		}
		models = append(models, fmt.Sprintf("modelled disks (fsync %v, %s)", spec.Disk.FsyncLatency, bandwidth))
	}
	if benchOptions.DiskBandwidthCommand != "" {
		models = append(models, "externally throttled disks")
	}
	if spec.ZoneRTT > 0 {
		models = append(models, fmt.Sprintf("modelled zone round trip %v", spec.ZoneRTT))
	}
	c.setup.Model = strings.Join(models, ", ")
	c.setup.PointCapacity, c.setup.NodeArguments = options.PointCapacity, options.ExtraArguments
	return nil
}

func (c *cluster) connect(ctx context.Context) (err error) {
	if c.client, err = client.New(ctx, c.config); err != nil {
		return err
	}
	status, err := c.getStatus(ctx)
	if err != nil {
		return err
	}
	for _, n := range status.GetNodes() {
		if n.GetState() == "down" {
			continue
		}
		connection, err := localcluster.NewConnection(n.GetGrpcAddress(), c.config.Token, c.config.TLS)
		if err != nil {
			return err
		}
		c.nodes = append(c.nodes, &node{
			id: n.GetId(), zone: n.GetZone(), grpcAddress: n.GetGrpcAddress(), httpAddress: n.GetHttpAddress(),
			connection: connection, service: fairlogv1.NewClusterServiceClient(connection),
		})
	}
	c.setup.NodeCount, c.setup.GroupCount, c.setup.TLS = len(c.nodes), len(status.GetGroups()), c.config.TLS != nil
	return nil
}

func (c *cluster) close() error {
	for _, n := range c.nodes {
		_ = n.connection.Close()
	}
	if c.client != nil {
		_ = c.client.Close()
	}
	if c.local != nil {
		return c.local.Stop()
	}
	return nil
}

// getExits returns an error for each local node that exited by itself.
func (c *cluster) getExits() []error {
	var exits []error
	if c.local != nil {
		for _, exit := range c.local.GetUnexpectedExits() {
			exits = append(exits, exit)
		}
	}
	return exits
}

func (c *cluster) getStatus(ctx context.Context) (*fairlogv1.GetStatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	status, err := c.client.Cluster().GetStatus(ctx, &fairlogv1.GetStatusRequest{})
	if err != nil {
		return nil, fmt.Errorf("get the cluster's status: %w", err)
	}
	return status, nil
}

// newWarmClient returns a client that has the routes of those tenants and connections to their leaders.
func (c *cluster) newWarmClient(ctx context.Context, tenantNames []string, p *workload.Population) (logClient, error) {
	config := c.config
	if p.Tokens == workload.TokensPerTenant {
		request := &fairlogv1.CreateTokenRequest{Tenant: tenantNames[0], Scopes: []string{"append", "read"}}
		response, err := c.client.Cluster().CreateToken(ctx, request)
		if err != nil {
			return nil, fmt.Errorf("create a token for tenant %s: %w", request.Tenant, err)
		}
		config.Token, config.GetToken = response.GetToken(), nil
	}
	if p.Protocol != workload.ProtocolSDK {
		return c.newUnaryClient(ctx, tenantNames, config.Token, p)
	}
	warmClient, err := client.New(ctx, config)
	if err != nil {
		return nil, err
	}
	if err := warmClient.LoadRoutes(ctx, tenantNames...); err != nil {
		return nil, errors.Join(err, warmClient.Close())
	}
	return warmClient, nil
}

// waitUntilReady waits until every group has a leader, and every node is ready and has the
// metadata that any node had at the call.
func (c *cluster) waitUntilReady(ctx context.Context) error {
	var nodeIDs []uint32
	for _, n := range c.nodes {
		nodeIDs = append(nodeIDs, n.id)
	}
	var expectedVersion uint64
	return waitUntil(ctx, readyTimeout, func() error {
		status, err := c.getStatus(ctx)
		if err != nil {
			return err
		}
		if expectedVersion == 0 {
			for _, n := range status.GetNodes() {
				expectedVersion = max(expectedVersion, n.GetReport().GetMetadataVersion())
			}
		}
		for _, n := range status.GetNodes() {
			if version := n.GetReport().GetMetadataVersion(); n.GetReport() != nil && version < expectedVersion {
				return fmt.Errorf("node %d has metadata version %d, expected %d", n.GetId(), version, expectedVersion)
			}
		}
		return localcluster.CheckReady(status, nodeIDs)
	})
}

// waitUntilGroupsIdle waits until each group has been seen with a leader and zero outstanding
// bytes. The groups need not be idle at the same time, because retention keeps proposing trims.
func waitUntilGroupsIdle(ctx context.Context, getStatus func(context.Context) (*fairlogv1.GetStatusResponse, error), timeout time.Duration) error {
	wasIdle := map[uint32]bool{}
	return waitUntil(ctx, timeout, func() error {
		status, err := getStatus(ctx)
		for _, group := range status.GetGroups() {
			if group.GetLeaderNodeId() != 0 && group.GetOutstandingBytes() == 0 {
				wasIdle[group.GetId()] = true
			} else if !wasIdle[group.GetId()] {
				err = fmt.Errorf("group %d has leader %d and %d outstanding bytes, expected a leader and 0",
					group.GetId(), group.GetLeaderNodeId(), group.GetOutstandingBytes())
			}
		}
		return err
	})
}

// waitUntil polls until check returns nil. After timeout it returns check's last error.
func waitUntil(ctx context.Context, timeout time.Duration, check func() error) error {
	for deadline := time.Now().Add(timeout); ; {
		err := check()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("timeout after %v: %w", timeout, err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollInterval):
		}
	}
}
