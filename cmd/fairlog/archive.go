package main

import (
	"github.com/spf13/cobra"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func init() {
	command := &cobra.Command{Use: "archive", Short: "Administer the cluster's archive"}
	command.AddCommand(newArchiveFinishMoveCommand())
	rootCommand.AddCommand(command)
}

func newArchiveFinishMoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finish-move --old-bucket-lost",
		Short: "Use the bucket of a new --archive-url although the old bucket cannot record the move",
		Long: `A move of the archive finishes by itself once the old bucket has recorded it and its objects are copied.
This command ends that wait. Records that only the old bucket has are unreadable until you copy them.
If the old bucket returns, delete it after that copy: a restore from it would succeed with an outdated state.`,
		Example: "  fairlog archive finish-move --old-bucket-lost",
		Args:    cobra.NoArgs,
	}
	isOldBucketLost := command.Flags().Bool("old-bucket-lost", false, "state that the old bucket is lost, or can never be written again")
	command.RunE = runWithClient(func(connection *client.Client, _ []string) error {
		if !*isOldBucketLost {
			return newUsageError("--old-bucket-lost is missing: a move whose old bucket works finishes without this command")
		}
		response, err := connection.Cluster().UpdateCluster(command.Context(), &fairlogv1.UpdateClusterRequest{OldBucketLost: true})
		if err != nil {
			return err
		}
		return printResult(command, response, "the archive continues in the new bucket")
	})
	return command
}
