package control

import (
	"maps"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/shard"
)

// GetGroupState returns the applied state of this node's replica of a group, or nil. The caller must not modify it.
func (n *Node) GetGroupState(groupID uint32) *groupstate.State {
	if g := n.groupsByID[groupID]; g != nil {
		return g.State
	}
	return nil
}

// Audit walks the state of every shard. Its cost grows with the number of tenants.
func (n *Node) Audit() shard.Audit {
	audit := shard.Audit{UnsyncedBytes: int(n.store.WAL.GetUnsyncedBytes())}
	for _, s := range n.shards {
		s.AddToAudit(&audit)
	}
	if n.shardBalance.nextAt <= n.loop.Now()+reassignmentRetryDelay { // A longer pause follows damage.
		audit.UnbalancedGroupCount = len(n.listUnbalancedGroups())
	}
	return audit
}

// GetRetainedLogs returns the dropped logs that this node still stores. The caller must not modify them.
func (n *Node) GetRetainedLogs() groupstate.RetainedLogs {
	logs := groupstate.RetainedLogs{}
	for _, s := range n.shards {
		maps.Copy(logs, s.Indexes.Retained)
	}
	return logs
}

// GetLogMemoryBytes returns the memory that locates the entries of all replicas.
func (n *Node) GetLogMemoryBytes() (totalBytes int) {
	for _, s := range n.shards {
		totalBytes += s.GetLogMemoryBytes()
	}
	return totalBytes
}
