package keyindex

import "github.com/hollowmere/fairlog/internal/platform/cpucache"

// LogKey is a key with its log.
type LogKey struct {
	LogID uint64
	Key   Key
}

// prefetchLogs returns the state of each key's log.
func (x *Index) prefetchLogs(keys []LogKey) (logs [cpucache.BatchSize]*logState) {
	for index, key := range keys {
		logs[index] = x.getLog(key.LogID)
		cpucache.PrefetchValue(logs[index])
	}
	return logs
}

// PrefetchGet prefetches what Get reads for a key that a Screen has marked.
func (x *Index) PrefetchGet(logID uint64, hash Hash) {
	cpucache.PrefetchValue(&x.getLog(logID).screen)
	for _, table := range x.memtables {
		cpucache.PrefetchValue(table.getBucket(hash, 0))
	}
}

// PrefetchPuts prefetches what Put changes for up to cpucache.BatchSize keys.
func (x *Index) PrefetchPuts(keys []LogKey) {
	table := x.activeMemtable
	if table == nil {
		return
	}
	for _, key := range keys {
		cpucache.PrefetchValue(table.getBucket(key.Key.Hash, 0))
	}
	logs := x.prefetchLogs(keys)
	for _, log := range logs[:len(keys)] {
		if log.memtableSequence == x.memtableSequence {
			cpucache.PrefetchValue(&table.logs[log.memtableLogIndex])
		}
	}
}
