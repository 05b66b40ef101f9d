package metasync

import (
	"cmp"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// busyRetryDelay is the retry hint while another command is in progress.
const busyRetryDelay = 50 * time.Millisecond

// Leader is this node's term as the leader of the metadata group.
type Leader interface {
	GetRaftTerm() uint64
	ConfirmReads(done func(*fairlogv1.Failure))
	CheckCommitting() *fairlogv1.Failure
	AddCommands(commands groupstate.Batch, done func(*fairlogv1.Failure))
	ProposeEntry() bool
	HasProposals() bool
	// CheckNodeAddress refuses a node whose connected process does not answer at the node's address. A
	// process with a mistaken node ID must not replace the disk of the real node.
	CheckNodeAddress(nodeID uint32) *fairlogv1.Failure
	// CheckNodeAddition refuses a second node while the first is configured as a one-node cluster.
	CheckNodeAddition() *fairlogv1.Failure
	// PrepareReplicas calls done once the running nodes would trust new replicas, or with a failure if the term has ended.
	PrepareReplicas(done func(*fairlogv1.Failure))
	// ReserveTenants refuses tenants that may not fit into a node's memory. Otherwise it counts them until release is called.
	ReserveTenants(requests []*fairlogv1.CreateTenantRequest) (release func(), failure *fairlogv1.Failure)
	// ReserveMove is ReserveTenants for the nodes that a move to groupID adds. tenant may be nil.
	ReserveMove(tenant *metadatapb.Tenant, groupID uint32) (release func(), failure *fairlogv1.Failure)
	// ReserveDrain is ReserveTenants for the nodes that get the replicas of nodeID.
	ReserveDrain(nodeID uint32) (release func(), failure *fairlogv1.Failure)
	// FindCatalogTime returns the next command's catalog_time, or 0.
	FindCatalogTime() int64
}

// ServeVersion answers GET_METADATA_VERSION.
func (c *Cache) ServeVersion(l Leader, respond func(*peerpb.Response, *fairlogv1.Failure)) {
	l.ConfirmReads(func(failure *fairlogv1.Failure) {
		respond(&peerpb.Response{Version: c.state.GetVersion(), VersionTerm: c.state.GetTerm(), LeaderTerm: l.GetRaftTerm()}, failure)
	})
}

// ServeChange answers CHANGE_METADATA.
func (c *Cache) ServeChange(l Leader, request *peerpb.Request, respond func(*peerpb.Response, *fairlogv1.Failure)) {
	command := &metadatapb.Command{}
	if err := command.UnmarshalVT(request.Data); err != nil || request.GroupId != metadata.GroupID {
		respond(nil, fairlogv1.NewRefusal(fairlogv1.Reason_INVALID_ARGUMENT, "malformed metadata command for group %d", request.GroupId))
		return
	}
	if command.GetAddGroups() == nil {
		c.commitChange(l, command, request.Data, respond)
		return
	}
	l.PrepareReplicas(func(failure *fairlogv1.Failure) {
		if failure != nil {
			respond(nil, failure)
		} else {
			c.commitChange(l, command, request.Data, respond)
		}
	})
}

// commitChange checks and proposes command, whose encoding is data.
func (c *Cache) commitChange(l Leader, command *metadatapb.Command, data []byte, respond func(*peerpb.Response, *fairlogv1.Failure)) {
	failure, releaseTenants := l.CheckCommitting(), func() {}
	if registration := command.GetRegisterDisk(); failure == nil && registration != nil {
		failure = c.checkRegistration(l, registration.NodeId)
	} else if failure == nil && command.GetAddNode() != nil {
		failure = l.CheckNodeAddition()
	} else if failure == nil && command.GetAddGroups() != nil {
		failure = c.state.CheckGroupAddition()
	} else if failure == nil && command.GetCreateTenants() != nil {
		releaseTenants, failure = l.ReserveTenants(command.GetCreateTenants().Tenants)
	} else if restore := command.GetStartRestore(); failure == nil && restore != nil {
		releaseTenants, failure = l.ReserveTenants([]*fairlogv1.CreateTenantRequest{{Name: restore.Tenant.GetName()}})
	} else if drain := command.GetDrainNode(); failure == nil && drain != nil { // Not a removal: a dead node's replicas must be rebuilt.
		releaseTenants, failure = l.ReserveDrain(drain.NodeId)
	} else if move := command.GetMoveTenant(); failure == nil && move != nil {
		releaseTenants, failure = l.ReserveMove(c.state.GetTenantByName(move.Name), move.GroupId)
	} else if failure == nil && command.GetStartMoves() != nil {
		releaseTenants, failure = c.reserveMoves(l, command.GetStartMoves())
		data = codec.MustMarshal(command)
	}
	if failure != nil {
		respond(nil, failure)
		return
	}
	// Concatenated messages are merged.
	encoded := slices.Concat(data, codec.MustMarshal(&metadatapb.Command{CatalogTime: l.FindCatalogTime()}))
	l.ProposeEntry()
	l.AddCommands(groupstate.Batch{}.ChangeMetadata(encoded), func(failure *fairlogv1.Failure) {
		releaseTenants()
		if failure == nil {
			failure = c.lastResult
		}
		response := &peerpb.Response{Version: c.state.GetVersion()}
		if failure == nil && command.StoreCommitIndex {
			storeCommitIndex(l, response.Version, func() { respond(response, nil) })
		} else {
			respond(response, failure)
		}
	})
	l.ProposeEntry()
}

// storeCommitIndex commits one more entry after the command at version, because only an entry stores the commit index.
// Without it, a recovery on a restarted leader can give the command's tenants or replicas other IDs.
// done is called after a failure too.
func storeCommitIndex(l Leader, version uint64, done func()) {
	if l.CheckCommitting() != nil {
		done()
		return
	}
	l.AddCommands(groupstate.Batch{}.RequireMetadata(version), func(*fairlogv1.Failure) { done() })
}

// reserveMoves removes from request the moves that ReserveMove refuses. It fails if that leaves none.
func (c *Cache) reserveMoves(l Leader, request *metadatapb.StartMoves) (release func(), failure *fairlogv1.Failure) {
	var releases []func()
	request.Moves = slices.DeleteFunc(request.Moves, func(move *metadatapb.StartMoves_Move) bool {
		releaseMove, refusal := l.ReserveMove(c.state.GetTenantByLog(move.LogId), move.GroupId)
		if failure = refusal; refusal == nil {
			releases = append(releases, releaseMove)
		}
		return refusal != nil
	})
	if len(releases) > 0 {
		failure = nil
	}
	return func() {
		for _, releaseMove := range releases {
			releaseMove()
		}
	}, failure
}

// checkRegistration decides on a new disk from the applied metadata, so it waits for the proposed commands.
func (c *Cache) checkRegistration(l Leader, nodeID uint32) *fairlogv1.Failure {
	if l.HasProposals() {
		return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "another metadata command is in progress").WithRetryAfter(busyRetryDelay)
	}
	return cmp.Or(l.CheckNodeAddress(nodeID), c.state.CheckDiskRegistration(nodeID))
}
