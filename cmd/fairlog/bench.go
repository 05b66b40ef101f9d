package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/platform/gctuner"
	"github.com/hollowmere/fairlog/internal/tools/bench"
	"github.com/hollowmere/fairlog/internal/tools/bench/report"
	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// The generator allocates generatorGarbageBytesPerCore, and at least minGeneratorGarbageBytes, between two
// collections. Each one delays its sends and receipts by up to 60 ms, which would be measured as the cluster's latency.
const generatorGarbageBytesPerCore, minGeneratorGarbageBytes = 128 << 20, 1 << 30

func init() { rootCommand.AddCommand(newBenchCommand()) }

func newBenchCommand() *cobra.Command {
	var (
		options   bench.Options
		outputs   reportOutputs
		scale     float64
		startAt   string
		tracePath string
		overrides workload.Overrides
	)
	command := &cobra.Command{
		Use:   "bench WORKLOAD.yaml",
		Short: "Run a workload with faults, verify every answer and report latency",
		Long: `Bench starts the workload's cluster as local processes, or with --endpoints uses a running one.
Only the flags select a running cluster, never $FAIRLOG_ENDPOINTS or $FAIRLOG_CLUSTER_FILE.
It offers the load, injects the faults, verifies every answer and prints a table. It exits 0 only
if the verification and every expect key hold. docs/benchmarking.md describes workload files.`,
		Example: `  fairlog bench workloads/demo.yaml
  fairlog bench workloads/imports.yaml --scale 0.5 --json imports.json --html imports.html`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			w, err := workload.Load(arguments[0], scale, overrides)
			if err != nil {
				return newUsageError("%w", err)
			}
			garbageBytes := max(minGeneratorGarbageBytes, generatorGarbageBytesPerCore*uint64(runtime.GOMAXPROCS(0)))
			gctuner.ReserveHugePages(minGeneratorGarbageBytes)
			gctuner.Start(garbageBytes, garbageBytes)
			if startAt == "-" {
				options.AwaitStartTime = func() (time.Time, error) { return bench.AwaitStartTime(command.InOrStdin(), command.OutOrStdout()) }
			} else if options.StartTime, err = parseStartTime(startAt); err != nil {
				return err
			}
			if options.External, err = loadExternalConfig(command); err != nil {
				return err
			}
			if options.External == nil && os.Getenv("GOMAXPROCS") == "" {
				// Idle Go schedulers spin, on cores that the nodes need.
				runtime.GOMAXPROCS(max(min(runtime.GOMAXPROCS(0), 4), runtime.GOMAXPROCS(0)*3/8/w.Generators))
				options.Local.ClientCoreCount = bench.CountReservedCores(w, runtime.GOMAXPROCS(0))
			}
			if err := cmp.Or(options.Validate(w), outputs.checkDirectories()); err != nil {
				return newUsageError("%w", err)
			}
			if coreCount := options.Local.NodeCoreCount; options.External == nil && coreCount > 0 {
				if ownCoreCount, err := localcluster.PinOwnProcess(w.Cluster.Nodes, coreCount); err != nil {
					return err
				} else if ownCoreCount > 0 {
					runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), ownCoreCount))
				}
			}
			if tracePath != "" {
				traceFile, err := os.Create(tracePath)
				if err != nil {
					return newUsageError("--traces: %w", err)
				}
				defer func() { _ = traceFile.Close() }()
				options.Traces = traceFile
			}
			options.Progress = command.ErrOrStderr()
			result, err := bench.Run(command.Context(), w, options)
			if err != nil {
				return err
			}
			return outputs.writeReport(command, result)
		},
	}
	flags := command.Flags()
	outputs.addFlags(command)
	flags.Float64Var(&scale, "scale", 1, "factor for rates, concurrency and goodput floors")
	flags.StringSliceVar(&overrides.Variants, "variant", nil, "apply these variants of the workload file, in order")
	flags.StringArrayVar(&overrides.Assignments, "set", nil, "override a key of the workload file, as `PATH=YAML`; repeatable")
	flags.StringVar(&options.DiskBandwidthCommand, "disk-bandwidth-command", "",
		"shell command of an external disk throttle, which disk_bandwidth faults run with a node ID and bytes per second")
	flags.StringVar(&options.Local.Directory, "data-dir", "", "directory under which the nodes' data is created and then deleted (default: the temporary directory)")
	flags.StringVar(&options.Local.Binary, "server-binary", "", "fairlog executable of the nodes (default: this one)")
	flags.StringVar(&options.Local.LogDirectory, "log-dir", "", "directory in which the nodes' logs are kept")
	flags.IntVar(&options.Local.NodeCoreCount, "node-cores", 0, "pin each node to this many cores of its own, with taskset")
	addNodeFlags(command, &options.Local)
	flags.StringVar(&options.ProfileDirectory, "profile-dir", "", "directory for CPU profiles of the nodes and the generator")
	flags.StringVar(&tracePath, "traces", "", "write the phases of 1 in 128 in-share appends, and each in-share failure, to the CSV `FILE`")
	flags.DurationVar(&options.SendInterval, "send-interval", bench.DefaultSendInterval, "minimum time between an open-loop sender's wake-ups")
	flags.IntVar(&options.ShardIndex, "shard-index", 0, "with --endpoints: this generator's shard, from 0")
	flags.IntVar(&options.ShardCount, "shard-count", 1, "with --endpoints: number of generators")
	flags.BoolVar(&options.PinGroups, "pin-groups", false, "with --shard-count N: create this shard's tenants in every N-th group only")
	flags.StringVar(&startAt, "start-at", "", "start of the load, as RFC 3339 or Unix seconds; - prints a line once the generator is ready, and then reads the time")
	flags.BoolVar(&options.ExternalFaults, "external-faults", false, "ignore the workload's faults, and permit an external cluster's nodes to restart")
	flags.BoolVar(&options.KeepTenants, "keep-tenants", false, "with --endpoints: do not delete the tenants afterwards")
	command.AddCommand(newBenchMergeCommand(), newBenchPlotCommand())
	return command
}

// loadExternalConfig returns nil unless a flag names a cluster. The environment alone never
// directs load and faults at a running cluster.
func loadExternalConfig(command *cobra.Command) (*client.Config, error) {
	flags := command.Flags()
	if !flags.Changed("endpoints") && !flags.Changed("cluster-file") {
		return nil, nil
	}
	if len(globalFlags.endpoints) == 0 && globalFlags.clusterFile == "" {
		return nil, newUsageError("--endpoints or --cluster-file is empty")
	}
	for _, name := range []string{"data-dir", "server-binary", "log-dir", "node-wrapper", "node-argument", "node-cores", "admission", "tls"} {
		if flags.Changed(name) {
			return nil, newUsageError("--%s applies only to a cluster that bench starts, not with --endpoints or --cluster-file", name)
		}
	}
	config, err := loadClientConfig()
	return &config, err
}

func parseStartTime(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	startTime, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return startTime, newUsageError("--start-at is %q, expected RFC 3339 or Unix seconds", text)
	}
	return startTime, nil
}

// reportOutputs holds the paths of a report's files. An empty path writes none.
type reportOutputs struct {
	jsonPath, htmlPath string
}

func (o *reportOutputs) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.jsonPath, "json", "", "write the JSON report to `FILE`")
	command.Flags().StringVar(&o.htmlPath, "html", "", "write a page with plots to `FILE`")
}

// checkDirectories detects a mistyped path before the run instead of after it.
func (o *reportOutputs) checkDirectories() error {
	for _, path := range []string{o.jsonPath, o.htmlPath} {
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return fmt.Errorf("output file %q: %w", path, err)
		}
	}
	return nil
}

// writeReport prints the table and writes the files. It returns an error if the run failed.
func (o *reportOutputs) writeReport(command *cobra.Command, result *report.Report) error {
	err := errors.Join(
		result.WriteTable(command.OutOrStdout()),
		writeRenderedFile(o.jsonPath, result.WriteJSON),
		writeRenderedFile(o.htmlPath, result.WriteHTML))
	if err == nil && !result.Passed {
		return fmt.Errorf("workload %q failed %d checks", result.Name, len(result.Failures))
	}
	return err
}

func writeRenderedFile(path string, render func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	var content bytes.Buffer
	if err := render(&content); err != nil {
		return err
	}
	return os.WriteFile(path, content.Bytes(), 0o644)
}
