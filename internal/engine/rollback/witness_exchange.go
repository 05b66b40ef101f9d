package rollback

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage"
)

// The witness protocol detects a data directory that has gone back in time.
//
// An old copy of a disk looks like a node that crashed at that moment, so only its peers can tell.
// A node sends its mark with every Raft message. Peers keep the latest mark and return it when the
// node boots. A mark outside the disk's own history of boots proves that the disk has lost writes.
//
// A peer accepts Raft messages from one boot of a disk at a time. It admits another boot only if that boot names
// the exact mark that the peer holds. So a boot has seen all that the peer accepted from earlier boots, and
// none of their delayed messages is accepted afterwards. Boot numbers could not do that: a rollback repeats them.

// ErrSuperseded means that a peer has admitted another boot of this node after this one.
var ErrSuperseded = errors.New("another process has started on a copy of this node's data directory")

// PeerObservation is what a peer has said about this node's disk during this boot.
type PeerObservation struct {
	// DiskID is the peer's disk when it last returned its mark. Until it is set, no Raft message is exchanged.
	DiskID uint64
	// LostMark is the last mark outside this disk's history that the peer has returned.
	LostMark WitnessMark

	verifiedMark WitnessMark
	hasAdmitted  bool
}

// ProvesRollback reports whether the peer has witnessed writes that this disk lacks.
func (t PeerObservation) ProvesRollback() bool { return t.LostMark != WitnessMark{} }

// WitnessChange describes the effect of a status.
type WitnessChange struct {
	HasAdmittedBoot   bool // The sender has restarted, or this is the first contact of this boot.
	HasNewObservation bool // Its DiskID or LostMark has changed.
	NeedsReply        bool
}

// WitnessExchange is a node's side of the protocol: it witnesses its peers, and compares its own disk with their marks.
//
// GetOwnMark, AdvanceOwnMark, GetObservation, GetAdmittedBootID and AcceptFrame may run concurrently with each other.
type WitnessExchange struct {
	*WitnessRegistry
	boots        []storage.Boot
	own          WitnessMark // Without its Position.
	ownPosition  uint64      // Accessed atomically.
	frameMutex   sync.Mutex  // Protects the registry from concurrent calls of AcceptFrame.
	observations map[uint32]PeerObservation
	// clearedBootNumber is that of the last earlier boot that called DismissEarlierBoots.
	clearedBootNumber uint64
}

// clearedMarkNodeID, which no node has, is the registry's key for the mark that DismissEarlierBoots records.
const clearedMarkNodeID = 0

// Merge restores the registry from the disk.
func (e *WitnessExchange) Merge(reader *codec.Reader) {
	e.WitnessRegistry.Merge(reader)
	cleared := e.GetMark(clearedMarkNodeID, e.own.DiskID)
	e.clearedBootNumber = cleared.BootNumber
	e.raiseBootNumberAbove(cleared)
}

// DismissEarlierBoots records that this boot has caught up without trusting its disk. Later boots then ignore the
// marks from before it, which a peer that is rolled back itself can return again.
func (e *WitnessExchange) DismissEarlierBoots() {
	e.putMark(clearedMarkNodeID, heldMark{WitnessMark: e.GetOwnMark()})
}

// raiseBootNumberAbove keeps the marks in the order of time, although a rollback repeats the disk's boot numbers.
func (e *WitnessExchange) raiseBootNumberAbove(earlier WitnessMark) {
	if earlier.BootID == e.own.BootID || earlier.BootNumber < e.own.BootNumber {
		return
	}
	e.own.BootNumber = earlier.BootNumber + 1
	if e.GetMark(clearedMarkNodeID, e.own.DiskID).BootID == e.own.BootID {
		e.DismissEarlierBoots()
	}
}

// NewWitnessExchange returns the exchange of the last of boots.
func NewWitnessExchange(diskID uint64, boots []storage.Boot) *WitnessExchange {
	boot := boots[len(boots)-1]
	return &WitnessExchange{
		WitnessRegistry: NewWitnessRegistry(), boots: boots, observations: map[uint32]PeerObservation{},
		own: WitnessMark{DiskID: diskID, BootID: boot.ID, BootNumber: boot.Number},
	}
}

// GetOwnMark returns this node's mark.
func (e *WitnessExchange) GetOwnMark() WitnessMark {
	mark := e.own
	mark.Position = atomic.LoadUint64(&e.ownPosition)
	return mark
}

// AdvanceOwnMark raises the durable position of this node's mark.
func (e *WitnessExchange) AdvanceOwnMark(position uint64) { raiseAtomically(&e.ownPosition, position) }

// raiseAtomically sets word to the maximum of itself and value. Each shard passes the position of its own records.
func raiseAtomically(word *uint64, value uint64) {
	for current := atomic.LoadUint64(word); current < value && !atomic.CompareAndSwapUint64(word, current, value); {
		current = atomic.LoadUint64(word)
	}
}

// GetObservation returns what a peer has said so far.
func (e *WitnessExchange) GetObservation(nodeID uint32) PeerObservation {
	return e.observations[nodeID]
}

// GetAdmittedBootID returns the boot of the peer's present disk whose Raft frames AcceptFrame accepts.
func (e *WitnessExchange) GetAdmittedBootID(nodeID uint32) uint64 {
	e.frameMutex.Lock()
	defer e.frameMutex.Unlock()
	return e.GetMark(nodeID, e.observations[nodeID].DiskID).BootID
}

// FillStatus sets the protocol's fields of a status for nodeID, whose own last status is received.
func (e *WitnessExchange) FillStatus(status *peerpb.Status, nodeID uint32, received *peerpb.Status) {
	status.DiskId, status.BootId = e.own.DiskID, e.own.BootID
	status.WitnessedBootId, status.WitnessedMark = received.BootId, e.GetMark(nodeID, received.DiskId).Encode(nil)
	if observation := e.observations[nodeID]; observation.DiskID != 0 {
		status.Mark, status.VerifiedMark = e.GetOwnMark().Encode(nil), observation.verifiedMark.Encode(nil)
	} else {
		status.NeedsReply = true
	}
}

// HandleStatus processes the protocol's fields of a peer's status. An error wraps ErrSuperseded.
func (e *WitnessExchange) HandleStatus(nodeID uint32, status *peerpb.Status) (WitnessChange, error) {
	var change WitnessChange
	if status.WitnessedBootId != e.own.BootID {
		return change, nil // It can be older than this boot.
	}
	previous := e.observations[nodeID]
	observation, witnessed := previous, decodeField(status.WitnessedMark)
	observation.DiskID, observation.verifiedMark = status.DiskId, witnessed
	switch {
	case witnessed.BootID == e.own.BootID:
		observation.hasAdmitted = true
	case witnessed.IsWithin(e.boots):
	case observation.hasAdmitted && witnessed.BootNumber < e.own.BootNumber: // The peer's own disk has gone back.
	case witnessed.BootNumber < e.clearedBootNumber:
	case observation.hasAdmitted:
		return change, fmt.Errorf("%w: node %d has admitted its boot %d", ErrSuperseded, nodeID, witnessed.BootNumber)
	default:
		observation.LostMark = witnessed
	}
	e.raiseBootNumberAbove(witnessed)
	e.observations[nodeID] = observation
	change.HasNewObservation = observation.DiskID != previous.DiskID || observation.LostMark != previous.LostMark
	change.NeedsReply = change.HasNewObservation || witnessed != previous.verifiedMark && witnessed.BootID != e.own.BootID
	change.HasAdmittedBoot = e.admitBoot(nodeID, decodeField(status.Mark), decodeField(status.VerifiedMark))
	return change, nil
}

func decodeField(field []byte) WitnessMark { return DecodeWitnessMark(new(codec.NewReader(field))) }

// admitBoot records the mark of a boot that has compared its disk with verified, and reports whether it admits that boot.
func (e *WitnessExchange) admitBoot(nodeID uint32, mark, verified WitnessMark) bool {
	held, wasAdmitted := e.GetMark(nodeID, mark.DiskID), e.IsAdmitted(nodeID, mark.BootID)
	if mark == (WitnessMark{}) || mark.BootID != held.BootID && verified != held {
		return false
	}
	e.putMark(nodeID, heldMark{WitnessMark: mark, isAdmitted: true})
	return !wasAdmitted
}

// AcceptFrame records the mark of a Raft frame, and reports whether the frame's messages may be used.
func (e *WitnessExchange) AcceptFrame(nodeID uint32, mark WitnessMark) bool {
	e.frameMutex.Lock()
	defer e.frameMutex.Unlock()
	if !e.IsAdmitted(nodeID, mark.BootID) {
		return false
	}
	e.putMark(nodeID, heldMark{WitnessMark: mark, isAdmitted: true})
	return e.observations[nodeID].DiskID != 0
}
