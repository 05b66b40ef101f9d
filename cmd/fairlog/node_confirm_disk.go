package main

import (
	"cmp"
	"io"

	"github.com/spf13/cobra"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func newNodeConfirmDiskCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-disk NODE",
		Short: "State that a running node's disk was not restored from a copy",
		Long: `State that a running node's disk was not restored from a backup or snapshot, that 'fairlog node recover' has
not given it up, and, if it was moved from another machine, that the runtime directory there has been emptied.
A node that has noticed such a move, as in a rescheduled pod, needs --no-earlier-mark too.

After a reboot, a node votes only once every other voter of its groups has answered. After this
command a majority suffices. It needs no quorum. If the statement is false, acknowledged writes can be lost.

With --accept-data-loss, the disk may be an old copy. The groups that have no quorum without it are then rebuilt from
their newest running replicas, as by 'fairlog node recover': writes that only the nodes that are down have are lost, and
the disks of those nodes are given up. Power them off first. The other flags then work as in that command.`,
		Example: "  fairlog node confirm-disk 2",
	}
	request := &fairlogv1.ConfirmDiskRequest{}
	command.Flags().BoolVar(&request.AcceptDataLoss, "accept-data-loss", false, "rebuild the groups that have no quorum without this disk, which may be an old copy")
	command.Flags().BoolVar(&request.NoEarlierMark, "no-earlier-mark", false,
		"state that the node's previous machine has rebooted, is destroyed, or has run 'fairlog runtime-dir empty'")
	flags := addRecoveryFlags(command)
	return setNodeAction(command, func(connection *client.Client, nodeID uint32) (err error) {
		request.NodeId, request.LostZones, request.AllowSingleVoter = nodeID, flags.lostZones, flags.allowsSingleVoter
		if request.LostNodeIds, err = flags.parseLostNodeIDs(); err != nil {
			return err
		}
		if request.AcceptDataLoss { // The recovery runs on whichever node has the newest log.
			if err = checkRecoveryRelease(command.Context(), connection, 0); err != nil {
				return err
			}
		}
		response, err := connection.Cluster().ConfirmDisk(command.Context(), request)
		if err != nil {
			return err
		}
		if len(response.Recoveries) > 0 {
			return printRecoveries(command, request, response)
		}
		if len(response.GroupIds) == 0 {
			return printResult(command, response, "node %d is not waiting: its disk needs no confirmation", nodeID)
		}
		return printResult(command, response, "confirmed the disk of node %d for groups %v", nodeID, response.GroupIds)
	})
}

// printRecoveries fails like 'fairlog node recover' if a report is incomplete.
func printRecoveries(command *cobra.Command, request *fairlogv1.ConfirmDiskRequest, response *fairlogv1.ConfirmDiskResponse) error {
	makeRequest := func(recovery *fairlogv1.RecoverNodeResponse) *fairlogv1.RecoverNodeRequest {
		return &fairlogv1.RecoverNodeRequest{NodeId: recovery.Groups[0].SourceNodeId, AcceptDataLoss: true, AllowSingleVoter: request.AllowSingleVoter}
	}
	err := printTable(command, response, func(table io.Writer) {
		for _, recovery := range response.Recoveries {
			writeRecovery(table, makeRequest(recovery), recovery)
		}
	})
	for _, recovery := range response.Recoveries {
		err = cmp.Or(err, checkRecoveryResult(makeRequest(recovery), recovery))
	}
	return err
}
