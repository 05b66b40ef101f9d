package keyindex

// DefaultMemoryBudgetBytes is the default of Options.MemoryBudgetBytes.
const DefaultMemoryBudgetBytes = 16 << 30

// SetMemoryBudget replaces Options.MemoryBudgetBytes, of which it changes only the part for filters. It ignores a change
// of less than a sixteenth, which is not worth a new plan.
func (x *Index) SetMemoryBudget(budgetBytes uint64) {
	if previous := x.options.MemoryBudgetBytes; max(budgetBytes, previous)-min(budgetBytes, previous) > previous/16 {
		x.options.MemoryBudgetBytes = budgetBytes
		x.requestFilterPlan()
	}
}

// ComputeMemtableKeys returns Options.MemtableKeys for each of shardCount indexes that divide budgetBytes. The shards divide
// the keys too, so their memtables take no more than the largest of one index, or than a sixteenth of a large budget.
func ComputeMemtableKeys(budgetBytes, shardCount int) int {
	keyCount := Options{MemoryBudgetBytes: uint64(budgetBytes / shardCount)}.applyDefaults().MemtableKeys
	totalCount := max(Options{}.applyDefaults().MemtableKeys, budgetBytes/16/memtableBytesPerKey)
	for keyCount > 1 && keyCount*shardCount > totalCount {
		keyCount /= 2
	}
	return keyCount
}

// ComputeFixedBytes returns how much of budgetBytes the indexes of shardCount shards can keep after SetMemoryBudget
// has lowered it: their memtables, and their stream caches if those had filled before.
func ComputeFixedBytes(budgetBytes, shardCount int) (memtableBytes, streamCacheBytes int) {
	return shardCount * ComputeMemtableKeys(budgetBytes, shardCount) * memtableBytesPerKey, budgetBytes / streamCacheDivisor
}

// GetMemoryBudget returns the budget that is in effect.
func (x *Index) GetMemoryBudget() uint64 { return x.options.MemoryBudgetBytes }

// Add adds the values of another shard's index.
func (s *Stats) Add(other Stats) {
	s.KeyCount += other.KeyCount
	s.MemoryBytes += other.MemoryBytes
	s.DiskBytes += other.DiskBytes
	s.MemtableKeyCount += other.MemtableKeyCount
	s.RunCount += other.RunCount
	s.MergeCount += other.MergeCount
}
