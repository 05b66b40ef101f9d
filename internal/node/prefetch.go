package node

import (
	"github.com/hollowmere/fairlog/internal/admission"
	"github.com/hollowmere/fairlog/internal/cpucache"
	"github.com/hollowmere/fairlog/internal/keyindex"
	"github.com/hollowmere/fairlog/internal/nodeapi"
)

// The functions of this file prefetch what each stage of a batch of appends will access. They change no result.

func (n *Node) prefetchSubmissions(requests []*nodeapi.Append) {
	for _, request := range requests {
		cpucache.PrefetchValue(request)
	}
	var tenants [cpucache.BatchSize]*tenant
	for index, request := range requests {
		cpucache.PrefetchSlice(request.Key)
		tenants[index] = n.tenants[request.TenantID]
		cpucache.PrefetchValue(tenants[index])
	}
	keys := make([]keyindex.LogKey, 0, cpucache.BatchSize)
	for index, request := range requests {
		if t := tenants[index]; t != nil {
			cpucache.PrefetchValue(t.record)
			cpucache.PrefetchValue(t.applied)
			cpucache.PrefetchValue(t.share)
			keys = append(keys, keyindex.LogKey{LogID: t.logID, Key: n.indexes.Hasher.MakeKey(request.TenantID, request.Key)})
		}
	}
	n.store.Keys.PrefetchGets(keys)
}

// PrefetchItems implements admission.Source.
func (l *leadership) PrefetchItems(items []*admission.Item) {
	operations := make([]*operation, 0, cpucache.BatchSize)
	for _, item := range items {
		if op, ok := item.Owner.(*operation); ok {
			operations = append(operations, op)
		}
	}
	prefetchOperations(operations)
	for _, op := range operations {
		cpucache.PrefetchValue(op.tenant.record)
		cpucache.PrefetchSlice(op.request.Key)
		if records := op.request.Records; len(records) > 0 {
			cpucache.PrefetchSlice(records[0][:min(len(records[0]), maxPrefetchBytes)])
		}
	}
}

// maxPrefetchBytes is the part of a record to prefetch. The processor detects the rest as a stream.
const maxPrefetchBytes = 1024

func prefetchOperations(operations []*operation) {
	for _, op := range operations {
		cpucache.PrefetchValue(op)
	}
	for _, op := range operations {
		cpucache.PrefetchValue(op.tenant)
		cpucache.PrefetchValue(op.request)
	}
}
