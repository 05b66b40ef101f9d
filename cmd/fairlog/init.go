package main

import (
	"github.com/spf13/cobra"

	"github.com/hollowmere/fairlog/internal/daemon"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

func init() { rootCommand.AddCommand(newInitCommand()) }

func newInitCommand() *cobra.Command {
	var specPath, dataDirectory, keyPath string
	var nodeID uint32
	command := &cobra.Command{
		Use:   "init",
		Short: "Create the data directory of a founding node",
		Long: `Create the data directory of a founding node. Run it once for each node of the spec, with the
same spec and cluster key, before the node first starts.

Never run it for a node that has lost its disk: start that node on an empty directory with --join.

Each flag can also be set by a variable, such as FAIRLOG_NODE_ID, as for 'fairlog serve'.`,
		Example: "  fairlog init --spec cluster.yaml --node-id 1 --data-dir /var/lib/fairlog --cluster-key-file cluster.key",
		Args:    cobra.NoArgs,
		PreRunE: func(command *cobra.Command, _ []string) error {
			return applyVariables(command.LocalNonPersistentFlags())
		},
		RunE: func(command *cobra.Command, _ []string) error {
			var spec metadata.Spec
			if err := daemon.DecodeYAMLFile(specPath, &spec); err != nil {
				return err
			}
			key, err := clusterkey.Load(keyPath)
			if err != nil {
				return err
			}
			if err := daemon.Initialize(spec, nodeID, dataDirectory, key); err != nil {
				return err
			}
			return printResult(command, map[string]any{"nodeId": nodeID, "dataDirectory": dataDirectory},
				"Initialized node %d of %d in %s.", nodeID, len(spec.Nodes), dataDirectory)
		},
	}
	flags := command.Flags()
	flags.StringVar(&specPath, "spec", "", "YAML file with the founding nodes and the number of groups")
	flags.Uint32Var(&nodeID, "node-id", 0, "this node's id in the spec")
	flags.StringVar(&dataDirectory, "data-dir", "", "directory to create; it must be missing or empty")
	flags.StringVar(&keyPath, "cluster-key-file", "", "file from 'fairlog key create'")
	for _, name := range []string{"spec", "node-id", "data-dir", "cluster-key-file"} {
		_ = command.MarkFlagRequired(name)
	}
	return command
}
