package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/sdk/importer"
)

func init() { rootCommand.AddCommand(newAppendCommand()) }

// appendFlags holds the flags of `fairlog append`.
type appendFlags struct {
	file      string
	importID  string
	newImport bool
	rawLines  bool

	allowUnterminatedLine bool

	key              string
	binary           bool
	headers          []string
	streams          []string
	expectedVersions []string
	expectedOffset   uint64
	logEpoch         uint64
	fenceToken       uint64
	firstSentTime    time.Time
}

// atomicAppendFlagNames lists the flags that make the whole input one append.
var atomicAppendFlagNames = []string{"key", "binary", "header", "stream", "expected-version", "expected-offset", "fence-token"}

func newAppendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "append TENANT",
		Short: "Append one record for each line of stdin or of a file",
		Long: `Append one record for each line of stdin or of a file. Line endings, empty lines and a
UTF-8 byte order mark are removed; every other byte is kept. Compressed input, UTF-16, and a
line with a NUL or a lone CR are refused, unless --raw-lines is set. A pipe must end with a
newline, unless --allow-unterminated-line is set.

An interrupted import resumes with no duplicate and no gap. For --file, repeat the command.
Each run on stdin is a new import, unless --import-id names an earlier one.

With --key, --binary, --header, --stream, --expected-version, --expected-offset or --fence-token,
the whole input is one atomic append of at most 16 MiB and 65,536 records, or 1,000 with --stream.`,
		Example: `  echo '{"amount": 12}' | fairlog append payments --key payment-81
  echo '{"amount": 12}' | fairlog append ledger --stream account-17 --expected-version account-17=4
  fairlog append history --file events.jsonl
  zcat events.jsonl.gz | fairlog append history --import-id events-2026
  fairlog append images --binary --file logo.png`,
		Args: cobra.ExactArgs(1),
	}
	options := &appendFlags{}
	flags := command.Flags()
	flags.StringVarP(&options.file, "file", "f", "-", "input file; - for stdin")
	flags.StringVar(&options.importID, "import-id", "", "name of the import, to resume it (default: from a file's path and content; random for stdin)")
	flags.BoolVar(&options.newImport, "new-import", false, "append the file again, even if it was imported before")
	flags.BoolVar(&options.rawLines, "raw-lines", false, "split the input at each LF even if it is not text")
	flags.BoolVar(&options.allowUnterminatedLine, "allow-unterminated-line", false, "store a pipe's last line without a newline, although a failed producer may have truncated it")
	flags.StringVar(&options.key, "key", "", "idempotency key of the append")
	flags.TimeVar(&options.firstSentTime, "first-sent-time", time.Time{}, []string{time.RFC3339},
		"when --key was first sent, in RFC 3339 form (default: the time in a UUIDv7, otherwise now)")
	flags.BoolVar(&options.binary, "binary", false, "store the whole input, unchanged, as one record")
	flags.StringArrayVar(&options.headers, "header", nil, "NAME=VALUE header of the append; repeatable")
	flags.StringArrayVar(&options.streams, "stream", nil, "stream of all records; or repeat it for each record")
	flags.StringArrayVar(&options.expectedVersions, "expected-version", nil, "STREAM=VERSION: append only if the stream has this version; repeatable")
	flags.Var((*decimalValue)(&options.expectedOffset), "expected-offset", "append only if the log ends at this offset")
	addLogEpochFlag(command, &options.logEpoch)
	flags.Var((*decimalValue)(&options.fenceToken), "fence-token", "token that 'fairlog resolve' returned for --key")
	command.MarkFlagsMutuallyExclusive("import-id", "new-import")
	command.MarkFlagsMutuallyExclusive("binary", "raw-lines")
	for _, name := range atomicAppendFlagNames {
		command.MarkFlagsMutuallyExclusive("import-id", name)
		command.MarkFlagsMutuallyExclusive("new-import", name)
	}
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) error {
		if flags.Changed("first-sent-time") && !flags.Changed("key") {
			return newUsageError("--first-sent-time needs --key")
		}
		if err := checkLogEpochFlag(command, "expected-offset"); err != nil {
			return err
		}
		input := os.Stdin
		if options.file != "-" {
			file, err := os.Open(options.file)
			if err != nil {
				return err
			}
			defer func() { _ = file.Close() }()
			input = file
		}
		information, err := input.Stat()
		if err != nil {
			return err
		}
		storeInput := importLines
		if slices.ContainsFunc(atomicAppendFlagNames, flags.Changed) {
			storeInput = appendAtomically
		}
		err = storeInput(command, connection, arguments[0], &appendInput{input, information}, options)
		if errors.Is(err, importer.ErrNotText) {
			return fmt.Errorf("%w\nTo keep these bytes, use --raw-lines (a record for each line) or --binary (one record)", err)
		} else if errors.Is(err, importer.ErrUnterminatedLine) {
			return fmt.Errorf("%w\nIf that line is complete, add the newline or --allow-unterminated-line", err)
		}
		return err
	})
	return command
}

// appendAtomically stores the whole input as one append.
func appendAtomically(command *cobra.Command, connection *client.Client, tenant string, input *appendInput, options *appendFlags) (err error) {
	if command.Flags().Changed("key") && options.key == "" {
		return newUsageError("--key is empty, expected 1 to %d bytes", fairlogv1.MaxKeyBytes)
	}
	request := client.AppendRequest{
		Tenant: tenant, Key: options.key, FenceToken: options.fenceToken, FirstSentTime: options.firstSentTime, Headers: map[string]string{},
	}
	if command.Flags().Changed("expected-offset") {
		request.ExpectedOffset, request.LogEpoch = &options.expectedOffset, options.logEpoch
	}
	for _, header := range options.headers {
		name, value, found := strings.Cut(header, "=")
		if _, repeated := request.Headers[name]; !found || repeated {
			return newUsageError("--header is %q, expected NAME=VALUE with a distinct NAME", header)
		}
		request.Headers[name] = value
	}
	if request.ExpectedVersions, err = parseExpectedVersions(options.expectedVersions); err != nil {
		return err
	}
	if options.binary {
		request.Records, err = importer.ReadBinary(command.Context(), input.newReader(command.Context()))
	} else {
		request.Records, err = importer.ReadLines(command.Context(), input.newReader(command.Context()), input.getLineOptions(options))
	}
	if err != nil {
		return err
	}
	if request.Streams = options.streams; len(options.streams) == 1 {
		request.Streams = slices.Repeat(options.streams, len(request.Records))
	}

	result, err := connection.Append(command.Context(), request)
	if errors.Is(err, client.ErrOutcomeUnknown) {
		return &exitError{code: exitOutcomeUnknown, cause: fmt.Errorf(
			"%w\nRepeat the command with --key %q, or run 'fairlog resolve' with --tenant-id %d --first-sent-time %s",
			err, result.Key, result.TenantID, result.FirstSentTime.UTC().Format(time.RFC3339))}
	} else if err != nil {
		if _, hasKeyTime := fairlogv1.FindKeyCreationTime(options.key); hasKeyTime && options.firstSentTime.IsZero() && errors.Is(err, client.ErrKeyExpired) {
			return fmt.Errorf("%w\nThe key is a UUIDv7 from %s. If it was never sent before, add --first-sent-time %s",
				err, result.FirstSentTime.UTC().Format(time.RFC3339), time.Now().UTC().Format(time.RFC3339))
		}
		return err
	}
	verb := "appended"
	if result.Duplicate {
		verb = "duplicate: the key already has"
	}
	err = printResult(command, &fairlogv1.AppendResponse{FirstOffset: result.FirstOffset, RecordCount: result.RecordCount, Duplicate: result.Duplicate},
		"%s %s %s", verb, formatCount(result.RecordCount, "record"), formatOffsets(result.FirstOffset, result.FirstOffset+uint64(result.RecordCount)-1))
	if err != nil {
		return fmt.Errorf("%w\nThe append is stored at offset %d, with --key %q", err, result.FirstOffset, result.Key)
	}
	return nil
}

func parseExpectedVersions(values []string) (map[string]uint64, error) {
	versions := map[string]uint64{}
	for _, value := range values {
		separator := strings.LastIndex(value, "=") // A name can have one too.
		name := value[:max(separator, 0)]
		version, err := strconv.ParseUint(value[separator+1:], 10, 64)
		if _, isRepeated := versions[name]; name == "" || err != nil || isRepeated {
			return nil, newUsageError("--expected-version is %q, expected STREAM=VERSION with a distinct STREAM", value)
		}
		versions[name] = version
	}
	return versions, nil
}

func formatOffsets(firstOffset, lastOffset uint64) string {
	if firstOffset == lastOffset {
		return fmt.Sprintf("at offset %d", firstOffset)
	}
	return fmt.Sprintf("at offsets %d to %d", firstOffset, lastOffset)
}
