package main

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func newTenantDeletionsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "deletions [NAME]",
		Short:   "Show whether deleted tenants have been erased from the disks and the archive",
		Example: "  fairlog tenant deletions\n  fairlog tenant deletions payments --wait",
		Args:    cobra.MaximumNArgs(1),
	}
	waits := command.Flags().Bool("wait", false, "return once they are all erased")
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) error {
		name, all := strings.Join(arguments, ""), new(fairlogv1.ListDeletionsResponse)
		fetchDeletions := func() (isErased bool, state string, err error) {
			all.Deletions = nil
			for request := (&fairlogv1.ListDeletionsRequest{Name: name}); all.Deletions == nil || request.PageToken != ""; {
				page, err := connection.Cluster().ListDeletions(command.Context(), request)
				if len(page.GetDeletions()) == 0 {
					return err == nil, "", err
				}
				all.Deletions, request.PageToken = append(all.Deletions, page.Deletions...), page.NextPageToken
			}
			index := slices.IndexFunc(all.Deletions, func(deletion *fairlogv1.Deletion) bool { return deletion.EraseTime == nil })
			return index < 0, formatErasure(all.Deletions[max(index, 0)]), nil
		}
		_, _, err := fetchDeletions()
		if err == nil && name != "" && len(all.Deletions) == 0 {
			return fmt.Errorf("the cluster remembers no deletion of tenant %q", name)
		}
		if err == nil && *waits {
			err = waitForCompletion(command.Context(), "erasing deleted tenants", fetchDeletions)
		}
		if err != nil {
			return err
		}
		return printTable(command, all, func(table io.Writer) {
			fmt.Fprintln(table, "NAME\tID\tDELETED\tERASED")
			for _, deletion := range all.Deletions {
				fmt.Fprintf(table, "%s\t%d\t%s\t%s\n",
					escapeText(deletion.Name), deletion.TenantId, deletion.DeleteTime.AsTime().Format(time.RFC3339), formatErasure(deletion))
			}
		})
	})
	return command
}

func formatErasure(deletion *fairlogv1.Deletion) string {
	if deletion.EraseTime != nil {
		return deletion.EraseTime.AsTime().Format(time.RFC3339)
	}
	text := "not yet"
	if len(deletion.PendingNodeIds) > 0 {
		text += fmt.Sprintf("; waiting for nodes %v", deletion.PendingNodeIds)
	}
	if deletion.ArchivePending {
		text += "; waiting for the archive"
	}
	if deletion.ArchiveObstacle != "" {
		text += ": " + deletion.ArchiveObstacle
	}
	return text
}
