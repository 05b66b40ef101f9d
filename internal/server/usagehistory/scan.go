package usagehistory

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/usage"
)

// ReadRecords serves GetNodeUsage. It waits while maxScanCount scans run, and fails only when ctx ends.
func (h *History) ReadRecords(
	ctx context.Context, request *fairlogv1.GetNodeUsageRequest,
) (*fairlogv1.GetNodeUsageResponse, error) {
	select {
	case h.scanSlots <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	responses := make(chan *fairlogv1.GetNodeUsageResponse, 1)
	go func() { // A stalled disk must not keep the caller from using the copies.
		response := h.scanBlocks(ctx, request)
		_ = h.unsaved.deliverPending(ctx) // A crash must not lose what a response has reported. Run logs a failure.
		responses <- response
		<-h.scanSlots
	}()
	select {
	case response := <-responses:
		return response, ctx.Err()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// listBlocks returns the sorted names of the blocks in the minutes of request, and the data of the unsaved ones.
func (h *History) listBlocks(request *fairlogv1.GetNodeUsageRequest) (names []blockName, unsaved map[blockName][]byte) {
	addIfSelected := func(name blockName) {
		if name.minute >= request.FirstMinute && name.minute <= request.LastMinute {
			names = append(names, name)
		}
	}
	unsaved = map[blockName][]byte{}
	for _, pending := range h.unsaved.listPending() { // First, because a block moves from here to the directory.
		unsaved[getBlockName(pending.block)] = pending.block.Data
		addIfSelected(getBlockName(pending.block))
	}
	for _, name := range *h.directory.names.Load() {
		addIfSelected(name)
	}
	return selectLatestRevisions(names), unsaved
}

func (h *History) scanBlocks(ctx context.Context, request *fairlogv1.GetNodeUsageRequest) *fairlogv1.GetNodeUsageResponse {
	source := h.source
	if request.CopiedSource != nil {
		source = decodeSource(request.CopiedSource)
	}
	rows := newPage(min(max(int(request.MaxRecordCount), 1), maxPageRowCount))
	names, unsaved := h.listBlocks(request)
	namesBySource := map[Source][]blockName{}
	for _, name := range names {
		namesBySource[name.source] = append(namesBySource[name.source], name)
	}
	response := &fairlogv1.GetNodeUsageResponse{Source: encodeSource(source, namesBySource[source])}
	for copied, copiedNames := range namesBySource {
		if copied.NodeID != h.source.NodeID {
			response.CopiedSources = append(response.CopiedSources, encodeSource(copied, copiedNames))
		}
	}
	coverage := usage.Coverage{}
	if request.CopiedSource == nil { // These reveal a group that the selected minutes lack entirely, and a change of leader at their bounds.
		h.readCoverage(request.FirstMinute-1, &coverage)
		h.readCoverage(request.LastMinute+1, &coverage)
	}
	for _, name := range names {
		if selected := request.CopiedSource.GetBlocks(); selected != nil && !containsBlock(selected, name.blockID) {
			continue
		}
		firstKey := getFirstKey(request, name.minute)
		if name.source != source || rows.isBeyondEnd(firstKey) || ctx.Err() != nil {
			continue
		}
		var records []*fairlogv1.UsageRecord
		var blockCoverage fairlogv1.UsageCoverage
		err := h.scanNamedBlock(name, unsaved[name], firstKey.tenantID, func(record *fairlogv1.UsageRecord) bool {
			record.Minute = firstKey.minute
			if request.TenantId != 0 && record.TenantId != request.TenantId || rows.isBeyondEnd(getRowKey(record)) {
				return false
			}
			for _, group := range record.Groups {
				group.FirstMinute, group.LastMinute = name.minute, name.minute
			}
			records = append(records, record)
			return request.TenantId == 0
		}, &blockCoverage)
		if err != nil { // No record of the block counts, so that another node's file can replace it.
			if !response.Incomplete {
				h.logger.Warn("a usage history file cannot be read", "path", h.directory.getPath(name), "error", err)
			}
			response.Incomplete, response.UnreadableBlockIds = true, append(response.UnreadableBlockIds, name.blockID)
			continue
		}
		for _, record := range records {
			rows.addRecord(record, source.NodeID)
		}
		coverage.AddRecord(&blockCoverage)
		rows.applyLimit()
	}
	for _, key := range rows.listKeys() {
		record := rows.sums[key].BuildRecord()
		record.Minute = key.minute
		response.Records = append(response.Records, record)
	}
	response.Truncated, response.Coverage = rows.lastKey != nil, coverage.BuildRecord()
	return response
}

// readCoverage adds the coverage in the readable blocks of minute to coverage, copies included.
func (h *History) readCoverage(minute int64, coverage *usage.Coverage) {
	names, unsaved := h.listBlocks(&fairlogv1.GetNodeUsageRequest{FirstMinute: minute, LastMinute: minute})
	for _, name := range names {
		var blockCoverage fairlogv1.UsageCoverage
		if h.scanNamedBlock(name, unsaved[name], 0, func(*fairlogv1.UsageRecord) bool { return false }, &blockCoverage) == nil {
			coverage.AddRecord(&blockCoverage)
		}
	}
}

// getFirstKey returns the lowest key that request selects among the records of minute.
func getFirstKey(request *fairlogv1.GetNodeUsageRequest, minute int64) rowKey {
	if request.Summary || minute == request.FirstMinute {
		return rowKey{request.FirstMinute, max(request.TenantId, request.FirstTenantId)}
	}
	return rowKey{minute, request.TenantId}
}

// scanNamedBlock is scanBlock for unsavedData or, if that is nil, for the block's file.
func (h *History) scanNamedBlock(
	name blockName, unsavedData []byte, firstTenantID uint64, visit func(*fairlogv1.UsageRecord) bool, coverage *fairlogv1.UsageCoverage,
) error {
	if unsavedData != nil {
		return scanBlock(bytes.NewReader(unsavedData), firstTenantID, visit, coverage)
	}
	file, err := h.directory.openBlockFile(name)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	return scanBlock(file, firstTenantID, visit, coverage)
}

// encodeSource sorts names.
func encodeSource(source Source, names []blockName) *fairlogv1.UsageSource {
	slices.SortFunc(names, func(a, b blockName) int { return cmp.Compare(a.blockID, b.blockID) })
	blocks := new(fairlogv1.UsageBlockSet)
	for _, name := range names {
		blocks.BlockIds, blocks.Revisions = append(blocks.BlockIds, name.blockID), append(blocks.Revisions, name.revision)
	}
	return &fairlogv1.UsageSource{NodeId: source.NodeID, DiskId: source.DiskID, Blocks: blocks}
}

func containsBlock(blocks *fairlogv1.UsageBlockSet, blockID uint64) bool {
	_, isFound := slices.BinarySearch(blocks.BlockIds, blockID)
	return isFound
}

func decodeSource(source *fairlogv1.UsageSource) Source {
	return Source{source.GetNodeId(), source.GetDiskId()}
}
