package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/hollowmere/fairlog/client"
)

func init() { rootCommand.AddCommand(newReadCommand()) }

const readPageBytes = 4 << 20

func newReadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "read TENANT",
		Short: "Print a log's records, one per line, up to its current end",
		Example: `  fairlog read payments --offset 100 --limit 10 --json
  fairlog read images --offset 0 --limit 1 --binary > logo.png`,
		Args: cobra.ExactArgs(1),
	}
	offset := command.Flags().Uint64("offset", 0, "first offset (default: the log's start offset)")
	printer := addRecordPrinterFlags(command)
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) error {
		ctx := command.Context()
		// The first page has the default size, which suits a small --limit.
		request := client.ReadRequest{Tenant: arguments[0], Offset: *offset}
		var page client.ReadResult
		var err error
		if command.Flags().Changed("offset") {
			page, err = connection.Read(ctx, request)
		} else {
			page, err = readFirstPage(ctx, connection, request)
		}
		// Records that are appended during the command are left out, so that it ends.
		endOffset := page.EndOffset
		for err == nil {
			records := page.Records
			for len(records) > 0 && records[len(records)-1].Offset >= endOffset {
				records = records[:len(records)-1]
			}
			if err = printer.printRecords("", records); err != nil || page.NextOffset >= endOffset || printer.getRemainingCount() == 0 {
				break
			}
			request.Offset, request.MaxBytes = page.NextOffset, readPageBytes
			page, err = connection.Read(ctx, request)
		}
		return err
	})
	return command
}

// readFirstPage reads at the log's start offset, which a concurrent trim can advance.
func readFirstPage(ctx context.Context, connection *client.Client, request client.ReadRequest) (client.ReadResult, error) {
	for {
		page, err := connection.Read(ctx, request)
		var trimmed *client.OffsetTrimmedError
		if !errors.As(err, &trimmed) || trimmed.StartOffset <= request.Offset {
			return page, err
		}
		request.Offset = trimmed.StartOffset
	}
}
