package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

const (
	// The neighbor's process finds its tenant, its token and its nodes in these variables.
	tenantVariable   = "NEIGHBOR_TENANT"
	tokenVariable    = "NEIGHBOR_TOKEN"
	leaderVariable   = "NEIGHBOR_LEADER"
	httpVariable     = "NEIGHBOR_LEADER_HTTP"
	followerVariable = "NEIGHBOR_FOLLOWER"

	payerPollInterval = 20 * time.Millisecond
	payerStartTimeout = 5 * time.Minute
)

// previousSuffix ends the names of the previous behavior's tenants.
var previousSuffix string

// runNeighborProcess runs a behavior from aloneTime after the payer's start, and returns its calls per second.
func (c *cluster) runNeighborProcess(ctx context.Context, behaviorName string) ([]byte, error) {
	suffix, err := c.waitForPayer(ctx)
	if err != nil {
		return nil, err
	}
	startTime := time.Now().Add(aloneTime)
	token, err := c.createToken(ctx, neighborSide+suffix)
	if err != nil {
		return nil, err
	}
	if strings.HasPrefix(behaviorName, gatewayPrefix) {
		token = c.config.Token
	}
	nodes, err := c.getLayout(ctx)
	if err != nil {
		return nil, err
	}
	arguments, err := makeCommandPrefix()
	if err != nil {
		return nil, err
	}
	arguments = append(arguments, os.Args[0],
		"-connections", fmt.Sprint(*connectionCount), "-duration", duration.String(), "-ca-file", c.caFile, behaviorName)
	process := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	process.Stderr = os.Stderr
	process.Env = append(os.Environ(), tenantVariable+"="+neighborSide+suffix, tokenVariable+"="+token,
		leaderVariable+"="+nodes.leader.GrpcAddress,
		httpVariable+"="+nodes.leader.HttpAddress, followerVariable+"="+nodes.follower.GrpcAddress)
	time.Sleep(time.Until(startTime))
	return process.Output()
}

// waitForPayer waits until a new payer has stored its first append, and returns the suffix of its name.
func (c *cluster) waitForPayer(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, payerStartTimeout)
	defer cancel()
	for ; ; time.Sleep(payerPollInterval) {
		listed, err := c.admin.Cluster().ListTenants(ctx, &fairlogv1.ListTenantsRequest{})
		if err != nil {
			return "", fmt.Errorf("wait for the payer's first append: %w", err)
		}
		for _, tenant := range listed.Tenants {
			suffix, isPayer := strings.CutPrefix(tenant.Name, payerSide)
			if !isPayer || suffix == previousSuffix {
				continue
			}
			detailed, _ := c.admin.Cluster().GetTenant(ctx, &fairlogv1.GetTenantRequest{Name: tenant.Name})
			if detailed.GetUsage().GetEndOffset() > 0 {
				previousSuffix = suffix
				return suffix, nil
			}
		}
	}
}

// makeCommandPrefix keeps the neighbor's client, which would have a machine of its own, from the others' cores.
func makeCommandPrefix() ([]string, error) {
	if *nodeCoreCount == 0 {
		return []string{"nice", "-n", "19"}, nil
	}
	cores, err := localcluster.ListAvailableCores()
	if err != nil {
		return nil, err
	}
	clientCoreCount := len(cores) - localNodeCount**nodeCoreCount
	if clientCoreCount < 2 {
		return nil, fmt.Errorf("-node-cores %d leaves %d cores for the clients, expected at least 2", *nodeCoreCount, clientCoreCount)
	}
	return localcluster.MakeTasksetCommand(cores[1:clientCoreCount]), nil
}
