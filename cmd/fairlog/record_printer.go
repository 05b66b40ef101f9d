package main

import (
	"bufio"
	"bytes"
	"fmt"
	"math"
	"os"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/term"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

// recordPrinter prints the records of `read` and `tail`.
type recordPrinter struct {
	output *bufio.Writer
	// escape is set on a terminal, which would interpret a record's control characters.
	escape       bool
	binary       bool
	limit        uint64
	printedCount uint64
}

// addRecordPrinterFlags returns a recordPrinter that command's flags configure.
func addRecordPrinterFlags(command *cobra.Command) *recordPrinter {
	printer := &recordPrinter{output: bufio.NewWriterSize(os.Stdout, 256<<10), escape: term.IsTerminal(int(os.Stdout.Fd()))}
	command.Flags().VarP((*decimalValue)(&printer.limit), "limit", "n", "stop after this many records; 0 for no limit")
	command.Flags().BoolVar(&printer.binary, "binary", false, "print the records unchanged, with no newline after each")
	return printer
}

// getRemainingCount returns the number of records that --limit still permits.
func (p *recordPrinter) getRemainingCount() uint64 {
	if p.limit == 0 {
		return math.MaxUint64
	}
	return p.limit - p.printedCount
}

// printRecords prints records up to the limit. If tenant is not empty, each line names it.
// position is any position in their log.
func (p *recordPrinter) printRecords(tenant string, position client.Position, records []client.Record) error {
	records = records[:min(uint64(len(records)), p.getRemainingCount())]
	p.printedCount += uint64(len(records))
	for index := range records {
		record := &records[index]
		if globalFlags.json {
			if err := p.printJSON(tenant, position.WithOffset(record.Offset+1), record); err != nil {
				return err
			}
			continue
		}
		// A bufio.Writer keeps its first error for Flush.
		if tenant != "" {
			_, _ = p.output.WriteString(tenant + "\t")
		}
		if p.escape && !p.binary {
			_, _ = p.output.WriteString(escapeText(string(record.Data)))
		} else {
			_, _ = p.output.Write(record.Data)
		}
		if !p.binary {
			_ = p.output.WriteByte('\n')
		}
	}
	return p.output.Flush()
}

func (p *recordPrinter) printJSON(tenant string, nextPosition client.Position, record *client.Record) error {
	message := &fairlogv1.Record{
		Offset: record.Offset, Data: record.Data, CommitTime: timestamppb.New(record.CommitTime), Headers: record.Headers,
		AppendFirstOffset: record.AppendFirstOffset, AppendRecordCount: record.AppendRecordCount,
		Stream: record.Stream, StreamVersion: record.StreamVersion,
	}
	if utf8.ValidString(record.Key) {
		message.IdempotencyKey = record.Key
	} else {
		message.BinaryIdempotencyKey = []byte(record.Key)
	}
	encoded, err := encodeMessage(message)
	if err != nil {
		return err
	}
	encoded = fmt.Appendf(bytes.TrimSuffix(encoded, []byte("}")), `,"nextPosition":"%v"}`, nextPosition)
	if tenant == "" {
		return writeJSONLine(p.output, encoded)
	}
	return writeJSONLine(p.output, map[string]any{"tenant": tenant, "record": encoded})
}
