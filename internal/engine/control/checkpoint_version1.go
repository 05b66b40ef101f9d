package control

import (
	"fmt"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// restoreVersion1 reads the positional state of c141ecf and earlier releases into the first shard. Each release ends
// after a different field.
func (n *Node) restoreVersion1(reader *codec.Reader) error {
	retained := n.shards[0].Indexes.Retained
	n.persistence.checkpointPosition, n.membership.requiredVersion = reader.ReadUvarint(), reader.ReadUvarint()
	n.marks.Merge(reader)
	for range reader.ReadCount() {
		g := n.addGroupToShard(uint32(reader.ReadUvarint()), 0)
		g.Replica = replica.DecodeCheckpoint(g.GetReplicaOptions(), reader)
		n.clearance.AddReplica(g.ID, g.Replica)
		var err error
		if g.State, err = groupstate.Decode(reader.ReadBytes()); err != nil {
			return fmt.Errorf("group %d: %w", g.ID, err)
		}
		g.Copies.SetCopiedLogs(reader.ReadList())
		g.RestoreHorizons()
	}
	if reader.Len() > 0 {
		for _, g := range n.groups {
			g.Copies.SetFreedLogs(reader.ReadList())
		}
	}
	if reader.Len() > 0 {
		if err := retained.DecodeFormat3Logs(reader); err != nil {
			return err
		}
		for _, g := range n.groups {
			g.State.DecodeDeferredFences(reader)
		}
	}
	if reader.Len() > 0 {
		for _, g := range n.groups {
			g.OfferedTerm = reader.ReadUvarint()
		}
	}
	if reader.Len() > 0 {
		retained.DecodeFormat3Times(reader)
	}
	if reader.Len() > 0 {
		retained.DecodeFormat3MetadataVersions(reader)
	}
	if reader.Len() > 0 {
		for _, g := range n.groups {
			g.recoveryProgress = recovery.DecodeProgress(reader)
		}
	}
	if reader.Len() > 0 {
		for _, g := range n.groups {
			g.mayBeRecreated = reader.ReadUvarint() != 0
		}
	}
	n.membership.maxDeletedReplicaID = n.metadata.GetReplicaIDLimit() // The metadata is saved before a replica is created.
	if reader.Len() > 0 {
		n.membership.maxDeletedReplicaID = reader.ReadUvarint()
	}
	return reader.Err()
}
