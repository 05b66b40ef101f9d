package usagehistory

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/clock"
	"github.com/hollowmere/fairlog/internal/engine/usage"
)

const (
	maxPageRowCount = 5000
	// maxSummedRecordCount bounds the records that one node adds up for one page of a summary.
	maxSummedRecordCount = 500_000
	pageTokenFormat      = "%d_%d_%d"
)

// Query is one page of a GetUsageHistoryRequest.
type Query struct {
	request *fairlogv1.GetNodeUsageRequest
	now     time.Time
}

// NodeReader calls GetNodeUsage at a node, within a bounded time. It must be safe for concurrent use.
type NodeReader func(
	ctx context.Context, nodeID uint32, request *fairlogv1.GetNodeUsageRequest,
) (*fairlogv1.GetNodeUsageResponse, error)

// NewQuery validates request. tenantID is 0 for every tenant.
func NewQuery(request *fairlogv1.GetUsageHistoryRequest, tenantID uint64, now time.Time) (Query, error) {
	to := cmp.Or(request.To, timestamppb.New(now))
	from := cmp.Or(request.From, timestamppb.New(to.AsTime().Add(-time.Hour)))
	if err := cmp.Or(to.CheckValid(), from.CheckValid()); err != nil {
		return Query{}, fmt.Errorf("from or to is invalid: %w", err)
	}
	if from.AsTime().After(to.AsTime()) {
		return Query{}, fmt.Errorf("from is %s, which is later than to, %s",
			from.AsTime().Format(time.RFC3339), to.AsTime().Format(time.RFC3339))
	}
	clampMinute := func(instant *timestamppb.Timestamp) int64 {
		return min(max(GetMinute(instant.AsTime()), 0), math.MaxInt32)
	}
	selection := &fairlogv1.GetNodeUsageRequest{
		TenantId: tenantID, Summary: request.Summary, FirstMinute: clampMinute(from), LastMinute: clampMinute(to),
	}
	if request.PageToken != "" {
		var firstMinute, lastMinute int32
		_, err := fmt.Sscanf(request.PageToken, pageTokenFormat, &firstMinute, &lastMinute, &selection.FirstTenantId)
		selection.FirstMinute, selection.LastMinute = int64(firstMinute), int64(lastMinute)
		if err != nil || firstMinute < 0 || firstMinute > lastMinute {
			return Query{}, fmt.Errorf("page_token is %.64q, expected the next_page_token of a response", request.PageToken)
		}
	}
	return Query{selection, now}, nil
}

func getStartTime(minute int64) time.Time { return time.Unix(60*minute, 0) }

// nodeRead asks one node for its own records, or for its copies of a source's.
type nodeRead struct {
	nodeID       uint32
	copiedSource *fairlogv1.UsageSource
	response     *fairlogv1.GetNodeUsageResponse // Nil if the read failed.
}

// CollectPage adds up the histories of nodeIDs. It uses the copy of each block whose source has not answered,
// or lacks the block or its last revision, as a restored disk does. Either file of a block replaces the other if that is unreadable.
func (q Query) CollectPage(ctx context.Context, nodeIDs []uint32, readNode NodeReader) *fairlogv1.GetUsageHistoryResponse {
	q.request.MaxRecordCount = uint32(q.computeNodeRecordCount(len(nodeIDs)))
	var reads, copyReads []*nodeRead
	for _, nodeID := range nodeIDs {
		reads = append(reads, &nodeRead{nodeID: nodeID})
	}
	q.runReads(ctx, reads, readNode)
	countedBlocks, outdatedBlockIDs := map[Source]*fairlogv1.UsageBlockSet{}, map[uint64]bool{}
	for _, read := range reads {
		countedBlocks[decodeSource(read.response.GetSource())] = read.response.GetSource().GetBlocks()
	}
	for _, read := range reads {
		for _, source := range read.response.GetCopiedSources() {
			counted, hasAnswered := countedBlocks[decodeSource(source)]
			remaining := subtractBlocks(source.Blocks, counted)
			if !hasAnswered || len(remaining.GetBlockIds()) > 0 {
				copyReads = append(copyReads, newBlockRead(read.nodeID, source, remaining))
			}
			for _, blockID := range remaining.GetBlockIds() {
				outdatedBlockIDs[blockID] = true
			}
		}
	}
	isOutdated := func(blockID uint64) bool { return outdatedBlockIDs[blockID] }
	var currentReads []*nodeRead
	for _, read := range reads {
		if source := read.response.GetSource(); slices.ContainsFunc(source.GetBlocks().GetBlockIds(), isOutdated) {
			// Its records are sums that include the outdated blocks, so it is read again without those.
			current := &fairlogv1.UsageBlockSet{BlockIds: slices.DeleteFunc(slices.Clone(source.Blocks.BlockIds), isOutdated)}
			copyReads = append(copyReads, newBlockRead(read.nodeID, source, current))
		} else {
			currentReads = append(currentReads, read)
		}
	}
	q.runReads(ctx, copyReads, readNode)
	countedReads := slices.Concat(currentReads, copyReads)
	var fallbackReads []*nodeRead
	for _, read := range countedReads {
		if len(read.response.GetUnreadableBlockIds()) > 0 {
			planned, isComplete := planFallbackReads(read, reads)
			fallbackReads, read.response.Incomplete = append(fallbackReads, planned...), !isComplete
		}
	}
	q.runReads(ctx, fallbackReads, readNode)
	return q.mergeReads(append(countedReads, fallbackReads...))
}

// newBlockRead selects blocks of source at nodeID, or all of them if blocks is nil.
func newBlockRead(nodeID uint32, source *fairlogv1.UsageSource, blocks *fairlogv1.UsageBlockSet) *nodeRead {
	return &nodeRead{nodeID: nodeID, copiedSource: &fairlogv1.UsageSource{NodeId: source.NodeId, DiskId: source.DiskId, Blocks: blocks}}
}

// planFallbackReads assigns each unreadable block of incomplete to at most one other node that has listed it in firstReads.
// isComplete reports whether each has such a node, with at least the same revision.
func planFallbackReads(incomplete *nodeRead, firstReads []*nodeRead) (planned []*nodeRead, isComplete bool) {
	unreadableSource, unassignedRevisions := incomplete.response.Source, map[uint64]uint64{}
	for _, blockID := range incomplete.response.UnreadableBlockIds {
		unassignedRevisions[blockID] = findRevision(unreadableSource.GetBlocks(), blockID)
	}
	isComplete = true
	for _, read := range firstReads {
		for _, source := range append(slices.Clip(read.response.GetCopiedSources()), read.response.GetSource()) {
			if read.nodeID == incomplete.nodeID || decodeSource(source) != decodeSource(unreadableSource) {
				continue
			}
			assigned := new(fairlogv1.UsageBlockSet)
			for _, blockID := range source.GetBlocks().GetBlockIds() {
				if revision, isUnassigned := unassignedRevisions[blockID]; isUnassigned {
					delete(unassignedRevisions, blockID)
					assigned.BlockIds = append(assigned.BlockIds, blockID)
					isComplete = isComplete && findRevision(source.Blocks, blockID) >= revision
				}
			}
			if len(assigned.BlockIds) > 0 {
				planned = append(planned, newBlockRead(read.nodeID, source, assigned))
			}
		}
	}
	return planned, isComplete && len(unassignedRevisions) == 0
}

// findRevision returns 0 if blocks has no revision of blockID.
func findRevision(blocks *fairlogv1.UsageBlockSet, blockID uint64) uint64 {
	if index, isFound := slices.BinarySearch(blocks.GetBlockIds(), blockID); isFound && index < len(blocks.Revisions) {
		return blocks.Revisions[index]
	}
	return 0
}

// subtractBlocks returns the IDs in copied of which counted has no revision or an earlier one. It returns nil if either set is unknown.
func subtractBlocks(copied, counted *fairlogv1.UsageBlockSet) *fairlogv1.UsageBlockSet {
	if copied == nil || counted == nil {
		return nil
	}
	remaining := new(fairlogv1.UsageBlockSet)
	for copiedIndex, blockID := range copied.BlockIds {
		countedIndex, isCounted := slices.BinarySearch(counted.BlockIds, blockID)
		haveRevisions := copiedIndex < len(copied.Revisions) && countedIndex < len(counted.Revisions)
		if !isCounted || haveRevisions && counted.Revisions[countedIndex] < copied.Revisions[copiedIndex] {
			remaining.BlockIds = append(remaining.BlockIds, blockID)
		}
	}
	return remaining
}

// computeNodeRecordCount returns how many records each node is asked for: twice its even part of a page.
func (q Query) computeNodeRecordCount(nodeCount int) int {
	if q.request.TenantId != 0 {
		return maxPageRowCount
	}
	recordCount := 1 + 2*maxPageRowCount/max(nodeCount, 1)
	if q.request.Summary {
		minuteCount := min(q.request.LastMinute-q.request.FirstMinute+1, DefaultMinuteCount)
		recordCount = min(recordCount, maxSummedRecordCount/int(minuteCount))
	}
	return recordCount
}

func (q Query) runReads(ctx context.Context, reads []*nodeRead, readNode NodeReader) {
	var calls sync.WaitGroup
	for _, read := range reads {
		request := q.request.CloneVT()
		request.CopiedSource = read.copiedSource
		calls.Go(func() {
			if response, err := readNode(ctx, read.nodeID, request); err == nil {
				read.response = response
			}
		})
	}
	calls.Wait()
}

func (q Query) mergeReads(reads []*nodeRead) *fairlogv1.GetUsageHistoryResponse {
	response, rows := new(fairlogv1.GetUsageHistoryResponse), newPage(maxPageRowCount)
	coverage := usage.Coverage{}
	for _, read := range reads {
		coverage.AddRecord(read.response.GetCoverage())
		if read.response == nil || read.response.Incomplete {
			response.MissingNodeIds = append(response.MissingNodeIds, cmp.Or(read.copiedSource.GetNodeId(), read.nodeID))
		}
		records := read.response.GetRecords()
		for _, record := range records {
			rows.addRecord(record, read.response.Source.GetNodeId())
		}
		if read.response.GetTruncated() {
			rows.endAt(getRowKey(records[len(records)-1]))
		}
		rows.applyLimit()
	}
	slices.Sort(response.MissingNodeIds)
	response.MissingNodeIds = slices.Compact(response.MissingNodeIds)
	for _, key := range rows.listKeys() {
		response.Rows = append(response.Rows, q.buildRow(key.minute, rows.sums[key], coverage))
	}
	lastMinute := q.request.LastMinute
	if rows.lastKey != nil && !q.request.Summary {
		lastMinute = rows.lastKey.minute
	}
	endTime := slices.MinFunc([]time.Time{getStartTime(lastMinute + 1), q.getJudgedEnd()}, time.Time.Compare)
	response.IncompleteIntervals = coverage.ListIncompleteIntervals(getStartTime(q.request.FirstMinute), endTime)
	if last := rows.lastKey; last != nil {
		response.NextPageToken = fmt.Sprintf(pageTokenFormat, last.minute, q.request.LastMinute, last.tenantID+1)
	}
	return response
}

// getJudgedEnd returns the end of the last period that every node has stored. Another node can end a period later than this one.
func (q Query) getJudgedEnd() time.Time {
	return q.now.Add(-2 * clock.Tolerance).Truncate(usage.PeriodDuration)
}

func (q Query) buildRow(minute int64, sum *rowSum, coverage usage.Coverage) *fairlogv1.UsageRow {
	startTime, duration := getStartTime(minute), time.Minute
	if q.request.Summary {
		duration = getStartTime(q.request.LastMinute + 1).Sub(startTime)
	}
	// The current period is not in the history yet.
	duration = max(min(duration, q.now.Truncate(usage.PeriodDuration).Sub(startTime)), usage.PeriodDuration)
	row := sum.BuildRow(duration)
	row.StartTime, row.EndTime = timestamppb.New(startTime), timestamppb.New(startTime.Add(duration))
	sum.ApplyCoverage(row, coverage, q.getJudgedEnd())
	row.NodeIds = slices.Sorted(slices.Values(sum.nodeIDs))
	return row
}
