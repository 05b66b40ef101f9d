// Package metadata is the state machine of the metadata group: nodes, groups, tenants and revoked
// tokens. It is deterministic, and its serialized form is metadatapb.Cluster.
package metadata

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/google/btree"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

const (
	// GroupID is the ID of the metadata group.
	GroupID = 0
	// InitialDiskID is the disk ID of every founding node.
	InitialDiskID = 1

	nodeIDBits  = 16
	btreeDegree = 32
)

// GetNodeID returns the node that holds a replica.
func GetNodeID(replicaID uint64) uint32 { return uint32(replicaID & MaxNodeID) }

// State is one node's copy of the metadata. One goroutine calls Restore and Apply; any goroutine
// may call the other methods. Returned messages and slices are immutable.
type State struct {
	version           atomic.Uint64
	term              atomic.Uint64
	topologyVersion   atomic.Uint64
	revocationVersion atomic.Uint64
	lastRestoreEpoch  atomic.Uint64
	formatVersion     atomic.Uint32 // As in metadatapb.Cluster.
	latencyTargetNs   atomic.Int64  // As in metadatapb.Cluster.
	isBalancingPaused atomic.Bool
	tokenSuspension   atomic.Pointer[metadatapb.TokenSuspension]
	keyStates         atomic.Pointer[metadatapb.KeyStates]
	checksum          atomic.Pointer[Checksum] // Cache of ComputeChecksum.
	// publishedRevocations is an immutable copy of revokedTokenIDs, so that the check of each request takes no lock.
	publishedRevocations atomic.Pointer[btree.BTreeG[string]]

	mutex               sync.RWMutex
	nextID              uint64
	firstLostID         uint64 // As in metadatapb.Cluster.
	pointCapacity       uint64
	foundingGroupCount  uint32
	nodes               []*metadatapb.Node  // Sorted by ID. Copied on write.
	groups              []*metadatapb.Group // Indexed by ID. Copied on write.
	orderedTenants      *btree.BTreeG[*metadatapb.Tenant]
	tenantsByGroup      *btree.BTreeG[*metadatapb.Tenant] // By group, and then by name.
	tenantsByID         map[uint64]*metadatapb.Tenant
	tenantsByName       map[string]*metadatapb.Tenant
	tenantsByLog        map[uint64]*metadatapb.Tenant
	searchingTenants    map[uint64]*metadatapb.Tenant // By ID.
	movingTenants       []*metadatapb.Tenant          // Sorted by ID. Copied on write.
	tombstones          []*metadatapb.Tombstone       // Copied on write.
	deletedNames        []*metadatapb.DeletedName     // Copied on write.
	mayHaveLostTenants  bool
	lostHistoryStartIDs []uint64 // Copied on write.
	revokedTokenIDs     *btree.BTreeG[string]
	issuedTokens        issuedTokenTable
	shares              shareTable
	archiveState
}

// NewState returns an empty State at version 0.
func NewState() *State {
	s := &State{revokedTokenIDs: btree.NewOrderedG[string](btreeDegree)}
	s.Restore(&metadatapb.Cluster{})
	s.topologyVersion.Store(0)
	return s
}

// Restore replaces the state with a result of Snapshot or NewCluster, whose messages it retains.
func (s *State) Restore(cluster *metadatapb.Cluster) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.nextID, s.firstLostID, s.pointCapacity = cluster.NextId, cluster.FirstLostId, cluster.PointCapacity
	s.foundingGroupCount, s.lostHistoryStartIDs = cluster.FoundingGroupCount, cluster.LostHistoryStartIds
	s.term.Store(cluster.Term)
	s.formatVersion.Store(cluster.FormatVersion)
	s.isBalancingPaused.Store(cluster.BalancingPaused)
	s.latencyTargetNs.Store(cluster.LatencyTargetNs)
	s.tokenSuspension.Store(cluster.TokenSuspension)
	s.orderedTenants = btree.NewG(btreeDegree, func(a, b *metadatapb.Tenant) bool { return a.Name < b.Name })
	s.tenantsByGroup = btree.NewG(btreeDegree, func(a, b *metadatapb.Tenant) bool {
		return a.GroupId < b.GroupId || a.GroupId == b.GroupId && a.Name < b.Name
	})
	s.tenantsByID = make(map[uint64]*metadatapb.Tenant, len(cluster.Tenants))
	s.tenantsByName = make(map[string]*metadatapb.Tenant, len(cluster.Tenants))
	s.tenantsByLog = make(map[uint64]*metadatapb.Tenant, len(cluster.Tenants))
	s.searchingTenants = map[uint64]*metadatapb.Tenant{}
	s.movingTenants, s.shares = nil, shareTable{}
	s.lastRestoreEpoch.Store(0)
	s.nodes, s.tombstones = cluster.Nodes, cluster.Tombstones
	s.archiveState = decodeArchiveState(cluster)
	s.deletedNames, s.mayHaveLostTenants = cluster.DeletedNames, cluster.MayHaveLostTenants
	s.setGroups(cluster.Groups)
	for _, tenant := range cluster.Tenants {
		s.insertTenant(tenant)
	}
	if slices.ContainsFunc(cluster.RevokedTokenIds, func(id string) bool { return !s.revokedTokenIDs.Has(id) }) {
		s.revocationVersion.Store(cluster.Version)
	}
	s.revokedTokenIDs = btree.NewOrderedG[string](btreeDegree)
	for _, tokenID := range cluster.RevokedTokenIds {
		s.revokedTokenIDs.ReplaceOrInsert(tokenID)
	}
	s.publishedRevocations.Store(s.revokedTokenIDs.Clone())
	s.issuedTokens = decodeIssuedTokens(cluster)
	s.restoreKeyStates(cluster)
	s.version.Store(cluster.Version)
}

// Snapshot returns the whole state, with nodes and groups sorted by ID and tenants by name.
// It shares their messages with s.
func (s *State) Snapshot() *metadatapb.Cluster { return s.Capture()() }

// Capture returns a function that gives the present result of Snapshot, later and on any goroutine. Only that function
// takes time in proportion to the tenants and tokens.
func (s *State) Capture() (buildCluster func() *metadatapb.Cluster) {
	s.mutex.Lock() // A tree records that it has a clone.
	defer s.mutex.Unlock()
	cluster := &metadatapb.Cluster{
		Version: s.version.Load(), Term: s.term.Load(), NextId: s.nextID, FirstLostId: s.firstLostID, PointCapacity: s.pointCapacity,
		FormatVersion: s.formatVersion.Load(), LatencyTargetNs: s.latencyTargetNs.Load(), BalancingPaused: s.IsBalancingPaused(),
		Nodes: slices.Clip(s.nodes), Groups: slices.Clip(s.groups), Tombstones: slices.Clip(s.tombstones),
		ArchiveId: s.archiveID, IdReservation: s.idReservation, Erasures: s.erasures, ArchiveNodeIds: s.archiveNodeIDs,
		DeletedNames: slices.Clip(s.deletedNames), SkippedIds: s.skippedIDs, ArchiveProvisional: s.isArchiveProvisional,
		ArchiveLocation: s.archiveLocation, TokenSuspension: s.tokenSuspension.Load(), LostHistoryStartIds: s.lostHistoryStartIDs,
		CatalogTime: s.catalogTime, SuspendingCatalog: s.suspendingCatalog, MayHaveLostTenants: s.mayHaveLostTenants,
		FoundingGroupCount: s.foundingGroupCount, KeyStates: s.GetKeyStates(),
	}
	cluster.RemovedTokenExpireTime = s.issuedTokens.removedExpireTime
	tenants, revokedTokenIDs, issuedTokens := s.orderedTenants.Clone(), s.revokedTokenIDs.Clone(), s.issuedTokens.tokens.Clone()
	return sync.OnceValue(func() *metadatapb.Cluster {
		cluster.Tenants, cluster.RevokedTokenIds, cluster.IssuedTokens = listItems(tenants), listItems(revokedTokenIDs), listItems(issuedTokens)
		return cluster
	})
}

func listItems[Item any](tree *btree.BTreeG[Item]) []Item {
	items := slices.Grow([]Item(nil), tree.Len())
	tree.Ascend(func(item Item) bool {
		items = append(items, item)
		return true
	})
	return items
}

// Apply executes the command at Raft index version. A refused command changes only the version and the catalog time.
// Apply may modify command.
func (s *State) Apply(version uint64, command *metadatapb.Command) *fairlogv1.Failure {
	s.clearUnsupportedFields(command)
	failure := ValidateCommand(command)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.version.Store(version)
	if command.GetCatalogTime() != 0 && s.hasRule(ruleCatalogTime) {
		s.catalogTime = command.CatalogTime
	}
	if failure = cmp.Or(failure, s.checkOperationExists(command)); failure != nil {
		return failure
	}
	switch operation := command.Operation.(type) {
	case *metadatapb.Command_CreateTenants:
		return s.createTenantsAfterSkip(operation.CreateTenants.Tenants, 0, s.getIDSkip(command))
	case *metadatapb.Command_UpdateTenant:
		return s.updateTenant(operation.UpdateTenant, version)
	case *metadatapb.Command_DeleteTenant:
		return s.deleteTenant(operation.DeleteTenant, version, command.Time)
	case *metadatapb.Command_CompleteDeletions:
		s.completeDeletions(operation.CompleteDeletions)
		return nil
	case *metadatapb.Command_MoveTenant:
		return s.moveTenant(operation.MoveTenant, "")
	case *metadatapb.Command_StartMoves:
		return s.startMoves(operation.StartMoves)
	case *metadatapb.Command_UpdateMove:
		return s.updateMove(operation.UpdateMove, version)
	case *metadatapb.Command_CancelMove:
		return s.cancelMove(operation.CancelMove.Name)
	case *metadatapb.Command_CompleteMove:
		return s.completeMove(operation.CompleteMove)
	case *metadatapb.Command_AddNode:
		return s.addNode(operation.AddNode, 0)
	case *metadatapb.Command_DrainNode:
		return s.retireNode(operation.DrainNode.NodeId, metadatapb.Node_DRAINING)
	case *metadatapb.Command_RemoveNode:
		return s.retireNode(operation.RemoveNode.NodeId, metadatapb.Node_REMOVED)
	case *metadatapb.Command_RegisterDisk:
		return s.registerDisk(operation.RegisterDisk)
	case *metadatapb.Command_SettleGroup:
		return s.settleGroup(operation.SettleGroup)
	case *metadatapb.Command_AddGroups:
		return s.addUnstartedGroups(int(operation.AddGroups.Count))
	case *metadatapb.Command_RecordFirstBoot:
		return s.recordFirstBoot(operation.RecordFirstBoot)
	case *metadatapb.Command_RecordToken:
		return s.recordToken(operation.RecordToken)
	case *metadatapb.Command_ActivateKey:
		return s.activateKey(operation.ActivateKey.KeyId, version)
	case *metadatapb.Command_RetireKey:
		return s.retireKey(operation.RetireKey.KeyId, version)
	case *metadatapb.Command_RevokeToken:
		return s.revokeToken(operation.RevokeToken.TokenId, version)
	case *metadatapb.Command_RaiseFormatVersion:
		return s.raiseFormatVersion(operation.RaiseFormatVersion)
	case *metadatapb.Command_UpdateCluster:
		return s.updateCluster(operation.UpdateCluster)
	case *metadatapb.Command_UpdateNode:
		return s.updateNode(operation.UpdateNode)
	case *metadatapb.Command_RecoverGroups:
		return s.recoverGroups(operation.RecoverGroups, version)
	case *metadatapb.Command_AdoptLogs:
		s.adoptLogs(operation.AdoptLogs)
		return nil
	case *metadatapb.Command_AdoptEpochs:
		return s.adoptEpochs(operation.AdoptEpochs)
	case *metadatapb.Command_VerifyLogs:
		s.verifyLogs(operation.VerifyLogs)
		return nil
	case *metadatapb.Command_ReportUnlistedLogs:
		s.reportUnlistedLogs(operation.ReportUnlistedLogs)
		return nil
	case *metadatapb.Command_ReportUnlistedGroups:
		s.reportUnlistedGroups(operation.ReportUnlistedGroups)
		return nil
	case *metadatapb.Command_RegisterLostTenants:
		s.registerLostTenants(operation.RegisterLostTenants.Logs, false)
		return nil
	case *metadatapb.Command_FinishRecovery:
		return s.finishRecovery(operation.FinishRecovery)
	case *metadatapb.Command_StartArchive, *metadatapb.Command_UpdateArchiveLocation, *metadatapb.Command_StartRestore, *metadatapb.Command_FinishRestore,
		*metadatapb.Command_ConfirmErasure, *metadatapb.Command_RestoreClusterState:
		return s.applyArchiveCommand(command, version)
	default:
		panic("metadata: ValidateCommand accepted an operation that Apply does not handle")
	}
}

func (s *State) allocateID() uint64 {
	s.nextID++
	return s.nextID - 1
}

func (s *State) revokeToken(tokenID string, version uint64) *fairlogv1.Failure {
	if s.revokedTokenIDs.Len() >= maxRevokedTokenCount && !s.revokedTokenIDs.Has(tokenID) {
		return newPreconditionFailure("the cluster has reached its limit of %d revoked tokens", maxRevokedTokenCount)
	}
	if _, wasRevoked := s.revokedTokenIDs.ReplaceOrInsert(tokenID); !wasRevoked {
		s.revocationVersion.Store(version)
		s.publishedRevocations.Store(s.revokedTokenIDs.Clone())
	}
	return nil
}

// GetRevocationVersion returns a version that has every revocation of this State.
func (s *State) GetRevocationVersion() uint64 { return s.revocationVersion.Load() }

// GetVersion returns the Raft index of the last applied command.
func (s *State) GetVersion() uint64 { return s.version.Load() }

// GetTerm returns the Raft term of the last applied command, or 0 if it is unknown.
func (s *State) GetTerm() uint64 { return s.term.Load() }

// SetTerm records the Raft term of the last applied command.
func (s *State) SetTerm(term uint64) { s.term.Store(term) }

// GetTopologyVersion returns a counter that grows when nodes or groups change. It is local to s.
func (s *State) GetTopologyVersion() uint64 { return s.topologyVersion.Load() }

// GetNextID returns the next value of the ID counter. Every lower log ID was allocated or skipped.
func (s *State) GetNextID() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.nextID
}

// GetPointCapacity returns the point cost per second that each node is rated for.
func (s *State) GetPointCapacity() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.pointCapacity
}

// GetNodes returns every node, removed ones included, sorted by ID.
func (s *State) GetNodes() []*metadatapb.Node {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Clip(s.nodes)
}

// GetNode returns a node, or nil.
func (s *State) GetNode(id uint32) *metadatapb.Node { return findNode(s.GetNodes(), id) }

func searchNodes(nodes []*metadatapb.Node, id uint32) (index int, found bool) {
	return slices.BinarySearchFunc(nodes, id, func(node *metadatapb.Node, id uint32) int { return cmp.Compare(node.Id, id) })
}

func findNode(nodes []*metadatapb.Node, id uint32) *metadatapb.Node {
	if index, found := searchNodes(nodes, id); found {
		return nodes[index]
	}
	return nil
}

// GetGroups returns every group, indexed by ID. The first is the metadata group.
func (s *State) GetGroups() []*metadatapb.Group {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Clip(s.groups)
}

// GetGroup returns a group, or nil.
func (s *State) GetGroup(id uint32) *metadatapb.Group {
	if groups := s.GetGroups(); uint64(id) < uint64(len(groups)) {
		return groups[id]
	}
	return nil
}

// GetTenant returns a tenant, or nil.
func (s *State) GetTenant(id uint64) *metadatapb.Tenant {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.tenantsByID[id]
}

// GetTenantByName returns a tenant, or nil.
func (s *State) GetTenantByName(name string) *metadatapb.Tenant {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.tenantsByName[name]
}

// GetTenantByLog returns the tenant whose current or target log is logID, or nil.
func (s *State) GetTenantByLog(logID uint64) *metadatapb.Tenant {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.tenantsByLog[logID]
}

// ListTenants returns, in name order, at most limit tenants whose names are above afterName.
func (s *State) ListTenants(afterName string, limit int) []*metadatapb.Tenant {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var tenants []*metadatapb.Tenant
	s.orderedTenants.AscendGreaterOrEqual(&metadatapb.Tenant{Name: afterName}, func(tenant *metadatapb.Tenant) bool {
		if len(tenants) < limit && tenant.Name != afterName {
			tenants = append(tenants, tenant)
		}
		return len(tenants) < limit
	})
	return tenants
}

// GetMovingTenants returns the tenants that have a target group, sorted by ID.
func (s *State) GetMovingTenants() []*metadatapb.Tenant {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Clip(s.movingTenants)
}

// IsTokenRevoked reports whether a RevokeToken command has named id.
func (s *State) IsTokenRevoked(id string) bool {
	return s.publishedRevocations.Load().Has(id)
}
