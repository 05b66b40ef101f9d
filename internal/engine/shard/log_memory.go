package shard

import (
	"github.com/hollowmere/fairlog/internal/engine/replica"
)

// GetLogMemoryBytes returns the memory that locates the entries of all replicas.
func (s *Shard) GetLogMemoryBytes() (totalBytes int) {
	for _, g := range s.groups {
		totalBytes += g.Replica.GetLogMemoryBytes()
	}
	return totalBytes
}

// limitLogMemory enforces maxLogMemoryBytes. The limit on the pinned WAL does not, because entries can be small.
func (s *Shard) limitLogMemory() {
	excessBytes := s.GetLogMemoryBytes() - s.maxLogMemoryBytes
	if excessBytes <= 0 {
		return
	}
	var replicas []*replica.Replica
	for _, g := range s.groups {
		if g.Replica.IsStarted() {
			replicas = append(replicas, g.Replica)
		}
	}
	replica.ShrinkLogs(replicas, excessBytes)
}
