package server

import (
	"fmt"
	"strconv"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

// misdirectedCloseDelay lets a client read its refusals, and paces its handshakes while a name stays wrong.
const misdirectedCloseDelay = time.Second

// formatClusterID returns the value of sdk.ClusterIDHeader.
func formatClusterID(keys *clusterkey.Store) string {
	return fmt.Sprintf("%x", keys.GetRing().GetActiveKey().GetClusterID())
}

// formatNodeID returns the value of sdk.NodeIDHeader.
func (s *Server) formatNodeID() string { return strconv.FormatUint(uint64(s.options.NodeID), 10) }

// checkRecipient refuses a call that is meant for another cluster or node. It then makes the client dial again, and so
// look the name up again. A valid token overrides the cluster ID, because a client can outlive its first cluster.
func (s *Server) checkRecipient(header callHeader, isTokenValid bool) (failure *fairlogv1.Failure) {
	switch {
	case !isTokenValid && header.clusterID != "" && header.clusterID != s.clusterID:
		failure = newUnavailable("the address leads to cluster %s, expected cluster %.32s", s.clusterID, header.clusterID)
	case isTokenValid && header.nodeID != "" && header.nodeID != s.formatNodeID():
		failure = newUnavailable("the address leads to node %d, expected node %.10s", s.options.NodeID, header.nodeID)
	default:
		return nil
	}
	if source := header.source; !source.isMisdirected.Swap(true) {
		time.AfterFunc(misdirectedCloseDelay, func() { source.endMisdirected(isTokenValid) })
	}
	return failure
}

// endMisdirected ends no other call, because a proxy pools tenants on one connection. Once that has had a valid token for this node,
// a caller without one has no effect on it.
func (c *connection) endMisdirected(isTokenValid bool) {
	if c.payer.Load() != nil && !isTokenValid {
		c.isMisdirected.Store(false)
		return
	}
	c.streams.Load().direct.SendGoAway()
	time.AfterFunc(misdirectedCloseDelay, func() {
		if c.payer.Load() == nil {
			_ = c.Close()
		}
	})
}
