package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

const unlistedTokensNote = "Tokens that were signed offline, before format version 4 or before a restore are not listed, " +
	"nor are those whose record a recovery of the metadata group has lost."

func newTokenListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List the unexpired tokens that the cluster has issued",
		Long:  "List the unexpired tokens that the cluster has issued, by expiry.\n" + unlistedTokensNote,
		Args:  cobra.NoArgs,
	}
	tenant := command.Flags().String("tenant", "", "list the tokens for only this tenant")
	command.RunE = runWithClient(func(connection *client.Client, _ []string) error {
		// An empty name, as from an unset shell variable, must not select every token for a revocation.
		if command.Flags().Changed("tenant") && *tenant == "" {
			return newUsageError("--tenant is empty")
		}
		all := new(fairlogv1.ListTokensResponse)
		for isFirstPage := true; isFirstPage || all.NextPageToken != ""; isFirstPage = false {
			page, err := connection.Cluster().ListTokens(command.Context(), &fairlogv1.ListTokensRequest{Tenant: *tenant, PageToken: all.NextPageToken})
			if err != nil {
				return err
			}
			all.Tokens, all.NextPageToken, all.OmittedExpireTime = append(all.Tokens, page.Tokens...), page.NextPageToken, page.OmittedExpireTime
		}
		if all.OmittedExpireTime != nil {
			fmt.Fprintf(command.ErrOrStderr(), "the list lacks tokens that expire up to %s\n", all.OmittedExpireTime.AsTime().Format(time.RFC3339))
		}
		if !globalFlags.json {
			fmt.Fprintln(command.ErrOrStderr(), unlistedTokensNote)
		}
		return printTable(command, all, func(table io.Writer) {
			fmt.Fprintln(table, "ID\tTENANT\tSCOPES\tISSUED\tEXPIRES\tKEY\tREVOKED\tSUBJECT")
			for _, token := range all.Tokens {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%t\t%s\n", escapeText(token.TokenId), cmp.Or(escapeText(token.Tenant), "(all)"),
					escapeText(strings.Join(token.Scopes, ",")), token.IssueTime.AsTime().Format(time.RFC3339),
					token.ExpireTime.AsTime().Format(time.RFC3339), escapeText(token.KeyId), token.Revoked, cmp.Or(escapeText(token.Subject), "-"))
			}
		})
	})
	return command
}
