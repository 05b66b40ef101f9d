package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

// recoveryFlags are the flags of every command that can rebuild a group.
type recoveryFlags struct {
	lostNodes, lostZones []string
	allowsSingleVoter    bool
}

func addRecoveryFlags(command *cobra.Command) *recoveryFlags {
	flags := &recoveryFlags{}
	command.Flags().StringSliceVar(&flags.lostNodes, "lost-nodes", nil, "further nodes whose disks are lost for good and are given up, as NODE,...")
	command.Flags().StringSliceVar(&flags.lostZones, "lost-zones", nil, "zones whose disks are all lost for good and are given up, as ZONE,...")
	command.Flags().BoolVar(&flags.allowsSingleVoter, "allow-single-voter", false, "let the rebuilt groups acknowledge writes on one disk")
	return flags
}

func (f *recoveryFlags) parseLostNodeIDs() (nodeIDs []uint32, _ error) {
	for _, text := range f.lostNodes {
		nodeID, err := parseIDArgument("--lost-nodes", text)
		if err != nil {
			return nil, err
		}
		nodeIDs = append(nodeIDs, nodeID)
	}
	return nodeIDs, nil
}

// checkRecoveryRelease refuses a node of c141ecf, which would ignore recoveryFlags, rebuild the metadata beside nodes that are
// down, and acknowledge writes on one disk. nodeID 0 means every running node.
func checkRecoveryRelease(ctx context.Context, connection *client.Client, nodeID uint32) error {
	status, _ := connection.Cluster().GetStatus(ctx, &fairlogv1.GetStatusRequest{}) // The recovery has the same failure, and audits it.
	for _, node := range status.GetNodes() {
		if (nodeID == 0 || node.Id == nodeID) && node.Report != nil && node.Report.MaxFormatVersion < metadata.FormatVersion4 {
			return fmt.Errorf("node %d runs an earlier release, whose recovery can lose more writes: restart it with this release first", node.Id)
		}
	}
	return nil
}

func newNodeRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover NODE",
		Short: "Rebuild the groups that have lost their quorum for good from the replicas of a node",
		Long: `Rebuild every group that has lost its quorum for good, the metadata group included, from the replicas of NODE.

Acknowledged writes that NODE lacks are lost. The disks of the groups' missing nodes are given up, and are
quarantined if they return. Power those machines off first: two that still run can go on acknowledging writes.
The metadata group is rebuilt only if every other node runs on its data directory, which can have later metadata,
or is named in --lost-nodes or --lost-zones.
A rebuilt group serves only reads until it has a second voter. --allow-single-voter lets it acknowledge writes on
one disk, and also applies to the groups that NODE has already rebuilt.
Without --accept-data-loss, the command only prints what it would do. With no group to rebuild, it prints
the offsets of the earlier recoveries again.`,
		Example: "  fairlog node recover 3\n  fairlog node recover 3 --accept-data-loss\n  fairlog node recover 3 --lost-zones a,b --accept-data-loss",
	}
	request := &fairlogv1.RecoverNodeRequest{}
	command.Flags().BoolVar(&request.AcceptDataLoss, "accept-data-loss", false, "carry out the recovery")
	flags := addRecoveryFlags(command)
	return setNodeAction(command, func(connection *client.Client, nodeID uint32) (err error) {
		request.NodeId, request.LostZones, request.AllowSingleVoter = nodeID, flags.lostZones, flags.allowsSingleVoter
		if request.LostNodeIds, err = flags.parseLostNodeIDs(); err != nil {
			return err
		}
		if err = checkRecoveryRelease(command.Context(), connection, nodeID); err != nil {
			return err
		}
		response, err := connection.Cluster().RecoverNode(command.Context(), request)
		if err != nil {
			return err
		}
		err = printTable(command, response, func(table io.Writer) {
			writeRecovery(table, request, response)
			writeRemainingGroups(table, response)
		})
		return cmp.Or(err, checkRecoveryResult(request, response))
	})
}

func checkRecoveryResult(request *fairlogv1.RecoverNodeRequest, response *fairlogv1.RecoverNodeResponse) error {
	lacksSource := func(group *fairlogv1.RecoverNodeResponse_Group) bool { return group.SourceNodeId == 0 }
	switch {
	case response.Unfinished:
		return fmt.Errorf("the recovery is still running, so the offsets are incomplete: "+
			"see 'fairlog status', and run 'fairlog node recover %d --accept-data-loss'", request.NodeId)
	case request.AcceptDataLoss && len(response.Groups) == 0 && slices.ContainsFunc(response.RemainingGroups, lacksSource):
		return errors.New("nothing was recovered, and a group without a quorum has no running replica")
	}
	return nil
}

func writeRecovery(table io.Writer, request *fairlogv1.RecoverNodeRequest, response *fairlogv1.RecoverNodeResponse) {
	if len(response.Groups) == 0 {
		fmt.Fprintf(table, "Node %d has no group to recover.\n", request.NodeId)
		if request.AllowSingleVoter {
			fmt.Fprintln(table, "The groups that it has rebuilt may acknowledge writes on one disk.")
		}
		if len(response.EarlierLosses) > 0 {
			fmt.Fprintln(table, "\nEarlier recoveries may have lost writes:")
			writeLosses(table, response.EarlierLosses)
		}
		writeOmittedChanges(table, response.OmittedChanges)
		writeMissingTenants(table, response)
		return
	}
	var groupIDs []uint32
	for _, group := range response.Groups {
		groupIDs = append(groupIDs, group.Id)
	}
	summary := "Would rebuild groups %v on node %d, and give up the disks of nodes %v.\n"
	nextStep := "Nothing has changed. Power off the lost nodes that are down, then add --accept-data-loss to recover."
	if request.AcceptDataLoss {
		summary = "Rebuilt groups %v on node %d, and gave up the disks of nodes %v.\n"
		nextStep = "The groups have one voter. Start the lost nodes on empty directories, or remove them."
	}
	if !request.AllowSingleVoter {
		nextStep += "\nA rebuilt group with several replicas serves only reads until it has a second voter, unless you add --allow-single-voter."
	}
	fmt.Fprintf(table, summary, groupIDs, request.NodeId, response.LostNodeIds)
	for _, group := range response.Groups {
		if group.Id == metadata.GroupID {
			fmt.Fprintln(table, "Group 0 is the metadata group: the last changes of tenants, nodes and tokens may be lost.")
			fmt.Fprintln(table, "Its recovery suspends every earlier token but this one: repeat the last revocations, holds and retention changes, then run 'fairlog token accept-earlier'.")
		} else if group.SourceNodeId == 0 {
			fmt.Fprintf(table, "Group %d has no replica left: all its records are lost.\n", group.Id)
		}
	}
	fmt.Fprintf(table, "\n%s may have lost writes:\n", formatCount(len(response.Tenants), "tenant"))
	writeLosses(table, response.Tenants)
	writeOmittedChanges(table, response.OmittedChanges)
	writeMissingTenants(table, response)
	fmt.Fprintf(table, "\n%s\n", nextStep)
}

func writeLosses(table io.Writer, tenants []*fairlogv1.RecoverNodeResponse_Tenant) {
	fmt.Fprintln(table, "TENANT\tGROUP\tLOST FROM OFFSET")
	for _, tenant := range tenants {
		offsetText := "-"
		if tenant.EndOffset != nil {
			offsetText = fmt.Sprint(*tenant.EndOffset)
		}
		fmt.Fprintf(table, "%s\t%d\t%s\n", escapeText(tenant.Name), tenant.GroupId, offsetText)
	}
}

func writeOmittedChanges(table io.Writer, changes []*fairlogv1.OmittedChange) {
	if len(changes) > 0 {
		fmt.Fprintln(table, "\nThese changes are not applied, because they may never have taken effect. Repeat those that you still intend:")
	}
	for _, change := range changes {
		writeChange := func(isOmitted bool, description string) {
			if isOmitted {
				fmt.Fprintf(table, "  tenant %s: %s\n", escapeText(change.Tenant), description)
			}
		}
		writeChange(change.HoldRelease, "the release of its hold")
		writeChange(change.LowerRetention, "a lower retention")
		writeChange(change.TrimOffset != 0, fmt.Sprintf("a trim to offset %d", change.TrimOffset))
		writeChange(change.Deletion, "its deletion")
	}
}

func writeMissingTenants(table io.Writer, response *fairlogv1.RecoverNodeResponse) {
	if !response.MayLackTenants {
		return
	}
	subject := "Any tenant that was created"
	if response.LastKnownTenant != "" {
		subject += fmt.Sprintf(" after tenant %q and", response.LastKnownTenant)
	}
	fmt.Fprintf(table, "\n%s before the last recovery of group 0 may be missing, with all its records. "+
		"It returns as recovered-ID if its group has its log, or is rebuilt from an archive that lists it.\n", subject)
}

func writeRemainingGroups(table io.Writer, response *fairlogv1.RecoverNodeResponse) {
	for _, group := range response.RemainingGroups {
		if group.SourceNodeId != 0 {
			fmt.Fprintf(table, "Group %d has no quorum, and needs 'fairlog node recover %d'.\n", group.Id, group.SourceNodeId)
		} else {
			fmt.Fprintf(table, "Group %d has no running replica: see 'fairlog status'.\n", group.Id)
		}
	}
}
