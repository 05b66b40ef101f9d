// Command neighbor measures what one tenant's token can do to another tenant.
//
// For each behavior, a process of its own lets one tenant, the neighbor, repeat valid calls on many connections.
// Meanwhile the payer appends 1,000 times a second, reads, does both through a follower, and connects anew.
// The run fails if a call of the payer fails, if a p99 reaches 20 ms, or if a node exceeds its memory limit.
//
//	go run ./internal/tools/neighbor -binary ./fairlog -data-dir /dev/shm -node-cores 2 [BEHAVIOR...]
//
// With -endpoints it uses a running cluster without other tenants, and creates and deletes its own. Run it with the same
// behaviors on two machines: with -side payer on one, and -side neighbor on the other.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	latencyLimit = 20 * time.Millisecond
	bothSides    = "both"
	payerSide    = "payer"
	neighborSide = "neighbor"
)

var (
	connectionCount  = flag.Int("connections", 2000, "connections of the neighbor")
	duration         = flag.Duration("duration", 8*time.Second, "time for each behavior")
	memoryLimit      = flag.Uint64("memory-limit", 1<<30, "the nodes' --memory-limit in bytes")
	limitRate        = flag.Uint64("limit-rate", 0, "the neighbor's limit_rate in bytes per second")
	profileDirectory = flag.String("profile-dir", "", "directory that receives the leader's profiles and execution traces")

	binary        = flag.String("binary", "fairlog", "executable of the local nodes")
	dataDirectory = flag.String("data-dir", os.TempDir(), "directory under which the nodes' data is created and then deleted")
	groupCount    = flag.Int("groups", 1, "groups of the local cluster")
	isTLSEnabled  = flag.Bool("tls", false, "use TLS in the local cluster")
	isDiskStalled = flag.Bool("stall-disk", false, "stall the disk of one follower of the local cluster")
	nodeCoreCount = flag.Int("node-cores", 0, "pin each node to this many cores, and the neighbor to all others but one")

	endpoints = flag.String("endpoints", "", "gRPC addresses of a running cluster, whose admin token is in $FAIRLOG_TOKEN")
	caFile    = flag.String("ca-file", "", "with -endpoints: PEM file of the certificate authority; enables TLS")
	side      = flag.String("side", bothSides, "with -endpoints: 'payer' or 'neighbor' runs only that tenant's clients")
)

func main() {
	flag.Parse()
	if err := runCommand(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runCommand() (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if os.Getenv(tokenVariable) != "" {
		if neighborTLS, err = loadClientTLS(*caFile); err == nil {
			runNeighbor(ctx, behaviors[flag.Arg(0)])
		}
		return err
	}
	if isOneSide := *side == payerSide || *side == neighborSide; *side != bothSides && (!isOneSide || *endpoints == "") {
		return fmt.Errorf("-side is %q: expected both, or with -endpoints payer or neighbor", *side)
	}
	names, allNames := flag.Args(), slices.Sorted(maps.Keys(behaviors))
	if len(names) == 0 {
		names = allNames
	}
	for _, name := range names {
		if behaviors[name] == nil {
			return fmt.Errorf("unknown behavior %q: expected one of %v", name, allNames)
		}
	}
	fmt.Println("The payer's p99 in ms: the worst alone, and of each call beside the neighbor. The leader's cores.")
	fmt.Printf("%-20s %6s %8s %8s %8s %8s %8s %8s %8s %6s %7s %12s\n", "behavior",
		"alone", "append", "read", "f-append", "f-read", "old-read", "failures", "RSS MiB", "cores", "steal %", "its calls/s")
	var failures []error
	for _, name := range names {
		if err := runBehavior(ctx, name); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", name, err))
		}
	}
	return errors.Join(failures...)
}

// runBehavior prints one row of the table, and returns an error if the row misses a limit.
func runBehavior(ctx context.Context, name string) error {
	return withCluster(ctx, name, func(c *cluster) error {
		var measured *measurement
		var callRate []byte
		sides, ctx := errgroup.WithContext(ctx)
		if *side != neighborSide {
			sides.Go(func() (err error) { measured, err = c.measurePayer(ctx, name); return err })
		}
		if *side != payerSide {
			sides.Go(func() (err error) { callRate, err = c.runNeighborProcess(ctx, name); return err })
		}
		if err := sides.Wait(); err != nil {
			return err
		}
		if measured == nil {
			fmt.Printf("%-20s %97s\n", name, callRate)
			return nil
		}
		fmt.Printf("%-20s %s %12s\n", name, measured.formatColumns(), callRate)
		return measured.checkLimits()
	})
}
