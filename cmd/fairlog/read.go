package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/platform/gctuner"
	"github.com/hollowmere/fairlog/internal/sdk/importer"
)

func init() { rootCommand.AddCommand(newReadCommand()) }

const (
	// pageTimeout is the default of --timeout for each page after the first.
	pageTimeout = 30 * time.Second
	// readGarbageBytes covers a few decoded pages. With the default, each page causes several collections.
	readGarbageBytes = 128 << 20
	// With a small --limit, the first page has expectedRecordBytes for each record instead of defaultPageBytes.
	expectedRecordBytes = 4 << 10
	defaultPageBytes    = 1 << 20
)

func newReadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "read TENANT",
		Short: "Print a log's records, one per line, up to its current end",
		Example: `  fairlog read payments --offset 100 --limit 10 --json
  fairlog read payments --position 17:1:110 --json
  fairlog read payments --since 2027-01-08T14:00:00Z
  fairlog read images --offset 0 --limit 1 --binary > logo.png`,
		Args: cobra.ExactArgs(1),
	}
	var position client.Position
	command.Flags().Var((*decimalValue)(&position.Offset), "offset", "first offset (default: the log's start offset)")
	addLogEpochFlag(command, &position.LogEpoch)
	command.Flags().Func("position", "resume at this `position`, a nextPosition that --json printed",
		func(text string) error { return position.UnmarshalText([]byte(text)) })
	var since timeValue
	command.Flags().Var(&since, "since", "start at the first record committed at or after this time: "+timeFormats)
	command.MarkFlagsMutuallyExclusive("offset", "position", "since")
	printer := addRecordPrinterFlags(command)
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) error {
		if err := checkLogEpochFlag(command, "offset"); err != nil {
			return err
		}
		gctuner.Start(readGarbageBytes, readGarbageBytes)
		ctx := command.Context()
		request := client.ReadRequest{Tenant: arguments[0], Position: position}
		if printer.limit > 0 && printer.limit < defaultPageBytes/expectedRecordBytes {
			request.MaxBytes = int(printer.limit) * expectedRecordBytes
		}
		if since.timestamp != nil {
			request.Since = since.timestamp.AsTime()
		}
		var page client.ReadResult
		var err error
		if command.Flags().Changed("offset") || command.Flags().Changed("position") {
			page, err = connection.Read(ctx, request)
		} else {
			page, err = importer.ReadFirstPage(ctx, connection, request)
		}
		if err != nil {
			return err
		}
		err = printer.printRecords("", page.NextPosition, page.Records)
		if err != nil || page.NextOffset >= page.EndOffset || printer.getRemainingCount() == 0 {
			return err
		}
		return streamRecords(ctx, connection, printer, request.Tenant, page.NextPosition, page.EndOffset)
	})
	return command
}

// streamRecords prints the committed records from position to endOffset. It uses Tail, on which the
// node encodes a page while this process decodes the previous one: see journal/request-paths.md.
func streamRecords(ctx context.Context, connection *client.Client, printer *recordPrinter, tenant string,
	position client.Position, endOffset uint64,
) error {
	// Tail itself waits for a leader without limit.
	timeout := cmp.Or(globalFlags.timeout, pageTimeout)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("the leader of tenant %q sent no records for %v", tenant, timeout)) })
	defer timer.Stop()
	request := client.TailRequest{Positions: map[string]client.Position{tenant: position}}
	err := connection.Tail(ctx, request, func(batch client.TailBatch) error {
		if batch.Err != nil || len(batch.Records) == 0 {
			return batch.Err
		}
		timer.Stop() // A blocked stdout is not a timeout.
		defer timer.Reset(timeout)
		// Records that are appended during the command are left out, so that it ends.
		records := batch.Records[:min(uint64(len(batch.Records)), endOffset-batch.Records[0].Offset)]
		err := printer.printRecords("", batch.NextPosition, records)
		if err != nil || batch.NextOffset < endOffset && printer.getRemainingCount() > 0 {
			return err
		}
		return errLimitReached
	})
	if errors.Is(err, errLimitReached) {
		return nil
	}
	return cmp.Or(context.Cause(ctx), err)
}
