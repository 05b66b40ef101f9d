// Package identity tells apart clusters that have the same key and spec.
//
// Founding nodes are initialized independently, so they cannot agree on a cluster ID. Instead each
// founding directory gets a random ID, and every node collects the IDs that it hears of. Two nodes that
// hold different IDs for one founding node may have different Raft histories, and refuse each other.
package identity

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	// specKey holds the hash of the cluster's first metadata. No node has this ID.
	specKey = 0
	// version1Spec stands for that hash in a cluster that was created with format version 1.
	version1Spec = 1
)

// lineage maps the ID of a founding node to the ID of its founding directory. It only grows.
type lineage map[uint32]uint64

// InitializeDirectory creates the data directory of a founding node of cluster.
func InitializeDirectory(
	filesystem vfs.FS, directory string, clusterID [16]byte, nodeID uint32, cluster *metadatapb.Cluster, random *rand.Rand,
) error {
	encoded := codec.MustMarshal(cluster)
	first := lineage{specKey: xxhash.Sum64(encoded), nodeID: random.Uint64()}
	identity := storage.Identity{ClusterID: clusterID, NodeID: nodeID, DiskID: metadata.InitialDiskID}
	return storage.Initialize(filesystem, directory, identity, encoded, first.encode())
}

// DeriveLineage returns the encoded lineage of a directory that has metadata of format version 1. The ID of a
// founding directory is that of its first boot, so that an earlier copy of it derives the same one.
func DeriveLineage(nodeID uint32, diskID uint64, oldestBoot storage.Boot) []byte {
	derived := lineage{specKey: version1Spec}
	if diskID == metadata.InitialDiskID && oldestBoot.Number == 1 {
		derived[nodeID] = oldestBoot.ID
	}
	return derived.encode()
}

func (l lineage) encode() []byte {
	encoded := codec.AppendUvarints(nil, uint64(len(l)))
	for _, key := range slices.Sorted(maps.Keys(l)) {
		encoded = codec.AppendUvarints(encoded, uint64(key), l[key])
	}
	return encoded
}

func decodeLineage(reader *codec.Reader) lineage {
	decoded := lineage{}
	for range reader.ReadCount() {
		key := uint32(reader.ReadUvarint())
		decoded[key] = reader.ReadUvarint()
	}
	return decoded
}

// findConflict describes why l and other cannot belong to one cluster, or returns "".
func (l lineage) findConflict(other lineage) string {
	for _, key := range slices.Sorted(maps.Keys(other)) {
		switch own, isKnown := l[key]; {
		case !isKnown || own == other[key]:
		case key == specKey:
			return "they were initialized from different cluster specs or releases"
		default:
			return fmt.Sprintf("they descend from different runs of 'fairlog init' for node %d", key)
		}
	}
	return ""
}
