package shard

// ReserveMoveMemory implements move.Host.
func (s *Shard) ReserveMoveMemory() bool {
	s.publishMoveCount()
	return s.Copies.ReserveMoveMemory()
}

func (s *Shard) publishMoveCount() {
	moveCount := 0
	for _, g := range s.groups {
		if g.leadership != nil {
			moveCount += g.leadership.moves.Count()
		}
	}
	s.Copies.SetMoveCount(moveCount)
}
