package shard

import "github.com/hollowmere/fairlog/internal/engine/metadata"

// HasMajoritySavedID implements leader.Group.
func (l *Leadership) HasMajoritySavedID(id uint64) bool {
	hasSaved := func(replicaID uint64) bool {
		status := l.shard.peers.GetPeer(metadata.GetNodeID(replicaID)).Status
		// A program of format version 3 reports no checkpoints, and must not stop moves and restores during an upgrade.
		return id < status.SavedNextId || status.MaxFormatVersion == metadata.FormatVersion3
	}
	return hasSaved(l.group.Replica.GetID()) && l.group.Replica.GetConfiguration().HasQuorum(hasSaved)
}
