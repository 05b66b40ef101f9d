package sim

import (
	"bytes"
	"errors"

	"github.com/hollowmere/fairlog/internal/engine/control"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/identity"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/engine/shard"
)

func (p *process) SetGate(gate transport.Gate) { p.gate, p.admitted = gate, map[uint32][]byte{} }

// GetPeerState reports every process at its node's address, because a machine has only one.
func (p *process) GetPeerState(nodeID uint32) transport.PeerState {
	isConnected := p.admitted[nodeID] != nil && p.simulation.getMachine(nodeID).process.isServing()
	return transport.PeerState{IsConnected: isConnected, IsAtAddress: isConnected}
}

// exchangeIntroductions reports whether the gates of both processes admit the other, as in a handshake.
func (p *process) exchangeIntroductions(other *process) bool {
	isAdmitted := other.admitProcess(p)
	return p.admitProcess(other) && isAdmitted
}

func (p *process) admitProcess(other *process) bool {
	nodeID, introduction := other.machine.id, other.gate.GetIntroduction()
	isFirstContact := len(p.admitted) == 0 && p.metadata.GetVersion() == 0
	if !bytes.Equal(p.admitted[nodeID], introduction) && p.gate.CheckPeer(nodeID, introduction) != nil {
		delete(p.admitted, nodeID)
		return false
	}
	p.admitted[nodeID] = introduction
	if isFirstContact && other.machine.hasWrongLineage { // An empty directory joins whichever cluster it meets first.
		p.machine.isDamaged, p.machine.hasWrongLineage = true, true
	}
	return true
}

// initializeDirectory does what 'fairlog init' does.
func (m *machine) initializeDirectory() {
	s := m.simulation
	m.diskID = metadata.InitialDiskID
	// The IDs need only differ, and drawing them from s.random would change the schedule of every seed.
	random := newRandom(uint64(s.now)<<8 | uint64(m.id))
	mustSucceed(identity.InitializeDirectory(m.disk.memory, dataDirectory, [16]byte{}, m.id, s.firstMetadata, random))
}

func (m *machine) getObserver() shard.Observer {
	if m.isForeign {
		return nil
	}
	return m.simulation
}

// isRefusalExpected reports whether err ends a node that the run has started by mistake.
func (m *machine) isRefusalExpected(err error) bool {
	return m.isRetired && errors.Is(err, control.ErrRemoved) || m.isForeign && errors.Is(err, control.ErrForeignDirectory)
}

// reinitializeDisk wipes a founding node, and runs 'fairlog init' on it by mistake. Every node must have stored
// the whole lineage: with one that has never heard of m, the new directory founds a second cluster.
func (s *simulation) reinitializeDisk(m *machine) bool {
	for _, other := range s.machines {
		isInformed := m.process.isServing() && other.process.isServing() && !other.hasLostData() &&
			bytes.Equal(other.process.store.GetLineage(), m.process.store.GetLineage())
		if !isInformed {
			return false
		}
	}
	if int(m.id) > s.settings.nodeCount || !s.wipeDisk(m) {
		return false
	}
	m.initializeDirectory()
	m.isDamaged, m.hasWrongLineage = true, true
	return true
}
