package identity

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// Gate admits the peers that support the cluster's format version and share this node's lineage. An
// introduction is the sender's highest format version, followed by its lineage. Any goroutine may use a Gate.
type Gate struct {
	nodeID uint32
	state  *metadata.State

	mutex        sync.Mutex
	lineage      lineage
	introduction []byte
	foreignIDs   map[uint32]bool // The nodes whose last introduction conflicted; true if it had another founding directory of this node.
}

var _ transport.Gate = (*Gate)(nil)

// NewGate returns the gate of a node. encodedLineage is nil for an empty directory.
func NewGate(nodeID uint32, state *metadata.State, encodedLineage []byte) *Gate {
	g := &Gate{nodeID: nodeID, state: state, lineage: lineage{}, foreignIDs: map[uint32]bool{}}
	reader := codec.NewReader(encodedLineage)
	g.mergeLineage(decodeLineage(&reader))
	return g
}

func (g *Gate) mergeLineage(other lineage) {
	previousCount := len(g.lineage)
	if maps.Copy(g.lineage, other); len(g.lineage) > previousCount || g.introduction == nil {
		g.introduction = append([]byte{byte(metadata.MaxFormatVersion)}, g.lineage.encode()...)
	}
}

// GetIntroduction implements transport.Gate.
func (g *Gate) GetIntroduction() []byte {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.introduction
}

// GetLineage returns the encoded lineage, which the node stores.
func (g *Gate) GetLineage() []byte { return g.GetIntroduction()[1:] }

// CheckPeer implements transport.Gate. It adds an admitted peer's lineage to this node's.
func (g *Gate) CheckPeer(nodeID uint32, introduction []byte) error {
	if err := g.CheckFormatVersion(nodeID, introduction); err != nil {
		return err
	}
	reader := codec.NewReader(introduction)
	reader.ReadUvarint()
	other := decodeLineage(&reader)
	if reader.Err() != nil {
		return fmt.Errorf("decode the introduction of node %d: %w", nodeID, reader.Err())
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if conflict := g.lineage.findConflict(other); conflict != "" {
		own, known := g.lineage[g.nodeID], other[g.nodeID]
		g.foreignIDs[nodeID] = own != 0 && known != 0 && own != known
		return fmt.Errorf("the data directory of node %d belongs to another cluster than that of node %d: %s",
			nodeID, g.nodeID, conflict)
	}
	delete(g.foreignIDs, nodeID)
	g.mergeLineage(other)
	return nil
}

// CheckFormatVersion implements transport.Gate.
func (g *Gate) CheckFormatVersion(nodeID uint32, introduction []byte) error {
	reader := codec.NewReader(introduction)
	switch supported, required := max(uint32(reader.ReadUvarint()), metadata.FormatVersion1), g.state.GetFormatVersion(); {
	case supported < metadata.MinFormatVersion:
		return fmt.Errorf("node %d supports only format version %d, and this release runs only beside version %d or later: "+
			"stop every node of that release and start it with this one, as the runbook's section on upgrades says",
			nodeID, supported, metadata.MinFormatVersion)
	case supported < required:
		return fmt.Errorf("node %d supports only format version %d, and the cluster has version %d: upgrade its program",
			nodeID, supported, required)
	}
	return nil
}

// CountInitializationWitnesses returns how many of the nodes that TakeForeignNodes would return know another run of
// 'fairlog init' for this node.
func (g *Gate) CountInitializationWitnesses() (witnessCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, isWitness := range g.foreignIDs {
		if isWitness {
			witnessCount++
		}
	}
	return witnessCount
}

// TakeForeignNodes returns the sorted IDs of the nodes that have shown another lineage since the last call.
func (g *Gate) TakeForeignNodes() []uint32 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	defer clear(g.foreignIDs)
	return slices.Sorted(maps.Keys(g.foreignIDs))
}
