package keyindex

// DefaultMemoryBudgetBytes is the default of Options.MemoryBudgetBytes.
const DefaultMemoryBudgetBytes = 16 << 30

// Add adds the values of another shard's index.
func (s *Stats) Add(other Stats) {
	s.KeyCount += other.KeyCount
	s.MemoryBytes += other.MemoryBytes
	s.DiskBytes += other.DiskBytes
	s.MemtableKeyCount += other.MemtableKeyCount
	s.RunCount += other.RunCount
	s.MergeCount += other.MergeCount
}
