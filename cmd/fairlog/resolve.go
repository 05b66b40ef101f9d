package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func init() {
	rootCommand.AddCommand(
		newKeyQueryCommand("resolve", "Get a final answer for an idempotency key, and fence it if it is not stored", (*client.Client).ResolveKey),
		newKeyQueryCommand("lookup", "Check whether an idempotency key is stored, without a fence", (*client.Client).LookupKey),
	)
}

func newKeyQueryCommand(name, summary string, queryKey func(*client.Client, context.Context, client.KeyRequest) (client.KeyResult, error)) *cobra.Command {
	command := &cobra.Command{
		Use:     name + " TENANT KEY",
		Short:   summary,
		Example: "  fairlog " + name + " payments payment-81",
		Args:    cobra.ExactArgs(2),
	}
	firstSentTime := command.Flags().Time("first-sent-time", time.Time{}, []string{time.RFC3339},
		"when the key was first sent, in RFC 3339 form; without it or a UUIDv7 key, a missing key is EXPIRED once the tenant has forgotten any")
	var tenantID decimalValue
	command.Flags().Var(&tenantID, "tenant-id", "fail unless TENANT has this ID, as it had when the key was sent")
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) error {
		result, err := queryKey(connection, command.Context(), client.KeyRequest{
			Tenant: arguments[0], TenantID: uint64(tenantID), Key: arguments[1], FirstSentTime: *firstSentTime,
		})
		if err != nil {
			return err
		}
		details := ""
		switch result.State {
		case client.KeyStored:
			details = fmt.Sprintf(": %s %s", formatCount(result.RecordCount, "record"), formatOffsets(result.FirstOffset, result.FirstOffset+uint64(result.RecordCount)-1))
		case client.KeyNotStored:
			details = fmt.Sprintf(": the key is fenced; a new attempt needs --fence-token %d", result.FenceToken)
		case client.KeyExpired:
			details = ": --first-sent-time is older than the keys that the tenant still holds"
			if firstSentTime.IsZero() {
				details = ": the tenant has forgotten keys, and may have stored this one; if it is recent, repeat the command with --first-sent-time"
			}
		}
		response := &fairlogv1.KeyResponse{State: result.State, FirstOffset: result.FirstOffset, RecordCount: result.RecordCount, FenceToken: result.FenceToken}
		return printResult(command, response, "%s%s", result.State, details)
	})
	return command
}
