package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/sdk"
	"github.com/hollowmere/fairlog/internal/sdk/importer"
)

// importResult is the JSON output of an import. Its offsets are strings, as in the HTTP API.
type importResult struct {
	ImportID           string  `json:"importId"`
	RecordCount        uint64  `json:"recordCount"`
	SkippedRecordCount uint64  `json:"skippedRecordCount"`
	FirstOffset        *uint64 `json:"firstOffset,string"`
	LastOffset         *uint64 `json:"lastOffset,string"`
}

// importLines runs the resumable form of `fairlog append`.
func importLines(command *cobra.Command, connection *client.Client, tenant string, input *appendInput, flags *appendFlags) (err error) {
	information := input.information
	options := importer.Options{Tenant: tenant, ID: flags.importID, Stream: !information.Mode().IsRegular()}
	options.LineOptions = input.getLineOptions(flags)
	options.BulkRetry = &client.RetryPolicy{TotalTimeout: cmp.Or(globalFlags.timeout, sdk.DefaultBulkTotalTimeout)}
	interactive := term.IsTerminal(int(input.Fd()))
	totalBytes := int64(0)
	if !options.Stream {
		totalBytes = information.Size()
	}
	switch {
	case command.Flags().Changed("import-id"):
		if err := importer.ValidateID(options.ID); err != nil {
			return newUsageError("--import-id: %w", err)
		}
	case input.File != os.Stdin && !options.Stream && !flags.newImport:
		options.EarliestStartTime = information.ModTime() // The ID depends on the content.
		stopProgress := startProgress(func() string {
			position, _ := input.Seek(0, io.SeekCurrent)
			return "computing the import ID: " + formatInputPosition(position, totalBytes)
		})
		options.ID, err = importer.ComputeFileID(command.Context(), flags.file, input)
		stopProgress()
		if err != nil {
			return err
		}
		if _, err := input.Seek(0, io.SeekStart); err != nil {
			return err
		}
	default:
		options.ID, options.IsNewID = importer.NewID(), true
		if !interactive {
			options.OnLongInput = sync.OnceFunc(func() {
				fmt.Fprintf(command.ErrOrStderr(), "if interrupted, resume with --import-id %s\n", options.ID)
			})
		}
	}

	job := importer.New(connection, options)
	stopProgress := func() {}
	if interactive {
		fmt.Fprintln(command.ErrOrStderr(), "Enter one record per line; end with Ctrl-D.")
	} else {
		startTime, previous := time.Now(), importer.Progress{}
		stopProgress = startProgress(func() string {
			progress := job.GetProgress()
			if options.Stream && progress == previous {
				return "" // An idle pipe prints nothing.
			}
			previous = progress
			return formatImportProgress(progress, totalBytes, time.Since(startTime))
		})
	}
	err = job.ImportLines(command.Context(), input.newReader(command.Context()))
	stopProgress()
	if err == nil {
		err = printImportResult(command, options.ID, job.GetProgress())
	}
	if err != nil {
		return explainImportError(command, err, options.ID, job.GetProgress())
	}
	return nil
}

func formatInputPosition(positionBytes, totalBytes int64) string {
	if totalBytes == 0 {
		return humanize.Bytes(uint64(positionBytes))
	}
	return fmt.Sprintf("%s of %s (%d%%)", humanize.Bytes(uint64(positionBytes)), humanize.Bytes(uint64(totalBytes)), 100*positionBytes/totalBytes)
}

func formatImportProgress(progress importer.Progress, totalBytes int64, elapsed time.Duration) string {
	verb := "stored"
	if progress.AppendedRecordCount == 0 && progress.SkippedRecordCount > 0 {
		verb = "resuming: verified"
	}
	return fmt.Sprintf("%s %s, %s, %s/s", verb, formatCount(progress.GetRecordCount(), "record"),
		formatInputPosition(progress.InputBytes, totalBytes), humanize.Bytes(uint64(float64(progress.InputBytes)/elapsed.Seconds())))
}

// explainImportError adds to err what is stored and how to continue.
func explainImportError(command *cobra.Command, err error, importID string, progress importer.Progress) error {
	unknown := errors.Is(err, client.ErrOutcomeUnknown)
	switch {
	case errors.Is(err, importer.ErrInputDiffers):
		return fmt.Errorf("import %q: %w; nothing was appended, and another input needs another --import-id", importID, err)
	case errors.Is(err, importer.ErrProgressExpired):
		return fmt.Errorf("import %q: %w; nothing was appended. To append the whole input, use --new-import", importID, err)
	case client.GetFailure(err).GetReason() == fairlogv1.Reason_POSITION_DISCARDED:
		return fmt.Errorf("%w\nThe log has lost records of this import. To append what is missing, pass the same input with --import-id %s",
			err, escapeText(importID))
	case errors.Is(err, importer.ErrOwnershipUnknown):
		return fmt.Errorf("%w\nIt ended after %s. If no other process has resumed it, append the remaining lines as a new import",
			err, formatCount(progress.GetRecordCount(), "record"))
	case errors.Is(err, importer.ErrSuperseded), progress.GetRecordCount() == 0 && !unknown:
		return err
	case command.Context().Err() != nil:
		err = errors.New("interrupted")
	case unknown:
		err = &exitError{code: exitOutcomeUnknown, cause: err}
	}
	return fmt.Errorf("%w\nConfirmed as stored: %s. To resume, pass the same input with --import-id %s",
		err, formatCount(progress.GetRecordCount(), "record"), escapeText(importID))
}

func printImportResult(command *cobra.Command, importID string, progress importer.Progress) error {
	result := importResult{ImportID: importID, RecordCount: progress.AppendedRecordCount, SkippedRecordCount: progress.SkippedRecordCount}
	if progress.GetRecordCount() == 0 {
		return printResult(command, result, "appended 0 records: the input is empty")
	}
	result.FirstOffset, result.LastOffset = &progress.FirstOffset, &progress.LastOffset
	appended, offsets := formatCount(progress.AppendedRecordCount, "record"), formatOffsets(progress.FirstOffset, progress.LastOffset)
	if progress.SkippedRecordCount == 0 {
		return printResult(command, result, "appended %s %s", appended, offsets)
	}
	if progress.AppendedRecordCount == 0 {
		fmt.Fprintf(command.ErrOrStderr(), "import %s is already complete; to append the input again, use --new-import\n", escapeText(importID))
	}
	return printResult(command, result, "appended %s and skipped %d that an earlier run stored; the input is %s", appended, progress.SkippedRecordCount, offsets)
}
