package logcopy

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

// maxKeyPositions bounds keyPositions. A receiver whose last snapshot is older copies all keys again.
const maxKeyPositions = 64

// keyPosition states that the keys of a group's entries after index are put at position or later.
type keyPosition struct {
	index    uint64
	position keyindex.PutPosition
}

// keyPositions has those of the last snapshots that this process has captured, oldest first. A move fills a log out of
// time order, so only they tell which of its keys a receiver lacks.
type keyPositions []keyPosition

// RecordKeyPosition accompanies the capture of a snapshot.
func (g *Group) RecordKeyPosition() {
	positions := append(g.outgoing.keyPositions, keyPosition{g.member.GetAppliedIndex(), g.Store.Keys.GetPutPosition()})
	g.outgoing.keyPositions = positions[max(0, len(positions)-maxKeyPositions):]
}

// encodeSnapshotState returns the applied state for a snapshot, and records its keyPosition.
func (g *Group) encodeSnapshotState() []byte {
	g.RecordKeyPosition()
	return g.member.GetState().EncodeForPeer(g.Metadata.GetFormatVersion())
}

// findFirstMissing returns a position from which a replica that has applied appliedIndex gets all keys that it lacks.
func (positions keyPositions) findFirstMissing(appliedIndex uint64) keyindex.PutPosition {
	for _, known := range slices.Backward(positions) {
		if appliedIndex > 0 && known.index <= appliedIndex {
			return known.position
		}
	}
	return 0
}
