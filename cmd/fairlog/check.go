package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/mattn/go-shellwords"
	"github.com/spf13/cobra"

	"github.com/hollowmere/fairlog/internal/tools/checker"
	"github.com/hollowmere/fairlog/internal/tools/checker/history"
)

func init() { rootCommand.AddCommand(newCheckCommand()) }

func newCheckCommand() *cobra.Command {
	var options checker.Options
	var historyPath, clientCommand string
	command := &cobra.Command{
		Use:   "check",
		Short: "Record concurrent clients under faults and check the history against the guarantees",
		Long: `Check starts a cluster of local processes and injects faults drawn from a seed. With --endpoints and
an admin token it uses a running cluster instead, injects nothing, and expects that cluster to recover
after --duration and to have no other load. It ends by making each replica the leader and reading it.
With --archive-url it then restores the archive into another cluster, and reads that too.
Only the flags select a running cluster, never $FAIRLOG_ENDPOINTS or $FAIRLOG_CLUSTER_FILE.
It exits 0 only if the history violates no guarantee. docs/guarantees.md describes the checks.

Faults: ` + strings.Join(checker.ListFaults(), ", "),
		Example: `  fairlog check --duration 2m --log-dir logs
  fairlog check --faults kill-all,pause --seed 7
  fairlog check --endpoints node1.example.com:7400,node2.example.com:7400 --token "$ADMIN_TOKEN" --duration 5m`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.External, err = loadExternalConfig(command); err != nil {
				return err
			}
			for _, name := range []string{"faults", "nodes", "groups"} {
				if options.External != nil && command.Flags().Changed(name) {
					return newUsageError("--%s applies only to a cluster that check starts, not with --endpoints or --cluster-file", name)
				}
			}
			if !command.Flags().Changed("seed") {
				options.Seed = uint64(rand.Uint32())
			}
			if !command.Flags().Changed("faults") {
				options.Faults = slices.DeleteFunc(checker.ListFaults(), func(name string) bool {
					return checker.IsArchiveFault(name) && options.Local.ArchiveURL == ""
				})
			}
			if options.ClientCommand, err = shellwords.Parse(clientCommand); err != nil {
				return newUsageError("--client-command is %q: %w", clientCommand, err)
			}
			if err := options.Validate(); err != nil {
				return newUsageError("%w", err)
			}
			file, err := os.Create(historyPath)
			if err != nil {
				return err
			}
			options.Progress = command.ErrOrStderr()
			operations, err := checker.RecordHistory(command.Context(), options)
			if err = errors.Join(err, history.WriteOperations(file, operations), file.Close(), command.Context().Err()); err != nil {
				return err
			}
			return printCheckReport(command.OutOrStdout(), history.Check(operations))
		},
	}
	flags := command.Flags()
	flags.DurationVar(&options.Duration, "duration", time.Minute, "duration of the load")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the faults and requests (default: random)")
	flags.StringSliceVar(&options.Faults, "faults", nil, "faults to inject (default: all)")
	flags.IntVar(&options.ClientCount, "clients", 32, "number of concurrent clients")
	flags.IntVar(&options.TenantCount, "tenants", 6, "number of tenants to create")
	flags.DurationVar(&options.ThinkTime, "think-time", 20*time.Millisecond, "mean pause of a client between scenarios")
	flags.DurationVar(&options.RecoveryTimeout, "recovery-timeout", 2*time.Minute, "limit of each wait for the cluster to recover")
	flags.StringVar(&historyPath, "history", "history.jsonl", "write the history to `FILE`")
	flags.StringVar(&clientCommand, "client-command", "", "`COMMAND` of a driver through which the load calls an SDK of another language (default: the Go SDK, gRPC and HTTP)")
	flags.IntVar(&options.Local.NodeCount, "nodes", 3, "number of nodes, in three zones")
	flags.IntVar(&options.Local.GroupCount, "groups", 4, "number of groups")
	flags.StringVar(&options.Local.Directory, "data-dir", "", "directory under which the nodes' data is created and then deleted (default: the temporary directory)")
	flags.StringVar(&options.Local.Binary, "server-binary", "", "fairlog executable of the nodes (default: this one)")
	flags.StringVar(&options.Local.LogDirectory, "log-dir", "", "directory in which the nodes' logs are kept")
	addNodeFlags(command, &options.Local)
	command.AddCommand(newCheckFileCommand())
	return command
}

func newCheckFileCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "file HISTORY",
		Short:   "Check a saved history",
		Example: "  fairlog check file history.jsonl",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer func() { _ = file.Close() }()
			operations, err := history.ReadOperations(file)
			if err != nil {
				return fmt.Errorf("read %s: %w", arguments[0], err)
			}
			return printCheckReport(command.OutOrStdout(), history.Check(operations))
		},
	}
}

// printCheckReport returns an error if the report has a violation.
func printCheckReport(output io.Writer, report *history.Report) error {
	buffered := bufio.NewWriter(output)
	var err error
	if globalFlags.json {
		err = json.NewEncoder(buffered).Encode(report)
	} else {
		for _, result := range slices.Sorted(maps.Keys(report.OperationCounts)) {
			fmt.Fprintf(buffered, "%8d %s\n", report.OperationCounts[result], result)
		}
		for _, violation := range report.Violations {
			fmt.Fprintf(buffered, "VIOLATION %s: %s\n", violation.Check, violation.Message)
			for _, operation := range violation.Operations {
				fmt.Fprintf(buffered, "    %v\n", operation)
			}
		}
		if len(report.Violations) == 0 {
			fmt.Fprintln(buffered, "PASS: the history violates no guarantee")
		}
	}
	if err = errors.Join(err, buffered.Flush()); err == nil && len(report.Violations) > 0 {
		return fmt.Errorf("the history has violations, by check: %v", report.ViolationCounts)
	}
	return err
}
