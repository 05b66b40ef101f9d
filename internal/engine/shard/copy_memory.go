package shard

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// HasMemoryForMove implements move.Host. A move holds the page that it stores, and fetches the next. A page is at least
// one whole append, and its size is unknown before it is read.
func (s *Shard) HasMemoryForMove() bool {
	moveCount := 0
	for _, g := range s.groups {
		if g.leadership != nil {
			moveCount += g.leadership.moves.Count()
		}
	}
	return moveCount == 0 || (moveCount+1)*2*fairlogv1.MaxPayloadBytes <= s.Indexes.Logs.GetCacheBytes()
}
