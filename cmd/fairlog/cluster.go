package main

import (
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func init() {
	command := &cobra.Command{Use: "cluster", Short: "Change the settings of the whole cluster"}
	command.AddCommand(newClusterUpdateCommand())
	rootCommand.AddCommand(command)
}

func newClusterUpdateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "update",
		Short:   "Change point_capacity or latency_target; 'fairlog status' shows both",
		Example: "  fairlog cluster update --point-capacity 100MB --latency-target 30ms",
		Args:    cobra.NoArgs,
	}
	var pointCapacity byteCountValue
	command.Flags().Var(&pointCapacity, "point-capacity", "point cost per second that each node is rated for, such as 64MB")
	latencyTarget := command.Flags().Duration("latency-target", 0, "p99 commit latency of in-share appends, 1ms to 10s; a new cluster has 20ms")
	command.MarkFlagsOneRequired("point-capacity", "latency-target")
	command.RunE = runWithClient(func(connection *client.Client, _ []string) error {
		request := &fairlogv1.UpdateClusterRequest{}
		if command.Flags().Changed("point-capacity") {
			if pointCapacity < fairlogv1.MaxPointCost {
				return newUsageError("--point-capacity is %d, which is less than one append can cost: give a unit, as in 64MB",
					uint64(pointCapacity))
			}
			request.PointCapacity = (*uint64)(&pointCapacity)
		}
		if command.Flags().Changed("latency-target") {
			request.LatencyTarget = durationpb.New(*latencyTarget)
		}
		response, err := connection.Cluster().UpdateCluster(command.Context(), request)
		if err != nil {
			return err
		}
		return printResult(command, response, "updated the cluster")
	})
	return command
}
