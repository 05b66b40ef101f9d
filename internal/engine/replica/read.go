package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// maxReadRounds bounds the unconfirmed rounds. Later reads share the next round.
const maxReadRounds = 4

// readRounds numbers a leader's ReadIndex rounds within its term.
type readRounds struct {
	requested, started, confirmed uint64
}

func (r *readRounds) confirm(states []raft.ReadState) {
	for _, state := range states {
		r.confirmed = max(r.confirmed, binary.LittleEndian.Uint64(state.RequestCtx))
	}
}

// RequestReadRound returns the number of a round that has not started. Once GetConfirmedReadRound
// reaches it, the leader has applied all that was committed anywhere before this call.
func (r *Replica) RequestReadRound() uint64 {
	r.reads.requested = r.reads.started + 1
	return r.reads.requested
}

// StartReadRound starts the requested round, if there is one.
func (r *Replica) StartReadRound() {
	if r.reads.requested > r.reads.started && r.reads.started-r.reads.confirmed < maxReadRounds {
		r.reads.started++
		r.catchUpRaft().ReadIndex(binary.LittleEndian.AppendUint64(nil, r.reads.started))
		r.processReady()
	}
}

// GetConfirmedReadRound returns the number of the last round that a majority has confirmed.
func (r *Replica) GetConfirmedReadRound() uint64 { return r.reads.confirmed }
