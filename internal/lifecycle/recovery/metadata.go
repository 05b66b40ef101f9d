package recovery

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/metasync"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// unconfirmedIDSkip exceeds the IDs that a lost history can have allocated, also with a recovery of its own.
const unconfirmedIDSkip = 1 << 26

// SalvageMetadata returns a copy of committed with the commands of the unapplied entries of r, which is the survivor's
// replica of the metadata group, or nil. The lost members may have committed any of them. maxLogID is the highest ID of
// the running nodes' logs.
func SalvageMetadata(committed *metadata.State, r *replica.Replica, maxLogID uint64) *metadata.State {
	salvaged := copyMetadata(committed)
	if r == nil {
		return salvaged
	}
	// Only a leader has entries that no majority has. A later leader can have given their IDs to other tenants,
	// so they keep an ID only if a log shows that it was in use.
	mayReuseIDs, firstRenumberedID := r.MayHaveLedLastTerm(), uint64(0)
	indexes := &groupstate.Indexes{ApplyMetadata: func(index, term uint64, encoded []byte) {
		if mayReuseIDs && salvaged.GetNextID() > maxLogID {
			cluster := salvaged.Snapshot()
			cluster.FirstLostId, cluster.NextId, mayReuseIDs = cluster.NextId, cluster.NextId+unconfirmedIDSkip, false
			firstRenumberedID = cluster.NextId
			salvaged.Restore(cluster)
		}
		command := metasync.DecodeCommand(index, encoded)
		if command.GetDeleteTenant() != nil && r.MayHaveLedLastTerm() {
			return // The tenant can have lived on, and the deletion would erase its archive too.
		}
		_ = salvaged.Apply(index, command)
		salvaged.SetTerm(term)
	}}
	state := groupstate.New()
	r.VisitEntriesAfter(replica.Position{Term: committed.GetTerm(), Index: committed.GetVersion()}, func(index uint64, entry replica.Entry) {
		state.Apply(indexes, index, entry.Term, entry.Data, nil, wal.Location{Length: uint32(len(entry.Data))})
	})
	isMember := slices.Contains(salvaged.GetGroup(metadata.GroupID).GetMemberReplicas(), r.GetID())
	if !isMember || metadata.IsReplicaLost(salvaged.GetNode(metadata.GetNodeID(r.GetID())), r.GetID()) {
		return copyMetadata(committed) // Otherwise no replica could rebuild the group.
	}
	if firstRenumberedID != 0 {
		markRenumberedTenants(salvaged, firstRenumberedID)
	}
	return salvaged
}

// markRenumberedTenants omits restored tenants, which serve nothing until a later command that names their ID.
func markRenumberedTenants(salvaged *metadata.State, firstRenumberedID uint64) {
	cluster := salvaged.Snapshot()
	for index, tenant := range cluster.Tenants {
		if tenant.Id >= firstRenumberedID && tenant.Origin == nil {
			cluster.Tenants[index] = proto.CloneOf(tenant)
			cluster.Tenants[index].Renumbered = true
		}
	}
	salvaged.Restore(cluster)
}

func copyMetadata(state *metadata.State) *metadata.State {
	copied := metadata.NewState()
	copied.Restore(state.Snapshot())
	return copied
}

// RecoverMetadata applies command at start to salvaged, and returns the result. The lost history can differ from
// salvaged at any version above committedVersion.
func RecoverMetadata(salvaged *metadata.State, committedVersion uint64, command *metadatapb.Command, start replica.Position) *metadatapb.Cluster {
	_ = salvaged.Apply(start.Index, command)
	if !salvaged.HasFormatVersion(metadata.FormatVersion3) { // Every running node supports it, and the log search needs it.
		raise := &metadatapb.RaiseFormatVersion{FormatVersion: metadata.FormatVersion3}
		for _, node := range salvaged.GetNodes() {
			raise.NodeIds = append(raise.NodeIds, node.Id)
		}
		_ = salvaged.Apply(start.Index+1, &metadatapb.Command{Operation: &metadatapb.Command_RaiseFormatVersion{RaiseFormatVersion: raise}})
	}
	salvaged.SetTerm(start.Term)
	cluster := salvaged.Snapshot()
	for index, tenant := range cluster.Tenants {
		if tenant.SurvivingVersion > committedVersion {
			cluster.Tenants[index] = proto.CloneOf(tenant)
			cluster.Tenants[index].SurvivingVersion = committedVersion
		}
	}
	return cluster
}
