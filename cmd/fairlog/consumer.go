package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func init() {
	command := &cobra.Command{Use: "consumer", Short: "Store and inspect the positions of consumers"}
	command.AddCommand(newConsumerPutCommand(), newConsumerGetCommand(), newConsumerListCommand(), newConsumerDeleteCommand(), newConsumerLagCommand())
	rootCommand.AddCommand(command)
}

func newConsumerPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put TENANT NAME (OFFSET | POSITION | start | end)",
		Short: "Store a consumer's position, which fences its running worker",
		Example: "  fairlog consumer put payments projector end\n" +
			"  fairlog consumer put payments projector 1000 --expected-generation 17",
		Args: cobra.ExactArgs(3),
	}
	var request client.PutConsumerRequest
	var logEpoch uint64
	addLogEpochFlag(command, &logEpoch)
	command.Flags().Var((*decimalValue)(&request.ExpectedGeneration), "expected-generation", "the consumer's current generation; 0 creates it")
	isForced := command.Flags().Bool("force", false, "replace the position whatever its generation")
	command.MarkFlagsMutuallyExclusive("expected-generation", "force")
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) (err error) {
		request.Tenant, request.Name = arguments[0], arguments[1]
		if request.Position, err = parseConsumerPosition(command, connection, request.Tenant, arguments[2], logEpoch); err != nil {
			return err
		}
		for {
			consumer, err := connection.PutConsumer(command.Context(), request)
			mismatch, isMismatch := errors.AsType[*client.GenerationMismatchError](err)
			switch {
			case isMismatch && *isForced:
				request.ExpectedGeneration = mismatch.CurrentGeneration
			case isMismatch && !command.Flags().Changed("expected-generation"):
				return fmt.Errorf("%w: pass --expected-generation or --force to replace its position", err)
			case err != nil:
				return err
			default:
				return printConsumers(command, encodeConsumer(consumer), consumer)
			}
		}
	})
	return command
}

func parseConsumerPosition(command *cobra.Command, connection *client.Client, tenant, text string, logEpoch uint64) (position client.Position, err error) {
	if offset, err := strconv.ParseUint(text, 10, 64); err == nil {
		return client.Position{LogEpoch: logEpoch, Offset: offset}, nil
	}
	if command.Flags().Changed("log-epoch") {
		return position, newUsageError("--log-epoch needs an OFFSET, but the argument is %q", text)
	}
	if text == "start" || text == "end" {
		page, err := readAtEndOffset(command.Context(), connection, tenant)
		if text == "start" {
			return page.NextPosition.WithOffset(page.StartOffset), err
		}
		return page.NextPosition.WithOffset(page.EndOffset), err
	}
	if position.UnmarshalText([]byte(text)) != nil {
		return position, newUsageError("OFFSET is %q, expected an unsigned integer, a position, start or end", text)
	}
	return position, nil
}

func newConsumerGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "get TENANT NAME",
		Short:   "Print a consumer's position, generation and lag",
		Example: "  fairlog consumer get payments projector --json",
		Args:    cobra.ExactArgs(2),
	}
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) error {
		consumer, err := connection.GetConsumer(command.Context(), arguments[0], arguments[1])
		if err != nil {
			return err
		}
		return printConsumers(command, encodeConsumer(consumer), consumer)
	})
	return command
}

func newConsumerListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list TENANT", Short: "Print the consumers of a tenant", Example: "  fairlog consumer list payments", Args: cobra.ExactArgs(1)}
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) error {
		consumers, err := connection.ListConsumers(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		return printConsumers(command, &fairlogv1.ListConsumersResponse{Consumers: encodeConsumers(consumers)}, consumers...)
	})
	return command
}

func newConsumerDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "delete TENANT NAME",
		Short:   "Delete a consumer, which fences its running worker",
		Example: "  fairlog consumer delete payments projector",
		Args:    cobra.ExactArgs(2),
	}
	var request client.DeleteConsumerRequest
	command.Flags().Var((*decimalValue)(&request.ExpectedGeneration), "expected-generation", "delete only this generation; 0 for any")
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) error {
		request.Tenant, request.Name = arguments[0], arguments[1]
		if err := connection.DeleteConsumer(command.Context(), request); err != nil {
			return err
		}
		return printResult(command, new(fairlogv1.DeleteConsumerResponse), "deleted consumer %s of tenant %s", request.Name, request.Tenant)
	})
	return command
}

func newConsumerLagCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "lag NAME",
		Short:   "Print a consumer's lag in all tenants",
		Example: "  fairlog consumer lag projector\n  fairlog consumer lag projector --tenant-prefix shop- --include-missing --json",
		Args:    cobra.ExactArgs(1),
	}
	var request client.ConsumerLagRequest
	addTenantSelectionFlags(command, &request.TenantPrefix, &request.PartIndex, &request.PartCount)
	command.Flags().BoolVar(&request.IncludeMissing, "include-missing", false, "also print the tenants without this consumer, with generation 0")
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) error {
		request.Name = arguments[0]
		result, err := connection.GetConsumerLag(command.Context(), request)
		if err != nil {
			return err
		}
		message := &fairlogv1.GetConsumerLagResponse{Consumers: encodeConsumers(result.Consumers)}
		for _, tenant := range slices.Sorted(maps.Keys(result.Errors)) {
			message.Failures = append(message.Failures, &fairlogv1.GetConsumerLagResponse_TenantFailure{Tenant: tenant, Failure: client.GetFailure(result.Errors[tenant])})
		}
		if err := printConsumers(command, message, result.Consumers...); err != nil || len(message.Failures) == 0 {
			return err
		}
		first := message.Failures[0].Tenant
		return fmt.Errorf("the output lacks %s, such as %q: %w", formatCount(len(message.Failures), "tenant"), first, result.Errors[first])
	})
	return command
}

func addTenantSelectionFlags(command *cobra.Command, prefix *string, partIndex, partCount *uint32) {
	command.Flags().StringVar(prefix, "tenant-prefix", "", "select the tenants whose names start with this text")
	command.Flags().Func("part", "select part `I/N` of those tenants, with I from 0 to N-1", func(text string) error {
		if _, err := fmt.Sscanf(text+"\n", "%d/%d\n", partIndex, partCount); err != nil || *partIndex >= *partCount {
			return errors.New("expected I/N, with I from 0 to N-1")
		}
		return nil
	})
}

func encodeConsumer(c client.Consumer) *fairlogv1.Consumer {
	return &fairlogv1.Consumer{
		Tenant: c.Tenant, Name: c.Name, TenantId: c.Position.TenantID, LogEpoch: c.Position.LogEpoch, Offset: c.Position.Offset,
		Generation: c.Generation, Lag: c.Lag, StartOffset: c.StartOffset, EndOffset: c.EndOffset, DiscardedOffset: c.DiscardedOffset,
	}
}

func encodeConsumers(consumers []client.Consumer) (messages []*fairlogv1.Consumer) {
	for _, consumer := range consumers {
		messages = append(messages, encodeConsumer(consumer))
	}
	return messages
}

// printConsumers prints message with --json, and otherwise a row for each of consumers.
func printConsumers(command *cobra.Command, message any, consumers ...client.Consumer) error {
	return printTable(command, message, func(table io.Writer) {
		fmt.Fprintln(table, "TENANT\tCONSUMER\tPOSITION\tGENERATION\tLAG\tSTATE")
		for _, c := range consumers {
			state := "ok"
			switch {
			case c.Generation == 0:
				state = "missing"
			case c.DiscardedOffset != nil:
				state = fmt.Sprint("discarded from offset ", *c.DiscardedOffset)
			case c.Position.Offset < c.StartOffset:
				state = fmt.Sprint("trimmed up to offset ", c.StartOffset)
			}
			fmt.Fprintf(table, "%s\t%s\t%v\t%d\t%d\t%s\n", c.Tenant, c.Name, c.Position, c.Generation, c.Lag, state)
		}
	})
}
