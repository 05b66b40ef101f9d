package control

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/shard"
	"github.com/hollowmere/fairlog/internal/lifecycle/move"
)

// ProposeMetadata implements nodeapi.Engine.
func (n *Node) ProposeMetadata(command *metadatapb.Command, done func(*fairlogv1.Failure)) {
	n.metadataCache.ProposeMetadata(command, n.wrapExclusive(done))
}

// SyncMetadata implements nodeapi.Engine.
func (n *Node) SyncMetadata(done func(*fairlogv1.Failure)) { n.metadataCache.SyncMetadata(done) }

// CheckDivergence is metasync.Cache.CheckDivergence.
func (n *Node) CheckDivergence() *fairlogv1.Failure { return n.metadataCache.CheckDivergence() }

// metadataLeadership is this node's leadership of the metadata group. It implements metasync.Leader.
type metadataLeadership struct {
	*shard.Leadership
	node     *Node
	balancer *move.Balancer
	raftTerm uint64
	// proposedTenantCounts has, by node ID, the most tenants that the unapplied commands add.
	proposedTenantCounts map[uint32]int
}

// findMetadataLeadership returns the same value throughout one leadership, and nil outside one.
func (n *Node) findMetadataLeadership() *metadataLeadership {
	s := n.getMetadataShard()
	switch l := s.FindLeadership(metadata.GroupID); {
	case l == nil:
		n.metadataLeadership = nil
	case n.metadataLeadership == nil || n.metadataLeadership.Leadership != l:
		balancer := &move.Balancer{Loop: n.loop, Metadata: n.metadata, Caller: n.peers, Host: s, Logger: n.logger}
		n.metadataLeadership = &metadataLeadership{Leadership: l, node: n, balancer: balancer, raftTerm: n.groupsByID[metadata.GroupID].Replica.GetTerm()}
	}
	return n.metadataLeadership
}

// GetRaftTerm implements metasync.Leader.
func (l *metadataLeadership) GetRaftTerm() uint64 { return l.raftTerm }

// FindCatalogTime implements metasync.Leader.
func (l *metadataLeadership) FindCatalogTime() int64 {
	return l.node.getCatalogArchiver().FindCatalogTime()
}
