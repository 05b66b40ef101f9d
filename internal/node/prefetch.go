package node

import (
	"github.com/hollowmere/fairlog/internal/admission"
	"github.com/hollowmere/fairlog/internal/keyindex"
	"github.com/hollowmere/fairlog/internal/nodeapi"
	"github.com/hollowmere/fairlog/internal/prefetch"
)

// The functions of this file prefetch what each stage of a batch of appends will access. They change no result.

func (n *Node) prefetchSubmissions(requests []*nodeapi.Append) {
	for _, request := range requests {
		prefetch.LoadValue(request)
	}
	var tenants [prefetch.BatchSize]*tenant
	for index, request := range requests {
		prefetch.LoadSlice(request.Key)
		tenants[index] = n.tenants[request.TenantID]
		prefetch.LoadValue(tenants[index])
	}
	keys := make([]keyindex.LogKey, 0, prefetch.BatchSize)
	for index, request := range requests {
		if t := tenants[index]; t != nil {
			prefetch.LoadValue(t.record)
			prefetch.LoadValue(t.applied)
			prefetch.LoadValue(t.share)
			keys = append(keys, keyindex.LogKey{LogID: t.logID, Key: n.indexes.Hasher.MakeKey(request.TenantID, request.Key)})
		}
	}
	n.store.Keys.PrefetchGets(keys)
}

// PrefetchItems implements admission.Source.
func (l *leadership) PrefetchItems(items []*admission.Item) {
	operations := make([]*operation, 0, prefetch.BatchSize)
	for _, item := range items {
		if op, ok := item.Owner.(*operation); ok {
			operations = append(operations, op)
		}
	}
	prefetchOperations(operations)
	for _, op := range operations {
		prefetch.LoadValue(op.tenant.record)
		prefetch.LoadSlice(op.request.Key)
		if records := op.request.Records; len(records) > 0 {
			prefetch.LoadSlice(records[0][:min(len(records[0]), maxPrefetchBytes)])
		}
	}
}

// maxPrefetchBytes is the part of a record to prefetch. The processor detects the rest as a stream.
const maxPrefetchBytes = 1024

func prefetchOperations(operations []*operation) {
	for _, op := range operations {
		prefetch.LoadValue(op)
	}
	for _, op := range operations {
		prefetch.LoadValue(op.tenant)
		prefetch.LoadValue(op.request)
	}
}
