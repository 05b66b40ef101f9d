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

// unappliedCommand is a command of the metadata group. It stays encoded, because Apply may modify a decoded one.
type unappliedCommand struct {
	position replica.Position
	encoded  []byte
}

func (c unappliedCommand) decodeCommand() *metadatapb.Command {
	return metasync.DecodeCommand(c.position.Index, c.encoded)
}

// SalvageMetadata returns a copy of committed with the commands of the unapplied entries of r, which is the survivor's
// replica of the metadata group, or nil. The lost members may have committed any of them, or none. creations describes
// the running nodes' logs.
func SalvageMetadata(committed *metadata.State, r *replica.Replica, creations groupstate.Creations) *metadata.State {
	salvaged := copyMetadata(committed)
	if r == nil {
		return salvaged
	}
	commands := listUnappliedCommands(committed, r)
	renumberedIndex, firstRenumberedID := findUnconfirmedAllocation(committed, commands, creations), uint64(0)
	protector := newTenantProtector(salvaged)
	for index, command := range commands {
		if index == renumberedIndex {
			cluster := salvaged.Snapshot()
			cluster.FirstLostId, cluster.NextId = cluster.NextId, cluster.NextId+unconfirmedIDSkip
			firstRenumberedID = cluster.NextId
			salvaged.Restore(cluster)
		}
		protector.applyCommand(command.position.Index, command.decodeCommand())
		salvaged.SetTerm(command.position.Term)
	}
	isMember := slices.Contains(salvaged.GetGroup(metadata.GroupID).GetMemberReplicas(), r.GetID())
	if !isMember || metadata.IsReplicaLost(salvaged.GetNode(metadata.GetNodeID(r.GetID())), r.GetID()) {
		return copyMetadata(committed) // Otherwise no replica could rebuild the group.
	}
	if protector.revertChanges(); firstRenumberedID != 0 {
		markRenumberedTenants(salvaged, firstRenumberedID)
	}
	return salvaged
}

func listUnappliedCommands(committed *metadata.State, r *replica.Replica) (commands []unappliedCommand) {
	state, indexes := groupstate.New(), &groupstate.Indexes{ApplyMetadata: func(index, term uint64, encoded []byte) {
		commands = append(commands, unappliedCommand{replica.Position{Term: term, Index: index}, slices.Clone(encoded)})
	}}
	r.VisitEntriesAfter(replica.Position{Term: committed.GetTerm(), Index: committed.GetVersion()}, func(index uint64, entry replica.Entry) {
		state.Apply(indexes, index, entry.Term, entry.Data, nil, wal.Location{Length: uint32(len(entry.Data))})
	})
	return commands
}

// findUnconfirmedAllocation returns the index of the first of commands that allocates an ID which no log shows to have been
// in use, or -1. A later leader can have given that ID to another tenant. An epoch keeps its ID, which names its archived objects.
func findUnconfirmedAllocation(committed *metadata.State, commands []unappliedCommand, creations groupstate.Creations) int {
	if len(commands) == 0 { // A copy takes time in proportion to the tenants.
		return -1
	}
	// A log from the metadata of another or an unknown term can belong to that other tenant.
	hasTerm := slices.ContainsFunc(commands, func(unapplied unappliedCommand) bool { return unapplied.position.Term == creations.Term })
	trial := copyMetadata(committed)
	return slices.IndexFunc(commands, func(unapplied unappliedCommand) bool {
		command, nextID := unapplied.decodeCommand(), trial.GetNextID()
		_ = trial.Apply(unapplied.position.Index, command)
		isInUse := nextID <= creations.MaxLogID && hasTerm && unapplied.position.Term <= creations.Term
		return !isInUse && trial.GetNextID() > nextID && command.GetFinishRestore() == nil && command.GetFinishRecovery() == nil
	})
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
