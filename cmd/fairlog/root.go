package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/hollowmere/fairlog/internal/server"
)

// Exit codes. docs/cli.md lists them for scripts.
const (
	exitFailure        = 1
	exitUsage          = 2
	exitOutcomeUnknown = 3
	exitNegativeAnswer = 4
	exitInterrupted    = 130
)

// globalFlags holds the flags that every subcommand inherits.
var globalFlags struct {
	endpoints   []string
	token       string
	caFile      string
	clusterFile string
	timeout     time.Duration
	json        bool
}

var rootCommand = newRootCommand()

func newRootCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fairlog",
		Short: "A replicated write-ahead log that keeps each tenant's commits fast",
		Example: `  fairlog dev &
  fairlog tenant create payments
  echo '{"amount": 12}' | fairlog append payments
  fairlog read payments`,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	command.Version = server.GetBuild()
	flags := command.PersistentFlags()
	flags.StringSliceVar(&globalFlags.endpoints, "endpoints", nil, "gRPC addresses of some nodes, as HOST:PORT,... ($FAIRLOG_ENDPOINTS)")
	flags.StringVar(&globalFlags.token, "token", "", "bearer token ($FAIRLOG_TOKEN)")
	flags.StringVar(&globalFlags.caFile, "ca-file", "", "PEM file of the cluster's certificate authority; enables TLS ($FAIRLOG_CA_FILE)")
	flags.StringVar(&globalFlags.clusterFile, "cluster-file", "", "cluster.json written by 'fairlog dev', used without --endpoints ($FAIRLOG_CLUSTER_FILE)")
	flags.DurationVar(&globalFlags.timeout, "timeout", 0, "time limit of each request, retries included (default 30s; 10m for a bulk append; 1m without progress for a restore; 5s to reach the cluster)")
	flags.BoolVar(&globalFlags.json, "json", false, "print results as JSON")
	return command
}

// exitError is an error that selects the process's exit code.
type exitError struct {
	code  int
	cause error
}

func (e *exitError) Error() string { return e.cause.Error() }
func (e *exitError) Unwrap() error { return e.cause }

// newUsageError reports an invalid argument or flag value.
func newUsageError(format string, arguments ...any) error {
	return &exitError{code: exitUsage, cause: fmt.Errorf(format, arguments...)}
}

// executeRootCommand runs the subcommand that arguments select, prints its error and returns the exit code.
func executeRootCommand(ctx context.Context, arguments []string) int {
	parsed := false
	rootCommand.PersistentFlags().VisitAll(applyFlagRules)
	instrumentCommands(rootCommand, func() { parsed = true })
	rootCommand.SetArgs(arguments)
	command, err := rootCommand.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	code := exitFailure
	var coded *exitError
	switch {
	case !parsed:
		code = exitUsage
	case errors.As(err, &coded):
		code = coded.code
	case ctx.Err() != nil:
		code = exitInterrupted
	}
	fmt.Fprintf(os.Stderr, "%s: %v\n", command.CommandPath(), err)
	if code == exitUsage {
		fmt.Fprintf(os.Stderr, "Usage: %s\nRun '%s --help' for details.\n", command.UseLine(), command.CommandPath())
	}
	return code
}

// instrumentCommands makes each descendant of parent call onRun once cobra has accepted its
// flags and arguments, applies applyFlagRules, and makes a command group reject an unknown subcommand.
func instrumentCommands(parent *cobra.Command, onRun func()) {
	for _, command := range parent.Commands() {
		command.Flags().VisitAll(applyFlagRules)
		if !command.Runnable() {
			command.Args = cobra.NoArgs
			command.RunE = func(group *cobra.Command, _ []string) error { return group.Help() }
		}
		if run := command.RunE; run != nil {
			command.RunE = func(selected *cobra.Command, arguments []string) error {
				onRun()
				if err := cmp.Or(validateSingleValues(selected), validateClusterSelection(selected)); err != nil {
					return err
				}
				return run(selected, arguments)
			}
		}
		instrumentCommands(command, onRun)
	}
}

// validateClusterSelection refuses an empty flag, as from an unset shell variable, which would select another cluster.
func validateClusterSelection(command *cobra.Command) error {
	for _, name := range []string{"endpoints", "cluster-file"} {
		if command.Flags().Changed(name) && len(globalFlags.endpoints) == 0 && globalFlags.clusterFile == "" {
			return newUsageError("--%s is empty", name)
		}
	}
	return nil
}
