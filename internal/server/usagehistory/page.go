package usagehistory

import (
	"cmp"
	"maps"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/usage"
)

// rowKey orders the records of a query.
type rowKey struct {
	minute   int64
	tenantID uint64
}

func getRowKey(record *fairlogv1.UsageRecord) rowKey { return rowKey{record.Minute, record.TenantId} }

func compareRowKeys(a, b rowKey) int {
	return cmp.Or(cmp.Compare(a.minute, b.minute), cmp.Compare(a.tenantID, b.tenantID))
}

type rowSum struct {
	usage.Counts
	nodeIDs []uint32
}

// page adds up records by key, and keeps the maxRowCount lowest keys.
type page struct {
	maxRowCount int
	sums        map[rowKey]*rowSum
	lastKey     *rowKey // If set, records with higher keys have been left out.
}

func newPage(maxRowCount int) *page {
	return &page{maxRowCount: maxRowCount, sums: map[rowKey]*rowSum{}}
}

func (p *page) isBeyondEnd(key rowKey) bool {
	return p.lastKey != nil && compareRowKeys(key, *p.lastKey) > 0
}

// endAt leaves out the keys above key.
func (p *page) endAt(key rowKey) {
	if !p.isBeyondEnd(key) {
		p.lastKey = &key
		maps.DeleteFunc(p.sums, func(other rowKey, _ *rowSum) bool { return p.isBeyondEnd(other) })
	}
}

// addRecord adds a record that nodeID measured. It returns false if the record is beyond the page's end.
func (p *page) addRecord(record *fairlogv1.UsageRecord, nodeID uint32) bool {
	key := getRowKey(record)
	if p.isBeyondEnd(key) {
		return false
	}
	sum := p.sums[key]
	if sum == nil {
		sum = new(rowSum)
		p.sums[key] = sum
	}
	sum.AddRecord(record)
	if !slices.Contains(sum.nodeIDs, nodeID) {
		sum.nodeIDs = append(sum.nodeIDs, nodeID)
	}
	return true
}

// applyLimit must follow each bounded batch of addRecord calls.
func (p *page) applyLimit() {
	if len(p.sums) > p.maxRowCount {
		p.endAt(p.listKeys()[p.maxRowCount-1])
	}
}

func (p *page) listKeys() []rowKey { return slices.SortedFunc(maps.Keys(p.sums), compareRowKeys) }
