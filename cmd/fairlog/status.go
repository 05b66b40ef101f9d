package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func init() { rootCommand.AddCommand(newStatusCommand()) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "status",
		Short:   "Show the nodes, and the problems of nodes, groups, tenants, certificates and tokens",
		Example: "  fairlog status --groups",
		Args:    cobra.NoArgs,
	}
	listGroups := command.Flags().Bool("groups", false, "also list every group")
	command.RunE = runWithClient(func(connection *client.Client, _ []string) error {
		status, err := fetchClusterStatus(command, connection)
		if err != nil {
			return err
		}
		return printTable(command, status, func(table io.Writer) {
			writeNodeRows(table, status)
			writeBudgetRows(table, status)
			if *listGroups {
				writeGroupRows(table, status)
			}
			ledCount := countGroups(status, func(group *fairlogv1.GroupStatus) bool { return group.LeaderNodeId != 0 })
			if status.FormatVersion != 0 {
				fmt.Fprintf(table, "\nformat version %d, point capacity %s/s, latency target %g ms",
					status.FormatVersion, humanize.Bytes(status.PointCapacity), status.LatencyTargetMs)
				fmt.Fprintf(table, "\n%s", summarizeBalancing(status))
				fmt.Fprintf(table, "\n%s", summarizeArchive(status))
			}
			fmt.Fprintf(table, "\n%d of %s with a leader, %s\n", ledCount, formatCount(len(status.Groups), "group"), formatCount(len(status.Problems), "problem"))
			for index, problem := range status.Problems {
				if details := status.ProblemDetails; index < len(details) {
					problem = fmt.Sprintf("[%s %s] %s", details[index].Severity, details[index].Kind, problem)
				}
				fmt.Fprintln(table, "-", escapeText(problem))
			}
		})
	})
	return command
}

func fetchClusterStatus(command *cobra.Command, connection *client.Client) (*fairlogv1.GetStatusResponse, error) {
	return connection.Cluster().GetStatus(command.Context(), &fairlogv1.GetStatusRequest{})
}

// countGroups returns the number of data groups for which matches is true.
func countGroups(status *fairlogv1.GetStatusResponse, matches func(*fairlogv1.GroupStatus) bool) int {
	groupCount := 0
	for _, group := range status.Groups {
		if matches(group) {
			groupCount++
		}
	}
	return groupCount
}

func writeNodeRows(table io.Writer, status *fairlogv1.GetStatusResponse) {
	fmt.Fprintln(table, "NODE\tZONE\tSTATE\tADDRESS\tLEADERS\tREPLICAS\tFSYNC P99\tCOMMIT P99\tUSED\tFREE\tVERSION")
	for _, node := range status.Nodes {
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%d\t%d\t", node.Id, escapeText(node.Zone), escapeText(node.State), escapeText(node.GrpcAddress),
			countGroups(status, func(group *fairlogv1.GroupStatus) bool { return group.LeaderNodeId == node.Id }),
			countGroups(status, func(group *fairlogv1.GroupStatus) bool { return slices.Contains(group.ReplicaNodeIds, node.Id) }))
		disk := node.Report.GetDisk()
		if disk == nil {
			fmt.Fprintln(table, "-\t-\t-\t-\t-")
			continue
		}
		fsyncText := fmt.Sprintf("%.1f ms", max(disk.FsyncP99Ms, disk.OldestFsyncAgeMs)) // A stalled fsync is not in the percentile yet.
		if disk.Slow {
			fsyncText += " (slow)"
		}
		fmt.Fprintf(table, "%s\t%.1f ms\t%s\t%s\t", fsyncText, node.Report.InShareP99Ms, humanize.Bytes(disk.UsedBytes), humanize.Bytes(disk.FreeBytes))
		fmt.Fprintf(table, "%s (format %d)\n", escapeText(cmp.Or(node.Report.Build, "unknown")), max(node.Report.MaxFormatVersion, 1))
	}
}

// writeBudgetRows writes a table of the nodes whose disks have a budget, if there are any.
func writeBudgetRows(table io.Writer, status *fairlogv1.GetStatusResponse) {
	header := "\nNODE\tDISK BUDGET\tWAL\tBACKGROUND\tFOR FLOODS AND IMPORTS\tIOPS BUDGET\tIOPS\tSOURCE\n"
	formatRate := func(rate uint64) string { return humanize.Bytes(rate) + "/s" }
	for _, node := range status.Nodes {
		budget := node.Report.GetDisk().GetBudget()
		if budget.GetGrantBytesPerSecond() == 0 {
			continue
		}
		byteLimit, operationLimit := "-", "-"
		if budget.BytesPerSecond > 0 {
			byteLimit = formatRate(budget.BytesPerSecond)
		}
		if budget.OperationsPerSecond > 0 {
			operationLimit = fmt.Sprint(budget.OperationsPerSecond)
		}
		fmt.Fprintf(table, "%s%d\t%s\t%s\t%s\t%s\t%s\t%d\t%s\n", header, node.Id, byteLimit, formatRate(budget.WalBytesPerSecond),
			formatRate(budget.BackgroundBytesPerSecond), formatRate(budget.GrantBytesPerSecond), operationLimit, budget.UsedOperationsPerSecond, escapeText(budget.Source))
		header = ""
	}
}

func writeGroupRows(table io.Writer, status *fairlogv1.GetStatusResponse) {
	fmt.Fprintln(table, "\nGROUP\tLEADER\tREPLICAS\tLAGGING\tOUTSTANDING\tRECONFIGURING")
	for _, group := range append([]*fairlogv1.GroupStatus{status.MetadataGroup}, status.Groups...) {
		leader := "none"
		if group.GetLeaderNodeId() != 0 {
			leader = fmt.Sprint(group.LeaderNodeId)
		}
		fmt.Fprintf(table, "%d\t%s\t%v\t%v\t%s\t%t\n", group.GetId(), leader, group.GetReplicaNodeIds(), group.GetLaggingNodeIds(),
			humanize.Bytes(group.GetOutstandingBytes()), group.GetReconfiguring())
	}
}

func summarizeArchive(status *fairlogv1.GetStatusResponse) string {
	summary, lagSeconds := "no archive", 0.0
	for _, node := range status.Nodes {
		if archive := node.Report.GetArchive(); archive != nil {
			lagSeconds = max(lagSeconds, archive.LagSeconds)
			summary = fmt.Sprintf("archive lag %.0f s", lagSeconds)
		}
	}
	return summary
}
