package main

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/spf13/cobra"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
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
				page, err := readAtEndOffset(ctx, connection, tenant)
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
		// Without --limit, a signal is the normal end of this command.
		if errors.Is(err, errLimitReached) || ctx.Err() != nil && printer.limit == 0 {
			return nil
		}
		return err
	})
	return command
}

// readAtEndOffset returns a page with the log's identity and bounds. It reads no old record, which may be large, or only
// in an archive that is unavailable: the refusals of an offset above every log name the epoch, and then the end offset.
func readAtEndOffset(ctx context.Context, connection *client.Client, tenant string) (client.ReadResult, error) {
	request := client.ReadRequest{Tenant: tenant, Position: client.Position{Offset: math.MaxUint64}, MaxBytes: 1}
	for {
		page, err := connection.Read(ctx, request)
		next := request.Position
		switch failure := client.GetFailure(err); failure.GetReason() {
		case fairlogv1.Reason_POSITION_DISCARDED:
			next.LogEpoch = failure.LogEpoch
		case fairlogv1.Reason_OFFSET_OUT_OF_RANGE, fairlogv1.Reason_OFFSET_TRIMMED:
			next.LogEpoch, next.Offset = failure.LogEpoch, failure.EndOffset
		default:
		}
		if next == request.Position {
			return page, err
		}
		request.Position = next
	}
}
