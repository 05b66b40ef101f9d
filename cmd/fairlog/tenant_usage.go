package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func newTenantUsageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "usage [TENANT]",
		Short: "Show the rate, share, latency and refusals of one tenant or of all, by minute",
		Long: "Show the rate, share, latency and refusals of one tenant or of all, by minute.\n" +
			"The history covers at least 8 days, and lacks up to the last 10 s. A minute without appends has no row.\n" +
			"A + after APPENDS marks a lower bound, as after a crash of the tenant's leader.",
		Example: "  fairlog tenant usage payments --from 14:00 --to 14:05\n  fairlog tenant usage --from 1d --summary",
		Args:    cobra.MaximumNArgs(1),
	}
	var from, to timeValue
	command.Flags().Var(&from, "from", "first minute: "+timeFormats+" (default: 1h before --to)")
	command.Flags().Var(&to, "to", "last minute, which is included (default: now)")
	summary := command.Flags().Bool("summary", false, "one row for each tenant, those that missed the latency target first")
	command.RunE = runWithClient(func(connection *client.Client, arguments []string) error {
		request := &fairlogv1.GetUsageHistoryRequest{From: from.timestamp, To: to.timestamp, Summary: *summary}
		if len(arguments) > 0 {
			// An empty name, as from an unset shell variable, must not select every tenant.
			if request.Tenant = arguments[0]; request.Tenant == "" {
				return newUsageError("TENANT is empty")
			}
		}
		// Every tenant's minutes can exceed the memory, so those are printed page by page.
		printsPages := request.Tenant == "" && !request.Summary
		for pending := new(fairlogv1.GetUsageHistoryResponse); ; {
			page, err := connection.Cluster().GetUsageHistory(command.Context(), request)
			if err != nil {
				return err
			}
			pending.Rows = append(pending.Rows, page.Rows...)
			pending.MissingNodeIds = append(pending.MissingNodeIds, page.MissingNodeIds...)
			for _, interval := range page.IncompleteIntervals { // Pages can share minutes.
				pending.IncompleteIntervals = addUsageInterval(pending.IncompleteIntervals, interval)
			}
			if request.PageToken = page.NextPageToken; request.PageToken == "" {
				return printUsage(command, pending, *summary)
			}
			if printsPages && len(pending.Rows) >= maxBufferedRowCount {
				if err := printUsage(command, pending, false); err != nil {
					return err
				}
				pending.Reset()
			}
		}
	})
	return command
}

// addUsageInterval merges added with the elements of the ascending intervals that it overlaps or touches.
func addUsageInterval(intervals []*fairlogv1.UsageInterval, added *fairlogv1.UsageInterval) []*fairlogv1.UsageInterval {
	index := slices.IndexFunc(intervals, func(i *fairlogv1.UsageInterval) bool { return i.EndTime.GetSeconds() >= added.StartTime.GetSeconds() })
	if index < 0 {
		return append(intervals, added)
	}
	end := index
	for ; end < len(intervals) && intervals[end].StartTime.Seconds <= added.EndTime.Seconds; end++ {
		added.StartTime.Seconds = min(added.StartTime.Seconds, intervals[end].StartTime.Seconds)
		added.EndTime.Seconds = max(added.EndTime.Seconds, intervals[end].EndTime.Seconds)
	}
	return slices.Replace(intervals, index, end, added)
}

func formatMinute(timestamp *timestamppb.Timestamp) string {
	return timestamp.AsTime().Local().Format("2006-01-02T15:04Z07:00")
}

// maxBufferedRowCount is the size at which the minutes of all tenants continue in another table or JSON line.
const maxBufferedRowCount = 100_000

func printUsage(command *cobra.Command, usage *fairlogv1.GetUsageHistoryResponse, isSummary bool) error {
	slices.Sort(usage.MissingNodeIds)
	if usage.MissingNodeIds = slices.Compact(usage.MissingNodeIds); len(usage.MissingNodeIds) > 0 {
		fmt.Fprintf(command.ErrOrStderr(),
			"the history of nodes %v could not be read in full, so some appends that they led may be missing\n",
			usage.MissingNodeIds)
	}
	for _, interval := range usage.IncompleteIntervals {
		fmt.Fprintf(command.ErrOrStderr(), "the history from %s to %s may lack appends and rows, because a group's leader was interrupted\n",
			formatMinute(interval.StartTime), formatMinute(interval.EndTime))
	}
	if len(usage.Rows) == 0 {
		return printResult(command, usage, "no appends in this interval; the history lacks up to the last 10 s")
	}
	if isSummary {
		slices.SortStableFunc(usage.Rows, func(a, b *fairlogv1.UsageRow) int {
			return cmp.Or(cmp.Compare(rankVerdict(b), rankVerdict(a)), cmp.Compare(b.P99Ms, a.P99Ms))
		})
	}
	return printTable(command, usage, func(table io.Writer) {
		fmt.Fprintln(table, "TIME\tTENANT\tAPPENDS\tRATE\tPEAK\tGUARANTEED\tBULK\tSHARE\tP50\tP99\tMAX\tLATE\tTARGET\tNODES\tUNAVAILABLE\tREFUSED")
		for _, row := range usage.Rows {
			fmt.Fprintln(table, strings.Join(formatUsageRow(row), "\t"))
		}
	})
}

// rankVerdict returns 2 for a missed latency target, 1 for one that was met, and 0 if none applies.
func rankVerdict(row *fairlogv1.UsageRow) int {
	switch {
	case row.MissedTarget:
		return 2
	case row.WithinShare && row.PointCount > 0:
		return 1
	default:
		return 0
	}
}

func formatUsageRow(row *fairlogv1.UsageRow) []string {
	formatRate := func(rate uint64) string { return humanize.Bytes(rate) + "/s" }
	formatLatency := func(milliseconds float64) string {
		if row.PointCount == 0 {
			return "-"
		}
		return fmt.Sprintf("%.1f ms", milliseconds)
	}
	share := "over"
	if row.WithinShare {
		share = "within"
	}
	appendCount := fmt.Sprint(row.PointCount + row.BulkCount)
	if row.Incomplete {
		appendCount += "+"
	}
	var refusals []string
	for _, reason := range slices.Sorted(maps.Keys(row.RefusalCounts)) {
		refusals = append(refusals, fmt.Sprintf("%s=%d", escapeText(reason), row.RefusalCounts[reason]))
	}
	return []string{
		formatMinute(row.StartTime),
		cmp.Or(escapeText(row.Tenant), fmt.Sprintf("(deleted, ID %d)", row.TenantId)),
		appendCount,
		formatRate(row.PointRate), formatRate(row.PeakPointRate), formatRate(row.GuaranteedRate), formatRate(row.BulkRate), share,
		formatLatency(row.P50Ms), formatLatency(row.P99Ms), formatLatency(row.MaxMs),
		fmt.Sprint(row.LateCount), []string{"-", "met", "missed"}[rankVerdict(row)],
		fmt.Sprint(row.NodeIds), (time.Duration(row.UnavailableMs) * time.Millisecond).String(), cmp.Or(strings.Join(refusals, " "), "-"),
	}
}

const timeFormats = "2027-01-08T14:02:00Z, a local time such as 2027-01-08T14:02 or 14:02, or an age such as 90m or 7d"

// timeValue is a flag value in one of timeFormats.
type timeValue struct{ timestamp *timestamppb.Timestamp }

func (v *timeValue) Type() string { return "time" }

func (v *timeValue) String() string {
	if v.timestamp == nil {
		return ""
	}
	return v.timestamp.AsTime().Format(time.RFC3339)
}

func (v *timeValue) Set(text string) error {
	instant, err := parseTime(text, time.Now())
	v.timestamp = timestamppb.New(instant)
	return err
}

// parseTime reads a time of day as one of now's day, and a time without a zone as one of now's zone.
func parseTime(text string, now time.Time) (time.Time, error) {
	var age longDurationValue
	if text == "now" || age.Set(text) == nil {
		return now.Add(-time.Duration(age)), nil
	}
	layouts := []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly}
	for _, candidate := range []string{text, now.Format(time.DateOnly) + "T" + text} {
		for _, layout := range layouts {
			if instant, err := time.ParseInLocation(layout, candidate, now.Location()); err == nil {
				return instant, nil
			}
		}
	}
	return time.Time{}, errors.New("expected " + timeFormats)
}
