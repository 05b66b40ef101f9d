package main

import (
	"github.com/spf13/cobra"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func newNodeUpdateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "update NODE",
		Short:   "Change the addresses at which a node is reached",
		Example: "  fairlog node update 2 --peer-address 10.0.0.9:7402 --grpc-address 10.0.0.9:7400 --http-address 10.0.0.9:7401",
	}
	request := &fairlogv1.UpdateNodeRequest{}
	command.MarkFlagsOneRequired(addAddressFlags(command, &request.PeerAddress, &request.GrpcAddress, &request.HttpAddress)...)
	return setNodeAction(command, func(connection *client.Client, nodeID uint32) error {
		request.NodeId = nodeID
		response, err := connection.Cluster().UpdateNode(command.Context(), request)
		if err != nil {
			return err
		}
		return printResult(command, response, "updated node %d", nodeID)
	})
}

// addAddressFlags returns the names of the flags.
func addAddressFlags(command *cobra.Command, peerAddress, grpcAddress, httpAddress *string) []string {
	command.Flags().StringVar(peerAddress, "peer-address", "", "HOST:PORT that other nodes connect to")
	command.Flags().StringVar(grpcAddress, "grpc-address", "", "HOST:PORT that gRPC clients connect to")
	command.Flags().StringVar(httpAddress, "http-address", "", "HOST:PORT that HTTP clients connect to")
	return []string{"peer-address", "grpc-address", "http-address"}
}
