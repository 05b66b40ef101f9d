package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// encodeMessage returns message in the JSON form of the HTTP API.
func encodeMessage(message proto.Message) (json.RawMessage, error) {
	return protojson.MarshalOptions{EmitUnpopulated: true}.Marshal(message)
}

// writeJSONLine writes value, which may be a protobuf message, as one line.
func writeJSONLine(output io.Writer, value any) (err error) {
	if message, ok := value.(proto.Message); ok {
		if value, err = encodeMessage(message); err != nil {
			return err
		}
	}
	// The encoder also removes protojson's unstable whitespace.
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// printTable prints value with --json, and otherwise what writeRows writes, with tab-separated cells aligned.
func printTable(command *cobra.Command, value any, writeRows func(table io.Writer)) error {
	if globalFlags.json {
		return writeJSONLine(command.OutOrStdout(), value)
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	writeRows(table)
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := io.WriteString(command.OutOrStdout(), text.String())
	return err
}

// printResult prints value with --json, and otherwise the formatted line.
func printResult(command *cobra.Command, value any, format string, arguments ...any) error {
	return printTable(command, value, func(table io.Writer) { fmt.Fprintf(table, format+"\n", arguments...) })
}

// escapeText quotes text if it has a character that a terminal would interpret.
func escapeText(text string) string {
	if !utf8.ValidString(text) || strings.ContainsFunc(text, func(character rune) bool { return character != '\t' && !unicode.IsGraphic(character) }) {
		return strconv.Quote(text)
	}
	return text
}

// formatCount returns count and noun, in the plural unless count is 1.
func formatCount[Integer int | uint32 | uint64](count Integer, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}
