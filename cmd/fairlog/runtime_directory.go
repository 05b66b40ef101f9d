package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/hollowmere/fairlog/internal/engine/rollback"
)

func init() {
	command := &cobra.Command{Use: "runtime-dir", Short: "Create or empty a node's runtime directory, as from an image without a shell"}
	command.AddCommand(newRuntimeDirectoryCreateCommand(), newRuntimeDirectoryEmptyCommand())
	rootCommand.AddCommand(command)
}

func newRuntimeDirectoryCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create DIRECTORY --owner UID",
		Short:   "Create DIRECTORY if it is missing, and give it to the node's user; keeps its content",
		Example: "  fairlog runtime-dir create /run/fairlog --owner 65532",
		Args:    cobra.ExactArgs(1),
	}
	ownerID := command.Flags().Uint32("owner", 0, "the numeric ID of the user that runs the node")
	_ = command.MarkFlagRequired("owner")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		directory := arguments[0]
		if err := os.MkdirAll(directory, 0o755); err != nil {
			return err
		}
		if err := os.Chown(directory, int(*ownerID), -1); err != nil {
			return err
		}
		return printResult(command, map[string]any{"directory": directory, "owner": *ownerID}, "%s belongs to user %d", directory, *ownerID)
	}
	return command
}

func newRuntimeDirectoryEmptyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "empty DIRECTORY",
		Short: "Delete the continuity marks in DIRECTORY, on a machine that a node has left",
		Long: `Delete the continuity marks in DIRECTORY, on a machine that a node has left. No copy of the node's data directory can
then vote there without its peers' answers. The command refuses the mark of a running node.`,
		Example: "  fairlog runtime-dir empty /run/fairlog",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			markCount, err := rollback.DeleteMarks(arguments[0])
			if err != nil {
				return err
			}
			return printResult(command, map[string]int{"markCount": markCount}, "deleted %s in %s", formatCount(markCount, "mark"), arguments[0])
		},
	}
}
