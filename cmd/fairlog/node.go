package main

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func init() {
	command := &cobra.Command{Use: "node", Short: "Add, update, drain, stop, remove and recover nodes"}
	command.AddCommand(newNodeAddCommand(), newNodeDrainCommand(), newNodeRemoveCommand(), newNodeSafeToStopCommand())
	command.AddCommand(newNodeConfirmDiskCommand(), newNodeRecoverCommand(), newNodeUpdateCommand())
	rootCommand.AddCommand(command)
}

// setNodeAction makes command take one NODE argument and pass it to run.
func setNodeAction(command *cobra.Command, run func(connection *client.Client, nodeID uint32) error) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) error {
		nodeID, err := parseIDArgument("NODE", arguments[0])
		if err != nil {
			return err
		}
		return run(connection, nodeID)
	})
	return command
}

func newNodeAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "add NODE",
		Short:   "Register a node under an ID that was never used",
		Example: "  fairlog node add 4 --zone a --peer-address 10.0.0.4:7402 --grpc-address 10.0.0.4:7400 --http-address 10.0.0.4:7401",
	}
	request := &fairlogv1.AddNodeRequest{}
	command.Flags().StringVar(&request.Zone, "zone", "", "failure domain of the node")
	for _, name := range append(addAddressFlags(command, &request.PeerAddress, &request.GrpcAddress, &request.HttpAddress), "zone") {
		command.Flags().Lookup(name).Usage += " (required)"
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return setNodeAction(command, func(connection *client.Client, nodeID uint32) error {
		request.NodeId = nodeID
		response, err := connection.Cluster().AddNode(command.Context(), request)
		if err != nil {
			return err
		}
		return printResult(command, response, "added node %d; start it on an empty data directory with 'fairlog serve --node-id %d --join PEER'", nodeID, nodeID)
	})
}

func newNodeDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "drain NODE",
		Short:   "Move a node's replicas to the other nodes of its zone",
		Example: "  fairlog node drain 4 && fairlog node remove 4",
	}
	noWait := command.Flags().Bool("no-wait", false, "return once the drain has started")
	return setNodeAction(command, func(connection *client.Client, nodeID uint32) error {
		response, err := connection.Cluster().DrainNode(command.Context(), &fairlogv1.NodeRequest{NodeId: nodeID})
		if err != nil {
			return err
		}
		if *noWait {
			return printResult(command, response, "node %d is draining", nodeID)
		}
		err = waitForCompletion(command.Context(), fmt.Sprintf("draining node %d", nodeID), func() (bool, string, error) {
			status, err := fetchClusterStatus(command, connection)
			if err != nil {
				return false, "", err
			}
			index := slices.IndexFunc(status.Nodes, func(node *fairlogv1.NodeStatus) bool { return node.Id == nodeID })
			if index < 0 {
				return false, "", fmt.Errorf("node %d has been removed", nodeID)
			}
			state := status.Nodes[index].State
			replicaCount := countGroups(status, func(group *fairlogv1.GroupStatus) bool { return slices.Contains(group.ReplicaNodeIds, nodeID) })
			if slices.Contains(status.MetadataGroup.GetReplicaNodeIds(), nodeID) {
				replicaCount++
			}
			// A node that is down never has the state "drained".
			return state == "drained" || state == "down" && replicaCount == 0, formatCount(replicaCount, "replica") + " left", nil
		})
		if err != nil {
			return err
		}
		return printResult(command, response, "node %d is drained", nodeID)
	})
}

func newNodeRemoveCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove NODE", Short: "Remove a drained or dead node; a dead node's replicas are rebuilt in its zone"}
	return setNodeAction(command, func(connection *client.Client, nodeID uint32) error {
		response, err := connection.Cluster().RemoveNode(command.Context(), &fairlogv1.NodeRequest{NodeId: nodeID})
		if err != nil {
			return err
		}
		return printResult(command, response, "removed node %d", nodeID)
	})
}

func newNodeSafeToStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "safe-to-stop NODE",
		Short:   "Exit with 0 if every group keeps its quorum without the node, and with 4 if not",
		Example: "  fairlog node safe-to-stop 2 && systemctl restart fairlog",
	}
	return setNodeAction(command, func(connection *client.Client, nodeID uint32) error {
		response, err := connection.Cluster().CheckSafeToStop(command.Context(), &fairlogv1.NodeRequest{NodeId: nodeID})
		if err != nil {
			return err
		}
		if response.Safe {
			return printResult(command, response, "node %d is safe to stop", nodeID)
		}
		err = printTable(command, response, func(table io.Writer) {
			for _, reason := range response.Reasons {
				fmt.Fprintln(table, escapeText(reason))
			}
		})
		if err != nil {
			return err
		}
		return &exitError{code: exitNegativeAnswer, cause: fmt.Errorf("node %d is not safe to stop", nodeID)}
	})
}
