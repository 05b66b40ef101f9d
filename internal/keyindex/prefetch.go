package keyindex

import "github.com/hollowmere/fairlog/internal/prefetch"

// LogKey is a key with its log.
type LogKey struct {
	LogID uint64
	Key   Key
}

// prefetchLogs returns the state of each key's log.
func (x *Index) prefetchLogs(keys []LogKey) (logs [prefetch.BatchSize]*logState) {
	for index, key := range keys {
		logs[index] = x.getLog(key.LogID)
		prefetch.LoadValue(logs[index])
	}
	return logs
}

// PrefetchGets prefetches what Get reads for up to prefetch.BatchSize keys.
func (x *Index) PrefetchGets(keys []LogKey) {
	logs := x.prefetchLogs(keys)
	for _, log := range logs[:len(keys)] {
		prefetch.LoadSlice(log.probes)
	}
	for index, key := range keys {
		x.selectProbes(key.LogID, logs[index], key.Key)
	}
}

// PrefetchPuts prefetches what Put changes for up to prefetch.BatchSize keys.
func (x *Index) PrefetchPuts(keys []LogKey) {
	table := x.activeMemtable
	if table == nil {
		return
	}
	for _, key := range keys {
		prefetch.LoadValue(table.getBucket(key.Key.Hash, 0))
	}
	logs := x.prefetchLogs(keys)
	for _, log := range logs[:len(keys)] {
		if log.memtableSequence == x.memtableSequence {
			prefetch.LoadValue(&table.logs[log.memtableLogIndex])
		}
	}
}
