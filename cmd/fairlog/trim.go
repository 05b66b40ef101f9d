package main

import (
	"cmp"
	"strconv"

	"github.com/spf13/cobra"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func init() { rootCommand.AddCommand(newTrimCommand()) }

func newTrimCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "trim TENANT (OFFSET | POSITION)",
		Short:   "Permanently drop the whole appends below an offset",
		Example: "  fairlog trim payments 1000",
		Args:    cobra.ExactArgs(2),
	}
	var logEpoch uint64
	addLogEpochFlag(command, &logEpoch)
	guard := addDeletionGuard(command)
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) error {
		offset, err := strconv.ParseUint(arguments[1], 10, 64)
		position := client.Position{LogEpoch: logEpoch, Offset: offset}
		if err != nil && position.UnmarshalText([]byte(arguments[1])) != nil {
			return newUsageError("OFFSET is %q, expected an unsigned integer or a position", arguments[1])
		}
		if err != nil && command.Flags().Changed("log-epoch") {
			return newUsageError("--log-epoch needs an OFFSET, but %q is a position", arguments[1])
		}
		tenantID, err := guard.confirmTrim(connection, arguments[0], position.Offset)
		if err != nil {
			return err
		}
		if position.TenantID == 0 && tenantID != 0 && position.LogEpoch != 0 { // The confirmed ID does not identify the offset's log.
			routes, err := connection.Cluster().GetRoutes(command.Context(), &fairlogv1.GetRoutesRequest{Tenants: arguments[:1]})
			if err != nil {
				return err
			}
			if len(routes.Routes) > 0 && routes.Routes[0].AmbiguousLogEpoch == position.LogEpoch {
				position.LogEpoch = 0
			}
		}
		position.TenantID = cmp.Or(position.TenantID, tenantID)
		startOffset, err := connection.TrimToPosition(command.Context(), arguments[0], position)
		if err != nil {
			return err
		}
		return printResult(command, &fairlogv1.TrimResponse{StartOffset: startOffset}, "the log starts at offset %d", startOffset)
	})
	return command
}
