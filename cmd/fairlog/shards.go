package main

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/hollowmere/fairlog/internal/serving/daemon"
)

// getShardCount returns the number of consecutive nodes of a local cluster that one process runs.
func getShardCount() uint32 {
	count, _ := strconv.Atoi(os.Getenv("SHARD_COUNT"))
	return uint32(max(count, 1))
}

// runShards is a prototype of a node with several event loops, each with its own groups, indexes and WAL.
func runShards(ctx context.Context, first daemon.Config) error {
	if (first.NodeID-1)%getShardCount() != 0 {
		<-ctx.Done()
		return nil
	}
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), (runtime.NumCPU()+2)/3))
	var shards errgroup.Group
	for index := range getShardCount() {
		config := first
		config.NodeID += index
		config.DataDirectory = filepath.Join(filepath.Dir(first.DataDirectory), fmt.Sprintf("node-%d", config.NodeID))
		for _, address := range []*string{&config.GRPCAddress, &config.HTTPAddress, &config.PeerAddress} {
			parsed := netip.MustParseAddrPort(*address)
			*address = netip.AddrPortFrom(parsed.Addr(), parsed.Port()+uint16(3*index)).String()
		}
		shards.Go(func() error { return daemon.Run(ctx, config) })
	}
	return shards.Wait()
}
