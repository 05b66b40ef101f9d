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

// ComputeFixedBytes returns how much of budgetBytes the indexes of shardCount shards can keep after SetMemoryBudget
// has lowered it: their memtables and their stream caches, which do not shrink.
func ComputeFixedBytes(budgetBytes, shardCount int) int {
	options := Options{MemoryBudgetBytes: uint64(budgetBytes / shardCount)}.applyDefaults()
	return shardCount*options.MemtableKeys*memtableBytesPerKey + budgetBytes/streamCacheDivisor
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
