package main

import (
	"github.com/spf13/cobra"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func init() {
	command := &cobra.Command{Use: "group", Short: "Add Raft groups and move their leaders"}
	command.AddCommand(newGroupTransferLeaderCommand(), newGroupAddCommand())
	rootCommand.AddCommand(command)
}

func newGroupTransferLeaderCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "transfer-leader GROUP [NODE]",
		Short:   "Transfer a group's leadership to a node, or to its best follower",
		Example: "  fairlog group transfer-leader 3 2",
		Args:    cobra.RangeArgs(1, 2),
	}
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) (err error) {
		request := &fairlogv1.TransferLeaderRequest{}
		if request.GroupId, err = parseIDArgument("GROUP", arguments[0]); err != nil {
			return err
		}
		if len(arguments) == 2 {
			if request.NodeId, err = parseIDArgument("NODE", arguments[1]); err != nil {
				return err
			}
		}
		response, err := connection.Cluster().TransferLeader(command.Context(), request)
		if err != nil {
			return err
		}
		return printResult(command, response, "transferred the leadership of group %d", request.GroupId)
	})
	return command
}

func newGroupAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "add",
		Short:   "Add empty groups, for new and moved tenants",
		Example: "  fairlog group add --count 8",
		Args:    cobra.NoArgs,
	}
	count := command.Flags().Uint32("count", 1, "number of groups to add")
	command.RunE = runWithClient(func(connection *client.Client, _ []string) error {
		response, err := connection.Cluster().AddGroups(command.Context(), &fairlogv1.AddGroupsRequest{Count: *count})
		if err != nil {
			return err
		}
		return printResult(command, response, "added %s", formatCount(*count, "group"))
	})
	return command
}
