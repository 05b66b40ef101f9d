package sim

import (
	"cmp"
	"slices"

	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// findLogStore returns the offset index that has the most of a log.
func (p *process) findLogStore(logID uint64) *logstore.Store {
	return slices.MaxFunc(p.store.Shards, func(a, b *storage.Shard) int {
		return cmp.Compare(a.Logs.GetEndOffset(logID), b.Logs.GetEndOffset(logID))
	}).Logs
}

func (p *process) getStartOffset(logID uint64) uint64 {
	return p.findLogStore(logID).GetStartOffset(logID)
}

func (p *process) getEndOffset(logID uint64) uint64 { return p.findLogStore(logID).GetEndOffset(logID) }

// getGroupStore returns the indexes of the shard that has a group.
func (p *process) getGroupStore(groupID uint32) *storage.Shard {
	return p.store.Shards[p.engine.GetShardIndex(groupID)]
}
