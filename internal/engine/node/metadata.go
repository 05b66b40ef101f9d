package node

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// ProposeMetadata implements nodeapi.Engine.
func (n *Node) ProposeMetadata(command *metadatapb.Command, done func(*fairlogv1.Failure)) {
	n.metadataCache.ProposeMetadata(command, done)
}

// SyncMetadata implements nodeapi.Engine.
func (n *Node) SyncMetadata(done func(*fairlogv1.Failure)) { n.metadataCache.SyncMetadata(done) }

// SyncMetadataLater implements leader.Host.
func (n *Node) SyncMetadataLater(done func(*fairlogv1.Failure)) {
	n.metadataCache.SyncMetadataLater(done)
}

// FindCatalogTime implements metasync.Leader.
func (l *leadership) FindCatalogTime() int64 { return l.node.archiver.FindCatalogTime() }

// GetClusterUnixNano implements archiver.Host.
func (n *Node) GetClusterUnixNano() int64 { return n.clock.UnixNano() }
