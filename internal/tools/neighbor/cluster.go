package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/server/certs"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

const localNodeCount = 3

// cluster is an administrator's access to the nodes.
type cluster struct {
	config client.Config
	caFile string // Empty for plaintext.
	admin  *client.Client
}

// withCluster calls use with the cluster of -endpoints, or else with a new local one that suits the behavior.
func withCluster(ctx context.Context, behaviorName string, use func(*cluster) error) error {
	if *endpoints != "" {
		return withClient(ctx, strings.Split(*endpoints, ","), os.Getenv("FAIRLOG_TOKEN"), *caFile, use)
	}
	options := localcluster.Options{
		Binary: *binary, Directory: *dataDirectory, Temporary: true, TLS: *isTLSEnabled,
		NodeCount: localNodeCount, GroupCount: *groupCount, NodeCoreCount: *nodeCoreCount,
		ExtraArguments: []string{fmt.Sprint("--memory-limit=", *memoryLimit)}, EnableFaultInjection: *isDiskStalled,
	}
	if strings.HasPrefix(behaviorName, archivePrefix) {
		archiveDirectory, err := os.MkdirTemp(*dataDirectory, "archive")
		if err != nil {
			return err
		}
		defer func() { _ = os.RemoveAll(archiveDirectory) }()
		options.ArchiveURL = "file://" + archiveDirectory
		options.ExtraArguments = append(options.ExtraArguments,
			fmt.Sprint("--archive-interval=", archiveInterval), fmt.Sprint("--archive-local-age=", archiveInterval))
	}
	local, err := localcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { _ = local.Stop() }()
	authorityFile := ""
	if *isTLSEnabled {
		authorityFile = filepath.Join(local.GetDescription().TLSDirectory, "ca.crt")
	}
	return withClient(ctx, local.GetEndpoints(), local.GetAdminToken(), authorityFile, func(c *cluster) error {
		nodes, err := c.getLayout(ctx)
		if err == nil && *isDiskStalled {
			err = local.SetFaults(ctx, nodes.follower.Id%localNodeCount+1, &fairlogv1.SetFaultsRequest{DiskStall: true})
		}
		if err != nil {
			return err
		}
		return use(c)
	})
}

func withClient(ctx context.Context, addresses []string, token, authorityFile string, use func(*cluster) error) (err error) {
	c := &cluster{config: client.Config{Endpoints: addresses, Token: token}, caFile: authorityFile}
	if c.config.TLS, err = loadClientTLS(authorityFile); err != nil {
		return err
	}
	if c.admin, err = client.New(ctx, c.config); err != nil {
		return err
	}
	defer func() { _ = c.admin.Close() }()
	return use(c)
}

// loadClientTLS returns nil if authorityFile is empty.
func loadClientTLS(authorityFile string) (*tls.Config, error) {
	if authorityFile == "" {
		return nil, nil
	}
	authorities, err := certs.LoadAuthorities(authorityFile)
	if err != nil {
		return nil, err
	}
	return &tls.Config{RootCAs: authorities}, nil
}

func formatURL(clientTLS *tls.Config, address, path string) string {
	if clientTLS != nil {
		return "https://" + address + path
	}
	return "http://" + address + path
}

func (c *cluster) createToken(ctx context.Context, tenant string) (string, error) {
	created, err := c.admin.Cluster().CreateToken(ctx, &fairlogv1.CreateTokenRequest{Tenant: tenant, Scopes: []string{"admin"}})
	return created.GetToken(), err
}

// layout is the cluster's status, with the nodes that both tenants call.
type layout struct {
	*fairlogv1.GetStatusResponse
	leader, follower *fairlogv1.NodeStatus // Of the first group.
}

func (c *cluster) getLayout(ctx context.Context) (layout, error) {
	status, err := c.admin.Cluster().GetStatus(ctx, &fairlogv1.GetStatusRequest{})
	if err != nil {
		return layout{}, err
	}
	group, nodes := status.Groups[0], status.Nodes
	index := slices.IndexFunc(nodes, func(node *fairlogv1.NodeStatus) bool { return node.Id == group.LeaderNodeId })
	if index < 0 {
		return layout{}, fmt.Errorf("group %d has no leader", group.Id)
	}
	return layout{status, nodes[index], nodes[(index+1)%len(nodes)]}, nil
}

// findLastLedGroup returns the last group of the leader, which is the first one if it leads no other.
func (l layout) findLastLedGroup() (groupID uint32) {
	for _, group := range l.Groups {
		if group.LeaderNodeId == l.leader.Id {
			groupID = group.Id
		}
	}
	return groupID
}
