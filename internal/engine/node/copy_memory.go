package node

import fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"

// A page of a copy is at least one whole append, and its size is unknown before it is read. The pages that a node
// sends and those of the moves that it runs can each take the size of its caches.

// GetMaxPageBytes implements peers.Host.
func (h peerHost) GetMaxPageBytes() int { return h.store.Logs.GetCacheBytes() }

// HasMemoryForMove implements move.Host. A move holds the page that it stores, and fetches the next.
func (n *Node) HasMemoryForMove() bool {
	moveCount := 0
	for _, g := range n.groups {
		if g.leadership != nil {
			moveCount += g.leadership.moves.Count()
		}
	}
	return moveCount == 0 || (moveCount+1)*2*fairlogv1.MaxPayloadBytes <= n.store.Logs.GetCacheBytes()
}
