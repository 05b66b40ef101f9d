package groupstate

import "github.com/hollowmere/fairlog/internal/platform/cpucache"

// CommittedEntry is an entry that its group's State is about to apply.
type CommittedEntry struct {
	State   *State
	Scan    *Scan
	Payload []byte
}

// PrefetchEntries prefetches what State.Apply accesses for entries, one level of objects at a time. It changes no result.
func (x *Indexes) PrefetchEntries(entries []CommittedEntry) {
	p := &x.prefetcher
	appendCount := 0
	for _, entry := range entries {
		appendCount += len(entry.Scan.appends)
		cpucache.AddSlice(p, entry.Scan.appends)
		cpucache.AddSlice(p, entry.Payload[:min(len(entry.Payload), 1)])
	}
	x.Keys.PrefetchSpace(p, appendCount)
	x.Logs.PrefetchSpace(p, appendCount)
	p.Run()
	for _, entry := range entries {
		for index := range entry.Scan.appends {
			logID := entry.Scan.appends[index].logID
			entry.State.appliedLogs.Prefetch(p, logID)
			x.Keys.PrefetchLogSlot(p, logID)
			x.Logs.PrefetchLogSlot(p, logID)
		}
	}
	p.Run()
	for _, entry := range entries {
		for index := range entry.Scan.appends {
			logID := entry.Scan.appends[index].logID
			cpucache.AddValue(p, entry.State.appliedLogs.Get(logID))
			x.Keys.PrefetchPut(p, logID)
			x.Logs.PrefetchAdd(p, logID)
		}
	}
	p.Run()
}

// PrefetchSpace adds to p the memory that the next appendCount calls of AppendRecords write.
func (d *Draft) PrefetchSpace(p *cpucache.Prefetcher, appendCount int) {
	cpucache.AddSpace(p, d.insertions, appendCount)
	cpucache.AddSpace(p, d.Scan.appends, appendCount)
}
