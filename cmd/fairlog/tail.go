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
	var start client.Position
	command.Flags().Var((*decimalValue)(&start.Offset), "offset", "first offset (default: the log's end offset)")
	addLogEpochFlag(command, &start.LogEpoch)
	fromStart := command.Flags().Bool("from-start", false, "begin at the log's start offset")
	positionTexts := command.Flags().StringSlice("position", nil,
		"resume at a nextPosition that --json printed; one for each TENANT, in the same order")
	command.MarkFlagsMutuallyExclusive("offset", "from-start", "position")
	printer := addRecordPrinterFlags(command)
	command.RunE = runWithClient(func(connection *client.Client, tenants []string) error {
		if err := checkLogEpochFlag(command, "offset"); err != nil {
			return err
		}
		gctuner.Start(readGarbageBytes, readGarbageBytes)
		ctx := command.Context()
		if command.Flags().Changed("position") && len(*positionTexts) != len(tenants) {
			return newUsageError("--position has %s, expected %d", formatCount(len(*positionTexts), "value"), len(tenants))
		}
		positions := make(map[string]client.Position, len(tenants))
		for index, tenant := range tenants {
			position := start
			if len(*positionTexts) > 0 {
				if err := position.UnmarshalText([]byte((*positionTexts)[index])); err != nil {
					return newUsageError("--position: %w", err)
				}
			} else if !command.Flags().Changed("offset") {
				page, err := readFirstPage(ctx, connection, client.ReadRequest{Tenant: tenant, MaxBytes: 1})
				if err != nil {
					return err
				}
				if position = page.NextPosition.WithOffset(page.EndOffset); *fromStart {
					position.Offset = page.StartOffset
				}
			}
			positions[tenant] = position
		}
		err := connection.Tail(ctx, client.TailRequest{Positions: positions}, func(batch client.TailBatch) error {
			if batch.Err != nil {
				return fmt.Errorf("tenant %q: %w", batch.Tenant, batch.Err)
			}
			label := ""
			if len(tenants) > 1 {
				label = batch.Tenant
			}
			err := printer.printRecords(label, batch.NextPosition, batch.Records)
			if err != nil || printer.getRemainingCount() > 0 {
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
