package usage

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/clock"
)

// MaxInterruption is the longest pause of a group's commits, or of a tenant's move, that is not an outage.
// It is 1% of a minute, as the latency target is a p99.
const MaxInterruption = 600 * time.Millisecond

const minuteMs = int64(time.Minute / time.Millisecond)

// interval is the Unix milliseconds from start to below end.
type interval struct{ start, end int64 }

// groupIntervals has intervals by group ID. Those of a group are sorted, and neither overlap nor touch.
type groupIntervals map[uint32][]interval

// Coverage has the times at which each group's leader was able to commit. No node may be running to measure an outage,
// so an outage is the absence of coverage, unless the files of a leader are lost. The zero value is empty.
type Coverage struct {
	intervals groupIntervals
	terms     termEvents
	moves     moveEvents
	nodes     nodeEvents
}

// IsEmpty reports whether BuildRecord would return an empty message.
func (c *Coverage) IsEmpty() bool {
	return len(c.intervals)+len(c.terms.ended)+len(c.terms.replaced)+len(c.moves)+len(c.nodes.observed) == 0
}

func (c *groupIntervals) addInterval(groupID uint32, added interval) {
	if added.start >= added.end {
		return
	}
	if *c == nil {
		*c = groupIntervals{}
	}
	intervals := (*c)[groupID]
	first := searchInterval(intervals, added.start)
	end := first
	for ; end < len(intervals) && intervals[end].start <= added.end; end++ {
		added = interval{min(added.start, intervals[end].start), max(added.end, intervals[end].end)}
	}
	(*c)[groupID] = slices.Replace(intervals, first, end, added)
}

// searchInterval returns the index of the first interval whose end is at least instant.
func searchInterval(intervals []interval, instant int64) int {
	index, _ := slices.BinarySearchFunc(intervals, instant, func(i interval, instant int64) int { return cmp.Compare(i.end, instant) })
	return index
}

// subtractIntervals returns the parts of bounds outside of the sorted intervals.
func subtractIntervals(bounds interval, intervals []interval) (gaps []interval) {
	for index := searchInterval(intervals, bounds.start); index < len(intervals) && intervals[index].start < bounds.end; index++ {
		if intervals[index].start > bounds.start {
			gaps = append(gaps, interval{bounds.start, intervals[index].start})
		}
		bounds.start = intervals[index].end
	}
	if bounds.start < bounds.end {
		gaps = append(gaps, bounds)
	}
	return gaps
}

// intersect returns the part of c that lies within bounds.
func (c groupIntervals) intersect(bounds interval) groupIntervals {
	result := groupIntervals{}
	for groupID, intervals := range c {
		for _, i := range intervals {
			result.addInterval(groupID, interval{max(i.start, bounds.start), min(i.end, bounds.end)})
		}
	}
	return result
}

// AddRecord adds a result of BuildRecord, which may be nil.
func (c *Coverage) AddRecord(record *fairlogv1.UsageCoverage) {
	for _, i := range record.GetIntervals() {
		c.intervals.addInterval(i.GroupId, interval{i.StartTimeMs, i.EndTimeMs})
	}
	c.terms.addRecord(record)
	c.moves.addRecord(record)
	c.nodes.addRecord(record)
}

// BuildRecord returns the stored form of c.
func (c *Coverage) BuildRecord() *fairlogv1.UsageCoverage {
	record := &fairlogv1.UsageCoverage{EndedTerms: c.terms.ended.buildRecords(), ReplacedTerms: c.terms.replaced.buildRecords(), Moves: c.moves.buildRecords()}
	c.nodes.fillRecord(record)
	for _, groupID := range slices.Sorted(maps.Keys(c.intervals)) {
		for _, i := range c.intervals[groupID] {
			record.Intervals = append(record.Intervals, &fairlogv1.UsageCoverage_Interval{GroupId: groupID, StartTimeMs: i.start, EndTimeMs: i.end})
		}
	}
	return record
}

// measureGaps returns the milliseconds within bounds that no leader of a group has covered, and whose records are not lost.
func (c *Coverage) measureGaps(groupID uint32, bounds interval) (gapMs int64) {
	if len(subtractIntervals(bounds, c.intervals[groupID])) == 0 {
		return 0
	}
	// The length of a remainder must not depend on bounds.
	lost, toleranceMs := c.nodes.listLostIntervals(groupID), clock.Tolerance.Milliseconds()
	for _, gap := range subtractIntervals(interval{bounds.start - toleranceMs, bounds.end + toleranceMs}, c.intervals[groupID]) {
		for _, outage := range listOutages(gap, lost) {
			gapMs += max(min(outage.end, bounds.end)-max(outage.start, bounds.start), 0)
		}
	}
	return gapMs
}

// listGaps returns the parts of bounds in which a group's counts can be lost. A node stores its coverage together with its
// counts, so those are the times that no leader has covered, and the ends of the terms that no leader has recorded.
// A new group's coverage begins at the start of a minute, and the time before that is no gap, unless a leader's files of it are lost.
func (c *Coverage) listGaps(groupID uint32, bounds interval) []interval {
	gaps, intervals := c.terms.listUnrecordedEnds(groupID, bounds), c.intervals[groupID]
	if len(intervals) > 0 && intervals[0].start%minuteMs == 0 && bounds.start < intervals[0].start &&
		!c.nodes.hasUnrecordedLeaderBefore(groupID, intervals[0].start) {
		bounds.start = intervals[0].start
	}
	return append(gaps, subtractIntervals(bounds, intervals)...)
}

// ListIncompleteIntervals returns the whole minutes in which any group has a gap from start to below end.
func (c *Coverage) ListIncompleteIntervals(start, end time.Time) (result []*fairlogv1.UsageInterval) {
	union := groupIntervals{}
	for groupID := range c.intervals {
		for _, gap := range c.listGaps(groupID, interval{start.UnixMilli(), end.UnixMilli()}) {
			union.addInterval(0, interval{gap.start / minuteMs * minuteMs, (gap.end + minuteMs - 1) / minuteMs * minuteMs})
		}
	}
	for _, i := range union[0] {
		result = append(result, &fairlogv1.UsageInterval{StartTime: timestamppb.New(time.UnixMilli(i.start)), EndTime: timestamppb.New(time.UnixMilli(i.end))})
	}
	return result
}

func convertToUnixMs(unixNano int64) int64 { return unixNano / int64(time.Millisecond) }

// CoverGroup records that this node's leader covers a group for duration from unixNano on. That can reach into later periods.
func (r *Recorder) CoverGroup(groupID uint32, unixNano int64, duration time.Duration) {
	r.coverage.intervals.addInterval(groupID, interval{convertToUnixMs(unixNano), convertToUnixMs(unixNano + int64(duration))})
}

// EndCoverage withdraws a group's coverage from unixNano on.
func (r *Recorder) EndCoverage(groupID uint32, unixNano int64) {
	if intervals := r.coverage.intervals; intervals != nil {
		intervals[groupID] = groupIntervals{groupID: intervals[groupID]}.intersect(interval{0, convertToUnixMs(unixNano)})[groupID]
	}
}

// takeCoverage removes the coverage up to the end of the current period, and returns the part in that period's minute.
func (r *Recorder) takeCoverage() Coverage {
	start := r.period.StartUnixNano
	endMs := convertToUnixMs(start + int64(PeriodDuration))
	observed, continued := r.coverage.nodes.takeObservedTerms(convertToUnixMs(start))
	taken := Coverage{r.coverage.intervals.intersect(interval{convertToUnixMs(start - start%int64(time.Minute)), endMs}), r.coverage.terms, r.coverage.moves, observed}
	r.coverage = Coverage{intervals: r.coverage.intervals.intersect(interval{endMs, math.MaxInt64}), nodes: continued}
	return taken
}

// minuteSpan is the minutes from first to last, both included.
type minuteSpan struct{ first, last int64 }

// ApplyCoverage adds the outages of the tenant's groups before judgedEnd to row, which BuildRow has returned.
func (c *Counts) ApplyCoverage(row *fairlogv1.UsageRow, coverage Coverage, judgedEnd time.Time) {
	// The minutes outside of a group's span count too, because all of their records can be lost.
	bounds := interval{row.StartTime.AsTime().UnixMilli(), min(row.EndTime.AsTime().UnixMilli(), judgedEnd.UnixMilli())}
	hasGap := func(groupID uint32) bool { return len(coverage.listGaps(groupID, bounds)) > 0 }
	row.Incomplete = row.Incomplete || slices.ContainsFunc(coverage.moves.listGroups(c.tenantID, bounds), hasGap)
	for _, span := range c.groupSpans {
		groupID := span.groupID
		row.UnavailableMs += uint64(coverage.measureGaps(groupID, interval{span.first * minuteMs, min((span.last+1)*minuteMs, judgedEnd.UnixMilli())}))
		row.Incomplete = row.Incomplete || hasGap(groupID)
	}
	// A tenant that has moved has two groups in one minute.
	row.UnavailableMs = min(row.UnavailableMs, uint64(row.EndTime.AsTime().Sub(row.StartTime.AsTime()).Milliseconds()))
	row.MissedTarget, row.Incomplete = row.MissedTarget || row.UnavailableMs > 0, row.Incomplete || row.UnavailableMs > 0
}
