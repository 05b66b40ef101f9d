package node

import "github.com/hollowmere/fairlog/internal/engine/replica"

// GetLogMemoryBytes returns the memory that locates the entries of all replicas.
func (n *Node) GetLogMemoryBytes() (totalBytes int) {
	for _, g := range n.groups {
		totalBytes += g.replica.GetLogMemoryBytes()
	}
	return totalBytes
}

// limitLogMemory enforces maxLogMemoryBytes. The limit on the pinned WAL does not, because entries can be small.
func (n *Node) limitLogMemory() {
	excessBytes := n.GetLogMemoryBytes() - n.maxLogMemoryBytes
	if excessBytes <= 0 {
		return
	}
	var replicas []*replica.Replica
	for _, g := range n.groups {
		if g.replica.IsStarted() {
			replicas = append(replicas, g.replica)
		}
	}
	replica.ShrinkLogs(replicas, excessBytes)
}
