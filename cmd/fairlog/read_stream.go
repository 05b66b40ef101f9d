package main

import (
	"errors"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/hollowmere/fairlog/client"
)

func init() { rootCommand.AddCommand(newReadStreamCommand()) }

func newReadStreamCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "read-stream TENANT STREAM",
		Short: "Print a stream's records, one per line, or its version",
		Example: `  fairlog read-stream ledger account-17 --json
  fairlog read-stream ledger account-17 --backward --limit 10
  fairlog read-stream ledger account-17 --current-version`,
		Args: cobra.ExactArgs(2),
	}
	var request client.ReadStreamRequest
	command.Flags().Var((*decimalValue)(&request.FromVersion), "from-version", "first version (default: the oldest retained one, or the newest with --backward)")
	command.Flags().BoolVar(&request.Backward, "backward", false, "print the newest record first")
	printsVersion := command.Flags().Bool("current-version", false, "print only the stream's version, which is 0 if it has never had a record")
	printer := addRecordPrinterFlags(command)
	for _, name := range []string{"from-version", "backward", "limit", "binary"} {
		command.MarkFlagsMutuallyExclusive("current-version", name)
	}
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) error {
		if request.Tenant, request.Stream = arguments[0], arguments[1]; *printsVersion {
			request.Backward, request.MaxBytes = true, 1
		} else if printer.limit > 0 && printer.limit < defaultPageBytes/expectedRecordBytes {
			request.MaxBytes = int(printer.limit) * expectedRecordBytes
		}
		page, err := connection.ReadStream(command.Context(), request)
		if err == nil && *printsVersion {
			return printResult(command, map[string]any{"version": strconv.FormatUint(page.Version, 10)}, "%d", page.Version)
		}
		for first := page; err == nil; page, err = connection.ReadStream(command.Context(), request) {
			if page.EndPosition.LogEpoch != first.EndPosition.LogEpoch {
				return errors.New("a recovery or a restore has changed the log during the read: repeat the command")
			}
			err = printer.printRecords("", page.EndPosition, page.Records)
			// Later pages are left out if their records were appended during the command, so that it ends.
			if err != nil || page.NextVersion == 0 || page.NextVersion > first.Version || printer.getRemainingCount() == 0 {
				break
			}
			request.TenantID, request.FromVersion = page.EndPosition.TenantID, page.NextVersion
		}
		return err
	})
	return command
}
