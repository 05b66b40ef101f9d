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
	// The neighbor's process finds its token and its nodes in these variables.
	tokenVariable    = "NEIGHBOR_TOKEN"
	leaderVariable   = "NEIGHBOR_LEADER"
	httpVariable     = "NEIGHBOR_LEADER_HTTP"
	followerVariable = "NEIGHBOR_FOLLOWER"

	payerPollInterval = 20 * time.Millisecond
	payerStartTimeout = 5 * time.Minute
)

// previousPayerID is the payer's tenant_id during the previous behavior. A new local cluster reuses it.
var previousPayerID uint64

// runNeighborProcess runs a behavior from aloneTime after the payer's start, and returns its calls per second.
func (c *cluster) runNeighborProcess(ctx context.Context, behaviorName string) ([]byte, error) {
	if err := c.waitForPayer(ctx); err != nil {
		return nil, err
	}
	startTime := time.Now().Add(aloneTime)
	token, err := c.createToken(ctx, neighborTenant)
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
	process.Env = append(os.Environ(), tokenVariable+"="+token, leaderVariable+"="+nodes.leader.GrpcAddress,
		httpVariable+"="+nodes.leader.HttpAddress, followerVariable+"="+nodes.follower.GrpcAddress)
	time.Sleep(time.Until(startTime))
	return process.Output()
}

// waitForPayer returns once a new payer has stored its first append.
func (c *cluster) waitForPayer(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, payerStartTimeout)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(payerPollInterval) {
		tenant, err := c.admin.Cluster().GetTenant(ctx, &fairlogv1.GetTenantRequest{Name: payerTenant})
		isPrevious := *endpoints != "" && tenant.GetTenantId() == previousPayerID
		if err == nil && !isPrevious && tenant.Usage.GetEndOffset() > 0 {
			previousPayerID = tenant.TenantId
			return nil
		}
	}
	return fmt.Errorf("wait for the payer's first append: %w", ctx.Err())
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
