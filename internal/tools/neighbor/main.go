// Command neighbor measures what one tenant's token can do to another tenant.
//
// For each behavior it starts a local cluster of one group, and a second process in which the tenant
// "neighbor" repeats valid calls on many connections. Meanwhile the tenant "payer" appends 1,000 times
// a second, reads, does both through a follower, and connects anew. The run fails if a call of the payer
// fails, if a p99 reaches 20 ms, or if a node exceeds its memory limit.
//
//	go run ./internal/tools/neighbor -binary ./fairlog -data-dir /dev/shm [BEHAVIOR...]
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

const (
	latencyLimit = 20 * time.Millisecond
	// The neighbor's process finds its token and its nodes in these variables.
	tokenVariable    = "NEIGHBOR_TOKEN"
	leaderVariable   = "NEIGHBOR_LEADER"
	httpVariable     = "NEIGHBOR_LEADER_HTTP"
	followerVariable = "NEIGHBOR_FOLLOWER"
)

var (
	binary           = flag.String("binary", "fairlog", "executable of the nodes")
	dataDirectory    = flag.String("data-dir", os.TempDir(), "directory under which the nodes' data is created and then deleted")
	connectionCount  = flag.Int("connections", 2000, "connections of the neighbor")
	duration         = flag.Duration("duration", 8*time.Second, "time for each behavior")
	memoryLimit      = flag.Uint64("memory-limit", 1<<30, "the nodes' --memory-limit in bytes")
	limitRate        = flag.Uint64("limit-rate", 0, "the neighbor's limit_rate in bytes per second")
	nodeCoreCount    = flag.Int("node-cores", 0, "pin each node to this many cores of its own")
	profileDirectory = flag.String("profile-dir", "", "directory that receives the leader's CPU profile of each behavior")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if os.Getenv(tokenVariable) != "" {
		runNeighbor(ctx, behaviors[flag.Arg(0)])
		return
	}
	names := flag.Args()
	if len(names) == 0 {
		names = slices.Sorted(maps.Keys(behaviors))
	}
	fmt.Println("The payer's p99 in ms, at the leader and forwarded. The largest RSS. The cores that the leader used.")
	fmt.Printf("%-20s %8s %8s %8s %8s %8s %8s %9s %8s %12s\n",
		"behavior", "append", "read", "f-append", "f-read", "old-read", "failures", "RSS MiB", "cores", "its calls/s")
	var failures []error
	for _, name := range names {
		if err := measureBehavior(ctx, name); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", name, err))
		}
	}
	if err := errors.Join(failures...); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func measureBehavior(ctx context.Context, name string) error {
	if behaviors[name] == nil {
		return fmt.Errorf("unknown behavior: expected one of %v", slices.Sorted(maps.Keys(behaviors)))
	}
	options := localcluster.Options{Binary: *binary, Directory: *dataDirectory, Temporary: true, GroupCount: 1}
	options.NodeCoreCount = *nodeCoreCount
	options.ExtraArguments = []string{fmt.Sprint("--memory-limit=", *memoryLimit)}
	if strings.HasPrefix(name, archivePrefix) {
		archiveDirectory, err := os.MkdirTemp(*dataDirectory, "archive")
		if err != nil {
			return err
		}
		defer func() { _ = os.RemoveAll(archiveDirectory) }()
		options.ArchiveURL = "file://" + archiveDirectory
		options.ExtraArguments = append(options.ExtraArguments,
			fmt.Sprint("--archive-interval=", archiveInterval), fmt.Sprint("--archive-local-age=", archiveInterval))
	}
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { _ = cluster.Stop() }()
	admin, err := client.New(ctx, client.Config{Endpoints: cluster.GetEndpoints(), Token: cluster.GetAdminToken()})
	if err != nil {
		return err
	}
	defer func() { _ = admin.Close() }()
	tokens, err := createTenants(ctx, admin)
	if err == nil {
		err = writeHistory(ctx, admin, name)
	}
	if err != nil {
		return err
	}
	before, err := cluster.GetStatus(ctx)
	if err != nil {
		return err
	}
	leaderIndex := before.Groups[0].LeaderNodeId - 1
	leader, follower := before.Nodes[leaderIndex], before.Nodes[(leaderIndex+1)%3]
	// The neighbor's client would run on another machine, so it only gets the cores that are idle.
	neighbor := exec.CommandContext(ctx, "nice", "-n", "19", os.Args[0],
		"-connections", fmt.Sprint(*connectionCount), "-duration", duration.String(), name)
	neighbor.Stderr, neighbor.Env = os.Stderr, append(os.Environ(), "GOMAXPROCS=8", tokenVariable+"="+tokens[neighborTenant],
		leaderVariable+"="+leader.GrpcAddress, httpVariable+"="+leader.HttpAddress, followerVariable+"="+follower.GrpcAddress)
	measured := make(chan *payerResult, 1)
	go func() {
		measured <- runPayer(ctx, client.Config{Endpoints: cluster.GetEndpoints(), Token: tokens[payerTenant]}, follower.GrpcAddress)
	}()
	if *profileDirectory != "" {
		go func() {
			if err := saveProfile(ctx, leader.HttpAddress, cluster.GetAdminToken(), name); err != nil {
				fmt.Fprintln(os.Stderr, "save the profile:", err)
			}
		}()
	}
	callRate, neighborErr := neighbor.Output()
	result := <-measured
	after, err := cluster.GetStatus(ctx)
	if err != nil || neighborErr != nil {
		return errors.Join(err, neighborErr)
	}
	var peakBytes uint64
	for _, node := range after.Nodes {
		if node.Report == nil {
			return fmt.Errorf("node %d is down", node.Id)
		}
		peakBytes = max(peakBytes, node.Report.Process.PeakRssBytes)
	}
	cpuSeconds := after.Nodes[leaderIndex].Report.Process.CpuSeconds - leader.GetReport().GetProcess().GetCpuSeconds()
	fmt.Printf("%-20s", name)
	var p99 time.Duration
	for kind := range connectAndRead {
		latency := result.findQuantile(kind, 0.99)
		fmt.Printf(" %8.1f", latency.Seconds()*1e3)
		p99 = max(p99, latency)
	}
	fmt.Printf(" %8d %9d %8.1f %12s\n", len(result.failures), peakBytes>>20, cpuSeconds/duration.Seconds(), callRate)
	switch {
	case len(result.failures) > 0:
		return fmt.Errorf("the payer's first failure: %w", result.failures[0])
	case p99 >= latencyLimit || peakBytes > *memoryLimit:
		return fmt.Errorf("p99 is %v and peak RSS is %d MiB", p99, peakBytes>>20)
	}
	return nil
}

func saveProfile(ctx context.Context, address, token, behaviorName string) error {
	url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", address, max(int(duration.Seconds())-1, 1))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	profile, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(*profileDirectory, behaviorName+".pprof"), profile, 0o600)
}

// createTenants returns a token for each tenant.
func createTenants(ctx context.Context, admin *client.Client) (map[string]string, error) {
	tokens := map[string]string{}
	for _, name := range []string{payerTenant, neighborTenant} {
		request := &fairlogv1.CreateTenantRequest{Name: name, RetentionAge: durationpb.New(time.Minute)}
		if _, err := admin.Cluster().CreateTenant(ctx, request); err != nil {
			return nil, err
		}
		created, err := admin.Cluster().CreateToken(ctx, &fairlogv1.CreateTokenRequest{Tenant: name, Scopes: []string{"admin"}})
		if err != nil {
			return nil, err
		}
		tokens[name] = created.Token
	}
	_, err := admin.AppendRecord(ctx, neighborTenant, payload)
	for index := 0; index < 64 && err == nil; index++ {
		_, err = admin.AppendRecord(ctx, neighborTenant, payload[:16<<10])
	}
	if err == nil {
		_, err = admin.Append(ctx, client.AppendRequest{
			Tenant: neighborTenant, Key: controlText, Records: emptyRecords, Headers: controlHeaders,
		})
	}
	if err == nil {
		_, err = admin.Cluster().UpdateTenant(ctx, &fairlogv1.UpdateTenantRequest{Name: neighborTenant, LimitRate: limitRate})
	}
	return tokens, err
}
