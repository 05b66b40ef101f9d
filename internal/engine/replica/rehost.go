package replica

import "slices"

// Rehost dissolves r, and returns a started follower with its log, its vote and its withheld messages, as after a
// restart that has lost nothing. The two share no mutable memory, so they can be used on different loops.
func (r *Replica) Rehost(options Options) *Replica {
	successor := New(options, r.id, nil)
	successor.log, successor.held = r.log, r.held
	successor.log.entries, successor.log.entryMemory = slices.Clone(r.log.entries), nil
	successor.log.unapplied = slices.Clone(r.log.unapplied) // It takes over the references to their buffers.
	for index := range successor.log.unapplied {
		successor.log.unapplied[index].Decoded = nil // It belongs to the earlier host.
	}
	successor.writtenPosition, successor.hasReplayedRewrite = r.writtenPosition, r.hasReplayedRewrite
	successor.floor, successor.neededIndex = r.floor, r.neededIndex
	r.Dissolve()
	successor.Start()
	return successor
}
