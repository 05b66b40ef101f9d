package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/platform/gctuner"
)

func init() { rootCommand.AddCommand(newTailCommand()) }

var errLimitReached = errors.New("the last requested record was printed")

func newTailCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "tail TENANT...",
		Short:   "Print the records of one or more logs as they are committed",
		Example: "  fairlog tail payments refunds\n  fairlog tail payments --offset 100 --json",
		Args:    cobra.MinimumNArgs(1),
	}
	offset := new(uint64)
	command.Flags().Var((*decimalValue)(offset), "offset", "first offset (default: the log's end offset)")
	fromStart := command.Flags().Bool("from-start", false, "begin at the log's start offset")
	command.MarkFlagsMutuallyExclusive("offset", "from-start")
	printer := addRecordPrinterFlags(command)
	command.RunE = runWithClient(func(connection *client.Client, tenants []string) error {
		gctuner.Start(readGarbageBytes, readGarbageBytes)
		ctx := command.Context()
		offsets := make(map[string]uint64, len(tenants))
		for _, tenant := range tenants {
			if offsets[tenant] = *offset; command.Flags().Changed("offset") {
				continue
			}
			page, err := readFirstPage(ctx, connection, client.ReadRequest{Tenant: tenant, MaxBytes: 1})
			if err != nil {
				return err
			}
			if offsets[tenant] = page.EndOffset; *fromStart {
				offsets[tenant] = page.StartOffset
			}
		}
		err := connection.Tail(ctx, client.TailRequest{Offsets: offsets}, func(batch client.TailBatch) error {
			if batch.Err != nil {
				return fmt.Errorf("tenant %q: %w", batch.Tenant, batch.Err)
			}
			label := ""
			if len(tenants) > 1 {
				label = batch.Tenant
			}
			if err := printer.printRecords(label, batch.Records); err != nil || printer.getRemainingCount() > 0 {
				return err
			}
			return errLimitReached
		})
		// A signal is the normal end of this command.
		if errors.Is(err, errLimitReached) || ctx.Err() != nil {
			return nil
		}
		return err
	})
	return command
}
