package main

import (
	"encoding/json"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

const defaultDevBasePort = 7400

func init() { rootCommand.AddCommand(newDevCommand()) }

func newDevCommand() *cobra.Command {
	var options localcluster.Options
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster, one process per node",
		Long: `Dev starts a cluster on loopback, or restarts the one in --data-dir. When every group has a
leader it writes cluster.json there, and the other commands then need no flags.

SIGINT or SIGTERM stops the nodes and keeps their data. Dev does not restart a node that exits;
cluster.json has the command that does.`,
		Example: `  fairlog dev
  fairlog dev --nodes 6 --groups 16 --data-dir /tmp/cluster --base-port 8400`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// An omitted flag takes its value from an existing cluster.
			for name, value := range map[string]*int{"nodes": &options.NodeCount, "zones": &options.ZoneCount, "groups": &options.GroupCount} {
				if !command.Flags().Changed(name) {
					*value = 0
				} else if *value < 1 {
					return newUsageError("--%s is %d, expected at least 1", name, *value)
				}
			}
			if !command.Flags().Changed("base-port") {
				options.BasePort, options.DefaultBasePort = 0, defaultDevBasePort
			}
			if options.Directory == "" {
				return newUsageError("--data-dir is empty")
			}
			return runDev(command, options)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.NodeCount, "nodes", 3, "number of nodes")
	flags.IntVar(&options.ZoneCount, "zones", 3, "number of zones")
	flags.IntVar(&options.GroupCount, "groups", 8, "number of groups")
	flags.StringVar(&options.Directory, "data-dir", localcluster.DefaultDirectory, "directory of the cluster's data and logs")
	flags.IntVar(&options.BasePort, "base-port", defaultDevBasePort, "first of three ports for each node (gRPC, HTTP, peer); 0 selects free ports")
	flags.BoolVar(&options.EnableFaultInjection, "enable-fault-injection", false, "let the nodes accept fault commands")
	addNodeFlags(command, &options)
	return command
}

// addNodeFlags defines the flags with which dev and bench configure the nodes that they start.
func addNodeFlags(command *cobra.Command, options *localcluster.Options) {
	flags := command.Flags()
	flags.StringVar(&options.NodeWrapper, "node-wrapper", "", "command that precedes each node's command; {id} becomes the node ID")
	flags.StringArrayVar(&options.ExtraArguments, "node-argument", nil, "further argument of 'fairlog serve'; repeatable")
	flags.StringVar(&options.ArchiveURL, "archive-url", "", "the nodes' archive, such as file:///tmp/archive")
	flags.StringVar(&options.Admission, "admission", "", "the nodes' admission policy: fair (default) or none")
	flags.BoolVar(&options.TLS, "tls", false, "create certificates and use TLS on every connection")
}

func runDev(command *cobra.Command, options localcluster.Options) error {
	errorOutput := command.ErrOrStderr()
	options.OnExit = func(exit localcluster.Exit) {
		fmt.Fprintf(errorOutput, "node %d exited (%s); its log is %s\n", exit.NodeID, exit.Status, exit.LogFile)
	}
	cluster, err := localcluster.Start(command.Context(), options)
	if err != nil {
		return err
	}
	if err := localcluster.RecordDirectory(cluster.GetDirectory()); err != nil {
		fmt.Fprintf(errorOutput, "other commands need --cluster-file, because the directory was not recorded: %v\n", err)
	}
	for _, nodeID := range cluster.GetUnconfirmedNodeIDs() {
		fmt.Fprintf(errorOutput, "Node %d waits beside a lost disk, and its data directory may not be as the node left it. If it was not restored, "+
			"run 'fairlog node confirm-disk %[1]d'. Otherwise add --accept-data-loss. 'fairlog status' names any other node that waits.\n", nodeID)
	}
	printDevCluster(command, cluster)
	<-command.Context().Done()
	return cluster.Stop()
}

func printDevCluster(command *cobra.Command, cluster *localcluster.Cluster) {
	output, description := command.OutOrStdout(), cluster.GetDescription()
	if globalFlags.json {
		_ = json.NewEncoder(output).Encode(description) // The cluster keeps running if the output is closed.
		return
	}
	scheme := "http"
	if description.TLSDirectory != "" {
		scheme = "https"
	}
	for _, node := range description.Nodes {
		fmt.Fprintf(output, "node %d  zone %s  pid %d  gRPC %s  %s://%s\n", node.ID, node.Zone, node.PID, node.GRPCAddress, scheme, node.HTTPAddress)
	}
	state := "is ready"
	if len(cluster.GetUnconfirmedNodeIDs()) > 0 {
		state = "waits for a confirmation"
	}
	fmt.Fprintf(output, "The cluster %s. Its admin token is in %s. Press Ctrl-C to stop it.\n", state,
		filepath.Join(cluster.GetDirectory(), localcluster.DescriptionFileName))
}
