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
// or lacks the block or its last revision, as a restored disk does.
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
			if source.Blocks = subtractBlocks(source.Blocks, counted); !hasAnswered || len(source.Blocks.GetBlockIds()) > 0 {
				copyReads = append(copyReads, &nodeRead{nodeID: read.nodeID, copiedSource: source})
			}
			for _, blockID := range source.Blocks.GetBlockIds() {
				outdatedBlockIDs[blockID] = true
			}
		}
	}
	isOutdated := func(blockID uint64) bool { return outdatedBlockIDs[blockID] }
	var currentReads []*nodeRead
	for _, read := range reads {
		if source := read.response.GetSource(); slices.ContainsFunc(source.GetBlocks().GetBlockIds(), isOutdated) {
			// Its records are sums that include the outdated blocks, so it is read again without those.
			source.Blocks = &fairlogv1.UsageBlockSet{BlockIds: slices.DeleteFunc(source.Blocks.BlockIds, isOutdated)}
			copyReads = append(copyReads, &nodeRead{nodeID: read.nodeID, copiedSource: source})
		} else {
			currentReads = append(currentReads, read)
		}
	}
	q.runReads(ctx, copyReads, readNode)
	return q.mergeReads(append(currentReads, copyReads...))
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
	for _, read := range reads {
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
		response.Rows = append(response.Rows, q.buildRow(key.minute, rows.sums[key]))
	}
	if last := rows.lastKey; last != nil {
		response.NextPageToken = fmt.Sprintf(pageTokenFormat, last.minute, q.request.LastMinute, last.tenantID+1)
	}
	return response
}

func (q Query) buildRow(minute int64, sum *rowSum) *fairlogv1.UsageRow {
	startTime, duration := getStartTime(minute), time.Minute
	if q.request.Summary {
		duration = getStartTime(q.request.LastMinute + 1).Sub(startTime)
	}
	// The current period is not in the history yet.
	duration = max(min(duration, q.now.Truncate(usage.PeriodDuration).Sub(startTime)), usage.PeriodDuration)
	row := sum.BuildRow(duration)
	row.StartTime, row.EndTime = timestamppb.New(startTime), timestamppb.New(startTime.Add(duration))
	row.NodeIds = slices.Sorted(slices.Values(sum.nodeIDs))
	return row
}
