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
		Use:   "tail [TENANT...]",
		Short: "Print the records of one or more logs as they are committed",
		Example: "  fairlog tail payments refunds\n  fairlog tail payments --offset 100 --json\n" +
			"  fairlog tail --tenant-prefix shop- --part 0/4 --consumer audit --commit",
		Args: cobra.ArbitraryArgs,
	}
	var start client.Position
	command.Flags().Var((*decimalValue)(&start.Offset), "offset", "first offset (default: the log's end offset)")
	addLogEpochFlag(command, &start.LogEpoch)
	fromStart := command.Flags().Bool("from-start", false, "begin at the log's start offset")
	positionTexts := command.Flags().StringSlice("position", nil,
		"resume at a nextPosition that --json printed; one for each TENANT, in the same order")
	var request client.TailRequest
	command.Flags().StringVar(&request.Consumer, "consumer", "", "begin at this consumer's positions; without TENANT, in all tenants")
	commits := command.Flags().Bool("commit", false, "take the consumer over, and store its positions once the records are printed")
	addTenantSelectionFlags(command, &request.TenantPrefix, &request.PartIndex, &request.PartCount)
	command.Flags().StringVar(&request.StreamPrefix, "stream-prefix", "", "print only the records whose stream starts with this text")
	command.Flags().DurationVar(&request.HeartbeatInterval, "heartbeat", 0, "print the position of each idle tenant to stderr in this interval")
	command.MarkFlagsMutuallyExclusive("offset", "from-start", "position", "consumer")
	command.MarkFlagsMutuallyExclusive("commit", "heartbeat")
	printer := addRecordPrinterFlags(command)
	command.RunE = runWithClient(func(connection *client.Client, tenants []string) error {
		if err := checkLogEpochFlag(command, "offset"); err != nil {
			return err
		}
		gctuner.Start(readGarbageBytes, readGarbageBytes)
		ctx := command.Context()
		hasSelection := command.Flags().Changed("tenant-prefix") || request.PartCount != 0
		switch {
		case len(tenants) == 0 && !hasSelection && request.Consumer == "":
			return newUsageError("expected a TENANT, --tenant-prefix, --part or --consumer")
		case len(tenants) > 0 && hasSelection:
			return newUsageError("expected either TENANT arguments, or --tenant-prefix and --part")
		case len(tenants) == 0 && command.Flags().Changed("offset"):
			return newUsageError("--offset needs a TENANT")
		case command.Flags().Changed("position") && len(*positionTexts) != len(tenants):
			return newUsageError("--position has %s, expected %d", formatCount(len(*positionTexts), "value"), len(tenants))
		case *commits && request.Consumer == "":
			return newUsageError("--commit needs --consumer")
		}
		request.Positions, request.AllTenants = map[string]client.Position{}, len(tenants) == 0
		for index, tenant := range tenants {
			position := start
			if len(*positionTexts) > 0 {
				if err := position.UnmarshalText([]byte((*positionTexts)[index])); err != nil {
					return newUsageError("--position: %w", err)
				}
			} else if !command.Flags().Changed("offset") && request.Consumer == "" {
				page, err := readAtEndOffset(ctx, connection, tenant)
				if err != nil {
					return err
				}
				if position = page.NextPosition.WithOffset(page.EndOffset); *fromStart {
					position.Offset = page.StartOffset
				}
			}
			request.Positions[tenant] = position
		}
		if request.AllTenants && request.Consumer == "" && !*fromStart {
			if err := addEndPositions(ctx, connection, &request); err != nil {
				return err
			}
		}
		printBatch := func(batch client.TailBatch) error { return printTailBatch(command, printer, len(tenants), batch) }
		var err error
		if *commits {
			err = consumeRecords(ctx, connection, request, tenants, printer, printBatch)
		} else {
			err = connection.Tail(ctx, request, printBatch)
		}
		// Without --limit, a signal is the normal end of this command.
		if !errors.Is(err, client.ErrNotCommitted) && (errors.Is(err, errLimitReached) || ctx.Err() != nil && printer.limit == 0) {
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

// addEndPositions makes the selected tenants that exist now start at their ends. Later ones start at their first record.
func addEndPositions(ctx context.Context, connection *client.Client, request *client.TailRequest) error {
	result, err := connection.GetConsumerLag(ctx, client.ConsumerLagRequest{
		TenantPrefix: request.TenantPrefix, PartIndex: request.PartIndex, PartCount: request.PartCount, IncludeMissing: true,
	})
	for tenant, err := range result.Errors {
		return fmt.Errorf("find the end of tenant %q: %w", tenant, err)
	}
	for _, missing := range result.Consumers {
		request.Positions[missing.Tenant] = missing.Position.WithOffset(missing.EndOffset)
	}
	return err
}

// printTailBatch takes the number of TENANT arguments.
func printTailBatch(command *cobra.Command, printer *recordPrinter, tenantCount int, batch client.TailBatch) error {
	switch {
	case errors.Is(batch.Err, client.ErrTenantNotFound) && tenantCount == 0:
		return nil
	case batch.Err != nil:
		return fmt.Errorf("tenant %q: %w", batch.Tenant, batch.Err)
	case len(batch.Records) == 0 && command.Flags().Changed("heartbeat"):
		command.PrintErrf("tenant %s is at position %v, and ends at offset %d\n", batch.Tenant, batch.NextPosition, batch.EndOffset)
	}
	label := batch.Tenant
	if tenantCount == 1 {
		label = ""
	}
	if err := printer.printRecords(label, batch.NextPosition, batch.Records); err != nil || printer.getRemainingCount() > 0 {
		return err
	}
	return errLimitReached
}

// consumeRecords commits the position after the last printed record, also if --limit ends within a batch.
func consumeRecords(
	ctx context.Context, connection *client.Client, request client.TailRequest, tenants []string,
	printer *recordPrinter, printBatch func(client.TailBatch) error,
) error {
	return connection.Consume(ctx, client.ConsumeRequest{
		Consumer: request.Consumer, Tenants: tenants, TenantPrefix: request.TenantPrefix, AllTenants: request.AllTenants,
		PartIndex: request.PartIndex, PartCount: request.PartCount, StreamPrefix: request.StreamPrefix,
	}, func(batch client.TailBatch) error {
		printedCount := min(uint64(len(batch.Records)), printer.getRemainingCount())
		err := printBatch(batch)
		if errors.Is(err, errLimitReached) {
			return &client.PartialBatchError{HandledCount: int(printedCount), Err: err}
		}
		return err
	})
}
