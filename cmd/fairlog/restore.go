package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/platform/gctuner"
	"github.com/hollowmere/fairlog/internal/sdk/restore"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

func init() { rootCommand.AddCommand(newRestoreCommand()) }

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore [TENANT...]",
		Short: "Restore all tenants of an archive, or the named ones, into this cluster",
		Long: `Restore reads the bucket, and creates each tenant with its records, offsets, commit times, keys,
fences and settings. A tenant serves as soon as it is complete. Repeat an interrupted restore to continue it.
A tenant that was restored from an older state of the archive is reported as an error, and stays as it is.
Retention is suspended until 'fairlog token accept-earlier'. So are earlier tokens, if the archived cluster had this cluster's key.`,
		Example: `  fairlog restore --archive-url s3://ledger-archive/production
  fairlog restore payments --archive-url file:///mnt/archive`,
	}
	address := command.Flags().String("archive-url", "", "the --archive-url of the cluster that wrote the archive (required)")
	archiveID := command.Flags().String("archive-id", "", "the archive to use, if several clusters have written to that URL")
	recoveryCount := command.Flags().Count("before-recovery",
		"restore the tenants as they were before 'node recover' last discarded archived records; =2 selects the recovery before that")
	acceptsUnverifiedCopy := command.Flags().Bool("accept-unverified-copy", false,
		"also restore the tenants whose newest objects are missing, or that were not verified after a change of --archive-url; they get an earlier state")
	skipsGaps := command.Flags().Bool("skip-gaps", false,
		"also restore the tenants that lack an object below their newest; each starts above its last missing record, and lacks the keys of those objects")
	_ = command.MarkFlagRequired("archive-url")
	command.RunE = runWithClient(func(connection *client.Client, names []string) error {
		gctuner.Start(readGarbageBytes, readGarbageBytes)
		if *recoveryCount < 0 {
			return newUsageError("--before-recovery is %d, expected at least 0", *recoveryCount)
		}
		bucket, err := objectstore.Open(*address)
		if err != nil {
			return newUsageError("--archive-url: %w", err)
		}
		source, err := restore.OpenSource(bucket, restore.Selection{
			ArchiveID: *archiveID, Names: names, RecoveryCount: *recoveryCount, AcceptsUnverifiedCopy: *acceptsUnverifiedCopy, SkipsGaps: *skipsGaps,
		})
		if err != nil {
			return err
		}
		run := &restore.Restore{Source: source, Client: connection, StallTimeout: globalFlags.timeout}
		results, err := runRestore(command, run)
		if err != nil {
			return err
		}
		printArchiveAge(command, results)
		return printRestoreResults(command, source.ID, results)
	})
	return command
}

// runRestore shows the progress of run, and reports a suspension of the tokens as soon as it begins, or one of retention at the end.
func runRestore(command *cobra.Command, run *restore.Restore) ([]restore.Result, error) {
	getProgressText := func() string {
		return fmt.Sprintf("restored %d of %d tenants, %s", run.FinishedCount.Load(), run.TenantCount.Load(),
			humanize.Bytes(run.SentBytes.Load()))
	}
	stopProgress := startProgress(getProgressText)
	defer func() { stopProgress() }()
	var printedNotice string
	printNotice := func(notice string) {
		if notice != printedNotice {
			stopProgress()
			fmt.Fprintf(command.ErrOrStderr(), "%s: repeat the last revocations, holds and retention changes, then run 'fairlog token accept-earlier'.\n", notice)
			printedNotice, stopProgress = notice, startProgress(getProgressText)
		}
	}
	checkStatus := func(ctx context.Context) (*fairlogv1.GetStatusResponse, error) {
		status, err := run.Client.Cluster().GetStatus(ctx, &fairlogv1.GetStatusRequest{})
		if status.GetTokensSuspended() {
			printNotice("Every earlier token is suspended")
		}
		return status, err
	}
	run.CheckSuspension = func(ctx context.Context, isCommitted bool) {
		if _, err := checkStatus(ctx); printedNotice == "" && (err != nil || !isCommitted) {
			printNotice("Every earlier token may be suspended")
		}
	}
	results, err := run.Run(command.Context())
	status, _ := checkStatus(command.Context()) // The first status can be that of a lagging node.
	isSuspension := func(problem *fairlogv1.Problem) bool { return problem.Kind == "retention_suspended" }
	if printedNotice == "" && slices.ContainsFunc(status.GetProblemDetails(), isSuspension) {
		printNotice("The retention of restored tenants is suspended")
	}
	return results, err
}

// printArchiveAge lets the operator recognize an outdated bucket, which nothing in that bucket reveals.
func printArchiveAge(command *cobra.Command, results []restore.Result) {
	var newest time.Time
	for _, result := range results {
		if result.ChangeTime.After(newest) {
			newest = result.ChangeTime
		}
	}
	if !newest.IsZero() {
		fmt.Fprintf(command.ErrOrStderr(), "The newest change of these tenants in this bucket is from %s (%s).\n", newest.UTC().Format(time.RFC3339), humanize.Time(newest))
	}
}

func printRestoreResults(command *cobra.Command, archiveID string, results []restore.Result) error {
	err := printTable(command, map[string]any{"archiveId": archiveID, "tenants": results}, func(table io.Writer) {
		fmt.Fprintln(table, "NAME\tID\tEND OFFSET\tRESULT")
		for _, result := range results {
			outcome := "restored"
			if result.Error != "" {
				outcome = escapeText(result.Error)
			} else if result.TenantID != result.ArchivedTenantID {
				outcome = fmt.Sprintf("restored; positions with its earlier ID %d are refused", result.ArchivedTenantID)
			}
			if result.Loss != "" {
				outcome += "; " + escapeText(result.Loss)
			}
			fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", escapeText(result.Name), result.TenantID, result.EndOffset, outcome)
		}
	})
	var failed []restore.Result
	for _, result := range results {
		if result.Error != "" {
			failed = append(failed, result)
		}
	}
	if len(failed) > 0 {
		return fmt.Errorf("%d of %s could not be restored, first %q: %s",
			len(failed), formatCount(len(results), "tenant"), failed[0].Name, escapeText(failed[0].Error))
	}
	return err
}
