package main

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func init() {
	command := &cobra.Command{Use: "balance", Short: "Inspect, pause and resume automatic tenant moves"}
	command.AddCommand(newBalanceStatusCommand(),
		newBalanceSwitchCommand("pause", "Start no further automatic move; running moves continue", true),
		newBalanceSwitchCommand("resume", "Allow automatic moves again", false))
	rootCommand.AddCommand(command)
}

func newBalanceSwitchCommand(name, description string, isPaused bool) *cobra.Command {
	command := &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs}
	command.RunE = runWithClient(func(connection *client.Client, _ []string) error {
		request := &fairlogv1.UpdateClusterRequest{BalancingPaused: &isPaused}
		response, err := connection.Cluster().UpdateCluster(command.Context(), request)
		if err != nil {
			return err
		}
		return printResult(command, response, "balancing is %s", describeBalancing(isPaused))
	})
	return command
}

func describeBalancing(isPaused bool) string {
	if isPaused {
		return "paused"
	}
	return "on"
}

func newBalanceStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show each node's load, and the running and planned moves", Args: cobra.NoArgs}
	command.RunE = runWithClient(func(connection *client.Client, _ []string) error {
		status, err := fetchClusterStatus(command, connection)
		if err != nil {
			return err
		}
		status = &fairlogv1.GetStatusResponse{
			BalancingPaused: status.BalancingPaused, BalancePlan: status.BalancePlan, RunningMoves: status.RunningMoves,
		}
		return printTable(command, status, func(table io.Writer) {
			fmt.Fprintln(table, "NODE\tRATE\tDISK\tELIGIBLE")
			for _, node := range status.BalancePlan.GetNodes() {
				fmt.Fprintf(table, "%d\t%s/s\t%.0f%%\t%t\n", node.NodeId, humanize.Bytes(node.Rate), 100*node.DiskFraction, node.Eligible)
			}
			if len(status.RunningMoves)+len(status.BalancePlan.GetMoves()) > 0 {
				fmt.Fprintln(table, "\nTENANT\tFROM GROUP\tTO GROUP\tCAUSE\tSTATE")
			}
			writeMoveRows(table, status.RunningMoves, "running")
			writeMoveRows(table, status.BalancePlan.GetMoves(), "planned")
			fmt.Fprintf(table, "\n%s\n", summarizeBalancing(status))
		})
	})
	return command
}

func writeMoveRows(table io.Writer, moves []*fairlogv1.TenantMove, state string) {
	for _, move := range moves {
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%s", escapeText(move.Tenant), move.SourceGroupId, move.TargetGroupId, escapeText(move.Cause), state)
		if move.LimitRate != 0 {
			fmt.Fprintf(table, ", limited to %s/s", humanize.Bytes(move.LimitRate))
		}
		fmt.Fprintln(table)
	}
}

func summarizeBalancing(status *fairlogv1.GetStatusResponse) string {
	return fmt.Sprintf("balancing is %s: %s running, %d planned",
		describeBalancing(status.BalancingPaused), formatCount(len(status.RunningMoves), "move"), len(status.BalancePlan.GetMoves()))
}

func newTenantCancelMoveCommand() *cobra.Command {
	command := &cobra.Command{Use: "cancel-move NAME", Short: "End a tenant's move, and leave it in its group", Args: cobra.ExactArgs(1)}
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) error {
		tenant, err := connection.Cluster().CancelMove(command.Context(), &fairlogv1.CancelMoveRequest{Name: arguments[0]})
		if err != nil {
			return err
		}
		return printResult(command, tenant, "tenant %s stays in group %d", arguments[0], tenant.GroupId)
	})
	return command
}
